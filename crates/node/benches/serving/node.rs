//! The node, and honest payments to it.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tempfile::TempDir;
use tessel_client::{Client, Outcome, Pipeline, Verifier};
use tessel_node::Config;
use tessel_node::devnet::{self, Devnet, Plan};
use tessel_protocol::{Account, Address, Chain, Hash, Height, Parameters, Rules, SignedTransfer, Slot};
use tessel_protocol::{ChainId, Transfer, ValidatorId, Wallet};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::link::PROXY;

/// The first accounts. The rest have no keys.
pub const WALLETS: u32 = 200_000;
/// So many transfers are sent, and timed, together.
pub const GROUP: u32 = 100;
pub const PATIENCE: Duration = Duration::from_secs(20);

pub struct Node {
    pub address: SocketAddr,
    pub chain: Arc<Chain>,
    pub client: Client,
    pub signer: Arc<Signer>,
    process: Child,
    folder: Arc<TempDir>,
}

pub struct Signer {
    chain: ChainId,
    wallets: Vec<Wallet>,
}

impl Drop for Node {
    fn drop(&mut self) {
        drop((self.process.kill(), self.process.wait()));
    }
}

/// That of an account with no key, which is drawn evenly by `seed`.
pub fn stranger(chain: &Chain, seed: u32) -> Address {
    keyless(WALLETS + seed.wrapping_mul(2_654_435_761) % (chain.genesis().state.accounts - WALLETS))
}

pub fn keyless(number: u32) -> Address {
    Address(Hash::of("keyless", &number).0)
}

impl Node {
    pub fn start(program: &str, accounts: u32, rules: Rules) -> Result<Self> {
        ensure!(accounts >= 2 * WALLETS, "give at least {} accounts", 2 * WALLETS);
        let address = |number| if number < WALLETS { Wallet::dev(number).address() } else { keyless(number) };
        let account = |number| Account { address: address(number), balance: 1_000_000_000, nonce: 0 };
        let (start, slot_ms) = (tessel_node::now(), 4_000);
        let parameters = Parameters { rules, ..Parameters::paced(slot_ms, None, Some(40_000_000)) };
        let plan = Plan { seed: 1, validators: 1, wallets: 0, start, slot_ms, parameters };
        let devnet = Devnet::with_accounts(plan, (0..accounts).into_par_iter().map(account).collect())?;

        let (folder, address) = (tempfile::tempdir()?, devnet::free_addresses(1)?[0]);
        let (home, mut config) =
            (devnet::home(folder.path(), ValidatorId(0)), devnet::config(address, address));
        config.statements = Some(true);
        config.api.trusted_proxies.extend(PROXY.to_string().try_into().ok());
        devnet.write_shared(folder.path(), &[address.to_string()])?;
        devnet.write_home(&home, ValidatorId(0), &config)?;
        Self::run(program, &home, address, devnet.chain, folder.into())
    }

    /// One with nothing but the genesis and its accounts.
    pub fn follower(&self, program: &str, upstream: String) -> Result<Self> {
        let (home, address) = (self.folder.path().join("follower"), devnet::free_addresses(1)?[0]);
        Config::follower(self.folder.path(), vec![upstream], address).write(&home)?;
        Self::run(program, &home, address, self.chain.clone(), self.folder.clone())
    }

    fn run(
        program: &str,
        home: &Path,
        address: SocketAddr,
        chain: Arc<Chain>,
        folder: Arc<TempDir>,
    ) -> Result<Self> {
        let verifier = Verifier::new(chain.clone()).noting_forks_in(None);
        let client = Client::new(&format!("http://{address}"), verifier)?;
        let mut command = Command::new(program);
        let process =
            command.args(["node", "--home"]).arg(home).stderr(Stdio::null()).stdout(Stdio::null()).spawn()?;
        let signer =
            Signer { chain: chain.id(), wallets: (0..WALLETS).into_par_iter().map(Wallet::dev).collect() };
        Ok(Self { address, chain, client, signer: signer.into(), process, folder })
    }

