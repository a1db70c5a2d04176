//! Old blocks across changes of seat.

use tessel_protocol::{Height, SeatAction};
use tessel_store::Batch;

use crate::{FOUNDERS, Network, until};

#[test]
fn b632_validators_fetch_what_only_a_leaver_holds_though_no_upstream_is_up() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut network = Network::found();
    runtime.block_on(async {
        network.claim(0).await;
        network.order(0, SeatAction::Rotate { newcomer: network.newcomer(0, 4) }).await;
        network.await_voting(4).await;
        let leaver = network.nodes[&0].handle();
        let is_whole = || leaver.store().history_start().unwrap() == Height(1);
        until("it has left", async || (leaver.status().validator.is_none() && is_whole()).then_some(()))
            .await;
    });
    network.nodes.clear();
    for node in 0..=FOUNDERS {
        let (config, chain) = (&mut network.configs[usize::from(node)], &network.devnet.chain);
        // Only the last is left, which stays switched off.
        config.follower.iter_mut().for_each(|it| it.upstreams = Vec::from_iter(it.upstreams.pop()));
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
