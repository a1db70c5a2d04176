//! A wallet with several nodes, of which the first are frozen, idle or lying.

use std::sync::Arc;
use std::time::Instant;

use axum::http::{StatusCode, Uri};
use parking_lot::Mutex;
use tessel_client::{Client, Nodes, Patience, Utc};
use tessel_protocol::{Genesis, SignedTransfer, Time, fixture};

use crate::*;

/// A node that says `answer`, if there is one, to a request that does not wait. It never answers any other.
/// Returns its URL, and when each request came.
async fn useless(answer: Option<Value>) -> (String, Arc<Mutex<Vec<Instant>>>) {
    let requests = Arc::new(Mutex::new(Vec::new()));
    let noted = Arc::clone(&requests);
    let router = axum::Router::new().fallback(async move |uri: Uri| {
        noted.lock().push(Instant::now());
        match answer.filter(|_| uri.query().is_some_and(|it| it.starts_with("wait_ms=0"))) {
            Some(answer) => answer.to_string(),
            None => std::future::pending().await,
        }
    });
    (liars::serve(router).await, requests)
}

/// No key can have left its chain yet, so a client need not ask every node for handovers.
fn young_stage() -> Stage {
    Stage::of(Genesis { start: Utc::now().0, ..fixture::genesis(4) }, Limits::default())
}

fn saying(signed: &SignedTransfer, mut outcome: Value) -> Option<Value> {
    outcome["id"] = signed.transfer.id().to_string().into();
    Some(outcome)
}

/// Sends a transfer, and has it finalized once the real node holds it and `ready` is done.
async fn pay(
    stage: &Stage,
    nodes: &Nodes,
    signed: SignedTransfer,
    ready: impl Future<Output = ()>,
) -> String {
    let finalize = async {
        until(async || stage.core().pending() == 1).await;
        ready.await;
        stage.core().finalize();
    };
    let (sent, ()) = tokio::join!(nodes.send(&signed, Instant::now() + LONG), finalize);
    word(sent.map(|settlement| settlement.outcome))
}

#[test]
fn useless_nodes_delay_one_payment_and_are_then_left_alone() {
    let requests = (0..20).find_map(|_| requests_to_useless_nodes());
    assert_eq!(requests.expect("the payments were never in time"), [1, 2, 1]);
}

/// What each gets during three payments. `None` if the real node was so slow that a client is right to leave it.
fn requests_to_useless_nodes() -> Option<[usize; 3]> {
    let stage = young_stage();
    let first = stage.payment(0, 0);
    let patience = Duration::from_millis(Patience::of(&stage.chain).hurried_ms());
    stage.run(async {
        let refusal = serde_json::json!({ "status": "refused", "code": "no", "message": "", "retry": false });
        let frozen = useless(None).await;
        let idle = useless(saying(&first, serde_json::json!({ "status": "pending" }))).await;
        let liar = useless(saying(&first, refusal)).await;
        let nodes = Nodes::new(&[&frozen.0, &idle.0, &liar.0, &stage.url], stage.client.verifier()).unwrap();
        for nonce in 0..3 {
            let began = Instant::now();
            assert_eq!(pay(&stage, &nodes, stage.payment(0, nonce), async {}).await, "finalized");
            // In the first payment, the real node's turn comes after the liar's.
            let from = began.max(liar.1.lock()[0]);
            let is_early = |at: &Instant| *at > from && *at < from + patience - Duration::from_millis(5);
            let has_left = [&frozen, &idle, &liar].iter().any(|node| node.1.lock().iter().any(is_early));
            assert!(nonce == 0 || !has_left, "it left the real node too soon");
            if from.elapsed() >= patience {
                return None;
            }
        }
        Some([frozen, idle, liar].map(|(_, requests)| requests.lock().len()))
    })
}

#[test]
fn b390_a_first_payment_on_an_old_chain_waits_for_every_nodes_handovers() {
    let stage = stage();
    stage.run(async {
        let (frozen, requests) = useless(None).await;
        let nodes = Nodes::new(&[&stage.url, &frozen], stage.client.verifier()).unwrap();
        let paid = stage.payment(0, 0);
        stage.core().receive(paid);
        stage.core().finalize();
        for _ in 0..3 {
            assert_eq!(word(nodes.home().submit(&paid, NOW).await), "finalized");
        }
        assert_eq!(requests.lock().len(), 1);
    });
}

