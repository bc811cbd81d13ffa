//! Keeps what a quorum has proven about seized accounts.
//!
//! A recovery adopts every reported lock, also one that can never get a certificate, and abstains where two
//! conflict. Later quorums would show those, and prove a lower stranded amount. So validators store the first
//! quorum's acknowledgments, and from then on acknowledge no higher pending total.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    AccountAcknowledgment, AcknowledgmentQuorum, IssuerError, OrderAcknowledgment, OrderState,
    PendingDebit, acknowledgment::verify_acknowledgments,
};
use crate::{
    Address, Amount, Committee, Domain, EntryId, IncarnationVector, Sequence, Signature, Signed,
    ValidatorIndex,
    codec::{self, read_list, read_validator_list},
    message::ReadRequest,
};

/// An entry then has about 25 KB, and at most 800 KB if 40 validators differ in every account.
pub const MAX_BOUNDED_ADDRESSES: usize = 256;

/// The validators that have signed one acknowledgment. Usually that is all of them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct SignerGroup {
    view: IncarnationVector,
    config_id: Option<EntryId>,
    /// The accounts that differ from [`SeizureBounds::accounts`], by index. Under load, most validators have some.
    #[borsh(deserialize_with = "read_list")]
    differences: Vec<(u16, AccountAcknowledgment)>,
    #[borsh(deserialize_with = "read_validator_list")]
    signatures: Vec<(ValidatorIndex, Signature)>,
}

/// Compatible acknowledgments of `request`, by at least a quorum, under one configuration.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeizureBounds {
    request: ReadRequest,
    /// Those of the first acknowledgment.
    #[borsh(deserialize_with = "read_list")]
    accounts: Vec<AccountAcknowledgment>,
    #[borsh(deserialize_with = "read_validator_list")]
    groups: Vec<SignerGroup>,
}

/// No transfer of a seized account from `sequence` on has a certificate, except for `pending` in that slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeizureBound {
    sequence: Sequence,
    pending: PendingDebit,
}

impl SeizureBound {
    fn from_quorum(quorum: &AcknowledgmentQuorum) -> Option<Self> {
        let is_seized = quorum.get_order()?.state == OrderState::Seized;
        let shown = quorum.members.iter().map(|(_, account)| account.pending);
        let highest = shown.clone().max_by_key(PendingDebit::get_total)?;
        let is_only = shown.into_iter().all(|each| each == highest || each == PendingDebit::None);
        (is_seized && !quorum.spans_sequences() && highest != PendingDebit::Unbounded).then(|| {
            Self {
                sequence: quorum.members[0].1.next_sequence,
                pending: if is_only { highest } else { PendingDebit::AtMost(highest.get_total()) },
            }
        })
    }

    pub(crate) fn get_pending_total(&self) -> Amount {
        self.pending.get_total()
    }

    /// Returns what a validator acknowledges if its slot `next_sequence` has `pending`.
    pub fn limit_pending(&self, next_sequence: Sequence, pending: PendingDebit) -> PendingDebit {
        if next_sequence > self.sequence {
            PendingDebit::None
        } else if next_sequence == self.sequence && pending.get_total() > self.pending.get_total() {
            self.pending
        } else {
            pending
        }
    }
}

