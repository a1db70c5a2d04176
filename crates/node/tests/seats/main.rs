//! Validators that come and go, as whole nodes on real sockets and disks.

mod evidence;
mod history;
mod leavers;
#[path = "../../../client/tests/serving/mod.rs"]
#[allow(dead_code, reason = "the client's tests use the rest")]
mod serving;

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tessel_client::{Client, Error, Outcome, Seats, Upstream, Verifier};
use tessel_network::Priority;
use tessel_network::transport::{Seals, cut, whole_message};
use tessel_node::devnet::{self, Devnet, Plan};
use tessel_node::{Config, Hooks, Keys, Node};
use tessel_protocol::{Address, Certificate, Chain, Evidence, Exit, Newcomer, Offence, Receipt, SeatAction};
use tessel_protocol::{
    SeatOrder, SigningKey, Slot, Statement, Transfer, TrustedCheckpoint, ValidatorId, Vote, Wallet, encode,
    escrow, fixture,
};
use tessel_replica::{Message, Phase, Request};

/// Far longer than anything takes, so that only a node that is stuck fails a test.
const PATIENCE: Duration = Duration::from_secs(120);
const FOUNDERS: u16 = 4;
const NODES: u16 = 8;
const DEPOSIT: u64 = 1_000;
const FOREVER: Slot = Slot(100_000);

/// One network runs at a time, since several would starve each other of their short slots.
static TURN: Mutex<()> = Mutex::new(());

/// Node `K` has the keys of development validator `K`, and development wallet `K` is its owner.
struct Network {
    nodes: BTreeMap<u16, Node>,
    devnet: Devnet,
    addresses: Vec<SocketAddr>,
    configs: Vec<Config>,
    _folder: tempfile::TempDir,
    _turn: MutexGuard<'static, ()>,
}

async fn until<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "waited in vain until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

impl Network {
    fn found() -> Self {
        let _turn = TURN.lock();
        let parameters = fixture::PARAMETERS.with_seats(3, DEPOSIT, FOUNDERS);
        let plan = Plan {
            seed: rand::random(),
            validators: FOUNDERS,
            wallets: 10,
            start: tessel_node::now(),
            slot_ms: 600,
            parameters,
        };
        let (devnet, folder) = (Devnet::derive(plan).unwrap(), tempfile::tempdir().unwrap());
        let addresses = devnet::free_addresses(NODES.into()).unwrap();
        let listed = Vec::from_iter(addresses.iter().take(FOUNDERS.into()).map(SocketAddr::to_string));
        devnet.write_shared(folder.path(), &listed).unwrap();
        let write = |(number, &own): (ValidatorId, &SocketAddr)| {
            let others = addresses.iter().filter(|&&it| it != own).map(|it| format!("http://{it}"));
            let follower = Config::follower("..".as_ref(), others.collect(), own).follower;
            let config = Config { follower, ..devnet::config(own, own) };
            devnet.write_home(&devnet::home(folder.path(), number), number, &config).unwrap()
        };
        let configs = (0..).map(ValidatorId).zip(&addresses).map(write).collect();
        let mut network = Self { nodes: BTreeMap::new(), devnet, addresses, configs, _folder: folder, _turn };
        (0..NODES).for_each(|number| network.start(number));
        network
    }

    fn start(&mut self, node: u16) {
        self.nodes
            .insert(node, Node::start(self.configs[usize::from(node)].clone(), Hooks::default()).unwrap());
    }

    /// What its status says of its phase.
    fn detail(&self, node: u16) -> String {
        let client = tessel_client::Endpoint::new(&self.nodes[&node].url()).unwrap();
        evidence::run(client.status()).unwrap().detail.unwrap_or_default()
    }

    fn keys(&self, node: u16) -> Keys {
        self.devnet.plan.keys(ValidatorId(node))
    }

    /// The one that clients use. It is a follower until the last founder has left.
    fn gate(&self) -> &Node {
        &self.nodes[&(NODES - 1)]
    }

    fn client(&self) -> Client {
        Client::new(&self.gate().url(), Verifier::new(Arc::clone(&self.devnet.chain))).unwrap()
    }

    fn escrow(&self, owner: u16) -> Address {
        escrow(self.devnet.chain.id(), Wallet::dev(owner.into()).address())
    }

    /// Its balance and its nonce.
    fn account(&self, address: Address) -> (u64, u64) {
        self.gate().handle().tip().state.find(&address).map_or((0, 0), |(_, it)| (it.balance, it.nonce))
    }

