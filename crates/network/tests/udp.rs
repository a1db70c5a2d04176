//! The transport's threads, on real sockets.

mod common;

use std::net::UdpSocket;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use common::{chain, noise, secret};
use nix::sys::socket::{setsockopt, sockopt};
use tessel_network::Priority;
use tessel_network::transport::{Datagram, Delivery, Listener, Purpose, Setup, Transport, UdpWire, Wire};
use tessel_network::transport::{Mtu, Seals, cut};
use tessel_protocol::{Chain, Genesis, ValidatorEntry, ValidatorId, fixture};

const PATIENCE: Duration = Duration::from_secs(60);

struct End {
    transport: Transport,
    socket: Arc<UdpSocket>,
    deliveries: mpsc::Receiver<Delivery>,
}

impl End {
    /// The validator of that number, with the key of `holder`.
    fn start(chain: &Chain, me: u16, holder: u16) -> Self {
        let (socket, (sender, deliveries)) =
            (Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap()), mpsc::channel());
        let setup = Setup {
            chain,
            me: ValidatorId(me),
            secret: &secret(holder),
            socket: Arc::clone(&socket),
            wire: Box::new(UdpWire::new(Arc::clone(&socket))),
            mbit_s: 200,
            counters: Arc::default(),
            deliver: Box::new(move |batch| batch.into_iter().for_each(|one| drop(sender.send(one)))),
        };
        Self { transport: Transport::start(setup).unwrap(), socket, deliveries }
    }
}

/// The first three of so many validators.
fn network(validators: u16) -> [End; 3] {
    let chain = chain("a", validators);
    let ends = [0, 1, 2].map(|me| End::start(&chain, me, me));
    for (peer, theirs) in chain.validators().zip(&ends) {
        ends.iter().for_each(|end| end.transport.set_address(peer, theirs.socket.local_addr().unwrap()));
    }
    ends
}

#[test]
fn short_and_long_messages_reach_every_peer() {
    let ends = network(3);
    // Each fits the smallest socket buffer whole, so none is lost however busy the machine is.
    for (priority, bytes) in [(Priority::Urgent, 300), (Priority::Block, 1_417), (Priority::Bulk, 5_000)] {
        ends[0].socket.send_to(&noise(300, 1), ends[1].socket.local_addr().unwrap()).unwrap();
        ends[0].transport.send(
            vec![ValidatorId(1), ValidatorId(2)],
            priority,
            Purpose::Own,
            noise(bytes, 0).into(),
        );
        for end in &ends[1..] {
            let delivery = end.deliveries.recv_timeout(PATIENCE).unwrap();
            assert_eq!((delivery.from, delivery.priority), (ValidatorId(0), priority));
            assert_eq!(delivery.message, noise(bytes, 0));
        }
    }
    assert_eq!(ends[1].transport.counters().invalid_datagrams.get(), 3);
}

#[test]
fn a_standby_that_begins_a_run_is_heard_at_once_and_as_another_run() {
    let standby = End::start(&chain("a", 3), 0, 0);
    let ends = network(3);
    standby.transport.set_address(ValidatorId(1), ends[1].socket.local_addr().unwrap());
    let run_of = |end: &End| {
        end.transport.send(vec![ValidatorId(1)], Priority::Urgent, Purpose::Own, noise(9, 0).into());
        ends[1].deliveries.recv_timeout(PATIENCE).unwrap().run
    };
    // It started before the active node, so its own numbers would pass for replays.
    run_of(&ends[0]);
    let runs = [(); 2].map(|()| {
        standby.transport.begin_run();
        run_of(&standby)
    });
    assert_ne!(runs[0], runs[1]);
}

/// Validator 1 hears at its address, and validator 2 has named a bystander's.
#[test]
fn answers_go_on_only_to_an_address_that_shows_that_it_hears() {
    let ([asked, asker, _], bystander) = (network(1_200), UdpSocket::bind("127.0.0.1:0").unwrap());
    asked.transport.set_address(ValidatorId(2), bystander.local_addr().unwrap());
    let send = |to, purpose, priority, bytes| {
        asked.transport.send(vec![ValidatorId(to)], priority, purpose, noise(bytes, 0).into())
    };
    let (began, mut answers) = (std::time::Instant::now(), 0);
    while answers < 1_000 {
        [2, 1].into_iter().for_each(|to| send(to, Purpose::Answer, Priority::Bulk, 1_400));
        answers += usize::from(asker.deliveries.recv_timeout(Duration::from_millis(100)).is_ok());
        assert!(began.elapsed() < PATIENCE, "only {answers} answers came");
    }
    send(2, Purpose::Own, Priority::Urgent, 300);
    bystander.set_read_timeout(Some(PATIENCE)).unwrap();
    let lengths = std::iter::repeat_with(|| bystander.recv(&mut [0; 1_500]).unwrap());
    assert!(lengths.take_while(|&length| length != 335).all(|length| length < 50), "more than probes came");
}

