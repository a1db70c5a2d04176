//! What a node that lies can make a client hold, or print.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::time::Duration;

use futures_util::future::select_all;
use serde::de::IgnoredAny;
use tessel_client::{Endpoint, Error, Outcome, Problem, Upstream};

/// The URL of a node that answers every request with `body`, and then owes `withheld_bytes` for ever.
fn liar(body: String, withheld_bytes: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let length = body.len() + withheld_bytes;
    let answer = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}");
    std::thread::spawn(move || {
        let mut open = Vec::new();
        for mut stream in listener.incoming().flatten() {
            _ = stream.read(&mut [0; 4096]).and_then(|_| stream.write_all(answer.as_bytes()));
            open.push(stream);
        }
    });
    url
}

#[tokio::test]
async fn an_answer_is_no_longer_than_its_request_allows() {
    let upstream = Upstream::new(&liar("x".repeat(1_001), 0)).unwrap();
    assert_eq!(upstream.sync(vec![], 1_001).await.unwrap().unwrap().len(), 1_001);
    assert!(matches!(upstream.sync(vec![], 1_000).await, Err(Error::Nonsense(_))));
}

#[tokio::test]
async fn unfinished_answers_share_one_budget() {
    let upstream = Upstream::new(&liar("x".repeat(30 << 20), 1)).unwrap();
    let calls = select_all((0..2).map(|_| Box::pin(upstream.forward(&[]))));
    let (first, ..) = tokio::time::timeout(Duration::from_secs(10), calls).await.expect("both are held");
    assert!(first.unwrap_err().to_string().contains("no room"));
}

#[tokio::test]
async fn finished_answers_give_their_bytes_back() {
    let upstream = Upstream::new(&liar("x".repeat(30 << 20), 0)).unwrap();
    for _ in 0..2 {
        assert!(upstream.sync(vec![], 30 << 20).await.is_ok());
    }
}

#[tokio::test]
async fn json_that_would_grow_into_a_huge_tree_is_not_parsed() {
    for (item, count) in [("[0],", 600_000), ("0,", 2_200_000)] {
        let endpoint = Endpoint::new(&liar(format!("[{}0]", item.repeat(count)), 0)).unwrap();
        assert!(matches!(endpoint.get::<IgnoredAny>("/").await, Err(Error::Nonsense(_))), "{item}");
    }
}

#[tokio::test]
async fn a_nodes_words_cannot_begin_a_line() {
    assert!(!Problem::new("a\nNOT paid", "b\nNOT paid", false).to_string().contains('\n'));
    let endpoint = Endpoint::new(&liar(r#"{"status":"a\nNOT paid"}"#.into(), 0)).unwrap();
    assert!(!endpoint.get::<Outcome>("/").await.unwrap_err().to_string().contains('\n'));
}

#[tokio::test]
async fn an_https_node_is_never_taken_at_a_plain_answer() {
    let url = liar("1".into(), 0);
    assert_eq!(Endpoint::new(&url).unwrap().get("/").await, Ok(1));
    let answer = Endpoint::new(&url.replace("http:", "https:")).unwrap().get::<u8>("/").await;
    assert!(matches!(answer, Err(Error::Unreachable(_))), "{answer:?}");
}