    async fn fund(&self, owner: u16) -> Receipt {
        let (wallet, chain, to) = (Wallet::dev(owner.into()), self.devnet.chain.id(), self.escrow(owner));
        let from = wallet.address();
        let signed = wallet.sign(Transfer {
            chain,
            from,
            to,
            amount: DEPOSIT,
            fee: 11,
            nonce: 0,
            last_valid_slot: FOREVER,
            tag: None,
        });
        until("a deposit is paid", async || {
            match self.client().submit(&signed, Duration::from_secs(10)).await {
                Ok(Outcome::Finalized { receipt }) => Some(*receipt),
                _ => None,
            }
        })
        .await
    }

    async fn request(&self, owner: u16, nonce: u64, action: SeatAction) -> Result<Transfer, Error> {
        let (wallet, chain) = (Wallet::dev(owner.into()), self.devnet.chain.id());
        let order =
            SeatOrder { chain, owner: wallet.address(), fee: 1, nonce, last_valid_slot: FOREVER, action };
        Upstream::new(&self.gate().url())?
            .pass_on(&wallet.sign_order(order.clone()))
            .await
            .map(|()| order.transfer())
    }

    /// Returns once the client has verified its receipt.
    async fn order(&self, owner: u16, action: SeatAction) {
        let nonce = self.account(self.escrow(owner)).1;
        let transfer =
            until("an order is taken", async || self.request(owner, nonce, action.clone()).await.ok()).await;
        until("an order is final", async || {
            let outcome = self.client().transfer(transfer.id(), Duration::ZERO).await;
            matches!(outcome, Ok(Some(Outcome::Finalized { .. }))).then_some(())
        })
        .await
    }

    fn newcomer(&self, owner: u16, node: u16) -> Newcomer {
        let (keys, owner) = (self.keys(node), Wallet::dev(owner.into()).address());
        let consent = self.devnet.chain.consent(&keys.vote_key(), owner).unwrap();
        Newcomer {
            validator: keys.entry(format!("node {node}")),
            address: self.addresses[usize::from(node)],
            consent,
        }
    }

    async fn claim(&self, founder: u16) -> Receipt {
        let (receipt, consent) = (self.fund(founder).await, self.newcomer(founder, founder).consent);
        self.order(founder, SeatAction::Claim { validator: ValidatorId(founder), consent }).await;
        receipt
    }

    async fn join(&self, node: u16) {
        self.fund(node).await;
        self.order(node, SeatAction::Join { newcomer: self.newcomer(node, node) }).await;
    }

    async fn await_voting(&self, node: u16) {
        let is_voting =
            || Some(self.nodes[&node].handle().status()).filter(|it| it.phase == Phase::Running)?.validator;
        until(&format!("node {node} votes"), async || is_voting()).await;
    }

    /// The chain in that epoch, once this node has reached it.
    async fn await_epoch(&self, node: u16, epoch: u32) -> Chain {
        until("an epoch begins", async || self.nodes[&node].handle().chain().in_epoch(epoch)).await
    }

    /// Two votes that conflict, by these founders in epoch 0.
    fn evidence(&self, founders: &[u16]) -> Evidence {
        self.evidence_in(&self.devnet.chain, founders)
    }

    fn evidence_in(&self, chain: &Chain, founders: &[u16]) -> Evidence {
        let [first, second] =
            [0, 1].map(|branch| self.certify(chain, fixture::justify(1, 2, branch), founders));
        Evidence::of(Offence::votes(first, second), chain)
    }

    fn certify(&self, chain: &Chain, vote: Vote, founders: &[u16]) -> Certificate {
        let sign = |&founder| self.keys(founder).vote_key().sign(&chain.message(&Statement::Vote(vote)));
        let shares = Vec::from_iter(founders.iter().map(sign));
        let signature = chain.scheme().aggregate(&Vec::from_iter(&shares)).unwrap();
        Certificate {
            vote,
            signers: chain.members().set_of(founders.iter().copied().map(ValidatorId)),
            signature,
        }
    }
}

fn code<T>(result: Result<T, Error>) -> String {
    let Err(Error::Node(problem)) = result else { panic!("the node did not refuse it") };
    problem.code
}

