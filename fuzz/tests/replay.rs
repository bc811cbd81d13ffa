//! Runs each target on its seeds.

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
