//! Gives a validator's seat to a new key on an empty host. The cluster's network file stays as it is, so
//! every other process has to fetch the change.

use std::{fs, time::Duration};

use anyhow::{Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use quorumpay_client::ValidatorConnection;
use quorumpay_monitor::audit::AUDITOR_KEY_NAME;
use quorumpay_protocol::{
    Approval, KeyChange, KeyProposal, ValidatorIndex,
    limits::KEY_CHANGE_PAGE_LENGTH,
    message::{Request, Response},
};
use quorumpay_service::{load_key_file, write_key_file};
use quorumpay_storage::WATERMARK_NAME;
use tokio::time::sleep;

use super::disk::wipe_data;
use crate::{
    cluster::{LocalCluster, NETWORK_FILE_NAME, Process},
    deployment::{write_credential, write_file},
    process_id::ProcessId,
};

/// A paused validator gets the change from the others' relays.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(2);

/// `process` is a validator that is down.
pub(super) async fn replace_key(cluster: &LocalCluster, process: &Process) -> Result<()> {
    let (network, options, setup) =
        (cluster.get_network(), cluster.get_options(), process.get_setup());
    let (committee, seat) = (network.get_committee(), ValidatorIndex(process.get_id().index as u8));
    let counter = committee.get_key_version(seat).get_counter() + 1;
    let key = options.keys.create_later_key(seat, counter);
    let proposal = KeyProposal::sign(committee, seat, counter, &key, None, None);
    let (digest, mut approvals) = (proposal.compute_digest(committee), Vec::new());
    for index in 0..committee.get_quorum() {
        let path = cluster.get_process(ProcessId::validator(index)).get_setup().get_key_path();
        approvals.extend(Approval::sign(committee, &load_key_file(&path)?, &digest));
    }
    let change = KeyChange { proposal, approvals: approvals.into_iter().collect() };
    for network in [&**network, cluster.get_direct_network()] {
        network.get_committee().add_key_change(&change)?;
    }

    fs::remove_file(setup.get_key_path())?;
    write_key_file(&setup.get_key_path(), key.get_seed())?;
    let network_path = setup.directory.join(NETWORK_FILE_NAME);
    write_file(&network_path, &network.build_current_file().to_toml())?;
    let mut config: toml::Table = fs::read_to_string(setup.get_config_path())?.parse()?;
    config.insert("network".into(), NETWORK_FILE_NAME.into());
    write_file(&setup.get_config_path(), &config.to_string())?;
    if seat == ValidatorIndex(0) {
        let indexers = (0..options.indexer_count).map(ProcessId::indexer);
        let paths = indexers.map(|id| cluster.get_process(id).get_setup().get_key_path());
        for path in paths.chain([options.directory.join(AUDITOR_KEY_NAME)]) {
            write_credential(network, &key, &path)?;
        }
    }
    fs::remove_file(setup.key_directory.join(WATERMARK_NAME)).ok();
    wipe_data(setup).await?;

    let changes = committee.list_required_changes([change.proposal.compute_key_id()]);
    let submit_changes = async |validator| {
        let connection =
            ValidatorConnection::connect(cluster.get_direct_network(), validator, None);
        let connection = connection.await.ok()?;
        for page in changes.chunks(KEY_CHANGE_PAGE_LENGTH) {
            let response = connection.send_request(Request::SubmitKeyChanges(page.into())).await;
            matches!(response, Ok(Response::Done)).then_some(())?;
        }
        Some(())
    };
    let submissions = FuturesUnordered::from_iter(committee.iter_indexes().map(submit_changes));
    let results: Vec<_> = submissions.take_until(sleep(SUBMISSION_TIMEOUT)).collect().await;
    ensure!(results.contains(&Some(())), "no validator has stored the key change of seat {seat}");
    Ok(())
}
