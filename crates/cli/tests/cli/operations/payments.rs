//! Continuous `wallet pay` commands, of which none may fail.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread::{self, JoinHandle},
};

use super::deployment::{Deployment, HOST_COUNT, NETWORK, PAYERS};
use crate::network::wait_until;

#[derive(Default)]
struct Progress {
    payment_count: AtomicU64,
    is_stopping: AtomicBool,
}

/// One thread for each funded wallet. Each payment is one coin to the wallet `payee`.
pub struct Payments {
    progress: Arc<Progress>,
    threads: Vec<JoinHandle<()>>,
}

impl Payments {
    pub fn start(deployment: &Deployment) -> Self {
        let payee = deployment.shell.run_command("wallet new --wallet payee --address-prefix qp");
        let payee = payee["address"].as_str().unwrap();
        let progress = Arc::new(Progress::default());
        let threads = PAYERS.map(|payer| {
            let command = format!("wallet pay --wallet {payer} {NETWORK} --to {payee} --amount 1");
            let (shell, progress) = (deployment.shell.clone(), progress.clone());
            thread::spawn(move || {
                while !progress.is_stopping.load(SeqCst) {
                    assert_eq!(shell.run_command(&command)["status"], "final");
                    progress.payment_count.fetch_add(1, SeqCst);
                }
            })
        });
        Self { progress, threads: threads.into() }
    }

    /// Waits for several payments that start after this call.
    pub async fn wait_for_progress(&self) {
        let target = self.progress.payment_count.load(SeqCst) + 3 * PAYERS.len() as u64;
        wait_until(async || {
            assert!(!self.threads.iter().any(JoinHandle::is_finished), "a payment failed");
            (self.progress.payment_count.load(SeqCst) >= target).then_some(())
        })
        .await;
    }

    /// Stops paying, and requires every validator to hold exactly the payments that were made.
    pub async fn finish(mut self, deployment: &Deployment) {
        self.wait_for_progress().await;
        self.progress.is_stopping.store(true, SeqCst);
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
        let (shell, payment_count) = (&deployment.shell, self.progress.payment_count.load(SeqCst));
        deployment.wait_for_voting_count(HOST_COUNT).await;
        wait_until(async || {
            (deployment.fetch_status()["applied_count"] == payment_count).then_some(())
        })
        .await;
        let audit = shell.run_command(&format!("audit {NETWORK} --timeout 120"));
        assert_eq!(audit["matching"].as_array().unwrap().len(), HOST_COUNT, "{audit}");
        let account =
            shell.run_command(&format!("wallet balance --wallet payee {NETWORK} --direct"));
        assert_eq!(account["balance"], format!("{payment_count}.000000"));
    }
}

impl Drop for Payments {
    fn drop(&mut self) {
        self.progress.is_stopping.store(true, SeqCst);
    }
}
