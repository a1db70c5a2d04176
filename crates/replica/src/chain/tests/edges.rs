//! What is taken in, kept and dropped, at the edges. Each test fails with a mutant that nothing else caught.

use std::sync::Arc;

use tessel_protocol::{Certificate, Evidence, ValidatorId, fixture};
use tessel_store::{Batch, MemoryFs, Step};

use crate::chain::advancing::PATIENCE_ROUNDS;
use crate::chain::*;
use crate::event::Event;
use crate::message::Best;
use crate::notice::Notice;
use crate::testing::{Bench, Ledger};
use crate::work::FetchedBlocks;

const PEER: ValidatorId = ValidatorId(1);

fn rounds(bench: &Bench) -> Vec<u32> {
    bench.blocks.iter().map(|block| block.header.round.0).collect()
}

/// Justified headers of these rounds, none of which is executed.
fn justify(bench: &mut Bench, rounds: impl IntoIterator<Item = u32>) -> Vec<Header> {
    let headers = fixture::branch(&bench.cx.chain, rounds);
    for header in &headers {
        bench.offer(header, &[]);
        bench.certify(header.link());
    }
    headers
}

/// Executed, final and reported blocks, one for each round from the first.
fn report(bench: &mut Bench, count: u32) -> Header {
    let tip = (1..=count).fold(None, |tip, round| Some(bench.grow(tip.as_ref(), round, &[]))).unwrap();
    bench.finalize(&tip);
    bench.sync();
    bench.effects();
    tip
}

#[test]
fn a_headers_copy_of_a_certificate_is_verified_unless_that_very_copy_is_held() {
    let mut bench = Bench::new();
    let first = bench.grow(None, 1, &[]);
    let mut check = |signers: std::ops::Range<u16>| {
        let copy = fixture::certificate(&bench.cx.chain, first.link(), signers);
        let header = Header { parent_certificate: Some(copy), ..bench.child(Some(&first), 2, &[]) };
        bench.effects();
        let is_good = bench.blocks.check_parent_certificate(&mut bench.cx, PEER, &header);
        (is_good, bench.effects().notices.len(), bench.cx.peers.trusts(PEER))
    };
    assert_eq!(
        [check(0..3), check(1..4), check(0..2)],
        [(true, 0, true), (true, 1, true), (false, 0, false)]
    );
}

#[test]
fn a_peer_is_noted_as_a_holder_only_of_a_block_that_is_missing_and_not_final() {
    let mut bench = Bench::new();
    let root = report(&mut bench, 1);
    let held = bench.grow(Some(&root), 2, &[]);
    let [known, new] = [3, 4].map(|round| bench.child(Some(&held), round, &[]));
    bench.certify(known.link());
    let is_news = |header: &Header| {
        let certificate: Certificate = fixture::quorum(&bench.cx.chain, header.link());
        bench.effects();
        let best = Best { justified: Some(certificate), ..Best::default() };
        bench.blocks.check_best(&mut bench.cx, PEER, &best).unwrap();
        let holder = |notice| if let Notice::Holder { is_news, .. } = notice { Some(is_news) } else { None };
        bench.effects().notices.into_iter().find_map(holder)
    };
    assert_eq!([&root, &held, &known, &new].map(is_news), [None, None, Some(false), Some(true)]);
}

#[test]
fn a_block_that_was_found_invalid_is_not_executed_again() {
    let mut bench = Bench::new();
    let header = bench.child(None, 1, &[]);
    bench.offer(&header, &[]);
    assert_eq!(bench.blocks.ready().count(), 1);
    bench.blocks.on_invalid(&mut bench.cx, header.checkpoint());
    assert_eq!(bench.blocks.ready().count(), 0);
}

#[test]
fn a_block_is_justified_once_and_anchored_once() {
    let mut bench = Bench::new();
    let headers = justify(&mut bench, 1..=2);
    headers.iter().for_each(|header| bench.finalize(header));
    let justified = bench.effects().events().into_iter().filter(|it| matches!(it, Event::Justified { .. }));
    let anchors = |batch: Batch| batch.steps().iter().filter(|it| matches!(it, Step::Anchor(_))).count();
    assert_eq!((justified.count(), bench.start_write().map(anchors)), (2, Some(2)));
}

#[test]
fn final_headers_far_from_the_root_and_the_anchor_are_left_to_the_store_and_recalled() {
    let mut bench = Bench::new();
    bench.cx.limits.window_blocks = 3;
    let headers = justify(&mut bench, 1..=12);
    let orphan =
        |round| Header { parent: fixture::checkpoint(1, 9), round: Round(round), ..headers[4].clone() };
    [12, 13].into_iter().for_each(|round| _ = bench.blocks.insert(Arc::new(orphan(round))));
    bench.finalize(&headers[11]);
    assert_eq!(rounds(&bench), [1, 2, 3, 9, 10, 11, 12, 13]);
    bench.sync();
    bench.blocks.recall(&bench.cx, Height(4)).unwrap();
    assert_eq!(rounds(&bench), [1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12, 13], "the orphan has the fifth's height");
}

