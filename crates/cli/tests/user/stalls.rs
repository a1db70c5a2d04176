//! The last resorts in a stall, beside a follower that has blocks which the validators have lost.

use std::{fs, path::Path, process::Command};

use nix::sys::signal::Signal;
use tessel_node::devnet::free_addresses;
use tessel_protocol::{Address, Transfer};

use crate::backups::stamps;
use crate::founding::{found, found_with};
use crate::shell::{Shell, until};

#[test]
fn b1151_no_new_record_is_started_on_a_store_that_is_known_to_lack_final_blocks() {
    let (shell, addresses) = (Shell::new(), free_addresses(2).unwrap());
    found(&shell, &addresses[..1], -5);
    let [own, upstream] = [0, 1].map(|it| format!("http://{}", addresses[it]));
    shell.ok(&format!("init --home f --network net --http {} --follow {own}", addresses[1]));
    let (validator, mut follower) = (shell.start("node --home v0"), shell.start("node --home f"));
    follower
        .wait_until(|| shell.answers(&upstream) && shell.status(&upstream).1["height"].as_u64() > Some(1));
    validator.stop(Signal::SIGKILL);
    fs::remove_dir_all(shell.path("v0/data/store")).unwrap();
    fs::remove_file(shell.path("v0/data/signing-record")).unwrap();
    let boot = tempfile::tempdir_in("/dev/shm").unwrap();
    let memory = format!("TESSEL_MIRROR_DIR={}", boot.path().join("mirror").display());
    let init = format!("{memory} signer init --home v0 --accept-risk");

    shell.fails(&init, "has reported final blocks");

    fs::remove_dir_all(shell.path("v0/data")).unwrap();
    let config = shell.read("v0/config.toml");
    shell.write("v0/config.toml", format!("{config}\n[follower]\nupstreams = [\"{upstream}\"]\n"));
    shell.fails(&init, "has final blocks up to");
    assert!(shell.json(&format!("{memory} signer show --home v0"))["marks"].is_null());

    follower.stop(Signal::SIGTERM);
    fs::remove_dir_all(shell.path("v0/data/store")).unwrap();
    let copied =
        Command::new("cp").arg("-RL").args(["f/data/store", "v0/data"].map(|it| shell.path(it))).status();
    assert!(copied.unwrap().success());
    follower = shell.start("node --home f");
    follower.wait_until(|| shell.answers(&upstream));
    let height = || shell.status(&upstream).1["height"].as_u64();
    let stalled_at = height();
    shell.ok(&init);
    shell.start(&format!("{memory} node --home v0")).wait_until(|| height() > stalled_at.map(|it| it + 2));
    assert_ne!(shell.status(&upstream).1["phase"], "halted");
}

/// Validator 0 is off, with an intact disk. Validator 1 comes back from an image, of the follower's epoch or an earlier one.
#[test]
fn b1300_no_word_is_taken_for_a_disk_that_an_upstream_shows_to_be_old() {
    for (epoch_slots, progress) in [(1_000, "height"), (4, "epoch")] {
        let (shell, addresses) = (Shell::new(), free_addresses(5).unwrap());
        found_with(&shell, &addresses[..4], -1, &format!("--slot-ms 1000 --epoch-slots {epoch_slots}"));
        let url = |number: usize| format!("http://{}", addresses[number]);
        let reached = |number, what: &str| shell.status(&url(number)).1[what].as_u64();
        shell.ok(&format!("init --home f --network net --http {} --follow {}", addresses[4], url(2)));
        let mut nodes = Vec::from([0, 1, 2, 3].map(|it| shell.start(&format!("node --home v{it}"))));
        let mut follower = shell.start("node --home f");
        follower.wait_until(|| (0..5).all(|it| shell.status(&url(it)).0 == 0));
        drop(nodes.remove(0));
        nodes[0].signal(Signal::SIGSTOP);
        let copy = |arguments: &str| {
            let status = Command::new("cp").args(arguments.split(' ')).current_dir(shell.path("")).status();
            assert!(status.unwrap().success());
        };
        copy("-a v1/data image");
        nodes[0].signal(Signal::SIGCONT);
        let imaged_at = reached(1, progress);
        follower.wait_until(|| reached(4, progress) > imaged_at.map(|it| it + 1));
        drop(nodes);
        fs::remove_dir_all(shell.path("v1/data/store")).unwrap();
        // Over the old files, so that nothing shows the record to be a copy.
        copy("-rT image v1/data");

        let boot = tempfile::tempdir_in("/dev/shm").unwrap();
        let rebooted = |line: &str| format!("TESSEL_MIRROR_DIR={}/mirror {line}", boot.path().display());
        for file in ["v0/config.toml", "v1/config.toml"] {
            shell.write(file, format!("{}\n[follower]\nupstreams = [\"{}\"]\n", shell.read(file), url(4)));
        }
        let both_are_refused = || {
            shell.fails(&rebooted("signer vouch --home v1 --accept-risk"), "has final blocks up to");
            shell.fails(&rebooted("signer vouch --home v1"), "has this validator's vote");
        };
        both_are_refused();
        shell.ok(&rebooted("signer vouch --home v0"));

        let config = shell.read("v1/config.toml");
        shell.write("v1/config.toml", config.replace("[validator]", "[validator]\nnever_restored = true"));
        let restored = shell.start(&rebooted("node --home v1"));
        until(|| restored.errors().contains("never_restored does not vouch"));
        both_are_refused();
        assert_eq!(shell.status(&url(1)).1["sure"], false);

        // B1460: it has the blocks all the same.
        follower.signal(Signal::SIGSTOP);
        shell.fails("signer vouch --home v1 --accept-risk", "does not answer");
        drop(follower);
        shell.fails(&rebooted("signer vouch --home v0"), "does not answer");
        shell.ok(&rebooted(&format!("signer vouch --home v0 --without {}", url(4))));
        shell.fails("signer vouch --home v1 --accept-risk --without http://another", "does not answer");
        let said =
            shell.output(["signer", "vouch", "--home", "v1", "--accept-risk", "--without", &url(4)], []);
        assert!(said.status.success() && String::from_utf8_lossy(&said.stderr).contains("was not compared"));
    }
}

