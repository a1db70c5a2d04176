//! Eight workers pay overlapping orders from one wallet, through validators on this machine.
//!
//! `cargo bench -p tessel-cli --bench orders [-- ORDERS [PER_SECOND [COPIES [VALIDATORS]]]]`, by default 100000 10000 2 7. Each order
//! is given to COPIES workers, which call different nodes first. There are three runs, with new numbers each:
//!
//! 1. Eight [`Payer`]s get the orders at that rate. A wait lasts from when an order is due until its receipt is verified.
//! 2. Eight `tessel pay` get them all at once.
//! 3. The same across a handover, while workers and one validator at a time are killed. Each worker starts in an empty home.
//!    Once a quarter is paid, a region is lost for good: as many validators as the chain can spare, and the workers beside them.
//!
//! It fails unless the wallet's verified statement then has each order exactly once, with its own payee and amount.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tessel_client::{Nodes, Order, Payer, Period, Verifier};
use tessel_node::founding::read_chain;
use tessel_protocol::{Address, Chain, Payee, Rules, Serial, Wallet};

const WORKERS: u64 = 8;
const PAYEES: u32 = 1_000;
const EPOCH_SLOTS: u32 = 16;
const POLL: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(120);

/// It is killed when it is dropped.
struct Process(Child);

struct Bench {
    dir: PathBuf,
    urls: Vec<String>,
    validators: Vec<Process>,
    payees: Vec<Address>,
    orders: u64,
    copies: u64,
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn tessel(dir: &Path, line: &str) -> Result<Process> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tessel"));
    let home = tempfile::tempdir_in(dir)?.keep();
    let log = fs::File::options().create(true).append(true).open(dir.join("log"))?;
    command.args(line.split(' ')).current_dir(dir).env_clear().env("HOME", home);
    Ok(Process(command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).spawn()?))
}

fn validator(dir: &Path, number: usize) -> Result<Process> {
    tessel(dir, &format!("node --supervised --statements --home net/validator-{number}"))
}

impl Bench {
    /// A devnet founds the chain, and its validators are then run from here.
    fn start(dir: &Path, orders: u64, copies: u64, size: usize) -> Result<Self> {
        let options = format!("--validators {size} --wallets {} --epoch-slots {EPOCH_SLOTS}", PAYEES + 1);
        let (mut devnet, list) =
            (tessel(dir, &format!("devnet --dir net {options}"))?, dir.join("net/nodes.json"));
        while !list.exists() {
            ensure!(devnet.0.try_wait()?.is_none(), "the devnet has ended");
            thread::sleep(POLL);
        }
        let urls: Vec<String> = serde_json::from_slice(&fs::read(list)?)?;
        nix::sys::signal::kill(nix::unistd::Pid::from_raw(devnet.0.id() as i32), nix::sys::signal::SIGTERM)?;
        devnet.0.wait()?;
        let validators = (0..size).map(|number| validator(dir, number)).collect::<Result<_>>()?;
        let payees = (1..=PAYEES).map(|number| Wallet::dev(number).address()).collect();
        Ok(Self { dir: dir.into(), urls, validators, payees, orders, copies })
    }

    fn order(&self, number: u64) -> Order {
        // A few payees get most.
        let skewed = (number.wrapping_mul(2_654_435_761) % 1_000).pow(3) / 1_000_000;
        Order {
            number,
            to: Payee { address: self.payees[skewed as usize], tag: None },
            amount: 1 + number % 997,
        }
    }

    fn share(&self, run: u64, worker: u64) -> impl Iterator<Item = Order> {
        let numbers = run * self.orders..(run + 1) * self.orders;
        numbers
            .filter(move |number| (number + worker) % WORKERS < self.copies)
            .map(|number| self.order(number))
    }

    fn urls_of(&self, worker: u64) -> Vec<String> {
        self.urls.iter().cycle().skip(worker as usize).take(self.urls.len()).cloned().collect()
    }

    fn nodes_of(&self, worker: u64) -> Result<Nodes> {
        let chain = read_chain(&self.dir.join("net/genesis.json"))?;
        Ok(Nodes::new(&self.urls_of(worker), &Verifier::new(chain.into()).noting_forks_in(None))?)
    }

