//! Waiting for nodes that are down, as paying does.

use std::time::{Duration, Instant};

use tessel_client::{Error, Nodes};
use tessel_protocol::{AccountProof, Address};
use tokio::time::sleep;

use crate::remote::RETRY_AFTER;

pub async fn persist<T, F>(deadline: Instant, question: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match question().await {
            Err(error) if error.is_passing() && !error.is_refusal() && Instant::now() < deadline => {
                sleep(RETRY_AFTER).await
            }
            answer => return answer,
        }
    }
}

pub async fn latest_proof(
    nodes: &Nodes,
    account: Address,
    patience: Duration,
) -> Result<Option<AccountProof>, Error> {
    let deadline = Instant::now() + patience;
    persist(deadline, || nodes.latest_proof(account, deadline)).await
}
