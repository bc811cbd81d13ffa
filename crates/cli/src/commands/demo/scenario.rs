//! The demo's steps.

use std::{
    ops::Range,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use quorumpay_client::{Client, ClientConfig, Outcome, Refusal, Route, ValidatorConnection};
use quorumpay_harness::{
    cluster::{LocalCluster, Process},
    process_id::ProcessId,
};
use quorumpay_monitor::{
    audit::{Verdict, audit_network},
    status::{fetch_network_status, wait_until_current},
};
use quorumpay_protocol::{
    Address, Amount, Batch, Certificate, CertificateFile, Memo, Network, Output, Sequence,
    SignedTransfer, SigningKey, Slot, Transfer, ValidatorIndex,
    message::{Request, Response},
};
use quorumpay_wallet::{IdempotencyKey, Payment, Receipt, Wallet, WalletDirectory, generate_key};

use super::printer::{StepPrinter, format_ranges};
use crate::commands::{
    devnet::{TREASURY_PATH, prepare_network},
    status::summarize_status,
};

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);
const PRICE: Amount = Amount(12_500_000);
/// What Mallory, the dishonest sender, tries to spend twice. She receives enough for two attempts.
const STAKE: Amount = Amount(50_000_000);

/// Runs all steps on a new network in `directory`.
pub async fn run_scenario(
    directory: &Path,
    validator_count: usize,
    printer: &mut StepPrinter,
) -> Result<()> {
    let cluster = start_network(directory, validator_count, printer).await?;
    let network = cluster.get_network();
    let client = Client::connect(network.clone(), ClientConfig::new(Route::Gateways));
    let machine = WalletDirectory::open(directory.join(TREASURY_PATH))?
        .open_machine(network.clone(), None)?;
    let mut scenario = Scenario {
        cluster: &cluster,
        network,
        treasury: Wallet::start(machine, client.clone()),
        client,
        alice: Address::from(&generate_key()?),
        bob: Address::from(&generate_key()?),
        mallory: generate_key()?,
        printer,
    };
    scenario.show_payment().await?;
    scenario.show_outage().await?;
    scenario.show_reused_sequence().await?;
    scenario.show_split_committee().await?;
    scenario.show_audit().await?;
    scenario.treasury.close().await;
    cluster.stop().await
}

async fn start_network(
    directory: &Path,
    validator_count: usize,
    printer: &mut StepPrinter,
) -> Result<LocalCluster> {
    printer.begin_step(format_args!("Start {validator_count} validators"))?;
    let start = Instant::now();
    let cluster = LocalCluster::start(prepare_network(directory, Some(validator_count))?).await?;
    let (process_count, elapsed) = (cluster.get_processes().len(), start.elapsed());
    let gateway_count = cluster.get_options().gateway_count;
    printer.add_line(
        "processes",
        format_args!(
            "{process_count} ({validator_count} validators, their relays, {gateway_count} gateways), ready in {elapsed:.1?}"
        ),
    )?;
    printer
        .add_line("status", summarize_status(&fetch_network_status(cluster.get_network()).await))?;
    Ok(cluster)
}

struct Scenario<'a> {
    cluster: &'a LocalCluster,
    network: &'a Arc<Network>,
    client: Client,
    treasury: Wallet,
    alice: Address,
    bob: Address,
    /// A bare key, because a wallet never signs two transfers for one sequence number.
    mallory: SigningKey,
    printer: &'a mut StepPrinter,
}

