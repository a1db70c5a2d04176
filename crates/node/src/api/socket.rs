//! A client's socket, which cuts the client off once it has stopped reading.
//!
//! Linux holds up to 4 MB for a client, and wakes a blocked writer only when a third of that has gone. So a long
//! wait does not show that a client takes nothing. But the kernel accepts a write as soon as it has any room, so a
//! blocked write is tried again from time to time, without being woken.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

/// A client that takes no byte for this long is cut off, which frees what was buffered for it.
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct Socket {
    stream: TcpStream,
    blocked: Option<Blocked>,
}

struct Blocked {
    since: Instant,
    retry: Pin<Box<Sleep>>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        // Without this, a receipt could sit in the kernel until the last heartbeat is acknowledged.
        let _ = stream.set_nodelay(true);
        Self { stream, blocked: None }
    }

    fn poll_send(&mut self, cx: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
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
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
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

    static CHUNK: [u8; 32 * 1024] = [0; _];

    /// The node's end and the client's, which has little room of its own.
    async fn connect() -> (Socket, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpSocket::new_v4().unwrap();
        client.set_recv_buffer_size(32 * 1024).unwrap();
        let client = client.connect(listener.local_addr().unwrap()).await.unwrap();
        (Socket::new(listener.accept().await.unwrap().0), client)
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

    /// Nothing counts these bytes against the client's buffers.
    #[tokio::test]
    async fn known_b681_the_kernel_holds_over_a_megabyte_for_any_client_that_reads_nothing() {
        let (mut socket, _client) = connect().await;
        assert!(fill(&mut socket).await >= 1 << 20, "B681 seems to be mended");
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
