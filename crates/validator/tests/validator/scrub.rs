//! The scrub of a validator that keeps writing snapshots.

use std::time::Duration;

use quorumpay_protocol::{message::Request, repair::Replacement};
use quorumpay_storage::{Disk, SnapshotReader};
use quorumpay_validator::{ScrubHost, Stopped};

use crate::{format::load_fixture, standby::open_store, support::Cluster};

/// Each read uses one sender, and a pass that has used all of them does not end.
const SENDER_COUNT: usize = 40;

/// Completes a snapshot during each paced read.
struct BusyHost {
    cluster: Cluster,
    senders: std::ops::Range<usize>,
}

impl ScrubHost for BusyHost {
    fn pace_read(&mut self, _: usize) -> Result<(), Stopped> {
        let (test, sender) = (&self.cluster.test, self.senders.next().ok_or(Stopped)?);
        let record = test.certify_batch(&[test.sign_transfer(sender, 0, &[(SENDER_COUNT, 1)])]);
        self.cluster.send_request(0, Request::Apply(vec![record.encode()]));
        Ok(())
    }

    fn request_snapshot(&mut self) {
        panic!("the parity trailer repairs one damaged byte");
    }
}

#[test]
fn damaged_base_is_repaired_although_snapshots_finish_faster_than_the_scrub_reads_one() {
    let mut cluster = Cluster::start(4, SENDER_COUNT);
    cluster.nodes[0].stop();
    let mut scrubber = open_store(&cluster).unwrap().scrubber;
    let node = &mut cluster.nodes[0];
    // A part of at least one segment is inherited.
    (node.settings.snapshot_interval_bytes, node.settings.log.segment_size) = (1, 4096);
    node.start();
    let data = node.data.clone();
    let mut host = BusyHost { cluster, senders: 0..SENDER_COUNT };
    assert!(host.pace_read(0).is_ok());
    let names = data.list_files().unwrap();
    data.corrupt_byte(names.iter().find(|name| name.starts_with("snapshot.base.")).unwrap(), 80);

    assert!(scrubber.run_pass(&mut host).is_ok(), "the pass did not end");

    let disk = host.cluster.nodes[0].get_disks().data;
    let mut snapshot = SnapshotReader::open_newest(&disk).unwrap().unwrap();
    while snapshot.read_chunk().unwrap().is_some() {}
}

struct UnpacedHost;

impl ScrubHost for UnpacedHost {
    fn pace_read(&mut self, _: usize) -> Result<(), Stopped> {
        Ok(())
    }

    fn request_snapshot(&mut self) {
        panic!("the snapshot is intact");
    }
}

/// The chain hash of the snapshot's last entry must stay as it is, or the next start fails.
#[test]
fn lock_entries_of_release_0_4_and_later_ones_are_repaired_in_their_own_format() {
    const INDEX: &str = "archive.locks.index";
    let mut cluster = load_fixture("0.4.0");
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    let slots = [2, 3, 6, 7].map(|account| *cluster.sign_transfer(account, 1).transfer.get_slot());
    let statuses = slots.map(|slot| cluster.get_slot_status(0, &slot));
    let (archive, data_name) =
        (cluster.nodes[0].archive.clone(), "archive.locks.data.000000000000");
    let expected = archive.save_image();
    let records = expected[INDEX][96..].chunks(96);
    let is_compact = Vec::from_iter(records.clone().map(|record| record[4..32] == [0; 28]));
    assert!(is_compact.contains(&false) && is_compact.contains(&true), "{is_compact:?}");
    for (number, record) in records.enumerate() {
        let payload_offset = u64::from_le_bytes(record[68..76].try_into().unwrap()) as usize;
        for (name, offset) in [(INDEX, 96 * (number + 1)), (data_name, payload_offset)] {
            (offset..offset + 4).for_each(|offset| archive.corrupt_byte(name, offset as u64));
            assert!(cluster.nodes[0].get_components().scrubber.run_pass(&mut UnpacedHost).is_ok());
            let copies = slots.into_iter().zip(statuses.clone());
            let replacements = copies.map(|(slot, status)| Some(Replacement::Lock(slot, status)));
            for replacement in [None, None].into_iter().chain(replacements) {
                cluster.now += Duration::from_secs(1);
                cluster.send_request(0, Request::Repair(replacement));
            }
            assert!(archive.save_image()[name] == expected[name], "entry {number} in {name}");
        }
    }
}
