//! A feed, and branches that part before a handover.

mod serving;

use std::io::{self, Write};
use std::net::Shutdown;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tessel_client::{Client, Error, Feed, FeedUpdate, Nodes, Problem, Utc, Verifier};
use tessel_protocol::{Account, AccountProof, StateSummary};
use tessel_protocol::{Chain, Cursor, Evidence, FeedBlock, Genesis, Height, Offence, ProofError, fixture};
use tessel_protocol::{
    Checkpoint, FailureProof, FailureReason, Header, Receipt, Slot, Transfer, Wallet, merkle,
};

use serving::{forgetful, say, serve};

/// Its slots are so long that no wait runs out.
fn chain() -> Arc<Chain> {
    Arc::new(Chain::new(Genesis { slot_ms: 600_000, ..fixture::genesis(4) }).unwrap())
}

/// A node with blocks of these rounds, and the cursor after each. At the round `closing`, these validators leave.
fn node(chain: &Chain, rounds: &[u32], closing: u32, left: &[u16]) -> (String, Vec<Cursor>) {
    pruned_node(chain, rounds, closing, left, Arc::default())
}

/// The same, but while `is_pruned` it only streams its blocks.
fn pruned_node(
    chain: &Chain,
    rounds: &[u32],
    closing: u32,
    left: &[u16],
    is_pruned: Arc<AtomicBool>,
) -> (String, Vec<Cursor>) {
    let [first, second] =
        [0, 1].map(|branch| fixture::certificate(chain, fixture::finalize(1, branch), 0..3));
    // Leavers sign a fork, which the node keeps.
    let evidence = (!left.is_empty()).then(|| Evidence::of(Offence::votes(first, second), chain));
    let (mut chain, mut parent) = (chain.clone(), None);
    let (mut blocks, mut handovers, mut cursors) = (Vec::<FeedBlock>::new(), Vec::new(), Vec::new());
    for &round in rounds {
        let header = fixture::header(&chain, parent.as_ref(), round);
        let terms = fixture::terms(&chain, *chain.parameters(), left, &[]);
        let handover = (round == closing).then(|| fixture::handover(&chain, header.clone(), terms, 0));
        let header = handover.as_ref().map_or(header, |it| it.finality.header.clone());
        let block = fixture::feed_block(&chain, std::slice::from_ref(&header));
        cursors.push(block.verify(&chain, &Cursor::before(&chain, &header)).unwrap());
        blocks.push(block);
        parent = handover.is_none().then_some(header);
        chain = handover.as_ref().map_or(chain.clone(), |it| chain.after(it).unwrap());
        handovers.extend(handover);
    }
    let url = serve(move |path, stream| {
        let (route, number) = path.rsplit_once(['=', '/']).unwrap();
        let number = number.parse().unwrap_or(0);
        let line =
            |block: &FeedBlock| format!("{}\n", json!(FeedUpdate::Block { block: block.clone().into() }));
        let body = match route {
            "/v1/feed/stream?after" => blocks.iter().skip(number).map(line).collect(),
            "/v1/handovers?after" => {
                json!({ "handovers": handovers.get(number..).unwrap_or_default() }).to_string()
            }
            _ if route.starts_with("/v1/headers/") => {
                let last: u32 = route
                    .trim_matches(|it: char| !it.is_ascii_digit())
                    .rsplit('/')
                    .next()
                    .unwrap()
                    .parse()
                    .unwrap();
                let headers = blocks.iter().skip(number).map(|it| &it.finality.header);
                let headers = Vec::from_iter(headers.take_while(|it| it.round.0 <= last));
                json!({ "headers": headers[headers.len().saturating_sub(256)..] }).to_string()
            }
            "/v1/blocks" if is_pruned.load(Ordering::SeqCst) => "null".into(),
            "/v1/blocks" => json!(blocks.get(number.wrapping_sub(1))).to_string(),
            _ => json!(evidence).to_string(),
        };
        say(&stream, &body);
    });
    (url, cursors)
}

/// The next block, or the proof of a fork, whatever each node does first.
async fn outcome(feed: &mut Feed) -> Result<FeedBlock, Error> {
    for _ in 0..3 {
        if let end @ (Ok(_) | Err(Error::Forked(_))) = feed.next().await {
            return end;
        }
    }
    feed.next().await
}

