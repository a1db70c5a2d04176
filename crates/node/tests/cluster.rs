//! Whole nodes, on real sockets and disks, in one process.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tessel_client::{Client, Endpoint, Outcome, Verifier};
use tessel_ledger::State;
use tessel_node::devnet::{self, Devnet, Plan};
use tessel_node::{Config, Hooks, Node};
use tessel_protocol::{Header, Height, Receipt, Slot, Time, Transfer, ValidatorId, Wallet, fixture};
use tessel_protocol::{Parameters, Rules};
use tessel_replica::{Doubt, Era, Fault, Input, Machine, Message, Output, Phase, Status};
use tessel_store::{Batch, Store};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Far longer than anything takes, so that only a node that is stuck fails a test.
const PATIENCE: Duration = Duration::from_secs(120);

fn found(folder: &Path, validators: u16) -> Vec<Config> {
    found_with(folder, validators, fixture::PARAMETERS)
}

fn found_with(folder: &Path, validators: u16, parameters: Parameters) -> Vec<Config> {
    let plan = Plan {
        // With equal keys, chains that are founded in one millisecond are one, and share their mirrors.
        seed: rand::random(),
        validators,
        wallets: 10,
        start: tessel_node::now(),
        slot_ms: 600,
        parameters,
    };
    Devnet::derive(plan).unwrap().write_local(folder).unwrap()
}

fn start(config: &Config) -> Node {
    Node::start(config.clone(), Hooks::default()).unwrap()
}

