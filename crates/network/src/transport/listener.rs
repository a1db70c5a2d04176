//! Receiving from a UDP port, with few wake-ups and with room for a burst.

use std::net::UdpSocket;
use std::time::{Duration, Instant};
use std::{io, os::fd::AsFd, sync::Arc};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use socket2::{SockRef, Type};

use super::socket::BUFFER_BYTES;
use super::system::{self, Filled};

/// The kernel may join a peer's datagrams up to this length. Only the pages that it fills take memory.
const JOINED_BYTES: usize = 1 << 16;
const BUFFERS: usize = 32;
/// With Linux's default cap, so many hold 6.8 MB.
const MOST_SOCKETS: usize = 16;
/// Shorter datagrams, such as votes, keep to their sender's socket, and so to their order.
const DEALT_BYTES: u32 = 1_000;
/// While datagrams come closer together than this, they are read only this often. To wake two threads
/// costs ten times what one datagram does.
const GATHERING: Duration = Duration::from_millis(2);
/// The same after a read that brought something urgent, since more of that is likely on its way.
const HURRIED_GATHERING: Duration = Duration::from_micros(750);
/// After a read of more, the next follows at once, so that no pause fills a socket.
const GATHERED_BYTES: usize = 64 << 10;

/// One port's sockets.
///
/// Without root, Linux by default gives a socket room for under 200 shards, or some 500 votes. But each socket that
/// shares a port has its own room, and gets the short datagrams of some of the peers. Long ones are dealt among all,
/// so that one peer's burst has all the room. The first was bound alone, so a second node still finds the port taken.
pub struct Listener {
    sockets: Vec<Arc<UdpSocket>>,
    /// The places of those that have something to read.
    ready: Vec<usize>,
    buffers: Vec<Vec<u8>>,
    /// How long the socket was empty before the last read. `None` if that read may have left something behind.
    idle: Option<Duration>,
    gathering: Duration,
}

impl Listener {
    pub fn new(socket: Arc<UdpSocket>) -> Self {
        Self::capped(socket, BUFFER_BYTES)
    }

    /// The same as if the system allowed a socket to ask for only so many bytes.
    pub fn capped(first: Arc<UdpSocket>, cap_bytes: usize) -> Self {
        let each_bytes = prepare(&first, cap_bytes);
        let wanted = BUFFER_BYTES.div_ceil(each_bytes.max(1)).min(MOST_SOCKETS);
        let more = (1..wanted).map_while(|_| bind_beside(&first).ok());
        let more = more.inspect(|socket| _ = prepare(socket, cap_bytes)).map(Arc::new);
        let sockets: Vec<_> = more.chain([Arc::clone(&first)]).collect();
        let is_dealt = sockets.len() > 1 && system::deal_long_datagrams(&first, sockets.len(), DEALT_BYTES);
        let bytes = if is_dealt { sockets.len() * each_bytes } else { each_bytes };
        if bytes < BUFFER_BYTES / 2 {
            tracing::warn!(
                bytes,
                "the UDP buffer is small and may drop shards: set net.core.rmem_max to {BUFFER_BYTES}"
            );
        }
        let buffers = (0..BUFFERS).map(|_| vec![0; JOINED_BYTES]).collect();
        Self { sockets, ready: Vec::new(), buffers, idle: None, gathering: GATHERING }
    }

    /// Waits until there is something to read, or for `patience`.
    pub fn wait(&mut self, patience: Duration) {
        let gathering = std::mem::replace(&mut self.gathering, GATHERING);
        if self.idle.is_some_and(|idle| idle < gathering / 2) {
            std::thread::sleep(gathering);
        }
        let began = Instant::now();
        let mut polled: Vec<_> =
            self.sockets.iter().map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)).collect();
        // An error is a signal, and leaves none ready.
        let _ = poll(&mut polled, PollTimeout::try_from(patience).unwrap_or(PollTimeout::MAX));
        self.ready = (0..polled.len()).filter(|&place| polled[place].any() == Some(true)).collect();
        self.idle = Some(began.elapsed());
    }

    /// Says that the last read brought something urgent.
    pub fn hurry(&mut self) {
        self.gathering = HURRIED_GATHERING;
    }

    /// Passes on a batch of datagrams from each socket that was ready.
    pub fn read(&mut self, mut take: impl FnMut(&mut [u8])) {
        let mut all_bytes = 0;
        for place in self.ready.drain(..) {
            let filled = system::receive(&self.sockets[place], &mut self.buffers).unwrap_or_default();
            all_bytes += filled.iter().map(|it| it.bytes).sum::<usize>();
            self.idle.take_if(|_| filled.len() == BUFFERS || all_bytes > GATHERED_BYTES);
            for (buffer, Filled { bytes, each_bytes }) in self.buffers.iter_mut().zip(filled) {
                buffer[..bytes].chunks_mut(each_bytes.max(1)).for_each(&mut take);
            }
        }
    }
}

/// Asks for a buffer, and says how large it has become.
fn prepare(socket: &UdpSocket, bytes: usize) -> usize {
    let _ = SockRef::from(socket).set_recv_buffer_size(bytes);
    system::prepare_to_receive(socket, bytes);
    SockRef::from(socket).recv_buffer_size().unwrap_or(0)
}

fn bind_beside(first: &UdpSocket) -> io::Result<UdpSocket> {
    let share = |socket: &socket2::Socket| match system::share_port(first) && system::share_port(socket) {
        true => Ok(()),
        false => Err(io::ErrorKind::Unsupported.into()),
    };
    crate::binding::bind(first.local_addr()?, Type::DGRAM, share).map(Into::into)
}
