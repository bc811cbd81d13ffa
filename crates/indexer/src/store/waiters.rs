//! The long polls that wait for a credit, by account, so that a commit wakes only those it concerns.

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::indexes::Key;

#[derive(Default)]
pub struct Waiters(Mutex<HashMap<Key, watch::Sender<()>>>);

impl Waiters {
    /// Returns a future that completes at the first [`Self::wake_accounts`] of `account` after this
    /// call.
    pub fn subscribe(&self, account: Key) -> impl Future<Output = ()> + use<> {
        let mut senders = self.0.lock();
        // Abandoned entries go before the table grows, which keeps it proportional to the polls.
        if senders.len() == senders.capacity() {
            senders.retain(|_, sender| !sender.is_closed());
            let length = senders.len();
            senders.reserve(length);
        }
        let mut receiver = senders.entry(account).or_default().subscribe();
        async move {
            // Dropping the sender is the signal.
            receiver.changed().await.ok();
        }
    }

    pub fn wake_accounts(&self, accounts: impl Iterator<Item = Key>) {
        let mut senders = self.0.lock();
        if senders.is_empty() {
            return;
        }
        for account in accounts {
            senders.remove(&account);
        }
    }
}
