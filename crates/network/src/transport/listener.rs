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
/// While datagrams that can wait keep coming, they lie until about so many bytes should have come, within these limits.
/// That is the most that the lanes check in one job, and the packers' signatures of one read are checked together.
const RESTED_BYTES: u32 = 96_000;
const LEAST_REST: Duration = Duration::from_millis(16);
/// Two rests are over before the lanes ask for a batch's missing shards.
const MOST_REST: Duration = Duration::from_millis(36);

/// What a header needs may be just behind it. So the next rest is this short, and each after that twice as long.
const FIRST_REST: Duration = Duration::from_millis(6);

/// One port's sockets.
///
/// Nearly all datagrams are lanes' shards, which no round waits for, and on a virtual machine a wake-up costs as much as
/// twenty of them. So their sender marks them as able to wait, and the kernel puts them in sockets of their own. Those are read
/// after a rest, or once something [needs them](Self::end_rest).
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
    /// When the others last had something, and whether they now rest.
    streamed: Option<Instant>,
    is_resting: bool,
    rest: Duration,
    is_eager: bool,
    is_hurried: bool,
    is_needed: bool,
    /// When they were last needed.
    needed: Option<Instant>,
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
        let (ready, idle, streamed, is_resting, is_eager, is_hurried, is_needed) = Default::default();
        Self {
            sockets,
            prompt,
            ready,
            buffers,
            idle,
            streamed,
            is_resting,
            rest: LEAST_REST,
            is_eager,
            is_hurried,
            is_needed,
            needed: None,
        }
    }

    /// Waits until there is something to read, or for `patience`.
    pub fn wait(&mut self, patience: Duration) {
        let is_needed = std::mem::take(&mut self.is_needed);
        let gathering = if std::mem::take(&mut self.is_hurried) { HURRIED_GATHERING } else { GATHERING };
        if self.idle.is_some_and(|idle| idle < gathering / 2) {
            std::thread::sleep(gathering);
        }
        let began = Instant::now();
        self.ready = match self.streamed.filter(|_| self.is_resting).map(|last| last + self.rest()) {
            None => poll_all(&self.sockets, patience),
            Some(_) if is_needed => poll_all(&self.sockets, Duration::ZERO),
            Some(end) => match poll_all(&self.sockets[..self.prompt], (end - began).min(patience)) {
                ready if Instant::now() < end => ready,
                _ => poll_all(&self.sockets, Duration::ZERO),
            },
        };
        self.idle = self.ready.first().filter(|&&place| place < self.prompt).map(|_| began.elapsed());
    }

    fn rest(&self) -> Duration {
        let since_needed = self.streamed.zip(self.needed).map_or(MOST_REST, |(read, needed)| read - needed);
        if self.is_eager { GATHERING } else { self.rest.min(FIRST_REST + since_needed) }
    }

    /// Says that the last read brought something urgent.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// Says that the next read is to bring the datagrams that could wait.
    pub fn end_rest(&mut self) {
        (self.is_needed, self.needed) = (true, Some(Instant::now()));
    }

    /// Says whether rests are cut down to the usual gathering.
    pub fn set_eager(&mut self, is_eager: bool) {
        self.is_eager = is_eager;
    }

    /// Passes on a batch of datagrams from each socket that was ready.
    pub fn read(&mut self, mut take: impl FnMut(&mut [u8])) {
        let (now, mut all_bytes, mut rested_bytes, mut has_more) = (Instant::now(), 0, 0, false);
        for place in self.ready.drain(..) {
            let filled = system::receive(&self.sockets[place], &mut self.buffers).unwrap_or_default();
            let bytes = filled.iter().map(|it| it.bytes).sum::<usize>();
            all_bytes += bytes;
            rested_bytes += if place < self.prompt { 0 } else { bytes as u32 };
            has_more |= filled.len() == BUFFERS;
            for (buffer, Filled { bytes, each_bytes }) in self.buffers.iter_mut().zip(filled) {
                buffer[..bytes].chunks_mut(each_bytes.max(1)).for_each(&mut take);
            }
        }
        self.idle.take_if(|_| has_more || all_bytes > GATHERED_BYTES);
        let since = self.streamed.map_or(2 * MOST_REST, |last| now - last);
        if rested_bytes > 0 {
            // Several reads may empty one rest's datagrams, so a sample counts for only as long as it took.
            let wanted = (since.min(MOST_REST) * RESTED_BYTES / rested_bytes).clamp(LEAST_REST, MOST_REST);
            let weight = since.div_duration_f32(self.rest).min(1.0);
            self.rest = self.rest.mul_f32(1.0 - weight) + wanted.mul_f32(weight);
            let is_dense = since < 2 * if self.is_eager { GATHERING } else { self.rest };
            (self.streamed, self.is_resting) = (Some(now), is_dense);
        } else {
            self.is_resting &= since < self.rest();
        }
        self.is_resting &= !has_more;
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
