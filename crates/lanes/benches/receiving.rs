//! What the receiving thread of one validator among 1,200 takes, on Linux: `cargo bench -p tessel-lanes`.
//!
//! A real transport and the lanes' machine get what 16 packers' relays would send. Nothing is relayed, and no transfer is checked.

use std::net::UdpSocket;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tessel_lanes::{BatchId, Input, Label, Lanes, Message, Mtu, Output, View, Welcome, packers};
use tessel_ledger::State;
use tessel_network::transport::{Delivery, Seals, Sender, Setup, Transport, UdpWire, cut, echo_of};
use tessel_network::{NetworkSecret, Priority};
use tessel_protocol::{
    Chain, Hash, Height, Parameters, Rules, Signers, Slot, Time, ValidatorId, Wallet, encode, fixture,
};

const VALIDATORS: u16 = 1_200;
const SECONDS: u64 = 6;
const TRANSFER_BYTES: usize = 78;
/// In a second, as in drills among 1,200: batches, urgent messages, and others that wake the thread, such as deals and notes.
const BATCHES: u64 = 250;
const URGENT: u64 = 35;
const PROMPT: u64 = 20;
const BLOCK_MS: u64 = 270;

fn secret(validator: ValidatorId) -> NetworkSecret {
    NetworkSecret::from_seed(&Hash::of("bench", &validator).0)
}

fn chain() -> Arc<Chain> {
    let parameters =
        Parameters { rules: Rules::V8, blocks_per_slot: 20, slot_bytes: 32_000_000, ..fixture::PARAMETERS };
    let mut genesis = fixture::genesis_with(VALIDATORS, parameters);
    (0..)
        .zip(&mut genesis.validators)
        .for_each(|(number, it)| it.network_key = secret(ValidatorId(number)).public());
    Chain::new(genesis).unwrap().into()
}

/// Each frame, with the microsecond at which it leaves, its sender, and whether it can wait.
fn traffic(chain: &Chain, per_second: usize, mtu: Mtu) -> Vec<(u64, usize, Vec<u8>, bool)> {
    let (mut rng, mut frames) = (StdRng::seed_from_u64(0), Vec::new());
    let (packers, end) = (Vec::from_iter(packers(chain, Slot(0))), SECONDS * 1_000_000);
    let whole = |priority: Priority, message: &[u8]| [&[priority as u8], message].concat();
    for number in 0..SECONDS * BATCHES {
        let (at, lanes) = (number * 1_000_000 / BATCHES, packers.len() as u64);
        let id =
            BatchId { packer: packers[(number % lanes) as usize], run: 1, number: (number / lanes) as u32 };
        let bytes = per_second * TRANSFER_BYTES * rng.random_range(50..150) / 100 / BATCHES as usize;
        let needed = bytes.div_ceil((mtu.message_bytes() - 171) / 64 * 64) as u8;
        let (height, shards) = (Height((at / 1_000 / BLOCK_MS) as u32), needed + 1 + u8::from(needed > 5));
        let label = Label { id, height, bytes: bytes as u16, shards, mtu };
        for shard in label.cut(&vec![7; bytes], chain, &Wallet::dev(id.packer.0.into())) {
            let frame = whole(Priority::Block, &encode(&Message::Shard(shard)));
            frames.push((at + rng.random_range(0..15_000), rng.random_range(1..200), frame, true));
        }
    }
    for (priority, count) in [(Priority::Urgent, URGENT), (Priority::Block, PROMPT)] {
        let frame = |_| (rng.random_range(0..end), 1, whole(priority, &[u8::MAX; 300]), false);
        frames.extend((0..SECONDS * count).map(frame));
    }
    frames.sort_unstable();
    frames
}

/// For how many nanoseconds this thread has run, and how often it has got a processor.
fn own_times() -> [u64; 2] {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    [0, 2].map(|field| text.split_whitespace().nth(field).unwrap().parse().unwrap())
}

