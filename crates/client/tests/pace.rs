//! A feed, and nodes that serve true blocks or evidence slowly.

mod serving;

use std::io::Write;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use tessel_client::{Error, FeedUpdate, Nodes, Problem};
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Chain, Cursor, Evidence, FeedBlock, Genesis, Time};

use serving::{forgetful, say, serve};

const BLOCKS: u32 = 60;
const SLOT: Duration = Duration::from_millis(100);

/// A node that writes a line of the feed after each `gap`, and how many it has written.
fn node(lines: Vec<String>, gap: Duration) -> (String, Arc<AtomicUsize>) {
    let written = Arc::new(AtomicUsize::new(0));
    let count = Arc::clone(&written);
    let url = serve(move |path, mut stream| {
        let Some(after) = path.strip_prefix("/v1/feed/stream?after=") else { return };
        say(&stream, "");
        let due = lines[after.parse().unwrap()..].iter();
        for _ in due.take_while(|line| stream.write_all(line.as_bytes()).is_ok()) {
            count.fetch_add(1, Relaxed);
            thread::sleep(gap);
        }
    });
    (url, written)
}

fn quick_chain() -> Arc<Chain> {
    quick_chain_from(Time(0))
}

fn quick_chain_from(start: Time) -> Arc<Chain> {
    let genesis = Genesis { start, slot_ms: SLOT.as_millis() as u32, ..fixture::genesis(1) };
    Arc::new(Chain::with_scheme(genesis, Box::new(Credulous)).unwrap())
}

fn blocks(chain: &Chain, rounds: impl IntoIterator<Item = u32>) -> Vec<FeedBlock> {
    fixture::branch(chain, rounds).into_iter().map(|header| fixture::feed_block(chain, &[header])).collect()
}

fn line(block: FeedBlock) -> String {
    serde_json::to_string(&FeedUpdate::Block { block: block.into() }).unwrap() + "\n"
}

#[tokio::test]
async fn a_feed_leaves_a_node_that_doles_out_old_blocks() {
    leaves_a_node_that_doles_out(quick_chain()).await;
}

#[tokio::test]
async fn b98_a_feed_leaves_a_node_that_doles_out_blocks_from_its_clocks_future() {
    let tomorrow = UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(86_400);
    leaves_a_node_that_doles_out(quick_chain_from(Time(tomorrow.as_millis() as u64))).await;
}

async fn leaves_a_node_that_doles_out(chain: Arc<Chain>) {
    let lines: Vec<_> = blocks(&chain, 1..=BLOCKS).into_iter().map(line).collect();
    // One block in a slot is soon enough never to try the feed's patience.
    let ((slow, doled), (fast, _)) = (node(lines.clone(), SLOT), node(lines, Duration::ZERO));
    let nodes = Nodes::new(&[slow, fast], &forgetful(Arc::clone(&chain))).unwrap();
    let mut feed = nodes.feed(Cursor::genesis(&chain));
    for _ in 0..10 * BLOCKS {
        if feed.cursor().height.0 < BLOCKS {
            _ = feed.next().await;
        }
    }
    assert_eq!(feed.cursor().height.0, BLOCKS);
    assert!(doled.load(Relaxed) < BLOCKS as usize / 2, "{doled:?}");
}

#[tokio::test]
async fn a_node_that_opens_no_stream_is_left_sooner_than_one_with_no_block() {
    let hung = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = hung.each_ref().map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    let chain = Arc::new(Chain::new(Genesis { slot_ms: 2_000, ..fixture::genesis(1) }).unwrap());
    let mut feed = Nodes::new(&urls, &forgetful(Arc::clone(&chain))).unwrap().feed(Cursor::genesis(&chain));
    let error = feed.next().await.unwrap_err().to_string();
    assert!(error.contains("it does not answer"), "{error}");
}