#[test]
fn every_founder_is_replaced_and_the_chain_goes_on_without_them() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut network = Network::found();
    let first_receipt = runtime.block_on(async {
        let first_receipt = network.claim(0).await;
        tokio::join!(network.claim(1), network.claim(2), network.claim(3), network.join(6));
        for (founder, heir) in [(0, 4), (1, 5)] {
            network.order(founder, SeatAction::Rotate { newcomer: network.newcomer(founder, heir) }).await;
            network.await_voting(heir).await;
        }
        network.order(2, SeatAction::Leave {}).await;
        network.await_voting(6).await;
        assert_eq!(code(network.request(2, 1, SeatAction::Leave {}).await), "seat_refused");
        assert_eq!(code(network.request(2, 2, SeatAction::Withdraw { amount: 1 }).await), "seat_refused");

        // The offence is epochs old, and only a follower is shown it.
        network.join(7).await;
        assert!(!network.client().hand_in(&network.evidence(&[3])).await.unwrap().halted);
        network.await_voting(7).await;
        first_receipt
    });
    (0..FOUNDERS).for_each(|founder| drop(network.nodes.remove(&founder)));
    runtime.block_on(async {
        let Seats { registry, .. } = network.client().endpoint().get("/v1/seats").await.unwrap();
        let exits = Vec::from_iter(registry.departed.iter().map(|it| it.reason));
        assert_eq!(exits, [Exit::Rotated, Exit::Rotated, Exit::Left, Exit::Convicted]);
        assert_eq!([2, 3].map(|owner| network.account(network.escrow(owner)).0), [DEPOSIT - 2, 0]);
        for node in network.nodes.values() {
            Upstream::new(&node.url()).unwrap().hand_in(&network.evidence(&[0, 1, 2])).await.unwrap();
            assert!(
                node.handle().evidence().unwrap().proves_fork(&network.devnet.chain)
                    && !node.handle().is_halted()
            );
        }
        network.fund(8).await;
    });

    // All who were members when this one sat down have gone.
    network.nodes.remove(&4);
    std::fs::remove_dir_all(&network.configs[4].data).unwrap();
    network.start(4);
    runtime.block_on(network.await_voting(4));
    // This one keeps the fork, and loses the handovers that retired its keys.
    network.nodes.remove(&6);
    std::fs::remove_dir_all(network.configs[6].store_path()).unwrap();
    network.start(6);
    runtime.block_on(network.await_voting(6));
    network.nodes.remove(&5);
    runtime.block_on(network.order(8, SeatAction::Withdraw { amount: DEPOSIT - 1 }));
    assert_eq!(network.account(Wallet::dev(8).address()).0, devnet::FIRST_BALANCE - 12);
    // On a slow machine even this one is paid after a handover.
    first_receipt.verify(&network.gate().handle().chain().of(&first_receipt.finality.header)).unwrap();
}

/// The follower's only upstream has stopped, so it can tell nobody.
#[test]
fn b490_validators_halt_on_a_fork_that_only_an_upstream_holds() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut network = Network::found();
    (FOUNDERS..NODES).for_each(|follower| drop(network.nodes.remove(&follower)));
    let stopped = format!("http://{}", network.addresses[usize::from(FOUNDERS)]);
    network.configs[usize::from(NODES - 1)].follower.as_mut().unwrap().upstreams = vec![stopped];
    network.start(NODES - 1);
    runtime.block_on(async {
        assert!(network.client().hand_in(&network.evidence(&[0, 1, 2])).await.unwrap().halted);
        let have_halted = || network.nodes.values().all(|node| node.handle().is_halted());
        until("all have halted", async || have_halted().then_some(())).await
    });
}

/// Founder 3 is down and has no upstream, and the other three have changed their keys.
fn with_a_stranded_founder() -> Network {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut network = Network::found();
    runtime.block_on(network.await_voting(3));
    network.nodes.remove(&3);
    runtime.block_on(async {
        for (founder, heir) in [(0, 4), (1, 5), (2, 6)] {
            network.claim(founder).await;
            network.order(founder, SeatAction::Rotate { newcomer: network.newcomer(founder, heir) }).await;
            network.await_voting(heir).await;
        }
    });
    network.configs[3].follower = None;
    network
}

#[test]
fn b673_a_founder_with_no_upstream_is_led_back_by_keys_that_have_left() {
    let mut network = with_a_stranded_founder();
    network.start(3);
    evidence::run(network.await_voting(3));
}

#[test]
fn b1062_a_founder_that_has_outlasted_the_others_comes_back_with_no_store() {
    let mut network = with_a_stranded_founder();
    network.start(3);
    come_back_with_no_store(network);
}