#[tokio::test]
async fn b240_a_fork_is_proved_though_one_branch_has_handed_over_since_or_both_have() {
    let chain = chain();
    for (ours, theirs) in [(0, 7), (4, 0), (4, 7), (6, 0), (6, 3)] {
        let (credited, cursors) = node(&chain, &[1, 2, 4, 6], ours, &[]);
        let (other, _) = node(&chain, &[1, 3, 7, 8, 9], theirs, &[]);
        let nodes = Nodes::new(&[other, credited], &forgetful(Arc::clone(&chain))).unwrap();
        let end = outcome(&mut nodes.feed(cursors[3].clone())).await;
        assert!(matches!(&end, Err(Error::Forked(it)) if it.proves_fork(&chain)), "{ours} {theirs}: {end:?}");
    }
}

#[tokio::test]
async fn b445_nothing_is_credited_after_a_fork_across_a_handover_that_no_node_can_prove_yet() {
    let chain = chain();
    for (theirs, credited) in [(3, 2), (3, 1), (0, 1)] {
        let is_pruned = Arc::new(AtomicBool::new(true));
        let (ours, cursors) = pruned_node(&chain, &[1, 2, 4, 6], 2, &[], Arc::clone(&is_pruned));
        let (other, _) = pruned_node(&chain, &[1, 3, 7, 8], theirs, &[], Arc::clone(&is_pruned));
        let nodes = Nodes::new(&[other, ours], &forgetful(Arc::clone(&chain))).unwrap();
        let mut feed = nodes.feed(cursors[credited].clone());
        assert_eq!(outcome(&mut feed).await.err(), Some(Error::Diverged), "{theirs} {credited}");

        is_pruned.store(false, Ordering::SeqCst);
        let end = outcome(&mut feed).await;
        assert!(matches!(&end, Err(Error::Forked(it)) if it.proves_fork(&chain)), "{theirs} {credited}");
    }
}

/// A new client's feed, from the cursor as a database gives it back.
fn anew(chain: &Arc<Chain>, feed: &Feed, urls: &[String]) -> Feed {
    let cursor = serde_json::from_value(json!(feed.cursor())).unwrap();
    Nodes::new(urls, &forgetful(Arc::clone(chain))).unwrap().feed(cursor)
}

#[tokio::test]
async fn b510_a_new_feed_credits_nothing_from_a_cursor_that_has_seen_a_fork() {
    let chain = chain();
    for (our_close, their_close) in [(0, 0), (2, 3), (2, 0)] {
        let is_pruned = Arc::new(AtomicBool::new(true));
        let (ours, cursors) = pruned_node(&chain, &[1, 2, 9, 10], our_close, &[], Arc::clone(&is_pruned));
        let (other, _) = pruned_node(&chain, &[1, 3, 7, 8], their_close, &[], Arc::clone(&is_pruned));
        let nodes = Nodes::new(&[other, ours.clone()], &forgetful(Arc::clone(&chain))).unwrap();
        let mut feed = nodes.feed(cursors[2].clone());
        assert!(outcome(&mut feed).await.is_err());

        // The other branch is no longer on show.
        let mut feed = anew(&chain, &feed, &[ours]);
        assert_eq!(outcome(&mut feed).await.err(), Some(Error::Diverged), "{our_close} {their_close}");
    }
}

#[tokio::test]
async fn b510_a_new_feed_proves_the_fork_from_what_the_cursor_holds_of_the_other_branch() {
    let (chain, is_pruned) = (chain(), Arc::new(AtomicBool::new(true)));
    let (ours, cursors) = pruned_node(&chain, &[1, 7, 8, 9], 0, &[], Arc::clone(&is_pruned));
    let (other, _) = pruned_node(&chain, &[1, 2, 3, 4], 0, &[], Arc::clone(&is_pruned));
    let mut feed = Nodes::new(&[other], &forgetful(Arc::clone(&chain))).unwrap().feed(cursors[2].clone());
    assert!(!matches!(outcome(&mut feed).await, Ok(_) | Err(Error::Forked(_))));

    is_pruned.store(false, Ordering::SeqCst);
    let end = outcome(&mut anew(&chain, &feed, &[ours])).await;
    assert!(matches!(&end, Err(Error::Forked(it)) if it.proves_fork(&chain)), "{end:?}");
}

