//! A client's socket, which bounds what the kernel holds for the client, and cuts it off once it has stopped reading.
//!
//! Linux would hold 4 MB for each client. Here it takes no more once a little is unsent, and the rest waits in the node,
//! where it counts against the client's buffers. A client that may read late can leave more there, which counts too.
//!
//! The kernel wakes a blocked writer only when a good part of what it holds has gone. So a long
//! wait does not show that a client takes nothing. But the kernel accepts a write as soon as it has any room, so a
//! blocked write is tried again from time to time, without being woken.
//!
//! The client's own kernel tells of its reading only after about 100 kB, so a slow reader looks like one that has stopped.
//! Either is cut off. But first the kernel is given the rest of an answer that has an end, and longer to send it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use super::callers::Connection;
use super::kernel::{limit_unsent, unsent_bytes};
use super::quota::Claim;

/// A client that takes no byte for this long is cut off, which frees what was buffered for it.
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long the kernel then goes on with no sign of progress. A client that reads 1 kB a second gives one sooner.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(240);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel begins no further packet, of up to 64 kB, while so much is unsent. What is on its way does not count.
const FREE_UNSENT_BYTES: usize = 16 << 10;
/// The same for a client that reads late.
const MOST_UNSENT_BYTES: usize = 4 << 20;

pub struct Socket {
    stream: TcpStream,
    connection: Arc<Connection>,
    blocked: Option<Blocked>,
    /// Room for what the kernel held beyond [`FREE_UNSENT_BYTES`] at the last write.
    backlog: Option<Claim>,
}

struct Blocked {
    since: Instant,
    retry: Pin<Box<Sleep>>,
}

impl Socket {
    pub fn new(stream: TcpStream, connection: Arc<Connection>) -> Self {
        // Without this, a receipt could sit in the kernel until the last heartbeat is acknowledged.
        let _ = stream.set_nodelay(true);
        limit_unsent(&stream, FREE_UNSENT_BYTES);
        Self { stream, connection, blocked: None, backlog: None }
    }

    /// Waits until all is sent, for as long as the client reads. Once a socket is closed, nothing counts what it holds.
    pub async fn finish(&self) {
        let (mut moved, patience) = match &self.blocked {
            Some(blocked) => (blocked.since, WRITE_TIMEOUT),
            None => (Instant::now(), CLOSING_TIMEOUT),
        };
        let mut unsent = unsent_bytes(&self.stream);
        while unsent > 0 && moved.elapsed() < patience && self.stream.peer_addr().is_ok() {
            sleep(RETRY_INTERVAL / 10).await;
            if std::mem::replace(&mut unsent, unsent_bytes(&self.stream)) > unsent {
                moved = Instant::now();
            }
        }
    }

    /// Lets the kernel take so many more bytes from a client that reads late, if its buffers have room for them.
    fn make_room(&mut self, bytes: usize) {
        let caller = self.connection.late_reader();
        if caller.is_none() && self.backlog.is_none() {
            return;
        }
        let more = if caller.is_some() { bytes } else { 0 };
        let needed =
            (unsent_bytes(&self.stream) + more).min(MOST_UNSENT_BYTES).saturating_sub(FREE_UNSENT_BYTES);
        let Some(mut backlog) = self.backlog.take().or_else(|| caller.as_ref()?.reserve(0).ok()) else {
            return;
        };
        let had = backlog.amount();
        // Without room it keeps what it has, and the write waits for the client to read.
        drop(backlog.resize(if caller.is_some() { needed } else { needed.min(had) }));
        if backlog.amount() != had {
            limit_unsent(&self.stream, FREE_UNSENT_BYTES + backlog.amount());
        }
        self.backlog = Some(backlog).filter(|it| it.amount() > 0);
    }

    fn poll_send(&mut self, cx: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        self.make_room(parts.iter().map(|part| part.len()).sum());
        if let Poll::Ready(sent) = Pin::new(&mut self.stream).poll_write_vectored(cx, parts) {
            return Poll::Ready(sent);
        }
        match SockRef::from(&self.stream).send_vectored(parts) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            sent => return Poll::Ready(sent),
        }
        let begin = || Blocked { since: Instant::now(), retry: Box::pin(sleep(RETRY_INTERVAL)) };
        let Blocked { since, retry } = self.blocked.get_or_insert_with(begin);
        while since.elapsed() < WRITE_TIMEOUT {
            ready!(retry.as_mut().poll(cx));
            retry.as_mut().reset(Instant::now() + RETRY_INTERVAL);
        }
        if self.connection.leave_rest_to_kernel() {
            return self.poll_send(cx, parts);
        }
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }
}

