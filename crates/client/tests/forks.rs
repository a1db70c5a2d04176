//! A reader of the feed that has credited one branch, and is shown another.

use serde_json::json;
use tessel_client::{FeedReader, Verdict};
use tessel_protocol::{Chain, CheckedHeaders, Cursor, FeedBlock, Header, ProofError, fixture};

/// A node's final blocks, of which only every `stride`th and the last has a finalize certificate.
fn node(chain: &Chain, headers: &[Header], stride: usize) -> Vec<FeedBlock> {
    let block = |at: usize| &headers[at..(at + 1).next_multiple_of(stride).min(headers.len())];
    (0..headers.len()).map(|at| fixture::feed_block(chain, block(at))).collect()
}

fn reader_after(chain: &Chain, blocks: &[FeedBlock]) -> FeedReader {
    let mut reader = FeedReader::new(Cursor::genesis(chain));
    blocks.iter().for_each(|block| assert_eq!(reader.offer(chain, Some(block)), Ok(Verdict::Next)));
    reader
}

/// Asks one node until it is of no more use. Returns the last verdict, and how many blocks that took.
fn ask(chain: &Chain, reader: &mut FeedReader, node: &[FeedBlock]) -> (Verdict, usize) {
    reader.change_node();
    for asked in 1.. {
        let verdict = reader.offer(chain, node.get(reader.wanted().0 as usize - 1)).unwrap();
        if verdict != Verdict::Ask || !reader.is_searching() {
            return (verdict, asked);
        }
    }
    unreachable!()
}

/// Whichever is the private branch, its holders may fall silent. The other goes on growing.
#[test]
fn every_small_fork_is_proved_with_the_help_of_the_living_branch_alone() {
    let chain = fixture::credulous_chain(4);
    let rounds = |set: u32| (1..=5).filter(move |round| set >> (round - 1) & 1 == 1);
    let nodes = |later: std::ops::Range<u32>| -> Vec<_> {
        let branches = (0..32).map(|set| fixture::branch(&chain, rounds(set).chain(later.clone())));
        branches.flat_map(|headers| [1, 2].map(|stride| node(&chain, &headers, stride))).collect()
    };
    let (livings, privates, mut searches) = (nodes(6..12), nodes(0..0), 0);
    for (living, private) in livings.iter().flat_map(|living| privates.iter().map(move |it| (living, it))) {
        let differs = |&at: &usize| living[at].finality.header != private[at].finality.header;
        for at in (0..private.len()).filter(differs) {
            let mut deceived = reader_after(&chain, &private[..=at]);
            let (verdict, asked) = ask(&chain, &mut deceived, living);
            let Verdict::Forked(evidence) = verdict else { panic!("{verdict:?}") };
            assert!(evidence.verify(&chain).is_ok() && evidence.proves_fork(&chain));
            searches += usize::from(asked > 1);

            let Some(glimpse) = private.get(at + 1) else { continue };
            let mut undeceived = reader_after(&chain, &living[..=at]);
            if undeceived.offer(&chain, Some(glimpse)) == Ok(Verdict::Ask) {
                assert!(matches!(ask(&chain, &mut undeceived, living).0, Verdict::Forked(_)));
                searches += 1;
            }
        }
    }
    assert!(searches > 100, "only {searches} cases needed a search");
}

#[test]
fn a_link_far_from_the_cursor_takes_few_blocks_to_find_and_nothing_is_credited_meanwhile() {
    let chain = fixture::credulous_chain(4);
    let ours = node(&chain, &fixture::branch(&chain, 1..=501), 1);
    let theirs = node(&chain, &fixture::branch(&chain, (1..=501).map(|step| 7 * step)), 1);
    let mut reader = reader_after(&chain, &ours[..500]);
    assert_eq!(reader.offer(&chain, theirs.last()), Ok(Verdict::Ask));
    assert_eq!(ask(&chain, &mut reader, &ours).0, Verdict::AskAnother);
    let (verdict, asked) = ask(&chain, &mut reader, &theirs);
    assert!(matches!(verdict, Verdict::Forked(_)) && asked <= 10, "{verdict:?} after {asked}");
    assert_eq!(reader.cursor().height.0, 500);
}

