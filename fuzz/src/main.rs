//! The libFuzzer executable of all targets. `FUZZ_TARGET` names the one to run, and its seeds are
//! written to the directory `FUZZ_CORPUS`. Without `FUZZ_TARGET`, it prints the names.

#![no_main]

use std::{env, fs, path::Path, process, sync::LazyLock};

use quorumpay_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let Ok(name) = env::var("FUZZ_TARGET") else {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(0);
    };
    let target = TARGETS.iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("FUZZ_TARGET={name} names no target"))
});

fn write_seeds(target: &Target) {
    let Some(directory) = env::var_os("FUZZ_CORPUS") else { return };
    for (index, seed) in (target.generate_seeds)().iter().enumerate() {
        let path = Path::new(&directory).join(format!("seed-{index}"));
        fs::write(path, seed).expect("FUZZ_CORPUS is a writable directory");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(&TARGET), |input: &[u8]| (TARGET.check_input)(input));
