//! What a vote costs at a remote signer over loopback, beside one at a node's own: `cargo bench -p tessel-cli --bench signer`.

use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tessel_node::devnet::{Devnet, Plan, free_addresses};
use tessel_node::remote::{Connection, NodeKey, Response};
use tessel_protocol::fixture::{finalize, justify};
use tessel_protocol::{Certificate, Parameters, SigningKey, Statement, ValidatorId, Vote};
use tessel_signer::Request;
use tessel_signer::remote::{Call, Ending, Errand, Notice, Order, Pulse, Reply};

const ROUNDS: u32 = 500;
const POLL: Duration = Duration::from_millis(50);

/// It is killed when it is dropped.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn call(link: &mut Connection, call: &Call) -> Result<Reply> {
    link.send(call)?;
    Ok(link.receive::<Response>()?.reply)
}

fn certify(Devnet { plan, chain, .. }: &Devnet, vote: Vote) -> Result<Certificate> {
    let (others, message) = ([1, 2, 3].map(ValidatorId), chain.message(&Statement::Vote(vote)));
    let shares = others.map(|it| plan.keys(it).vote_key().sign(&message));
    let signature = chain.scheme().aggregate(&shares.each_ref()).context("the shares do not add up")?;
    Ok(Certificate { vote, signers: chain.members().set_of(others), signature })
}

fn main() -> Result<()> {
    let (start, parameters) = (tessel_node::now(), Parameters::DEFAULT);
    let plan = Plan { seed: rand::random(), validators: 4, wallets: 1, start, slot_ms: 4_000, parameters };
    let (folder, devnet, addresses) = (tempfile::tempdir()?, Devnet::derive(plan)?, free_addresses(2)?);
    let (chain, configs) = (&devnet.chain, devnet.write_local(folder.path())?);
    let signer = |line: String| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tessel"));
        command.arg("signer").args(line.split(' ')).args(["--home", "validator-0"]);
        command.current_dir(&folder).stdout(Stdio::null()).spawn()
    };
    let admitted = signer(format!("admit bench --address {} --out node.key", addresses[0]))?.wait()?;
    ensure!(admitted.success(), "the node was not admitted");
    let mut server = Server(signer(format!("serve --listen {}", addresses[1]))?);
    let key = NodeKey::read(&folder.path().join("node.key"), chain.id())?;
    let mut link = loop {
        ensure!(server.0.try_wait()?.is_none(), "the signer has ended");
        match key.dial(&addresses[1].to_string()) {
            Ok(link) => break link,
            Err(_) => std::thread::sleep(POLL),
        }
    };
    let session = loop {
        if let Reply::Notice(Notice { session: Some(it), .. }) =
            call(&mut link, &Call::Pulse(Pulse::default()))?
        {
            break it;
        }
    };

    let (mut local, mut times) = (configs[1].open_signer(chain)?, [const { Vec::<Duration>::new() }; 4]);
    for round in 1..=ROUNDS {
        let ended = certify(&devnet, justify(round - 1, round, 0))?;
        local.see_certificate(&ended.clone().verify(chain)?);
        let votes = [finalize(round, 0), justify(round, round + 1, 0)];
        let [first, second] = votes.map(|vote| Order::Ask(Request::SignVote(vote)));
        let errands = [(Some(Ending::Certified(ended)), first), (None, second), (None, Order::Look)];
        for ((ending, order), times) in errands.into_iter().zip(&mut times) {
            let (errand, began) =
                (Errand { session, epoch: chain.epoch().id(), ending, order }, Instant::now());
            let reply = call(&mut link, &Call::Errand(errand.into()))?;
            times.push(began.elapsed());
            ensure!(
                matches!(reply, Reply::Served(served) if served.answer.is_ok()),
                "the signer has refused"
            );
        }
        let began = Instant::now();
        local.sign_vote(votes[1])?;
        times[3].push(began.elapsed());
    }
    for (name, mut times) in ["with a certificate", "remote", "round trip", "local"].into_iter().zip(times) {
        times.sort();
        let [median, tail] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!("{name}: median {median:?}, 99th percentile {tail:?}");
    }
    Ok(())
}
