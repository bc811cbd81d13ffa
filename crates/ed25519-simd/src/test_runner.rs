//! Runs the tests of each kernel, and reports them as skipped if this CPU cannot run that kernel.
//!
//! This runner does not collect `#[test]` functions: add a test to `common::tests::TESTS` instead.

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};

#[cfg(target_arch = "x86_64")]
use crate::{avx2, ifma};

/// A test's name and function.
pub type Test = (&'static str, fn());

pub fn main() -> ExitCode {
    let kernels: &[(&str, bool, &[Test])] = &[
        #[cfg(target_arch = "x86_64")]
        ("avx2", avx2::is_supported(), avx2::common::tests::TESTS),
        #[cfg(target_arch = "x86_64")]
        ("ifma", ifma::is_supported(), ifma::common::tests::TESTS),
    ];
    let mut trials = Vec::new();
    for &(kernel, is_supported, tests) in kernels {
        for &(name, run_test) in tests {
            let trial = Trial::test(format!("{kernel}::{name}"), move || {
                run_test();
                Ok(())
            });
            trials.push(trial.with_ignored_flag(!is_supported));
        }
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