/// The only validator's body of a payment rots, in the first epoch or a later one.
#[test]
fn b1183_a_chain_goes_on_from_a_store_that_is_rewound_to_before_a_lost_body() {
    for (epoch_slots, epoch) in [(10_000, 0), (10, 2)] {
        let (shell, addresses) = (Shell::new(), free_addresses(1).unwrap());
        found_with(&shell, &addresses, 1, &format!("--slot-ms 400 --epoch-slots {epoch_slots}"));
        let url = format!("http://{}", addresses[0]);
        let pay = |wallet: &str| {
            let to = shell.ok(&format!("wallet new {wallet}.key"));
            let line = format!("send --node {url} --genesis net/genesis.json --from treasury.key --to {to}");
            (shell.json(&format!("{line} --amount 7 --id {wallet}"))["receipt"].take(), to)
        };
        let mut node = shell.start("node --home v0");
        node.wait_until(|| shell.status(&url).0 == 0);
        let (kept, _) = pay("first");
        node.wait_until(|| shell.status(&url).1["epoch"].as_u64() >= Some(epoch));
        let (lost, payee) = pay("second");
        let height = lost["finality"]["header"]["height"].as_u64().unwrap();
        node.wait_until(|| shell.status(&url).1["height"].as_u64() > Some(height + 1));
        node.stop(Signal::SIGKILL);
        spoil(&shell.path("v0/data/store"), &payee.parse::<Address>().unwrap().0);

        let before = stamps(&shell.path("v0"));
        let rewind = |to| format!("history rewind --home v0 --to {to} --out rewound");
        shell.fails(&rewind(height), &format!("lead only to height {}", height - 1));
        shell.ok(&rewind(height - 1));
        assert!(stamps(&shell.path("v0")) == before);

        fs::rename(shell.path("v0/data/store"), shell.path("old")).unwrap();
        fs::rename(shell.path("rewound"), shell.path("v0/data/store")).unwrap();
        for file in ["signing-record", "confirmed", "checkpoint.json"] {
            _ = fs::remove_file(shell.path("v0/data").join(file));
        }
        let boot = tempfile::tempdir_in("/dev/shm").unwrap();
        let memory = format!("TESSEL_MIRROR_DIR={}", boot.path().join("mirror").display());
        shell.ok(&format!("{memory} signer init --home v0 --accept-risk"));
        let mut node = shell.start(&format!("{memory} node --home v0"));
        node.wait_until(|| shell.status(&url).1["height"].as_u64() > Some(height + 2));
        let ask = format!("--node {url} --genesis net/genesis.json");
        let id = serde_json::from_value::<Transfer>(kept["transfer"].clone()).unwrap().id();
        shell.ok(&format!("receipt {id} {ask}"));
        // The first payment and the opening of its account.
        assert_eq!(shell.json(&format!("balance treasury.key {ask}"))["balance"], "482");
    }
}

/// Flips a bit wherever a file of the store has these bytes.
fn spoil(store: &Path, bytes: &[u8]) {
    for path in stamps(store).into_keys().filter(|it| it.is_file()) {
        let mut content = fs::read(&path).unwrap();
        if let Some(at) = content.windows(bytes.len()).position(|it| it == bytes) {
            content[at] ^= 1;
            fs::write(path, content).unwrap();
        }
    }
}