#[tokio::test]
async fn b510_a_nodes_evidence_stays_in_the_cursor_until_its_signers_prove_retired() {
    let chain = chain();
    let (halted, cursors) = node(&chain, &[1], 0, &[1]);
    let mut feed = Nodes::new(&[halted.clone(), halted], &forgetful(Arc::clone(&chain)))
        .unwrap()
        .feed(cursors[0].clone());
    assert!(matches!(outcome(&mut feed).await, Err(Error::Forked(_))));

    let mut feed = anew(&chain, &feed, &[node(&chain, &[1, 2], 0, &[]).0]);
    assert!(matches!(outcome(&mut feed).await, Err(Error::Forked(_))));

    let (honest, cursors) = node(&chain, &[1, 2, 4], 2, &[0, 1, 2]);
    let mut feed = anew(&chain, &feed, &[honest]);
    outcome(&mut feed).await.unwrap();
    assert_eq!(feed.cursor(), cursors[1]);
}

#[tokio::test]
async fn b445_no_block_is_credited_from_beyond_the_known_close_of_its_epoch() {
    let chain = chain();
    for left in [&[][..], &[0, 1, 2]] {
        let verifier = forgetful(Arc::clone(&chain));
        let (closed, after) = node(&chain, &[1, 2, 4], 2, left);
        Nodes::new(&[closed], &verifier).unwrap().feed(after[1].clone()).next().await.unwrap();

        let (open, cursors) = node(&chain, &[1, 3, 7], 0, &[]);
        let mut feed = Nodes::new(&[open], &verifier).unwrap().feed(cursors[0].clone());
        match outcome(&mut feed).await.unwrap_err() {
            Error::Forked(evidence) => {
                assert!(left.is_empty() && evidence.verify(&chain).is_ok() && evidence.proves_fork(&chain))
            }
            error => assert!(!left.is_empty() && error == ProofError::BrokenChain.into(), "{error}"),
        }
    }
}

#[tokio::test]
async fn retired_keys_do_not_lead_a_feed_astray_that_resumes() {
    let chain = chain();
    let (honest, cursors) = node(&chain, &[1, 2, 4, 6], 2, &[0, 1, 2]);
    for closing in [0, 7] {
        let (liar, _) = node(&chain, &[1, 3, 7, 8], closing, &[]);
        let nodes = Nodes::new(&[liar, honest.clone()], &forgetful(Arc::clone(&chain))).unwrap();
        let mut feed = nodes.feed(cursors[2].clone());
        outcome(&mut feed).await.unwrap();
        assert_eq!(feed.cursor(), cursors[3]);
    }
}

#[tokio::test]
async fn a_new_client_asks_whether_a_forks_signers_are_retired() {
    let chain = chain();
    for (left, halts) in [(&[1, 2][..], true), (&[1, 2, 3], true), (&[0, 1, 2], false)] {
        let client = Client::new(&node(&chain, &[1, 2], 2, left).0, forgetful(Arc::clone(&chain))).unwrap();
        assert_eq!(client.try_fork().await.unwrap().is_some(), halts);
    }
}

#[tokio::test]
async fn b788_a_feed_at_or_after_a_closing_block_takes_another_branch_for_a_fork() {
    let chain = chain();
    for (their_close, credited) in [(0, 1), (3, 1), (0, 2), (3, 2)] {
        let ((ours, cursors), notes) = (node(&chain, &[1, 2, 4, 6], 2, &[]), tempfile::tempdir().unwrap());
        let (other, _) = node(&chain, &[1, 3, 7, 8], their_close, &[]);
        let mut feed = noting(&chain, notes.path(), &[other]).feed(cursors[credited].clone());
        assert_eq!(outcome(&mut feed).await.err(), Some(Error::Diverged), "{their_close}");
        let later = outcome(&mut noting(&chain, notes.path(), &[ours]).feed(feed.cursor())).await;
        assert!(matches!(later, Err(Error::Diverged | Error::Forked(_))), "{their_close} {credited}");
    }
}

