//! The follower's inputs, and the [`Completeness`] that the tasks share.

use std::{path::PathBuf, sync::Arc, time::Duration};

use metrics::gauge;
use parking_lot::Mutex;
use quorumpay_client::{DelegateCredential, ValidatorConnection};
use quorumpay_protocol::{Network, ValidatorIndex};
use quorumpay_service::{Readiness, read_unix_time};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    completeness::{Completeness, Omissions},
    store::{Comparison, HistoryStore, StoreError},
};

/// The transport's own limits for a name lookup and a handshake, and 5 s for `Authorize`.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(40);
const READINESS_INTERVAL: Duration = Duration::from_millis(250);
const CREDENTIAL_INTERVAL: Duration = Duration::from_secs(2);
const OMISSIONS_KEY: &str = "omissions";

pub struct Sources {
    pub network: Arc<Network>,
    pub store: Arc<HistoryStore>,
    credential: Mutex<Arc<DelegateCredential>>,
    completeness: Mutex<Completeness>,
    start_time: Instant,
    /// Held while the omissions are saved, which a stalled disk must not make their readers wait for.
    update_lock: Mutex<()>,
    readiness: Readiness,
}

impl Sources {
    pub fn new(
        network: Arc<Network>,
        store: Arc<HistoryStore>,
        credential: DelegateCredential,
        validators: &[ValidatorIndex],
        readiness: Readiness,
    ) -> Result<Self, StoreError> {
        let omissions = load_omissions(&store, validators)?;
        Ok(Self {
            completeness: Completeness::new(network.get_committee(), validators.len(), omissions)
                .into(),
            start_time: Instant::now(),
            update_lock: Mutex::default(),
            network,
            store,
            credential: Mutex::new(credential.into()),
            readiness,
        })
    }

    pub async fn connect_source(&self, source: ValidatorIndex) -> Option<ValidatorConnection> {
        let credential = self.credential.lock().clone();
        let connect = ValidatorConnection::connect_as_delegate(&self.network, source, &credential);
        timeout(CONNECT_TIMEOUT, connect).await.ok()?.ok()
    }

    /// Adopts each renewed delegation of the key file `key_path`. It never returns.
    pub async fn reload_credential(self: Arc<Self>, key_path: PathBuf) -> StoreError {
        let mut logged_error = None;
        loop {
            let expires_at = self.credential.lock().delegation.body.expires_at;
            gauge!("quorumpay_indexer_delegation_expiry_time_seconds").set(expires_at as f64);
            sleep(CREDENTIAL_INTERVAL).await;
            let (network, key_path) = (self.network.clone(), key_path.clone());
            let load = move || DelegateCredential::load(&key_path, network.get_committee());
            let renewal =
                async { self.replace_credential(tokio::task::spawn_blocking(load).await??) };
            let error = renewal.await.err().map(|error| format!("{error:#}"));
            if let Some(message) = &error
                && error != logged_error
            {
                tracing::warn!("cannot renew the delegation, so the previous one stays: {message}");
            }
            logged_error = error;
        }
    }

    /// Fails if a validator with the local clock accepts the current credential, but not `credential`.
    fn replace_credential(&self, credential: DelegateCredential) -> anyhow::Result<()> {
        let check_access = |DelegateCredential { key, delegation }: &DelegateCredential| {
            let committee = self.network.get_committee();
            delegation.check_access(committee, &key.get_public_key(), read_unix_time())
        };
        let mut current = self.credential.lock();
        if check_access(&current).is_ok() {
            check_access(&credential)?;
        }
        *current = credential.into();
        Ok(())
    }

    /// Calls `update` with the time, and saves the omissions.
    pub fn update_completeness<T>(
        &self,
        update: impl FnOnce(&mut Completeness, Duration) -> T,
    ) -> Result<T, StoreError> {
        let (_guard, mut completeness) = (self.update_lock.lock(), self.completeness.lock());
        let result = update(&mut completeness, self.start_time.elapsed());
        let omissions = completeness.get_omissions().clone();
        drop(completeness);
        self.store.get_log().save_metadata(OMISSIONS_KEY, &omissions).map(|()| result)
    }

    /// See [`Completeness::is_current`].
    pub fn is_current(&self) -> bool {
        self.completeness.lock().is_current(self.start_time.elapsed())
    }

    /// See [`Completeness::poll_complete_date`].
    pub fn poll_complete_date(&self, date_ms: u64) -> Option<u64> {
        self.completeness.lock().poll_complete_date(self.start_time.elapsed(), date_ms)
    }

    /// Records the result of one attempt to reach the end of the archive of `source`.
    pub fn update_readiness(&self, source: ValidatorIndex, has_reached_end: bool) {
        self.completeness.lock().handle_attempt(self.start_time.elapsed(), source, has_reached_end);
        self.publish_readiness();
    }