    async fn chain(&self) -> Result<Chain> {
        Ok(self.nodes_of(0)?.ask(Instant::now() + PATIENCE, |node| node.present_chain()).await?)
    }

    async fn paced(&self, run: u64, per_second: f64) -> Result<()> {
        let payers = (0..WORKERS).map(|worker| Ok(Payer::new(self.nodes_of(worker)?, Wallet::dev(0))));
        let payers: Vec<_> = payers.collect::<Result<_>>()?;
        let (began, mut calls) = (Instant::now(), Vec::new());
        for step in 0..self.orders {
            let (order, due) = (
                self.order(run * self.orders + step),
                began + Duration::from_secs_f64(step as f64 / per_second),
            );
            if due > Instant::now() {
                tokio::time::sleep_until(due.into()).await;
            }
            for copy in 0..self.copies {
                let payer = payers[((step + copy) % WORKERS) as usize].clone();
                calls.push(tokio::spawn(async move {
                    payer.pay(order, due + PATIENCE).await.map(|_| due.elapsed())
                }));
            }
        }
        let mut waits = Vec::new();
        for call in calls {
            waits.push(call.await??.as_millis());
        }
        waits.sort();
        let [p50, p99, most] = [50, 99, 100].map(|share| waits[(waits.len() - 1) * share / 100]);
        println!(
            "paced at {per_second} a second: {}; waits of {p50} ms (p50), {p99} (p99), {most} (most)",
            self.rate(began)
        );
        Ok(())
    }

    fn rate(&self, began: Instant) -> String {
        let seconds = began.elapsed().as_secs_f64();
        format!("{} orders in {seconds:.1} s, {:.0} a second", self.orders, self.orders as f64 / seconds)
    }

    fn write_files(&self, run: u64) -> Result<()> {
        (0..WORKERS).try_for_each(|worker| {
            let rows = self.share(run, worker).map(|it| format!("{},{},{}\n", it.number, it.to, it.amount));
            Ok(fs::write(
                self.dir.join(format!("{worker}.csv")),
                format!("order,to,amount\n{}", String::from_iter(rows)),
            )?)
        })
    }

    fn worker(&self, worker: u64) -> Result<Process> {
        let urls = self.urls_of(worker).join(",");
        tessel(&self.dir, &format!("pay {worker}.csv --from dev:0 --genesis net/genesis.json --node {urls}"))
    }

    fn at_once(&self, run: u64) -> Result<()> {
        self.write_files(run)?;
        let began = Instant::now();
        finish((0..WORKERS).map(|worker| self.worker(worker)).collect::<Result<_>>()?)?;
        println!("all at once: {}", self.rate(began));
        Ok(())
    }

    async fn amid_faults(&mut self, run: u64) -> Result<()> {
        self.write_files(run)?;
        let (nodes, account) = (self.nodes_of(0)?, Wallet::dev(0).address());
        let (slot, last_slot) =
            (nodes.chain().slot_duration(), |it: &Chain| it.epoch().slot() + (EPOCH_SLOTS - 1));
        let epoch = loop {
            match self.chain().await? {
                chain if chain.slot_at(tessel_node::now()) == last_slot(&chain) => {
                    break chain.epoch().number;
                }
                _ => tokio::time::sleep(POLL).await,
            }
        };
        let (began, mut random) = (Instant::now(), StdRng::seed_from_u64(run));
        let mut workers: Vec<_> = (0..WORKERS).map(|worker| self.worker(worker)).collect::<Result<_>>()?;
        let (mut kills, mut crashes, end) = (0, 0, (run + 1) * self.orders);
        let (size, spared) = (self.urls.len(), self.urls.len() - (self.urls.len() - 1) / 3);
        let paid = async || {
            let proof = nodes.ask(Instant::now() + PATIENCE, |node| node.account_proof(account)).await?;
            proof.and_then(|it| it.settings).map(|it| it.orders).context("the wallet has no settings")
        };
        while let left @ 1.. = end - paid().await? {
            if left <= self.orders * 3 / 4 && self.validators.len() > spared {
                self.validators.truncate(spared);
                for worker in (0..WORKERS).filter(|&it| it as usize % size >= spared) {
                    (workers[worker as usize], kills) = (self.worker(worker)?, kills + 1);
                }
                println!("lost {} of {size} validators, with {left} orders unpaid", size - spared);
            }
            ensure!(began.elapsed() < PATIENCE, "the orders are not all paid");
            tokio::time::sleep(Duration::from_millis(random.random_range(500..1_500))).await;
            let victim = random.random_range(0..WORKERS);
            _ = workers[victim as usize].0.kill();
            (workers[victim as usize], kills) = (self.worker(victim)?, kills + 1);
            if began.elapsed() > slot / 2 + 3 * slot * crashes {
                let victim = 1 + crashes as usize % (spared - 1);
                self.validators[victim].0.kill().and_then(|()| self.validators[victim].0.wait())?;
                (self.validators[victim], crashes) = (validator(&self.dir, victim)?, crashes + 1);
            }
        }
        let rate = self.rate(began);
        ensure!(
            self.validators.len() == spared,
            "the run ended before a region was lost; give it more orders"
        );
        finish(workers)?;
        println!(
            "amid {kills} kills of workers and {crashes} of validators, from epoch {epoch} to {}: {rate}",
            self.chain().await?.epoch().number
        );
        Ok(())
    }

