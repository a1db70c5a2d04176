use serde_json::Value;
use tessel_protocol::{Address, fixture};

use crate::shell::Shell;

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap()
}

/// A shell with the genesis of the published vectors, and their proofs.
pub fn with_vectors() -> (Shell, Vec<Value>) {
    let (shell, vectors) = (Shell::new(), vectors());
    shell.write("genesis.json", &vectors["genesis"]);
    (shell, vectors["proofs"].as_array().unwrap().clone())
}

#[test]
fn every_published_proof_is_judged_as_marked() {
    let (shell, proofs) = with_vectors();
    for vector in proofs {
        shell.write("proof.json", &vector["proof"]);
        let asked = if vector["kind"] == "failure" { "--kind failure" } else { "" };
        let line = format!("verify proof.json --genesis genesis.json --json {asked}");
        let printed = shell.exits(i32::from(vector["valid"] == false), &line);
        let verdict: Value = serde_json::from_str(&printed).unwrap();
        assert_eq!((&verdict["valid"], &verdict["kind"]), (&vector["valid"], &vector["kind"]));
    }
}

#[test]
fn every_published_file_is_judged_as_marked() {
    let (shell, vectors) = (Shell::new(), vectors());
    let usual = vectors["genesis"].to_string();
    for file in vectors["files"].as_array().unwrap() {
        shell.write("genesis.json", file["genesis"].as_str().unwrap_or(&usual));
        shell.write("proof.json", file["proof"].as_str().unwrap());
        // A file that does not say what it is cannot be read at all.
        let status = if file["about"] == "no kind" { 2 } else { i32::from(file["valid"] == false) };
        shell.exits(status, "verify proof.json --genesis genesis.json");
    }
}

#[test]
fn evidence_is_explained_in_words() {
    let (shell, proofs) = with_vectors();
    for (about, phrases) in [
        (
            "a fork by surround vote",
            ["convicts 2 of the 4", "FORKED", "A surround vote", "both: validators 1-2."],
        ),
        (
            "two proposals, then a fork",
            ["convicts 3", "1. A double proposal", "validator 0.", "2. A double vote"],
        ),
    ] {
        shell
            .write("evidence.json", &proofs.iter().find(|vector| vector["about"] == about).unwrap()["proof"]);
        let printed = shell.ok("verify evidence.json --genesis genesis.json");
        assert!(phrases.iter().all(|phrase| printed.contains(phrase)), "{printed}");
    }
}

