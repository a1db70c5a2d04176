//! The transport's threads, on real sockets.

mod common;

use std::net::UdpSocket;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use common::{chain, noise, secret};
use tessel_network::Priority;
use tessel_network::transport::{Delivery, Purpose, Setup, Transport, UdpWire};
use tessel_protocol::ValidatorId;

const PATIENCE: Duration = Duration::from_secs(60);

struct End {
    transport: Transport,
    socket: Arc<UdpSocket>,
    deliveries: mpsc::Receiver<Delivery>,
}

/// The first three of so many validators.
fn network(validators: u16) -> [End; 3] {
    let chain = chain("a", validators);
    let ends = [0, 1, 2].map(|me| {
        let (socket, (sender, deliveries)) =
            (Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap()), mpsc::channel());
        let setup = Setup {
            chain: &chain,
            me: ValidatorId(me),
            secret: &secret(me),
            socket: Arc::clone(&socket),
            wire: Box::new(UdpWire::new(Arc::clone(&socket))),
            mbit_s: 200,
            counters: Arc::default(),
            deliver: Box::new(move |batch| batch.into_iter().for_each(|one| drop(sender.send(one)))),
        };
        End { transport: Transport::start(setup).unwrap(), socket, deliveries }
    });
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