/// A new program of a user whose forks are noted in this folder.
fn noting(chain: &Arc<Chain>, notes: &Path, urls: &[String]) -> Nodes {
    Nodes::new(urls, &Verifier::new(Arc::clone(chain)).noting_forks_in(Some(notes))).unwrap()
}

#[tokio::test]
async fn b792_a_start_against_another_chain_leaves_a_cursor_that_works_on_its_own() {
    let other = Chain::new(Genesis { name: "other".into(), ..chain().genesis().clone() }).unwrap();
    for closing in [0, 2] {
        let (own, cursors) = node(&chain(), &[1, 2, 4, 6], closing, &[]);
        let (url, _) = node(&other, &[1, 2, 4, 6], closing, &[]);
        let mut feed = Nodes::new(&[url], &forgetful(other.clone().into())).unwrap().feed(cursors[2].clone());
        assert!(outcome(&mut feed).await.is_err());
        assert_eq!(Cursor { doubt: None, ..feed.cursor() }, cursors[2]);
        let mut feed = anew(&chain(), &feed, &[own]);
        assert_eq!(feed.cursor(), cursors[2]);
        feed.next().await.unwrap();
        assert_eq!(feed.cursor(), cursors[3]);
    }
}

#[tokio::test]
async fn b790_the_handover_that_a_client_has_verified_convicts_once_its_branch_has_gone() {
    let (chain, verifier) = (chain(), forgetful(chain()));
    let (gone, cursors) = node(&chain, &[1, 2, 4, 6], 2, &[]);
    Nodes::new(&[gone], &verifier).unwrap().feed(cursors[1].clone()).next().await.unwrap();
    let (other, _) = node(&chain, &[1, 3, 7, 8, 9], 7, &[]);
    let end = outcome(&mut Nodes::new(&[other], &verifier).unwrap().feed(cursors[2].clone())).await;
    assert!(matches!(&end, Err(Error::Forked(it)) if it.proves_fork(&chain)), "{end:?}");
}

#[tokio::test]
async fn b792_a_cursor_at_a_closing_block_marks_neither_chain_as_forked() {
    let other = Arc::new(Chain::new(Genesis { slot_ms: 500_000, ..fixture::genesis(4) }).unwrap());
    let ((own, cursors), url) = (node(&chain(), &[1, 2], 1, &[]), [node(&other, &[1, 2], 0, &[]).0]);
    let notes = tempfile::tempdir().unwrap();
    let mut feed = noting(&other, notes.path(), &url).feed(cursors[0].clone());
    feed.next().await.unwrap_err();
    assert_eq!(Cursor { doubt: None, ..feed.cursor() }, cursors[0]);
    noting(&chain(), notes.path(), &[own]).feed(feed.cursor()).next().await.unwrap();
    noting(&other, notes.path(), &url).feed(Cursor::genesis(&other)).next().await.unwrap();
}

#[tokio::test]
async fn b781_a_program_that_is_killed_before_it_saves_its_cursor_remembers_a_fork() {
    let ((ours, saved), (other, _)) =
        (node(&chain(), &[1, 2, 4], 2, &[]), node(&chain(), &[1, 3, 7], 0, &[]));
    let notes = tempfile::tempdir().unwrap();
    let run = |url: &String| noting(&chain(), notes.path(), std::slice::from_ref(url));
    assert!(outcome(&mut run(&other).feed(saved[1].clone())).await.is_err());
    assert!(matches!(
        run(&ours).feed(saved[1].clone()).next().await,
        Err(Error::Diverged | Error::Forked(_))
    ));
    assert!(matches!(run(&ours).watch(&[], None).next().await, Err(Error::Diverged | Error::Forked(_))));

    for note in std::fs::read_dir(notes.path().join(chain().id().to_string())).unwrap() {
        std::fs::write(note.unwrap().path(), "{").unwrap();
    }
    assert!(matches!(run(&ours).feed(saved[1].clone()).next().await, Err(Error::Undecided(_))));
}