#[test]
fn what_cannot_be_read_is_told_apart_from_what_is_false() {
    let (shell, proofs) = with_vectors();
    let receipt = proofs[0]["proof"].to_string();
    for unreadable in ["", "[]", "{}", "null", &receipt[..receipt.len() / 2], &"[".repeat(100_000)] {
        shell.write("proof.json", unreadable);
        shell.exits(2, "verify proof.json --genesis genesis.json");
    }
    shell.exits(2, "verify missing.json --genesis genesis.json");
    shell.write("proof.json", receipt.replacen(r#""amount""#, r#""amount":"1","amount""#, 1));
    shell.fails("verify proof.json --genesis genesis.json", "duplicate field");
    shell.write("proof.json", receipt);
    shell.exits(2, "verify proof.json --genesis missing.json");
    shell.exits(2, "verify proof.json --genesis proof.json");
    shell.write("other.json", shell.read("genesis.json").replace("fixture", "another"));
    shell.fails("verify proof.json --genesis other.json", "NOT valid");
}

#[test]
fn mistakes_are_caught_before_anything_is_sent() {
    let shell = Shell::new();
    let address = shell.ok("wallet new a.key");
    shell.fails("wallet new a.key", "cannot create");
    assert_eq!(shell.json("wallet address a.key")["address"], *address);
    let send =
        |from: &str, to: &str| format!("send --node http://127.0.0.1:2 --from {from} --to {to} --amount 1");
    shell.fails(&send("a.key", &address[..61]), "typing mistake");
    shell.fails(&send("a.key", &Address([0; 32]).to_string()), "low order");
    shell.fails(&send(&address, "dev:0"), "an address cannot sign");
    shell.fails(&send("dev:x", "dev:0"), "is not like dev:0");
    shell.fails(&send("b.key", "dev:0"), "is no file");
    shell.fails(&send("a.key", "dev:0"), "check that it is running");
    shell.fails("status --node localhost --json", r#"{"error":"#);
}

#[test]
fn a_proof_or_a_genesis_in_another_spelling_is_refused() {
    let (shell, proofs) = with_vectors();
    let receipt = proofs[0]["proof"].to_string();
    shell.write("proof.json", receipt.replace(r#""kind":"finalize""#, r#""kind":1"#));
    shell.fails("verify proof.json --genesis genesis.json", "NOT valid");
    let mut listed = proofs[0]["proof"].clone();
    let parent = &mut listed["finality"]["header"]["parent"];
    *parent = Value::from([parent["round"].take(), parent["hash"].take()]);
    shell.write("proof.json", listed);
    shell.fails("verify proof.json --genesis genesis.json", "$.finality.header.parent is not spelled as");

    let mut genesis = shell.read_json("genesis.json");
    genesis["fees"] = Value::from([genesis["fees"]["least"].take(), genesis["fees"]["opening"].take()]);
    shell.write("genesis.json", genesis);
    shell.write("proof.json", receipt);
    shell.exits(2, "verify proof.json --genesis genesis.json");
}

#[test]
fn two_sides_of_a_fork_make_evidence_or_say_what_to_fetch() {
    let (shell, chain) = (Shell::new(), fixture::chain(4));
    shell.write("genesis.json", serde_json::json!(chain.genesis()));
    let (ours, theirs) = (fixture::branch(&chain, [1, 2, 3, 4, 5]), fixture::branch(&chain, [1, 3, 6, 7, 8]));
    for (side, headers) in [("ours", ours), ("theirs", theirs)] {
        for height in 1..=headers.len() {
            let block = fixture::feed_block(&chain, &headers[height - 1..height]);
            shell.write(&format!("{side}-{height}"), serde_json::json!(block));
        }
    }
    let verify = |files: &str| shell.json(&format!("verify {files} --genesis genesis.json --evidence made"));
    assert_eq!(verify("ours-2 ours-5 theirs-1")["fork"], false);

    let lacking = verify("ours-5 theirs-5");
    assert_eq!((&lacking["fork"], &lacking["evidence"]), (&Value::from(true), &Value::Null));
    assert_eq!(lacking["fetch"][0]["side_of"], "theirs-5");
    assert_eq!(lacking["fetch"][0]["first_block_from_round"], 5);
    assert!(!shell.path("made").exists());

    for files in ["ours-5 theirs-5 theirs-3", "ours-2 theirs-2"] {
        assert_eq!(verify(files)["evidence"], shell.read_json("made"));
        assert_eq!(shell.json("verify made --genesis genesis.json")["fork"], true);
    }
    shell.write("forged", shell.read("theirs-2").replace(r#""signers":"07""#, r#""signers":"0e""#));
    shell.fails("verify ours-2 forged --genesis genesis.json", "NOT valid: forged");
}

fn valid_proof<'a>(proofs: &'a [Value], kind: &str) -> &'a Value {
    &proofs.iter().find(|vector| vector["kind"] == kind && vector["valid"] == true).unwrap()["proof"]
}

#[test]
fn b176_a_proof_passes_only_for_what_was_asked() {
    let (shell, proofs) = with_vectors();
    for kind in ["receipt", "failure", "balance", "evidence"] {
        shell.write(kind, valid_proof(&proofs, kind));
    }
    let verify = |status, rest: &str| shell.exits(status, &format!("verify --genesis genesis.json {rest}"));
    let terms = |kind: &str| {
        let transfer = &shell.read_json(kind)["transfer"];
        let options =
            ["to", "amount", "tag"].map(|name| Some(format!("--{name} {}", transfer[name].as_str()?)));
        Vec::from_iter(options.into_iter().flatten()).join(" ")
    };
    let (paid, unpaid) = (terms("receipt"), terms("failure"));
    for asked in ["", "--kind receipt", &unpaid, "failure"] {
        assert!(verify(1, &format!("failure {asked}")).contains("NOT paid"));
        let verdict: Value = serde_json::from_str(&verify(1, &format!("failure {asked} --json"))).unwrap();
        assert_eq!((&verdict["valid"], &verdict["transfer"]), (&false.into(), &Value::Null));
    }
    verify(1, "receipt failure");
    verify(0, &format!("failure --kind failure {unpaid}"));
    verify(0, &format!("receipt {paid}"));
    verify(0, "receipt evidence --kind receipt,evidence");
    verify(1, "receipt --kind failure");
    for other in [format!("--to {}", Address([7; 32])), "--amount 123456".into(), "--tag 123456".into()] {
        assert!(verify(1, &format!("receipt {other}")).contains("was asked for"));
    }

    // That an account holds a sum does not show that it was paid one.
    let account = &shell.read_json("balance")["account"];
    let held = format!(
        "--to {} --amount {}",
        account["address"].as_str().unwrap(),
        account["balance"].as_str().unwrap()
    );
    verify(1, &format!("balance {held}"));
    verify(0, &format!("balance {held} --kind balance"));
    verify(1, &format!("evidence {paid}"));

    shell.write("genesis.json", serde_json::json!(fixture::chain(7).genesis()));
    for kind in ["receipt", "failure", "balance", "evidence"] {
        assert!(verify(1, kind).contains("another chain"), "{kind}");
    }
}
