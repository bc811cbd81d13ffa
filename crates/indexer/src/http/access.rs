//! Who may read what: the checks of the credential in the `Authorization` header.

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, Once},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, bail, ensure};
use axum::http::{HeaderMap, header::AUTHORIZATION};
use parking_lot::RwLock;
use quorumpay_http::{Problem, ProblemCode, ServerUrl};
use quorumpay_indexer_client::Credential;
use quorumpay_protocol::{
    Address, Network, NetworkId, Slot,
    access::{Audience, QueryScope, SlotProof},
};
use quorumpay_service::AccessToken;

use crate::{Config, store::StoreError};

const NETWORK_FILE_INTERVAL: Duration = Duration::from_secs(2);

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
    /// Those of this indexer's URLs. The `Host` header is no evidence, because a replayer sets it.
    audiences: RwLock<Vec<Audience>>,
    /// Those of the network file's indexers, unless `urls` is set.
    listed_audiences: RwLock<Vec<Audience>>,
}

impl AccessPolicy {
    pub fn load(config: &Config, network: &Network) -> anyhow::Result<Self> {
        let token = config.token_file.as_deref().map(|path| {
            AccessToken::load(path)
                .with_context(|| format!("cannot use {} (`token_file`)", path.display()))
        });
        let parse_url =
            |url: &String| ServerUrl::parse(url, true).map(|url| url.compute_audience());
        let audiences: Result<Vec<_>, _> = config.urls.iter().flatten().map(parse_url).collect();
        let listed = if config.urls.is_none() { list_audiences(network) } else { Vec::new() };
        Ok(Self {
            network_id: *network.get_id(),
            is_public: config.public,
            token: token.transpose()?,
            audiences: audiences.context("configuration key `urls`")?.into(),
            listed_audiences: listed.into(),
        })
    }

    /// Adopts the `indexers` of each version of the network file, because an indexer is listed after its start.
    /// It never returns.
    pub async fn follow_network_file(self: Arc<Self>, path: PathBuf) -> StoreError {
        let mut loaded_time = None;
        loop {
            tokio::time::sleep(NETWORK_FILE_INTERVAL).await;
            let path = path.clone();
            let load_changed = move || {
                let time = path
                    .metadata()
                    .ok()?
                    .modified()
                    .ok()
                    .filter(|time| Some(*time) != loaded_time)?;
                Some((time, list_audiences(&Network::load(&path).ok()?)))
            };
            if let Ok(Some((time, audiences))) = tokio::task::spawn_blocking(load_changed).await {
                (loaded_time, *self.listed_audiences.write()) = (Some(time), audiences);
            }
        }
    }

    /// Accepts the queries for `address`, and for the names of loopback if that reaches it.
    pub fn add_listening_address(&self, address: SocketAddr, has_tls: bool) {
        let mut authorities = vec![address.to_string()];
        if address.ip().is_loopback() || address.ip().is_unspecified() {
            let hosts = ["localhost", "127.0.0.1", "[::1]"];
            authorities.extend(hosts.map(|host| format!("{host}:{}", address.port())));
        }
        let scheme = if has_tls { "https" } else { "http" };
        let urls = authorities
            .iter()
            .flat_map(|each| ServerUrl::parse(&format!("{scheme}://{each}"), true));
        self.audiences.write().extend(urls.map(|url| url.compute_audience()));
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
            Credential::Query(query) | Credential::BoundQuery(query, _) if !self.is_public => {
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
        let (query, scope) = match signed_query.parse()? {
            Credential::Query(query) => (query, QueryScope::History),
            Credential::BoundQuery(query, audience) => (query, self.check_audience(audience)?),
            _ => bail!("expected a signed query"),
        };
        query.verify(&self.network_id, account, scope, UNIX_EPOCH.elapsed()?)?;
        Ok(Some(Duration::from_secs(query.expires_at)))
    }

    /// Returns the scope of a query for `audience`, if that is this indexer.
    fn check_audience(&self, audience: Audience) -> anyhow::Result<QueryScope> {
        if [&self.audiences, &self.listed_audiences]
            .iter()
            .any(|list| list.read().contains(&audience))
        {
            return Ok(QueryScope::HistoryAt(audience));
        }
        let message = "the query is signed for another URL; the indexer's configuration must have \
                       the URL that the wallet uses in `urls`";
        static WARNING: Once = Once::new();
        WARNING.call_once(|| tracing::warn!("refused a request: {message}"));
        bail!(message)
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
            (
                Credential::BoundQuery(query, audience),
                Resource::Account(account) | Resource::Slot(Slot { sender: account, .. }),
            ) => query.verify(network_id, &account, self.check_audience(audience)?, now)?,
            (Credential::Query(_) | Credential::BoundQuery(..), Resource::AllAccounts) => {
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

fn list_audiences(network: &Network) -> Vec<Audience> {
    let urls = network.get_file().indexers.iter().flat_map(|url| ServerUrl::parse(url, true));
    urls.map(|url| url.compute_audience()).collect()
}
