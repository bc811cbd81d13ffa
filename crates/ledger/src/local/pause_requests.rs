//! The requests with which a device asks the account's other devices to pause. They affect only
//! timing, so they are not durable, and one may evict another.

use std::{collections::BTreeMap, time::Duration};

use quorumpay_protocol::{compact::AccountIndex, proposal::PauseRequest};

struct Entry {
    account: AccountIndex,
    request: PauseRequest,
    expiry_time: Duration,
}

/// A direct-mapped cache, by the low 16 bits of the account's index.
#[derive(Default)]
pub struct PauseRequests(BTreeMap<u16, Entry>);

impl PauseRequests {
    pub fn get_request(&self, account: AccountIndex, now: Duration) -> Option<PauseRequest> {
        let entry = self.0.get(&(account.0 as u16))?;
        (entry.account == account && now < entry.expiry_time).then_some(entry.request)
    }

    /// Keeps the later request of one device, and the longer one of two devices.
    pub fn insert_request(&mut self, account: AccountIndex, request: PauseRequest, now: Duration) {
        let is_preferred = self.get_request(account, now).is_none_or(|old| {
            match old.get_device_number() == request.get_device_number() {
                true => old.sequence < request.sequence,
                false => old.get_duration() < request.get_duration(),
            }
        });
        if is_preferred {
            let expiry_time = now + request.get_duration();
            self.0.insert(account.0 as u16, Entry { account, request, expiry_time });
        }
    }

    pub fn remove_request(&mut self, account: AccountIndex, device: u8, now: Duration) {
        if self.get_request(account, now).is_some_and(|old| old.get_device_number() == device) {
            self.0.remove(&(account.0 as u16));
        }
    }
}