#[test]
fn a_block_that_follows_the_cursor_but_leaves_the_branch_that_finalized_it_is_a_fork() {
    let chain = fixture::credulous_chain(4);
    let (ours, theirs) = (fixture::branch(&chain, [1, 2]), fixture::branch(&chain, [1, 3]));
    let mut reader = reader_after(&chain, &node(&chain, &ours, 2)[..1]);
    assert!(matches!(ask(&chain, &mut reader, &node(&chain, &theirs, 1)).0, Verdict::Forked(_)));
}

/// The cursor's two certificates are of round 6, or else of round 2, and conflict with none in the next block.
#[test]
fn b91_no_block_is_credited_that_leaves_the_branch_of_a_proof_that_was_checked() {
    let chain = fixture::credulous_chain(4);
    let first = fixture::feed_block(&chain, &fixture::branch(&chain, [1, 2, 4, 6]));
    for rounds in [vec![1, 3], vec![1, 2, 3]] {
        let mut blocks = node(&chain, &fixture::branch(&chain, rounds), 1);
        blocks[0] = first.clone();
        let (last, common) = blocks.split_last().unwrap();
        let verdict = reader_after(&chain, common).offer(&chain, Some(last));
        let Ok(Verdict::Forked(evidence)) = verdict else { panic!("{verdict:?}") };
        assert!(evidence.verify(&chain).is_ok() && evidence.proves_fork(&chain));
    }
}

#[test]
fn b91_a_reader_that_starts_anew_holds_its_cursors_certificates_against_every_later_block() {
    let chain = fixture::credulous_chain(4);
    let first = fixture::feed_block(&chain, &fixture::branch(&chain, [1, 2, 4, 6]));
    let mut reader = FeedReader::new(reader_after(&chain, &[first]).cursor().clone());
    let theirs = node(&chain, &fixture::branch(&chain, [1, 3, 7]), 1);
    assert_eq!(reader.offer(&chain, Some(&theirs[1])), Ok(Verdict::Next));
    assert!(matches!(reader.offer(&chain, Some(&theirs[2])), Ok(Verdict::Forked(_))));
}

/// In the last case the branch that is left is not the one that reaches furthest.
#[test]
fn b91_no_end_is_forgotten_however_often_a_reader_starts_anew() {
    let chain = fixture::credulous_chain(4);
    let block =
        |rounds: &[u32], at| fixture::feed_block(&chain, &fixture::branch(&chain, rounds.to_vec())[at..]);
    let first = block(&[1, 2, 4, 6], 0);
    let cases = [
        vec![first.clone(), block(&[1, 3], 1), block(&[1, 3, 7], 2)],
        vec![first, block(&[1, 2], 1), block(&[1, 2, 3], 2), block(&[1, 2, 3, 7], 3)],
        vec![
            block(&[1, 2, 3, 7, 9], 0),
            block(&[1, 2, 4, 5], 1),
            block(&[1, 2, 3], 2),
            block(&[1, 2, 3, 7], 3),
        ],
    ];
    for (blocks, restarts) in cases.iter().flat_map(|blocks| (0..16).map(move |set| (blocks, set))) {
        let mut reader = FeedReader::new(Cursor::genesis(&chain));
        let is_caught = blocks.iter().enumerate().any(|(at, block)| {
            if restarts >> at & 1 == 1 {
                reader = FeedReader::new(serde_json::from_value(json!(reader.cursor())).unwrap());
            }
            matches!(reader.offer(&chain, Some(block)), Ok(Verdict::Forked(it)) if it.proves_fork(&chain))
        });
        assert!(is_caught, "restarts {restarts:04b}");
    }
}

