//! The honest clients, and how long each waited.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tessel_client::{Client, Outcome};
use tessel_protocol::{Chain, Height, Round, SignedTransfer, Slot, Transfer, Wallet, encode};
use tessel_replica::Request;
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::JoinSet;

pub const STREAMING_WALLETS: u32 = 3_000;
/// Each pays once, and there is one for each round of probes.
pub const PAYERS: u32 = 150;
pub const PATIENCE: Duration = Duration::from_secs(5);

/// How long an answer took, or `None` if it was a refusal or did not come.
pub type Wait = Option<Duration>;

pub fn transfer(chain: &Chain, wallet: &Wallet, nonce: u64) -> SignedTransfer {
    let (chain, from, last_valid_slot) = (chain.id(), wallet.address(), Slot(1_000_000));
    wallet.sign(Transfer { chain, from, to: from, amount: 1, fee: 1, nonce, last_valid_slot, tag: None })
}

/// One transfer a second from each wallet, over one connection. Notes when each was due, and its wait.
pub async fn stream(client: Client, height: Arc<AtomicU32>, waits: UnboundedSender<(Instant, Wait)>) {
    let (pipeline, wallets) = (client.pipeline(), Vec::from_iter((0..STREAMING_WALLETS).map(Wallet::dev)));
    let mut pace = tokio::time::interval(Duration::from_millis(10));
    for nonce in 0..600 {
        // The first wallet pays only once, so that its nonce is in no recent block.
        for hundredth in wallets[usize::from(nonce > 0)..].chunks(wallets.len() / 100) {
            let due = pace.tick().await.into_std();
            for wallet in hundredth {
                let ticket = pipeline.submit(transfer(client.chain(), wallet, nonce));
                let (height, waits) = (Arc::clone(&height), waits.clone());
                tokio::spawn(async move {
                    let Ok(Ok(Outcome::Finalized { receipt })) =
                        tokio::time::timeout(PATIENCE, ticket.settled()).await
                    else {
                        return waits.send((due, None));
                    };
                    height.fetch_max(receipt.finality.header.height.0, Relaxed);
                    waits.send((due, Some(due.elapsed())))
                });
            }
        }
    }
}

/// The waits for a payment, the feed, a follower's sync and a health check.
pub async fn probe(url: &str, chain: &Chain, height: &AtomicU32, proxy: Option<Ipv4Addr>) -> [Vec<Wait>; 4] {
    let http = [1, 2, 3, 4].map(|number| {
        let from = IpAddr::from(proxy.unwrap_or(Ipv4Addr::new(127, 0, 2, number)));
        let builder = tessel_client::http_client().local_address(from).pool_max_idle_per_host(0);
        builder.timeout(PATIENCE).build().expect("the settings are valid")
    });
    let (mut pace, mut probes) = (tokio::time::interval(Duration::from_millis(100)), JoinSet::new());
    for payer in STREAMING_WALLETS..STREAMING_WALLETS + PAYERS {
        let (due, after) = (pace.tick().await, Height(height.load(Relaxed) - 1));
        // Each skipped round so far puts this one block further back.
        let behind = Request::Poll { after: Round(after.0), bodies_after: Some(Round(after.0)) };
        let requests = [
            http[0].post(format!("{url}/v1/transfers")).json(&transfer(chain, &Wallet::dev(payer), 0)),
            http[1].get(format!("{url}/v1/feed?after={after}&limit=1")),
            http[2].post(format!("{url}/v1/sync")).body(encode(&behind)),
            http[3].get(format!("{url}/health")),
        ];
        for (kind, request) in requests.into_iter().enumerate() {
            probes.spawn(async move {
                let response = request.header("x-forwarded-for", format!("192.0.2.{kind}")).send().await;
                let served = match response {
                    Ok(response) => response.status() == 200 && response.bytes().await.is_ok(),
                    Err(_) => false,
                };
                (kind, served.then(|| due.elapsed()))
            });
        }
    }
    let mut waits = [const { Vec::new() }; 4];
    probes.join_all().await.into_iter().for_each(|(kind, wait)| waits[kind].push(wait));
    waits
}
