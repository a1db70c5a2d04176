//! A seat with a remote signer and two nodes, on real processes.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, TryRecvError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, iter, thread};

use nix::sys::signal::Signal;
use serde_json::Value;
use tessel_node::config::FollowerConfig;
use tessel_node::devnet::{self, Devnet, Plan, free_addresses};
use tessel_node::remote::{Connection, NodeKey};
use tessel_node::{Config, now};
use tessel_protocol::fixture::{finalize, justify};
use tessel_protocol::{Certificate, Chain, Parameters, SigningKey, Statement, ValidatorId, Vote};
use tessel_signer::remote::{Call, Ending, Errand, Order, Pulse, Reply, Session};
use tessel_signer::{Answer, Request};

use crate::shell::{Background, Shell, until};

/// Only so that a failed test ends.
const GIVE_UP: Duration = Duration::from_secs(600);
const NODES: [&str; 2] = ["a", "b"];

/// Four founders. The first one's home serves as the signer's.
struct Site {
    shell: Shell,
    devnet: Devnet,
    configs: Vec<Config>,
    home: &'static str,
    signer: SocketAddr,
    /// Of the two nodes. The first is where the peers file has the seat.
    addresses: [SocketAddr; 2],
}

impl Site {
    fn new(slot_ms: u32, epoch_slots: u32) -> Self {
        let parameters = Parameters::paced(slot_ms, None, None).with_epoch_slots(epoch_slots);
        let plan =
            Plan { seed: rand::random(), validators: 4, wallets: 5, start: now(), slot_ms, parameters };
        let (shell, devnet, spare) =
            (Shell::new(), Devnet::derive(plan).unwrap(), free_addresses(2).unwrap());
        let configs = devnet.write_local(&shell.path("net")).unwrap();
        let addresses = [configs[0].http, spare[1]];
        for (name, address) in NODES.into_iter().zip(addresses) {
            shell.ok(&format!(
                "signer admit --home net/validator-0 {name} --address {address} --out {name}.key"
            ));
        }
        Self { shell, devnet, configs, home: "net/validator-0", signer: spare[0], addresses }
    }

    fn serve(&self, options: &str) -> Background {
        let mut signer = self
            .shell
            .start(&format!("signer serve --home {} --listen {} {options}", self.home, self.signer));
        signer.wait_until(|| TcpStream::connect(self.signer).is_ok());
        signer
    }