#[test]
fn b91_a_node_whose_proofs_end_ever_nearer_cannot_swell_a_cursor() {
    let chain = fixture::credulous_chain(4);
    let headers = fixture::branch(&chain, 1..=20);
    let blocks: Vec<_> = (0..10).map(|at| fixture::feed_block(&chain, &headers[at..20 - at])).collect();
    let mut reader = reader_after(&chain, &blocks);
    assert_eq!(reader.cursor().ahead, [blocks[0].finalization()]);
    ask(&chain, &mut reader, &node(&chain, &headers, 20));
    assert_eq!(reader.cursor().ahead, []);
}

#[test]
fn less_than_a_quorum_cannot_stop_a_reader() {
    let chain = fixture::chain(4);
    let ours = node(&chain, &fixture::branch(&chain, [1, 2, 3]), 1);
    let mut forged = node(&chain, &fixture::branch(&chain, [1, 3, 4]), 1).remove(2);
    forged.finality.certificate = fixture::certificate(&chain, forged.finality.certificate.vote, [0, 1]);
    let mut reader = reader_after(&chain, &ours[..2]);
    assert!(matches!(reader.offer(&chain, Some(&forged)), Err(ProofError::Certificate(_))));
    assert_eq!(reader.offer(&chain, ours.first()), Err(ProofError::BrokenChain));
    assert_eq!(reader.offer(&chain, ours.last()), Ok(Verdict::Next));
}

/// Each proof is spliced from two branches, with gaps. The second has a link that too few have signed.
#[test]
fn b36_what_was_checked_of_one_proof_lets_no_false_one_pass() {
    let chain = fixture::chain(4);
    let (sound, mut weak) = (fixture::branch(&chain, 1..=4), fixture::branch(&chain, [2, 3]));
    weak[1].parent_certificate = Some(fixture::certificate(&chain, weak[0].link(), [0, 1]));
    (4..=5).for_each(|round| weak.push(fixture::header(&chain, weak.last(), round)));
    let branches = [sound, weak];
    let ends = branches.each_ref().map(|headers| fixture::feed_block(&chain, &headers[3..]));
    let block = |headers: &[Header], end: &FeedBlock| {
        let mut block = end.clone();
        (block.finality.header, block.finality.descendants) =
            (headers[0].clone(), headers[1..].to_vec().into());
        block
    };
    let mut checked = CheckedHeaders::default();
    for (known, end) in branches.iter().zip(&ends) {
        for choice in 0..27 {
            let picked = |at: usize| Some(branches.get(choice / 3_usize.pow(at as u32) % 3)?[at].clone());
            let headers: Vec<_> = (0..3).filter_map(picked).chain([known[3].clone()]).collect();
            let is_true = branches[0].ends_with(&headers) || branches[1][2..].ends_with(&headers);
            // As far as it passes, a step at a time.
            while checked.advance(&chain, &block(known, end).finality, 1) == Ok(true) {}
            let verified =
                block(&headers, end).verify_with(&chain, &Cursor::before(&chain, &headers[0]), &mut checked);
            assert_eq!(verified.is_ok(), is_true, "choice {choice}: {verified:?}");
        }
    }
}

#[test]
fn after_a_closing_block_the_old_validators_add_nothing_to_the_feed() {
    let chain = fixture::credulous_chain(4);
    let terms = fixture::terms(&chain, *chain.parameters(), &[], &[]);
    let closing = fixture::handover(&chain, fixture::header(&chain, None, 1), terms, 0).finality.header;
    let child = fixture::header(&chain, Some(&closing), 2);
    let mut reader = reader_after(&chain, &[fixture::feed_block(&chain, &[closing])]);
    assert_eq!(
        reader.offer(&chain, Some(&fixture::feed_block(&chain, &[child]))),
        Err(ProofError::BrokenChain)
    );
}
