//! S6: starting from a trusted checkpoint.

use std::sync::atomic::Ordering::Relaxed;

use tessel_protocol::{
    Chain, Header, Height, Parameters, ProofError, Round, Slot, TrustedCheckpoint, Vote, fixture,
};
use tessel_replica::{Best, Doubt, Errand, Found, Limits, Machine, Phase, Request, Source};
use tessel_store::Batch;

use crate::follower::{Follower, PRUNING};
use crate::history::History;
use crate::{MINUTE_MS, certified, small, usual};

fn checkpoint(history: &History, height: usize) -> TrustedCheckpoint {
    let until = History { blocks: history.blocks[..height].to_vec(), ..history.clone() };
    until.store().checkpoint().unwrap().unwrap()
}

fn trust(node: &mut Follower, history: &History, height: usize) {
    node.settings.checkpoint = Some(checkpoint(history, height).verify(&history.chain).unwrap());
    node.restart();
}

fn headers_start(node: &Follower) -> u32 {
    node.store.first_final_after(Round(0)).unwrap().unwrap().height.0
}

fn asks_before(request: &Request, round: u32) -> bool {
    matches!(request, Request::Pieces { source: Source::Headers { .. }, indices } if indices[0] < round)
}

/// Two branches that share ten blocks. The other one is finalized in round 21, which ours skips, and then stops.
fn fork() -> (History, History) {
    let mut ours = History::new(small(), 10, |_| true);
    let mut other = ours.clone();
    (11..=60).for_each(|pair| ours.add(2 * pair, true));
    other.add(21, true);
    (ours, other)
}

#[test]
fn it_serves_with_none_of_the_old_headers_and_then_fills_them_all_in_at_a_window_a_beat() {
    let history = History::new(Limits { window_blocks: 16, ..small() }, 1_004, |height| height % 7 != 2);
    let upstream = History { blocks: Vec::new(), ..history.clone() }.store();
    let mut node = Follower::starting_at(history.chain.start_of(Slot(1_004)), &history, 1, Some(2));
    trust(&mut node, &history, 1_002);
    // A follower answers only once it has seen the chain move.
    node.draw_for(1_004);
    for (slot, ms) in [(1_002, 1_000), (1_004, 4_000)] {
        history.publish(&upstream, Slot(slot));
        node.run(ms, |_, request| history.answer(&upstream, request).filter(|_| !asks_before(request, 980)));
    }
    assert_eq!((node.replica.status().phase, node.height()), (Phase::Running, 1_004));
    assert!(headers_start(&node) >= 980 && node.store.history_start().unwrap() == Height(1_001));
    node.reported.iter().for_each(|block| block.receipt(0).unwrap().verify(&history.chain).unwrap());

    node.run(10_000, |_, request| history.answer(&upstream, request));
    assert!((790..900).contains(&headers_start(&node)));
    node.run(MINUTE_MS, |_, request| history.answer(&upstream, request));
    for header in history.blocks.iter().map(|block| &*block.header) {
        assert_eq!(node.store.final_header(header.height).unwrap().as_ref(), Some(header));
        assert!(node.store.certificate_for(header.link()).unwrap().is_some());
    }
}

#[test]
fn b1080_a_block_whose_header_is_yet_to_be_filled_in_is_not_called_unavailable() {
    let history = History::new(small(), 100, |_| true);
    let (mut node, upstream) = (Follower::new(&history, 1, Some(2)), history.store());
    trust(&mut node, &history, 90);
    let only_later =
        |_, request: &_| history.answer(&upstream, request).filter(|_| !asks_before(request, 90));
    node.run(MINUTE_MS, only_later);
    assert!(node.height() == 100 && headers_start(&node) > 5);
    assert!(matches!(node.seek(Errand::Block(Height(5)), only_later), Found::Busy));
    let all = |_, request: &_| history.answer(&upstream, request);
    node.run(MINUTE_MS, all);
    assert!(matches!(node.seek(Errand::Block(Height(5)), all), Found::Block(_)));
}

/// A skipped round has no header, so it is asked for until the hole has closed past it.
#[test]
fn skipped_rounds_do_not_fill_a_followers_link() {
    let mut history = History::new(usual(), 0, |_| true);
    (1..=1_500).filter(|round| round % 16 != 3).for_each(|round| history.add(round, true));
    let upstream = history.store();
    for round_trip_ms in [20, 100, 600] {
        let mut node = Follower::new(&history, 1, PRUNING);
        (node.most_calls, node.round_trips_ms) = (16, vec![round_trip_ms]);
        trust(&mut node, &history, history.blocks.len());
        node.run(MINUTE_MS / 2, |_, request| history.answer(&upstream, request));
        assert_eq!(
            (node.height() as usize, headers_start(&node)),
            (history.blocks.len(), 1),
            "{round_trip_ms} ms"
        );
    }
}

