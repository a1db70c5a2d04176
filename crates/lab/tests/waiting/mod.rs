//! B850: a quorum that has rebooted waits while someone stays away. Each such story is played twice: as it is, and with
//! operators who vouch for their disks.

use rayon::prelude::*;
use tessel_lab::check::Promise;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{self, Funds};

pub fn vouched(scenario: Scenario) -> Scenario {
    Scenario { vouches: true, ..scenario }
}

/// Some of these runs must wait for witnesses for over five slots, and none may break a promise in any other way.
pub fn expect_only_the_wait(runs: impl IntoIterator<Item = (Scenario, u64)>) {
    let waits = |(scenario, seed): &(Scenario, u64)| {
        let funds = Funds::new(scenario.funded_wallets()).unwrap();
        let violations = sim::run(scenario, *seed, &funds, None).unwrap().check().violations;
        assert!(violations.iter().all(|it| it.promise == Promise::Witnesses), "seed {seed}: {violations:?}");
        !violations.is_empty()
    };
    assert!(Vec::from_iter(runs).into_par_iter().filter(waits).count() > 0, "B850 seems to be mended");
}
