//! E3, E4: how an epoch ends.

use tessel_protocol::{Header, Parameters, Role, Rules, Terms, fixture};

use crate::event::Event;
use crate::interface::Fault;
use crate::testing::{Bench, Ledger};

/// A justified first block that closes the epoch on terms with these rules, and a justified one that trails it.
fn closed(parameters: Parameters, rules: Rules) -> (Bench, [Header; 2]) {
    let mut bench = Bench::on(&Ledger::with(parameters));
    let chain = bench.cx.chain.clone();
    let terms = Terms { parameters: Parameters { rules, ..parameters }, ..chain.next_terms() };
    let closing = fixture::in_role(bench.child(None, 20, &[]), Role::Closing { terms: terms.hash() });
    let trailing = fixture::in_role(fixture::header(&chain, Some(&closing), 21), Role::Trailing {});
    for header in [&closing, &trailing] {
        bench.offer(header, &[]);
        bench.certify(header.link());
    }
    (bench, [closing, trailing])
}

#[test]
fn the_next_epoch_begins_at_the_closing_block_once_the_handover_is_synced() {
    let (mut bench, [closing, trailing]) = closed(fixture::PARAMETERS.with_epoch_slots(1), Rules::V5);
    bench.sync();
    bench.finalize(&trailing);
    assert_eq!(bench.blocks.anchor().checkpoint, closing.checkpoint());
    assert!(bench.blocks.next_epoch().unwrap().is_none());
    bench.sync();
    assert_eq!(bench.blocks.next_epoch().unwrap().unwrap().origin(), closing.checkpoint());
    assert_eq!(bench.blocks.store().handover(0).unwrap().finality.last(), &trailing);
}

#[test]
fn a_node_stops_at_a_handover_to_rules_that_it_lacks() {
    for parameters in [fixture::PARAMETERS, fixture::PARAMETERS.with_epoch_slots(1)] {
        let (mut bench, [closing, _]) = closed(parameters, Rules(6));
        bench.finalize(&closing);
        bench.sync();
        let Err(fault @ Fault::Outdated(0)) = bench.blocks.next_epoch() else { panic!("it went on") };
        assert!(fault.to_string().contains("install the newest release"));
        assert!(bench.blocks.store().handover(0).is_none());
        assert!(!bench.effects().events().iter().any(|event| matches!(event, Event::Reported { .. })));
    }
}