    fn write_node(&self, node: usize, signer: SocketAddr) {
        let mut config = devnet::config(self.addresses[node], self.addresses[node]);
        let validator = config.validator.as_mut().unwrap();
        (validator.key, validator.signer) =
            (self.shell.path(&format!("{}.key", NODES[node])), Some(signer.to_string()));
        config.follower = Some(FollowerConfig { upstreams: vec![self.url(1), self.url(2)] });
        config.trace = Some("trace".into());
        config.write(&self.shell.path(&format!("net/{}", NODES[node]))).unwrap();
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

    fn status(&self, node: usize) -> Value {
        self.shell.status(&format!("http://{}", self.addresses[node])).1
    }

    fn pay(&self, from: u32) {
        let line = format!("send --node {} --from dev:{from} --to dev:3 --amount 1", self.url(1));
        self.shell.ok(&line);
    }

    /// The votes that a node sends, in all its runs, each with its time and epoch.
    fn votes(&self, node: usize) -> Vec<(u64, u64, Vote)> {
        let Ok(file) = fs::File::open(self.shell.path(&format!("net/{}/trace", NODES[node]))) else {
            return vec![];
        };
        let (mut votes, mut epoch) = (Vec::new(), 0);
        for line in BufReader::new(file).lines().map_while(Result::ok) {
            let is_wanted = line.contains(r#""event":"sent""#) || line.contains(r#""event":"entered""#);
            let Some(line) = is_wanted.then(|| serde_json::from_str::<Value>(&line).ok()).flatten() else {
                continue;
            };
            match serde_json::from_value(line["vote"].clone()) {
                Ok(vote) => votes.push((line["at"].as_u64().unwrap(), epoch, vote)),
                Err(_) => epoch = line["epoch"].as_u64().unwrap(),
            }
        }
        votes
    }

    /// Which of these is first to vote from now on, and after how many milliseconds.
    fn next_voter(&self, nodes: &[usize], since: u64) -> (usize, u64) {
        let first = |&node: &usize| Some((node, self.votes(node).iter().find(|it| it.0 > since)?.0 - since));
        until(|| nodes.iter().find_map(first).is_some());
        nodes.iter().find_map(first).unwrap()
    }

    fn key(&self, node: usize) -> NodeKey {
        NodeKey::read(&self.shell.path(&format!("{}.key", NODES[node])), self.devnet.chain.id()).unwrap()
    }

    fn dial(&self, node: usize) -> Connection {
        self.key(node).dial(&self.signer.to_string()).unwrap()
    }
}

/// Passes connections on, and can lose all that goes either way.
struct Cable {
    address: SocketAddr,
    is_cut: Arc<[AtomicBool; 2]>,
}

impl Cable {
    fn to(signer: SocketAddr) -> Self {
        let (listener, is_cut) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<[AtomicBool; 2]>::default());
        let cable = Self { address: listener.local_addr().unwrap(), is_cut: Arc::clone(&is_cut) };
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(signer) else { continue };
                for (way, ends) in [[&near, &far], [&far, &near]].into_iter().enumerate() {
                    let ([mut from, mut to], is_cut) =
                        (ends.map(|it| it.try_clone().unwrap()), Arc::clone(&is_cut));
                    thread::spawn(move || {
                        let mut bytes = [0; 4_096];
                        _ = to.set_nodelay(true);
                        while let Ok(length @ 1..) = from.read(&mut bytes)
                            && (is_cut[way].load(SeqCst) || to.write_all(&bytes[..length]).is_ok())
                        {
                        }
                        _ = to.shutdown(Shutdown::Write);
                    });
                }
            }
        });
        cable
    }
}

fn assert_no_conflict(votes: impl IntoIterator<Item = (u64, Vote)>) -> usize {
    let votes = Vec::from_iter(std::collections::BTreeSet::from_iter(votes));
    for (at, (epoch, vote)) in votes.iter().enumerate() {
        let rival = votes[..at].iter().find(|it| it.0 == *epoch && it.1.conflict(vote).is_some());
        assert_eq!(rival, None, "with {vote:?}");
    }
    votes.len()
}

