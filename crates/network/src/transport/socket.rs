//! Sending by a UDP socket, with many datagrams to a system call where the system allows.

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};
use std::{io, os::fd::AsFd, sync::Arc};

use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{setsockopt, sockopt};

use super::{Datagram, MAX_DATAGRAM_BYTES, Wire, system};

pub(super) const BATCH_DATAGRAMS: usize = 64;
/// A full block's shards.
pub(super) const BUFFER_BYTES: usize = 8 << 20;
/// So many ordinary datagrams fit the 64 kB that the kernel cuts up in one go.
const TRAIN_DATAGRAMS: usize = 44;
/// In this time a link of 10 Mbit/s, which is the least pace, empties half a buffer of the default size twice over.
const PATIENCE_MS: u16 = 200;
/// After a wait in vain there is none for so long. So dead neighbours take a 300th of the sending thread's time at most.
const IMPATIENCE: Duration = Duration::from_secs(60);

/// The system may refuse or cap this. [`UdpWire`] then waits more often.
pub(super) fn enlarge_send_buffer(socket: &UdpSocket) {
    let _ = setsockopt(socket, sockopt::SndBuf, &BUFFER_BYTES);
}

/// Datagrams of one length for one address, which cross the kernel as one.
pub(super) type Train<'a> = &'a [Datagram];

/// The socket as a [`Wire`], which waits for a slow link, and not for dead neighbours.
///
/// A slow link empties a full buffer. To wait for that keeps the backlog in the outbox, where votes go first, and
/// out of the interface's queue, which would delay and drop them with the shards.
///
/// While Linux looks for a neighbour that does not answer, it holds that neighbour's latest 200 kB for seconds,
/// against the buffer of the socket that sent them. Three machines that are off fill a buffer of the default size,
/// and enough of them fill any. To wait for room would hold up what is for the living, and to drop would lose it.
/// So once a wait has been in vain, what finds no room leaves by a spare socket. When that is full too, it is closed
/// and opened anew, which gives it an empty buffer. What the kernel holds stays bounded, for each neighbour and by the
/// interface's queue.
pub struct UdpWire {
    socket: Arc<UdpSocket>,
    spare: Option<UdpSocket>,
    /// The spare keeps its port if it can, so that firewalls have no new flows to remember.
    spare_port: u16,
    patience_ms: u16,
    waited_in_vain: Option<Instant>,
    /// Where a train has failed lately, and when. An interface or a path with a small MTU may refuse them.
    refused: HashMap<SocketAddr, Instant>,
    has_trains: bool,
}

impl UdpWire {
    pub fn new(socket: Arc<UdpSocket>) -> Self {
        Self {
            has_trains: system::has_trains(&socket),
            socket,
            spare: None,
            spare_port: 0,
            patience_ms: PATIENCE_MS,
            waited_in_vain: None,
            refused: HashMap::new(),
        }
    }

    /// The same with a longer wait, for a test that must not depend on the machine's speed.
    pub fn with_patience(self, patience_ms: u16) -> Self {
        Self { patience_ms, ..self }
    }

    /// Says whether the first socket has room again. Linux tells of that only once half its buffer is free, so a
    /// little room beside what the dead hold does not count.
    fn wait_for_room(&mut self) -> bool {
        if self.waited_in_vain.is_some_and(|at| at.elapsed() < IMPATIENCE) {
            return false;
        }
        let mut sockets = [PollFd::new(self.socket.as_fd(), PollFlags::POLLOUT)];
        let has_room = poll(&mut sockets, self.patience_ms).is_ok_and(|ready| ready > 0);
        self.waited_in_vain = (!has_room).then(Instant::now);
        has_room
    }

    fn send_proved(&mut self, batch: &[Train]) -> io::Result<usize> {
        let mut sent = system::send(&self.socket, batch);
        if is_full(&sent) && self.wait_for_room() {
            sent = system::send(&self.socket, batch);
        }
        if is_full(&sent) { self.send_spare(batch) } else { sent }
    }

    fn send_spare(&mut self, batch: &[Train]) -> io::Result<usize> {
        match self.spare.as_ref().map(|spare| system::send(spare, batch)) {
            Some(sent) if !is_full(&sent) => sent,
            _ => system::send(self.renew_spare()?, batch),
        }
    }