impl Drop for Socket {
    /// The kernel would otherwise keep what is unsent for minutes.
    fn drop(&mut self) {
        if unsent_bytes(&self.stream) > 0 {
            let _ = SockRef::from(&self.stream).set_linger(Some(Duration::ZERO));
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, into)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let sent = ready!(self.poll_send(cx, parts));
        self.blocked = None;
        Poll::Ready(sent)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;
    use crate::api::{Limits, callers::Callers};

    static CHUNK: [u8; 32 * 1024] = [0; _];

    /// The node's end and the client's, which has little room of its own.
    async fn connect() -> (Socket, TcpStream) {
        connect_to(&Callers::new(&Limits::default()), true).await
    }

    async fn connect_to(callers: &Arc<Callers>, reads_late: bool) -> (Socket, TcpStream) {
        let connection = callers.connect([192, 0, 2, 1].into());
        if reads_late {
            connection.caller(&Default::default()).allow_reading_late();
        }
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpSocket::new_v4().unwrap();
        client.set_recv_buffer_size(32 * 1024).unwrap();
        let client = client.connect(listener.local_addr().unwrap()).await.unwrap();
        (Socket::new(listener.accept().await.unwrap().0, connection.into()), client)
    }

    /// Writes until even a second try finds no room. Returns how many bytes went.
    async fn fill(socket: &mut Socket) -> usize {
        let mut written = 0;
        while let Ok(bytes) = timeout(2 * RETRY_INTERVAL, socket.write(&CHUNK)).await {
            written += bytes.unwrap();
        }
        written
    }

    /// B139. The kernel does not wake the writer for so little.
    #[tokio::test]
    async fn a_write_goes_on_once_its_client_has_read_a_little() {
        let (mut socket, mut client) = connect().await;
        let mut little = vec![0; fill(&mut socket).await.min(256 * 1024)];
        let (written, read) = tokio::join!(socket.write_all(&[0]), client.read_exact(&mut little));
        written.and(read).unwrap();
        assert!(socket.blocked.is_none(), "its patience begins anew");
    }

    #[tokio::test]
    async fn b681_the_kernel_holds_little_for_a_client_that_reads_nothing_and_nothing_once_it_is_cut_off() {
        let (mut socket, mut client) = connect_to(&Callers::new(&Limits::default()), false).await;
        let written = fill(&mut socket).await;
        assert!(written < 200_000, "{written}");
        drop(socket);
        let error = client.read_to_end(&mut Vec::new()).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
    }

    #[tokio::test]
    async fn b681_what_late_readers_leave_in_the_kernel_counts_against_the_buffers_until_they_read_it() {
        let callers = Callers::new(&Limits { buffer_megabytes: 1, ..Limits::default() });
        let (mut first, mut client) = connect_to(&callers, true).await;
        let (mut second, _client) = connect_to(&callers, true).await;
        let written = [fill(&mut first).await, fill(&mut second).await];
        assert!((900_000..1_200_000).contains(&written[0]) && written[1] < 200_000, "{written:?}");
        drop(second);
        assert!(callers.bytes.used() > 900_000);
        client.read_exact(&mut vec![0; written[0]]).await.unwrap();
        first.write_all(&[0]).await.unwrap();
        assert_eq!(callers.bytes.used(), 0);
    }

    #[tokio::test]
    async fn a_client_that_reads_only_after_its_answer_has_ended_gets_all_of_it() {
        let (mut socket, mut client) = connect().await;
        let (written, mut answer) = (fill(&mut socket).await, Vec::new());
        let close = async move {
            socket.finish().await;
            drop(socket);
        };
        assert_eq!(tokio::join!(close, client.read_to_end(&mut answer)).1.unwrap(), written);
    }

    /// To the node it looks just like a client that reads a few kilobytes a second.
    #[tokio::test]
    async fn b941_a_client_that_shows_no_progress_for_a_minute_gets_the_end_of_an_answer_but_not_of_a_stream()
    {
        for is_stream in [false, true] {
            let (mut socket, mut client) = connect_to(&Callers::new(&Limits::default()), false).await;
            if is_stream {
                socket.connection.caller(&Default::default()).begin_stream();
            }
            tokio::time::pause();
            let serve = tokio::spawn(async move {
                let written = socket.write_all(&vec![0; 1_000_000]).await;
                socket.finish().await;
                written.map_err(|error| error.kind())
            });
            sleep(4 * WRITE_TIMEOUT).await;
            tokio::time::resume();
            let is_whole = client.read_to_end(&mut Vec::new()).await.is_ok_and(|bytes| bytes == 1_000_000);
            let end = if is_stream { Err(io::ErrorKind::TimedOut) } else { Ok(()) };
            assert_eq!((serve.await.unwrap(), is_whole), (end, !is_stream));
        }
    }

    /// B153. A client of the transfers' stream may read only when it has written its whole request.
    #[tokio::test]
    async fn a_client_may_leave_a_megabyte_unread_and_is_cut_off_only_when_no_more_fits() {
        let (mut socket, _client) = connect().await;
        let written = fill(&mut socket).await;
        assert!(written >= 1 << 20, "only {written} bytes wait for it");
        let error = tokio::io::copy(&mut tokio::io::repeat(0), &mut socket).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }
}
