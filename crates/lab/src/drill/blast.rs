//! A validator that sends datagrams as fast as it can, heedless of pacing and budgets.
//!
//! It sends nothing that proves it a liar, since it would then be ignored at no cost. It asks for
//! history, invents shards, starts long messages that never end, and finishes others in the way that
//! is dearest to decode. It also replays and forges datagrams in between.

use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::Arc;

use anyhow::{Context, Result};
use tessel_network::transport::{Seals, UdpWire, cut};
use tessel_network::{Datagram, MAX_MESSAGE_BYTES, Priority, Wire, shards};
use tessel_node::{Config, founding};
use tessel_protocol::{Chain, Height, Round, ValidatorId, encode};
use tessel_replica::{Limits, MAX_PIECES, Message, Request, Source};

use super::site::Site;
use crate::clock;

const THREADS: usize = 2;

/// Starts threads that end with the process.
pub fn start(site: &Site, config: &Config, me: ValidatorId) -> Result<()> {
    let chain = Arc::new(founding::read_chain(&config.genesis)?);
    let seals = Arc::new(Seals::new(&chain, me, &config.keys()?.network_secret(), 1_000 * clock::now().0));
    let locate = |peer| {
        let address = site.layout.address(peer).to_socket_addrs()?.find(SocketAddr::is_ipv4);
        Ok((peer, address.context("a host has no IPv4 address")?))
    };
    let victims: Vec<_> = chain.validators().filter(|&peer| peer != me).map(locate).collect::<Result<_>>()?;
    for thread in 0..THREADS {
        let mut wire = UdpWire::new(UdpSocket::bind((site.layout.listen(me.into()).ip(), 0))?.into());
        let victims: Vec<_> = victims.iter().copied().skip(thread).step_by(THREADS).collect();
        let (chain, seals) = (Arc::clone(&chain), Arc::clone(&seals));
        std::thread::spawn(move || {
            loop {
                let frames = frames(&chain, me);
                victims.iter().for_each(|&victim| wire.send(volley(&seals, &frames, victim)));
            }
        });
    }
    Ok(())
}

fn frames(chain: &Chain, me: ValidatorId) -> Vec<bytes::Bytes> {
    let noise = |bytes| rand::random_iter().take(bytes).collect::<Vec<u8>>();
    // A busy chain has a round and a block in each beat after slot 0.
    let blocks = chain.beat_at(clock::now()).0.saturating_sub(chain.beats_per_slot());
    let source = Source::Pages { height: Limits::of(chain.parameters()).snapshot_before(Height(blocks)) };
    let requests = [
        Request::Poll { after: Round(0), bodies_after: Some(Round(0)) },
        Request::Pieces { source, indices: (0..MAX_PIECES as u32).collect() },
        Request::Status { nonce: rand::random() },
    ];
    let (_, invented) = shards::encode(chain, Round(blocks), me, &noise(10_000));
    let shards = invented.into_iter().take(16).map(Message::Shard);
    let messages = requests.into_iter().map(Message::Ask).chain(shards);
    let mut frames: Vec<_> = messages.flat_map(|message| cut(Priority::Urgent, &encode(&message))).collect();
    frames.extend((0..7).flat_map(|_| cut(Priority::Urgent, &noise(MAX_MESSAGE_BYTES)).into_iter().take(3)));
    for _ in 0..8 {
        frames.extend(cut(Priority::Urgent, &noise(2_000)).into_iter().rev().take(2));
        frames.extend(cut(Priority::Urgent, &noise(1_400)));
    }
    frames
}

fn volley(seals: &Seals, frames: &[bytes::Bytes], (to, address): (ValidatorId, SocketAddr)) -> Vec<Datagram> {
    let mut sealed: Vec<_> = frames.iter().filter_map(|frame| seals.seal(to, frame)).collect();
    let replays: Vec<_> = sealed.iter().rev().take(8).cloned().collect();
    let in_anothers_name = |datagram: &Vec<u8>| [&[datagram[0] ^ 1], &datagram[1..]].concat();
    sealed.extend(replays.iter().map(in_anothers_name).chain(replays.clone()));
    sealed.into_iter().map(|bytes| Datagram { to, address, bytes, is_unproved: false }).collect()
}
