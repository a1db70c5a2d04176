//! How long a verified statement takes, from a store on a real disk, with the certificates of 1,200 validators.
//!
//! `cargo bench -p tessel-node --bench statements -- [BLOCKS [FOLDER]]`. Each block has 2,000 transfers among 400,000
//! wallets. In the older half only every 16th has a certificate, as in a thinned pack. Given a folder, it then writes
//! `genesis.json` and `url` there, and serves other clients until standard input ends.

#[expect(dead_code, reason = "the tests use the rest of it")]
#[path = "../tests/stage/mod.rs"]
mod stage;

use std::time::{Duration, Instant};

use rand::RngExt;
use tessel_client::{Client, Period, Verifier};
use tessel_node::devnet;
use tessel_protocol::{Height, SignedTransfer, Slot, Transfer, Verified, WalletSignature};

use stage::Stage;

const WALLETS: usize = 400_000;
const TRANSFERS: usize = 2_000;
/// Wallet 0 is in every block once, wallet 1 fifty times, and wallet 2 in every 300th.
const WATCHED: usize = 3;

fn fill(stage: &Stage, blocks: u32) {
    let (mut accounts, mut random) = (devnet::accounts(WALLETS as u32), rand::rng());
    for height in 1..=blocks {
        let mut core = stage.core();
        core.voters = (0..1_200).filter(|_| random.random_bool(0.75)).collect();
        for place in 0..TRANSFERS {
            let to = match place {
                0 => 0,
                1..=50 => 1,
                51 if height % 300 == 0 => 2,
                _ => random.random_range(WATCHED..WALLETS),
            };
            let (to, sender) = (accounts[to].address, &mut accounts[random.random_range(WATCHED..WALLETS)]);
            let transfer = Transfer {
                chain: stage.chain.id(),
                from: sender.address,
                to,
                amount: random.random_range(1..100_000),
                fee: 1,
                nonce: sender.nonce,
                last_valid_slot: Slot(height + 100),
                tag: None,
            };
            sender.nonce += 1;
            // No statement reads a wallet's signature.
            core.admit(Verified::from_own_disk(SignedTransfer::new(
                transfer,
                WalletSignature(random.random()),
            )));
        }
        if height < blocks / 2 && height % 16 != 0 { core.add_uncertified() } else { _ = core.finalize() }
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| !it.starts_with("--")));
    let blocks: u32 = arguments.first().map_or(4_000, |it| it.parse().unwrap());
    let folder = tempfile::tempdir().unwrap();
    let stage = Stage::on_disk(1_200, WALLETS as u32, folder.path());
    fill(&stage, blocks);
    // For the last span.
    std::thread::sleep(Duration::from_secs(10));
    _ = std::process::Command::new("du").args(["-m", "-d2"]).arg(folder.path()).status();

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let cases = [
        ("one in each old block", 0, 201, 1_200),
        ("one in each new block", 0, blocks - 1_099, blocks - 100),
        ("fifty in each block", 1, 701, 720),
        ("a quiet account's all", 2, 1, blocks),
        ("a busy account's all", 1, 1, blocks),
    ];
    for (name, wallet, from, to) in cases {
        let period = Period { from: Some(Height(from)), to: Some(Height(to)), ..Period::default() };
        let (address, mut entries) = (tessel_protocol::Wallet::dev(wallet).address(), 0);
        let times = [(); 3].map(|()| {
            let (client, began) =
                (Client::new(&stage.url, Verifier::new(stage.chain.clone())).unwrap(), Instant::now());
            entries = runtime.block_on(client.statement(address, period)).unwrap().postings.len();
            began.elapsed().as_millis()
        });
        println!("{name:<22} {entries:>7} entries verified in {times:?} ms");
    }
    if let Some(out) = arguments.get(1).map(std::path::Path::new) {
        std::fs::write(out.join("genesis.json"), serde_json::to_vec(stage.chain.genesis()).unwrap()).unwrap();
        std::fs::write(out.join("url"), &stage.url).unwrap();
        _ = std::io::read_to_string(std::io::stdin());
    }
}
