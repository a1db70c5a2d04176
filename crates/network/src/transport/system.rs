//! The system calls. Linux takes many datagrams in one, and can keep those of one peer together on their way through it.

#[cfg(target_os = "linux")]
pub(super) use linux::*;
#[cfg(not(target_os = "linux"))]
pub(super) use portable::*;

/// What has been put in one buffer: datagrams of `each_bytes`, but for the last, which may be shorter.
pub(super) struct Filled {
    pub bytes: usize,
    pub each_bytes: usize,
}

#[cfg(target_os = "linux")]
mod linux {
    use std::io::{self, IoSlice, IoSliceMut};
    use std::net::{SocketAddr, UdpSocket};
    use std::os::fd::AsRawFd;

    use nix::libc::{BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_JA, BPF_JGE, BPF_JMP, BPF_K};
    use nix::libc::{BPF_LD, BPF_LEN, BPF_MISC, BPF_MOD, BPF_MUL, BPF_RET, BPF_TAX, BPF_W, BPF_X};
    use nix::libc::{SKF_AD_OFF, SKF_AD_RANDOM, sock_filter, sock_fprog};
    use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg};
    use nix::sys::socket::{SockaddrStorage, getsockopt, recvmmsg, sendmmsg, setsockopt, sockopt};

    use super::Filled;
    use crate::transport::{seal::SEQUENCE_AT, socket::Train};

    /// A kernel before 4.18 would not refuse a train, but send it as one long datagram, which no peer can read.
    pub fn has_trains(socket: &UdpSocket) -> bool {
        getsockopt(socket, sockopt::UdpGsoSegment).is_ok()
    }

    /// The longest packet that leaves for this address without being fragmented, as far as this host knows.
    pub fn route_bytes(to: SocketAddr) -> Option<usize> {
        let socket =
            socket2::Socket::new(socket2::Domain::for_address(to), socket2::Type::DGRAM, None).ok()?;
        socket.connect(&to.into()).ok()?;
        getsockopt(&socket, sockopt::IpMtu).ok()?.try_into().ok()
    }

    /// Root may pass the system's cap. An old kernel joins no datagrams, and so refuses the second.
    pub fn prepare_to_receive(socket: &UdpSocket, bytes: usize) {
        let _ = setsockopt(socket, sockopt::RcvBufForce, &bytes);
        let _ = setsockopt(socket, sockopt::UdpGroSegment, &true);
    }

    /// Says whether more sockets can now be bound to this one's port, and would share what comes by its source.
    pub fn share_port(socket: &impl std::os::fd::AsFd) -> bool {
        setsockopt(socket, sockopt::ReusePort, &true).is_ok()
    }

    /// The port has `each` sockets for datagrams that cannot wait, and then as many for those that can. This has the kernel
    /// sort them, and says whether it will. One of at least `dealt_bytes` goes to any of its kind, and a shorter by its sender.
    pub fn sort_datagrams(socket: &UdpSocket, each: usize, dealt_bytes: u32) -> bool {
        let step = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
        // The answer is a socket's place. It is 0 for a datagram that is too short.
        let mut steps = [
            step(BPF_LD | BPF_B | BPF_ABS, SEQUENCE_AT as u32),
            step(BPF_ALU | BPF_AND | BPF_K, 1),
            step(BPF_ALU | BPF_MUL | BPF_K, each as u32),
            step(BPF_MISC | BPF_TAX, 0),
            step(BPF_LD | BPF_W | BPF_LEN, 0),
            sock_filter { jt: 2, ..step(BPF_JMP | BPF_JGE | BPF_K, dealt_bytes) },
            step(BPF_LD | BPF_B | BPF_ABS, 0),
            step(BPF_JMP | BPF_JA, 1),
            step(BPF_LD | BPF_W | BPF_ABS, (SKF_AD_OFF + SKF_AD_RANDOM) as u32),
            step(BPF_ALU | BPF_MOD | BPF_K, each as u32),
            step(BPF_ALU | BPF_ADD | BPF_X, 0),
            step(BPF_RET | BPF_A, 0),
        ];
        let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        setsockopt(socket, sockopt::AttachReusePortCbpf, &program).is_ok()
    }

    /// One call has one length at which it cuts, so it takes the first trains that agree on that.
    pub fn send(socket: &UdpSocket, trains: &[Train]) -> io::Result<usize> {
        let cut_at = |train: &Train| (train.len() > 1).then(|| train[0].bytes.len() as u16);
        let bytes = trains.first().and_then(cut_at);
        let (slices, addresses): (Vec<Vec<_>>, Vec<_>) = (trains.iter().take_while(|it| cut_at(it) == bytes))
            .map(|train| {
                (train.iter().map(|it| IoSlice::new(&it.bytes)).collect(), Some(train[0].address.into()))
            })
            .unzip();
        let control = bytes.as_ref().map(ControlMessage::UdpGsoSegments);
        let space = bytes.map(|_| nix::cmsg_space!(u16));
        let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(slices.len(), space);
        let (socket, flags) = (socket.as_raw_fd(), MsgFlags::MSG_DONTWAIT);
        Ok(sendmmsg(socket, &mut headers, &slices, addresses, control.as_slice(), flags)?.count())
    }

    /// Fills the first buffers with what has come, and does not wait.
    pub fn receive(socket: &UdpSocket, buffers: &mut [Vec<u8>]) -> io::Result<Vec<Filled>> {
        let mut headers = MultiHeaders::<()>::preallocate(buffers.len(), Some(nix::cmsg_space!(i32)));
        let mut slices: Vec<_> = buffers.iter_mut().map(|buffer| [IoSliceMut::new(buffer)]).collect();
        let received = recvmmsg(socket.as_raw_fd(), &mut headers, &mut slices, MsgFlags::MSG_DONTWAIT, None)?;
        Ok(received
            .map(|it| Filled { bytes: it.bytes, each_bytes: joined_at(&it).unwrap_or(it.bytes) })
            .collect())
    }

    fn joined_at(message: &RecvMsg<()>) -> Option<usize> {
        message.cmsgs().ok()?.find_map(|control| match control {
            ControlMessageOwned::UdpGroSegments(bytes) => bytes.try_into().ok(),
            _ => None,
        })
    }
}

#[cfg(not(target_os = "linux"))]
mod portable {
    use std::{io, net::UdpSocket, os::fd::AsRawFd};

    use nix::sys::socket::{MsgFlags, recv};

    use super::Filled;
    use crate::transport::socket::Train;

    pub fn has_trains(_: &UdpSocket) -> bool {
        false
    }

    pub fn route_bytes(_: std::net::SocketAddr) -> Option<usize> {
        None
    }

    pub fn prepare_to_receive(_: &UdpSocket, _: usize) {}

    pub fn share_port(_: &impl std::os::fd::AsFd) -> bool {
        false
    }

    pub fn sort_datagrams(_: &UdpSocket, _: usize, _: u32) -> bool {
        false
    }

    pub fn send(socket: &UdpSocket, trains: &[Train]) -> io::Result<usize> {
        socket.send_to(&trains[0][0].bytes, trains[0][0].address).map(|_| 1)
    }

    pub fn receive(socket: &UdpSocket, buffers: &mut [Vec<u8>]) -> io::Result<Vec<Filled>> {
        let bytes = recv(socket.as_raw_fd(), &mut buffers[0], MsgFlags::MSG_DONTWAIT)?;
        Ok(vec![Filled { bytes, each_bytes: bytes }])
    }
}