#[tokio::test]
async fn b390_keys_that_have_left_forge_no_block_for_a_new_client_with_one_honest_node() {
    let chain = chain();
    let (honest, _) = node(&chain, &[1, 2, 4, 6], 4, &[0, 1, 2]);
    // The liar hides the handover, or forges another. Its block is within the true epoch, or beyond it.
    for (closing, height) in [(0, 2), (0, 5), (7, 2), (7, 5)] {
        let urls = [node(&chain, &[1, 3, 7, 8, 9], closing, &[]).0, honest.clone()];
        let nodes = Nodes::new(&urls, &forgetful(Arc::clone(&chain))).unwrap();
        let forged = nodes.home().block(Height(height)).await;
        assert!(matches!(forged, Err(Error::Proof(_) | Error::TwoPasts { .. })), "{closing} {height}");
        let shared = nodes.home().block(Height(1)).await;
        assert_eq!(shared.is_ok(), closing == 0, "{closing} {height}");
    }
}

#[tokio::test]
async fn b390_a_feed_from_the_genesis_keeps_to_the_true_past_of_a_long_epoch() {
    let chain = chain();
    let (honest, cursors) = node(&chain, &Vec::from_iter(2..=270), 269, &[0, 1, 2]);
    let urls = [node(&chain, &[1, 3, 7], 0, &[]).0, honest];
    let mut feed = Nodes::new(&urls, &forgetful(Arc::clone(&chain))).unwrap().feed(Cursor::genesis(&chain));
    for cursor in cursors {
        outcome(&mut feed).await.unwrap();
        assert_eq!(feed.cursor(), cursor);
    }
}

#[tokio::test]
#[should_panic(expected = "the fork was forgotten")]
async fn known_b781_a_program_that_can_write_no_note_and_saves_no_cursor_forgets_a_fork() {
    let ((ours, saved), (other, _)) =
        (node(&chain(), &[1, 2, 4], 2, &[]), node(&chain(), &[1, 3, 7], 0, &[]));
    let run = |url| Client::new(url, forgetful(chain())).unwrap().feed(saved[1].clone());
    assert_eq!(run(&other).next().await.err(), Some(Error::Diverged));
    assert!(run(&ours).next().await.is_err(), "the fork was forgotten");
}

#[tokio::test]
async fn b792_a_fork_that_rests_on_a_cursors_word_travels_in_that_cursor() {
    let ((ours, saved), (other, _)) =
        (node(&chain(), &[1, 2, 4, 6], 2, &[]), node(&chain(), &[1, 3, 7, 8], 0, &[]));
    for cursor in &saved[1..3] {
        let mut feed = Client::new(&other, forgetful(chain())).unwrap().feed(cursor.clone());
        assert_eq!(feed.next().await.err(), Some(Error::Diverged));
        let later = anew(&chain(), &feed, std::slice::from_ref(&ours)).next().await;
        assert!(matches!(later, Err(Error::Diverged | Error::Forked(_))), "the fork was forgotten");
    }
}

/// Ways to get a cursor wrong, for one that is at, before or after the end of epoch 0.
fn slips(cursor: &Cursor, closing: &Cursor) -> Vec<Cursor> {
    let at = |height| Cursor { height, ..cursor.clone() };
    let mut slips = vec![at(cursor.height - 1), at(cursor.height + 1), at(Height(0)), at(Height(7))];
    slips.push(Cursor { epoch: closing.epoch.xor(cursor.epoch), ..cursor.clone() });
    slips.push(at(cursor.height));
    slips.last_mut().unwrap().checkpoint.hash.0[0] ^= 1;
    slips
}

#[tokio::test]
async fn b890_a_wrong_cursor_stops_no_other_feed_nor_itself_once_it_is_mended() {
    let (url, cursors) = node(&chain(), &[1, 2, 4, 6, 7, 8, 9, 11], 6, &[]);
    // This one cannot show the header that gives the mistake away.
    let (behind, _) = node(&chain(), &[1, 2], 0, &[]);
    for right in [&cursors[1], &cursors[3], &cursors[5]] {
        for (wrong, shown) in
            slips(right, &cursors[3]).into_iter().flat_map(|it| [(it.clone(), &url), (it, &behind)])
        {
            let notes = tempfile::tempdir().unwrap();
            let run = |url: &String| noting(&chain(), notes.path(), std::slice::from_ref(url));
            let mut feed = run(shown).feed(wrong.clone());
            let error = feed.next().await.unwrap_err();
            if *shown == url && (wrong.checkpoint, wrong.epoch) == (right.checkpoint, right.epoch) {
                assert_eq!((error, feed.cursor()), (Error::WrongCursor, wrong));
            }
            let mended = Cursor { forks: feed.cursor().forks, doubt: feed.cursor().doubt, ..right.clone() };
            for cursor in [cursors[0].clone(), mended] {
                let mut feed = run(&url).feed(cursor.clone());
                feed.next().await.unwrap();
                assert_eq!(feed.cursor(), cursors[cursor.height.0 as usize]);
            }
        }
    }
}

