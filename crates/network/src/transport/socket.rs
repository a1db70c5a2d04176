//! The UDP socket, with many datagrams to a system call where the system allows.

use std::time::{Duration, Instant};
use std::{io, net::UdpSocket, os::fd::AsFd, sync::Arc};

use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{getsockopt, setsockopt, sockopt};

use super::{Datagram, MAX_DATAGRAM_BYTES, Wire};

pub(super) const BATCH_DATAGRAMS: usize = 64;
/// A full block's shards, should the receiving thread not be run while they come.
const BUFFER_BYTES: usize = 8 << 20;
/// In this time a link of 10 Mbit/s, which is the least pace, empties half a buffer of the default size twice over.
const PATIENCE_MS: u16 = 200;
/// After a wait in vain there is none for so long. So dead neighbours take a 300th of the sending thread's time at most.
const IMPATIENCE: Duration = Duration::from_secs(60);

/// One byte longer than any datagram of ours, so that a longer one shows.
pub(super) type Buffer = [u8; MAX_DATAGRAM_BYTES + 1];

pub(super) fn enlarge_buffers(socket: &UdpSocket) {
    // Each of these may be refused or capped, and the size read back tells what came of it.
    let _ = setsockopt(socket, sockopt::SndBuf, &BUFFER_BYTES);
    let _ = setsockopt(socket, sockopt::RcvBuf, &BUFFER_BYTES);
    #[cfg(target_os = "linux")]
    let _ = setsockopt(socket, sockopt::RcvBufForce, &BUFFER_BYTES);
    let bytes = getsockopt(socket, sockopt::RcvBuf).unwrap_or(0);
    if bytes < BUFFER_BYTES {
        tracing::warn!(
            bytes,
            "the UDP buffer is small and may drop shards: set net.core.rmem_max to {BUFFER_BYTES}"
        );
    }
}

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
}

impl UdpWire {
    pub fn new(socket: Arc<UdpSocket>) -> Self {
        Self { socket, spare: None, spare_port: 0, patience_ms: PATIENCE_MS, waited_in_vain: None }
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

    fn send_proved(&mut self, batch: &[Datagram]) -> io::Result<usize> {
        let mut sent = system::send(&self.socket, batch);
        if is_full(&sent) && self.wait_for_room() {
            sent = system::send(&self.socket, batch);
        }
        if is_full(&sent) { self.send_spare(batch) } else { sent }
    }

    fn send_spare(&mut self, batch: &[Datagram]) -> io::Result<usize> {
        match self.spare.as_ref().map(|spare| system::send(spare, batch)) {
            Some(sent) if !is_full(&sent) => sent,
            _ => system::send(self.renew_spare()?, batch),
        }
    }

    fn renew_spare(&mut self) -> io::Result<&UdpSocket> {
        self.spare = None;
        let mut address = self.socket.local_addr()?;
        let mut bind = |port| {
            address.set_port(port);
            UdpSocket::bind(address)
        };
        let spare = bind(self.spare_port).or_else(|_| bind(0))?;
        spare.set_nonblocking(true)?;
        let _ = setsockopt(&spare, sockopt::SndBuf, &BUFFER_BYTES);
        self.spare_port = spare.local_addr()?.port();
        Ok(self.spare.insert(spare))
    }
}

impl Wire for UdpWire {
    fn send(&mut self, mut batch: Vec<Datagram>) {
        // Any validator may have named these addresses, so they never take the first socket's room.
        let unproved: Vec<_> = batch.extract_if(.., |datagram| datagram.is_unproved).collect();
        send_all(&unproved, |some| self.send_spare(some));
        send_all(&batch, |some| self.send_proved(some));
    }
}

/// `send` says how many of the first datagrams it has sent.
fn send_all(mut rest: &[Datagram], mut send: impl FnMut(&[Datagram]) -> io::Result<usize>) {
    while !rest.is_empty() {
        // An error belongs to the first datagram, which is lost as it might be further on.
        let sent = send(&rest[..rest.len().min(BATCH_DATAGRAMS)]).unwrap_or_else(|error| {
            tracing::debug!(%error, address = %rest[0].address, "a datagram could not be sent");
            1
        });
        rest = &rest[sent.max(1)..];
    }
}

fn is_full(sent: &io::Result<usize>) -> bool {
    sent.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}

/// Waits for at least one datagram, and returns the lengths of those now in `buffers`.
pub(super) fn receive(socket: &UdpSocket, buffers: &mut [Buffer]) -> io::Result<Vec<usize>> {
    system::receive(socket, buffers)
}

#[cfg(target_os = "linux")]
mod system {
    use std::io::{self, IoSlice, IoSliceMut};
    use std::{net::UdpSocket, os::fd::AsRawFd};

    use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg};

    use super::{Buffer, Datagram};

    pub fn send(socket: &UdpSocket, batch: &[Datagram]) -> io::Result<usize> {
        let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(batch.len(), None);
        let slices: Vec<_> = batch.iter().map(|datagram| [IoSlice::new(&datagram.bytes)]).collect();
        let addresses: Vec<_> = batch.iter().map(|datagram| Some(datagram.address.into())).collect();
        Ok(sendmmsg(socket.as_raw_fd(), &mut headers, &slices, addresses, [], MsgFlags::MSG_DONTWAIT)?
            .count())
    }

    pub fn receive(socket: &UdpSocket, buffers: &mut [Buffer]) -> io::Result<Vec<usize>> {
        let mut headers = MultiHeaders::<()>::preallocate(buffers.len(), None);
        let mut slices: Vec<_> = buffers.iter_mut().map(|buffer| [IoSliceMut::new(buffer)]).collect();
        let received =
            recvmmsg(socket.as_raw_fd(), &mut headers, &mut slices, MsgFlags::MSG_WAITFORONE, None)?;
        Ok(received.map(|message| message.bytes).collect())
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::{io, net::UdpSocket};

    use super::{Buffer, Datagram};

    pub fn send(socket: &UdpSocket, batch: &[Datagram]) -> io::Result<usize> {
        socket.send_to(&batch[0].bytes, batch[0].address).map(|_| 1)
    }

    pub fn receive(socket: &UdpSocket, buffers: &mut [Buffer]) -> io::Result<Vec<usize>> {
        socket.recv(&mut buffers[0]).map(|bytes| vec![bytes])
    }
}
