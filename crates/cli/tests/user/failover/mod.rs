//! A seat with a remote signer and two nodes, on real processes.

mod cables;
mod distance;
mod drill;
mod seat;

use std::fs::Permissions;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{array, fs, thread};

use nix::sys::signal::Signal;
use tempfile::Builder;
use tessel_client::{Client, Endpoint, NodeStatus, OwnVotes, SignerState, Validators, Verifier};
use tessel_node::config::FollowerConfig;
use tessel_node::devnet::{self, Devnet, Plan, free_addresses};
use tessel_node::remote::{Connection, Door, NodeKey, Response};
use tessel_node::{Config, now};
use tessel_protocol::fixture::{finalize, justify};
use tessel_protocol::{Certificate, Chain, Parameters, Rules, SigningKey, Statement, ValidatorId, Vote};
use tessel_signer::Request;
use tessel_signer::remote::{Call, Ending, Errand, Notice, Order, Pulse, Reply, Session};
use tokio::runtime::Runtime;

use self::cables::{Cuts, SLOW_MS, Signed, Tape, relay, tap};
use self::drill::judge;
use crate::shell::{Background, Shell, until};

/// Only so that a failed test ends.
const GIVE_UP: Duration = Duration::from_secs(600);
const NODES: [&str; 2] = ["a", "b"];
const LOAD_WALLETS: u32 = 20_000;

/// Four founders. The first one's home serves as the signer's.
struct Site {
    shell: Shell,
    devnet: Devnet,
    configs: Vec<Config>,
    home: &'static str,
    signer: SocketAddr,
    /// Where the two nodes listen, behind their cables.
    addresses: [SocketAddr; 2],
    cuts: [Arc<Cuts>; 2],
    tape: Tape,
    runtime: Runtime,
}

impl Site {
    fn new(slot_ms: u32, epoch_slots: u32) -> Self {
        let parameters = Parameters::paced(slot_ms, None, None).with_seats(epoch_slots, 100, 5);
        let parameters = Parameters { rules: Rules::USUAL, ..parameters };
        let wallets = 5 + if slot_ms < 4_000 { 100 } else { LOAD_WALLETS };
        let plan = Plan { seed: rand::random(), validators: 4, wallets, start: now(), slot_ms, parameters };
        let (shell, devnet, spare) =
            (Shell::new(), Devnet::derive(plan).unwrap(), free_addresses(3).unwrap());
        let configs = devnet.write_local(&shell.path("net")).unwrap();
        let (cuts, tape, runtime) =
            (array::from_fn(|_| Arc::default()), Tape::default(), Runtime::new().unwrap());
        let (home, signer, addresses) = ("net/validator-0", spare[0], [spare[1], spare[2]]);
        let site = Self { shell, devnet, configs, home, signer, addresses, cuts, tape, runtime };
        (0..2).for_each(|node| site.write_node(node));
        site
    }

    fn write_node(&self, node: usize) {
        let (name, cuts, shell) = (NODES[node], &self.cuts[node], &self.shell);
        let public = relay(self.addresses[node], cuts, |it| &it.from_peers);
        shell.ok(&format!("signer admit --home {} {name} --address {public} --out {name}.key", self.home));
        let peers = self.configs.iter().map(|it| format!("{}\n", relay(it.http, cuts, |it| &it.to_peers)));
        shell.write(&format!("{name}.peers"), peers.collect::<String>());
        let door = Door::of(&self.configs[0]).unwrap();
        let signer = tap(door, self.key(node), self.signer, node, Arc::clone(cuts), Arc::clone(&self.tape));
        let mut config = devnet::config(self.addresses[node], self.addresses[node]);
        let validator = config.validator.as_mut().unwrap();
        (validator.key, validator.peers) =
            (shell.path(&format!("{name}.key")), shell.path(&format!("{name}.peers")));
        validator.signer = Some(signer.to_string());
        config.follower = Some(FollowerConfig { upstreams: vec![self.url(1), self.url(2)] });
        config.write(&shell.path(&format!("net/{name}"))).unwrap();
    }

    fn serve(&self) -> Background {
        let mut signer =
            self.shell.start(&format!("signer serve --home {} --listen {}", self.home, self.signer));
        signer.wait_until(|| TcpStream::connect(self.signer).is_ok());
        signer
    }

