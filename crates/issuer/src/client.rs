//! Reads the network's entries, hands new ones to the validators, and collects their acknowledgments.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quorumpay_client::DelegateCredential;
use quorumpay_protocol::{
    Address, Committee, IncarnationVector, Network, NetworkEntry, NetworkEntryTable, Signed,
    SignedTransfer, Slot, TransferId, ValidatorIndex,
    issuer::{
        AcknowledgmentQuorum, MAX_BOUNDED_ADDRESSES, OrderAcknowledgment, OrderList, OrderState,
        PendingDebit, SeizureBounds, SeizureProof,
    },
    limits::MAX_LIST_LENGTH,
    message::{ReadRequest, Request, Response, SlotStatus},
    recovery::Phase,
};

use crate::{
    Error, OrderIndex, Proposal,
    baseline::list_valid_lists,
    connections::{Connections, ExchangeResult},
    history::has_unknown_history,
    list_order_lists,
};

const INVALID_RESPONSE: &str = "its response is invalid";
/// For each validator.
const MAX_CONCURRENT_QUERIES: usize = 8;

/// Those of one validator for each request of a round, or those of each validator for one request.
type Acknowledgments = Vec<Signed<OrderAcknowledgment>>;

/// The issuer's or an auditor's connection to a network. Each operation has the same timeout.
pub struct IssuerClient {
    connections: Connections,
    /// Every entry that a quorum had stored at the start, and those that this client has added.
    table: NetworkEntryTable,
}

impl IssuerClient {
    /// Reads the entries of a quorum of active validators. They include every acknowledged one.
    pub async fn connect(
        network: Arc<Network>,
        credential: DelegateCredential,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let (connections, table) =
            (Connections::new(network, credential, timeout), Mutex::default());
        let exchange = async |validator| fetch_entries(&connections, validator, &table).await;
        connections.start_rounds().run_round(exchange, |_| true).await?;
        Ok(Self { connections, table: table.into_inner() })
    }

    pub fn get_network(&self) -> &Network {
        &self.connections.network
    }

    pub fn get_table(&self) -> &NetworkEntryTable {
        &self.table
    }

    pub fn build_order_index(&self) -> OrderIndex {
        OrderIndex::new(list_valid_lists(&self.table))
    }

    /// Returns whether another treasury than `payer` may have reissued the balance of `address`. A seizure in a
    /// baseline does not show the treasuries that preceded it.
    pub fn may_have_former_treasury(&self, address: &Address, payer: &Address) -> bool {
        let orders = self.table.get_orders();
        let is_seizure = |list: &OrderList| {
            list.order.state == OrderState::Seized && list.addresses.contains(address)
        };
        let configs =
            self.table.iter_identified_entries().filter_map(|(id, _)| orders.find_config(id));
        let former = configs.filter(|config| config.treasuries.first() != Some(payer));
        let last_former_number = former.map(|config| config.number).max();
        self.table.iter_identified_entries().any(|(_, entry)| match entry {
            NetworkEntry::IssuerConfig(signed) => {
                let mut history = signed.config.history.iter();
                signed.config.baseline.iter().any(is_seizure)
                    || has_unknown_history(&signed.config)
                    || history.any(|history| history.may_have_former_reissue(address, payer))
            }
            NetworkEntry::Orders(signed) => {
                is_seizure(&signed.list)
                    && orders.find_config(&signed.config_id).map(|config| config.number)
                        <= last_former_number
            }
            NetworkEntry::KeyChange(_) | NetworkEntry::SeizureBounds(_) => false,
        })
    }

    /// Returns whether validators have dropped a configuration, with its treasuries and its seizures.
    pub fn has_dropped_config(&self) -> bool {
        let config = self.table.get_orders().get_config();
        config.is_some_and(|(_, config)| config.keeps_seizures_from.unwrap_or(config.number) > 1)
    }

    /// Hands `proposal` to the validators. Returns a quorum of acknowledgments for each address of its orders, whose
    /// order is the proposed one unless a higher one is in force. For a configuration, it waits until a quorum has that,
    /// and fails if it has undone an order that arrived meanwhile.
    pub async fn submit_proposal(
        &mut self,
        proposal: &Proposal,
    ) -> Result<Vec<(Address, AcknowledgmentQuorum)>, Error> {
        let earlier_lists = proposal.list_kept_freezes(&self.table);
        proposal.add_to_table(&self.connections.network, &mut self.table)?;
        let addresses = match proposal.find_config_id() {
            Some(_) => vec![Address([0; 32])],
            None => (list_order_lists(proposal.get_entries().to_vec()).into_iter())
                .flat_map(|list| list.addresses)
                .collect(),
        };
        self.store_seizure_bounds(&addresses).await?;
        let quorums = self.fetch_quorums(&addresses).await?;
        if let Some(lists) = earlier_lists {
            self.check_undone_orders(lists).await?;
        }
        let results = addresses.into_iter().zip(quorums);
        Ok(results.filter(|_| proposal.find_config_id().is_none()).collect())
    }

