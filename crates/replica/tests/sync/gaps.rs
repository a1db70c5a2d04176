//! A liar cannot leave a node without finalize certificates, and seeking ones that never were dies down.

use crate::*;

fn longest_proof(follower: &Follower) -> usize {
    let proof = |height| follower.store.finality_proof(Height(height)).unwrap().unwrap();
    (1..=follower.height()).map(|height| proof(height).descendants.len()).max().unwrap()
}

#[test]
fn finalize_certificates_that_an_upstream_left_out_are_fetched_from_another() {
    let history = History::new(Limits { segment_headers: 32, ..small() }, 100, |_| true);
    let upstream = history.store();
    for restarts in [false, true] {
        let mut archive = Follower::new(&history, 2, ARCHIVE);
        let answer = |peer, request: &Request| {
            let strip =
                |it: &mut JustifiedBlock| _ = it.finalized.take_if(|_| peer == 0 && it.header.round.0 < 100);
            Some(with_blocks(history.answer(&upstream, request)?, strip))
        };
        archive.run(2 * MINUTE_MS, |peer, request| answer(peer, request).filter(|_| peer == 0));
        assert_eq!((archive.height(), longest_proof(&archive)), (100, 99));
        if restarts {
            archive.restart();
        }
        archive.run(5 * MINUTE_MS, answer);
        assert!(longest_proof(&archive) <= 16, "{} descendants", longest_proof(&archive));
    }
}

#[test]
fn certificates_that_nobody_has_are_asked_for_ever_more_rarely_and_a_short_run_never() {
    for (run, expected) in [(16, [0, 0]), (17, [6, 1])] {
        let history = History::new(Limits { snapshot_gap_blocks: 40, ..small() }, 40, |height| {
            !(10..10 + run).contains(&height)
        });
        let (upstream, mut archive) = (history.store(), Follower::new(&history, 1, ARCHIVE));
        let asked = expected.map(|_| {
            let mut asked = 0;
            archive.run(50 * history.chain.slot_ms(), |_, request| {
                let source = Source::Headers { with_bodies: false, is_sparse: false };
                asked += u32::from(*request == Request::Pieces { source, indices: (10..26).collect() });
                history.answer(&upstream, request)
            });
            asked
        });
        assert_eq!(asked, expected);
    }
}

/// An old pack keeps the last certificate of each 16 rounds, which is seldom at a height that is a multiple of 16.
#[test]
fn b661_a_latecomer_takes_the_certificates_that_its_upstream_has_kept() {
    let history = History::new(small(), 399, |height| height % 16 == 15);
    let (upstream, mut archive) = (history.store(), Follower::new(&history, 1, ARCHIVE));
    let is_for_a_gap = |request: &Request| matches!(request, Request::Pieces { source: Source::Headers { is_sparse: false, .. }, indices } if indices[0] < 350);
    archive
        .run(MINUTE_MS, |_, request| history.answer(&upstream, request).filter(|_| !is_for_a_gap(request)));
    assert_eq!(archive.height(), 399);
    assert!(longest_proof(&archive) <= 32, "{} descendants", longest_proof(&archive));
}
