//! `tessel verify` on files of version 4, and on those that carry handovers. And a chain that has them.

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tessel_protocol::{BlockPage, Chain, Handover, Header, fixture};

use crate::devnet::start;
use crate::shell::{Shell, until};

fn with_genesis_of(vectors: &str) -> (Shell, Vec<Value>) {
    let (shell, vectors) = (Shell::new(), serde_json::from_str::<Value>(vectors).unwrap());
    shell.write("genesis.json", &vectors["genesis"]);
    (shell, vectors["proofs"].as_array().unwrap().clone())
}

const HANDOVERS: &str = include_str!("../../../../docs/vectors-handovers.json");

#[test]
fn every_published_proof_is_judged_as_marked() {
    for (shell, proofs) in [include_str!("../../../../docs/vectors-4.json"), HANDOVERS].map(with_genesis_of) {
        for vector in proofs {
            shell.write("proof.json", &vector["proof"]);
            let line = format!(
                "verify proof.json --genesis genesis.json --json --kind {}",
                vector["kind"].as_str().unwrap()
            );
            let verdict = shell.exits(i32::from(vector["valid"] == false), &line);
            assert_eq!(serde_json::from_str::<Value>(&verdict).unwrap()["valid"], vector["valid"]);
        }
    }
}

#[test]
fn a_verdict_after_a_handover_says_what_it_assumed_and_whom_it_convicts() {
    let (shell, proofs) = with_genesis_of(HANDOVERS);
    let verify = |about: &str| {
        shell.write("proof.json", &proofs.iter().find(|vector| vector["about"] == about).unwrap()["proof"]);
        shell.ok("verify proof.json --genesis genesis.json")
    };
    assert!(verify("a closing block, final through trailing ones").contains("assumes"));
    assert!(verify("a fork among newcomers").contains("#5 \"validator 5\"\n  #8 \"validator 8\""));
    let said = verify("after every founder has left");
    let origin = shell.read_json("proof.json")["finality"]["header"]["parent"]["hash"].take();
    assert!(
        said.contains("no quorum of an earlier epoch") && said.contains(origin.as_str().unwrap()),
        "{said}"
    );
    let epoch = shell.json("verify proof.json --genesis genesis.json")["epoch"].take();
    assert_eq!(epoch, json!({ "number": 2, "origin": origin }));
}

#[test]
fn a_fork_across_a_handover_makes_evidence_in_the_last_epoch_that_its_sides_share() {
    let (shell, founded) = (Shell::new(), fixture::chain(4));
    shell.write("genesis.json", json!(founded.genesis()));
    let close = |chain: &Chain, round, left: &[u16], seated: &[u16], trailing| {
        let terms = fixture::terms(chain, *chain.parameters(), left, seated);
        fixture::handover(chain, fixture::header(chain, None, round), terms, trailing)
    };
    let save = |name, chain: &Chain, headers: &[Header], handovers: &[Handover]| {
        let blocks = vec![fixture::feed_block(chain, headers)];
        shell.write(name, json!(BlockPage { handovers: handovers.to_vec(), ..BlockPage::of(blocks) }));
    };
    let first = close(&founded, 1, &[0], &[4], 2);
    let shared = founded.after(&first).unwrap();
    for (side, leaver) in [("ours", 1), ("theirs", 2)] {
        let handovers = [first.clone(), close(&shared, 2, &[leaver], &[5], 0)];
        let last = founded.through(&handovers).unwrap();
        save(side, &last, &fixture::branch(&last, [3]), &handovers);
    }
    let verify = |files: &str| shell.json(&format!("verify {files} --genesis genesis.json --evidence made"));

    // Its trailing blocks have the rounds and heights of later epochs' blocks, which is no fork.
    save("closing", &founded, &Vec::from_iter(first.finality.headers().cloned()), &[]);
    assert_eq!(verify("closing ours")["fork"], false);

    assert_eq!(verify("ours theirs")["evidence"], shell.read_json("made"));
    let verdict = shell.json("verify made --genesis genesis.json");
    assert_eq!(verdict["epoch"], json!(shared.epoch().id()));
    assert_eq!((&verdict["fork"], &verdict["culprits"]), (&json!(true), &json!([1, 2, 3])));
}

