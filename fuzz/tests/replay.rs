//! Runs each target on its seeds, and on the input of each past finding in `regressions/TARGET/`.

use std::{fs, path::Path};

use quorumpay_fuzz::TARGETS;

#[test]
fn seeds_satisfy_their_targets() {
    for target in TARGETS {
        let seeds = (target.generate_seeds)();
        assert!(!seeds.is_empty(), "{} has no seed", target.name);
        for (index, seed) in seeds.iter().enumerate() {
            println!("{} seed {index}", target.name);
            (target.check_input)(seed);
        }
    }
}

#[test]
fn past_findings_stay_fixed() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions");
    for directory in fs::read_dir(root).unwrap().map(Result::unwrap) {
        let target = TARGETS.iter().find(|target| directory.file_name() == target.name).unwrap();
        for file in fs::read_dir(directory.path()).unwrap().map(Result::unwrap) {
            println!("{}", file.path().display());
            (target.check_input)(&fs::read(file.path()).unwrap());
        }
    }
}
