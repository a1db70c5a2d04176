use super::*;

impl Network {
    /// A second node of validator 0, while the first goes on answering.
    fn take_over(&mut self, port: u16, key: u16, number: u64) {
        if !self.nodes.contains_key(&port) {
            self.start(0, port, Some(self.signed(0, port)));
        }
        let takeover = Takeover::sign(&self.chain, &fixture::key(key), number, at(port)).unwrap();
        self.nodes.get_mut(&port).unwrap().take_over(takeover, self.now);
    }

    fn sound_for(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.nodes.values_mut().for_each(|node| node.sound(self.now, tessel_protocol::Time(0)));
            self.step();
        }
    }
}

#[test]
fn a_takeover_is_told_to_all_at_once_and_moves_them_though_the_old_node_answers() {
    let chain = fixture::chain(1_200);
    let announcement = Announcement::sign(&chain, &fixture::key(0), at(100));
    let mut node =
        Directory::new(Arc::clone(&chain), ValidatorId(0), release("new"), announcement, Instant::now());
    chain.validators().for_each(|peer| node.list(peer, at(peer.0 + 1)));
    node.take_effects();
    node.take_over(Takeover::sign(&chain, &fixture::key(0), 1, at(100)).unwrap(), Instant::now());
    assert_eq!(node.take_effects().len(), 2 * 1_199);

    let mut network = Network::of_four();
    for (port, number) in [(100, 5), (200, 6), (100, 7)] {
        network.take_over(port, 0, number);
        let began = network.now;
        while !network.nodes.get_mut(&port).unwrap().is_followed(network.now) {
            network.step();
        }
        assert_eq!(network.ports_of(0), [port; 3]);
        assert!(network.now <= began + 6 * TICK);
    }
}

#[test]
fn an_earlier_or_forged_takeover_moves_nobody_while_the_present_node_answers() {
    let mut network = Network::of_four();
    network.take_over(100, 0, 5);
    network.run(1);
    for (key, number) in [(0, 4), (0, 5), (1, 9)] {
        network.take_over(200, key, number);
        network.run(20);
        assert_eq!(network.ports_of(0), [100; 3]);
    }
}

#[test]
fn a_takeover_moves_nobody_to_a_bystander() {
    let mut network = Network::of_four();
    network.start(0, 100, Some(network.signed(0, BYSTANDER)));
    let takeover = Takeover::sign(&network.chain, &fixture::key(0), 5, at(BYSTANDER)).unwrap();
    network.nodes.get_mut(&100).unwrap().take_over(takeover, network.now);
    network.run(20);
    assert_eq!(network.ports_of(0), [1; 3]);
}

#[test]
fn after_the_signers_numbers_have_gone_back_only_one_move_takes_the_contest() {
    let mut network = Network::of_four();
    network.take_over(100, 0, u64::MAX);
    network.run(1);
    // The first node has no session either. Its next greeting, at a random time, would begin a contest of its own.
    network.nodes.retain(|_, node| node.me.0 != 0);
    network.take_over(200, 0, 5);
    network.run(7);
    assert_eq!(network.ports_of(0), [200; 3]);
    network.take_over(100, 0, 6);
    network.run(1);
    assert_eq!(network.ports_of(0), [100; 3]);
}

#[test]
fn a_node_that_has_taken_over_notices_a_cut_within_a_second() {
    let mut network = Network::of_four();
    network.take_over(100, 0, 5);
    network.nodes.remove(&2);
    for _ in 0..100 {
        network.sound_for(1);
        assert!(!network.nodes[&100].is_unheard());
    }
    network.nodes.retain(|&port, _| port == 100);
    network.sound_for(9);
    assert!(network.nodes[&100].is_unheard());
}

#[test]
fn b2141_a_node_that_has_taken_over_waits_for_the_first_answer_on_slow_links() {
    let mut network = Network::of_four();
    network.delay = 19 * TICK;
    network.take_over(100, 0, 5);
    for _ in 0..200 {
        network.sound_for(1);
        assert!(!network.nodes[&100].is_unheard());
    }
    // It restarts, while answers to its soundings are on their way.
    network.nodes.remove(&100);
    network.take_over(100, 0, 6);
    for _ in 0..200 {
        network.sound_for(1);
        assert!(!network.nodes[&100].is_unheard());
    }
    network.nodes.retain(|&port, _| port == 100);
    network.sound_for(20);
    network.take_over(100, 0, 7);
    network.sound_for(2 * network.chain.slot_ms() as u32 / 100);
    assert!(network.nodes[&100].is_unheard());
}

/// The seat goes to a node at this port, which knows only the first addresses unless it has run before.
fn hand_over(network: &mut Network, id: u16, port: u16, number: u64) {
    if !network.nodes.contains_key(&port) {
        network.start(id, port, Some(network.signed(id, port)));
    }
    network.nodes.retain(|&at, node| at == port || node.me.0 != id);
    let takeover = Takeover::sign(&network.chain, &fixture::key(id), number, at(port)).unwrap();
    network.nodes.get_mut(&port).unwrap().take_over(takeover, network.now);
}

fn have_all_moved(network: &Network, first_port: u16) -> bool {
    (0..4).all(|id| network.ports_of(id) == [first_port + id; 3])
}

#[test]
fn b2046_the_last_standby_finds_its_peers_at_once_where_its_upstream_had_them() {
    let mut network = Network::of_four();
    for id in 0..3 {
        hand_over(&mut network, id, 100 + id, 1);
        network.run(30);
    }
    network.start(3, 103, Some(network.signed(3, 103)));
    network.nodes.get_mut(&103).unwrap().note_hearsay((0..3).map(|id| (ValidatorId(id), at(100 + id))));
    hand_over(&mut network, 3, 103, 1);
    network.run(1);
    assert!(have_all_moved(&network, 100));
}

#[test]
fn b2046_nodes_that_take_over_together_look_where_their_peers_have_been() {
    let mut network = Network::of_four();
    for (id, node) in (0..4).flat_map(|id| (0..4).map(move |node| (id, node))) {
        let announcements = [100, 200].map(|port| network.signed(id, port + id));
        if id == 0 {
            network.start(node, 100 + node, Some(network.signed(node, 100 + node)));
        }
        let node = network.nodes.get_mut(&(100 + node)).unwrap();
        announcements.into_iter().for_each(|it| _ = node.adopt(ValidatorId(id), Some(it)));
    }
    (0..4).for_each(|id| hand_over(&mut network, id, 100 + id, 1));
    network.run(2);
    assert!(have_all_moved(&network, 100));
}

#[test]
fn b1751_what_a_node_did_not_send_between_two_sessions_is_no_loss() {
    let mut network = Network::of_four();
    let ticks = |seconds| Duration::from_secs(seconds).div_duration_f64(TICK) as u32;
    network.nodes.remove(&1);
    network.take_over(100, 0, 1);
    network.sound_for(ticks(30));
    let mut muted = network.nodes.remove(&100).unwrap();
    for _ in 0..ticks(8) {
        muted.sound(network.now, tessel_protocol::Time(0));
        muted.take_effects();
        network.sound_for(1);
    }
    network.nodes.insert(100, muted);
    network.take_over(100, 0, 2);
    network.sound_for(ticks(30));
    assert_eq!(network.nodes[&100].sounded(network.now, tessel_protocol::Time(0)).unwrap().loss, 0.0);
}