    fn start(&self, home: &str) -> Background {
        self.shell.start(&format!("node --home net/{home}"))
    }

    fn start_others(&self) -> Vec<Background> {
        (1..4).map(|number| self.start(&format!("validator-{number}"))).collect()
    }

    fn url(&self, validator: usize) -> String {
        format!("http://{}", self.configs[validator].http)
    }

    fn client(&self, validator: usize) -> Client {
        Client::new(&self.url(validator), Verifier::new(Arc::clone(&self.devnet.chain))).unwrap()
    }

    fn api(&self, node: usize) -> Endpoint {
        Endpoint::new(&format!("http://{}", self.addresses[node])).unwrap()
    }

    fn status(&self, node: usize) -> Option<NodeStatus> {
        self.runtime.block_on(self.api(node).status()).ok()
    }

    fn is_counted(&self, node: usize) -> bool {
        let report = self.runtime.block_on(self.api(node).get::<Validators>("/v1/validators"));
        report.is_ok_and(|it| it.own_votes == Some(OwnVotes::Counted))
    }

    fn pay(&self, from: u32) {
        self.shell.ok(&format!("send --node {} --from dev:{from} --to dev:3 --amount 1", self.url(1)));
    }

    fn key(&self, node: usize) -> NodeKey {
        NodeKey::read(&self.shell.path(&format!("{}.key", NODES[node])), self.devnet.chain.id()).unwrap()
    }

    fn dial(&self, node: usize) -> Connection {
        self.key(node).dial(&self.signer.to_string()).unwrap()
    }

    /// The chain goes on with no other to spare, and nothing that the signer has ever signed conflicts.
    fn shows_that_the_seat_counts(&self, mut others: Vec<Background>) {
        others.pop();
        self.pay(0);
        let (tape, client) = (self.tape.lock().unwrap().clone(), self.client(1));
        let chain = || self.runtime.block_on(client.chain_in(tape.last().unwrap().epoch));
        until(|| chain().is_ok());
        judge(&chain().unwrap(), &tape);
    }
}

#[test]
fn a_signer_whose_disk_is_lost_or_put_back_proves_where_the_chain_is() {
    let (site, mut memories) = (Site::new(1_000, 20), Vec::new());
    let (mut signer, others, _node) = (site.serve(), site.start_others(), site.start("a"));
    let record = site.configs[0].record_path();
    let image = fs::read(&record).unwrap();
    for image in [None, Some(image)] {
        until(|| site.is_counted(0) && site.status(0).unwrap().sure == Some(true));
        signer.stop(Signal::SIGKILL);
        // As after a reboot, there is no mirror.
        memories
            .push(Builder::new().permissions(Permissions::from_mode(0o700)).tempdir_in("/dev/shm").unwrap());
        let mirrors = memories.last().unwrap().path().display();
        let mirrors = format!("TESSEL_MIRROR_DIR={mirrors} TESSEL_SEAL_DIR={mirrors}");
        match image {
            None => fs::remove_file(&record).unwrap(),
            Some(image) => fs::write(&record, image).unwrap(),
        }
        signer = site
            .shell
            .start(&format!("{mirrors} signer serve --home {} --listen {}", site.home, site.signer));
        let signed = site.tape.lock().unwrap().len();
        until(|| {
            signer.errors().contains("is sure of its signing record")
                && site.tape.lock().unwrap().len() > signed
        });
    }
    site.shows_that_the_seat_counts(others);
}

#[test]
fn a_seat_is_rotated_to_a_new_key_behind_a_signer() {
    let mut site = Site::new(1_000, 3);
    let (old, mut others, url) = (site.start("validator-0"), site.start_others(), site.url(1));
    let (shell, public) = (&site.shell, site.addresses[0]);
    until(|| shell.status(&url).0 == 0);
    shell.ok(&format!("validator claim --home net/validator-0 --owner dev:1 --node {url}"));
    shell.ok(&format!("keys new --home vault --name vault --address {public}"));
    shell.ok(&format!("init --home vault --network net --address {public} --follow {url}"));
    fs::create_dir(shell.path("net/new")).unwrap();
    shell.ok(&format!("signer admit --home vault first --address {public} --out net/new/node.key"));
    shell.ok(&format!(
        "init --home net/new --network net --signer {} --follow {url} --http {public}",
        site.signer
    ));
    site.home = "vault";
    let (_signer, _node) = (site.serve(), site.start("new"));
    site.shell.ok(&format!("validator rotate --home vault --owner dev:1 --node {url}"));
    until(|| site.is_counted(0));
    drop((old, others.pop()));
    site.pay(0);
}

