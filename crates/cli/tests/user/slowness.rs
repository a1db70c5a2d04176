//! A validator that is slow says why.
#![cfg(target_os = "linux")]

use std::process::Command;

use tessel_node::devnet::free_addresses;

use crate::founding::found_with;
use crate::shell::Shell;

#[test]
fn a_validator_whose_syncs_keep_it_out_of_the_certificates_says_so() {
    let (shell, addresses) = (Shell::new(), free_addresses(4).unwrap());
    shell.write("disks.c", include_str!("disks.c"));
    let mut compiler = Command::new("cc");
    compiler.args(["-Dflock=unused", "-shared", "-fPIC", "-o", "disks.so", "disks.c"]);
    assert!(compiler.current_dir(shell.path("")).status().unwrap().success());
    found_with(&shell, &addresses, -5, "");
    let _others = [1, 2, 3].map(|number| shell.start(&format!("node --home v{number}")));
    let mut node = shell.start("LD_PRELOAD=./disks.so SYNC_MS=150 node --home v0");
    let url = format!("http://{}", addresses[0]);
    node.wait_until(|| {
        let (exit, status) = shell.status(&url);
        let is_sounded = status["readings"]["clock_ahead_ms"] == 0;
        exit == 3 && is_sounded && status["phase"] == "running" && status["slow"]["cause"] == "sync"
    });
    let readings = shell.status(&url).1["readings"].take();
    assert!(
        ["sync_ms", "write_ms", "vote_ms"].iter().all(|it| readings[it].as_u64() >= Some(150)),
        "{readings}"
    );
    assert!(node.errors().contains("this node is slow"));
}
