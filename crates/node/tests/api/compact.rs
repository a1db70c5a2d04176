//! The compact form of streams and batches, which must say just what the plain one does.

use tessel_client::{BatchAnswer, COMPACT_JSON, COMPACT_LINES, Client, compact_line};
use tessel_protocol::{SignedTransfer, Slot};

use crate::*;

/// The type of the answer, and its text.
async fn ask(stage: &Stage, path: &str, accept: &str, body: String) -> (String, String) {
    let request = tessel_client::http_client().build().unwrap().post(format!("{}{path}", stage.url));
    let response = request.header("accept", accept).body(body).send().await.unwrap();
    (response.headers()["content-type"].to_str().unwrap().into(), response.text().await.unwrap())
}

fn batch_of(transfers: &[SignedTransfer]) -> String {
    serde_json::json!({ "transfers": transfers }).to_string()
}

/// Every second transfer of two blocks, in which others pay too.
fn paid(stage: &Stage) -> Vec<SignedTransfer> {
    for nonces in [0..150, 150..200] {
        for nonce in nonces {
            [0, 1].into_iter().for_each(|wallet| stage.core().receive(stage.payment(wallet, nonce)));
        }
        stage.core().finalize();
    }
    (0..200).step_by(2).map(|nonce| stage.payment(0, nonce)).collect()
}

#[test]
fn a_compact_batch_says_what_a_plain_one_does_in_a_tenth_of_the_bytes() {
    let stage = stage();
    let mut batch = paid(&stage);
    let (first, next) = (batch[0], stage.payment(0, 200));
    let rival = stage.transfer(0, 0, |it| it.amount += 1);
    let expired = stage.transfer(2, 0, |it| it.last_valid_slot = Slot(0));
    batch.extend([first, rival, expired, next, SignedTransfer { signature: first.signature, ..next }]);
    stage.run(async {
        let path = "/v1/transfers/batch?wait_ms=0";
        let (plain_kind, plain) = ask(&stage, path, "*/*", batch_of(&batch)).await;
        let (kind, compact) =
            ask(&stage, path, "text/html, application/json;form=compact", batch_of(&batch)).await;
        assert_eq!([plain_kind, kind], ["application/json", COMPACT_JSON]);
        let statuses =
            |text: &str| serde_json::from_str::<BatchAnswer>(text).unwrap().statuses(&batch).unwrap();
        assert_eq!(statuses(&compact), statuses(&plain));
        assert!(10 * compact.len() < plain.len(), "{} bytes for {}", compact.len(), plain.len());

        let outcomes = stage.client.submit_batch(&batch, NOW).await.unwrap();
        let words = Vec::from_iter(outcomes.into_iter().map(|outcome| word(Ok(outcome))));
        assert!(words[..=100].iter().all(|word| word == "finalized"), "{words:?}");
        assert_eq!(words[101..], ["nonce_used", "expired", "pending", "bad_signature"]);
    });
}

#[test]
fn a_compact_stream_takes_both_kinds_of_line() {
    let stage = stage();
    let paid = paid(&stage);
    let cut = format!("{}\"", &compact_line(&paid[2])[..101]);
    let lines = [compact_line(&paid[0]) + "\r", serde_json::to_string(&paid[1]).unwrap(), cut];
    let (kind, answer) = stage.run(ask(&stage, "/v1/transfers/stream", COMPACT_LINES, lines.join("\n")));
    assert_eq!(kind, COMPACT_LINES);
    let mut ends = [""; 3].map(String::from);
    for update in answer.lines().map(json) {
        match update["event"].as_str().unwrap() {
            "refused" => ends[2] = format!("{} {}", update["line"], update["problem"]["code"]),
            "bundle" => {
                let lines = update["lines"].as_array().unwrap().iter();
                lines.for_each(|line| ends[line.as_u64().unwrap() as usize] = "paid".into());
            }
            event => assert!(["pending", "heartbeat"].contains(&event), "{update}"),
        }
    }
    assert_eq!(ends, ["paid", "paid", "2 \"malformed\""]);
}

#[test]
fn a_bundle_counts_only_for_its_own_transfers_and_places() {
    let stage = stage();
    let (batch, unpaid) = (paid(&stage)[..3].to_vec(), stage.payment(2, 0));
    stage.run(async {
        let truth = json(&ask(&stage, "/v1/transfers/batch", COMPACT_JSON, batch_of(&batch)).await.1);
        let believes = async |answer: Value, batch: &[SignedTransfer]| {
            liars::deceived(&stage, answer).await.submit_batch(batch, NOW).await.is_ok()
        };
        assert!(believes(truth.clone(), &batch).await);
        assert!(!believes(truth.clone(), &[batch[0], batch[1], unpaid]).await);
        assert!(!believes(truth.clone(), &[batch[1], batch[0], batch[2]]).await);

        // A transfer that was really paid is no repeat of the one that was sent.
        let mut lie = truth.clone();
        lie["updates"][0]["repeats"] = serde_json::json!([{ "line": 2, "transfer": batch[2].transfer }]);
        assert!(!believes(lie, &[batch[0], batch[1], unpaid]).await);
        let mut lie = truth.clone();
        lie["updates"][0]["siblings"][0] = lie["updates"][0]["siblings"][1].clone();
        assert!(!believes(lie, &batch).await);

        let alone = json(&ask(&stage, "/v1/transfers/batch", COMPACT_JSON, batch_of(&batch[..1])).await.1);
        let client = liars::deceived(&stage, alone["updates"][0].clone()).await;
        assert_eq!(word(client.pipeline().submit(batch[0]).settled().await), "finalized");
        assert!(liars::caught(client.pipeline().submit(unpaid).settled().await));
    });
}

/// The line that a pipeline writes once a node has answered in this type, and has accepted its first transfer.
async fn second_line(stage: &Stage, kind: &'static str) -> String {
    use futures_util::StreamExt;
    let (bodies, mut heard) = tokio::sync::mpsc::unbounded_channel();
    let node = axum::Router::new().fallback(async move |body: axum::body::Body| {
        bodies.send(body).unwrap();
        let accepted = Ok::<_, std::convert::Infallible>("{\"event\":\"pending\",\"lines\":[0]}\n");
        let answer = futures_util::stream::iter([accepted]).chain(futures_util::stream::pending());
        ([("content-type", kind)], axum::body::Body::from_stream(answer))
    });
    let client = Client::new(&liars::serve(node).await, stage.client.verifier().clone()).unwrap();
    let pipeline = client.pipeline();
    assert!(pipeline.submit(stage.payment(0, 0)).accepted().await);
    let _ticket = pipeline.submit(stage.payment(0, 1));
    let (mut chunks, mut text) = (heard.recv().await.unwrap().into_data_stream(), String::new());
    while text.matches('\n').count() < 2 {
        text += std::str::from_utf8(&chunks.next().await.unwrap().unwrap()).unwrap();
    }
    text.lines().nth(1).unwrap().into()
}

#[test]
fn a_pipeline_writes_compact_lines_only_to_a_node_that_reads_them() {
    let stage = stage();
    let second = stage.payment(0, 1);
    stage.run(async {
        assert_eq!(
            second_line(&stage, "application/x-ndjson").await,
            serde_json::to_string(&second).unwrap()
        );
        assert_eq!(second_line(&stage, COMPACT_LINES).await, compact_line(&second));
    });
}
