//! A node's link of 200 Mbit/s each way, with no delay, as a proxy on the loopback.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

pub const BYTE_TIME: Duration = Duration::from_nanos(40);
const TIMER_SLACK: Duration = Duration::from_millis(5);

pub struct Wire {
    pub url: String,
    ways: [Arc<Way>; 2],
}

/// One direction, which all connections share.
struct Way {
    free_at: Mutex<Instant>,
    bytes: AtomicU64,
}

impl Wire {
    pub async fn to(node: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        let ways = [(); 2].map(|()| Arc::new(Way { free_at: Instant::now().into(), bytes: 0.into() }));
        tokio::spawn(serve(listener, node, ways.clone()));
        Ok(Self { url, ways })
    }

    /// Those that went to the node, and those that came from it.
    pub fn bytes(&self) -> [u64; 2] {
        self.ways.each_ref().map(|way| way.bytes.load(Relaxed))
    }
}

async fn serve(listener: TcpListener, node: SocketAddr, [there, back]: [Arc<Way>; 2]) -> Result<()> {
    loop {
        let (client, node) = (listener.accept().await?.0, TcpStream::connect(node).await?);
        client.set_nodelay(true).and(node.set_nodelay(true))?;
        let ((asks, to_client), (answers, to_node)) = (client.into_split(), node.into_split());
        tokio::spawn(Arc::clone(&there).carry(asks, to_node));
        tokio::spawn(Arc::clone(&back).carry(answers, to_client));
    }
}

impl Way {
    async fn carry(self: Arc<Self>, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> Result<()> {
        let mut buffer = vec![0; 1 << 16];
        while let count @ 1.. = from.read(&mut buffer).await? {
            let passed = self.book(count as u32);
            if passed > Instant::now() {
                sleep_until(passed).await;
            }
            to.write_all(&buffer[..count]).await?;
        }
        Ok(())
    }

    /// When so many more bytes have passed. It makes up for a timer that was a little late.
    fn book(&self, bytes: u32) -> Instant {
        self.bytes.fetch_add(bytes.into(), Relaxed);
        let mut free_at = self.free_at.lock();
        *free_at = (Instant::now() - TIMER_SLACK).max(*free_at) + bytes * BYTE_TIME;
        *free_at
    }
}
