//! The transport's threads, on real sockets.

mod common;

use std::net::UdpSocket;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use common::{chain, noise, secret};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tessel_network::transport::{Delivery, Purpose, Setup, Transport, UdpWire};
use tessel_network::{Datagram, Priority, Wire};
use tessel_protocol::ValidatorId;

const PATIENCE: Duration = Duration::from_secs(60);

struct Lossy(UdpWire, f64, StdRng);

impl Wire for Lossy {
    fn send(&mut self, mut batch: Vec<Datagram>) {
        batch.retain(|_| !self.2.random_bool(self.1));
        self.0.send(batch);
    }
}

struct End {
    transport: Transport,
    socket: Arc<UdpSocket>,
    deliveries: mpsc::Receiver<Delivery>,
}

fn network(loss: f64) -> [End; 3] {
    let chain = chain("a", 3);
    let ends = [0, 1, 2].map(|me| {
        let (socket, (sender, deliveries)) =
            (Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap()), mpsc::channel());
        let setup = Setup {
            chain: &chain,
            me: ValidatorId(me),
            secret: &secret(me),
            socket: Arc::clone(&socket),
            wire: Box::new(Lossy(UdpWire(Arc::clone(&socket)), loss, StdRng::seed_from_u64(me.into()))),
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
    let ends = network(0.0);
    // Each fits the smallest socket buffer whole, so none is lost however busy the machine is.
    for (priority, bytes) in [(Priority::Urgent, 300), (Priority::Block, 1_417), (Priority::Bulk, 50_000)] {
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
            assert_eq!(delivery.into_message().unwrap(), noise(bytes, 0));
        }
    }
    assert_eq!(ends[1].transport.counters().invalid_datagrams.get(), 3);
}

#[test]
fn an_answer_is_completed_through_more_loss_than_its_parity_covers() {
    let [asker, asked, _] = network(0.4);
    asker.transport.invite(ValidatorId(1));
    asked.transport.send(vec![ValidatorId(0)], Priority::Bulk, Purpose::Answer, noise(2_000_000, 0).into());
    assert_eq!(asker.deliveries.recv_timeout(PATIENCE).unwrap().into_message().unwrap(), noise(2_000_000, 0));
}