#[test]
fn a_node_says_how_it_stands_with_its_signer() {
    let site = Site::new(1_000, 20);
    let (signer, others, _first) = (site.serve(), site.start_others(), site.start("a"));
    let shows = |node: usize, words: &str| {
        let output = site.shell.output(["status", "--node", &format!("http://{}", site.addresses[node])], []);
        String::from_utf8(output.stdout).unwrap().contains(words)
    };
    until(|| shows(0, "serves this node; standbys: 0"));
    let _second = site.start("b");
    until(|| shows(0, "serves this node; standbys: 1") && shows(1, "ready to take over"));
    signer.signal(Signal::SIGSTOP);
    until(|| shows(0, "NO SIGNER") && shows(1, "NO SIGNER"));
    // It goes on as a follower.
    site.shell.ok(&format!("send --node http://{} --from dev:1 --to dev:3 --amount 1", site.addresses[0]));
    signer.signal(Signal::SIGCONT);
    until(|| (0..2).any(|node| site.status(node).unwrap().signer.unwrap().state == SignerState::Active));
    site.shows_that_the_seat_counts(others);
}

#[test]
fn b1750_a_standby_approves_a_change_once_it_takes_over() {
    let site = Site::new(1_000, 20);
    let (_signer, _others, first) = (site.serve(), site.start_others(), site.start("a"));
    let is_in = |node, state| site.status(node).is_some_and(|it| it.signer.unwrap().state == state);
    let approve = |home: &str| {
        let line = format!("upgrade approve --home net/{home} --least-fee 2");
        until(|| site.shell.output(line.split(' '), []).status.success());
    };
    until(|| is_in(0, SignerState::Active));
    let _second = site.start("b");
    approve("b");
    drop(first);
    (1..4).for_each(|number| approve(&format!("validator-{number}")));
    until(|| site.status(1).is_some_and(|it| it.fees.least == 2));
}

#[test]
fn b1752_a_node_measures_a_slow_signer() {
    let site = Site::new(1_000, 20);
    site.cuts[0].is_slow.store(true, SeqCst);
    let _running = (site.serve(), site.start_others(), site.start("a"));
    until(|| site.status(0).is_some_and(|it| it.readings.sync_ms >= Some(SLOW_MS)));
}

#[test]
fn a_running_validator_moves_to_a_signer_as_the_manual_says() {
    let mut site = Site::new(1_000, 5);
    let (node, mut others) = (site.start("validator-0"), site.start_others());
    until(|| site.shell.status(&site.url(0)).1["epoch"].as_u64() >= Some(1));
    assert!(node.stop(Signal::SIGTERM).success());
    let (shell, old) = (&site.shell, site.shell.path("net/validator-0"));
    shell.ok("signer export --home net/validator-0 history.json");
    fs::create_dir(shell.path("vault")).unwrap();
    fs::rename(old.join("validator.key"), shell.path("vault/validator.key")).unwrap();
    shell.ok("init --home vault --network net");
    shell.ok("signer import --home vault history.json");
    shell.ok(&format!(
        "signer admit --home vault first --address {} --out net/validator-0/first.key",
        site.configs[0].http
    ));
    site.home = "vault";
    let _signer = site.serve();

    let with_signer = format!("key = \"first.key\"\nsigner = \"{}\"", site.signer);
    let config = site.shell.read("net/validator-0/config.toml");
    site.shell.write("net/validator-0/config.toml", config.replace("key = \"validator.key\"", &with_signer));
    let _node = site.start("validator-0");
    until(|| site.shell.status(&site.url(0)).1["sure"] == true);
    others.pop();
    site.pay(0);
}

