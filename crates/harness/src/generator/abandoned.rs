//! Senders that obtain a certificate directly, and then deliver it to few validators or to none.
//!
//! Like a wallet that restarts, such a sender delivers the certificate when it pays again. It also
//! does before a read, whose `min_sequence` would otherwise wait until a relay completes the transfer.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use quorumpay_protocol::{
    Address, HashedRecord, Network, Record, SignedTransfer, Transfer, message::Request,
};
use rand::seq::IteratorRandom;

use super::{
    schedule::Random,
    votes::{Acceptances, VoteClient},
};

/// Relays deliver a certificate within 15 s: the lock age of 5 s, and six rounds of 1.5 s.
const RETENTION_TIME: Duration = Duration::from_secs(30);

/// A certificate that a quorum may lack.
struct WithheldCertificate {
    tag: u64,
    request: Request,
    time: Instant,
}

/// Collects votes by the tags of jobs.
pub struct AbandonedTransferGenerator {
    network: Arc<Network>,
    client: VoteClient,
    collections: HashMap<u64, (Transfer, Acceptances)>,
    withheld_certificates: HashMap<Address, WithheldCertificate>,
}

impl AbandonedTransferGenerator {
    pub fn connect(network: Arc<Network>) -> Self {
        Self {
            client: VoteClient::connect(network.clone()),
            network,
            collections: HashMap::default(),
            withheld_certificates: HashMap::default(),
        }
    }

    /// Asks all validators for votes. The votes of repeated calls add up.
    pub fn request_votes(&mut self, tag: u64, signed: &SignedTransfer) {
        let id = signed.transfer.compute_id(self.network.get_id());
        self.collections
            .entry(tag)
            .or_insert_with(|| (signed.transfer.clone(), Acceptances::default()));
        self.client.request_votes(tag, (id, signed), self.network.get_committee().iter_indexes());
    }

    pub fn cancel_request(&mut self, tag: u64) {
        self.collections.remove(&tag);
        self.client.close_request(tag);
    }

    /// Waits for votes, and returns the verified certificates that they complete. Cancel-safe.
    pub async fn receive(&mut self) -> Vec<(u64, HashedRecord)> {
        let quorum = self.network.get_committee().get_quorum();
        let mut certified = Vec::new();
        for result in self.client.receive().await {
            let collection = self.collections.get_mut(&result.request_id);
            let (Some((transfer, acceptances)), Some(vote)) = (collection, result.vote) else {
                continue;
            };
            acceptances.add_vote(vote);
            let Some(votes) = acceptances.find_quorum(quorum) else { continue };
            let (indexes, transfers) = ([0].into_iter().collect(), vec![transfer.clone()]);
            let record = Record { leaf_count: 1, indexes, cover: Vec::new(), votes, transfers };
            let record = record.verify(&self.network).expect("the votes are valid and compatible");
            self.cancel_request(result.request_id);
            certified.push((result.request_id, record));
        }
        certified
    }

    /// Hands `record` to `count` random validators, and ignores their replies.
    pub fn deliver_record(&mut self, tag: u64, record: &Record, count: usize, random: &mut Random) {
        let validators = self.network.get_committee().iter_indexes().choose_multiple(random, count);
        let request = Request::Apply(vec![record.encode()]);
        self.client.send_request(tag, request.clone(), validators.into_iter());
        let (sender, time) = (record.transfers[0].get_slot().sender, Instant::now());
        self.withheld_certificates.retain(|_, withheld| time < withheld.time + RETENTION_TIME);
        self.withheld_certificates.insert(sender, WithheldCertificate { tag, request, time });
    }

    /// Hands all validators the certificate that `sender` has recently withheld, if there is one.
    pub fn deliver_withheld_certificate(&mut self, sender: &Address) {
        if let Some(withheld) = self.withheld_certificates.remove(sender) {
            let validators = self.network.get_committee().iter_indexes();
            self.client.send_request(withheld.tag, withheld.request, validators);
        }
    }
}
