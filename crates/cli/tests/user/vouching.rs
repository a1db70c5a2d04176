//! Validators that have rebooted while another is dead, and how their operators end that wait.

use nix::sys::signal::Signal;
use serde_json::json;
use tessel_node::devnet::free_addresses;

use crate::founding::found;
use crate::shell::Shell;

#[test]
fn b01_rebooted_validators_wait_until_they_are_vouched_for_in_that_boot() {
    let (shell, addresses) = (Shell::new(), free_addresses(4).unwrap());
    let boots = tempfile::tempdir_in("/dev/shm").unwrap();
    let in_boot =
        |boot: u8, line: &str| format!("TESSEL_MIRROR_DIR={}/{boot} {line}", boots.path().display());
    let start = |boot, number: usize| shell.start(&in_boot(boot, &format!("node --home v{number}")));
    let status = |number: usize| {
        let url = format!("http://{}", addresses[number]);
        if shell.answers(&url) { shell.status(&url).1 } else { json!({}) }
    };
    let is_well = |number| {
        let status = status(number);
        status["phase"] == "running" && status["sure"] == true
    };
    let waits = |number| {
        let status = status(number);
        let advises = status["detail"]
            .to_string()
            .contains("validator 3; if that cannot be done, run `tessel signer vouch`");
        status["awaited"] == json!([3]) && status["sure"] == false && advises
    };
    found(&shell, &addresses, -5);
    shell.fails("signer vouch --home v0", "no signing record");
    let mut nodes = Vec::from([0, 1, 2, 3].map(|number| start(0, number)));
    nodes[0].wait_until(|| (0..4).all(is_well));
    let reboot = |nodes: &mut Vec<crate::shell::Background>, boot, meanwhile: &dyn Fn()| {
        nodes.drain(..).for_each(|node| _ = node.stop(Signal::SIGKILL));
        meanwhile();
        nodes.extend([0, 1, 2].map(|number| start(boot, number)));
    };

    // An image may hold a word that was meant for an earlier run.
    reboot(&mut nodes, 1, &|| {
        shell.write("v0/data/vouch.json", shell.read("v0/data/run.json").replace("unsure", "sure"))
    });
    nodes[0].wait_until(|| (0..3).all(waits));
    assert_eq!(
        [0, 1].map(|number| shell.json(&format!("signer vouch --home v{number}"))["running"] == true),
        [true; 2]
    );
    nodes[0].wait_until(|| (0..3).all(is_well));

    reboot(&mut nodes, 2, &|| ());
    nodes[0].wait_until(|| (0..3).all(waits));
    reboot(&mut nodes, 3, &|| {
        shell.ok(&in_boot(3, "signer vouch --home v0"));
        let config =
            shell.read("v1/config.toml").replace("[validator]", "[validator]\nnever_restored = true");
        shell.write("v1/config.toml", config);
        shell.fails("signer init --home v1 --accept-risk", "never_restored");
        shell.fails("signer import --home v1 history.json", "never_restored");
    });
    nodes[0].wait_until(|| (0..3).all(is_well));
}