    /// Fails if the configuration in force has undone an order that outranks `lists`, which preceded it. A quorum
    /// that has acknowledged the order shares an honest validator with the one that answers here.
    async fn check_undone_orders(&self, mut lists: Vec<OrderList>) -> Result<(), Error> {
        let exchange = async |validator| {
            self.submit_missing_entries(validator).await?;
            match self.connections.send_request(validator, Request::ListUndoneOrders).await? {
                Response::NetworkEntries { entries, .. } => Ok(entries),
                _ => Err(INVALID_RESPONSE.into()),
            }
        };
        let pages = self.connections.start_rounds().run_round(exchange, |_| true).await?;
        let mut ids = BTreeSet::new();
        for (_, entry) in pages.into_iter().flatten() {
            if let NetworkEntry::Orders(signed) = entry
                && let Some(config) = self.table.get_orders().find_config(&signed.config_id)
                && !ids.contains(&signed.compute_id())
                && signed.verify(config).is_ok()
            {
                ids.insert(signed.compute_id());
                lists.push(signed.list.clone());
            }
        }
        let addresses = OrderIndex::new(lists).list_changes(&self.build_order_index());
        let texts =
            Vec::from_iter(addresses.iter().map(|each| self.get_network().format_address(each)));
        if texts.is_empty() { Ok(()) } else { Err(Error::UndoneOrders(texts)) }
    }

    /// Adds a [`SeizureBounds`] entry for those of `addresses` that are seized and have no bound. The next quorum
    /// of acknowledgments has stored it.
    pub async fn store_seizure_bounds(&mut self, addresses: &[Address]) -> Result<(), Error> {
        let is_unbounded = |address: &Address| {
            self.table.get_orders().is_seized(address)
                && self.table.get_seizure_bound(address).is_none()
        };
        let mut addresses = Vec::from_iter(addresses.iter().copied().filter(is_unbounded));
        if addresses.is_empty() {
            return Ok(());
        }
        addresses.extend(self.list_mergeable_addresses());
        let (_, answers) = self.collect_acknowledgments(&addresses, MAX_BOUNDED_ADDRESSES).await?;
        let config_id = self.table.get_orders().get_config().map(|(id, _)| id);
        for (request, acknowledgments) in answers {
            let current = acknowledgments.iter().filter(|each| each.body.config_id == config_id);
            let bounds =
                SeizureBounds::new(request, OrderAcknowledgment::select_compatible(current));
            self.table.adopt_entry(
                &self.connections.network,
                &NetworkEntry::SeizureBounds(bounds.into()),
            )?;
        }
        Ok(())
    }

    /// Returns addresses of small entries of bounds, once there are many. Each entry has a quorum's signatures.
    fn list_mergeable_addresses(&self) -> Vec<Address> {
        const MAX_SMALL_ENTRY_COUNT: usize = 16;
        let lists = self.table.iter_identified_entries().filter_map(|(_, entry)| match entry {
            NetworkEntry::SeizureBounds(bounds) => Some(bounds.get_addresses()),
            _ => None,
        });
        let small = Vec::from_iter(lists.filter(|list| list.len() < MAX_BOUNDED_ADDRESSES / 2));
        if small.len() < MAX_SMALL_ENTRY_COUNT {
            return Vec::new();
        }
        Vec::from_iter(BTreeSet::from_iter(small.concat()))
    }

    /// Returns a quorum of acknowledgments for each of `addresses`. A validator first gets the entries that it lacks.
    pub async fn fetch_quorums(
        &self,
        addresses: &[Address],
    ) -> Result<Vec<AcknowledgmentQuorum>, Error> {
        Ok(self.collect_acknowledgments(addresses, MAX_LIST_LENGTH).await?.0)
    }

