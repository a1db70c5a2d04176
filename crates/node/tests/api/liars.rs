//! The client, against a node that passes off true answers as answers to something else, or edits them.

use tessel_client::Client;
use tessel_protocol::{Cursor, Height, SignedTransfer};

use crate::*;

/// The URL of a node that answers as `liar` does.
pub async fn serve(liar: axum::Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let service = hyper_util::service::TowerToHyperService::new(liar.clone());
            let socket = hyper_util::rt::TokioIo::new(socket);
            tokio::spawn(hyper::server::conn::http1::Builder::new().serve_connection(socket, service));
        }
    });
    url
}

/// A client of a node that says `answer` to everything.
pub async fn deceived(stage: &Stage, answer: Value) -> Client {
    let url = serve(axum::Router::new().fallback(async move || format!("{answer}\n"))).await;
    Client::new(&url, stage.client.verifier().clone()).unwrap()
}

pub fn caught<T>(answer: Result<T, Error>) -> bool {
    matches!(answer, Err(Error::Proof(_) | Error::Nonsense(_)))
}

/// Two blocks, of which the first holds the transfer that is returned.
fn paid(stage: &Stage) -> SignedTransfer {
    for nonce in 0..2 {
        stage.core().receive(stage.payment(0, nonce));
        stage.core().receive(stage.payment(1, nonce));
        stage.core().finalize();
    }
    stage.payment(0, 0)
}

#[test]
fn a_receipt_counts_only_for_its_own_transfer_and_certificate() {
    let stage = stage();
    let (paid, unpaid) = (paid(&stage), stage.payment(2, 0));
    stage.run(async {
        let truth = json(&raw(&stage, &format!("/v1/transfers/{}", paid.transfer.id()), None).await.1);
        assert_eq!(word(deceived(&stage, truth.clone()).await.submit(&paid, NOW).await), "finalized");

        let mut lie = truth.clone();
        lie["id"] = unpaid.transfer.id().to_string().into();
        assert!(caught(deceived(&stage, lie.clone()).await.submit(&unpaid, NOW).await));
        lie["receipt"]["transfer"] = serde_json::to_value(unpaid.transfer).unwrap();
        assert!(caught(deceived(&stage, lie).await.submit(&unpaid, NOW).await));

        // The verifier remembers this block, and must not take another certificate for it on trust.
        let mut lie = truth.clone();
        lie["receipt"]["finality"]["certificate"]["signers"] = "0f".into();
        assert!(caught(deceived(&stage, lie).await.submit(&paid, NOW).await));

        let Value::Object(receipt) = &truth["receipt"] else { panic!("{truth}") };
        let included = serde_json::json!([{ "line": 0, "index": receipt["index"], "path": receipt["path"] }]);
        let update = serde_json::json!({ "event": "finalized", "finality": receipt["finality"], "included": included });
        let client = deceived(&stage, update).await;
        assert_eq!(word(client.pipeline().submit(paid).settled().await), "finalized");
        assert!(caught(client.pipeline().submit(unpaid).settled().await));
    });
}

#[test]
fn a_feed_cannot_skip_a_block_or_hide_a_deposit() {
    let stage = stage();
    paid(&stage);
    stage.run(async {
        let block = async |height| json(&raw(&stage, &format!("/v1/blocks/{height}"), None).await.1);
        let first_of_feed = async |block| {
            let client = deceived(&stage, serde_json::json!({ "event": "block", "block": block })).await;
            client.feed(Cursor::genesis(&stage.chain)).next().await
        };
        assert!(first_of_feed(block(1).await).await.is_ok());
        assert!(caught(first_of_feed(block(2).await).await));
        assert!(caught(deceived(&stage, block(2).await).await.block(Height(1)).await));
        let mut short = block(1).await;
        short["transfers"].as_array_mut().unwrap().pop();
        assert!(caught(first_of_feed(short).await));
    });
}

#[test]
fn proofs_about_something_else_are_refused() {
    let stage = stage();
    let paid = paid(&stage).transfer;
    let loser = stage.transfer(0, 0, |transfer| transfer.amount = 6).transfer;
    stage.run(async {
        let failure = serde_json::to_value(stage.client.failure(loser, None).await.unwrap()).unwrap();
        assert!(caught(deceived(&stage, failure).await.failure(paid, None).await));

        let mut balance = serde_json::to_value(stage.client.account_proof(paid.from).await.unwrap()).unwrap();
        assert!(caught(deceived(&stage, balance.clone()).await.account_proof(paid.to).await));
        balance["account"]["balance"] = "1".into();
        assert!(caught(deceived(&stage, balance).await.account_proof(paid.from).await));
    });
}
