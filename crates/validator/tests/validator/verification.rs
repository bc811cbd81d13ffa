//! What `validator check` finds in a validator's directories.

use std::{
    io,
    sync::{Arc, Mutex},
};

use quorumpay_protocol::testing::TestNetwork;
use quorumpay_storage::{
    Archive, Disk, DiskImage, File, MemoryDisk, OpenMode, list_snapshot_files,
};
use quorumpay_validator::Disks;

use crate::{standby::start_with_every_file, support::Cluster};

fn verify_files(cluster: &Cluster) -> Result<(), String> {
    let result = cluster.nodes[0].verify_files();
    result.map_err(|error| error.to_string())
}

/// Gives validator 0 another record in a segment of its own, and a snapshot that counts it.
fn append_record(cluster: &mut Cluster, sender: usize) {
    cluster.nodes[0].settings.archive_limit_bytes = Some(1);
    cluster.restart_node(0);
    let record = cluster.test.certify_batch(&[cluster.sign_transfer(sender, 1)]);
    cluster.apply_records(0..1, &[record]);
}

#[test]
fn files_of_another_network_fail_with_or_without_a_snapshot() {
    let other = TestNetwork::new(4, &[7]);
    for cluster in [Cluster::start(4, 1), start_with_every_file()] {
        assert_eq!(verify_files(&cluster), Ok(()));
        let error = cluster.nodes[0]
            .get_disks()
            .verify_files(other.network.get_id(), cluster.nodes[0].index)
            .unwrap_err();
        assert!(error.to_string().starts_with("stored data belongs to the network"), "{error}");
    }
}

#[test]
fn damaged_entry_before_the_last_fails() {
    let (mut cluster, name) = (start_with_every_file(), "archive.records.data.000000000000");
    append_record(&mut cluster, 3);
    cluster.nodes[0].archive.corrupt_byte(name, 5);
    assert_eq!(
        verify_files(&cluster),
        Err(format!("file {name} is corrupt or truncated at offset 0"))
    );
}

#[test]
fn damage_that_a_start_repairs_passes_and_stays_unmodified() {
    let cluster = start_with_every_file();
    let data = &cluster.nodes[0].data;
    data.corrupt_byte(&list_snapshot_files(data).unwrap()[0], 100);
    let expected = cluster.save_images(0);
    assert_eq!(verify_files(&cluster), Ok(()));
    assert!(cluster.save_images(0) == expected);
}

/// Loads `images` when a file of an archive is first opened.
#[derive(Debug)]
pub struct ChangingDisk {
    pub disk: MemoryDisk,
    pub images: Mutex<Vec<(MemoryDisk, DiskImage)>>,
}

impl Disk for ChangingDisk {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        if name.starts_with("archive.") {
            self.images.lock().unwrap().drain(..).for_each(|(disk, image)| disk.load_image(&image));
        }
        self.disk.open_file(name, mode)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.disk.rename_file(old_name, new_name)
    }

    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()> {
        self.disk.link_file(name, link_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.disk.get_free_bytes()
    }
}

#[test]
fn pruning_beyond_the_snapshot_that_was_read_passes() {
    let mut cluster = start_with_every_file();
    let earlier = cluster.save_images(0);
    append_record(&mut cluster, 3);
    let (node, disks) = (&cluster.nodes[0], cluster.nodes[0].get_disks());
    let records = Archive::open(disks.archive.clone(), "records", 2).unwrap();
    assert!(records.get_reader().prune(1, 0).unwrap());
    let targets = [&node.data, &node.archive, &node.watermark].map(MemoryDisk::clone);
    let images = Mutex::new(targets.into_iter().zip(cluster.save_images(0)).collect());
    cluster.load_images(0, &earlier);

    let archive = Arc::new(ChangingDisk { disk: node.archive.clone(), images });
    Disks { archive, ..disks }
        .verify_files(cluster.test.network.get_id(), cluster.nodes[0].index)
        .unwrap();
}
