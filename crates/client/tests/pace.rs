//! A feed that is far behind, and nodes that serve true blocks slowly.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{thread, time::Duration};

use tessel_client::{FeedUpdate, Nodes, Verifier};
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Chain, Cursor, Genesis};

const BLOCKS: u32 = 60;
const SLOT: Duration = Duration::from_millis(100);

/// A node that writes a line of the feed after each `gap`, and how many it has written.
fn node(lines: Vec<String>, gap: Duration) -> (String, Arc<AtomicUsize>) {
    let (listener, written) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicUsize::new(0)));
    let made = (format!("http://{}", listener.local_addr().unwrap()), Arc::clone(&written));
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let head = BufReader::new(&stream).lines().map_while(Result::ok);
            let head: String = head.take_while(|line| !line.is_empty()).collect();
            let Some((_, rest)) = head.split_once("/v1/feed/stream?after=") else { continue };
            let after: usize = rest.split(' ').next().unwrap().parse().unwrap();
            _ = stream.write_all(b"HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n");
            for _ in lines[after..].iter().take_while(|line| stream.write_all(line.as_bytes()).is_ok()) {
                written.fetch_add(1, Relaxed);
                thread::sleep(gap);
            }
        }
    });
    made
}

#[tokio::test]
async fn a_feed_leaves_a_node_that_doles_out_old_blocks() {
    let genesis = Genesis { slot_ms: SLOT.as_millis() as u32, ..fixture::genesis(1) };
    let chain = Arc::new(Chain::with_scheme(genesis, Box::new(Credulous)).unwrap());
    let line = |header| {
        let block = fixture::feed_block(&chain, &[header]).into();
        serde_json::to_string(&FeedUpdate::Block { block }).unwrap() + "\n"
    };
    let lines: Vec<_> = fixture::branch(&chain, 1..=BLOCKS).into_iter().map(line).collect();
    // One block in a slot is soon enough never to try the feed's patience.
    let ((slow, doled), (fast, _)) = (node(lines.clone(), SLOT), node(lines, Duration::ZERO));
    let nodes = Nodes::new(&[slow, fast], &Verifier::new(Arc::clone(&chain))).unwrap();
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
    let mut feed =
        Nodes::new(&urls, &Verifier::new(Arc::clone(&chain))).unwrap().feed(Cursor::genesis(&chain));
    let error = feed.next().await.unwrap_err().to_string();
    assert!(error.contains("it does not answer"), "{error}");
}