#[tokio::test]
async fn b890_a_fork_against_a_true_cursor_stops_the_users_other_feeds() {
    let is_pruned = Arc::new(AtomicBool::new(true));
    let (ours, cursors) = pruned_node(&chain(), &[1, 7, 8, 9], 0, &[], Arc::clone(&is_pruned));
    let (other, _) = pruned_node(&chain(), &[1, 2, 3, 4], 0, &[], is_pruned);
    let notes = tempfile::tempdir().unwrap();
    for (url, cursor) in [(other, &cursors[2]), (ours, &cursors[0])] {
        let mut feed = noting(&chain(), notes.path(), &[url]).feed(cursor.clone());
        assert!(outcome(&mut feed).await.is_err());
    }
}

#[tokio::test]
async fn b889_a_hung_node_gets_no_second_turn_for_the_handovers_of_another() {
    let (hung, (url, _)) = (serve(|_, _stream| std::thread::park()), node(&chain(), &[1, 2, 4], 2, &[]));
    // A starved machine may need more than one try.
    for _ in 0..20 {
        let (nodes, began) = (Nodes::new(&[&url, &hung], &forgetful(chain())).unwrap(), Instant::now());
        nodes.home().block(Height(3)).await.unwrap();
        if began.elapsed() < Duration::from_secs(8) {
            return;
        }
    }
    panic!("the first proof always waits for two turns");
}

#[tokio::test]
async fn b974_keys_that_have_left_settle_a_lasting_transfer_only_in_a_block_that_hashes_lead_to() {
    let (chain, [from, to]) = (chain(), [0, 1].map(|it| Wallet::dev(it).address()));
    let (id, last_valid_slot) = (chain.id(), Slot(u32::MAX));
    let paid = Transfer { chain: id, from, to, amount: 5, fee: 1, nonce: 0, last_valid_slot, tag: None };
    let transfers_root = merkle::leaf(&[&paid.id().0]);
    let [real, forged] =
        [1, 2].map(|round| Header { transfers: 1, transfers_root, ..fixture::header(&chain, None, round) });
    let terms = fixture::terms(&chain, *chain.parameters(), &[0, 1, 2], &[]);
    let handover = fixture::handover(&chain, fixture::header(&chain, Some(&real), 3), terms, 0);
    for (header, is_true) in [(real, true), (forged, false)] {
        let rival = Receipt::new(paid, 0, Vec::new(), fixture::feed_block(&chain, &[header]).finality.into());
        let (lost, handover) = (Transfer { fee: 0, ..paid }, handover.clone());
        let url = serve(move |path, mut stream| {
            let body = match path.split(['/', '?']).nth(2).unwrap() {
                "handovers" => {
                    json!({ "handovers": Vec::from_iter(path.ends_with("=0").then_some(&handover)) })
                }
                "headers" => json!({ "headers": [&handover.finality.header] }),
                "failures" => {
                    json!(FailureProof::claim(lost, FailureReason::Replaced { rival: rival.clone() }))
                }
                _ => json!({ "id": paid.id(), "status": "finalized", "receipt": rival }),
            };
            say(&stream, &body.to_string());
            // A request's body that is left unread would reset the connection.
            _ = stream.shutdown(Shutdown::Write).and_then(|()| io::copy(&mut stream, &mut io::sink()));
        });
        for urls in [&[&url][..], &[&url, &url]] {
            let client = Nodes::new(urls, &forgetful(Arc::clone(&chain))).unwrap().home().clone();
            client.chain_in(1).await.unwrap();
            assert_eq!(client.transfer(paid.id(), Duration::ZERO).await.is_ok(), is_true, "{urls:?}");
            assert_eq!(client.failure(lost, None).await.is_ok(), is_true, "{urls:?}");
        }
    }
}

