//! E3, E4: how an epoch ends.

use tessel_protocol::{Header, Parameters, Role, Rules, Terms, ValidatorId, fixture};

use crate::event::Event;
use crate::interface::Fault;
use crate::message::Best;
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
    assert!(bench.blocks.next_epoch(bench.cx.now).unwrap().is_none());
    // E13: forks are judged by it already.
    assert_eq!(bench.blocks.furthest(&bench.cx.chain).origin(), closing.checkpoint());
    bench.sync();
    assert_eq!(bench.blocks.next_epoch(bench.cx.now).unwrap().unwrap().origin(), closing.checkpoint());
    assert_eq!(bench.blocks.store().handover(0).unwrap().finality.last(), &trailing);
}

/// B500. News makes a node poll at once, and every answer shows the same certificate again.
#[test]
fn a_trailing_blocks_certificate_is_no_news_while_the_handover_waits_for_the_disk() {
    let (mut bench, [closing, trailing]) = closed(fixture::PARAMETERS.with_epoch_slots(1), Rules::V5);
    let later = fixture::in_role(fixture::header(&bench.cx.chain, Some(&trailing), 22), Role::Trailing {});
    let best = Best { justified: Some(fixture::quorum(&bench.cx.chain, later.link())), ..Best::default() };
    bench.finalize(&closing);
    bench.effects();
    bench.blocks.check_best(&mut bench.cx, ValidatorId(1), &best).unwrap();
    assert!(bench.effects().notices.is_empty());
}

/// By a block of slot 20.
fn hand_over(bench: &mut Bench, terms: Terms) {
    let closing = fixture::in_role(bench.child(None, 20, &[]), Role::Closing { terms: terms.hash() });
    bench.offer(&closing, &[]);
    bench.certify(closing.link());
    bench.blocks.on_terms(ValidatorId(1), terms);
    bench.finalize(&closing);
    bench.sync();
}

fn terms(bench: &Bench, rules: Rules) -> Terms {
    let unchanged = bench.cx.chain.next_terms();
    Terms { parameters: Parameters { rules, ..unchanged.parameters }, ..unchanged }
}

#[test]
fn a_closing_block_is_not_final_until_a_peer_shows_the_very_terms_that_it_names() {
    let (mut bench, [closing, trailing]) = closed(fixture::PARAMETERS, Rules::V5);
    bench.blocks.on_terms(ValidatorId(1), terms(&bench, Rules(9)));
    bench.finalize(&trailing);
    bench.sync();
    assert_eq!(bench.blocks.anchor().checkpoint, closing.parent);
    bench.blocks.on_terms(ValidatorId(2), terms(&bench, Rules::V5));
    bench.blocks.on_terms(ValidatorId(1), terms(&bench, Rules::NEWEST + 1));
    bench.advance();
    bench.sync();
    assert_eq!(bench.blocks.next_epoch(bench.cx.now).unwrap().unwrap().rules(), Rules::V5);
}

#[test]
fn a_node_stops_at_a_handover_to_rules_that_it_lacks() {
    for parameters in [Parameters::V3, fixture::PARAMETERS, fixture::PARAMETERS.with_epoch_slots(1)] {
        let (mut bench, [closing, _]) = closed(parameters, Rules(99));
        bench.blocks.on_terms(ValidatorId(1), terms(&bench, Rules(99)));
        bench.finalize(&closing);
        bench.sync();
        let Err(fault @ Fault::Outdated { epoch: 1, .. }) = bench.blocks.next_epoch(bench.cx.now) else {
            panic!("it went on")
        };
        assert!(fault.to_string().contains("install a release of Tessel that has version 99"));
        let restarted = bench.blocks.store().follow(&bench.cx.chain).unwrap();
        assert_eq!((restarted.rules(), restarted.origin()), (Rules(99), closing.checkpoint()));
        assert!(!bench.effects().events().iter().any(|event| matches!(event, Event::Reported { .. })));
    }
}

#[test]
fn a_node_stops_at_terms_that_its_rules_cannot_have_made() {
    let mut bench = Bench::new();
    let terms = fixture::terms(&bench.cx.chain, fixture::PARAMETERS, &[3], &[]);
    hand_over(&mut bench, terms);
    assert!(matches!(bench.blocks.next_epoch(bench.cx.now), Err(Fault::UnknownTerms(0))));
    assert!(bench.blocks.store().handover(0).is_none());
}

#[test]
fn shorter_beats_begin_once_the_closing_blocks_is_nearly_over_by_the_clock_or_the_timer() {
    for (slot, pause_ms) in [(3, 3_800), (20, 3_300), (21, 0)] {
        let mut bench = Bench::on(&Ledger::with(Parameters { blocks_per_slot: 1, ..fixture::PARAMETERS }));
        let terms = fixture::terms(
            &bench.cx.chain,
            Parameters { blocks_per_slot: 20, ..fixture::PARAMETERS },
            &[],
            &[],
        );
        bench.at(slot, 500);
        hand_over(&mut bench, terms);
        let first = (0u64..9_999).find(|&ms| bench.blocks.next_epoch(bench.cx.now + ms).unwrap().is_some());
        assert_eq!((first, bench.blocks.next_epoch_at()), (Some(pause_ms), Some(bench.cx.now + pause_ms)));
    }
}