    /// Returns the proof of a seizure, and the quorum in it.
    pub async fn fetch_seizure_proof(
        &self,
        address: Address,
    ) -> Result<(SeizureProof, AcknowledgmentQuorum), Error> {
        let (mut quorums, mut answers) = self.collect_acknowledgments(&[address], 1).await?;
        let (ReadRequest { nonce, .. }, last_round) = answers.pop().expect("a round has a request");
        let is_member =
            |signed: &Signed<_>| quorums[0].members.iter().any(|each| each.0 == signed.signer);
        let acknowledgments = last_round.into_iter().filter(is_member).collect();
        let proof =
            SeizureProof::new(self.get_network().get_committee(), address, nonce, acknowledgments);
        proof.verify(self.get_network()).or(Err(Error::NotSeized))?;
        Ok((proof, quorums.remove(0)))
    }

    /// Returns the transfer with `id` for the slot of `quorum`, from a member that has acknowledged its lock.
    pub async fn fetch_locked_transfer(
        &self,
        address: Address,
        quorum: &AcknowledgmentQuorum,
        id: TransferId,
    ) -> Option<SignedTransfer> {
        /// The transfer only adds detail to a status.
        const TIMEOUT: Duration = Duration::from_secs(2);
        let holders = quorum.members.iter().filter(|(_, account)| {
            matches!(account.pending, PendingDebit::Locked { transfer_id, .. } if transfer_id == id)
        });
        let fetches = Vec::from_iter(holders.map(|(validator, account)| {
            let slot = Slot { sender: address, sequence: account.next_sequence };
            Box::pin(async move {
                let request = Request::QuerySlots(vec![slot.into()]);
                let response = self.connections.send_request(*validator, request).await;
                if let Ok(Response::Slots(mut slots)) = response
                    && let Some(SlotStatus::Open { lock: Some(lock), .. }) = slots.pop()
                    && lock.verify(self.get_network().get_id()) == Some(id)
                {
                    return Ok(*lock);
                }
                Err(())
            })
        }));
        let first = (!fetches.is_empty()).then(|| futures::future::select_ok(fetches))?;
        Some(tokio::time::timeout(TIMEOUT, first).await.ok()?.ok()?.0)
    }

    /// Also returns each request of each round, with its acknowledgments. A request has up to `chunk_length` addresses.
    async fn collect_acknowledgments(
        &self,
        addresses: &[Address],
        chunk_length: usize,
    ) -> Result<(Vec<AcknowledgmentQuorum>, Vec<(ReadRequest, Acknowledgments)>), Error> {
        let (mut quorums, mut rounds) =
            (vec![None; addresses.len()], self.connections.start_rounds());
        let (mut first_sequences, mut answers) = (HashMap::new(), Vec::new());
        loop {
            let open = Vec::from_iter((0..addresses.len()).filter(|each| quorums[*each].is_none()));
            let nonce = rand::random();
            let requests = Vec::from_iter(open.chunks(chunk_length).map(|chunk| ReadRequest {
                nonce,
                addresses: chunk.iter().map(|index| addresses[*index]).collect(),
            }));
            // Further acknowledgments could lower a pending total.
            let is_final = |quorum: Option<AcknowledgmentQuorum>| {
                quorum.is_some_and(|quorum| {
                    quorum.get_order().is_none_or(|order| order.permits_vote(None))
                        || (!quorum.spans_sequences()
                            && quorum
                                .members
                                .iter()
                                .all(|each| each.1.pending == PendingDebit::None))
                })
            };
            let exchange =
                async |validator| self.request_acknowledgments(validator, &requests).await;
            let results = rounds
                .run_round(exchange, |results| {
                    self.select_quorums(&requests, results).all(is_final)
                })
                .await?;
            for (index, quorum) in open.into_iter().zip(self.select_quorums(&requests, &results)) {
                // A quorum at one sequence proves more. It follows unless the account keeps closing slots.
                quorums[index] = quorum.filter(|quorum| {
                    let sequence = quorum.compute_sequence(self.get_network().get_committee());
                    !quorum.spans_sequences()
                        || sequence > *first_sequences.entry(index).or_insert(sequence) + 1
                });
            }
            let mut columns = Vec::from_iter(results.into_iter().map(Vec::into_iter));
            for request in requests {
                answers.push((request, columns.iter_mut().filter_map(Iterator::next).collect()));
            }
            if quorums.iter().all(Option::is_some) {
                return Ok((quorums.into_iter().flatten().collect(), answers));
            }
        }
    }