#[tokio::test]
async fn b979_a_feed_follows_its_branch_back_over_a_handover_whose_trailing_blocks_share_rounds_with_later_ones()
 {
    let (chain, terms) = (chain(), fixture::terms(&chain(), *chain().parameters(), &[], &[]));
    let old = fixture::branch(&chain, [1, 2]);
    let handover = fixture::handover(&chain, fixture::header(&chain, old.last(), 3), terms, 2);
    let (next, closing) = (chain.after(&handover).unwrap(), handover.finality.header.clone());
    let first = fixture::header(&next, None, 4);
    let block = fixture::feed_block(&next, std::slice::from_ref(&first));
    let (cursor, last) = (Cursor::before(&next, &first), old[0].checkpoint());
    let current = serve(move |path, stream| {
        let after: usize = path.rsplit('=').next().unwrap().parse().unwrap_or(0);
        let body = match path.split('?').next().unwrap() {
            "/v1/handovers" => json!({ "handovers": Vec::from_iter((after == 0).then_some(&handover)) }),
            "/v1/feed/stream" => json!(FeedUpdate::Block { block: block.clone().into() }),
            "/v1/headers/3" => json!({ "headers": &[&old[0], &old[1], &closing][after..] }),
            // As a node does, for a page that begins in the epoch that they trail.
            "/v1/headers/4" if after < 3 => json!({ "headers": [&handover.finality.descendants[0]] }),
            "/v1/headers/4" => json!({ "headers": [&first] }),
            _ => json!(null),
        };
        say(&stream, &format!("{body}\n"));
    });
    let status = status_at(&chain, last);
    let behind = serve(move |path, mut stream| match path {
        "/v1/status" => say(&stream, &status.to_string()),
        "/v1/evidence" => {
            _ = write!(stream, "HTTP/1.1 404 No\r\n\r\n{}", json!(Problem::new("not_found", "", false)))
        }
        _ => say(&stream, r#"{"handovers":[]}"#),
    });
    let mut feed = Nodes::new(&[current, behind], &forgetful(chain)).unwrap().feed(cursor);
    assert_eq!(feed.next().await.map(|it| it.finality.header.height), Ok(Height(4)));
    assert_eq!(feed.unheard(), []);
}

/// What a node says whose last block is this one, of slot 1.
fn status_at(chain: &Chain, last: Checkpoint) -> Value {
    let mut status = json!({
        "chain": chain.id(), "name": "", "version": "", "phase": "running", "fees": chain.fees(), "fee_now": "1",
        "justified": last, "finalized": last,
    });
    let ones = "validators quorum start slot_ms blocks_per_slot time slot round final_slot height known_height \
                known_round history_start headers_start pending culprits";
    ones.split(' ').for_each(|name| status[name] = 1.into());
    status
}

#[tokio::test]
async fn b1111_a_node_that_was_far_behind_is_asked_again_and_a_current_one_is_not() {
    let chain = chain();
    let terms = fixture::terms(&chain, *chain.parameters(), &[0, 1, 2], &[]);
    let handover = fixture::handover(&chain, fixture::header(&chain, None, 2), terms, 0);
    for is_behind in [true, false] {
        let mut status = status_at(&chain, chain.origin());
        if !is_behind {
            status["final_slot"] = json!(chain.slot_at(Utc::now().0) + 1);
        }
        let (has_news, handover) = (Arc::new(AtomicBool::new(false)), handover.clone());
        let shows = Arc::clone(&has_news);
        let honest = serve(move |path, stream| {
            let shown = (path.ends_with("after=0") && shows.load(Ordering::SeqCst)).then_some(&handover);
            let page = json!({ "handovers": Vec::from_iter(shown) });
            say(&stream, &if path == "/v1/status" { &status } else { &page }.to_string());
        });
        let liar = node(&chain, &[1, 3, 7], 0, &[]).0;
        let nodes = Nodes::new(&[liar, honest], &forgetful(Arc::clone(&chain))).unwrap();
        nodes.home().block(Height(2)).await.unwrap();
        has_news.store(true, Ordering::SeqCst);

        // A slow answer stands for longer, up to 32 s.
        let (began, wait) = (Instant::now(), Duration::from_secs(if is_behind { 60 } else { 3 }));
        while nodes.home().block(Height(2)).await.is_ok() && began.elapsed() < wait {
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(nodes.home().block(Height(2)).await.is_err(), is_behind);
    }
}

/// A transfer, and nodes that all show its receipt in a block which keys that have left have forged.
fn forged_receipt(nonce: u64, last_valid_slot: Slot) -> (Transfer, Nodes) {
    let (chain, [from, to]) = (chain(), [0, 1].map(|it| Wallet::dev(it).address()));
    let paid = Transfer { chain: chain.id(), from, to, amount: 5, fee: 1, nonce, last_valid_slot, tag: None };
    let (real, transfers_root) = (fixture::header(&chain, None, 1), merkle::leaf(&[&paid.id().0]));
    let forged = Header { transfers: 1, transfers_root, ..fixture::header(&chain, None, 2) };
    let terms = fixture::terms(&chain, *chain.parameters(), &[0, 1, 2], &[]);
    let handover = fixture::handover(&chain, fixture::header(&chain, Some(&real), 3), terms, 0);
    let finality = fixture::feed_block(&chain, std::slice::from_ref(&forged)).finality;
    let receipt = Receipt::new(paid, 0, Vec::new(), finality.into());
    let liar = serve(move |path, stream| {
        let body = match path.split(['/', '?']).nth(2).unwrap() {
            "handovers" => json!({ "handovers": Vec::from_iter(path.ends_with("=0").then_some(&handover)) }),
            "headers" if path.starts_with("/v1/headers/2?") => json!({ "headers": [&forged] }),
            "headers" => {
                // Its word for the forged block comes first.
                std::thread::sleep(Duration::from_millis(500));
                json!({ "headers": [&handover.finality.header] })
            }
            _ => json!({ "id": paid.id(), "status": "finalized", "receipt": receipt }),
        };
        say(&stream, &body.to_string());
    });
    (paid, Nodes::new(&[&liar, &liar], &forgetful(chain)).unwrap())
}

#[tokio::test]
async fn b1110_nodes_that_all_vouch_for_a_block_of_retired_keys_settle_no_lasting_transfer() {
    let (paid, nodes) = forged_receipt(0, Slot(u32::MAX));
    let answer = nodes.home().transfer(paid.id(), Duration::ZERO).await;
    assert!(matches!(answer, Err(Error::Proof(_))), "{answer:?}");
}

#[tokio::test]
async fn retired_keys_cannot_say_that_an_order_was_paid_in_their_own_time() {
    let (paid, nodes) = forged_receipt(tessel_protocol::Serial::Order(7).nonce().unwrap(), Slot(9));
    let sent = Wallet::dev(0).sign(Transfer { last_valid_slot: Slot(50_000), ..paid });
    let answers = (nodes.home().order(paid.from, 7).await, nodes.home().submit(&sent, Duration::ZERO).await);
    assert!(matches!(answers, (Err(Error::Proof(_)), Err(Error::Proof(_)))), "{answers:?}");
}

#[tokio::test]
async fn b1065_a_balance_by_keys_that_have_left_counts_only_in_the_block_that_closed_their_epoch() {
    let (chain, account) = (chain(), Account { address: Wallet::dev(0).address(), balance: 5, nonce: 0 });
    let state = StateSummary { root: account.leaf(), accounts: 1, burned: 0 };
    let header = Header { state, ..fixture::header(&chain, None, 1) };
    let terms = fixture::terms(&chain, *chain.parameters(), &[0, 1, 2], &[]);
    let handover = fixture::handover(&chain, fixture::header(&chain, Some(&header), 2), terms, 0);
    let earlier = fixture::feed_block(&chain, &[header]).finality;
    for (finality, counts) in [(handover.finality.clone(), true), (earlier, false)] {
        let (proof, handover) = (AccountProof::new(account, 0, Vec::new(), finality), handover.clone());
        let url = serve(move |path, stream| {
            let handovers = json!({ "handovers": Vec::from_iter(path.ends_with("=0").then_some(&handover)) });
            say(&stream, &if path.contains("handovers") { handovers } else { json!(proof) }.to_string());
        });
        let client = Nodes::new(&[&url], &forgetful(Arc::clone(&chain))).unwrap().home().clone();
        client.chain_in(1).await.unwrap();
        assert_eq!(client.account_proof(account.address).await.is_ok(), counts);
    }
}