/// `TESSEL_FAILOVERS` asks for more than one of each fault, on slots of the usual length. It then prints what each took.
#[test]
fn a_seat_goes_on_voting_when_a_node_or_its_signer_fails() {
    const FAULTS: [&str; 6] = ["kill", "freeze", "calls lost", "replies lost", "stop", "signer killed"];
    let asked = std::env::var("TESSEL_FAILOVERS").ok().map(|it| it.parse::<usize>().unwrap());
    let site = Arc::new(Site::new(if asked.is_some() { 4_000 } else { 1_000 }, 8));
    let cables = [0, 1].map(|_| Cable::to(site.signer));
    (0..2).for_each(|node| site.write_node(node, cables[node].address));
    let (mut signer, mut others) = (site.serve(""), site.start_others());
    let mut nodes = NODES.map(|home| site.start(home));
    let mut active = site.next_voter(&[0, 1], 0).0;
    site.shell.fails("signer show --home net/a", "are at its signer");

    // Payments go on throughout, so no leader rests.
    let (paying, (go_on, is_wanted)) = (Arc::clone(&site), mpsc::channel::<()>());
    let payer = thread::spawn(move || {
        iter::from_fn(|| (is_wanted.try_recv() == Err(TryRecvError::Empty)).then(|| paying.pay(4))).count()
    });

    for fault in FAULTS.into_iter().cycle().take(asked.unwrap_or(FAULTS.len())) {
        // The standby is hot: it follows the chain, and serves clients.
        until(|| {
            site.status(1 - active)["validator"].is_null() && site.status(1 - active)["phase"] == "running"
        });
        site.pay(0);
        let (began, cuts) = (now().0, &cables[active].is_cut);
        match fault {
            "kill" => nodes[active].signal(Signal::SIGKILL),
            "freeze" => nodes[active].signal(Signal::SIGSTOP),
            "calls lost" => cuts[0].store(true, SeqCst),
            "replies lost" => cuts[1].store(true, SeqCst),
            "stop" => nodes[active].signal(Signal::SIGTERM),
            _ => {
                signer.stop(Signal::SIGKILL);
                signer = site.serve("");
            }
        }
        let (voter, ms) = match fault {
            "signer killed" => site.next_voter(&[0, 1], now().0 + 100),
            _ => site.next_voter(&[1 - active], began),
        };
        println!("{fault}: {} votes after {ms} ms", NODES[voter]);
        match fault {
            "kill" | "stop" => nodes[active] = site.start(NODES[active]),
            "freeze" => nodes[active].signal(Signal::SIGCONT),
            _ => cuts.iter().for_each(|it| it.store(false, SeqCst)),
        }
        active = voter;
    }

    drop(go_on);
    println!("{} payments", payer.join().unwrap());

    // Nothing is final now without this seat.
    others.pop();
    site.pay(1);
    let epoch = site.status(active)["epoch"].as_u64();
    until(|| site.status(active)["epoch"].as_u64() > epoch);
    site.pay(2);
    let votes = assert_no_conflict((0..2).flat_map(|node| site.votes(node)).map(|it| (it.1, it.2)));
    println!("{votes} votes up to epoch {epoch:?}");
}

#[test]
fn a_signer_that_has_lost_its_record_rejoins_only_when_told_to() {
    let site = Site::new(1_000, 20);
    site.write_node(0, site.signer);
    fs::remove_file(site.configs[0].record_path()).unwrap();
    site.shell.fails(&format!("signer serve --home net/validator-0 --listen {}", site.signer), "--rejoin");
    let (signer, _others, _node) = (site.serve("--rejoin"), site.start_others(), site.start("a"));
    until(|| site.votes(0).iter().any(|it| it.1 > site.votes(0)[0].1));
    assert!(signer.stop(Signal::SIGTERM).success());
    let _signer = site.serve("");
    site.next_voter(&[0], now().0 + 100);
}

#[test]
fn a_running_validator_moves_to_a_signer_as_the_manual_says() {
    let mut site = Site::new(1_000, 5);
    let (node, mut others) = (site.start("validator-0"), site.start_others());
    until(|| site.status(0)["epoch"].as_u64() >= Some(1));
    assert!(node.stop(Signal::SIGTERM).success());
    let (shell, old) = (&site.shell, site.shell.path("net/validator-0"));
    shell.ok("signer export --home net/validator-0 history.json");
    fs::create_dir(shell.path("vault")).unwrap();
    fs::rename(old.join("validator.key"), shell.path("vault/validator.key")).unwrap();
    shell.ok("init --home vault --network net");
    shell.ok("signer import --home vault history.json");
    shell.ok(&format!(
        "signer admit --home vault first --address {} --out net/validator-0/first.key",
        site.addresses[0]
    ));
    site.home = "vault";
    let _signer = site.serve("");

    let with_signer = format!("key = \"first.key\"\nsigner = \"{}\"", site.signer);
    let config = site.shell.read("net/validator-0/config.toml");
    site.shell.write("net/validator-0/config.toml", config.replace("key = \"validator.key\"", &with_signer));
    let _node = site.start("validator-0");
    until(|| site.status(0)["sure"] == true);
    others.pop();
    site.pay(0);
}

fn call(connection: &mut Connection, call: &Call) -> Option<Reply> {
    connection.send(call).and_then(|()| connection.receive()).ok()
}