/// B33. The evidence takes longer to come than a feed waits for it before it opens a stream.
#[tokio::test]
async fn a_node_that_keeps_hanging_up_cannot_hide_a_fork_that_a_slow_node_proves() {
    let chain = quick_chain();
    let (ours, theirs) = (blocks(&chain, [1, 2]), blocks(&chain, [2]));
    let held: Vec<_> = ours[1].certificates().collect();
    let evidence = Evidence::between(&held, theirs[0].certificates(), &chain).unwrap();
    let evidence = serde_json::to_string(&evidence).unwrap();
    let slow = serve(move |path, stream| {
        if path == "/v1/evidence" {
            thread::sleep(15 * SLOT);
            say(&stream, &evidence);
        }
    });
    let (liar, _) = node(theirs.into_iter().map(line).collect(), Duration::ZERO);
    let nodes = Nodes::new(&[liar, slow], &forgetful(Arc::clone(&chain))).unwrap();
    let mut feed = nodes.feed(Cursor::genesis(&chain));
    for _ in 0..40 {
        if let Err(Error::Forked(_)) = feed.next().await {
            return;
        }
    }
    panic!("the feed never heard the evidence");
}

/// Its slots are so long that the feed asks nothing in the background.
fn slow_chain() -> Arc<Chain> {
    let genesis = Genesis { slot_ms: 60_000, ..fixture::genesis(1) };
    Arc::new(Chain::with_scheme(genesis, Box::new(Credulous)).unwrap())
}

#[tokio::test]
async fn b260_no_block_is_yielded_that_was_served_after_another_node_had_proof_of_a_fork() {
    let chain = slow_chain();
    let (ours, theirs) = (blocks(&chain, [1, 2]), blocks(&chain, [2, 3]));
    let held: Vec<_> = ours[1].certificates().collect();
    let evidence = Evidence::between(&held, theirs[0].certificates(), &chain).unwrap();
    let (evidence, knows) = (serde_json::to_string(&evidence).unwrap(), Arc::new(AtomicBool::new(false)));
    let (its_knowledge, second_block) = (Arc::clone(&knows), Arc::new(Barrier::new(2)));
    let witness =
        serve(move |_, stream| say(&stream, if its_knowledge.load(Relaxed) { &evidence } else { "" }));
    let (lines, its_cue) = (Vec::from_iter(theirs.into_iter().map(line)), Arc::clone(&second_block));
    let forked = serve(move |path, mut stream| {
        if path.starts_with("/v1/feed") {
            say(&stream, &lines[0]);
            its_cue.wait();
            _ = stream.write_all(lines[1].as_bytes());
        }
    });
    let nodes = Nodes::new(&[forked, witness], &forgetful(Arc::clone(&chain))).unwrap();
    let mut feed = nodes.feed(Cursor::genesis(&chain));
    feed.next().await.unwrap();
    knows.store(true, Relaxed);
    second_block.wait();
    assert!(matches!(feed.next().await, Err(Error::Forked(_))));
    assert_eq!(feed.cursor().height.0, 1);
}

#[tokio::test]
async fn a_feed_that_catches_up_asks_for_evidence_once_for_many_blocks() {
    let (chain, questions) = (slow_chain(), Arc::new(AtomicUsize::new(0)));
    let (lines, count) =
        (String::from_iter(blocks(&chain, 1..=BLOCKS).into_iter().map(line)), Arc::clone(&questions));
    let witness = serve(move |_, stream| {
        count.fetch_add(1, Relaxed);
        thread::sleep(SLOT);
        say(&stream, "");
    });
    let urls = [serve(move |_, stream| say(&stream, &lines)), witness];
    let mut feed = Nodes::new(&urls, &forgetful(Arc::clone(&chain))).unwrap().feed(Cursor::genesis(&chain));
    for _ in 0..BLOCKS {
        feed.next().await.unwrap();
    }
    assert!(questions.load(Relaxed) < BLOCKS as usize / 2, "{questions:?}");
}