/// Only a real interface can hold datagrams back, so this shows that they do not share a socket with votes.
#[test]
fn a_note_to_an_address_that_is_not_proved_leaves_by_another_socket() {
    let ([end, ..], [present, named]) =
        (network(3), [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap()));
    end.transport.set_address(ValidatorId(1), present.local_addr().unwrap());
    let shares_the_socket = [present, named].map(|socket| {
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        end.transport.send_note(ValidatorId(1), socket.local_addr().unwrap(), b"hello");
        socket.recv_from(&mut [0; 2_000]).unwrap().1 == end.socket.local_addr().unwrap()
    });
    assert_eq!(shares_the_socket, [true, false]);
}

/// Reads until so many datagrams have come, or none has for a while.
fn read(listener: &mut Listener, count: usize) -> Vec<Vec<u8>> {
    let (mut datagrams, mut before) = (Vec::new(), None);
    while datagrams.len() < count && before.replace(datagrams.len()) != Some(datagrams.len()) {
        listener.wait(PATIENCE / 6);
        listener.read(|datagram| datagrams.push(datagram.to_vec()));
    }
    datagrams
}

/// One end has the kernel join what it can, and the other is a plain socket.
fn check_trains() {
    let [sender, joining, plain] = [(); 3].map(|()| Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap()));
    let addresses = [&joining, &plain].map(|socket| socket.local_addr().unwrap());
    let mut listener = Listener::new(joining);
    let lengths = [&[300][..], &[1_452; 50], &[40; 3], &[1_000, 999, 1_000, 1_000]].concat();
    let sent: Vec<_> = (0..).zip(lengths).map(|(seed, bytes)| noise(bytes, seed)).collect();
    let to_both = |bytes: &Vec<u8>| {
        [0, 1].map(ValidatorId).map(|to| Datagram {
            to,
            address: addresses[to.index()],
            bytes: bytes.clone(),
            is_unproved: false,
        })
    };
    UdpWire::new(sender).send(sent.iter().flat_map(to_both).collect());
    plain.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut buffer = [0; 2_000];
    let singly = sent.iter().map(|_| plain.recv(&mut buffer).map(|bytes| buffer[..bytes].to_vec()).unwrap());
    for received in [singly.collect(), read(&mut listener, sent.len())] {
        assert!(received.len() == sent.len() && sent.iter().all(|datagram| received.contains(datagram)));
    }
}

#[test]
fn datagrams_that_cross_the_kernel_together_come_apart_as_they_were_sent() {
    check_trains();
}

/// The kernel fragments a lone datagram that is too long for the path, but refuses a train of them.
#[test]
fn a_path_with_a_small_mtu_loses_no_datagram() {
    if is_in_namespace("PATH=$PATH:/usr/sbin:/sbin; ip link set lo up mtu 1280", "a_path_with_a_small_mtu") {
        check_trains();
    }
}

#[test]
fn every_message_passes_a_path_of_1280_bytes_that_drops_fragments() {
    let setup = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up mtu 1280 && cd /proc/sys/net/ipv4 \
        && echo 0 >ipfrag_low_thresh && echo 0 >ipfrag_high_thresh";
    if !is_in_namespace(setup, "every_message_passes") {
        return;
    }
    let ends = network(3);
    let pass = |from: usize, to: u16, priority, bytes| {
        ends[from].transport.send(vec![ValidatorId(to)], priority, Purpose::Own, noise(bytes, 0).into());
        let delivery = ends[usize::from(to)].deliveries.recv_timeout(PATIENCE).unwrap();
        assert_eq!(delivery.message, noise(bytes, 0));
    };
    // The last of these is behind the notice that says what its sender reads.
    for (from, to) in [(0, 1), (1, 0), (1, 0)] {
        pass(from, to, Priority::Urgent, 100);
    }
    for (priority, bytes) in [(Priority::Urgent, 1_300), (Priority::Block, 1_417), (Priority::Bulk, 5_640)] {
        pass(0, 1, priority, bytes);
    }
}

