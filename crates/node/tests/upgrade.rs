//! Whole nodes, started in the homes that old releases left.

#[path = "../../store/tests/homes/mod.rs"]
mod homes;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::Value;
use tessel_client::{Client, Outcome, Verifier};
use tessel_node::{Config, Hooks, Node};
use tessel_protocol::{Slot, Time, Transfer, Wallet};

/// Far longer than anything takes, so that only a node that is stuck fails the test.
const PATIENCE: Duration = Duration::from_secs(120);

struct Upgraded {
    node: Node,
    client: Client,
    /// What the old release said: its `status`, and its `answers` by path.
    before: Value,
}

impl Upgraded {
    /// Only the addresses change. Its clock goes on from where the old node's stopped.
    fn start(home: &Path, upstream: Option<&Self>, began: Instant) -> Self {
        let before: Value =
            serde_json::from_slice(&std::fs::read(home.join("answers.json")).unwrap()).unwrap();
        let mut config = Config::read(home).unwrap();
        config.http.set_port(0);
        if let Some(validator) = &mut config.validator {
            validator.udp.set_port(0);
            // Unpacking has made the record a copy, so this does as `tessel signer init`.
            let chain = Arc::new(tessel_node::founding::read_chain(&config.genesis).unwrap());
            let floor = config.open_store(&chain).unwrap().certified_marks().unwrap();
            config.open_signer(&chain).unwrap().raise(floor).unwrap();
        }
        if let Some((follower, upstream)) = config.follower.as_mut().zip(upstream) {
            follower.upstreams = vec![upstream.node.url()];
        }
        let stopped = upstream.map_or(&before, |it| &it.before)["status"]["time"].as_u64().unwrap();
        let clock = Arc::new(move || Time(stopped + 5_000 + began.elapsed().as_millis() as u64));
        let node = Node::start(config, Hooks { clock, ..Hooks::default() }).unwrap();
        let client = Client::new(&node.url(), Verifier::new(node.handle().chain().clone())).unwrap();
        Self { node, client, before }
    }

    async fn get(&self, path: &str) -> Value {
        let began = Instant::now();
        loop {
            let answer = reqwest::get(self.node.url() + path).await.unwrap();
            if answer.status() != 503 || began.elapsed() > PATIENCE {
                return answer.json().await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    async fn assert_same_answers(&self) {
        assert!(self.get("/v1/status").await["height"].as_u64() >= self.before["status"]["height"].as_u64());
        let answers = self.before["answers"].as_object().unwrap();
        assert!(!answers.is_empty());
        for (path, old) in answers {
            let new = self.get(path).await;
            assert!(includes(&new, old), "{path} was {old} and is {new}");
        }
    }

    async fn pay(&self, wallet: u32) {
        let (chain, wallet, began) = (self.node.handle().chain().id(), Wallet::dev(wallet), Instant::now());
        let (from, to, last_valid_slot) = (wallet.address(), Wallet::dev(1).address(), Slot(100_000));
        let signed = wallet.sign(Transfer {
            chain,
            from,
            to,
            amount: 5,
            fee: 1,
            nonce: 0,
            last_valid_slot,
            tag: None,
        });
        loop {
            match self.client.submit(&signed, Duration::from_secs(10)).await.unwrap() {
                Outcome::Finalized { .. } => return,
                Outcome::Refused(problem) if !problem.retry => panic!("{problem:?}"),
                _ => assert!(began.elapsed() < PATIENCE, "no receipt at {:?}", self.node.handle().status()),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

/// A later release may add fields.
fn includes(new: &Value, old: &Value) -> bool {
    match old {
        Value::Object(fields) => fields.iter().all(|(name, old)| includes(&new[name], old)),
        _ => new == old,
    }
}

/// It is this program's only test, since it sets the environment.
#[test]
fn the_nodes_of_old_releases_answer_as_before_and_go_on_unless_they_had_halted() {
    // The chains are the same in every run, so the mirror of an earlier run's signing record must not be found.
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    for name in ["TESSEL_MIRROR_DIR", "TESSEL_SEAL_DIR"] {
        #[allow(unsafe_code, reason = "no other thread reads the environment yet")]
        unsafe {
            std::env::set_var(name, memory.path().join("mirrors"));
        }
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for release in homes::RELEASES {
        let folder = homes::unpack(release);
        for (names, is_halted) in [(&homes::RUNNING[..], false), (&homes::HALTED, true)] {
            let (mut nodes, began) = (Vec::new(), Instant::now());
            for name in names {
                println!("{release} {name}");
                let node = Upgraded::start(&folder.path().join(name), nodes.first(), began);
                runtime.block_on(node.assert_same_answers());
                assert_eq!(node.node.handle().is_halted(), is_halted);
                nodes.push(node);
            }
            for (wallet, node) in (100..).zip(&nodes).filter(|_| !is_halted) {
                runtime.block_on(node.pay(wallet));
            }
        }
    }
}