impl Scenario<'_> {
    async fn show_payment(&mut self) -> Result<()> {
        self.printer.begin_step(format_args!("Pay Alice {PRICE}"))?;
        let receipt = self.pay_from_treasury(self.alice, PRICE).await?;
        let Certificate { transfer, proof } = &*receipt.certificate;
        let byte_count = CertificateFile::Transfer((*receipt.certificate).clone()).encode().len();
        self.printer.add_line("transfer", receipt.transfer_id)?;
        self.printer.add_line("from", self.network.format_address(&transfer.get_slot().sender))?;
        self.printer.add_line("to", self.network.format_address(&self.alice))?;
        self.printer.add_line("size", format_args!("{byte_count} bytes"))?;

        let inflated = Amount(PRICE.0 * 10);
        let outputs = [build_output(self.alice, inflated)];
        let transfer =
            Transfer::from_parts(*transfer.get_slot(), outputs, transfer.get_randomness())?;
        let forged = Certificate { transfer, proof: proof.clone() };
        ensure!(forged.verify(self.network).is_err(), "a certificate with another amount verifies");
        let text = format_args!("the same votes with the amount {inflated} do not verify");
        Ok(self.printer.add_line("forgery", text)?)
    }

    async fn show_outage(&mut self) -> Result<()> {
        let count = self.network.get_committee().get_max_faulty();
        let targets = (0..count).map(|index| self.cluster.get_process(ProcessId::validator(index)));
        self.printer.begin_step(format_args!(
            "Kill {count} of them, and pay Mallory {}",
            Amount(2 * STAKE.0)
        ))?;
        try_join_all(targets.clone().map(Process::kill)).await?;
        self.printer.add_line("SIGKILL", format_args!("validators {}", format_ranges(0..count)))?;
        self.printer
            .add_line("status", summarize_status(&fetch_network_status(self.network).await))?;
        self.pay_from_treasury(Address::from(&self.mallory), Amount(2 * STAKE.0)).await?;

        self.printer.begin_step("Restart them")?;
        let start = Instant::now();
        targets.clone().try_for_each(Process::start)?;
        let status = wait_until_current(self.network, CONVERGENCE_TIMEOUT).await?;
        let (count, elapsed) = (status.applied_count, start.elapsed());
        let text =
            format_args!("every validator has applied all {count} transfers after {elapsed:.1?}");
        self.printer.add_line("catch-up", text)?;
        self.printer.add_line("status", summarize_status(&status))?;
        self.cluster.wait_until_ready().await
    }

    async fn show_reused_sequence(&mut self) -> Result<()> {
        let title = format_args!(
            "Double-spend: Mallory pays {STAKE} to Alice, then reuses the sequence number for Bob"
        );
        self.printer.begin_step(title)?;
        let [first, second] = self.sign_conflicting_transfers(Sequence::ZERO)?;
        let certificate = match self.client.submit(first).await {
            Outcome::Final(certificate) => certificate,
            outcome => bail!("Mallory's first transfer is not final: {outcome:?}"),
        };
        self.printer.add_line(
            "to Alice",
            format_args!("final, with {} votes", certificate.proof.votes.len()),
        )?;
        wait_until_current(self.network, CONVERGENCE_TIMEOUT).await?;
        match self.client.submit(second).await {
            Outcome::Superseded(winner) if winner.transfer == certificate.transfer => {}
            outcome => bail!("Mallory's second transfer is not superseded: {outcome:?}"),
        }
        let text = "superseded: the answer is the certificate of the transfer to Alice";
        Ok(self.printer.add_line("to Bob", text)?)
    }

    async fn show_split_committee(&mut self) -> Result<()> {
        self.printer
            .begin_step("Double-spend: Mallory shows two transfers to different halves at once")?;
        let committee = self.network.get_committee();
        let (size, quorum) = (committee.get_size(), committee.get_quorum());
        let [first, second] = self.sign_conflicting_transfers(Sequence(1))?;
        tokio::try_join!(
            self.collect_acceptances(&first, 0..size / 2),
            self.collect_acceptances(&second, size / 2..size)
        )?;
        // Each transfer now goes to all validators, to collect whatever it can.
        for (label, transfer) in [("to Alice", &first), ("to Bob", &second)] {
            let voters = self.collect_acceptances(transfer, 0..size).await?;
            let count = voters.len();
            ensure!(count < quorum, "validators {voters:?} accept the transfer {label}");
            let voters = format_ranges(voters);
            let text = format_args!(
                "{count} votes of the {quorum} needed: only validators {voters} accept it"
            );
            self.printer.add_line(label, text)?;
        }
        match self.client.submit(second).await {
            Outcome::Refused(refusal @ Refusal::Equivocation(_)) => {
                Ok(self.printer.add_line("gateway", format_args!("refused: {refusal}"))?)
            }
            outcome => bail!("the gateway does not report the equivocation: {outcome:?}"),
        }
    }

    async fn show_audit(&mut self) -> Result<()> {
        self.printer.begin_step("Audit")?;
        let mallory = Address::from(&self.mallory);
        for (name, address) in [("Alice", self.alice), ("Bob", self.bob), ("Mallory", mallory)] {
            self.printer.add_line(name, self.client.read_account(address, 0).await?.balance)?;
        }
        let validators: Vec<_> = self.network.get_committee().iter_indexes().collect();
        let credential = self.cluster.load_auditor_credential()?;
        let report =
            audit_network(self.network, &credential, &validators, CONVERGENCE_TIMEOUT).await;
        let is_passed = report.verdict == Verdict::Passed && report.matching == validators;
        ensure!(is_passed, "the audit failed: {report:?}");
        let (validator_count, count) = (report.matching.len(), report.applied_count);
        let text =
            format_args!("identical at all {validator_count} validators, after {count} transfers");
        self.printer.add_line("accounts", text)?;
        Ok(self
            .printer
            .add_line("supply", format_args!("{}, as in genesis", report.balance_sum))?)
    }

    /// Pays through a gateway, and verifies the certificate as its recipient would.
    async fn pay_from_treasury(&mut self, recipient: Address, amount: Amount) -> Result<Receipt> {
        let payment =
            Payment { key: IdempotencyKey::generate(), output: build_output(recipient, amount) };
        let start = Instant::now();
        let paying = tokio::time::timeout(CONVERGENCE_TIMEOUT, self.treasury.pay(payment));
        let receipt = paying.await.context("the payment is not final")??;
        self.printer.add_line("final", format_args!("after {:.1?}", start.elapsed()))?;
        receipt.certificate.verify(self.network)?;
        let votes = &receipt.certificate.proof.votes;
        let signers = format_ranges(votes.iter().map(|vote| vote.signer.into()));
        let text = format_args!("verified offline: {} votes, of validators {signers}", votes.len());
        self.printer.add_line("certificate", text)?;
        Ok(receipt)
    }

    /// Returns Mallory's transfers to Alice and to Bob, both for `sequence`.
    fn sign_conflicting_transfers(&self, sequence: Sequence) -> Result<[SignedTransfer; 2]> {
        let slot = Slot { sender: Address::from(&self.mallory), sequence };
        let sign = |recipient| -> Result<SignedTransfer> {
            let transfer =
                Transfer::new_randomized(slot, [build_output(recipient, STAKE)], rand::random())?;
            Ok(transfer.sign(self.network.get_id(), &self.mallory))
        };
        Ok([sign(self.alice)?, sign(self.bob)?])
    }

    /// Asks `validators` directly to vote, and returns those that accept `transfer`.
    async fn collect_acceptances(
        &self,
        transfer: &SignedTransfer,
        validators: Range<usize>,
    ) -> Result<Vec<usize>> {
        let request = Request::Vote(Arc::new(Batch { transfers: vec![transfer.clone()] }));
        let votes = validators.map(async |index| {
            let validator = ValidatorIndex(index.try_into()?);
            let connection = ValidatorConnection::connect(self.network, validator, None).await?;
            match connection.send_request(request.clone()).await? {
                Response::Vote(reply) => Ok(reply.vote.body.refused.is_empty().then_some(index)),
                response => bail!("validator {index} does not vote: {response:?}"),
            }
        });
        Ok(try_join_all(votes).await?.into_iter().flatten().collect())
    }
}

fn build_output(recipient: Address, amount: Amount) -> Output {
    Output { recipient, amount, memo: Memo::default() }
}
