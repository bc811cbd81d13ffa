//! Gives a validator's seat to a new key, or its key to another seat's disks.

use quorumpay_protocol::{Approval, KeyChange, KeyProposal, SigningKey};
use quorumpay_storage::DiskImage;
use rand::Rng;

use super::{Crash, Host};
use crate::{
    Counter,
    environment::{Draw, Environment},
    nodes::Damage,
    scenario::to_validator_index,
};

impl Host {
    /// Restarts the validator with a new key, on its own disks or after `damage`. Only its network file
    /// has the change. Returns false if the disks are not in their directories.
    pub fn replace_key(&mut self, environment: &mut Environment, damage: Option<Damage>) -> bool {
        if self.misplaced.is_some() || !self.disks.is_mounted() {
            return false;
        }
        let Environment { scenario, scheduler, .. } = environment;
        let (committee, seat) = (scenario.network.get_committee(), to_validator_index(self.index));
        let (key, counter) = (
            SigningKey::from_seed(&scheduler.random.random()),
            committee.get_key_version(seat).get_counter() + 1,
        );
        let proposal = KeyProposal::sign(committee, seat, counter, &key, None, None);
        let digest = proposal.compute_digest(committee);
        let approvers =
            scheduler.random.draw_items(&scenario.validator_keys, committee.get_quorum());
        let approvals = approvers.iter().filter_map(|key| Approval::sign(committee, key, &digest));
        let change = KeyChange { proposal, approvals: approvals.collect() };
        committee.add_key_change(&change).expect("a quorum has approved the change");
        scenario.validator_keys[self.index] = key;
        self.network_file = scenario.network.build_current_file();
        scheduler.coverage.increment(Counter::KeyChanges);
        match damage {
            Some(damage) => self.damage_disks(environment, damage),
            None => {
                let downtime = environment.scheduler.random.draw_ms(1..200);
                self.crash_process(environment, Crash::Kill, downtime);
            }
        }
        true
    }

    /// Returns the disks of an active validator that a restart would resume on.
    pub fn copy_intact_disks(&self) -> Option<[DiskImage; 4]> {
        (self.is_active() && !self.is_impaired()).then(|| self.disks.read_contents())
    }

    /// Restarts the validator on the `images` of another seat, and without its own disks.
    pub fn move_key(&mut self, environment: &mut Environment, images: &[DiskImage; 4]) {
        self.damage_disks(environment, Damage::WipeAll);
        self.disks.load_foreign_images(images);
        environment.scheduler.coverage.increment(Counter::ForeignDisks);
    }
}
