//! The scrub of a validator that keeps writing snapshots.

use quorumpay_protocol::message::Request;
use quorumpay_storage::{Disk, SnapshotReader};
use quorumpay_validator::{ScrubHost, Stopped};

use crate::{standby::open_store, support::Cluster};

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