/// B33. A search takes dozens of requests, and each alone may last half a minute.
#[tokio::test]
async fn a_node_that_drips_its_blocks_loses_its_turn_in_the_search_for_culprits() {
    let chain = quick_chain();
    let (ours, theirs) = (blocks(&chain, [1, 2]), blocks(&chain, [3, 4, 5]));
    let glimpse = line(theirs[2].clone());
    let liar = serve(move |path, mut stream| {
        say(&stream, if path.starts_with("/v1/feed") { &glimpse } else { "" });
        while path.starts_with("/v1/blocks") && stream.write_all(b" ").is_ok() {
            thread::sleep(SLOT);
        }
    });
    let cursor = ours[1].verify(&chain, &Cursor::before(&chain, &ours[1].finality.header)).unwrap();
    let nodes = Nodes::new(&[liar, serve(|_, _| {})], &forgetful(Arc::clone(&chain))).unwrap();
    let mut feed = nodes.feed(cursor);
    // On a busy machine, the stream may not open in time at first.
    for _ in 0..10 {
        if feed.next().await.unwrap_err().to_string().contains("too slow to show who forked") {
            return;
        }
    }
    panic!("the search had no deadline of its own");
}

#[tokio::test]
async fn b182_a_feed_that_cannot_go_on_says_why() {
    let chain = quick_chain();
    let update = |update| serde_json::to_string(&update).unwrap() + "\n";
    let feed = |url| {
        let nodes = Nodes::new(&[url], &forgetful(Arc::clone(&chain))).unwrap();
        nodes.feed(Cursor::genesis(&chain)).stalled_after(Duration::ZERO)
    };
    let problem = Problem::new("history_unavailable", "ask an archive", true);
    let pruned = node(vec![update(FeedUpdate::Closed { problem: problem.clone() })], Duration::ZERO).0;
    assert_eq!(feed(pruned).next().await, Err(Error::Node(problem)));

    // It is alive, and has no block. The reason comes from its status, which here is a refusal.
    let (problem, heartbeat) = (Problem::new("busy", "later", true), update(FeedUpdate::Heartbeat));
    let refusal = serde_json::to_string(&problem).unwrap();
    let idle = serve(move |path, mut stream| match path {
        "/v1/status" => _ = write!(stream, "HTTP/1.1 503 No\r\nconnection: close\r\n\r\n{refusal}"),
        "/v1/evidence" => {}
        _ => {
            say(&stream, "");
            while stream.write_all(heartbeat.as_bytes()).is_ok() {
                thread::sleep(SLOT);
            }
        }
    });
    let stopped = tokio::time::timeout(Duration::from_secs(60), feed(idle).next()).await;
    assert!(matches!(&stopped, Ok(Err(Error::Stalled { why, .. })) if why.contains("later")), "{stopped:?}");
}

#[tokio::test]
async fn b789_calls_that_are_dropped_still_get_past_a_hung_node() {
    let (chain, hung) = (quick_chain(), TcpListener::bind("127.0.0.1:0").unwrap());
    let lines = blocks(&chain, 1..=BLOCKS).into_iter().map(line).collect();
    let urls = [node(lines, Duration::ZERO).0, format!("http://{}", hung.local_addr().unwrap())];
    let mut feed = Nodes::new(&urls, &forgetful(Arc::clone(&chain))).unwrap().feed(Cursor::genesis(&chain));
    for _ in 0..300 {
        if let Ok(Ok(_)) = tokio::time::timeout(2 * SLOT, feed.next()).await {
            return;
        }
    }
    panic!("no block came");
}

#[tokio::test]
async fn b789_a_feed_with_several_nodes_says_that_the_chain_has_stalled() {
    let (chain, heartbeat) = (quick_chain(), serde_json::to_string(&FeedUpdate::Heartbeat).unwrap() + "\n");
    let urls = [(); 2].map(|()| node(vec![heartbeat.clone(); 1_000], SLOT).0);
    let nodes = Nodes::new(&urls, &forgetful(Arc::clone(&chain))).unwrap();
    let mut feed = nodes.feed(Cursor::genesis(&chain)).stalled_after(15 * SLOT);
    for _ in 0..20 {
        if let Err(Error::Stalled { .. }) = feed.next().await {
            return;
        }
    }
    panic!("it only blames its nodes");
}