#[test]
fn a_slow_node_is_still_heard_after_a_second_has_been_called() {
    let stage = stage();
    stage.run(async {
        let (frozen, requests) = useless(None).await;
        let nodes = Nodes::new(&[&stage.url, &frozen], stage.client.verifier()).unwrap();
        let called = until(async || requests.lock().len() == 1);
        assert_eq!(pay(&stage, &nodes, stage.payment(0, 0), called).await, "finalized");
    });
}

#[test]
fn a_frozen_node_holds_up_neither_a_refusal_nor_a_proof_of_failure() {
    let stage = stage();
    stage.core().receive(stage.payment(0, 0));
    stage.core().finalize();
    stage.run(async {
        let nodes = Nodes::new(&[&useless(None).await.0, &stage.url], stage.client.verifier()).unwrap();
        let never = Instant::now() + 60 * LONG;
        let replaced = stage.transfer(0, 0, |transfer| transfer.amount = 6);
        assert!(nodes.send(&replaced, never).await.unwrap().failure.is_some());
        let overdraft = stage.transfer(1, 0, |transfer| transfer.amount = u64::MAX / 2);
        assert_eq!(word(nodes.send(&overdraft, never).await.map(|it| it.outcome)), "insufficient_funds");
    });
}

#[test]
fn b622_a_first_node_that_is_behind_is_left_for_one_that_is_not() {
    let (stale, stage) = (stage(), stage());
    stale.core().finalize();
    (0..5).for_each(|_| _ = stage.core().finalize());
    stage.run(async {
        let (payer, deadline) = (stage.payment(0, 0).transfer.from, Instant::now() + LONG);
        let nodes = Nodes::new(&[&stale.url, &stage.url], stage.client.verifier()).unwrap();
        nodes.next_nonce(payer, deadline).await.unwrap();
        assert_eq!(nodes.home().endpoint().url(), stage.url);
    });
}

/// The manual's proxy in front of a node that calls this transfer pending for ever, and when each batch came.
async fn behind_a_proxy(stage: &Stage, signed: &SignedTransfer) -> (Client, Arc<Mutex<Vec<Instant>>>) {
    let pending =
        serde_json::json!({ "transfers": [saying(signed, serde_json::json!({ "status": "pending" }))] });
    let batches = Arc::new(Mutex::new(Vec::new()));
    let noted = Arc::clone(&batches);
    let router = axum::Router::new().fallback(async move |uri: Uri, body: axum::body::Body| {
        // As nginx does, it reads what it does not want, so that its answer is not lost to a reset.
        tokio::spawn(axum::body::to_bytes(body, usize::MAX));
        if uri.path() == "/v1/transfers/stream" {
            let problem = tessel_client::Problem::new("unknown_route", "use /v1/transfers/batch", false);
            return (StatusCode::NOT_FOUND, serde_json::json!(problem).to_string());
        }
        noted.lock().push(Instant::now());
        (StatusCode::MULTI_STATUS, pending.to_string())
    });
    (Client::new(&liars::serve(router).await, stage.client.verifier().clone()).unwrap(), batches)
}

#[test]
fn b624_a_pipeline_turns_to_batches_if_a_proxy_refuses_its_stream() {
    let stage = stage();
    stage.run(async {
        let (client, _) = behind_a_proxy(&stage, &stage.payment(0, 0)).await;
        assert!(client.pipeline().submit(stage.payment(0, 0)).accepted().await);
    });
}

#[test]
fn b1322_so_it_does_if_a_proxy_holds_its_stream_back() {
    let stage = stage();
    stage.run(async {
        let signed = stage.payment(0, 0);
        let pending = saying(&signed, serde_json::json!({ "status": "pending" }));
        let answer = serde_json::json!({ "transfers": [pending] }).to_string();
        // It reads each request to its end first.
        let router = axum::Router::new().fallback(async move |_: axum::body::Bytes| answer);
        let client = Client::new(&liars::serve(router).await, stage.client.verifier().clone()).unwrap();
        assert!(client.pipeline().submit(signed).accepted().await);
    });
}

#[test]
fn b784_a_pipeline_that_is_dropped_with_its_tickets_stops_sending() {
    let stage = stage();
    stage.run(async {
        let (client, batches) = behind_a_proxy(&stage, &stage.payment(0, 0)).await;
        let client = Client::new(&(client.endpoint().url() + "/?key"), client.verifier().clone()).unwrap();
        assert!(client.pipeline().submit(stage.payment(0, 0)).accepted().await);
        until(async || batches.lock().last().unwrap().elapsed() > Duration::from_secs(2)).await;
    });
}

