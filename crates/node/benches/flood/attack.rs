//! The floods. Each comes from many addresses, so that no limit on one client stops it.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tessel_client::Batch;
use tessel_protocol::{Chain, SignedTransfer, Slot, Transfer, Wallet};
use tokio::task::JoinSet;

const ADDRESSES: u8 = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Attack {
    None,
    /// Small requests, back to back.
    Requests,
    /// The same, each on a new connection.
    Connections,
    /// Batches with a forged signature among good ones, which makes the node check each singly.
    Forgeries,
    /// Well-signed transfers from wallets with no funds, which reach the core.
    Unfunded,
    /// Old blocks, never the same twice in a row.
    History,
}

pub fn transfer(chain: &Chain, wallet: &Wallet, nonce: u64) -> SignedTransfer {
    let (chain, from, last_valid_slot) = (chain.id(), wallet.address(), Slot(1_000_000));
    wallet.sign(Transfer { chain, from, to: from, amount: 1, fee: 1, nonce, last_valid_slot, tag: None })
}

impl Attack {
    pub const ALL: [Self; 6] =
        [Self::None, Self::Requests, Self::Connections, Self::Forgeries, Self::Unfunded, Self::History];

    /// Floods until `end`, and returns how many answers came. `height` is that of a final block.
    pub async fn run(self, url: &str, chain: &Arc<Chain>, height: u32, end: Instant) -> u64 {
        let (body, mut attackers) = (self.body(chain), JoinSet::new());
        for address in (0..ADDRESSES).filter(|_| self != Self::None) {
            let http = tessel_client::http_client()
                .local_address(IpAddr::from(Ipv4Addr::new(127, 0, 1, 1 + address)))
                .pool_max_idle_per_host((self != Self::Connections).into());
            let (http, url, body) =
                (http.build().expect("the settings are valid"), url.to_owned(), body.clone());
            attackers.spawn(async move {
                let mut answers = 0;
                while Instant::now() < end {
                    let old = rand::random_range(1..=height);
                    let request = match self {
                        Self::Forgeries | Self::Unfunded => {
                            http.post(format!("{url}/v1/transfers/batch?wait_ms=0")).body(body.clone())
                        }
                        Self::History => http.get(format!("{url}/v1/blocks/{old}")),
                        _ => http.get(format!("{url}/v1/status")),
                    };
                    if let Ok(response) = request.send().await {
                        answers += u64::from(response.bytes().await.is_ok());
                    }
                }
                answers
            });
        }
        tokio::time::sleep_until(end.into()).await;
        attackers.join_all().await.into_iter().sum()
    }

    fn body(self, chain: &Chain) -> Bytes {
        let unfunded = |i| transfer(chain, &Wallet::dev(u32::MAX - i), 0);
        let mut transfers: Vec<_> = (0..200).map(unfunded).collect();
        transfers[0].signature.0[40] ^= u8::from(self == Self::Forgeries);
        serde_json::to_vec(&Batch { transfers }).expect("a batch is valid JSON").into()
    }
}
