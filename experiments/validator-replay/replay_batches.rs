//! Gives validator 0 of a `bench prepare` network the traffic of all gateways, without other processes.
//!
//! Transfers and the other validators' votes are signed in advance. Each certificate also holds the
//! real vote of validator 0. The run ends with the product's audit.
//!
//! Arguments: WORKLOAD NETWORK GENESIS TRANSFER_CACHE RATE BATCH_DELAY_US [aligned] [piggyback] [hints] [mixed] [equivocation [flood]]
//!
//! Several instances take turns in slices of 250 ms, as `REPLAY_SLICE_INDEX` of `REPLAY_SLICE_COUNT`, so
//! that the machine's noise affects them equally. Each reads its start in Unix seconds from standard input.

use std::{
    collections::VecDeque,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use quorumpay_client::{VALIDATOR_OPTIONS, ValidatorConnection, stream::decode_frame};
use quorumpay_harness::{
    accounts::{Accounts, derive_key},
    deployment::derive_credential,
    workload::Workload,
};
use quorumpay_monitor::audit::audit_validators;
use quorumpay_protocol::{access::SlotQuery, message::*, recovery::*, *};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use tokio_timerfd::Delay;

const CACHED_TRANSFER_COUNT: u64 = 3_000_000;
const SLICE_DURATION: Duration = Duration::from_millis(250);
/// Includes a pause for the last certificates.
const SLICE_INTERVAL: Duration = Duration::from_millis(270);
/// A replay repeats the transfer that many before it.
const REPLAY_DISTANCE: usize = 100_000;
const QUERY_ID: u64 = u64::MAX;
const EQUIVOCATOR_CONNECTION_COUNT: usize = 4;
const SUBJECT: ValidatorIndex = ValidatorIndex(0);

struct PreparedBatch {
    send_offset: Duration,
    certificate_delay: Duration,
    frame: Bytes,
    queries: Vec<Bytes>,
    batch_id: BatchId,
    votes: Vec<Vote>,
}

/// The send offset of a batch, its vote latency, and the latency of its certificate's acknowledgment.
type Sample = (Duration, Duration, Duration);

fn load_transfers(
    path: &str,
    accounts: &Accounts,
    network: &Network,
) -> Result<Vec<SignedTransfer>> {
    if !Path::new(path).exists() {
        let account_count = accounts.get_summary().account_count;
        let encode_transfer = |index: u64| {
            let sender = (index * 2_654_435_761 % account_count) as u32;
            // Log-uniform, which is close to the Zipf distribution of `cluster-mixed`.
            let recipient = (account_count as f64).powf(rand::random()) as u32 - 1;
            let recipient = accounts.get_address(recipient);
            let slot = Slot { sender: accounts.get_address(sender), sequence: Sequence::ZERO };
            let amount = Amount(rand::random_range(10_000..2_000_000));
            let output =
                Output { recipient, amount, memo: Memo::new(&rand::random::<[u8; 16]>()).unwrap() };
            let transfer = Transfer::new(slot, [output]).unwrap();
            codec::encode(&transfer.sign(network.get_id(), &accounts.derive_signing_key(sender)))
        };
        let encoded: Vec<_> =
            (0..CACHED_TRANSFER_COUNT).into_par_iter().map(encode_transfer).collect();
        std::fs::write(path, encoded.concat())?;
    }
    Ok(decode_frame(&std::fs::read(path)?)?)
}

/// Completes the start-up check of the subject, as its relay would.
async fn activate_validator(network: &Network, seed: u64, keys: &[SigningKey]) -> Result<()> {
    let relay_key = derive_key(seed, "relay", 0);
    let deadline = Instant::now() + Duration::from_secs(20);
    let connection = loop {
        match ValidatorConnection::connect(network, SUBJECT, Some(&relay_key)).await {
            Err(_) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(50)).await
            }
            result => break result?,
        }
    };
    let mut input = RecoveryInput::Poll;
    loop {
        match connection.send_request(Request::Recover(input)).await? {
            Response::Task(RecoveryTask::Idle) => return Ok(()),
            Response::Task(RecoveryTask::Attest { challenge, missing }) => {
                let signer = *missing.iter().find(|index| **index != SUBJECT).unwrap();
                let body = Attestation {
                    phase: Phase::Active,
                    latest_vote: None,
                    latest_announcement: None,
                };
                let key = &keys[usize::from(signer)];
                let signed = Signed::sign(network.get_committee(), signer, key, &challenge, body);
                input = RecoveryInput::Attestation(signed.into());
            }
            other => bail!("unexpected response to Recover: {other:?}"),
        }
    }
}