/// A client that sends batches through a proxy. `answer` may speak in the node's place, given a path and a body.
async fn overruled(
    stage: &Stage,
    answer: impl Fn(&str, &str) -> Option<(u16, String)> + Send + Sync + 'static,
) -> Client {
    use axum::http::{HeaderMap, Method, StatusCode, Uri};
    let (url, answer) = (stage.url.clone(), std::sync::Arc::new(answer));
    let relay = async move |method: Method, uri: Uri, headers: HeaderMap, body: String| {
        if let Some((status, text)) = answer(uri.path(), &body) {
            return (StatusCode::from_u16(status).unwrap(), text);
        }
        let node = tessel_client::http_client().build().unwrap();
        let passed =
            node.request(method, format!("{url}{uri}")).headers(headers).body(body).send().await.unwrap();
        (passed.status(), passed.text().await.unwrap())
    };
    let url = crate::liars::serve(axum::Router::new().fallback(relay)).await;
    Client::new(&format!("{url}/?api_key=k"), stage.client.verifier().clone()).unwrap()
}

#[test]
fn b712_a_pipeline_makes_its_batches_smaller_if_their_answers_are_too_large() {
    let stage = stage();
    let paid = Vec::from_iter((0..40).map(|payer| stage.payment(payer, 0)));
    paid.iter().for_each(|it| stage.core().receive(*it));
    stage.core().finalize();
    stage.run(async {
        let swollen = |_: &str, body: &str| {
            (body.matches("signature").count() > 5).then(|| (200, "[],".repeat(400_000)))
        };
        let pipeline = overruled(&stage, swollen).await.pipeline();
        for ticket in Vec::from_iter(paid.iter().map(|it| pipeline.submit(*it))) {
            assert_eq!(word(ticket.settled().await), "finalized");
        }
    });
}

#[test]
fn b713_a_part_of_a_proof_that_is_refused_is_no_refusal_of_the_transfer() {
    use std::sync::atomic::{AtomicUsize, Ordering};
    let stage = stage();
    stage.core().receive(stage.payment(0, 0));
    (0..40).for_each(|_| stage.core().add_uncertified());
    stage.core().finalize();
    stage.run(async {
        for (code, is_waited_out) in [("catching_up", false), ("rate_limited", true)] {
            let (asked, problem) =
                (AtomicUsize::new(0), serde_json::json!(tessel_client::Problem::new(code, "", true)));
            let refusal = move |path: &str, _: &str| {
                (path.contains("headers") && asked.fetch_add(1, Ordering::Relaxed) < 2)
                    .then(|| (429, problem.to_string()))
            };
            let answer =
                overruled(&stage, refusal).await.pipeline().submit(stage.payment(0, 0)).settled().await;
            match is_waited_out {
                true => assert_eq!(word(answer), "finalized"),
                false => assert!(matches!(answer, Err(Error::Undecided(_))), "{answer:?}"),
            }
        }
    });
}

#[test]
fn a_node_that_is_behind_takes_nothing_from_a_client_with_a_choice_and_serves_any_other() {
    let slow = young_stage();
    slow.core().fall_behind_from(Time(0));
    slow.run(async {
        let (choosy, signed) = (slow.client.unless_behind(), slow.payment(0, 0));
        assert_eq!(word(choosy.submit(&signed, NOW).await), "behind");
        assert_eq!(word(choosy.pipeline().submit(signed).settled().await), "behind");
        assert_eq!(word(choosy.submit_batch(&[signed], NOW).await.map(|mut all| all.remove(0))), "behind");
        assert_eq!(slow.core().pending(), 0);

        // Alone, or with others that are as slow, it is still the one that serves.
        for (nonce, urls) in (0..).zip([vec![&slow.url], vec![&slow.url; 2], vec![&slow.url; 5]]) {
            let nodes = Nodes::new(&urls, slow.client.verifier()).unwrap();
            assert_eq!(pay(&slow, &nodes, slow.payment(0, nonce), async {}).await, "finalized");
        }

        let (other, requests) = useless(None).await;
        let nodes = Nodes::new(&[&slow.url, &other], slow.client.verifier()).unwrap();
        let signed = slow.payment(0, 3);
        tokio::select! {
            sent = nodes.send(&signed, Instant::now() + LONG) => panic!("{sent:?}"),
            () = until(async || requests.lock().len() == 1) => assert_eq!(slow.core().pending(), 0),
        }
    });
}