    pub async fn until_ready(&self) -> Result<()> {
        let ready = async {
            while !self.height().await.is_ok_and(|height| height > Height(0)) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(10 * PATIENCE, ready).await.context("the node did not start")
    }

    /// Read loosely, since another build's status may have other fields.
    pub async fn status(&self) -> Result<serde_json::Value> {
        Ok(self.client.endpoint().get("/v1/status").await?)
    }

    pub async fn height(&self) -> Result<Height> {
        Ok(serde_json::from_value(self.status().await?["height"].clone())?)
    }

    /// So many transfers, from the wallets in turn.
    pub fn sign(&self, count: u32, payee: impl Fn(u32) -> Address + Sync) -> Vec<SignedTransfer> {
        self.sign_these(0..count, payee)
    }

    pub fn sign_these(
        &self,
        numbers: Range<u32>,
        payee: impl Fn(u32) -> Address + Sync,
    ) -> Vec<SignedTransfer> {
        numbers.into_par_iter().map(|number| self.signer.sign(number, payee(number))).collect()
    }

    pub async fn pay(
        &self,
        transfers: &[SignedTransfer],
        per_second: u32,
    ) -> (Vec<Option<Duration>>, Height) {
        pay(&self.client, transfers, per_second).await
    }

    pub fn peak_megabytes(&self) -> Result<u64> {
        self.megabytes("VmHWM:")
    }

    pub fn megabytes(&self, field: &str) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let line = status.lines().find(|line| line.starts_with(field)).context("the node has died")?;
        Ok(line.trim_matches(|it: char| !it.is_ascii_digit()).parse::<u64>()? * 1_024 / 1_000_000)
    }
}

impl Signer {
    /// The transfer with this number. The wallets take turns.
    pub fn sign(&self, number: u32, to: Address) -> SignedTransfer {
        let (wallet, nonce) = (&self.wallets[(number % WALLETS) as usize], (number / WALLETS).into());
        let (chain, from, amount) = (self.chain, wallet.address(), 1 + u64::from(number % 99_991));
        wallet.sign(Transfer {
            chain,
            from,
            to,
            amount,
            fee: 1,
            nonce,
            last_valid_slot: Slot(10_000),
            tag: None,
        })
    }
}

/// Streams them at a rate. Returns the wait for each hundred that were all paid, and the height of the last.
pub async fn pay(
    client: &Client,
    transfers: &[SignedTransfer],
    per_second: u32,
) -> (Vec<Option<Duration>>, Height) {
    let (pipeline, began, mut waits) = (client.pipeline(), Instant::now(), JoinSet::new());
    for (number, some) in (0..).zip(transfers.chunks(GROUP as usize)) {
        let due = began + Duration::from_secs(GROUP.into()) * number / per_second;
        sleep_until(due).await;
        waits.spawn(paid(&pipeline, some, due));
    }
    let ends = waits.join_all().await;
    let last = ends.iter().flatten().map(|end| end.1).max().unwrap_or_default();
    (ends.into_iter().map(|end| Some(end?.0)).collect(), last)
}

/// Submits them at once, and again any that is refused for now. Gives the wait and the height of the last.
pub fn paid(
    pipeline: &Pipeline,
    transfers: &[SignedTransfer],
    due: Instant,
) -> impl Future<Output = Option<(Duration, Height)>> + use<> {
    let (pipeline, mut height) = (pipeline.clone(), Height(0));
    let mut tickets = Vec::from_iter(transfers.iter().map(|&signed| (signed, pipeline.submit(signed))));
    let all = async move {
        loop {
            let mut refused = Vec::new();
            for (signed, ticket) in tickets {
                match ticket.settled().await {
                    Ok(Outcome::Finalized { receipt }) => height = height.max(receipt.finality.header.height),
                    Ok(Outcome::Refused(problem)) if problem.retry => refused.push(signed),
                    _ => return None,
                }
            }
            if refused.is_empty() {
                return Some((due.elapsed(), height));
            }
            sleep(Duration::from_millis(250)).await;
            tickets = refused.into_iter().map(|signed| (signed, pipeline.submit(signed))).collect();
        }
    };
    async { timeout(PATIENCE, all).await.ok().flatten() }
}