    /// Returns in how many epochs the last run's orders were paid.
    async fn audit(&self, runs: u64) -> Result<usize> {
        let (mut paid, mut epochs, mut fees) = (Vec::new(), Vec::new(), 0);
        let post = |it: tessel_client::Posting| {
            let transfer = it.receipt.transfer;
            if let Serial::Order(number) = transfer.serial() {
                paid.push(Order {
                    number,
                    to: Payee { address: transfer.to, tag: transfer.tag },
                    amount: transfer.amount,
                });
                epochs
                    .extend((number >= (runs - 1) * self.orders).then(|| it.receipt.finality.header.epoch()));
                fees += transfer.fee;
            }
        };
        self.nodes_of(0)?.home().read_statement(Wallet::dev(0).address(), Period::default(), post).await?;
        paid.sort_by_key(|it| it.number);
        ensure!(
            paid.iter().copied().eq((0..runs * self.orders).map(|it| self.order(it))),
            "the statement has other orders"
        );
        println!("the statement has each of the {} orders once, for {fees} in fees", paid.len());
        epochs.dedup();
        Ok(epochs.len())
    }
}

fn finish(workers: Vec<Process>) -> Result<()> {
    workers.into_iter().try_for_each(|mut worker| {
        ensure!(worker.0.wait()?.success(), "a worker has failed");
        Ok(())
    })
}

async fn run(dir: &Path) -> Result<()> {
    let numbers = Vec::from_iter(std::env::args().filter_map(|it| it.parse::<u64>().ok()));
    let [orders, per_second, copies, size] =
        std::array::from_fn(|at| numbers.get(at).copied().unwrap_or([100_000, 10_000, 2, 7][at]));
    let mut bench = Bench::start(dir, orders, copies, size as usize)?;
    while bench.chain().await.is_err() {
        tokio::time::sleep(POLL).await;
    }
    // The first change pays ahead for the records of the first orders.
    let owner = Payer::new(bench.nodes_of(0)?, Wallet::dev(0)).with_max_fee(1_000).with_fee(1_000);
    while bench.chain().await?.rules() < Rules::V9 {
        tokio::time::sleep(POLL).await;
    }
    owner.set(|old| tessel_protocol::Choice { takes_orders: true, ..old }, Instant::now() + PATIENCE).await?;
    bench.paced(0, per_second as f64).await?;
    bench.at_once(1)?;
    bench.amid_faults(2).await?;
    ensure!(bench.audit(3).await? > 1, "the last run met no handover; give it more orders");
    Ok(())
}

fn main() -> Result<()> {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let ended = tokio::runtime::Builder::new_multi_thread().enable_all().build()?.block_on(run(dir.path()));
    ended.with_context(|| format!("the chain and the log are in {}", dir.keep().display()))
}
