//! Directories on a network in virtual time. A note opens only for the validator that it was sealed for.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::fixture;

use super::*;
use crate::Versions;

const BYSTANDER: u16 = 9_999;

#[derive(Clone)]
struct Sent {
    at: Instant,
    from: ValidatorId,
    to: ValidatorId,
    port: u16,
    note: Vec<u8>,
}

/// Validator N is listed at port N + 1.
struct Network {
    chain: Arc<Chain>,
    now: Instant,
    delay: Duration,
    /// By the port that each listens on.
    nodes: BTreeMap<u16, Directory>,
    sent: Vec<Sent>,
    delivered: usize,
    routes: usize,
    /// When, by whom and at which port.
    calls: Vec<(Instant, ValidatorId, u16)>,
}

fn at(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn release(name: &str) -> Release {
    Release { name: name.into(), wire: Versions::OWN }
}

impl Network {
    fn new(chain: Arc<Chain>) -> Self {
        let (now, nodes, sent) = (Instant::now(), BTreeMap::new(), Vec::new());
        let mut network =
            Self { chain, now, delay: TICK, nodes, sent, delivered: 0, routes: 0, calls: Vec::new() };
        (0..network.chain.size() as u16).for_each(|id| network.start(id, id + 1, None));
        network.run(5);
        network
    }

    fn of_four() -> Self {
        Self::new(fixture::chain(4))
    }

    fn signed(&self, id: u16, port: u16) -> Announcement {
        Announcement::sign(&self.chain, &fixture::key(id), at(port)).unwrap()
    }

    /// With an empty disk.
    fn start(&mut self, id: u16, port: u16, announcement: Option<Announcement>) {
        let (chain, name) = (Arc::clone(&self.chain), format!("port-{port}"));
        let mut node = Directory::new(chain, ValidatorId(id), release(&name), announcement, self.now);
        self.chain.validators().for_each(|peer| node.list(peer, at(peer.0 + 1)));
        node.take_effects();
        self.nodes.insert(port, node);
    }

    /// Everyone looks this validator's name up.
    fn name(&mut self, id: u16, ports: &[u16]) {
        let addresses = Vec::from_iter(ports.iter().copied().map(at));
        self.nodes.values_mut().for_each(|node| node.list_founder(ValidatorId(id), &addresses));
    }

    fn relocate(&mut self, id: u16, port: u16) {
        self.nodes.retain(|_, node| node.me.0 != id);
        self.start(id, port, Some(self.signed(id, port)));
    }

    fn run(&mut self, seconds: u32) {
        (0..10 * seconds).for_each(|_| self.step());
    }

    fn step(&mut self) {
        self.now += TICK;
        while let Some(sent) = self.sent.get(self.delivered).filter(|it| it.at + self.delay <= self.now) {
            if let Some(node) = self.nodes.get_mut(&sent.port).filter(|node| node.me == sent.to) {
                node.receive(sent.from, &sent.note, self.now);
            }
            self.delivered += 1;
        }
        for node in self.nodes.values_mut() {
            node.tick(self.now);
            for effect in node.take_effects() {
                match effect {
                    Effect::Route { .. } => self.routes += 1,
                    Effect::Credit { .. } => {}
                    Effect::Call { address, .. } => self.calls.push((self.now, node.me, address.port())),
                    Effect::Send { to, address, note } => {
                        self.sent.push(Sent { at: self.now, from: node.me, to, port: address.port(), note })
                    }
                }
            }
        }
    }

    fn inject(&mut self, from: u16, to: u16, note: Note) {
        let (from, port, to) = (ValidatorId(from), to + 1, ValidatorId(to));
        self.sent.push(Sent { at: self.now, from, to, port, note: note.to_bytes() });
    }

    fn entries_of(&self, id: u16) -> impl Iterator<Item = &Entry> {
        self.nodes
            .values()
            .filter(move |node| node.me.0 != id)
            .map(move |node| &node.peers[usize::from(id)].entry)
    }

    /// Where each of the others sends to.
    fn ports_of(&self, id: u16) -> Vec<u16> {
        self.entries_of(id).map(|entry| entry.address().unwrap().port()).collect()
    }

    fn sent_to(&self, port: u16) -> usize {
        self.sent.iter().filter(|sent| sent.port == port).count()
    }
}

#[test]
fn a_validator_is_followed_there_and_back_and_its_release_is_known() {
    let mut network = Network::of_four();
    for port in [100, 200, 100] {
        network.relocate(0, port);
        network.run(7);
        assert_eq!(network.ports_of(0), [port; 3]);
        assert!(network.entries_of(0).all(|entry| entry.release == Some(release(&format!("port-{port}")))));
    }
    network.nodes.remove(&100);
    network.start(0, 1, None);
    network.run(7);
    assert_eq!(network.ports_of(0), [1; 3]);
}

#[test]
fn a_peer_that_was_down_or_has_lost_its_disk_learns_it_even_if_it_has_moved_too() {
    let mut network = Network::of_four();
    network.nodes.remove(&2);
    network.relocate(0, 100);
    network.run(100);
    network.relocate(1, 101);
    network.start(2, 3, None);
    network.run(45);
    assert_eq!((network.ports_of(0), network.ports_of(1)), (vec![100; 3], vec![101; 3]));
}

#[test]
fn replays_neither_bring_an_old_address_back_nor_hold_up_a_move() {
    let mut network = Network::of_four();
    network.relocate(0, 100);
    network.run(30);
    let recorded: Vec<_> = network.sent.iter().filter(|sent| sent.from.0 == 0).cloned().collect();
    network.relocate(0, 200);
    for second in 0..40 {
        network.sent.extend(recorded.iter().map(|sent| Sent { at: network.now, ..sent.clone() }));
        network.run(1);
        assert!(second < 7 || network.ports_of(0) == [200; 3]);
        if second == 20 {
            network.nodes.remove(&200);
        }
    }
    assert!(network.entries_of(0).all(|entry| entry.release == Some(release("port-200"))));
}

#[test]
fn a_bystander_gets_no_more_than_the_validator_that_names_it_has_sent() {
    let mut network = Network::of_four();
    network.start(0, 1, Some(network.signed(0, BYSTANDER)));
    let (before, routes) = (network.sent.len(), network.routes);
    network.run(100);
    let its_own = network.sent[before..].iter().filter(|sent| sent.from.0 == 0).count();
    assert!((1..=its_own).contains(&network.sent_to(BYSTANDER)));
    assert!(network.sent.iter().all(|sent| sent.note.len() == NOTE_BYTES));
    assert_eq!(network.routes, routes);
}

#[test]
fn an_address_under_anothers_signature_is_not_taken() {
    let mut network = Network::of_four();
    network.nodes.remove(&1);
    network.start(0, 100, Some(network.signed(1, 100)));
    network.run(30);
    assert_eq!(network.ports_of(0), [1; 3]);
}

#[test]
fn only_a_peer_that_was_asked_is_heard_on_where_another_is_and_once() {
    let mut network = Network::of_four();
    let (old, forged) = (network.signed(0, 100), network.signed(3, BYSTANDER));
    network.inject(3, 1, Note::There(ValidatorId(0), old));
    network.run(1);
    assert_eq!(network.sent_to(100), 0);
    network.nodes.remove(&1);
    network.run(30);
    network.inject(2, 1, Note::There(ValidatorId(0), forged));
    (0..100).for_each(|_| network.inject(3, 1, Note::There(ValidatorId(0), old)));
    network.inject(3, 1, Note::There(ValidatorId(4), old));
    network.inject(3, 1, Note::Where(ValidatorId(4)));
    network.run(30);
    assert_eq!((network.sent_to(100), network.sent_to(BYSTANDER), network.ports_of(0)), (1, 0, vec![1; 3]));
}

#[test]
fn a_key_that_runs_twice_stays_with_the_first_copy_until_that_stops_on_slow_links_too() {
    for delay_ms in [100, 1_900] {
        let mut network = Network::of_four();
        network.delay = Duration::from_millis(delay_ms);
        network.start(0, 100, Some(network.signed(0, 100)));
        network.run(300);
        assert_eq!(network.routes, 0);
        assert_eq!(network.nodes[&100].entries().filter(|(_, entry)| entry.sends_elsewhere).count(), 3);
        network.nodes.remove(&1);
        network.run(30);
        assert_eq!(network.ports_of(0), [100; 3]);
    }
}

#[test]
fn a_validator_that_moves_all_the_time_is_followed_once_in_six_seconds_at_most() {
    let mut network = Network::of_four();
    for port in 100..160 {
        network.relocate(0, port);
        network.run(1 + u32::from(port % 10 == 0) * 6);
    }
    assert!((1..=3 * 96 / 6).contains(&network.routes), "{}", network.routes);
}

#[test]
fn among_many_a_validator_sends_a_few_notes_a_second() {
    let mut network = Network::new(fixture::credulous_chain(120));
    let before = network.sent.len();
    assert!(before <= 3 * 120 * 119, "{before}");
    network.run(60);
    assert!(network.sent.len() - before <= 120 * 60 * 12, "{}", network.sent.len() - before);
}

#[test]
fn the_longest_greeting_fits_and_a_name_that_could_mislead_is_refused() {
    let (chain, address) = (fixture::chain(1), "[2001:db8::1]:7400".parse().unwrap());
    let announcement = Announcement::sign(&chain, &fixture::key(0), address);
    for (name, is_taken) in [("9".repeat(32), true), ("9".repeat(33), false), ("<b>\n".into(), false)] {
        let (release, sends_to) = (release(&name), Some(address));
        let note =
            Note::Greeting(Greeting { release, announcement, sends_to, token: Some(1), echo: Some(2) });
        assert!(tessel_protocol::encode(&note).len() <= NOTE_BYTES);
        assert_eq!(Note::parse(&note.to_bytes()).is_some(), is_taken);
    }
}

#[test]
fn b1063_a_founder_that_has_moved_and_left_is_called_where_its_old_images_are() {
    let chain = fixture::credulous_chain(4);
    let terms = fixture::terms(&chain, fixture::PARAMETERS, &[3], &[]);
    let later = chain.after(&fixture::handover(&chain, fixture::header(&chain, None, 1), terms, 0)).unwrap();
    let (leaver, key) = (ValidatorId(3), fixture::entry(3).network_key);
    let mut node = Directory::new(later.into(), ValidatorId(0), release("a"), None, Instant::now());
    node.list_again(vec![(leaver, key, at(99))]);
    node.list_founder(leaver, &[at(4)]);
    assert_eq!(node.whereabouts().last(), Some(&(leaver, key, at(4))));
    node.take_effects();
    assert_eq!(former_ports(&mut node, Instant::now()), [99].into());
}

#[test]
fn b1153_a_start_from_the_genesis_forgets_no_later_keys_address() {
    let chain = fixture::credulous_chain(4);
    let after = |chain: &Chain, round, left: &[u16], seated: &[u16]| {
        let terms = fixture::terms(chain, fixture::PARAMETERS, left, seated);
        chain.after(&fixture::handover(chain, fixture::header(chain, None, round), terms, 0)).unwrap()
    };
    let later = after(&after(&chain, 1, &[], &[4]), 2, &[4], &[]);
    let leaver = (ValidatorId(4), later.peers().get(ValidatorId(4)).unwrap().network_key, at(99));
    let now = Instant::now();
    let mut node = Directory::new(chain, ValidatorId(0), release("a"), None, now);
    node.list_again(vec![leaver]);
    assert_eq!(node.whereabouts(), [leaver]);
    node.follow(later.into(), now);
    assert_eq!((node.whereabouts(), former_ports(&mut node, now)), (vec![leaver], [99].into()));
}

#[test]
fn b1150_a_leavers_addresses_are_called_after_its_number_has_gone_to_another() {
    let chain = fixture::credulous_chain(4);
    let after = |chain: &Chain, round, left: &[u16], seated: &[u16]| {
        let mut terms = fixture::terms(chain, fixture::PARAMETERS, left, seated);
        terms.seated.iter_mut().for_each(|seat| seat.validator = fixture::entry(9));
        chain.after(&fixture::handover(chain, fixture::header(chain, None, round), terms, 0)).unwrap()
    };
    let (later, number, now) =
        (Arc::new(after(&after(&chain, 1, &[3], &[]), 2, &[], &[3])), ValidatorId(3), Instant::now());
    let start =
        |chain: &Arc<Chain>| Directory::new(Arc::clone(chain), ValidatorId(0), release("a"), None, now);
    let mut running = start(&chain);
    running.list_founder(number, &[at(4)]);
    running.follow(Arc::clone(&later), now);
    let mut newcomer = start(&later);
    [&mut running, &mut newcomer].into_iter().for_each(|node| node.list(number, at(50)));
    newcomer.list_founder(number, &[at(4)]);
    for node in [&mut running, &mut newcomer] {
        assert_eq!(node.whereabouts().last().map(|it| it.2), Some(at(50)));
        assert_eq!(former_ports(node, now), [4].into());
    }
}

/// Where it calls in a tick at which calls are due.
fn former_ports(node: &mut Directory, now: Instant) -> BTreeSet<u16> {
    node.tick(now);
    let called = |effect| match effect {
        Effect::Call { address, .. } => Some(address.port()),
        _ => None,
    };
    node.take_effects().into_iter().filter_map(called).collect()
}

#[test]
fn b1150_every_address_that_a_member_has_had_is_called_in_each_slot_and_after_a_restart() {
    let mut network = Network::of_four();
    for port in [50, 60] {
        network.relocate(0, port);
        network.run(30);
    }
    let (slot, since) = (network.chain.slot_duration(), network.now);
    network.run(20);
    for port in [1, 50] {
        let calls = network.calls.iter().filter(|&&(at, from, to)| at > since && from.0 == 1 && to == port);
        let times = Vec::from_iter([since].into_iter().chain(calls.map(|it| it.0)).chain([network.now]));
        assert!(times.windows(2).all(|it| it[1] - it[0] < slot), "port {port}");
    }

    let mut node = Directory::new(Arc::clone(&network.chain), ValidatorId(1), release("a"), None, since);
    node.adopt(ValidatorId(0), Some(network.signed(0, 60)));
    node.list_again(network.nodes[&2].whereabouts());
    network.chain.validators().for_each(|peer| node.list_founder(peer, &[at(peer.0 + 1)]));
    assert_eq!(former_ports(&mut node, since), [1, 50].into());
    node.list_founder(ValidatorId(2), &[at(50)]);
    assert_eq!(former_ports(&mut node, since + slot), [1, 3].into());
}

#[test]
fn b184_a_validator_whose_seat_a_copy_has_taken_learns_where_that_is() {
    let mut network = Network::of_four();
    assert!(network.nodes.values().all(|node| node.displaced_to().is_none()));
    network.relocate(0, 50);
    network.run(30);
    network.start(0, 1, None);
    network.run(5);
    assert_eq!((network.nodes[&1].displaced_to(), network.nodes[&50].displaced_to()), (Some(at(50)), None));

    network.nodes.remove(&50);
    network.run(60);
    assert_eq!((network.ports_of(0), network.nodes[&1].displaced_to()), (vec![1; 3], None));
}

#[test]
fn b1342_a_peer_is_found_at_whichever_address_of_its_name_answers() {
    let mut network = Network::of_four();
    network.nodes.remove(&1);
    network.name(0, &[50, 51, 52]);
    network.run(60);
    // The first has never answered, so there is no contest. The second move has one.
    for (port, seconds) in [(52, 1), (51, 9), (50, 9)] {
        network.nodes.retain(|_, node| node.me.0 != 0);
        network.start(0, port, None);
        network.name(0, &[50, 51, 52]);
        network.run(seconds);
        assert_eq!(network.ports_of(0), [port; 3]);
        network.run(30);
        assert_eq!(network.nodes[&port].displaced_to(), None);
    }
}

#[test]
fn b1342_a_peer_stays_where_it_answers_though_its_name_turns_or_a_copy_runs_at_another_address() {
    let mut network = Network::of_four();
    network.start(0, 50, None);
    for ports in [[50, 1], [1, 50]].repeat(5) {
        network.name(0, &ports);
        network.run(30);
    }
    assert_eq!(network.routes, 0);

    let (chain, now) = (Arc::clone(&network.chain), network.now);
    let mut restarted = Directory::new(chain, ValidatorId(1), release("a"), None, now);
    restarted.list_again(network.nodes[&2].whereabouts());
    restarted.list_founder(ValidatorId(0), &[at(50), at(1)]);
    assert_eq!(restarted.peers[0].entry.address(), Some(at(1)));
}

mod sounding;
mod takeover;