fn served(node: &str, path: &str) -> Value {
    let endpoint = tessel_client::Endpoint::new(node).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(endpoint.get(path)).unwrap()
}

#[test]
fn a_wallet_with_a_checkpoint_saves_small_proofs_which_need_that_or_a_later_one() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 1000 --epoch-slots 3");
    let (node, genesis) = (format!("--node {}", nodes[0]), "--genesis net/genesis.json");
    let carried = |file: &str| shell.read_json(file)["handovers"].as_array().map_or(0, Vec::len);
    let send = format!("send {node} --from dev:0 --to dev:1");
    until(|| shell.status(&nodes[0]).1["epoch"].as_u64() >= Some(2));
    shell.ok(&format!("{send} --amount 5 --receipt whole.json"));
    shell.ok(&format!("checkpoint {node} --out kept.json"));
    shell.ok(&format!("{send} --amount 6 --receipt small.json --checkpoint kept.json"));

    let verdict = shell.json(&format!("verify small.json {genesis} --checkpoint kept.json"));
    assert!(carried("kept.json") >= 2);
    assert_eq!(verdict["epoch"]["number"], carried("kept.json") + carried("small.json"));
    assert!(shell.exits(1, &format!("verify small.json {genesis}")).contains("needs a checkpoint"));

    until(|| shell.status(&nodes[0]).1["epoch"].as_u64() > verdict["epoch"]["number"].as_u64());
    shell.ok(&format!("checkpoint {node} --checkpoint kept.json --out kept.json"));
    assert_eq!(
        shell.json(&format!("verify whole.json small.json {genesis} --checkpoint kept.json"))["fork"],
        false
    );

    shell.write("other.json", json!(fixture::chain(4).genesis()));
    let said = shell.exits(2, "verify small.json --genesis other.json --checkpoint kept.json");
    assert!(said.contains("no checkpoint of this chain"), "{said}");
}

#[test]
fn payments_go_on_across_handovers_and_their_receipts_verify_with_only_the_genesis() {
    let shell = Shell::new();
    let (devnet, nodes) = start(&shell, "--validators 4 --wallets 2 --slot-ms 1000 --epoch-slots 3");
    let epoch = |node: &str| shell.status(node).1["epoch"].as_u64();
    let pay = |node: &str| {
        shell.ok(&format!("send --node {node} --from dev:0 --to dev:1 --amount 5 --receipt r.json"));
        let verdict = shell.json("verify r.json --genesis net/genesis.json");
        let handovers = shell.read_json("r.json")["handovers"].as_array().unwrap().len();
        assert!(handovers >= 2 && verdict["epoch"]["number"] == handovers, "{verdict}");
        let block = served(node, &format!("/v1/blocks/{}", verdict["height"]));
        shell.write("block.json", block);
        shell.exits(1, "verify block.json --genesis net/genesis.json");
        shell.ok("verify block.json r.json --genesis net/genesis.json");
        std::fs::remove_file(shell.path("r.json")).unwrap();
    };
    until(|| epoch(&nodes[0]) >= Some(2));
    pay(&nodes[0]);

    let address = tessel_node::devnet::free_addresses(1).unwrap()[0];
    shell.ok(&format!("init --home new --network net --http {address} --follow {}", nodes[1]));
    let (mut follower, url) = (shell.start("node --home new"), format!("http://{address}"));
    follower.wait_until(|| shell.status(&url).0 == 0);
    pay(&url);

    let reached = epoch(&url);
    assert!(devnet.stop(Signal::SIGTERM).success());
    let _devnet = shell.start("devnet --dir net");
    until(|| epoch(&url) > reached.map(|epoch| epoch + 1));
    pay(&url);
    shell.ok(&format!("balance dev:1 --node {url} --genesis net/genesis.json"));
}
