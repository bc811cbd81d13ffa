//! Who may read what: the checks of the credential in the `Authorization` header.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use axum::http::{HeaderMap, header::AUTHORIZATION};
use quorumpay_http::{Problem, ProblemCode};
use quorumpay_indexer_client::Credential;
use quorumpay_protocol::{
    Address, NetworkId, Slot,
    access::{QueryScope, SlotProof},
};
use quorumpay_service::AccessToken;

use crate::Config;

/// What a request reads.
#[derive(Clone, Copy)]
pub(crate) enum Resource {
    AllAccounts,
    Account(Address),
    Slot(Slot),
}

pub(crate) struct AccessPolicy {
    network_id: NetworkId,
    is_public: bool,
    token: Option<AccessToken>,
}

impl AccessPolicy {
    pub fn load(config: &Config, network_id: NetworkId) -> anyhow::Result<Self> {
        let token = config.token_file.as_deref().map(|path| {
            AccessToken::load(path)
                .with_context(|| format!("cannot use {} (`token_file`)", path.display()))
        });
        Ok(Self { network_id, is_public: config.public, token: token.transpose()? })
    }

    /// Succeeds if `headers` open `resource`. The result does not depend on the store's contents.
    pub fn authorize_request(
        &self,
        headers: &HeaderMap,
        resource: Resource,
    ) -> Result<(), Problem> {
        if self.is_public {
            return Ok(());
        }
        self.check_credential(headers, resource).map_err(|error| {
            Problem::new(ProblemCode::Unauthorized, format!("the Authorization header: {error}"))
        })
    }

    /// Returns the Unix time at which the credential in `headers`, which is valid, expires.
    pub fn find_expiry(&self, headers: &HeaderMap) -> Option<Duration> {
        match headers.get(AUTHORIZATION)?.to_str().ok()?.parse().ok()? {
            Credential::Query(query) if !self.is_public => {
                Some(Duration::from_secs(query.expires_at))
            }
            _ => None,
        }
    }

    /// Succeeds if `signed_query` opens the history of `account`, and returns when it expires.
    pub fn authorize_query(
        &self,
        signed_query: &str,
        account: &Address,
    ) -> anyhow::Result<Option<Duration>> {
        if self.is_public {
            return Ok(None);
        }
        let Credential::Query(query) = signed_query.parse()? else {
            bail!("expected a signed query")
        };
        query.verify(&self.network_id, account, QueryScope::History, UNIX_EPOCH.elapsed()?)?;
        Ok(Some(Duration::from_secs(query.expires_at)))
    }

    fn check_credential(&self, headers: &HeaderMap, resource: Resource) -> anyhow::Result<()> {
        let header = headers.get(AUTHORIZATION).context(
            "it is required, because this indexer is not public; \
             `quorumpay wallet sign-query` prints a value for it",
        )?;
        let (network_id, now) = (&self.network_id, UNIX_EPOCH.elapsed()?);
        match (header.to_str()?.parse()?, resource) {
            (Credential::Token(token), _) => {
                let is_valid = self.token.as_ref().is_some_and(|own| own.matches_text(&token));
                ensure!(is_valid, "the token is not this indexer's");
            }
            (Credential::Query(query), Resource::Account(account)) => {
                query.verify(network_id, &account, QueryScope::History, now)?;
            }
            (Credential::Query(query), Resource::Slot(slot)) => {
                let verify_scope = |scope| query.verify(network_id, &slot.sender, scope, now);
                verify_scope(QueryScope::Slot(slot.sequence))
                    .or_else(|_| verify_scope(QueryScope::History))?;
            }
            (Credential::Query(_), Resource::AllAccounts) => {
                bail!("a signed query needs its signer's address in the parameter `account`")
            }
            (Credential::Transfer(proof), Resource::Slot(slot)) => {
                SlotProof::Transfer(proof).verify(network_id, &slot, now)?;
            }
            (Credential::Transfer(_), _) => bail!("a signed transfer opens only its own slot"),
        }
        Ok(())
    }
}