    /// Returns an item for each address of `requests`. A quorum that lacks an entry of this client does not count.
    fn select_quorums<'a>(
        &'a self,
        requests: &'a [ReadRequest],
        results: &'a [Acknowledgments],
    ) -> impl Iterator<Item = Option<AcknowledgmentQuorum>> + 'a {
        let committee = self.get_network().get_committee();
        requests.iter().enumerate().flat_map(move |(number, request)| {
            let compatible = OrderAcknowledgment::select_compatible(
                results.iter().map(|result| &result[number]),
            );
            request.addresses.iter().enumerate().map(move |(index, address)| {
                let orders = self.table.get_orders();
                AcknowledgmentQuorum::select(committee, compatible.iter().copied(), index).filter(
                    |quorum| {
                        quorum.config_id == orders.get_config().map(|(id, _)| id)
                            && quorum.get_order().map(|order| order.get_rank())
                                >= orders.get_order(address).map(|order| order.get_rank())
                    },
                )
            })
        })
    }

    async fn request_acknowledgments(
        &self,
        validator: ValidatorIndex,
        requests: &[ReadRequest],
    ) -> ExchangeResult<Acknowledgments> {
        self.submit_missing_entries(validator).await?;
        let committee = self.get_network().get_committee();
        let exchanges = Vec::from_iter(requests.iter().map(|request| async move {
            let response =
                self.connections.send_request(validator, Request::QueryOrders(request.clone()));
            verify_acknowledgment(committee, validator, request, response.await?)
                .ok_or_else(|| INVALID_RESPONSE.to_owned())
        }));
        stream::iter(exchanges).buffered(MAX_CONCURRENT_QUERIES).try_collect().await
    }

    async fn submit_missing_entries(&self, validator: ValidatorIndex) -> ExchangeResult<()> {
        for chunk in Vec::from_iter(self.table.iter_identified_entries()).chunks(MAX_LIST_LENGTH) {
            let request = Request::FindMissingEntries(chunk.iter().map(|(id, _)| *id).collect());
            let Response::MissingEntries(indexes) =
                self.connections.send_request(validator, request).await?
            else {
                return Err(INVALID_RESPONSE.into());
            };
            let mut missing = indexes.iter().filter_map(|index| Some(chunk.get(index)?.1.clone()));
            while let page = NetworkEntry::take_page(&mut missing)
                && !page.is_empty()
            {
                self.connections
                    .send_request(validator, Request::SubmitNetworkEntries(page))
                    .await?;
            }
        }
        Ok(())
    }
}

/// Adds the entries of `validator` to `table`, if it is active: a recovering one may lack some.
async fn fetch_entries(
    connections: &Connections,
    validator: ValidatorIndex,
    table: &Mutex<NetworkEntryTable>,
) -> ExchangeResult<()> {
    match fetch_phase(connections, validator).await? {
        Phase::Active => fetch_stored_entries(connections, validator, table).await,
        _ => Err("it is not active".into()),
    }
}

pub(crate) async fn fetch_phase(
    connections: &Connections,
    validator: ValidatorIndex,
) -> ExchangeResult<Phase> {
    match connections.send_request(validator, Request::GetStatus).await? {
        Response::Status(status) => Ok(status.phase),
        _ => Err(INVALID_RESPONSE.into()),
    }
}

pub(crate) async fn fetch_stored_entries(
    connections: &Connections,
    validator: ValidatorIndex,
    table: &Mutex<NetworkEntryTable>,
) -> ExchangeResult<()> {
    let mut next_start = Some(0);
    while let Some(start) = next_start {
        let response = connections.send_request(validator, Request::ListNetworkEntries { start });
        let Response::NetworkEntries { entries, next } = response.await? else {
            return Err(INVALID_RESPONSE.into());
        };
        for (_, entry) in entries {
            table
                .lock()
                .adopt_entry(&connections.network, &entry)
                .map_err(|each| each.to_string())?;
        }
        next_start = next;
    }
    Ok(())
}

/// Also verifies the view, with which a faulty validator could otherwise supersede every other acknowledgment.
fn verify_acknowledgment(
    committee: &Committee,
    validator: ValidatorIndex,
    request: &ReadRequest,
    response: Response,
) -> Option<Signed<OrderAcknowledgment>> {
    let Response::Orders { acknowledgment, announcements } = response else { return None };
    let view =
        IncarnationVector::from_iter(announcements.iter().map(|each| (each.signer, each.body)));
    let is_valid = acknowledgment.signer == validator
        && acknowledgment.body.accounts.len() == request.addresses.len()
        && acknowledgment.body.view == view
        && acknowledgment.verify(committee, &request.compute_hash())
        && announcements.iter().all(|announcement| announcement.verify(committee, &()));
    is_valid.then_some(*acknowledgment)
}
