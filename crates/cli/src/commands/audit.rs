//! `quorumpay audit`.

use std::{path::PathBuf, sync::Arc, time::Duration};

use quorumpay_client::DelegateCredential;
use quorumpay_issuer::{Circulation, IssuerClient};
use quorumpay_monitor::audit::{AUDITOR_KEY_NAME, AuditReport, Verdict, audit_network};
use quorumpay_monitor::double_signing::{
    DoubleSigner, FAULT_BOUND_FINDING, exceeds_fault_bound, find_double_signers,
};
use quorumpay_protocol::Network;
use serde::Serialize;
use tokio::runtime::Runtime;

use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

/// The options of a command that reads all accounts.
#[derive(clap::Args)]
pub struct AuditorArguments {
    /// The network file.
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_NETWORK")]
    pub network: PathBuf,
    /// The auditor's key file, with its delegation beside it [default: auditor.key beside the network file].
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_AUDITOR_KEY")]
    pub key: Option<PathBuf>,
}

impl AuditorArguments {
    pub fn load_credential(&self, network: &Network) -> CommandResult<DelegateCredential> {
        let key_path =
            self.key.clone().unwrap_or_else(|| self.network.with_file_name(AUDITOR_KEY_NAME));
        DelegateCredential::load(&key_path, network.get_committee())
            .map_err(|error| CommandError::new(ErrorKind::InvalidInput, error))
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    auditor: AuditorArguments,
    /// How long to wait for the validators to converge.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u32,
}

#[derive(Serialize)]
struct Document<'a> {
    /// The verdict is `passed`, and it covers a quorum.
    passed: bool,
    #[serde(flatten)]
    report: &'a AuditReport,
    double_signers: Vec<DoubleSigner>,
    circulation: Option<Circulation>,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let network = Arc::new(super::committee::load_current_network(&arguments.auditor.network)?);
    let credential = arguments.auditor.load_credential(&network)?;
    let validators: Vec<_> = network.get_committee().iter_indexes().collect();
    let runtime = Runtime::new()?;
    let timeout = Duration::from_secs(arguments.timeout.into());
    let mut report = runtime.block_on(audit_network(&network, &credential, &validators, timeout));
    let double_signers = runtime.block_on(find_double_signers(&network, Some(&credential)));

    let (matching_count, quorum) = (report.matching.len(), network.get_committee().get_quorum());
    if exceeds_fault_bound(&network, &double_signers) {
        report.verdict = Verdict::Failed;
        report.violations.push(FAULT_BOUND_FINDING.into());
    } else if report.verdict == Verdict::Passed && matching_count < quorum {
        report.verdict = Verdict::Inconclusive;
    }
    let (summary, error_kind) = match report.verdict {
        Verdict::Passed => {
            let summary = format!(
                "passed: {matching_count} of {} validators have identical accounts after {} \
                 transfers, and the supply is {}",
                validators.len(),
                report.applied_count,
                report.balance_sum
            );
            (summary, None)
        }
        Verdict::Inconclusive => (
            format!("inconclusive: {matching_count} validators answered, a quorum is {quorum}"),
            Some(ErrorKind::Other),
        ),
        Verdict::Moving => (
            "inconclusive: the validators are still applying transfers, and their accounts can be \
             compared only at rest"
                .into(),
            Some(ErrorKind::Other),
        ),
        Verdict::Failed => (
            format!("FAILED: {} violations", report.violations.len()),
            Some(ErrorKind::VerificationFailed),
        ),
    };
    let circulation = (error_kind.is_none())
        .then(|| runtime.block_on(fetch_circulation(network.clone(), credential, console)))
        .flatten();
    let unreachable = report.unreachable.iter();
    let lines = unreachable.map(|(index, error)| format!("validator {index} not audited: {error}"));
    let lines = lines.chain(report.violations.iter().cloned());
    let lines = lines.chain(report.differences.iter().map(ToString::to_string));
    let lines = lines.chain(double_signers.iter().map(ToString::to_string));
    let text = lines
        .chain([summary])
        .chain(circulation.map(|each| each.to_string()))
        .collect::<Vec<_>>()
        .join("\n");
    console.print_result(
        &Document { passed: error_kind.is_none(), report: &report, double_signers, circulation },
        text,
    )?;
    error_kind.map_or(Ok(()), |kind| Err(CommandError::from_printed_result(kind)))
}

/// Returns `None` for a network without an issuer. A failure does not change the audit's verdict.
async fn fetch_circulation(
    network: Arc<Network>,
    credential: DelegateCredential,
    console: Console,
) -> Option<Circulation> {
    const TIMEOUT: Duration = Duration::from_secs(10);
    let fetch = async {
        IssuerClient::connect(network, credential, TIMEOUT).await?.fetch_circulation().await
    };
    match fetch.await {
        Ok(circulation) => return Some(circulation),
        Err(quorumpay_issuer::Error::NoIssuer) => {}
        Err(error) => console
            .print_notice(format_args!("warning: cannot read the circulating supply: {error}")),
    }
    None
}
