//! The last resorts in a stall, beside a follower that has blocks which the validators have lost.

use std::{fs, process::Command};

use nix::sys::signal::Signal;
use tessel_node::devnet::free_addresses;

use crate::founding::found;
use crate::shell::Shell;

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