/// Validator 0 sends validator 1 the longest shard for Ethernet, and then for jumbo packets, after the notices of a first meeting and a probe.
/// Returns how many datagrams each took.
#[cfg(target_os = "linux")]
fn datagrams_of_shards() -> [u64; 2] {
    let ends = network(3);
    let pass = |from: usize, priority, bytes| {
        let to = ValidatorId(1 - from as u16);
        ends[from].transport.send(vec![to], priority, Purpose::Own, noise(bytes, 0).into());
        assert_eq!(ends[to.index()].deliveries.recv_timeout(PATIENCE).unwrap().message, noise(bytes, 0));
    };
    // An echo is an answer, which may leave after the next message, but not after the next two round trips.
    for priority in [Priority::Urgent, Priority::Block] {
        pass(0, priority, 100);
        [1, 0, 1, 0, 1].into_iter().for_each(|from| pass(from, Priority::Urgent, 100));
    }
    let sent = || ends[0].transport.counters().sent_datagrams.get();
    [Mtu::Ethernet, Mtu::Jumbo].map(|mtu| {
        let before = sent();
        pass(0, Priority::Block, mtu.message_bytes());
        sent() - before
    })
}

/// The kernel would fragment a probe that is too long for the route, and so pass it.
#[test]
#[cfg(target_os = "linux")]
fn a_shard_is_cut_up_only_if_it_is_too_long_for_its_path() {
    if is_in_namespace("PATH=$PATH:/usr/sbin:/sbin; ip link set lo up", "a_shard_is_cut") {
        for (mtu, datagrams) in [(9_000, [1, 1]), (1_500, [1, 5]), (1_420, [2, 5])] {
            let set = format!("PATH=$PATH:/usr/sbin:/sbin; ip link set lo mtu {mtu}");
            assert!(Command::new("sh").args(["-c", &set]).status().unwrap().success());
            assert_eq!(datagrams_of_shards(), datagrams, "{mtu}");
        }
    }
}

/// The cap is Linux's default. Sources are hashed at random, and all but never put 185 of these on one socket of 16.
#[test]
#[cfg(target_os = "linux")]
fn a_burst_finds_room_under_the_default_cap_and_the_port_stays_taken() {
    let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap());
    let address = socket.local_addr().unwrap();
    let mut listener = Listener::capped(socket, 212_992);
    for _ in 0..1_200 {
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[7; 1_452], address).unwrap();
    }
    assert_eq!(read(&mut listener, 1_200).len(), 1_200);
    assert!(UdpSocket::bind(address).is_err());
}

/// The test itself reads the first socket, which gets the prompt datagrams of validator 0.
#[test]
#[cfg(target_os = "linux")]
fn datagrams_that_can_wait_lie_apart_and_are_read_with_the_others() {
    let [socket, peer] = [(); 2].map(|()| Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap()));
    let seals = Seals::new(&chain("a", 3), ValidatorId(0), &secret(0), 1);
    let mut listener = Listener::new(Arc::clone(&socket));
    let send = |can_wait| {
        let datagram = seals.seal_marked(ValidatorId(1), b"frame", can_wait).unwrap();
        peer.send_to(&datagram, socket.local_addr().unwrap()).unwrap();
        datagram
    };
    for _ in 0..3 {
        let [early, vote, late, second_vote] = [true, false, true, false].map(send);
        let mut buffer = [0; 100];
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let bytes = socket.recv(&mut buffer).unwrap();
        assert_eq!(buffer[..bytes], vote);
        assert_eq!(read(&mut listener, 3), [second_vote, early, late]);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn one_peers_burst_finds_room_under_the_default_cap() {
    let [socket, peer] = [(); 2].map(|()| Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap()));
    let address = socket.local_addr().unwrap();
    let mut listener = Listener::capped(socket, 212_992);
    for _ in 0..1_200 {
        peer.send_to(&[7; 1_200], address).unwrap();
    }
    assert_eq!(read(&mut listener, 1_200).len(), 1_200);
}

/// Makes a subnet on which nobody answers, and whose neighbours Linux looks for during half an hour.
const DEAD_SUBNET: &str = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && ip link add near type veth peer name far \
    && ip address add 192.0.2.254/24 dev near && ip link set near up && ip link set far up \
    && ip ntable change name arp_cache dev near retrans 600000";

/// Makes the loopback a link of 20 Mbit/s, whose queue holds 300 kB.
const SLOW_LINK: &str = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up \
    && tc qdisc add dev lo root tbf rate 20mbit burst 4k limit 300k";