#[test]
fn b1153_so_does_one_whose_last_fellow_founder_is_down() {
    let mut network = Network::found();
    network.configs[3].follower = None;
    evidence::run(async {
        for (founder, heir) in [(0, 4), (1, 5)] {
            network.claim(founder).await;
            network.order(founder, SeatAction::Rotate { newcomer: network.newcomer(founder, heir) }).await;
            network.await_voting(heir).await;
        }
    });
    come_back_with_no_store(network);
}

#[test]
fn b1153_so_does_one_whose_fellow_founder_has_lost_its_store_too() {
    let mut network = Network::found();
    (2..FOUNDERS).for_each(|founder| network.configs[usize::from(founder)].follower = None);
    evidence::run(async {
        network.claim(0).await;
        network.order(0, SeatAction::Rotate { newcomer: network.newcomer(0, 4) }).await;
        network.await_voting(4).await;
    });
    network.await_checkpoints(&[2, 3]);
    (0..FOUNDERS).for_each(|founder| drop(network.nodes.remove(&founder)));
    for founder in [2, 3] {
        std::fs::remove_dir_all(network.configs[usize::from(founder)].store_path()).unwrap();
        network.start(founder);
    }
    evidence::run(network.await_voting(3));
}

impl Network {
    /// Until each has saved one of the set that node 4 sits in.
    fn await_checkpoints(&self, nodes: &[u16]) {
        let members = self.nodes[&4].handle().chain().members().clone();
        let has_saved = |node: &u16| {
            let saved = std::fs::read(self.configs[usize::from(*node)].data.join("checkpoint.json")).ok()?;
            let saved: TrustedCheckpoint = serde_json::from_slice(&saved).ok()?;
            (*self.devnet.chain.through(&saved.handovers).ok()?.members() == members).then_some(())
        };
        evidence::run(until("each has saved a checkpoint", async || nodes.iter().try_for_each(has_saved)));
    }
}

/// Founder 3 does, while the other founders are down.
fn come_back_with_no_store(mut network: Network) {
    network.await_checkpoints(&[3]);
    let config = network.configs[3].clone();
    (0..=3).for_each(|founder| drop(network.nodes.remove(&founder)));
    std::fs::remove_dir_all(config.store_path()).unwrap();
    // A founder that saw them join has no announcement of theirs.
    std::fs::remove_file(config.data.join("addresses")).ok();
    network.start(3);
    evidence::run(network.await_voting(3));
}

#[test]
fn known_b673_it_stays_behind_if_those_are_switched_off() {
    let mut network = with_a_stranded_founder();
    (0..3).for_each(|founder| drop(network.nodes.remove(&founder)));
    network.start(3);
    evidence::run(network.await_epoch(4, network.nodes[&4].handle().chain().epoch().number + 2));
    assert_ne!(network.nodes[&3].handle().status().phase, Phase::Running, "B673 seems to be mended");
    assert!(network.detail(3).contains("may have left while it was away"), "{}", network.detail(3));
}

/// As when a backup is put in place of its store.
#[test]
fn known_b2252_it_stays_behind_though_its_own_checkpoint_knows_their_heirs() {
    let mut network = with_a_stranded_founder();
    let store = network.nodes[&4].handle().store().clone();
    evidence::run(network.await_epoch(4, store.epoch() + 1));
    let checkpoint = evidence::run(until("a block is final", async || store.checkpoint().unwrap()));
    std::fs::write(network.configs[3].data.join("checkpoint.json"), serde_json::to_vec(&checkpoint).unwrap())
        .unwrap();
    (0..3).for_each(|founder| drop(network.nodes.remove(&founder)));
    network.start(3);
    evidence::run(network.await_epoch(4, store.epoch() + 2));
    assert_ne!(network.nodes[&3].handle().status().phase, Phase::Running, "B2252 seems to be mended");
}

#[test]
fn b1063_a_leaver_that_was_no_founder_is_still_called_after_a_restart() {
    let mut network = Network::found();
    evidence::run(async {
        network.claim(0).await;
        for heir in [4, 5] {
            network.order(0, SeatAction::Rotate { newcomer: network.newcomer(0, heir) }).await;
            network.await_voting(heir).await;
        }
    });
    network.nodes.clear();
    let socket = UdpSocket::bind(network.addresses[4]).unwrap();
    socket.set_nonblocking(true).unwrap();
    (1..FOUNDERS).for_each(|node| network.start(node));
    evidence::run(until("it is called", async || socket.recv(&mut [0; 2_000]).ok()));
}

