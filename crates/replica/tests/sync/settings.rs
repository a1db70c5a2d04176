//! A newcomer to a chain whose accounts have paid orders.

use tessel_ledger::Draft;
use tessel_protocol::*;
use tessel_replica::{Request, Source};

use crate::follower::{Follower, PRUNING};
use crate::history::History;
use crate::{MINUTE_MS, small};

/// Each block has 20 orders that are far apart, and every tenth changes the settings first.
fn history(length: u32) -> History {
    let (payer, parameters) = (Address([1; 32]), Parameters { rules: Rules::V9, ..fixture::PARAMETERS });
    let mut history = History::founded_under(
        parameters,
        small(),
        vec![Account { address: payer, balance: 1 << 40, nonce: 0 }],
    );
    let (chain, choice) = (history.chain.clone(), Choice { takes_orders: true, ..Choice::default() });
    for slot in 1..=length {
        let change = choice.transfer(chain.id(), payer, (slot / 10).into(), 31, Slot(slot)).unwrap();
        let number = |it: u32| Serial::Order(u64::from(20 * slot + it) << 12).nonce().unwrap();
        let orders = (0..20).map(|it| Transfer { nonce: number(it), ..change });
        history.add_with(slot, true, |draft: &mut Draft| {
            let mut body = Vec::new();
            for transfer in (slot % 10 == 1).then_some(change).into_iter().chain(orders) {
                let signed = SignedTransfer::new(transfer, WalletSignature([0; 64])).verify(&chain).unwrap();
                assert!(draft.add(&signed, &mut body, usize::MAX));
            }
            body.into()
        });
    }
    history
}

#[test]
fn a_newcomer_knows_every_order_that_pruned_blocks_paid() {
    let history = history(43);
    let (upstream, mut follower, mut runs) = (history.pruned_store(), Follower::new(&history, 1, PRUNING), 0);
    follower.run(MINUTE_MS, |_, request| {
        runs += usize::from(matches!(request, Request::Pieces { source: Source::Runs { .. }, .. }));
        history.answer(&upstream, request)
    });
    assert_eq!(follower.height(), 43);
    assert!(runs > 1 && !follower.holes().is_empty(), "it took no snapshot");
    let state = follower.store.load_state(&history.chain, || Ok(history.genesis.clone())).unwrap();
    let record = state.records().get(0).unwrap();
    assert!(record.used.contains(20 << 12) && record.settings().orders == 43 * 20);
}