async fn run_gateway(
    network: Arc<Network>,
    key: SigningKey,
    mut batches: Vec<PreparedBatch>,
    start: Instant,
    is_piggybacked: bool,
) -> Result<(Vec<Sample>, Vec<PreparedBatch>)> {
    let entry = &network.get_file().validators[0];
    let (mut receiver, sender) = quorumpay_transport::connect(
        &entry.endpoint,
        entry.public_key,
        Some(&key),
        VALIDATOR_OPTIONS,
    )
    .await?;
    let mut samples = vec![Sample::default(); batches.len()];
    let mut send_times = vec![start; 2 * batches.len()];
    let mut certificates = VecDeque::<(Instant, usize, Bytes)>::new();
    let (mut next_index, mut acknowledged_count, mut timer) = (0, 0, Delay::new(start)?);
    while acknowledged_count < batches.len() {
        let batch_time = batches.get(next_index).map(|batch| start + batch.send_offset);
        let certificate_time = certificates.front().map(|entry| entry.0);
        let has_near_batch =
            |time: &Instant| batch_time.is_some_and(|next| next < *time + SLICE_DURATION / 8);
        let certificate_time =
            certificate_time.filter(|time| !(is_piggybacked && has_near_batch(time)));
        let deadline = batch_time.into_iter().chain(certificate_time).min();
        let now = Instant::now();
        if deadline.is_some_and(|time| time <= now) {
            while let Some((_, id, frame)) = certificates.pop_front_if(|entry| entry.0 <= now) {
                send_times[id] = now;
                sender.send(frame).await?;
            }
            if batch_time.is_some_and(|time| time <= now) {
                send_times[2 * next_index] = now;
                sender.send(batches[next_index].frame.clone()).await?;
                next_index += 1;
            }
            continue;
        }
        if let Some(deadline) = deadline.filter(|time| *time != timer.deadline()) {
            timer.reset(deadline);
        }
        let frame = tokio::select! {
            frame = receiver.receive() => frame?,
            _ = &mut timer, if deadline.is_some() => continue,
        };
        let Envelope { id, body } = codec::decode::<Envelope<Response>>(&frame)?;
        if id == QUERY_ID {
            ensure!(!matches!(body, Response::Rejected(_)), "a query was rejected: {body:?}");
            continue;
        }
        let (index, latency) = (id as usize / 2, send_times[id as usize].elapsed());
        let batch = &mut batches[index];
        match body {
            Response::Vote(reply) => {
                samples[index] = (batch.send_offset, latency, Duration::ZERO);
                batch.votes.insert(0, reply.vote);
                let votes = std::mem::take(&mut batch.votes).into();
                let body = Request::Certify(BatchCertificate { batch_id: batch.batch_id, votes });
                let frame = codec::encode(&Envelope { id: id + 1, body }).into();
                let (now, delay) = (Instant::now(), batch.certificate_delay);
                certificates.extend(
                    batch.queries.drain(..).map(|frame| (now + delay / 2, id as usize, frame)),
                );
                certificates.push_back((now + delay, id as usize + 1, frame));
            }
            Response::Applied(results) if matches!(results[..], [ApplyResult::Applied(_)]) => {
                samples[index].2 = latency;
                acknowledged_count += 1;
            }
            other => bail!("unexpected response to request {id}: {other:?}"),
        }
    }
    Ok((samples, batches))
}

