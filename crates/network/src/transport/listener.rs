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
/// While datagrams that can wait keep coming, they alone wake the thread only this often.
const REST: Duration = Duration::from_millis(16);

/// One port's sockets.
///
/// Nearly all datagrams are lanes' shards, which no round waits for, and on a virtual machine a wake-up costs as much as
/// twenty of them. So their sender marks them as able to wait, and the kernel puts them in sockets of their own. Those are read
/// whenever another datagram wakes the thread, and otherwise after a [`REST`].
///
/// Without root, Linux by default gives a socket room for under 200 shards, or some 500 votes. But each socket that
/// shares a port has its own room, and gets the short datagrams of some of the peers. Long ones are dealt among all of their kind,
/// so that one peer's burst has all the room. The first was bound alone, so a second node still finds the port taken.
pub struct Listener {
    /// The first `prompt` of them get the datagrams that cannot wait.
    sockets: Vec<Arc<UdpSocket>>,
    prompt: usize,
    /// The places of those that have something to read.
    ready: Vec<usize>,
    buffers: Vec<Vec<u8>>,
    /// How long the prompt sockets were empty before the last read, if that emptied them and they had something.
    idle: Option<Duration>,
    gathering: Duration,
    /// When the others last had something, and whether they now rest.
    streamed: Option<Instant>,
    is_resting: bool,
    rest: Duration,
}

impl Listener {
    pub fn new(socket: Arc<UdpSocket>) -> Self {
        Self::capped(socket, BUFFER_BYTES)
    }

    /// The same as if the system allowed a socket to ask for only so many bytes.
    pub fn capped(first: Arc<UdpSocket>, cap_bytes: usize) -> Self {
        let each_bytes = prepare(&first, cap_bytes);
        let each = BUFFER_BYTES.div_ceil(each_bytes.max(1)).min(MOST_SOCKETS);
        let more = (1..2 * each).map_while(|_| bind_beside(&first).ok());
        let more = more.inspect(|socket| _ = prepare(socket, cap_bytes)).map(Arc::new);
        let sockets: Vec<_> = [Arc::clone(&first)].into_iter().chain(more).collect();
        let is_sorted = sockets.len() == 2 * each && system::sort_datagrams(&first, each, DEALT_BYTES);
        let (prompt, bytes) = if is_sorted { (each, each * each_bytes) } else { (sockets.len(), each_bytes) };
        if bytes < BUFFER_BYTES / 2 {
            tracing::warn!(
                bytes,
                "the UDP buffer is small and may drop shards: set net.core.rmem_max to {BUFFER_BYTES}"
            );
        }
        let buffers = (0..BUFFERS).map(|_| vec![0; JOINED_BYTES]).collect();
        let (ready, idle, streamed, is_resting) = Default::default();
        Self { sockets, prompt, ready, buffers, idle, gathering: GATHERING, streamed, is_resting, rest: REST }
    }

    /// Waits until there is something to read, or for `patience`.
    pub fn wait(&mut self, patience: Duration) {
        let gathering = std::mem::replace(&mut self.gathering, GATHERING);
        if self.idle.is_some_and(|idle| idle < gathering / 2) {
            std::thread::sleep(gathering);
        }
        let began = Instant::now();
        let patience = match self.streamed.filter(|_| self.is_resting) {
            Some(streamed) => {
                poll_all(&self.sockets[..self.prompt], (streamed + self.rest - began).min(patience));
                Duration::ZERO
            }
            None => patience,
        };
        self.ready = poll_all(&self.sockets, patience);
        self.idle = self.ready.first().filter(|&&place| place < self.prompt).map(|_| began.elapsed());
    }

    /// Says that the last read brought something urgent.
    pub fn hurry(&mut self) {
        self.gathering = HURRIED_GATHERING;
    }

    /// Says whether rests are cut down to the usual gathering.
    pub fn set_eager(&mut self, is_eager: bool) {
        self.rest = if is_eager { GATHERING } else { REST };
    }

    /// Passes on a batch of datagrams from each socket that was ready.
    pub fn read(&mut self, mut take: impl FnMut(&mut [u8])) {
        if self.ready.last().is_some_and(|&place| place >= self.prompt) {
            let now = Instant::now();
            self.is_resting = self.streamed.replace(now).is_some_and(|last| now - last < 2 * self.rest);
        }
        self.is_resting &= self.streamed.is_some_and(|last| last.elapsed() < self.rest);
        let mut all_bytes = 0;
        for place in self.ready.drain(..) {
            let filled = system::receive(&self.sockets[place], &mut self.buffers).unwrap_or_default();
            all_bytes += filled.iter().map(|it| it.bytes).sum::<usize>();
            self.idle.take_if(|_| filled.len() == BUFFERS || all_bytes > GATHERED_BYTES);
            self.is_resting &= filled.len() < BUFFERS;
            for (buffer, Filled { bytes, each_bytes }) in self.buffers.iter_mut().zip(filled) {
                buffer[..bytes].chunks_mut(each_bytes.max(1)).for_each(&mut take);
            }
        }
    }
}

/// The places of those that have something to read, once one has or `patience` has run out.
fn poll_all(sockets: &[Arc<UdpSocket>], patience: Duration) -> Vec<usize> {
    let mut polled: Vec<_> = sockets.iter().map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)).collect();
    let patience_ms = patience.as_micros().div_ceil(1_000);
    // An error is a signal, and leaves none ready.
    let _ = poll(&mut polled, PollTimeout::try_from(patience_ms).unwrap_or(PollTimeout::MAX));
    (0..polled.len()).filter(|&place| polled[place].any() == Some(true)).collect()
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