fn await_running(node: &Node) {
    let began = Instant::now();
    while node.handle().status().phase != Phase::Running {
        assert!(began.elapsed() < PATIENCE, "stuck at {:?}", node.handle().status());
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Pays through `node`, and returns the receipt, which the client has verified.
fn pay(node: &Node, nonce: u64) -> Receipt {
    let (chain, wallet) = (node.handle().chain(), Wallet::dev(0));
    let (from, to, last_valid_slot) = (wallet.address(), Wallet::dev(1).address(), Slot(100_000));
    let signed = wallet.sign(Transfer {
        chain: chain.id(),
        from,
        to,
        amount: 5,
        fee: 1,
        nonce,
        last_valid_slot,
        tag: None,
    });
    let (client, began) = (Client::new(&node.url(), Verifier::new(chain.clone())).unwrap(), Instant::now());
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        loop {
            match client.submit(&signed, Duration::from_secs(10)).await.unwrap() {
                Outcome::Finalized { receipt } => return *receipt,
                Outcome::Refused(problem) if !problem.retry => panic!("{problem:?}"),
                _ => assert!(began.elapsed() < PATIENCE, "no receipt at {:?}", node.handle().status()),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
}

#[test]
fn a_chain_with_lanes_pays_through_each_node_and_through_one_that_has_started_again() {
    let folder = tempfile::tempdir().unwrap();
    let configs = found_with(folder.path(), 4, Parameters { rules: Rules::V8, ..fixture::PARAMETERS });
    let mut nodes = Vec::from_iter(configs.iter().map(start));
    let heights =
        Vec::from_iter(nodes.iter().zip(0..).map(|(node, nonce)| pay(node, nonce).finality.header.height));
    assert!(heights.is_sorted_by(|one, next| one < next));
    nodes.pop().unwrap().stop().unwrap();
    let missed = pay(&nodes[0], 4).finality.header.height;
    nodes.push(start(&configs[3]));
    pay(&nodes[3], 5);
    assert!(nodes[3].handle().store().finality_proof(missed).unwrap().is_some());
}

/// B7. It is the only validator, so nobody tells it that the chain is further.
#[test]
fn a_node_whose_store_has_gone_back_does_not_answer_from_it() {
    let folder = tempfile::tempdir().unwrap();
    let config = found(folder.path(), 1).remove(0);
    let node = start(&config);
    pay(&node, 0);
    node.stop().unwrap();
    // With no record it signs nothing, so the chain stays at the genesis.
    let aside = |path: std::path::PathBuf| (path.with_extension("aside"), path);
    let moved = [config.store_path(), config.record_path()].map(aside);
    moved.iter().for_each(|(aside, path)| std::fs::rename(path, aside).unwrap());

    let (node, began) = (start(&config), Instant::now());
    while node.handle().status().phase == Phase::Starting {
        assert!(began.elapsed() < PATIENCE);
        std::thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(node.handle().status().phase, Phase::CatchingUp);
    node.stop().unwrap();

    std::fs::remove_dir_all(config.store_path()).unwrap();
    moved.iter().for_each(|(aside, path)| std::fs::rename(aside, path).unwrap());
    pay(&start(&config), 1);
}

/// First a write in the middle of its log has rotted, and then every snapshot has.
#[test]
fn a_validator_whose_store_is_damaged_goes_back_and_catches_up_with_no_operator() {
    let folder = tempfile::tempdir().unwrap();
    let configs = found(folder.path(), 4);
    let mut nodes = Vec::from_iter(configs.iter().map(start));
    let (config, chain) = (&configs[3], nodes[0].handle().chain().clone());
    for (nonce, name) in [(0, "log"), (2, "snapshots")] {
        let height = pay(&nodes[3], nonce).finality.header.height;
        nodes.pop().unwrap().stop().unwrap();
        let load = |store: &Store| {
            let first = tessel_node::founding::read_accounts(&config.accounts, &chain).unwrap();
            store.load_state(&chain, || Ok(first))
        };
        let (store, mut batch) = (config.open_store(&chain).unwrap(), Batch::default());
        if name == "snapshots" {
            batch.snapshot(store.applied().unwrap().unwrap().height, load(&store).unwrap());
            store.write(batch).unwrap();
        }
        drop(store);
        for file in std::fs::read_dir(config.store_path().join(name)).unwrap().map(|it| it.unwrap().path()) {
            let mut bytes = std::fs::read(&file).unwrap();
            let middle = bytes.len() / 2;
            bytes[middle..].iter_mut().take(1_000).for_each(|byte| *byte = !*byte);
            std::fs::write(file, bytes).unwrap();
        }
        assert!(
            config.open_store(&chain).and_then(|store| Ok(load(&store)?)).is_err(),
            "a tool must refuse it"
        );

        nodes.push(start(config));
        pay(&nodes[3], nonce + 1);
        assert!(nodes[3].handle().store().finality_proof(height).unwrap().is_some());
    }
}

/// B7. Here the chain moves, so nothing but the height that it once reported keeps the node from answering.
#[test]
fn a_node_that_is_level_and_below_what_it_once_reported_says_why_it_does_not_answer() {
    let folder = tempfile::tempdir().unwrap();
    let (config, far) = (found(folder.path(), 1).remove(0), Height(1_000_000));
    let chain = tessel_node::founding::read_chain(&config.genesis).unwrap();
    let header = Arc::new(Header { height: far, ..fixture::header(&chain, None, far.0) });
    let mut batch = Batch::default();
    batch.trust(Arc::clone(&header));
    batch.skip_to(header, State::new(Vec::new(), 0).unwrap());
    Store::open_guarded(&folder.path().join("lost"), &config.data, &chain).unwrap().write(batch).unwrap();

    let (node, began) = (start(&config), Instant::now());
    while node.handle().status().doubt != Some(Doubt::GoneBack(far)) {
        let status = node.handle().status();
        assert!(status.phase.refusal().is_some() && began.elapsed() < PATIENCE, "{status:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(node.handle().status().phase, Phase::CatchingUp);
}

/// B40. It is a quorum by itself.
#[test]
fn a_validator_goes_by_the_time_from_before_its_clock_jumped_ahead_even_after_a_restart() {
    const DAY_MS: u64 = 86_400_000;
    static AHEAD_MS: AtomicU64 = AtomicU64::new(0);
    let folder = tempfile::tempdir().unwrap();
    let config = found(folder.path(), 1).remove(0);
    let start = || {
        let clock = Arc::new(|| tessel_node::now() + AHEAD_MS.load(Relaxed));
        Node::start(config.clone(), Hooks { clock, ..Hooks::default() }).unwrap()
    };
    // A day of these slots would expire the payment.
    let pay_under = |node: &Node, nonce, ahead_ms| {
        AHEAD_MS.store(ahead_ms, Relaxed);
        pay(node, nonce);
        assert_eq!(node.handle().status().distrusted_clock.is_some(), ahead_ms > 0);
        assert!(node.handle().now() < tessel_node::now() + DAY_MS / 2);
    };
    let node = start();
    pay_under(&node, 0, DAY_MS);
    node.stop().unwrap();
    let node = start();
    pay_under(&node, 1, DAY_MS);
    pay_under(&node, 2, 0);
}

/// B77. An answer that was on its way would wake it too, so the clock is set several times.
#[test]
fn a_follower_goes_on_when_its_clock_is_set_back() {
    static BEHIND_MS: AtomicU64 = AtomicU64::new(0);
    let folder = tempfile::tempdir().unwrap();
    let upstream = start(&found(folder.path(), 1)[0]);
    let config = Config::follower(folder.path(), vec![upstream.url()], "127.0.0.1:0".parse().unwrap());
    let config = config.write(&folder.path().join("follower")).unwrap();
    let clock = Arc::new(|| tessel_node::now() - BEHIND_MS.load(Relaxed));
    let follower = Node::start(config, Hooks { clock, ..Hooks::default() }).unwrap();
    await_running(&follower);
    for _ in 0..3 {
        BEHIND_MS.fetch_add(3_600_000, Relaxed);
        let (goal, began) = (upstream.handle().status().height + 3, Instant::now());
        while follower.handle().status().height < goal {
            assert!(began.elapsed() < PATIENCE, "stuck at {:?}", follower.handle().status());
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

/// B19 and B28. Each follows the one before it, and a dead node.
#[test]
fn followers_in_a_row_answer_and_are_ready_whatever_their_clocks_show() {
    let folder = tempfile::tempdir().unwrap();
    let mut nodes: Vec<_> = found(folder.path(), 2).iter().map(start).collect();
    for error_ms in [-3_600_000, 3_600_000] {
        let upstreams = vec!["http://127.0.0.1:1".into(), nodes[nodes.len() - 1].url()];
        let config = Config::follower(folder.path(), upstreams, "127.0.0.1:0".parse().unwrap());
        let config = config.write(&folder.path().join(format!("follower{error_ms}"))).unwrap();
        let clock = Arc::new(move || Time(tessel_node::now().0.saturating_add_signed(error_ms)));
        nodes.push(Node::start(config, Hooks { clock, ..Hooks::default() }).unwrap());
    }
    let (runtime, began) = (tokio::runtime::Runtime::new().unwrap(), Instant::now());
    for node in &nodes {
        let endpoint = Endpoint::new(&node.url()).unwrap();
        let is_ready = || runtime.block_on(endpoint.status()).is_ok_and(|status| status.is_finalizing());
        while node.handle().status().met.is_none() || !is_ready() {
            assert!(began.elapsed() < PATIENCE, "stuck at {:?}", node.handle().status());
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

fn follow(folder: &Path, http: SocketAddr, upstreams: &[SocketAddr]) -> Node {
    let config = Config::follower(folder, upstreams.iter().map(|it| format!("http://{it}")).collect(), http);
    start(&config.write(&folder.join(format!("follower{}", http.port()))).unwrap())
}

/// The relay does what a name does: a connection stays with the node that it first led to.
#[test]
fn b1343_a_follower_leaves_a_stalled_upstream_that_still_answers() {
    let folder = tempfile::tempdir().unwrap();
    let config = found(folder.path(), 1).remove(0);
    let [source, old, name, own] = devnet::free_addresses(4).unwrap()[..] else { panic!() };
    let (validator, between) = (start(&config), follow(folder.path(), source, &[config.http]));
    let stalling = follow(folder.path(), old, &[source]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind(name)).unwrap();
    let (target, leads_to) = tokio::sync::watch::channel(old);
    // For each question about the upstream's status, the port that it came from.
    let (asked, questions) = std::sync::mpsc::channel();
    runtime.spawn(async move {
        while let Ok((mut near, from)) = listener.accept().await {
            let (far, asked) = (tokio::net::TcpStream::connect(*leads_to.borrow()), asked.clone());
            tokio::spawn(async move {
                let (mut far, mut bytes) = (far.await?, [0; 4_096]);
                let ((mut requests, mut back), (mut answers, mut on)) = (near.split(), far.split());
                let pass_on = async {
                    while let length @ 1.. = requests.read(&mut bytes).await? {
                        _ = bytes.starts_with(b"GET /v1/status").then(|| asked.send(from.port()));
                        on.write_all(&bytes[..length]).await?;
                    }
                    on.shutdown().await
                };
                tokio::try_join!(pass_on, tokio::io::copy(&mut answers, &mut back))
            });
        }
    });
    let follower = follow(folder.path(), own, &[name]);
    let hops = || runtime.block_on(Endpoint::new(&follower.url()).unwrap().status()).unwrap().hops;
    let await_hops = |wanted| {
        let began = Instant::now();
        while hops() != wanted {
            assert!(began.elapsed() < PATIENCE, "{:?} hops, and not {wanted:?}", hops());
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    await_hops(Some(3));
    between.stop().unwrap();
    await_hops(None);
    // Chance alone opens a new connection now and then, so a recovery would show little.
    questions.try_iter().for_each(drop);
    let ports = BTreeSet::from_iter((0..20).map(|_| questions.recv_timeout(PATIENCE).unwrap()));
    assert!(ports.len() >= 10, "it asks twice in a slot, and should dial once in each: {ports:?}");
    target.send(config.http).unwrap();
    await_hops(Some(1));
    pay(&follower, 0);
    assert!(!stalling.has_stopped() && !validator.has_stopped());
}

#[test]
fn a_lone_validator_finalizes_and_traces_across_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let mut configs = found(folder.path(), 1);
    let trace = configs[0].trace.insert(folder.path().join("trace.jsonl")).clone();
    for nonce in 0..2 {
        let node = start(&configs[0]);
        pay(&node, nonce);
        node.stop().unwrap();
    }
    let text = std::fs::read_to_string(trace).unwrap();
    let events = text.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    assert_eq!(events.filter(|event| event["event"] == "started").count(), 2);
}

#[test]
fn receipts_outlive_a_restart_of_every_validator() {
    let folder = tempfile::tempdir().unwrap();
    let configs = found(folder.path(), 4);
    let nodes: Vec<_> = configs.iter().map(start).collect();
    let receipt = pay(&nodes[0], 0);
    drop(nodes);
    let nodes: Vec<_> = configs.iter().map(start).collect();
    pay(&nodes[1], 1);
    assert_eq!(pay(&nodes[2], 0).finality.header, receipt.finality.header);
}

#[test]
fn a_wiped_validator_and_a_follower_catch_up_and_serve() {
    let folder = tempfile::tempdir().unwrap();
    let configs = found(folder.path(), 4);
    let mut nodes: Vec<_> = configs.iter().map(start).collect();
    nodes.iter().for_each(await_running);
    pay(&nodes[0], 0);
    nodes.pop();
    std::fs::remove_dir_all(&configs[3].data).unwrap();
    let receipt = pay(&nodes[0], 1);

    let wiped = start(&configs[3]);
    await_running(&wiped);
    assert_eq!(pay(&wiped, 1).finality.header, receipt.finality.header);

    let dead = format!("http://{}", devnet::free_addresses(1).unwrap()[0]);
    let config = Config::follower(folder.path(), vec![dead, nodes[0].url()], "127.0.0.1:0".parse().unwrap());
    let follower = start(&config.write(&folder.path().join("follower")).unwrap());
    assert_eq!(pay(&follower, 1).finality.header, receipt.finality.header);
    pay(&follower, 2);
}

#[test]
fn a_second_node_on_the_same_home_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let configs = found(folder.path(), 1);
    let _first = start(&configs[0]);
    let error = Node::start(configs[0].clone(), Hooks::default()).err().unwrap();
    assert!(error.to_string().contains("signing record"), "{error:#}");
}

#[test]
fn a_validator_that_moves_is_found_and_is_remembered_when_nobody_can_tell_again() {
    let folder = tempfile::tempdir().unwrap();
    let mut configs = found(folder.path(), 2);
    // Both are needed, so each receipt shows that the two hear each other.
    let relocate = |config: &mut Config| {
        let (validator, address) =
            (config.validator.as_mut().unwrap(), devnet::free_addresses(1).unwrap()[0]);
        (validator.udp, validator.address) = (address, Some(address));
    };
    relocate(&mut configs[0]);
    let nodes: Vec<_> = configs.iter().map(start).collect();
    pay(&nodes[0], 0);
    drop(nodes);
    // Now neither is where the peers file says.
    relocate(&mut configs[1]);
    let nodes: Vec<_> = configs.iter().map(start).collect();
    pay(&nodes[1], 1);
}

/// Validator `stranger` is no keeper of the payment's era, and the follower has no other upstream.
#[test]
fn a_validator_that_has_pruned_a_block_gets_it_for_a_client_and_for_a_follower() {
    let folder = tempfile::tempdir().unwrap();
    let short = |config| Config { era_blocks: NonZeroU32::new(32), keep_bodies: Some(1), ..config };
    let configs = Vec::from_iter(found(folder.path(), 4).into_iter().map(short));
    let nodes = Vec::from_iter(configs.iter().map(start));
    let receipt = pay(&nodes[0], 0);
    let (chain, height) = (nodes[0].handle().chain(), receipt.finality.header.height);
    let era = Era::of(&configs[0].limits(), height);
    let stranger = &nodes[chain.validators().find(|&it| !era.is_kept_by(&chain, it)).unwrap().index()];
    let until = |what: &str, is_so: &dyn Fn() -> bool| {
        let began = Instant::now();
        while !is_so() {
            assert!(began.elapsed() < 3 * PATIENCE, "never {what}");
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    let holds = |node: &Node| node.handle().store().held().unwrap().contains(&height);
    until("pruned", &|| stranger.handle().tip().height > height && !holds(stranger));

    let follow = |name, archive| {
        let config =
            Config::follower(folder.path(), vec![stranger.url()], devnet::free_addresses(1).unwrap()[0]);
        let config = Config { archive, era_blocks: configs[0].era_blocks, ..config };
        start(&config.write(&folder.path().join(name)).unwrap())
    };
    let (follower, archive) = (follow("follower", false), follow("archive", true));
    until("took a state", &|| follower.handle().tip().height > height);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for node in [stranger, &follower] {
        let client = Client::new(&node.url(), Verifier::new(chain.clone())).unwrap();
        until("got the block", &|| {
            runtime.block_on(client.block(height)).is_ok_and(|it| it.unwrap().transfers == [receipt.transfer])
        });
    }
    assert!(!holds(stranger), "what is fetched for others is not stored");
    until("became whole", &|| {
        archive.handle().tip().height > height
            && archive.handle().store().history_start().unwrap() == Height(1)
    });
}

/// A replica whose next review is due as soon as the last has ended, as on a full core.
struct Swamped {
    replica: Box<dyn Machine>,
    unreviewed: u64,
    /// The most pieces that it has read between two ticks.
    most: Arc<AtomicU64>,
}

impl Machine for Swamped {
    fn handle(&mut self, now: Time, input: Input, out: &mut Vec<Output>) -> Result<(), Fault> {
        match &input {
            Input::Tick => {
                self.most.fetch_max(std::mem::take(&mut self.unreviewed), Relaxed);
                std::thread::sleep(Duration::from_millis(10));
            }
            Input::Message { message, .. } if matches!(message.bare(), Message::Pieces(_)) => {
                self.unreviewed += 1
            }
            _ => {}
        }
        self.replica.handle(now, input, out)
    }

    fn deadline(&self) -> Time {
        Time(0)
    }

    fn status(&self) -> Status {
        self.replica.status()
    }

    fn payer(&self, sender: ValidatorId) -> Option<ValidatorId> {
        self.replica.payer(sender)
    }

    fn check(&self) -> Result<(), String> {
        self.replica.check()
    }
}

#[test]
fn b540_a_swamped_node_that_is_behind_reads_its_answers_before_it_asks_again() {
    let folder = tempfile::tempdir().unwrap();
    let configs = found(folder.path(), 4);
    let others = Vec::from_iter(configs[1..].iter().map(start));
    others.iter().for_each(await_running);
    (0..8).for_each(|nonce| drop(pay(&others[0], nonce)));

    let most = Arc::<AtomicU64>::default();
    let (seen, began) = (Arc::clone(&most), Instant::now());
    let hooks = Hooks {
        machine: Box::new(|replica, _, _| Box::new(Swamped { replica, unreviewed: 0, most })),
        ..Hooks::default()
    };
    let _late = Node::start(configs[0].clone(), hooks).unwrap();
    while seen.load(Relaxed) < 4 {
        assert!(began.elapsed() < PATIENCE, "it reads one piece, and then asks for more");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn b632_a_validator_gets_from_an_upstream_the_bodies_that_no_validator_has() {
    let folder = tempfile::tempdir().unwrap();
    let mut config = Config { era_blocks: NonZeroU32::new(8), ..found(folder.path(), 1).remove(0) };
    let node = start(&config);
    let follower = Config::follower(folder.path(), vec![node.url()], devnet::free_addresses(1).unwrap()[0]);
    let follower = Config { archive: true, era_blocks: config.era_blocks, ..follower };
    let archive = start(&follower.write(&folder.path().join("archive")).unwrap());
    let height = pay(&node, 0).finality.header.height;
    let until_whole = |node: &Node| {
        let (began, store) = (Instant::now(), node.handle().store());
        while store.snapshot_heights().unwrap().first() < Some(&height)
            || store.history_start().unwrap() > Height(1)
        {
            assert!(began.elapsed() < 3 * PATIENCE, "it holds {:?}", store.held());
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    [&node, &archive].into_iter().for_each(until_whole);
    let mut batch = Batch::default();
    batch.prune(Height(1)..height + 1);
    node.handle().store().write(batch).unwrap();
    assert!(node.handle().store().history_start().unwrap() > height);
    node.stop().unwrap();

    config.follower = Config::follower(folder.path(), vec![archive.url()], config.http).follower;
    until_whole(&start(&config));
}