fn seize(connection: &mut Connection) -> Option<Session> {
    loop {
        if let Reply::Session(Some(session)) = call(connection, &Call::Pulse(Pulse::default()))? {
            return Some(session);
        }
    }
}

#[test]
fn only_an_admitted_node_and_its_own_signer_talk_to_each_other() {
    let (site, other) = (Site::new(1_000, 0), Site::new(1_000, 0));
    let _signer = site.serve("");
    let _idle = Vec::from_iter((0..100).map(|_| TcpStream::connect(site.signer).unwrap()));
    let mut link = site.dial(0);
    assert!(matches!(call(&mut link, &Call::Hello), Some(Reply::Hello(_))));

    // This signer would take the other's node, which does not take it.
    let entry = |site: &Site, name| site.shell.path(&format!("net/validator-0/data/nodes/{name}"));
    fs::copy(entry(&other, "a"), entry(&site, "stranger")).unwrap();
    assert_eq!(call(&mut other.key(0).dial(&site.signer.to_string()).unwrap(), &Call::Hello), None);

    fs::remove_file(entry(&site, "a")).unwrap();
    assert_eq!(call(&mut site.dial(0), &Call::Hello), None);
    until(|| call(&mut link, &Call::Hello).is_none());
    assert!(call(&mut site.dial(1), &Call::Hello).is_some());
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
    let site = Site::new(1_000, 0);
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
                && let Ok(Answer::Share(share)) = served.answer
            {
                signed.lock().unwrap().push((vote, share));
            }
        }
        Some(())
    };
    let (mut signer, mut kills, began) = (site.serve(""), 0, Instant::now());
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
            (signer, kills) = (site.serve(""), kills + 1);
        }
    });
    let signed = signed.into_inner().unwrap();
    for (vote, share) in &signed {
        let signature = chain.scheme().aggregate(&[share]).unwrap();
        assert!(chain.is_signed_by(&chain.only(ValidatorId(0)), &Statement::Vote(*vote), &signature));
    }
    let votes = assert_no_conflict(signed.iter().map(|it| (0, it.0)));
    println!("{} sessions, {kills} kills, {votes} votes", sessions.lock().unwrap());
    assert!(votes > 200);
}

/// `cargo test --release -p tessel-cli --test user what_a_signature_costs -- --ignored --nocapture`
#[test]
#[ignore = "it only measures"]
fn what_a_signature_costs() {
    const ROUNDS: u32 = 500;
    let site = Site::new(1_000, 0);
    let (chain, _signer, mut link) = (&site.devnet.chain, site.serve(""), site.dial(0));
    let mut local = site.configs[1].open_signer(chain).unwrap();
    let session = seize(&mut link).unwrap();
    let mut times = [const { Vec::<Duration>::new() }; 4];
    for round in 1..=ROUNDS {
        let ended = certificate(&site.devnet.plan, chain, justify(round - 1, round, 0));
        local.see_certificate(&ended.clone().verify(chain).unwrap());
        let votes = [finalize(round, 0), justify(round, round + 1, 0)];
        let [first, second] = votes.map(|vote| Order::Ask(Request::SignVote(vote)));
        let errands = [(Some(Ending::Certified(ended)), first), (None, second), (None, Order::Look)];
        for ((ending, order), times) in errands.into_iter().zip(&mut times) {
            let (errand, began) =
                (Errand { session, epoch: chain.epoch().id(), ending, order }, Instant::now());
            let reply = call(&mut link, &Call::Errand(errand.into()));
            times.push(began.elapsed());
            assert!(matches!(reply, Some(Reply::Served(served)) if served.answer.is_ok()));
        }
        let began = Instant::now();
        local.sign_vote(votes[1]).unwrap();
        times[3].push(began.elapsed());
    }
    for (name, mut times) in ["with a certificate", "remote", "round trip", "local"].into_iter().zip(times) {
        times.sort();
        println!(
            "{name}: median {:?}, 99th percentile {:?}",
            times[times.len() / 2],
            times[times.len() * 99 / 100]
        );
    }
}
