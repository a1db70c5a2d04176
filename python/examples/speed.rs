//! Times the Rust client against a devnet, as `speed.py` times the Python module.
//!
//! `cargo run --profile wheel -p tessel-python --example speed -- DEVNET_FOLDER WALLET_NUMBER ORDERS`

use std::collections::HashSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::StreamExt;
use rustix::time::{ClockId, clock_gettime};
use tessel_client::{Nodes, Order, Payer, Verifier};
use tessel_files::{LARGE, read_json, read_text};
use tessel_protocol::{Chain, Choice, Payee, Receipt, Slot, Transfer, Wallet, json};

const PATIENCE: Duration = Duration::from_secs(120);

async fn timed<T>(name: &str, count: u64, work: impl Future<Output = Result<T>>) -> Result<T> {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (wall, processor) = (Instant::now(), used()?);
    let result = work.await?;
    let [wall, processor] =
        [wall.elapsed(), used()? - processor].map(|it| 1e6 * it.as_secs_f64() / count as f64);
    println!("{name}, {count} times: {wall:.1} us each, {processor:.1} on a processor");
    Ok(result)
}

#[tokio::main]
async fn main() -> Result<()> {
    let [_, folder, wallet, count] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give a devnet's folder, a wallet's number, and how many orders to pay");
    };
    let (folder, wallet, count) = (Path::new(folder), Wallet::dev(wallet.parse()?), count.parse()?);
    let chain = Chain::new(read_json(&folder.join("genesis.json"), LARGE, "a genesis")?)?;
    let urls: Vec<String> = serde_json::from_str(&read_text(&folder.join("nodes.json"))?)?;
    let nodes = Nodes::new(&urls, &Verifier::new(chain.clone().into()))?;
    let (payer, shop) = (Payer::new(nodes.clone(), wallet.clone()), Wallet::dev(0).address());
    let deadline = || Instant::now() + PATIENCE;
    let order = |number, tag| Order { number, to: Payee { address: shop, tag }, amount: 1 };
    let mut receipt = payer.set(|it| Choice { takes_orders: true, ..it }, deadline()).await?;

    timed("sign", 10_000, async {
        let (chain, from, last_valid_slot) = (chain.id(), wallet.address(), Slot(1));
        for nonce in 0..10_000 {
            let transfer =
                Transfer { chain, from, to: shop, amount: 1, fee: 1, nonce, last_valid_slot, tag: None };
            serde_json::to_string(&wallet.sign(transfer))?;
        }
        Ok(())
    })
    .await?;
    timed("pay one", 20, async {
        for number in 0..20 {
            receipt = payer.pay(order(number, None), deadline()).await?.receipt;
        }
        Ok(())
    })
    .await?;
    let (text, then) =
        (serde_json::to_vec(&receipt)?, nodes.home().chain_in(receipt.finality.header.epoch()).await?);
    timed("verify", 1_000, async {
        (0..1_000).try_for_each(|_| Ok(json::read::<Receipt>(&text)?.verify(&then)?))
    })
    .await?;

    let cursor = nodes.cursor_now(deadline()).await?;
    timed("pay in a list", count, async {
        let ends = payer.pay_all((0..count).map(|it| order(20 + it, Some(it))), PATIENCE);
        ensure!(ends.collect::<Vec<_>>().await.iter().all(|(_, end)| end.is_ok()));
        Ok(())
    })
    .await?;
    timed("read a deposit", count, async {
        let (mut blocks, mut tags) = (nodes.deposits(shop, cursor, &[]), HashSet::new());
        while (tags.len() as u64) < count {
            tags.extend(blocks.next(deadline()).await?.deposits.iter().filter_map(|it| it.tag));
        }
        Ok(())
    })
    .await
}