    /// Keeps the readiness true while no attempt ends, as on a stalled disk. Returns only when the
    /// store fails.
    pub async fn monitor_readiness(self: Arc<Self>) -> StoreError {
        let publish_readiness = async {
            loop {
                sleep(READINESS_INTERVAL).await;
                self.publish_readiness();
            }
        };
        let inspect_log = |store: &HistoryStore| {
            store.get_log().check_files()?;
            store.get_log().load_comparison()
        };
        let monitor_store = async {
            loop {
                match self.store.run_blocking(inspect_log).await {
                    Ok(Comparison { incomplete_account_count, missing_count, .. }) => {
                        gauge!("quorumpay_indexer_incomplete_accounts")
                            .set(incomplete_account_count as f64);
                        gauge!("quorumpay_indexer_missing_entries").set(missing_count as f64);
                    }
                    Err(error) => return error,
                }
                sleep(READINESS_INTERVAL).await;
            }
        };
        tokio::select! { error = publish_readiness => error, error = monitor_store => error }
    }

    fn publish_readiness(&self) {
        let (completeness, now) = (self.completeness.lock(), self.start_time.elapsed());
        gauge!("quorumpay_indexer_current_sources")
            .set(completeness.count_current_sources(now) as f64);
        match completeness.check_readiness(now) {
            Ok(()) => self.readiness.set_ready(),
            Err(reason) => self.readiness.set_not_ready(reason.to_string()),
        }
    }
}

/// Returns the saved omissions of `validators`. The claim of a former source would count against fewer
/// others, so it is removed. If that source returns, it is listed from its start, and repeats its claim.
fn load_omissions(
    store: &HistoryStore,
    validators: &[ValidatorIndex],
) -> Result<Omissions, StoreError> {
    let log = store.get_log();
    let mut omissions: Omissions = log.load_metadata(OMISSIONS_KEY)?;
    for (source, _) in omissions.ranks.extract_if(.., |source, _| !validators.contains(source)) {
        log.save_source_cursor(source, Default::default())?;
    }
    log.convert_incomplete_count(std::mem::take(&mut omissions.incomplete_account_count))?;
    log.save_metadata(OMISSIONS_KEY, &omissions).map(|()| omissions)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::{fs, path::Path};

    use quorumpay_client::{get_delegation_path, sign_delegation, write_delegation_file};
    use quorumpay_protocol::testing::TestNetwork;
    use quorumpay_service::generate_key_file;

    use super::*;
    use crate::store::tests::open_store;

    /// Returns the sources of an indexer that follows validator 0, with the key file `indexer.key`.
    pub fn open_sources(directory: &Path, keys: &TestNetwork) -> Arc<Sources> {
        let (network, store) = (keys.network.clone(), open_store(directory));
        let key = generate_key_file(&directory.join("indexer.key")).unwrap();
        let (committee, lifetime) = (network.get_committee(), Duration::from_hours(24));
        let delegation =
            sign_delegation(committee, &keys.validator_keys[0], key.get_public_key(), lifetime);
        let credential = DelegateCredential { key, delegation: delegation.unwrap() };
        let validators = [ValidatorIndex(0)];
        Sources::new(network, store, credential, &validators, Readiness::new()).unwrap().into()
    }

    #[tokio::test(start_paused = true)]
    async fn each_refused_delegation_is_logged_once() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let sources = open_sources(directory.path(), &keys);
        let [key_path, log_path] =
            ["indexer.key", "stderr"].map(|name| directory.path().join(name));
        let subscriber =
            tracing_subscriber::fmt().with_writer(fs::File::create(&log_path).unwrap());
        let _guard = tracing::subscriber::set_default(subscriber.finish());
        let (path, public_key) =
            (get_delegation_path(&key_path), sources.credential.lock().key.get_public_key());
        let (committee, lifetime) = (keys.network.get_committee(), Duration::from_hours(24 * 375));
        let overlong = sign_delegation(committee, &keys.validator_keys[0], public_key, lifetime);
        tokio::spawn(sources.reload_credential(key_path));
        let count_warnings = async || {
            sleep(5 * CREDENTIAL_INTERVAL / 2).await;
            fs::read_to_string(&log_path).unwrap().matches("cannot renew the delegation").count()
        };
        write_delegation_file(&path, &overlong.unwrap()).unwrap();
        assert_eq!(count_warnings().await, 1);
        fs::write(&path, "invalid").unwrap();
        assert_eq!(count_warnings().await, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn overlong_delegation_does_not_replace_a_valid_one() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let (store, key_path) =
            (open_store(directory.path()), directory.path().join("indexer.key"));
        let key = generate_key_file(&key_path).unwrap();
        // With a local clock that is years behind, both are too long.
        for (day_counts, expected_index) in [([30, 375], 0), ([30, 365], 1), ([3000, 3300], 1)] {
            let delegations = day_counts.map(|day_count| {
                let (committee, lifetime) =
                    (keys.network.get_committee(), Duration::from_hours(24 * day_count));
                sign_delegation(committee, &keys.validator_keys[0], key.get_public_key(), lifetime)
                    .unwrap()
            });
            write_delegation_file(&get_delegation_path(&key_path), &delegations[1]).unwrap();
            let credential =
                DelegateCredential { key: key.clone(), delegation: delegations[0].clone() };
            let sources = Sources::new(
                keys.network.clone(),
                store.clone(),
                credential,
                &[],
                Readiness::new(),
            );
            let sources = Arc::new(sources.unwrap());
            let reload = sources.clone().reload_credential(key_path.clone());
            timeout(2 * CREDENTIAL_INTERVAL, reload).await.unwrap_err();
            assert_eq!(sources.credential.lock().delegation, delegations[expected_index]);
        }
    }
}