/// Sends each of `frames` at its offset from `start`, as an unlisted client.
async fn run_equivocator(
    network: Arc<Network>,
    frames: Vec<(Duration, Bytes)>,
    start: Instant,
) -> Result<()> {
    let entry = &network.get_file().validators[0];
    let (mut receiver, sender) =
        quorumpay_transport::connect(&entry.endpoint, entry.public_key, None, VALIDATOR_OPTIONS)
            .await?;
    tokio::spawn(async move { while receiver.receive().await.is_ok() {} });
    for (offset, frame) in frames {
        if start + offset > Instant::now() + Duration::from_micros(500) {
            Delay::new(start + offset)?.await?;
        }
        sender.send(frame).await?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let has_flag = |name: &str| arguments.iter().any(|argument| argument == name);
    let workload = Workload::from_toml(&std::fs::read_to_string(&arguments[0])?)?;
    let network = Arc::new(Network::load(Path::new(&arguments[1]))?);
    let accounts = Accounts::open_or_create(&workload, Path::new(&arguments[2]))?;
    let transfers = load_transfers(&arguments[3], &accounts, &network)?;
    let (rate, delay) =
        (arguments[4].parse::<f64>()?, Duration::from_micros(arguments[5].parse()?));
    let (committee, seed) = (network.get_committee(), workload.seed);
    let gateway_count = network.get_file().gateways.len();
    let batch_size = (rate * delay.as_secs_f64() / gateway_count as f64).round() as usize;
    let tick_count = (workload.warmup + workload.duration).div_duration_f64(delay) as usize;
    let transfers = &transfers[..tick_count * gateway_count * batch_size];
    let keys: Vec<_> =
        (0..committee.get_size() as u64).map(|i| derive_key(seed, "validator", i)).collect();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let mut expected = accounts.summarize_genesis_ledger(7);
    transfers.iter().for_each(|signed| expected.apply_transfer(&signed.transfer));
    let credential = derive_credential(&network, seed)?;
    let run_audit = || {
        let timeout = Duration::from_secs(5);
        runtime.block_on(audit_validators(&network, &credential, &[SUBJECT], &expected, timeout))
    };
    runtime.block_on(activate_validator(&network, seed, &keys))?;

    let slice_index: u32 = std::env::var("REPLAY_SLICE_INDEX")?.parse()?;
    let slice_count: u32 = std::env::var("REPLAY_SLICE_COUNT")?.parse()?;
    let map_offset = |offset: Duration| {
        let turn = offset.div_duration_f64(SLICE_DURATION) as u32;
        let interval = if slice_count == 1 { SLICE_DURATION } else { SLICE_INTERVAL };
        interval * (turn * slice_count + slice_index) + (offset - SLICE_DURATION * turn)
    };
    let (is_mixed, account_count) =
        (has_flag("mixed"), accounts.get_summary().account_count as u32);
    let equivocation_interval = Duration::from_micros(if has_flag("flood") { 20 } else { 200 });
    let prepare_equivocation = |index: u32| {
        let sender = ((CACHED_TRANSFER_COUNT + u64::from(index)) * 2_654_435_761
            % u64::from(account_count)) as u32;
        let slot = Slot { sender: accounts.get_address(sender), sequence: Sequence::ZERO };
        let output = Output {
            recipient: accounts.get_address(index),
            amount: Amount(1),
            memo: Memo::default(),
        };
        let signed = Transfer::new(slot, [output])
            .unwrap()
            .sign(network.get_id(), &accounts.derive_signing_key(sender));
        let body = Request::Vote(Arc::new(Batch { transfers: vec![signed] }));
        (
            map_offset(equivocation_interval * index),
            Bytes::from(codec::encode(&Envelope { id: 0, body })),
        )
    };
    let equivocation_count =
        (workload.warmup + workload.duration).div_duration_f64(equivocation_interval) as u32;
    let equivocation_count = equivocation_count * u32::from(has_flag("equivocation"));
    let equivocations: Vec<_> =
        (0..equivocation_count).into_par_iter().map(prepare_equivocation).collect();
    let prepare_batch = |(index, payments): (usize, &[SignedTransfer])| {
        let (mut leaves, mut refused) = (payments.to_vec(), IndexSet::default());
        let replayed_start = (index * batch_size).checked_sub(REPLAY_DISTANCE).filter(|_| is_mixed);
        let replays = replayed_start.map_or(&[][..], |start| &transfers[start..][..batch_size / 8]);
        for (offset, replay) in replays.iter().enumerate() {
            leaves.insert(offset * 9, replay.clone());
            refused.push(offset * 9);
        }
        let batch = Arc::new(Batch { transfers: leaves });
        let ids = batch.compute_ids(network.get_id());
        let batch_id = BatchTree::build(&ids).get_batch_id();
        let sign_vote = |signer: usize| {
            let log_position = LogPosition::default() + (index as u64 + 1);
            let body = VoteBody {
                timestamp_ms: 1_800_000_000_000,
                log_position,
                refused: refused.clone(),
                ..VoteBody::default()
            };
            Signed::sign(committee, ValidatorIndex(signer as u8), &keys[signer], &batch_id, body)
        };
        let mut hints = Vec::new();
        if has_flag("hints") {
            hints = vec![MISSING_HINT; ids.len()];
            SenderSignatures::from_iter(batch.transfers.iter().zip(&ids)).find_invalid(&mut hints);
        }
        let is_truncated = (0..2 * ids.len()).map(|index| index % 6 != 5).collect();
        let body = Request::PrefixedVote(PrefixedBatch { batch_id, batch, is_truncated, hints });
        let mut queries = Vec::new();
        if is_mixed {
            let sample_address = |_| accounts.get_address(rand::random_range(0..account_count));
            queries.push(Request::ReadUnsigned(
                (0..batch_size * 13 / 10).map(sample_address).collect(),
            ));
            let slots = replays.iter().step_by(27).map(|signed| *signed.transfer.get_slot());
            queries
                .extend(slots.map(|slot| Request::GetCertificate(SlotQuery { slot, proof: None })));
        }
        let encode_query = |body| codec::encode(&Envelope { id: QUERY_ID, body }).into();
        let mut rng = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(index as u64);
        let tick = index / gateway_count;
        // Without synchronized clocks, the gateways' batches arrive at any phase of a tick.
        let phase = if has_flag("aligned") { 0.0 } else { rng.random_range(0.0..0.8) };
        PreparedBatch {
            send_offset: map_offset(delay * tick as u32)
                + delay.mul_f64(phase + rng.random_range(0.0..0.2)),
            certificate_delay: Duration::from_micros(rng.random_range(2_000..12_000)),
            frame: codec::encode(&Envelope { id: 2 * tick as u64, body }).into(),
            queries: queries.into_iter().map(encode_query).collect(),
            batch_id,
            votes: (1..committee.get_quorum()).map(sign_vote).collect(),
        }
    };
    let prepared: Vec<_> =
        transfers.par_chunks(batch_size).enumerate().map(prepare_batch).collect();
    let mut batches_by_gateway: Vec<_> = (0..gateway_count).map(|_| Vec::new()).collect();
    for (index, batch) in prepared.into_iter().enumerate() {
        batches_by_gateway[index % gateway_count].push(batch);
    }

    println!("prepared");
    let mut lines = std::io::stdin().lines();
    let start_time = Duration::from_secs_f64(lines.next().unwrap()?.parse()?);
    let start = Instant::now() + (start_time - std::time::UNIX_EPOCH.elapsed()?);
    let spawn_gateway = |(index, batches)| {
        let key = derive_key(seed, "gateway", index as u64);
        runtime.spawn(run_gateway(network.clone(), key, batches, start, has_flag("piggyback")))
    };
    let tasks: Vec<_> = batches_by_gateway.into_iter().enumerate().map(spawn_gateway).collect();
    for first in 0..EQUIVOCATOR_CONNECTION_COUNT {
        let frames = equivocations.iter().skip(first).step_by(EQUIVOCATOR_CONNECTION_COUNT);
        runtime.spawn(run_equivocator(network.clone(), frames.cloned().collect(), start));
    }
    // The second line says that all instances have finished.
    lines.next();
    let mut results = Vec::new();
    for task in tasks {
        results.push(runtime.block_on(task)??);
    }
    let samples = results
        .iter()
        .flat_map(|result| &result.0)
        .filter(|sample| sample.0 >= map_offset(workload.warmup));
    let compute_quantiles = |get_latency: fn(&Sample) -> Duration| {
        let mut latencies: Vec<_> = samples.clone().map(get_latency).collect();
        latencies.sort();
        [0.5, 0.975, 0.99]
            .map(|q| latencies[(latencies.len() as f64 * q) as usize].as_secs_f64() * 1e3)
    };
    let report = serde_json::json!({
        "batch_size": batch_size,
        "batch_count": samples.clone().count(),
        "vote_ms": compute_quantiles(|sample| sample.1),
        "acknowledgment_ms": compute_quantiles(|sample| sample.2),
        "violations": run_audit(),
    });
    println!("{report}");
    std::process::exit(0)
}
