//! Orders, tags and spending keys, in the simulator.

use std::collections::BTreeSet;
use std::path::Path;

use tessel_lab::explore::{self, WALLETS};
use tessel_lab::record::Reason;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{self, Funds};
use tessel_protocol::Serial;

#[test]
fn each_order_is_paid_once_amid_kills_a_partition_handovers_and_thefts() {
    let scenario =
        Scenario::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/load/orders")).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let run = sim::run(&scenario, 1, &funds, None).unwrap();
    let verdict = run.check();
    assert_eq!(verdict.violations, []);
    assert!(verdict.fates.iter().all(|fate| !fate.owed) && run.record.handovers().len() >= 2);

    let paid = || verdict.fates.iter().filter(|fate| fate.receipt.is_some()).map(|fate| fate.row);
    let is_order = |nonce| matches!(Serial::of(nonce), Serial::Order(_));
    let orders = Vec::from_iter(paid().filter(|row| is_order(row.nonce)).map(|row| (row.from, row.nonce)));
    assert!(orders.len() > 6_000 && BTreeSet::from_iter(&orders).len() == orders.len(), "{}", orders.len());
    assert!(BTreeSet::from_iter(paid().filter_map(|row| row.key)).len() > 8);
    for reason in [Reason::Repeat, Reason::NonceUsed, Reason::Forbidden] {
        let refused = verdict.fates.iter().filter(|it| it.receipt.is_none() && it.refused() == Some(reason));
        assert!(refused.count() > 500, "{reason:?}");
    }
}

/// In the first three, a transfer was signed again with a new key while a node held it under the old (B1420).
#[test]
fn random_scenarios_with_orders_keep_every_promise() {
    let funds = Funds::new(WALLETS).unwrap();
    for seed in [40, 172, 193].into_iter().chain((1..30).step_by(3)) {
        let scenario = explore::with_orders(explore::scenario(seed, false));
        let failures = explore::examine(&scenario, seed, &funds).unwrap().failures;
        assert!(failures.is_empty(), "{failures:?}");
    }
}