    /// `send` says how many of the first trains it has sent.
    fn send_all(&mut self, mut rest: &[Train], send: fn(&mut Self, &[Train]) -> io::Result<usize>) {
        while let [first, ..] = rest {
            // An error belongs to the first. A lone datagram is then lost, as it might be further on.
            let sent = send(self, &rest[..rest.len().min(BATCH_DATAGRAMS)]).unwrap_or_else(|error| {
                tracing::debug!(%error, address = %first[0].address, "a datagram could not be sent");
                if first.len() > 1 {
                    self.refused.retain(|_, at| at.elapsed() < IMPATIENCE);
                    self.refused.insert(first[0].address, Instant::now());
                    self.send_all(&Vec::from_iter(first.chunks(1)), send);
                }
                1
            });
            rest = &rest[sent.max(1)..];
        }
    }

    fn longest_train(&self, to: SocketAddr) -> usize {
        let may_try = self.has_trains && self.refused.get(&to).is_none_or(|at| at.elapsed() >= IMPATIENCE);
        if may_try { TRAIN_DATAGRAMS } else { 1 }
    }

    fn renew_spare(&mut self) -> io::Result<&UdpSocket> {
        self.spare = None;
        let mut address = self.socket.local_addr()?;
        let mut bind = |port| {
            address.set_port(port);
            crate::bind_udp(address)
        };
        let spare = bind(self.spare_port).or_else(|_| bind(0))?;
        spare.set_nonblocking(true)?;
        enlarge_send_buffer(&spare);
        self.spare_port = spare.local_addr()?.port();
        Ok(self.spare.insert(spare))
    }
}

impl Wire for UdpWire {
    fn send(&mut self, mut batch: Vec<Datagram>) {
        // Any validator may have named these addresses, so they never take the first socket's room.
        let unproved: Vec<_> = batch.extract_if(.., |datagram| datagram.is_unproved).collect();
        self.send_all(&Vec::from_iter(unproved.chunks(1)), Self::send_spare);
        self.send_all(&trains(&mut batch, |to| self.longest_train(to)), Self::send_proved);
    }
}

/// Brings each peer's datagrams up behind its first, and keeps their order.
fn trains(batch: &mut [Datagram], longest: impl Fn(SocketAddr) -> usize) -> Vec<Train<'_>> {
    for some in batch.chunks_mut(BATCH_DATAGRAMS) {
        let peers: Vec<_> = some.iter().map(|datagram| datagram.to).collect();
        some.sort_by_cached_key(|datagram| peers.iter().position(|&peer| peer == datagram.to));
    }
    let alike = batch.chunk_by(|a, b| (a.address, a.bytes.len()) == (b.address, b.bytes.len()));
    let most =
        |first: &Datagram| longest(first.address) / first.bytes.len().div_ceil(MAX_DATAGRAM_BYTES).max(1);
    alike.flat_map(|alike| alike.chunks(most(&alike[0]).max(1))).collect()
}

fn is_full(sent: &io::Result<usize>) -> bool {
    sent.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::Ipv6Addr;
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixDatagram;

    use tessel_protocol::ValidatorId;

    use super::*;

    /// A Unix socket acts as an old kernel does: it passes over the length to cut at, and has no such option.
    #[test]
    fn b763_no_train_goes_to_a_socket_that_would_not_cut_it() {
        let old = UdpSocket::from(OwnedFd::from(UnixDatagram::unbound().unwrap()));
        let sockets = [old, UdpSocket::bind("127.0.0.1:0").unwrap()];
        let to = sockets[1].local_addr().unwrap();
        assert_eq!(sockets.map(|it| UdpWire::new(it.into()).longest_train(to)), [1, TRAIN_DATAGRAMS]);
    }

    /// A socket of IPv4 cannot send to an address of IPv6.
    #[test]
    fn a_train_that_fails_ends_trains_to_that_peer_alone() {
        let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap());
        let good = socket.local_addr().unwrap();
        let (mut wire, address) = (UdpWire::new(socket), (Ipv6Addr::LOCALHOST, good.port()).into());
        wire.send(vec![Datagram { to: ValidatorId(1), address, bytes: vec![7; 99], is_unproved: false }; 2]);
        assert_eq!([address, good].map(|to| wire.longest_train(to)), [1, TRAIN_DATAGRAMS]);
    }
}
