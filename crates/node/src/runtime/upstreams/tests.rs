use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use axum::{Json, Router};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use serde_json::json;
use tessel_client::{Batch, MAX_BATCH_TRANSFERS};
use tessel_protocol::{SignedTransfer, Slot, Transfer, Wallet, fixture};
use tessel_replica::inbox::Next;

use super::*;

const UPSTREAM: ValidatorId = ValidatorId(0);
/// The upstream has no room for a transfer with this nonce.
const REFUSED: u64 = 700;

/// A batch's transfers, whose nonces count up from seven times its number.
pub(super) fn seven(batch: u32) -> Vec<SignedTransfer> {
    static FIRST: LazyLock<SignedTransfer> = LazyLock::new(|| {
        let (wallet, chain) = (Wallet::dev(0), fixture::chain(4).id());
        let (from, to, last_valid_slot) = (wallet.address(), wallet.address(), Slot(9));
        wallet.sign(Transfer { chain, from, to, amount: 1, fee: 1, nonce: 0, last_valid_slot, tag: None })
    });
    let transfers =
        (7 * batch..7 * batch + 7).map(|nonce| Transfer { nonce: nonce.into(), ..FIRST.transfer });
    transfers.map(|transfer| SignedTransfer { transfer, ..*FIRST }).collect()
}

/// A follower's link to a made-up node. The test's runtime has one thread, so no call is made before the test awaits.
struct Bench {
    upstreams: Upstreams,
    /// The nonces that the node was sent.
    seen: Arc<Mutex<Vec<u64>>>,
}

impl Bench {
    async fn new() -> Self {
        Self::behind(&[]).await
    }

    /// The node is listed after these.
    async fn behind(others: &[SocketAddr]) -> Self {
        let seen = Arc::new(Mutex::new(Vec::new()));
        let noted = Arc::clone(&seen);
        let node = Router::new().fallback(async move |Json(Batch { transfers }): Json<Batch>| {
            assert!(transfers.len() <= MAX_BATCH_TRANSFERS);
            let nonces = transfers.iter().map(|signed| signed.transfer.nonce);
            noted.lock().extend(nonces.clone());
            Json(json!({ "transfers": Vec::from_iter(nonces.map(|nonce| json!({ "retry": nonce == REFUSED }))) }))
        });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listed = [others, &[listener.local_addr().unwrap()]].concat();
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

    fn send(&self, batches: impl IntoIterator<Item = u32>) {
        self.send_for(Round(1), batches);
    }

    fn send_for(&self, round: Round, batches: impl IntoIterator<Item = u32>) {
        for batch in batches {
            let message = Message::Transfers {
                serial: 0,
                batch: Some(batch),
                offers: seven(batch).into_iter().collect(),
            };
            self.upstreams.send(Recipients::One(UPSTREAM), &message.into(), round);
        }
    }

    /// Waits until exactly these batches are acknowledged.
    async fn expect(&self, batches: impl IntoIterator<Item = u32>) {
        let mut owed: BTreeSet<_> =
            batches.into_iter().map(|batch| encode(&Message::Received { batch })).collect();
        for _ in 0..3_000 {
            while let Ok(Some(Next::Mail(mail))) = self.upstreams.inbox.next(Duration::ZERO) {
                assert_eq!(mail.from, UPSTREAM);
                assert!(owed.remove(&mail.content.encoded[..]), "{:?}", mail.content.encoded);
            }
            if owed.is_empty() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        panic!("{} batches were never acknowledged", owed.len());
    }
}

/// B119. However long a round trip takes, what the replica sends meanwhile is not lost, and its repeats cost nothing.
#[tokio::test]
async fn all_that_is_sent_during_a_round_trip_is_passed_on_once() {
    let bench = Bench::new().await;
    bench.send((0..1_000).chain(0..1_000));
    bench.expect((0..1_000).filter(|&batch| u64::from(batch) != REFUSED / 7)).await;
    let mut seen = bench.seen.lock().clone();
    seen.sort_unstable();
    assert!(seen.into_iter().eq(0..7_000));
}

#[tokio::test]
async fn what_finds_no_room_to_wait_is_lost_until_it_is_sent_again() {
    // One for each call, and 8,000 transfers that wait.
    let (bench, lost) = (Bench::new().await, 200 + MAX_CALLS as u32 + 8_000 / 7);
    bench.send(200..5_000);
    bench.expect(200..lost).await;
    assert_eq!(bench.seen.lock().len(), 7 * (lost as usize - 200));
    bench.send([lost]);
    bench.expect([lost]).await;
}

/// B151. Each round begins with the pool's best, which must not wait behind a backlog, or behind copies of it.
#[tokio::test]
async fn what_still_waits_when_the_pool_renews_its_transfers_is_dropped() {
    let (bench, under_way) = (Bench::new().await, 200..200 + MAX_CALLS as u32);
    bench.send_for(Round(1), 200..5_000);
    bench.send_for(Round(2), [5_000]);
    bench.expect(under_way.chain([5_000])).await;
    assert_eq!(bench.seen.lock().len(), 7 * (MAX_CALLS + 1));
}

/// The replica still hears from the upstream whose turn it was, or it would send the batch again.
#[tokio::test]
async fn b1344_the_turn_of_an_upstream_that_leads_back_goes_to_a_validator() {
    let sibling = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let bench = Bench::behind(&[sibling.local_addr().unwrap()]).await;
    let hops = [(0, 1), (1, 0)].map(|(id, hops)| bench.upstreams.ways.note(ValidatorId(id), Some(hops)));
    assert_eq!(hops, [Some(2), Some(1)]);
    bench.send(0..3);
    bench.expect(0..3).await;
    assert_eq!(bench.seen.lock().len(), 21);
}