/// Says whether this is a network namespace that `setup` has prepared. If not, it runs `test` again in one, which leads
/// nowhere and needs no root.
fn is_in_namespace(setup: &str, test: &str) -> bool {
    if std::env::var_os("IN_NAMESPACE").is_some() {
        return true;
    }
    let inside = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-c", script]).env("IN_NAMESPACE", "1");
        command.arg(std::env::current_exe().unwrap()).status().is_ok_and(|status| status.success())
    };
    if inside(setup) {
        assert!(inside(&format!(r#"{setup} && exec "$0" {test}"#)));
    } else {
        println!("NOT RUN: {test}, which needs iproute2, `unshare` and user namespaces");
    }
    false
}

/// B72. What left by the spare socket would overflow the link's queue.
#[test]
fn a_slow_link_is_waited_for() {
    if !is_in_namespace(SLOW_LINK, "a_slow_link_is_waited_for") {
        return;
    }
    let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    setsockopt(&sender, sockopt::SndBuf, &20_000).unwrap();
    receiver.set_read_timeout(Some(PATIENCE)).unwrap();
    let (first, address) = (sender.local_addr().unwrap(), receiver.local_addr().unwrap());
    let datagram = |_| Datagram { to: ValidatorId(1), address, bytes: vec![0; 1_400], is_unproved: false };
    let mut wire = UdpWire::new(sender.into()).with_patience(u16::MAX);
    for _ in 0..3 {
        // More than the sender's buffer holds, and less than the receiver's.
        wire.send((0..50).map(datagram).collect());
        assert!((0..50).all(|_| receiver.recv_from(&mut [0; 1_400]).unwrap().1 == first));
    }
}

/// B38.
#[test]
fn dead_neighbours_neither_hold_up_nor_crowd_out_the_living() {
    if !is_in_namespace(DEAD_SUBNET, "dead_neighbours") {
        return;
    }
    let [sender, living] = ["0.0.0.0:0", "127.0.0.1:0"].map(|address| UdpSocket::bind(address).unwrap());
    // A wire that waits would do so for the half hour. This ends each wait, with the datagram lost.
    sender.set_write_timeout(Some(Duration::from_millis(1))).unwrap();
    living.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    let to =
        |address, is_unproved| Datagram { to: ValidatorId(1), address, bytes: vec![0; 1_400], is_unproved };
    let (mut wire, mut ports) = (UdpWire::new(sender.into()), std::collections::BTreeSet::new());
    // The dead come to hold 40 MB, which is more than both sockets ever have.
    for turn in 0..200 {
        let dead = (1..=200).map(|host| to(([192, 0, 2, host], 7_400).into(), false));
        wire.send(dead.chain([to(living.local_addr().unwrap(), turn % 2 == 1)]).collect());
        ports.insert(living.recv_from(&mut [0; 1_400]).expect("the living got nothing").1.port());
    }
    assert!(ports.len() <= 2, "{ports:?}");
}

/// A chain in three epochs, in the last of which number 2 has gone to the holder of `secret(9)`.
fn reseating() -> [Chain; 3] {
    let founded = chain("a", 3).genesis().clone();
    let named = |(number, entry)| ValidatorEntry { name: format!("v{number}"), ..entry };
    let validators = founded.validators.iter().cloned().enumerate().map(named).collect();
    let first = Chain::with_scheme(Genesis { validators, ..founded }, Box::new(fixture::Credulous)).unwrap();
    let after = |chain: &Chain, round, left: &[u16], seated: &[u16]| {
        let mut terms = fixture::terms(chain, fixture::PARAMETERS, left, seated);
        terms.seated.iter_mut().for_each(|seat| seat.validator.network_key = secret(9).public());
        chain.after(&fixture::handover(chain, fixture::header(chain, None, round), terms, 0)).unwrap()
    };
    let second = after(&first, 1, &[2], &[]);
    let third = after(&second, 2, &[], &[2]);
    [first, second, third]
}

#[test]
fn b658_a_key_that_has_left_cannot_mute_the_next_holder_of_its_number() {
    let epochs = reseating();
    let end = End::start(&epochs[0], 0, 0);
    let vote = |chain: &Chain, holder, clock_us| {
        let seals = Seals::new(chain, ValidatorId(2), &secret(holder), clock_us);
        let datagram = seals.seal(ValidatorId(0), &cut(Priority::Urgent, b"vote")[0]).unwrap();
        end.socket.send_to(&datagram, end.socket.local_addr().unwrap()).unwrap();
        assert_eq!(end.deliveries.recv_timeout(PATIENCE).unwrap().from, ValidatorId(2));
    };
    vote(&epochs[0], 2, u64::MAX);
    epochs.iter().for_each(|chain| end.transport.follow(chain));
    vote(&epochs[2], 9, 1);
}

#[test]
fn b817_a_validator_is_heard_under_a_variant_of_its_network_key_and_whoever_copied_the_key_is_not() {
    let [first, ..] = reseating();
    let mut terms = fixture::terms(&first, fixture::PARAMETERS, &[], &[3]);
    let entry = &mut terms.seated[0].validator;
    entry.network_key.0 = tessel_protocol::variants(secret(9).public().0, &entry.vote_key).nth(2).unwrap();
    let chain = first.after(&fixture::handover(&first, fixture::header(&first, None, 1), terms, 0)).unwrap();
    let [member, copier, newcomer] =
        [(0, 0), (3, 8), (3, 9)].map(|(me, holder)| End::start(&chain, me, holder));
    let send = |from: &End, to: &End, number, text: &'static str| {
        from.transport.set_address(ValidatorId(number), to.socket.local_addr().unwrap());
        from.transport.send(vec![ValidatorId(number)], Priority::Urgent, Purpose::Own, text.into());
    };
    send(&copier, &member, 0, "false");
    for (from, to, number) in [(&newcomer, &member, 0), (&member, &newcomer, 3)] {
        send(from, to, number, "true");
        assert_eq!(to.deliveries.recv_timeout(PATIENCE).unwrap().message, "true");
    }
    assert!(member.deliveries.try_recv().is_err());
}

#[test]
fn known_b667_an_address_that_an_order_named_is_sent_votes_before_it_has_answered() {
    let [.., chain] = reseating();
    let (misled, bystander) = (End::start(&chain, 0, 0), UdpSocket::bind("127.0.0.1:0").unwrap());
    bystander.set_read_timeout(Some(PATIENCE)).unwrap();
    misled.transport.set_address(ValidatorId(2), bystander.local_addr().unwrap());
    misled.transport.send(vec![ValidatorId(2)], Priority::Urgent, Purpose::Own, noise(300, 0).into());
    let mut lengths = std::iter::from_fn(|| bystander.recv(&mut [0; 1_500]).ok());
    assert!(lengths.any(|bytes| bytes > 300), "B667 seems to be mended");
}

#[test]
fn b667_the_address_that_a_validator_joined_with_is_soon_left_alone_unless_it_answers() {
    let [.., chain] = reseating();
    let [misled, other, newcomer] =
        [(0, 0), (1, 1), (2, 9)].map(|(me, holder)| End::start(&chain, me, holder));
    let (bystander, seat) = (UdpSocket::bind("127.0.0.1:0").unwrap(), ValidatorId(2));
    bystander.set_read_timeout(Some(PATIENCE)).unwrap();
    misled.transport.set_address(seat, bystander.local_addr().unwrap());
    other.transport.set_address(seat, newcomer.socket.local_addr().unwrap());
    newcomer.transport.set_address(ValidatorId(1), other.socket.local_addr().unwrap());
    let vote =
        |from: &End| from.transport.send(vec![seat], Priority::Urgent, Purpose::Own, noise(300, 0).into());
    let is_a_probe = || bystander.recv(&mut [0; 1_500]).unwrap() < 50;
    [&misled, &other].into_iter().for_each(vote);
    assert_eq!([is_a_probe(), is_a_probe()].iter().filter(|&&it| it).count(), 1);
    newcomer.deliveries.recv_timeout(PATIENCE).unwrap();

    for pause_ms in [5_500, 300, 300] {
        std::thread::sleep(Duration::from_millis(pause_ms));
        [&misled, &other].into_iter().for_each(vote);
        assert!(is_a_probe());
        newcomer.deliveries.recv_timeout(PATIENCE).unwrap();
    }
}

#[test]
fn b01_a_later_holder_of_a_leavers_number_is_a_stranger_until_its_key_is_known() {
    let epochs = reseating();
    let end = End::start(&epochs[1], 0, 0);
    let member = Seals::new(&epochs[1], ValidatorId(1), &secret(1), 1);
    let send = |seals: &Seals, damage: u8| {
        let mut datagram = seals.seal(ValidatorId(0), &cut(Priority::Urgent, b"call")[0]).unwrap();
        *datagram.last_mut().unwrap() ^= damage;
        end.socket.send_to(&datagram, end.socket.local_addr().unwrap()).unwrap();
    };
    // Datagrams are read in order, so all before the member's have been seen once it is delivered.
    let stranger = || {
        send(&member, 0);
        while end.deliveries.recv_timeout(PATIENCE).unwrap().from != ValidatorId(1) {}
        end.transport.highest_stranger()
    };
    let leaver = Seals::new(&epochs[1], ValidatorId(2), &secret(2), 1);
    [1, 1, 0].into_iter().for_each(|damage| send(&leaver, damage));
    assert_eq!(stranger(), None);

    let successor = Seals::new(&epochs[2], ValidatorId(2), &secret(9), 1);
    [&successor, &leaver, &successor, &leaver].into_iter().for_each(|seals| send(seals, 0));
    assert_eq!(stranger(), Some(ValidatorId(2)));

    end.transport.follow(&epochs[2]);
    [1, 1].into_iter().for_each(|damage| send(&leaver, damage));
    assert_eq!(stranger(), None);
}

#[test]
fn b1064_an_earlier_holder_of_a_leavers_number_does_not_pass_for_a_later_one() {
    let [first, _, third] = reseating();
    let terms = fixture::terms(&third, fixture::PARAMETERS, &[2], &[]);
    let fourth = third.after(&fixture::handover(&third, fixture::header(&third, None, 3), terms, 0)).unwrap();
    let end = End::start(&fourth, 0, 0);
    let member = Seals::new(&fourth, ValidatorId(1), &secret(1), 1);
    let stranger_after = |caller: &Seals, damage: u8| {
        for (seals, damage) in [(caller, damage), (&member, 0)] {
            let mut datagram = seals.seal(ValidatorId(0), &cut(Priority::Urgent, b"call")[0]).unwrap();
            *datagram.last_mut().unwrap() ^= damage;
            end.socket.send_to(&datagram, end.socket.local_addr().unwrap()).unwrap();
        }
        assert_eq!(end.deliveries.recv_timeout(PATIENCE).unwrap().from, ValidatorId(1));
        end.transport.highest_stranger()
    };
    let [earlier, later] = [2, 8].map(|holder| Seals::new(&first, ValidatorId(2), &secret(holder), 1));
    assert_eq!(stranger_after(&earlier, 0), None);
    assert_eq!(stranger_after(&earlier, 1), Some(ValidatorId(2)));
    assert_eq!(stranger_after(&earlier, 0), None);
    assert_eq!(stranger_after(&later, 0), Some(ValidatorId(2)));
    assert_eq!(stranger_after(&earlier, 0), Some(ValidatorId(2)));
}

#[test]
fn known_b1064_a_leaver_that_calls_a_hosts_earlier_key_passes_for_a_successor() {
    let [_, second, _] = reseating();
    let end = End::start(&second, 0, 0);
    for (number, to) in [(2, 1), (1, 0)] {
        let seals = Seals::new(&second, ValidatorId(number), &secret(number), 1);
        let datagram = seals.seal(ValidatorId(to), &cut(Priority::Urgent, b"call")[0]).unwrap();
        end.socket.send_to(&datagram, end.socket.local_addr().unwrap()).unwrap();
    }
    assert_eq!(end.deliveries.recv_timeout(PATIENCE).unwrap().from, ValidatorId(1));
    assert!(end.transport.highest_stranger().is_some(), "B1064 seems to be mended");
}

#[test]
fn b1150_a_call_is_a_successors_only_if_it_is_from_a_later_epoch() {
    let epochs = reseating();
    let (end, member) = (End::start(&epochs[1], 0, 0), Seals::new(&epochs[1], ValidatorId(1), &secret(1), 1));
    let address = end.socket.local_addr().unwrap();
    let call = Seals::new(&epochs[0], ValidatorId(2), &secret(2), 1).call();
    for datagram in [call, member.seal(ValidatorId(0), &cut(Priority::Urgent, b"vote")[0]).unwrap()] {
        end.socket.send_to(&datagram, address).unwrap();
    }
    end.deliveries.recv_timeout(PATIENCE).unwrap();
    assert_eq!(end.transport.highest_stranger(), None);

    let (successor, began) = (End::start(&epochs[2], 2, 9), Instant::now());
    while end.transport.highest_stranger() != Some(ValidatorId(2)) {
        assert!(began.elapsed() < PATIENCE);
        successor.transport.call(ValidatorId(1), address);
        std::thread::sleep(Duration::from_millis(10));
    }
}
