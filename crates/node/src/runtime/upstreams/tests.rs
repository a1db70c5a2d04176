use std::time::Duration;

use axum::{Json, Router};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use serde_json::json;
use tessel_client::{Batch, MAX_BATCH_TRANSFERS};
use tessel_protocol::{SignedTransfer, Slot, Transfer, Wallet, fixture};
use tessel_replica::inbox::Next;

use super::*;

const DOWN: ValidatorId = ValidatorId(0);
const UPSTREAM: ValidatorId = ValidatorId(1);
/// The upstream has no room for a transfer with this nonce.
const REFUSED: u64 = 700;

fn with_nonces(nonces: std::ops::Range<u64>) -> Vec<SignedTransfer> {
    let (wallet, chain) = (Wallet::dev(0), fixture::chain(4).id());
    let (from, to, last_valid_slot) = (wallet.address(), wallet.address(), Slot(9));
    let first =
        wallet.sign(Transfer { chain, from, to, amount: 1, fee: 1, nonce: 0, last_valid_slot, tag: None });
    nonces.map(|nonce| SignedTransfer { transfer: Transfer { nonce, ..first.transfer }, ..first }).collect()
}

/// A follower's link to a made-up node.
struct Bench {
    upstreams: Upstreams,
    /// The nonces that the node was sent.
    seen: Arc<Mutex<Vec<u64>>>,
}

impl Bench {
    /// The node is listed after an upstream that is down.
    async fn new() -> Self {
        let seen = Arc::new(Mutex::new(Vec::new()));
        let noted = Arc::clone(&seen);
        let node = Router::new().fallback(async move |Json(Batch { transfers }): Json<Batch>| {
            assert!(transfers.len() <= MAX_BATCH_TRANSFERS);
            let nonces = transfers.iter().map(|signed| signed.transfer.nonce);
            noted.lock().extend(nonces.clone());
            Json(json!({ "transfers": Vec::from_iter(nonces.map(|nonce| json!({ "retry": nonce == REFUSED }))) }))
        });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let down = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let listed = [down, listener.local_addr().unwrap()];
        let config = FollowerConfig { upstreams: listed.iter().map(|it| format!("http://{it}")).collect() };
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (socket, service) = (TokioIo::new(socket), TowerToHyperService::new(node.clone()));
                tokio::spawn(hyper::server::conn::http1::Builder::new().serve_connection(socket, service));
            }
        });
        let (chain, inbox) = (fixture::chain(4), CoreInbox::new(listed.len()).into());
        Self { upstreams: Upstreams::new(&config, chain, inbox, Handle::current()).unwrap(), seen }
    }

    async fn answer(&self) -> (u32, Option<Vec<bool>>) {
        for _ in 0..3_000 {
            if let Ok(Some(Next::Input(Input::Forwarded { serial, taken }))) =
                self.upstreams.inbox.next(Duration::ZERO)
            {
                return (serial, taken);
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        panic!("the call never ended");
    }
}

#[tokio::test]
async fn the_replica_hears_the_upstreams_verdict_on_each_transfer_of_the_largest_call() {
    let bench = Bench::new().await;
    bench.upstreams.forward(UPSTREAM, 5, with_nonces(0..1_000));
    assert_eq!(bench.answer().await, (5, Some((0..1_000).map(|nonce| nonce != REFUSED).collect())));
    assert!(bench.seen.lock().iter().copied().eq(0..1_000));
}

#[tokio::test]
async fn the_replica_hears_of_a_call_that_failed() {
    let bench = Bench::new().await;
    bench.upstreams.forward(DOWN, 6, with_nonces(0..1));
    assert_eq!(bench.answer().await, (6, None));
}

#[tokio::test]
async fn b1344_the_replica_is_told_which_upstreams_lead_to_a_validator() {
    let Bench { upstreams, .. } = Bench::new().await;
    assert_eq!(
        [(DOWN, 1), (UPSTREAM, 0)].map(|(id, hops)| upstreams.ways.note(id, Some(hops))),
        [Some(2), Some(1)]
    );
    let last = std::iter::from_fn(|| upstreams.inbox.next(Duration::ZERO).ok()?).last();
    assert!(matches!(last, Some(Next::Input(Input::Upstreams(hops))) if hops == [Some(1), Some(0)]));
}
