//! The last resorts in a stall, beside a follower that has blocks which the validators have lost.

use std::{fs, process::Command};

use nix::sys::signal::Signal;
use tessel_node::devnet::free_addresses;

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

        drop(follower);
        let said = shell.output(["signer", "vouch", "--home", "v1", "--accept-risk"], []);
        assert!(said.status.success() && String::from_utf8_lossy(&said.stderr).contains("was not compared"));
    }
}