fn call(connection: &mut Connection, call: &Call) -> Option<Reply> {
    connection.send(call).and_then(|()| connection.receive::<Response>()).ok().map(|it| it.reply)
}

fn seize(connection: &mut Connection) -> Option<Session> {
    loop {
        if let Reply::Notice(Notice { session: Some(session), .. }) =
            call(connection, &Call::Pulse(Pulse::default()))?
        {
            return Some(session);
        }
    }
}

#[test]
fn only_an_admitted_node_and_its_own_signer_talk_to_each_other() {
    let (site, other) = (Site::new(1_000, 20), Site::new(1_000, 20));
    let _signer = site.serve();
    let _idle = Vec::from_iter((0..100).map(|_| TcpStream::connect(site.signer).unwrap()));
    let mut link = site.dial(0);
    let hello = Call::Pulse(Pulse::default());
    assert!(call(&mut link, &hello).is_some());

    // This signer would take the other's node, which does not take it.
    let entry = |site: &Site, name| site.shell.path(&format!("net/validator-0/data/nodes/{name}"));
    fs::copy(entry(&other, "a"), entry(&site, "stranger")).unwrap();
    assert_eq!(call(&mut other.key(0).dial(&site.signer.to_string()).unwrap(), &hello), None);

    fs::remove_file(entry(&site, "a")).unwrap();
    assert_eq!(call(&mut site.dial(0), &hello), None);
    until(|| call(&mut link, &hello).is_none());
    assert!(call(&mut site.dial(1), &hello).is_some());
}

fn certificate(plan: &Plan, chain: &Chain, vote: Vote) -> Certificate {
    let signers = [1, 2, 3].map(ValidatorId);
    let shares = signers.map(|it| plan.keys(it).vote_key().sign(&chain.message(&Statement::Vote(vote))));
    let signature = chain.scheme().aggregate(&shares.each_ref()).unwrap();
    Certificate { vote, signers: chain.members().set_of(signers), signature }
}

/// Two hostile nodes take the session from each other, and each asks for its own branch. The signer is killed meanwhile.
#[test]
fn no_two_signatures_conflict_in_a_thousand_changes_of_session() {
    let site = Site::new(1_000, 20);
    let (chain, signed) = (&site.devnet.chain, Mutex::new(Vec::new()));
    let sessions = Mutex::new(0);
    let ask = |node: usize, link: &mut Connection| {
        let session = seize(link)?;
        let round = *sessions.lock().unwrap() / 3 + 2;
        *sessions.lock().unwrap() += 1;
        let ending = Some(Ending::Certified(certificate(&site.devnet.plan, chain, finalize(round, 0))));
        let branch = node as u8;
        for vote in [justify(round - 1 - u32::from(branch), round, branch), finalize(round, branch)] {
            let order = Order::Ask(Request::SignVote(vote));
            let errand = Errand { session, epoch: chain.epoch().id(), ending: ending.clone(), order };
            if let Reply::Served(served) = call(link, &Call::Errand(errand.into()))?
                && let Ok(answer) = served.answer
            {
                signed.lock().unwrap().push(Signed {
                    at: Instant::now(),
                    node,
                    epoch: 0,
                    statement: Statement::Vote(vote),
                    answer,
                });
            }
        }
        Some(())
    };
    let (mut signer, mut kills, began) = (site.serve(), 0, Instant::now());
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut links = [None, None];
            for node in [0, 1]
                .into_iter()
                .cycle()
                .take_while(|_| *sessions.lock().unwrap() < 1_000 && began.elapsed() < GIVE_UP)
            {
                let link = links[node].take().or_else(|| site.key(node).dial(&site.signer.to_string()).ok());
                links[node] = link.and_then(|mut link| ask(node, &mut link).map(|()| link));
            }
        });
        while *sessions.lock().unwrap() < 1_000 {
            let from = *sessions.lock().unwrap();
            until(|| *sessions.lock().unwrap() >= (from + 20).min(1_000));
            signer.stop(Signal::SIGKILL);
            (signer, kills) = (site.serve(), kills + 1);
        }
    });
    let votes = judge(chain, &signed.into_inner().unwrap());
    println!("{} sessions, {kills} kills, {votes} votes", sessions.lock().unwrap());
    assert!(votes > 200);
}