#[test]
fn it_prunes_while_the_hole_is_open() {
    let history = History::new(small(), 140, |_| true);
    let upstream = History { blocks: Vec::new(), ..history.clone() }.store();
    let mut node = Follower::starting_at(history.chain.start_of(Slot(100)), &history, 1, Some(2));
    trust(&mut node, &history, 100);
    for slot in 100..=140 {
        history.publish(&upstream, Slot(slot));
        node.run(4_000, |_, request| {
            history.answer(&upstream, request).filter(|_| !asks_before(request, 90))
        });
    }
    assert_eq!((node.height(), node.store.history_start().unwrap()), (140, Height(129)));
}

/// A validator stores a proposal before any certificate for it exists, and may stop just then.
#[test]
fn a_store_that_holds_one_block_and_no_certificate_can_prune() {
    let history = History::new(small(), 140, |_| true);
    let upstream = History { blocks: Vec::new(), ..history.clone() }.store();
    let mut node = Follower::starting_at(history.chain.start_of(Slot(100)), &history, 1, Some(2));
    let (first, mut batch) = (history.blocks[0].clone(), Batch::default());
    batch.block(first.header, first.body, first.executed.transfers);
    node.store.write(batch).unwrap();
    trust(&mut node, &history, 100);
    for slot in 100..=140 {
        history.publish(&upstream, Slot(slot));
        node.run(4_000, |_, request| history.answer(&upstream, request));
    }
    assert_eq!((node.height(), node.store.history_start().unwrap()), (140, Height(129)));
}

#[test]
fn the_power_may_fail_after_any_write() {
    let history = History::new(small(), 44, |_| true);
    let upstream = history.store();
    for writes in 0.. {
        let mut node = Follower::new(&history, 1, PRUNING);
        trust(&mut node, &history, 42);
        node.disk.writes_left.store(writes, Relaxed);
        node.run(MINUTE_MS / 2, |_, request| history.answer(&upstream, request));
        assert_eq!((node.height(), headers_start(&node)), (44, 1), "cut after {writes} writes");
        if node.disk.writes_left.load(Relaxed) < writes {
            return assert!(writes > 10);
        }
    }
}

#[test]
fn a_fork_inside_the_hole_is_proved_once_the_hole_is_filled_that_far() {
    let (mut ours, other) = fork();
    let upstream = ours.store();
    ours.add(121, true);
    let mut node = Follower::starting_at(ours.chain.start_of(Slot(121)), &ours, 1, PRUNING);
    trust(&mut node, &ours, 60);
    let finalize = Vote::Finalize { target: other.blocks[10].header.checkpoint() };
    node.tell(
        0,
        certified(Best { finalized: Some(fixture::quorum(&ours.chain, finalize)), ..Best::default() }),
    );
    node.draw_for(121);
    for slot in [120, 121] {
        ours.publish(&upstream, Slot(slot));
        node.run(MINUTE_MS / 2, |_, request| {
            ours.answer(&upstream, request).filter(|_| !asks_before(request, 40))
        });
    }
    assert_eq!(node.replica.status().phase, Phase::Running);
    node.run(MINUTE_MS, |_, request| ours.answer(&upstream, request));
    assert!(node.store.evidence().unwrap().unwrap().proves_fork(&ours.chain));
}

#[test]
fn known_b816_a_fork_inside_the_hole_is_not_proved_while_no_peer_has_those_headers() {
    let (ours, other) = fork();
    let (upstream, mut node) = (ours.store(), Follower::new(&ours, 1, PRUNING));
    trust(&mut node, &ours, 60);
    let rival = fixture::quorum(&ours.chain, Vote::Finalize { target: other.blocks[10].header.checkpoint() });
    node.tell(0, certified(Best { finalized: Some(rival), ..Best::default() }));
    node.run(MINUTE_MS, |_, request| ours.answer(&upstream, request).filter(|_| !asks_before(request, 40)));
    assert_eq!((node.height(), node.store.evidence().unwrap()), (60, None), "B816 seems to be mended");
}

#[test]
fn a_checkpoint_of_another_branch_gives_evidence_and_no_report_to_a_new_node_and_halts_an_old_one() {
    let (ours, other) = fork();
    for is_new in [true, false] {
        let (upstream, mut node) = (ours.store(), Follower::new(&ours, 1, PRUNING));
        node.run(if is_new { 0 } else { MINUTE_MS }, |_, request| ours.answer(&upstream, request));
        let height = node.height();
        trust(&mut node, &other, 11);
        node.run(MINUTE_MS, |_, request| ours.answer(&upstream, request));
        assert_eq!((node.replica.status().phase, node.height()), (Phase::Halted, height));
        assert!(node.store.evidence().unwrap().unwrap().proves_fork(&ours.chain));
    }
}

