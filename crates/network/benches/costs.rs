//! What shards and datagrams cost, in bytes and in time: `cargo bench -p tessel-network`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::net::UdpSocket;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use common::{chain, noise, secret};
use nix::time::ClockId;
use tessel_network::shards::{self, Assembler};
use tessel_network::transport::{Intake, Listener, Purpose, Seals, Setup, Transport, UdpWire, cut};
use tessel_network::{Datagram, Priority, Wire};
use tessel_protocol::{Chain, MAX_BODY_BYTES, Round, Rules, ValidatorId, encode};

const ME: ValidatorId = ValidatorId(0);
/// The byte that marks a message as a shard, the frame's byte, the seal, UDP and IPv4.
const SHARD_OVERHEAD_BYTES: usize = 1 + 1 + 34 + 28;

fn median<T>(mut work: impl FnMut() -> T) -> Duration {
    let time = |_| {
        let start = Instant::now();
        std::hint::black_box(work());
        start.elapsed()
    };
    let mut times: Vec<_> = (0..31).map(time).collect();
    times.sort();
    times[15]
}

fn bodies(chain: &Arc<Chain>) {
    println!("bytes needed/total expansion encode receive rebuild");
    for bytes in [800, 5_000, 47_000, 160_000, 250_000, 1_000_000, MAX_BODY_BYTES] {
        let data = noise(bytes, 0);
        let cut = || shards::encode(chain, Round(1), ME, &data);
        let (body, shards) = cut();
        let gather = || {
            let mut assembler = Assembler::new(Arc::clone(chain));
            assembler.want(Round(1), ME, body);
            shards
                .iter()
                .step_by(2)
                .find_map(|shard| assembler.receive(ValidatorId(1), shard, MAX_BODY_BYTES).gathered)
                .unwrap()
        };
        let gathered = gather();
        let sent: usize = shards.iter().map(|shard| encode(shard).len() + SHARD_OVERHEAD_BYTES).sum();
        let times = [median(cut), median(gather), median(|| gathered.clone().rebuild())];
        println!(
            "{bytes} {}/{} {:.2} {times:.1?}",
            shards::needed(Rules::V4, &body),
            shards.len(),
            sent as f64 / bytes as f64
        );
    }
}

fn seals(chain: &Chain) {
    let of = |validator| Seals::new(chain, ValidatorId(validator), &secret(validator), 0);
    println!("keys for 1,200 peers: {:.1?}", median(|| of(0)));
    let (peer, mut intake) = (of(1), Intake::new(of(0).into(), Arc::default(), Instant::now()));
    for bytes in [300, 1_417] {
        let frame = &cut(Priority::Urgent, &noise(bytes, 0))[0];
        let seal = || (0..100).map(|_| peer.seal(ME, frame).unwrap());
        let mut datagrams: Vec<_> = (0..31).flat_map(|_| seal()).collect();
        let (mut batches, now) = (datagrams.chunks_mut(100), Instant::now());
        let open = || {
            batches.next().unwrap().iter_mut().filter_map(|datagram| intake.receive(datagram, now)).count()
        };
        println!(
            "{bytes} bytes: seal {:.2?}, open {:.2?}",
            median(|| seal().last()) / 100,
            median(open) / 100
        );
    }
}

struct Counting(UdpWire, mpsc::Sender<usize>);

impl Wire for Counting {
    fn send(&mut self, batch: Vec<Datagram>) {
        let count = batch.len();
        self.0.send(batch);
        self.1.send(count).unwrap();
    }
}

fn broadcast(chain: &Chain) -> std::io::Result<()> {
    let (socket, sink) = (Arc::new(UdpSocket::bind("127.0.0.1:0")?), UdpSocket::bind("127.0.0.1:0")?);
    let (sender, sent) = mpsc::channel();
    let wire = Box::new(Counting(UdpWire::new(Arc::clone(&socket)), sender));
    let setup = Setup {
        chain,
        me: ME,
        secret: &secret(0),
        socket,
        wire,
        mbit_s: 200,
        counters: Arc::default(),
        deliver: Box::new(drop),
    };
    let (transport, address) = (Transport::start(setup)?, sink.local_addr()?);
    chain.validators().for_each(|peer| transport.set_address(peer, address));
    for (priority, bytes) in [(Priority::Urgent, 330), (Priority::Block, 1_417)] {
        let time = median(|| {
            transport.send(
                chain.validators().skip(1).collect(),
                priority,
                Purpose::Own,
                noise(bytes, 0).into(),
            );
            let mut left = chain.size() - 1;
            while left > 0 {
                left -= sent.recv().unwrap();
            }
        });
        println!("{bytes} bytes to 1,199 peers, {priority:?}: {time:.1?}");
    }
    Ok(())
}

fn cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap().into()
}

/// What the sockets and two wake-ups cost for each shard, if those come so many at a time and so far apart.
fn sockets(at_once: usize, gap: Duration) -> std::io::Result<()> {
    const DATAGRAMS: usize = 4_000;
    let (sender, socket) = (UdpSocket::bind("127.0.0.1:0")?, UdpSocket::bind("127.0.0.1:0")?);
    let datagram =
        Datagram { to: ME, address: socket.local_addr()?, bytes: vec![7; 1_400], is_unproved: false };
    let (mut wire, mut listener) = (UdpWire::new(sender.into()), Listener::new(socket.into()));
    let (wake, woken) = mpsc::channel();
    let core = std::thread::spawn(move || (woken.iter().count(), cpu_time()));
    let sending = std::thread::spawn(move || {
        let send = |_| {
            std::thread::sleep(gap);
            let before = cpu_time();
            wire.send(vec![datagram.clone(); at_once]);
            cpu_time() - before
        };
        (0..DATAGRAMS / at_once).map(send).sum::<Duration>()
    });
    let before = cpu_time();
    while !sending.is_finished() {
        listener.wait(Duration::from_millis(10));
        listener.read(|_| {});
        wake.send(()).unwrap();
    }
    drop(wake);
    let (receiving, (wakes, waking)) = (cpu_time() - before, core.join().unwrap());
    let [sent, received] = [sending.join().unwrap(), receiving + waking].map(|time| time / DATAGRAMS as u32);
    println!(
        "{at_once} every {gap:?}: send {sent:.2?}, receive {received:.2?}, {wakes} wake-ups for {DATAGRAMS}"
    );
    Ok(())
}

fn main() -> std::io::Result<()> {
    let chain = chain("bench", 1_200);
    bodies(&chain);
    seals(&chain);
    sockets(1, Duration::from_micros(150))?;
    sockets(1, Duration::from_micros(300))?;
    sockets(1, Duration::from_millis(1))?;
    sockets(16, Duration::from_millis(2))?;
    broadcast(&chain)
}
