//! Old blocks across changes of seat.

use tessel_protocol::{Height, SeatAction};
use tessel_store::Batch;

use crate::{FOUNDERS, Network, until};

/// Node 4 has taken the place of node 0.
fn with_a_newcomer() -> (tokio::runtime::Runtime, Network) {
    after_a_rotation(Network::found())
}

fn after_a_rotation(network: Network) -> (tokio::runtime::Runtime, Network) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        network.claim(0).await;
        network.order(0, SeatAction::Rotate { newcomer: network.newcomer(0, 4) }).await;
        network.await_voting(4).await;
        let leaver = network.nodes[&0].handle();
        let is_whole = || leaver.store().history_start().unwrap() == Height(1);
        until("it has left", async || (leaver.status().validator.is_none() && is_whole()).then_some(()))
            .await;
    });
    (runtime, network)
}

/// Each is left with only its last upstream, which stays off.
fn switch_all_off(network: &mut Network) {
    network.nodes.clear();
    let followers = network.configs.iter_mut().flat_map(|config| &mut config.follower);
    followers.for_each(|it| it.upstreams = Vec::from_iter(it.upstreams.pop()));
}

#[test]
fn b632_validators_fetch_what_only_a_leaver_holds_though_no_upstream_is_up() {
    let (runtime, mut network) = with_a_newcomer();
    switch_all_off(&mut network);
    for node in 0..=FOUNDERS {
        let (config, chain) = (&network.configs[usize::from(node)], &network.devnet.chain);
        let (store, mut saving) = (config.open_store(chain).unwrap(), Batch::default());
        saving.snapshot(store.applied().unwrap().unwrap().height, config.load_state(chain, &store).unwrap());
        // Closing it waits for the snapshot.
        { store }.write(saving).unwrap();
        let (store, mut pruning) = (config.open_store(chain).unwrap(), Batch::default());
        pruning.prune(Height(1)..Height(if node == 0 { 1 } else { 4 }));
        store.write(pruning).unwrap();
        assert_eq!(store.held().unwrap().contains(&Height(1)), node == 0);
    }
    (0..=FOUNDERS).for_each(|node| network.start(node));
    let are_whole =
        || network.nodes.values().all(|it| it.handle().store().history_start().unwrap() == Height(1));
    runtime.block_on(until("all have them again", async || are_whole().then_some(())));
}

#[test]
fn b774_a_newcomer_that_has_lost_its_store_comes_back_though_no_upstream_is_up() {
    let (runtime, mut network) = with_a_newcomer();
    let checkpoint = network.configs[4].data.join("checkpoint.json");
    runtime.block_on(until("it has saved a checkpoint", async || checkpoint.exists().then_some(())));
    switch_all_off(&mut network);
    std::fs::remove_dir_all(network.configs[4].store_path()).unwrap();
    (1..=FOUNDERS).for_each(|node| network.start(node));
    runtime.block_on(network.await_voting(4));
}

#[test]
fn b1062_so_does_one_whose_config_names_a_checkpoint_from_before_its_seat() {
    come_back_past_a_checkpoint_of(0);
}

#[test]
fn b1157_and_so_it_does_if_that_checkpoint_is_of_a_later_epoch() {
    come_back_past_a_checkpoint_of(1);
}

/// Or of a later epoch, on a busy machine.
fn come_back_past_a_checkpoint_of(epoch: usize) {
    let network = Network::found();
    let latest = || network.nodes[&1].handle().store().checkpoint().unwrap();
    let checkpoint = async || latest().filter(|it| it.handovers.len() >= epoch);
    let early = crate::evidence::run(until("a block is final", checkpoint));
    let (runtime, mut network) = after_a_rotation(network);
    let own = network.configs[4].data.join("checkpoint.json");
    runtime.block_on(until("it has saved a checkpoint", async || own.exists().then_some(())));
    let path = own.with_file_name("early.json");
    std::fs::write(&path, serde_json::to_vec(&early).unwrap()).unwrap();
    network.configs[4].checkpoint = Some(path);
    switch_all_off(&mut network);
    std::fs::remove_dir_all(network.configs[4].store_path()).unwrap();
    (1..=FOUNDERS).for_each(|node| network.start(node));
    runtime.block_on(network.await_voting(4));
}

#[test]
fn known_b774_a_newcomer_whose_store_has_gone_back_to_before_its_seat_says_what_to_do() {
    let (runtime, mut network) = with_a_newcomer();
    let config = network.configs[4].clone();
    runtime.block_on(until("it has saved a checkpoint", async || {
        config.data.join("checkpoint.json").exists().then_some(())
    }));
    switch_all_off(&mut network);
    // The first write after an opening folds the log.
    config.open_store(&network.devnet.chain).unwrap().write(Batch::default()).unwrap();
    for pack in std::fs::read_dir(config.store_path().join("headers")).unwrap().map(|it| it.unwrap().path()) {
        if !pack.ends_with("000000000000") {
            std::fs::remove_file(pack).unwrap();
        }
    }
    (1..=FOUNDERS).for_each(|node| network.start(node));
    assert!(network.detail(4).contains("move data/store aside"), "B774 seems to be mended");
    network.nodes.remove(&4);
    std::fs::rename(config.store_path(), config.data.join("aside")).unwrap();
    network.start(4);
    runtime.block_on(network.await_voting(4));
}

#[test]
fn b747_a_chain_goes_on_though_every_node_has_lost_every_registry() {
    let (runtime, mut network) = with_a_newcomer();
    let epoch = network.nodes[&4].handle().chain().epoch().number;
    switch_all_off(&mut network);
    for node in 1..=FOUNDERS {
        std::fs::remove_dir_all(network.configs[usize::from(node)].store_path().join("registries")).unwrap();
        network.start(node);
    }
    runtime.block_on(network.await_epoch(4, epoch + 3));
}
