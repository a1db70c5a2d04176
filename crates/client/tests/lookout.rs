//! A feed of one branch of a fork, whose other node holds the proof and is bad at showing it.

mod serving;

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::thread::sleep;
use std::time::Duration;

use serde_json::json;
use tessel_client::{Error, Feed, FeedUpdate, Nodes, Problem};
use tessel_protocol::{Cursor, Evidence, Offence, fixture};

use serving::{forgetful, say, serve};

fn proof() -> String {
    let chain = fixture::credulous_chain(4);
    let [first, second] = [0, 1].map(|branch| fixture::quorum(&chain, fixture::finalize(1, branch)));
    json!(Evidence::of(Offence::votes(first, second), &chain)).to_string()
}

fn refuse(mut stream: &TcpStream, code: &str) {
    _ = write!(stream, "HTTP/1.1 400 No\r\nconnection: close\r\n\r\n{}", json!(Problem::new(code, "", true)));
}

/// The first block comes at once, and the second on the cue that is returned.
fn feed_with(witness: String) -> (Feed, Arc<Barrier>) {
    let (chain, cue) = (fixture::credulous_chain(4), Arc::new(Barrier::new(2)));
    let blocks = fixture::branch(&chain, [1, 2]).into_iter().map(|it| fixture::feed_block(&chain, &[it]));
    let lines =
        Vec::from_iter(blocks.map(|it| format!("{}\n", json!(FeedUpdate::Block { block: it.into() }))));
    let its_cue = Arc::clone(&cue);
    let forked = serve(move |path, mut stream| {
        if path.starts_with("/v1/feed") {
            say(&stream, &lines[0]);
            its_cue.wait();
            _ = stream.write_all(lines[1].as_bytes());
        } else {
            refuse(&stream, "not_found");
        }
    });
    let cursor = Cursor::genesis(&chain);
    (Nodes::new(&[forked, witness], &forgetful(chain)).unwrap().feed(cursor), cue)
}

#[tokio::test]
async fn b650_no_block_comes_while_a_node_is_busy_writing_its_proof() {
    let asked = Arc::new(AtomicUsize::new(0));
    let witness = serve(move |_, stream| match asked.fetch_add(1, SeqCst) {
        ..4 => refuse(&stream, "busy"),
        _ => say(&stream, &proof()),
    });
    assert!(matches!(feed_with(witness).0.next().await, Err(Error::Forked(_))));
}

#[tokio::test]
async fn b650_no_block_comes_while_a_proved_fork_may_be_live() {
    let witness = serve(|path, stream| match path {
        "/v1/evidence" => say(&stream, &proof()),
        _ => refuse(&stream, "rate_limited"),
    });
    assert!(matches!(feed_with(witness).0.next().await, Err(Error::Undecided(_))));
}

#[tokio::test]
async fn a_node_that_can_never_be_read_is_named_and_stops_no_feed() {
    let witness = serve(|_, stream| say(&stream, "{"));
    let (mut feed, _cue) = feed_with(witness.clone());
    feed.next().await.unwrap();
    assert!(matches!(&feed.unheard()[..], [(url, Error::Nonsense(_))] if *url == witness));
}

#[tokio::test]
async fn b2003_a_node_that_knows_of_no_fork_and_does_not_show_its_branch_is_named() {
    let witness =
        serve(|path, stream| refuse(&stream, if path == "/v1/evidence" { "not_found" } else { "internal" }));
    let (mut feed, _cue) = feed_with(witness.clone());
    feed.next().await.unwrap();
    assert!(
        matches!(&feed.unheard()[..], [(url, Error::Node(it))] if *url == witness && &*it.code == "internal")
    );
}

#[tokio::test]
async fn b2121_a_reader_that_rests_during_a_question_still_waits_for_its_answer() {
    let (asked, rested) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
    let (its_question, its_cue) = (Arc::clone(&asked), Arc::clone(&rested));
    let (mut feed, cue) = feed_with(serve(move |path, stream| {
        if path != "/v1/evidence" || !its_question.load(SeqCst) {
            return refuse(&stream, "not_found");
        }
        while !its_cue.load(SeqCst) {
            sleep(Duration::from_millis(10));
        }
        sleep(Duration::from_millis(300));
        say(&stream, &proof());
    }));
    feed.next().await.unwrap();
    asked.store(true, SeqCst);
    cue.wait();
    assert!(tokio::time::timeout(Duration::from_millis(500), feed.next()).await.is_err());
    // For longer than a turn, which is a slot.
    tokio::time::sleep(Duration::from_secs(5)).await;
    rested.store(true, SeqCst);
    assert!(matches!(feed.next().await, Err(Error::Forked(_))));
}

#[tokio::test]
async fn b780_a_block_waits_for_a_node_that_is_always_slow() {
    let knows = Arc::new(AtomicBool::new(false));
    let its_knowledge = Arc::clone(&knows);
    let (mut feed, cue) = feed_with(serve(move |path, stream| {
        sleep(Duration::from_millis(if path == "/v1/evidence" { 600 } else { 0 }));
        if its_knowledge.load(SeqCst) { say(&stream, &proof()) } else { refuse(&stream, "not_found") }
    }));
    feed.next().await.unwrap();
    knows.store(true, SeqCst);
    cue.wait();
    assert!(matches!(feed.next().await, Err(Error::Forked(_))));
}

#[tokio::test]
#[should_panic(expected = "a block came after a listed node had the proof")]
async fn known_b780_the_proof_of_a_node_that_lets_its_turn_pass_comes_late() {
    let (mut feed, _cue) = feed_with(serve(|_, stream| {
        sleep(Duration::from_secs(120));
        say(&stream, &proof());
    }));
    assert!(feed.next().await.is_err(), "a block came after a listed node had the proof");
}
