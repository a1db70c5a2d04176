//! The UDP socket, with many datagrams to a system call where the system allows.

use std::{io, net::UdpSocket, sync::Arc};

use nix::sys::socket::{getsockopt, setsockopt, sockopt};

use super::{Datagram, MAX_DATAGRAM_BYTES, Wire};

pub(super) const BATCH_DATAGRAMS: usize = 64;
/// A full block's shards, should the receiving thread not be run while they come.
const BUFFER_BYTES: usize = 8 << 20;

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

/// The socket as a [`Wire`].
pub struct UdpWire {
    socket: Arc<UdpSocket>,
    /// For addresses that any validator may have named. While Linux looks for a neighbour that does not exist, it holds
    /// datagrams against their socket's buffer for seconds. So this one has a buffer of its own, and never waits.
    unproved: Option<UdpSocket>,
}

impl UdpWire {
    pub fn new(socket: Arc<UdpSocket>) -> Self {
        Self { socket, unproved: None }
    }

    fn send_unproved(&mut self, datagram: &Datagram) -> io::Result<usize> {
        let socket = match &self.unproved {
            Some(socket) => socket,
            None => {
                let mut address = self.socket.local_addr()?;
                address.set_port(0);
                let socket = UdpSocket::bind(address)?;
                socket.set_nonblocking(true)?;
                self.unproved.insert(socket)
            }
        };
        socket.send_to(&datagram.bytes, datagram.address)
    }
}

impl Wire for UdpWire {
    fn send(&mut self, mut batch: Vec<Datagram>) {
        for datagram in batch.extract_if(.., |datagram| datagram.is_unproved) {
            if let Err(error) = self.send_unproved(&datagram) {
                tracing::debug!(%error, address = %datagram.address, "a note could not be sent");
            }
        }
        let mut rest = &batch[..];
        while !rest.is_empty() {
            // An error belongs to the first datagram, which is lost as it might be further on.
            let sent = system::send(&self.socket, &rest[..rest.len().min(BATCH_DATAGRAMS)]).unwrap_or_else(
                |error| {
                    tracing::debug!(%error, address = %rest[0].address, "a datagram could not be sent");
                    1
                },
            );
            rest = &rest[sent.max(1)..];
        }
    }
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
        Ok(sendmmsg(socket.as_raw_fd(), &mut headers, &slices, addresses, [], MsgFlags::empty())?.count())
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
