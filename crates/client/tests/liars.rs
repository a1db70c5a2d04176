//! What a node that lies can make a client hold, or print.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::select_all;
use serde::de::IgnoredAny;
use tessel_client::{Batch, Endpoint, Error, Nodes, Outcome, Problem, Upstream, Verifier};
use tessel_protocol::{AccountProof, Chain, FailureProof, Wallet};

/// The URL of a node that answers every request with `body`, and then owes `withheld_bytes` for ever.
fn liar(body: String, withheld_bytes: usize) -> String {
    node(move |_| (200, body.clone()), withheld_bytes)
}

/// The same, with a status and a body that depend on the start of the request.
fn node(answer: impl Fn(&[u8]) -> (u16, String) + Send + 'static, withheld_bytes: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let mut open = Vec::new();
        for mut stream in listener.incoming().flatten() {
            let mut request = [0; 4096];
            _ = stream.read(&mut request).and_then(|_| {
                let (status, body) = answer(&request);
                let length = body.len() + withheld_bytes;
                let head =
                    format!("HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n");
                stream.write_all((head + &body).as_bytes())
            });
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
    for (item, count) in [("[0],", 600_000), ("0,", 2_200_000), ("[0],", 100_000), ("0,", 400_000)] {
        let endpoint = Endpoint::new(&liar(format!("[{}0]", item.repeat(count)), 0)).unwrap();
        assert!(matches!(endpoint.get::<IgnoredAny>("/").await, Err(Error::Nonsense(_))), "{item}");
    }
}

/// B34. Serde's error would quote it, at six bytes for each: an upstream made a follower take 690 MB.
#[tokio::test]
async fn a_long_string_is_not_parsed_and_a_nodes_words_are_cut_short() {
    let misplaced = |bytes| format!(r#"{{"transfers":"{}"}}"#, "\x7f".repeat(bytes));
    for (bytes, reason) in [(1 << 20, "a string of over"), (60_000, "invalid type")] {
        let url = liar(misplaced(bytes), 0);
        let forwarded = Upstream::new(&url).unwrap().forward(&[]).await.map(drop);
        let read = Endpoint::new(&url).unwrap().get::<Batch>("/").await.map(drop);
        for said in [forwarded, read].map(|result| result.unwrap_err().to_string()) {
            assert!(said.contains(reason) && said.len() < 2_000, "{} bytes: {said:.200}", said.len());
        }
    }
    let url = node(
        move |_| (400, format!(r#"{{"code":"","message":"{}","retry":false}}"#, "x".repeat(1 << 20))),
        0,
    );
    assert!(matches!(Endpoint::new(&url).unwrap().status().await, Err(Error::Unreachable(_))));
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

/// A chain, and its proof that a transfer was replaced.
fn replaced() -> (Chain, FailureProof, String) {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap();
    let chain = Chain::new(serde_json::from_value(vectors["genesis"].clone()).unwrap()).unwrap();
    let pinned = vectors["proofs"].as_array().unwrap().iter().find(|vector| vector["about"] == "replaced");
    let text = pinned.unwrap()["proof"].to_string();
    let proof: FailureProof = serde_json::from_str(&text).unwrap();
    (chain, proof, text)
}

#[tokio::test]
async fn b1322_a_failure_proof_is_asked_for_again_if_the_request_reached_a_node_that_lags() {
    let ((chain, proof, text), asked) = (replaced(), AtomicU32::new(0));
    let problem = |code, retry| serde_json::json!(Problem::new(code, "", retry));
    let mut refusal = problem("nonce_used", false);
    (refusal["status"], refusal["id"]) = ("refused".into(), proof.transfer.id().to_string().into());
    let answer = move |request: &[u8]| match request.starts_with(b"POST /v1/failures") {
        true if asked.fetch_add(1, Relaxed) > 0 => (200, text.clone()),
        true => (409, problem("undecided", true).to_string()),
        false => (409, refusal.to_string()),
    };
    let nodes = Nodes::new(&[node(answer, 0)], &Verifier::new(Arc::new(chain))).unwrap();
    let deadline = Instant::now() + Duration::from_secs(600);
    let settlement = nodes.send(&Wallet::dev(0).sign(proof.transfer), deadline).await.unwrap();
    assert_eq!(settlement.failure, Some(proof));
}

#[tokio::test]
async fn a_node_that_lacks_old_blocks_is_asked_to_prove_that_a_transfer_was_replaced() {
    let (chain, proof, text) = replaced();
    let refusal = serde_json::to_string(&Problem::new("history_unavailable", "", true)).unwrap();
    let answer = move |request: &[u8]| match request.starts_with(b"POST /v1/failures") {
        true => (200, text.clone()),
        false => (410, refusal.clone()),
    };
    let nodes = Nodes::new(&[node(answer, 0)], &Verifier::new(Arc::new(chain))).unwrap();
    // The first answer counts, however late it comes.
    let settlement = nodes.send(&Wallet::dev(0).sign(proof.transfer), Instant::now()).await.unwrap();
    assert_eq!(settlement.failure, Some(proof));
}

/// B124. A transfer that is dated by the clock alone has expired already, if the chain is ahead.
#[tokio::test]
async fn a_node_that_is_starting_is_asked_again_what_slot_it_is() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap();
    let chain = Chain::new(serde_json::from_value(vectors["genesis"].clone()).unwrap()).unwrap();
    let pinned = vectors["proofs"]
        .as_array()
        .unwrap()
        .iter()
        .find(|it| it["kind"] == "balance" && it["valid"] == true);
    let text = pinned.unwrap()["proof"].to_string();
    let proof: AccountProof = serde_json::from_str(&text).unwrap();
    let slot = chain.slot_of(proof.finality.header.beat);
    let (not_yet, asked) =
        (serde_json::to_string(&Problem::new("starting", "", true)).unwrap(), AtomicU32::new(0));
    let answer = move |_: &[u8]| {
        if asked.fetch_add(1, Relaxed) < 2 { (503, not_yet.clone()) } else { (200, text.clone()) }
    };
    let verifier = Verifier::new(Arc::new(chain));
    let nodes = Nodes::new(&[node(answer, 0)], &verifier).unwrap();
    let deadline = Instant::now() + Duration::from_secs(600);
    assert_eq!(nodes.proved_slot(proof.account.address, deadline).await, Some(slot));

    // One that is down is waited for too, and one that is frozen no longer than that.
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    for url in ["http://127.0.0.1:1".to_owned(), format!("http://{}", frozen.local_addr().unwrap())] {
        let (nodes, began) = (Nodes::new(&[url], &verifier).unwrap(), Instant::now());
        assert_eq!(nodes.proved_slot(proof.account.address, began + Duration::from_secs(2)).await, None);
        assert!((500..25_000).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
    }
}

fn nodes_at(url: String) -> Nodes {
    Nodes::new(&[url], &Verifier::new(tessel_protocol::fixture::credulous_chain(4))).unwrap()
}

#[tokio::test]
async fn b623_a_node_that_lacks_a_handover_is_behind_and_no_liar() {
    let error = nodes_at(liar(r#"{"handovers":[]}"#.into(), 0)).home().chain_in(1).await.unwrap_err();
    assert!(error.is_passing(), "{error}");
}

#[tokio::test]
async fn b626_calls_to_a_frozen_node_end_soon_after_their_common_deadline() {
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let (nodes, deadline) = (nodes_at(format!("http://{}", frozen.local_addr().unwrap())), Instant::now());
    for _ in 0..6 {
        assert!(nodes.ask(deadline, |client| client.endpoint().status()).await.is_err());
        assert!(deadline.elapsed() < Duration::from_secs(20));
    }
}

#[tokio::test]
async fn b783_a_question_outlasts_one_failure_of_a_proxy() {
    let asked = AtomicU32::new(0);
    let answer =
        move |_: &[u8]| if asked.fetch_add(1, Relaxed) == 0 { (502, "".into()) } else { (200, "7".into()) };
    let (nodes, deadline) = (nodes_at(node(answer, 0)), Instant::now() + Duration::from_secs(600));
    assert_eq!(nodes.ask(deadline, |client| client.endpoint().get("/")).await, Ok(7));
}
