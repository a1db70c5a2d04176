//! A branch that only followers and clients of the feed are shown convicts its signers at every honest validator.

use std::path::Path;

use rayon::prelude::*;
use tessel_lab::explore::{self, Findings};
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{self, Funds};

#[test]
fn every_honest_validator_halts_on_the_evidence_of_a_deceived_exchange() {
    ["follower", "feed"].par_iter().for_each(|kind| {
        let folder = format!("{}/../../scenarios/forks/fork-private-{kind}", env!("CARGO_MANIFEST_DIR"));
        let scenario = Scenario::read(Path::new(&folder)).unwrap();
        let funds = Funds::new(scenario.funded_wallets()).unwrap();
        let run = sim::run(&scenario, 1, &funds, None).unwrap();
        let verdict = run.check();
        assert_eq!(verdict.violations, [], "{kind}");
        assert!(verdict.history.fork.is_none(), "{kind}: a validator was shown the branch");
        let is_public = |checkpoint| verdict.history.blocks.iter().any(|(it, _)| it.checkpoint == checkpoint);
        let credited = &run.record.witnesses[0].credited;
        assert!(
            credited.iter().any(|(_, block)| !is_public(block.checkpoint)),
            "{kind}: it was not deceived"
        );
        let proofs = run.record.evidence.iter().filter(|(_, evidence)| evidence.proves_fork(&run.chain));
        assert_eq!(proofs.filter(|(holder, _)| scenario.is_honest(*holder)).count(), 3, "{kind}");
    });
}

#[test]
fn random_private_branches_keep_every_promise_and_are_proved_in_every_way() {
    let funds = Funds::new(explore::WALLETS).unwrap();
    let drawn = (0..80).into_par_iter().map(|seed| (explore::draw_scripted(seed), seed));
    let findings = drawn.filter(|(scenario, _)| scenario.validators >= 3).map(|(scenario, seed)| {
        explore::examine(&explore::with_private_branch(scenario, seed), seed, &funds).unwrap()
    });
    let findings = findings.reduce(Findings::default, Findings::and);
    assert!(findings.failures.is_empty(), "{findings}");
    for branch in ["follower holds proof of a fork", "feed proves a fork", "feed proves a fork by a search"] {
        assert!(findings.tally.branches.contains_key(branch), "never reached: {branch}\n{findings}");
    }
}

/// B20. When only the node with the earlier block could find the fork, two of these took over five slots.
#[test]
fn forks_behind_stray_blocks_are_proved_in_five_slots() {
    let funds = Funds::new(explore::WALLETS).unwrap();
    let examine = |seed| explore::examine(&explore::draw_strays(seed), seed, &funds).unwrap();
    let findings = (0..60).into_par_iter().map(examine).reduce(Findings::default, Findings::and);
    assert!(findings.failures.is_empty() && findings.forks == 60, "{findings}");
}