#[test]
fn a_checkpoint_needs_its_own_two_certificates_from_a_quorum() {
    let history = History::new(small(), 3, |_| true);
    let [earlier, good] = [2, 3].map(|height| checkpoint(&history, height));
    let changed = |change: &dyn Fn(&mut TrustedCheckpoint)| {
        let mut changed = good.clone();
        change(&mut changed);
        changed.verify(&history.chain).err()
    };
    let not_justified = Some(ProofError::NotJustified);
    assert_eq!(changed(&|it| it.header = Header { transfers: 9, ..good.header.clone() }), not_justified);
    assert_eq!(
        changed(&|it| it.finalized_by.finalize = earlier.finalized_by.finalize.clone()),
        not_justified
    );
    assert!(changed(&|it| it.finalized_by.justify.signers = tessel_protocol::Signers::none(1)).is_some());
}

#[test]
fn a_checkpoint_after_a_rival_handover_halts_a_node_that_started_from_another() {
    let history = History::new(small(), 3, |_| true);
    let chain = &history.chain;
    let of = |chain: &Chain, header: Header| {
        let finalized_by = fixture::feed_block(chain, std::slice::from_ref(&header)).finalization();
        TrustedCheckpoint::new(header, finalized_by)
    };
    let handovers = [20, 10].map(|blocks_per_slot| {
        let terms = fixture::terms(chain, Parameters { blocks_per_slot, ..fixture::PARAMETERS }, &[], &[]);
        fixture::handover(chain, fixture::header(chain, None, 5), terms, 0)
    });
    let closing = of(chain, handovers[0].finality.header.clone());
    assert_eq!(closing.verify(chain).err(), Some(ProofError::Closing));
    let chains = handovers.each_ref().map(|handover| chain.after(handover).unwrap());
    let mut node = Follower::new(&history, 1, PRUNING);
    for (side, is_rival) in [(0, false), (0, false), (1, true)] {
        let bare = of(&chains[side], fixture::header(&chains[side], None, 6));
        let with =
            |side: usize| TrustedCheckpoint { handovers: vec![handovers[side].clone()], ..bare.clone() };
        assert!(bare.clone().verify(chain).is_err() && with(1 - side).verify(chain).is_err());
        node.settings.checkpoint = Some(with(side).verify(chain).unwrap());
        node.restart();
        node.run(MINUTE_MS, |_, _| None);
        let status = node.replica.status();
        assert_eq!((status.chain.epoch(), status.phase == Phase::Halted), (chains[0].epoch(), is_rival));
    }
    assert!(node.store.evidence().unwrap().unwrap().proves_fork(chain));
}

#[test]
fn b672_a_checkpoint_brings_the_certificate_that_a_feed_needs_for_a_closing_block() {
    let history = History::new(small(), 3, |_| true);
    let chain = &history.chain;
    let handover = fixture::handover(chain, fixture::header(chain, None, 5), chain.next_terms(), 2);
    let (next, last) = (chain.after(&handover).unwrap(), handover.finality.last().clone());
    let block = fixture::feed_block(&next, &[fixture::header(&next, None, 6)]);
    let bare = TrustedCheckpoint::new(block.finality.header.clone(), block.finalization());
    let lacking = TrustedCheckpoint { handovers: vec![handover], ..bare };
    let mut whole =
        TrustedCheckpoint { justifications: vec![fixture::quorum(chain, last.link())], ..lacking.clone() };
    // The second node had started from an older file.
    for files in [&[&whole][..], &[&lacking, &whole]] {
        let mut node = Follower::new(&history, 1, PRUNING);
        for &file in files {
            node.settings.checkpoint = Some(file.clone().verify(chain).unwrap());
            node.restart();
            node.run(1_000, |_, _| None);
            assert_eq!(node.store.justification(&last).unwrap().as_ref(), file.justifications.first());
        }
    }
    whole.justifications[0].signers = tessel_protocol::Signers::none(1);
    assert!(whole.verify(chain).is_err());
}

#[test]
fn b793_a_branch_cannot_get_past_a_checkpoint_by_retiring_the_keys_that_signed_both() {
    let (ours, other) = fork();
    let (chain, upstream, mut node) = (&ours.chain, ours.store(), Follower::new(&ours, 1, PRUNING));
    node.run(MINUTE_MS, |_, request| ours.answer(&upstream, request));
    let closing = fixture::header(chain, Some(&ours.blocks[59].header), 121);
    let handover =
        fixture::handover(chain, closing, fixture::terms(chain, fixture::PARAMETERS, &[0], &[1]), 0);
    let mut batch = Batch::default();
    batch.anchor(handover.finality.header.clone().into());
    batch.handover(handover.into());
    node.store.write(batch).unwrap();
    for (branch, is_off) in [(&ours, false), (&other, true)] {
        trust(&mut node, branch, 11);
        node.run(1_000, |_, _| None);
        assert_eq!(node.replica.status().doubt == Some(Doubt::OffCheckpoint), is_off);
    }
}