impl SeizureBounds {
    /// `acknowledgments` are verified, compatible and of distinct signers.
    pub fn new<'a>(
        request: ReadRequest,
        acknowledgments: impl IntoIterator<Item = &'a Signed<OrderAcknowledgment>>,
    ) -> Self {
        let mut bodies = Vec::<(&OrderAcknowledgment, Vec<_>)>::new();
        for Signed { signer, body, signature } in acknowledgments {
            match bodies.iter_mut().find(|(other, _)| *other == body) {
                Some((_, signatures)) => signatures.push((*signer, *signature)),
                None => bodies.push((body, vec![(*signer, *signature)])),
            }
        }
        let accounts = bodies.first().map(|(body, _)| body.accounts.clone()).unwrap_or_default();
        let groups = Vec::from_iter(bodies.into_iter().map(|(body, signatures)| {
            let differences = (0..=u16::MAX)
                .zip(body.accounts.iter().copied())
                .filter(|(index, account)| accounts.get(usize::from(*index)) != Some(account))
                .collect();
            let (view, config_id) = (body.view.clone(), body.config_id);
            SignerGroup { view, config_id, differences, signatures }
        }));
        Self { request, accounts, groups }
    }

    pub fn get_addresses(&self) -> &[Address] {
        &self.request.addresses
    }

    pub fn get_config_id(&self) -> Option<EntryId> {
        self.groups.first()?.config_id
    }

    pub fn compute_id(&self) -> EntryId {
        EntryId(Domain::SeizureBounds.hash(&[&codec::encode(self)]))
    }

    /// Fails unless the sizes are within their limits, which every other method needs.
    pub(crate) fn check_shape(&self, committee: &Committee) -> Result<(), IssuerError> {
        let address_count = self.get_addresses().len();
        let signer_count: usize = self.groups.iter().map(|group| group.signatures.len()).sum();
        let is_valid = address_count <= MAX_BOUNDED_ADDRESSES
            && signer_count <= committee.get_size()
            && self.groups.iter().all(
                |SignerGroup { config_id, differences, signatures, .. }| {
                    !signatures.is_empty()
                        && self.accounts.len() == address_count
                        && differences.is_sorted_by(|(first, _), (second, _)| first < second)
                        && differences.iter().all(|(index, _)| usize::from(*index) < address_count)
                        && *config_id == self.get_config_id()
                },
            );
        is_valid.then_some(()).ok_or(IssuerError::InvalidBounds)
    }

    pub(crate) fn verify(&self, committee: &Committee) -> Result<(), IssuerError> {
        Ok(verify_acknowledgments(committee, &self.request, &self.list_acknowledgments())?)
    }

    fn list_acknowledgments(&self) -> Vec<Signed<OrderAcknowledgment>> {
        let mut list = Vec::new();
        for SignerGroup { view, config_id, differences, signatures } in &self.groups {
            let mut accounts = self.accounts.clone();
            for (index, account) in differences {
                accounts[usize::from(*index)] = *account;
            }
            let body = OrderAcknowledgment { view: view.clone(), config_id: *config_id, accounts };
            list.extend(signatures.iter().map(|&(signer, signature)| Signed {
                signer,
                body: body.clone(),
                signature,
            }));
        }
        list.sort_by_key(|signed| signed.signer);
        list
    }

    fn list_bounds(&self, committee: &Committee) -> Vec<(Address, SeizureBound)> {
        let acknowledgments = self.list_acknowledgments();
        let bounds = self.get_addresses().iter().enumerate().filter_map(|(index, address)| {
            let quorum = AcknowledgmentQuorum::select(committee, acknowledgments.iter(), index)?;
            Some((*address, SeizureBound::from_quorum(&quorum)?))
        });
        bounds.collect()
    }
}

/// An entry that has bounds in force.
struct BoundSource {
    config_id: Option<EntryId>,
    address_count: usize,
    bound_count: usize,
}

/// The lowest bound of each address. Of equal ones, that of the larger entry wins, so that one can replace many.
#[derive(Default)]
pub(crate) struct BoundTable {
    /// Each with the position of its entry.
    bounds: HashMap<Address, (SeizureBound, u64)>,
    /// By position.
    sources: BTreeMap<u64, BoundSource>,
}

impl BoundTable {
    pub fn get_bound(&self, address: &Address) -> Option<SeizureBound> {
        self.bounds.get(address).map(|(bound, _)| *bound)
    }

    pub fn list_new_bounds(
        &self,
        committee: &Committee,
        entry: &SeizureBounds,
    ) -> Vec<(Address, SeizureBound)> {
        let mut bounds = entry.list_bounds(committee);
        bounds.retain(|(address, new)| {
            self.bounds.get(address).is_none_or(|(old, position)| {
                (new.pending.get_total(), self.sources[position].address_count)
                    < (old.pending.get_total(), entry.get_addresses().len())
            })
        });
        bounds
    }

    /// Returns the positions of the entries that this supersedes.
    pub fn insert_bounds(
        &mut self,
        committee: &Committee,
        position: u64,
        entry: &SeizureBounds,
    ) -> Vec<u64> {
        let bounds = HashMap::<_, _>::from_iter(self.list_new_bounds(committee, entry));
        let (config_id, address_count) = (entry.get_config_id(), entry.get_addresses().len());
        self.sources
            .insert(position, BoundSource { config_id, address_count, bound_count: bounds.len() });
        let mut superseded = Vec::new();
        for (address, bound) in bounds {
            if let Some((_, old)) = self.bounds.insert(address, (bound, position)) {
                let source = self.sources.get_mut(&old).expect("each bound has a source");
                source.bound_count -= 1;
                superseded.extend((source.bound_count == 0).then_some(old));
            }
        }
        self.remove_sources(superseded)
    }

    /// Removes the bounds of every configuration whose seizures have ended, and returns their positions.
    pub fn retain_configs(&mut self, is_kept: impl Fn(&EntryId) -> bool) -> Vec<u64> {
        let ended = self
            .sources
            .iter()
            .filter(|(_, source)| !source.config_id.as_ref().is_some_and(&is_kept));
        let positions = self.remove_sources(ended.map(|(position, _)| *position).collect());
        self.bounds.retain(|_, (_, position)| self.sources.contains_key(position));
        positions
    }

    fn remove_sources(&mut self, positions: Vec<u64>) -> Vec<u64> {
        for position in &positions {
            self.sources.remove(position);
        }
        positions
    }
}