/// Founder 0 has changed its key, and the test has taken the place of founder 3.
fn with_a_leaver_and_a_founders_socket() -> (Network, UdpSocket, Seals) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut network = Network::found();
    runtime.block_on(async {
        network.claim(0).await;
        network.order(0, SeatAction::Rotate { newcomer: network.newcomer(0, 4) }).await;
        until("it has left", async || network.nodes[&0].handle().status().validator.is_none().then_some(()))
            .await;
    });
    network.nodes.remove(&3);
    let socket = UdpSocket::bind(network.addresses[3]).unwrap();
    socket.set_nonblocking(true).unwrap();
    let seals =
        Seals::new(&network.devnet.chain, ValidatorId(3), &network.keys(3).network_secret(), u64::MAX);
    (network, socket, seals)
}

/// Whether a message that waits is from founder 0, and is the one meant.
fn is_sent(socket: &UdpSocket, seals: &Seals, is_meant: impl Fn(Message) -> bool) -> Option<()> {
    let mut datagram = [0; 2_000];
    loop {
        let length = socket.recv(&mut datagram).ok()?;
        let opened = seals.open(&mut datagram[..length]).filter(|it| it.from == ValidatorId(0));
        if opened.and_then(|it| borsh::from_slice(whole_message(it.frame)?).ok()).is_some_and(&is_meant) {
            return Some(());
        }
    }
}

/// Two leavers that are on different branches meet only if one of them speaks first, and then looks for the epoch that they share.
#[test]
fn b901_a_key_that_has_left_polls_unasked_and_follows_a_rival_epoch_back() {
    let (network, socket, seals) = with_a_leaver_and_a_founders_socket();
    let chain = network.nodes[&0].handle().chain();
    let polls_in = |it: Message| {
        matches!(it.bare(), Message::Ask(Request::Poll { .. })).then(|| it.tag().map_or(0, |tag| tag.number))
    };
    evidence::run(until("it polls", async || {
        is_sent(&socket, &seals, |it| polls_in(it) > Some(chain.epoch().number))
    }));
    let rival = tessel_protocol::EpochId { number: 1, origin: tessel_protocol::Hash::ZERO };
    let answer = Arc::new(Message::Signal { signal: tessel_consensus::Signal::Certified, best: None });
    let frames = cut(Priority::Urgent, &encode(&*answer.tagged(rival)));
    evidence::run(until("it polls in epoch 0", async || {
        socket.send_to(&seals.seal(ValidatorId(0), &frames[0])?, network.addresses[0]).unwrap();
        is_sent(&socket, &seals, |it| polls_in(it) == Some(0))
    }));
}

#[test]
fn b902_a_candidate_that_has_moved_finds_members_that_have_moved() {
    let mut network = Network::found();
    network.nodes.retain(|&node, _| node > 4);
    for (node, moved) in (0..5u16).zip(devnet::free_addresses(5).unwrap()) {
        let validator = network.configs[usize::from(node)].validator.as_mut().unwrap();
        (validator.udp, validator.address) = (moved, Some(moved));
    }
    // The founders know of each other's moves, and the candidate has the first addresses.
    let listed =
        Vec::from_iter(network.configs[..4].iter().map(|it| it.validator.as_ref().unwrap().udp.to_string()));
    for config in &mut network.configs[..4] {
        let peers = config.data.with_file_name("moved.txt");
        std::fs::write(&peers, listed.join("\n")).unwrap();
        config.validator.as_mut().unwrap().peers = peers;
    }
    (0..5).for_each(|node| network.start(node));
    evidence::run(async {
        network.claim(0).await;
        network.order(0, SeatAction::Rotate { newcomer: network.newcomer(0, 4) }).await;
        let is_found = || {
            network.nodes[&1]
                .handle()
                .validators()
                .validators
                .iter()
                .any(|it| it.validator.0 == 4 && it.moved_to.is_some())
        };
        until("a member has found it", async || is_found().then_some(())).await
    });
}

/// Only the certificates in the leaver's answer can show the fork to a validator of another branch.
#[test]
fn b791_a_key_that_has_left_shows_a_validator_of_its_last_epoch_how_that_closed() {
    let (network, socket, seals) = with_a_leaver_and_a_founders_socket();
    let question = cut(Priority::Urgent, &encode(&Message::Ask(Request::Status { nonce: 0 })));
    let closed = network.nodes[&0].handle().store().handover(0).unwrap();
    evidence::run(until("it answers", async || {
        socket.send_to(&seals.seal(ValidatorId(0), &question[0])?, network.addresses[0]).unwrap();
        is_sent(&socket, &seals, |it| it.certificates().any(|it| it.vote == closed.finality.certificate.vote))
    }));
}