#[test]
fn an_old_header_with_no_way_to_the_anchor_is_kept_only_if_it_was_fetched_with_its_certificate_and_is_near() {
    let mut bench = Bench::new();
    let far = 1 + bench.cx.limits.segment_headers as u32;
    let headers = fixture::branch(&bench.cx.chain, [1, 2, 3, 4, far, far + 1]);
    let [_, fetched, proposed, uncertified, _, distant] = &headers[..] else { unreachable!() };
    bench.blocks.add_candidate(Arc::new(proposed.clone()));
    [fetched, uncertified, distant]
        .into_iter()
        .for_each(|header| _ = bench.blocks.insert(Arc::new(header.clone())));
    [fetched, proposed, distant].into_iter().for_each(|header| bench.certify(header.link()));
    bench.blocks.enter(&bench.cx, Round(far + 2 + PATIENCE_ROUNDS));
    assert_eq!(rounds(&bench), [2]);
}

#[test]
fn a_block_that_is_given_up_no_longer_counts_as_stored() {
    let mut bench = Bench::new();
    let header = bench.child(None, 1, &[]);
    bench.offer(&header, &[]);
    bench.execute(&header);
    bench.sync();
    bench.blocks.enter(&bench.cx, header.round + PATIENCE_ROUNDS + 1);
    assert!(!bench.blocks.stored.contains(&header.checkpoint()));
}

#[test]
fn s7_a_block_stays_kept_when_its_parent_is_applied() {
    let mut bench = Bench::new();
    let first = bench.grow(None, 1, &[]);
    let second = bench.grow(Some(&first), 2, &[]);
    bench.sync();
    bench.finalize(&first);
    assert!(bench.blocks.is_kept(second.checkpoint()));
}

#[test]
fn the_root_is_not_taken_in_again_and_no_snapshot_is_after_a_halt() {
    let mut bench = Bench::new();
    let root = Arc::new(report(&mut bench, 1));
    let (next, state) = (Arc::new(bench.child(Some(&root), 2, &[])), Ledger::new().state(0).clone());
    let fetched = FetchedBlocks { headers: vec![Arc::clone(&root)], bodies: Default::default() };
    bench.blocks.add_fetched(&mut bench.cx, PEER, fetched);
    assert!(rounds(&bench).is_empty());
    bench.blocks.skip_to(&mut bench.cx, Arc::clone(&root), state.clone());
    assert!(bench.start_write().is_none());
    bench.blocks.on_accused(Arc::new(Evidence::new(&bench.cx.chain)), true);
    bench.blocks.skip_to(&mut bench.cx, next, state);
    assert_eq!(bench.blocks.root().checkpoint, root.checkpoint());
}

#[test]
fn a_restart_brings_back_the_blocks_that_are_certified_or_recent_and_says_what_was_skipped() {
    let mut bench = Bench::new();
    let certified = bench.grow(None, 1, &[]);
    for round in [24, 25] {
        let header = bench.child(Some(&certified), round, &[]);
        bench.offer(&header, &[]);
        bench.execute(&header);
    }
    bench.skip(24 + PATIENCE_ROUNDS);
    bench.sync();
    let mut bench = bench.restart();
    assert_eq!(rounds(&bench), [1, 25]);
    let skipped = |event| if let Event::Synced(durable) = event { durable.skipped } else { None };
    assert_eq!(bench.effects().events().into_iter().find_map(skipped), Some(Round(24 + PATIENCE_ROUNDS)));
}

#[test]
fn b1067_a_body_that_a_reader_finds_damaged_just_before_it_is_applied_is_written_again() {
    let (disk, payment) = (Arc::new(MemoryFs::default()), Ledger::payment(1));
    let mut bench = Bench::healing(Arc::clone(&disk));
    let header = bench.grow(None, 1, std::slice::from_ref(&payment));
    bench.sync();
    let (segment, _) = disk.files().into_iter().rfind(|(path, _)| path.starts_with("store/log")).unwrap();
    disk.edit(&segment, |bytes| {
        let at = bytes.windows(payment.bytes().len()).position(|it| it == payment.bytes()).unwrap();
        bytes[at] ^= 1;
    });
    bench.finalize(&header);
    let store = bench.blocks.store().clone();
    assert!(store.body(&header.checkpoint()).is_err());
    bench.sync();
    assert_eq!(store.applied().unwrap().as_ref(), Some(&header));
    assert_eq!(store.body(&header.checkpoint()).unwrap().as_ref(), Some(payment.bytes()));
}
