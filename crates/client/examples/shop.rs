//! Pays a shop on a devnet, sees the payment arrive, and reads the shop's statement.
//!
//! `cargo run -p tessel-client --example shop -- URL devnet/genesis.json`

use std::error::Error;
use std::time::{Duration, Instant};

use tessel_client::{Nodes, Outcome, Period, Verifier};
use tessel_protocol::{Chain, Transfer, Wallet};

pub async fn run(url: &str, genesis: &[u8]) -> Result<u64, Box<dyn Error>> {
    let chain = Chain::new(tessel_protocol::json::read(genesis)?)?;
    let nodes = Nodes::new(&[url], &Verifier::new(chain.into()))?;
    let (payer, shop) = (Wallet::dev(0), Wallet::dev(1).address());
    let mut watch = nodes.watch(&[shop], None);
    let start = watch.next().await?.closing;

    let deadline = Instant::now() + Duration::from_secs(120);
    let (nonce, slot) = nodes.next_nonce(payer.address(), deadline).await?;
    let transfer = Transfer {
        chain: nodes.chain().id(),
        from: payer.address(),
        to: shop,
        amount: 25,
        fee: nodes.home().fee_for(shop).await?,
        nonce,
        last_valid_slot: slot.unwrap_or_default() + 900,
        tag: Some(7),
    };
    let sent = nodes.send(&payer.sign(transfer), deadline).await?;
    if !matches!(sent.outcome, Outcome::Finalized { .. }) {
        return Err("not paid yet; send the same transfer again".into());
    }

    while !watch.next().await?.postings.iter().any(|it| it.receipt.transfer == transfer) {}

    let period = Period { from: Some(start.height + 1), ..Period::default() };
    let statement = nodes.home().statement(shop, period).await?;
    Ok(statement.postings.iter().map(|it| it.receipt.transfer.amount).sum())
}

#[cfg(not(test))]
#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, url, genesis] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a node's URL and the genesis file".into());
    };
    println!("The shop has received {}.", run(url, &std::fs::read(genesis)?).await?);
    Ok(())
}
