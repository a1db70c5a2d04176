//! What cannot be made again is not lost to a slip, or to a config that is written anew.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tessel_node::devnet::free_addresses;

use crate::devnet;
use crate::founding::{found, prove_a_fork};
use crate::shell::{Shell, until};

#[test]
fn no_command_replaces_a_file_of_another_kind_or_pays_before_it_has_looked() {
    let shell = Shell::new();
    let (_devnet, nodes) = devnet::start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let node = format!("--node {}", nodes[0]);
    let send = format!("send {node} --from dev:0 --to dev:1 --amount 5");
    let id = shell.json(&format!("{send} --receipt receipt"))["id"].as_str().unwrap().to_owned();
    shell.ok("wallet new savings.key");
    symlink("savings.key", shell.path("link")).unwrap();
    let refused = |command: &str, other_kind: &str| {
        for file in ["savings.key", "link", "net/validator-0/validator.key", "net/genesis.json", other_kind] {
            let before = shell.read(file);
            shell.fails(&format!("{command} {file}"), "is left as it is");
            assert_eq!(shell.read(file), before);
        }
    };
    for option in ["balance dev:0 --proof", "checkpoint --out"] {
        refused(&option.replace("--", &format!("{node} --")), "receipt");
    }
    shell.ok(&format!("balance dev:0 {node} --proof balance"));
    for command in
        [format!("{send} --receipt"), format!("{send} --failure"), format!("receipt {id} {node} --out")]
    {
        refused(&command, "balance");
    }
    symlink("nowhere", shell.path("dangling")).unwrap();
    for unwritable in ["net", "new/", "dangling", "/proc/receipt", &"long".repeat(100)] {
        shell.fails(&format!("{send} --receipt {unwritable}"), "nothing was sent");
    }
    assert_eq!(shell.json(&format!("balance dev:0 {node}"))["nonce"], "1");

    // One of the same kind is replaced, and never written in place, where a crash would leave half of it.
    let inode = || shell.path("receipt").metadata().unwrap().ino();
    let first = inode();
    assert_eq!(shell.json(&format!("{send} --receipt receipt"))["receipt"], shell.read_json("receipt"));
    assert_ne!(inode(), first);

    prove_a_fork(&shell, &nodes[0]);
    refused(&format!("evidence {node} --out"), "receipt");
    shell.ok(&format!("evidence {node} --out fork.json"));
    let mut other = shell.read_json("fork.json");
    other["chain"] = "00".repeat(32).into();
    shell.write("other.json", &other);
    shell.fails(&format!("evidence {node} --out other.json"), "holds other evidence");
    assert_eq!(shell.read_json("other.json"), other);
}

#[test]
fn a_validators_own_commands_leave_its_key_alone() {
    let shell = Shell::new();
    found(&shell, &free_addresses(1).unwrap(), 3_600);
    let key = shell.read("v0/validator.key");
    shell.fails("signer export --home v0 v0/validator.key", "is left as it is");
    assert_eq!(shell.json("signer show --home v0")["retired"], Value::Null);
    shell.write("v0/config.toml", format!("trace = 'validator.key'\n{}", shell.read("v0/config.toml")));
    shell.fails("node --home v0", "is not a trace");
    assert_eq!(shell.read("v0/validator.key"), key);

    shell.write("password", "secret");
    for (command, bystander, status) in [
        ("keys entry --home v0 --name v0 --address host:1", "v0/entry.json", 1),
        ("keys password --home v0 password", "v0/validator.key.new", 0),
        ("devnet --dir v0", "v0/nodes.json", 1),
    ] {
        shell.write(bystander, &key);
        shell.exits(status, command);
        assert_eq!(shell.read(bystander), key);
    }
}

/// The store is restored from a backup, in a home that a new `init` has made.
#[test]
fn an_archives_store_is_pruned_only_when_its_operator_says_so() {
    let shell = Shell::new();
    let (_devnet, nodes) = devnet::start(&shell, "--validators 1 --wallets 2 --slot-ms 50");
    let address = free_addresses(1).unwrap()[0];
    let (url, init) =
        (format!("http://{address}"), format!("init --network net --http {address} --follow {}", nodes[0]));
    // Returns where its history starts, once it has made five more blocks final and has a snapshot to prune up to.
    let run = |home: &str| {
        let (mut node, height) =
            (shell.start(&format!("node --home {home}")), || shell.status(&url).1["height"].as_u64());
        node.wait_until(|| height() > Some(256));
        let first = height().unwrap();
        node.wait_until(|| height() > Some(first + 5));
        (shell.status(&url).1["history_start"].take(), node)
    };
    shell.ok(&format!("{init} --home old --archive"));
    run("old").1.stop(Signal::SIGTERM);

    shell.ok(&format!("{init} --home new"));
    fs::create_dir(shell.path("new/data")).unwrap();
    fs::rename(shell.path("old/data/store"), shell.path("new/data/store")).unwrap();
    let configure =
        |line: &str| shell.write("new/config.toml", format!("{line}\n{}", shell.read("new/config.toml")));
    configure("keep_bodies = 1\nera_blocks = 8");
    assert_eq!(run("new").0, json!(1));

    configure("prune_archive = true");
    let _node = run("new");
    until(|| shell.status(&url).1["history_start"].as_u64() > Some(1));
}

/// B140.
#[cfg(target_os = "linux")]
#[test]
fn output_that_cannot_be_written_is_an_error_which_says_what_was_paid() {
    let shell = Shell::new();
    let (_devnet, nodes) = crate::devnet::start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let node = format!("--node {} --genesis net/genesis.json", nodes[0]);
    for format in ["", "--json"] {
        let send =
            format!("send {node} --from dev:0 --to dev:1 --amount 5 --receipt paid{format}.json {format}");
        assert!(shell.exits_on_a_full_disk(1, &send).contains("the transfer was PAID"));
        let errors = shell.exits_on_a_full_disk(1, &format!("balance dev:0 {node} {format}"));
        assert!(errors.contains("cannot write to standard output"), "{errors}");
        // 1 would say that the receipt is invalid.
        shell.exits_on_a_full_disk(
            2,
            &format!("verify paid{format}.json --genesis net/genesis.json {format}"),
        );
    }
}

#[cfg(target_os = "linux")]
#[test]
fn b175_a_change_of_password_is_told_though_the_output_cannot_be_written() {
    let shell = Shell::new();
    shell.ok("keys new --home v0 --name v0 --address host:1");
    shell.write("password", "secret");
    let errors = shell.exits_on_a_full_disk(1, "keys password --home v0 password");
    assert!(shell.read_json("v0/validator.key")["crypto"].is_object());
    assert!(errors.contains("has been changed"), "{errors}");
}