/// An empty message asks for the thread's times, and for how many batches it has completed.
fn receiver(
    chain: &Arc<Chain>,
    results: mpsc::Sender<([u64; 2], usize)>,
    transport: Arc<OnceLock<Sender>>,
) -> impl FnMut(Vec<Delivery>) + use<> {
    let (mut lanes, began, chain) = (Lanes::new([0; 32]), Instant::now(), Arc::clone(chain));
    let (state, mut shown, mut whole) = (State::new(Vec::new(), 0).unwrap(), None, 0);
    move |deliveries| {
        let now = Time(began.elapsed().as_millis() as u64);
        let (height, mut inputs, mut outputs) = (Height((now.0 / BLOCK_MS) as u32), Vec::new(), Vec::new());
        if shown.replace(height) != Some(height) {
            let (chain, me, state, closed) = (Arc::clone(&chain), ValidatorId(0), state.clone(), Slot(0));
            let (voters, is_leading, is_behind, late_ms) = Default::default();
            let view = View {
                chain,
                me,
                state,
                height,
                closed,
                head: height,
                voters,
                is_leading,
                is_behind,
                late_ms,
            };
            inputs.push(Input::View(Some(view)));
            // As a header would.
            transport.get().into_iter().for_each(Sender::end_rest);
        }
        for Delivery { from, message, .. } in deliveries {
            if message.is_empty() {
                results.send((own_times(), whole)).unwrap();
            }
            inputs.extend(borsh::from_slice(&message).map(|message| Input::Message { from, message }));
        }
        lanes.foresee(&inputs);
        inputs.into_iter().for_each(|input| lanes.handle(now, input, &mut outputs));
        whole += outputs
            .iter()
            .map(|it| if let Output::Report(it) = it { it.whole.len() } else { 0 })
            .sum::<usize>();
    }
}

fn measure(chain: &Arc<Chain>, per_second: usize, mtu: Mtu) -> std::io::Result<()> {
    let (me, frames) = (ValidatorId(0), traffic(chain, per_second, mtu));
    let seals = |peer| Seals::for_peers(chain, peer, &secret(peer), 1, |it| it == me);
    let seals = Vec::from_iter(chain.validators().map(seals));
    let (socket, peers) = (Arc::new(UdpSocket::bind("127.0.0.1:0")?), UdpSocket::bind("127.0.0.1:0")?);
    let (address, (sender, results)) = (socket.local_addr()?, mpsc::channel());
    let own = Arc::<OnceLock<Sender>>::default();
    let (wire, deliver) =
        (Box::new(UdpWire::new(Arc::clone(&socket))), Box::new(receiver(chain, sender, Arc::clone(&own))));
    let setup = Setup {
        chain,
        me,
        secret: &secret(me),
        socket,
        wire,
        mbit_s: 200,
        counters: Arc::default(),
        deliver,
    };
    let transport = Transport::start(setup)?;
    _ = own.set(transport.sender());
    chain.validators().for_each(|peer| transport.set_address(peer, peers.local_addr().unwrap()));
    let send = |from: usize, frame: &[u8], can_wait| {
        peers.send_to(&seals[from].seal_marked(me, frame, can_wait).unwrap(), address)
    };

    // Each peer answers the challenge that its first datagram brings.
    let packers = packers(chain, Slot(0));
    for peer in chain.validators().skip(1).filter(|peer| peer.0 < 200 || packers.contains(peer)) {
        let (key, group) = (Wallet::dev(peer.0.into()).address(), Signers::none(0));
        let welcome = Welcome { hello: None, run: 1, key, group, backlog_ms: None, lag_ms: 0 };
        send(peer.index(), &cut(Priority::Block, &encode(&Message::Welcome(welcome.into())))[0], false)?;
        let mut buffer = [0; 100];
        loop {
            let bytes = peers.recv(&mut buffer)?;
            if let Some(echo) =
                seals[peer.index()].open(&mut buffer[..bytes]).and_then(|it| echo_of(it.frame))
            {
                send(peer.index(), &echo, false)?;
                break;
            }
        }
    }
    let times = || send(1, &cut(Priority::Block, &[])[0], false).map(|_| results.recv().unwrap());
    let ((before, _), began) = (times()?, Instant::now());
    for (at_us, from, frame, can_wait) in &frames {
        std::thread::sleep(Duration::from_micros(*at_us).saturating_sub(began.elapsed()));
        send(*from, frame, *can_wait)?;
    }
    let (after, whole) = times()?;
    let [ns, wakes] = [0, 1].map(|it| (after[it] - before[it]) / SECONDS);
    let (datagrams, ms) = (frames.len() as u64 / SECONDS, ns as f64 / 1e6);
    println!(
        "{per_second} a second, {mtu:?}: {datagrams} datagrams, {wakes} wake-ups and {ms:.1} ms a second, {whole} batches reported whole"
    );
    Ok(())
}

fn main() -> std::io::Result<()> {
    let chain = chain();
    measure(&chain, 3_000, Mtu::Tunnel)?;
    [Mtu::Tunnel, Mtu::Ethernet, Mtu::Jumbo].into_iter().try_for_each(|mtu| measure(&chain, 30_000, mtu))
}
