//! The requests with which a device asks the account's other devices to pause. They affect only
//! timing, so they are not durable, and one account's may evict another's.

use std::{collections::BTreeMap, time::Duration};

use quorumpay_protocol::{
    compact::AccountIndex,
    proposal::{PauseRequest, retain_latest_requests},
};

/// At most 17 MB.
const MAX_ACCOUNTS: u32 = 1 << 13;

struct Entry {
    account: AccountIndex,
    /// Each with its expiry time.
    requests: Vec<(PauseRequest, Duration)>,
}

/// A direct-mapped cache, by the account's index.
#[derive(Default)]
pub struct PauseRequests(BTreeMap<u32, Entry>);

impl PauseRequests {
    pub fn list_requests(&self, account: AccountIndex, now: Duration) -> Vec<PauseRequest> {
        let entry = self.0.get(&(account.0 % MAX_ACCOUNTS)).filter(|each| each.account == account);
        let requests = entry.into_iter().flat_map(|entry| &entry.requests);
        requests
            .filter_map(|(request, expiry_time)| (now < *expiry_time).then_some(*request))
            .collect()
    }

    pub fn insert_request(&mut self, account: AccountIndex, request: PauseRequest, now: Duration) {
        let entry =
            self.0.remove(&(account.0 % MAX_ACCOUNTS)).filter(|each| each.account == account);
        let mut requests = entry.map(|entry| entry.requests).unwrap_or_default();
        requests.push((request, now + request.get_duration()));
        retain_latest_requests(
            &mut requests,
            |(request, _)| request,
            |(request, expiry_time)| (now < *expiry_time, request.header.terms.pause_ms),
        );
        self.0.insert(account.0 % MAX_ACCOUNTS, Entry { account, requests });
    }

    /// The request stays in the cache, so that a replay does not renew it.
    pub fn expire_request(&mut self, account: AccountIndex, device: u8) {
        let entry =
            self.0.get_mut(&(account.0 % MAX_ACCOUNTS)).filter(|each| each.account == account);
        for (request, expiry_time) in entry.into_iter().flat_map(|entry| &mut entry.requests) {
            if request.get_device_number() == device {
                *expiry_time = Duration::ZERO;
            }
        }
    }
}
