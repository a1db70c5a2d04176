//! The hostile clients. Each connection that the node closes is opened again.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use tessel_client::FailureRequest;
use tessel_protocol::{Chain, Transfer, Wallet};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;

use crate::honest::{self, PAYERS, STREAMING_WALLETS};

pub const PROXY: Ipv4Addr = Ipv4Addr::new(127, 0, 9, 1);
const ENDLESS_STREAM: &[u8] =
    b"POST /v1/transfers/stream HTTP/1.1\r\nhost: node\r\ncontent-length: 1000000000000\r\n\r\n";
const REOPEN_PAUSE: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Attack {
    None,
    /// 50 connections send only a batch's headers.
    Headers,
    /// The same send all of a batch but its last byte.
    Uploads,
    /// Two addresses open 1,024 streams each, on which nothing comes.
    Streams,
    /// Two addresses each ask 10,000 times a second to wait for a transfer behind a gap in its nonces.
    Seats,
    /// Eight addresses ask on 64 connections each for a proof that makes the node read a block.
    Failures,
    /// One client floods through the proxy that the honest ones use.
    Proxy,
}

impl Attack {
    pub const ALL: [Self; 7] =
        [Self::None, Self::Headers, Self::Uploads, Self::Streams, Self::Seats, Self::Failures, Self::Proxy];

    /// Goes on until the runtime is dropped.
    pub fn start(self, node: SocketAddr, chain: &Chain) {
        let (addresses, connections) = match self {
            Self::None => (0, 0),
            Self::Headers | Self::Uploads => (1, 50),
            Self::Streams => (2, 1_024),
            Self::Seats => (2, 1),
            Self::Failures => (8, 64),
            Self::Proxy => (1, 64),
        };
        for address in 0..addresses {
            let from = if self == Self::Proxy { PROXY } else { Ipv4Addr::new(127, 0, 1, 1 + address) };
            let request = Bytes::from(self.request(chain, address));
            for request in std::iter::repeat_n(request, connections) {
                tokio::spawn(async move {
                    loop {
                        drop(self.converse(from, node, &request).await);
                        tokio::time::sleep(REOPEN_PAUSE).await;
                    }
                });
            }
        }
    }

    fn request(self, chain: &Chain, address: u8) -> String {
        let post = |path, length: usize| {
            format!("POST {path} HTTP/1.1\r\nhost: node\r\ncontent-length: {length}\r\n\r\n")
        };
        let get = |path| format!("GET {path} HTTP/1.1\r\nhost: node\r\nx-forwarded-for: 192.0.2.66\r\n\r\n");
        match self {
            Self::None => String::new(),
            Self::Headers => post("/v1/transfers/batch", 1_000_000),
            Self::Uploads => post("/v1/transfers/batch", 1_000_000) + &" ".repeat(999_999),
            Self::Streams => get("/v1/feed/stream?after=1000000"),
            Self::Seats => {
                let wallet = Wallet::dev(STREAMING_WALLETS + PAYERS + u32::from(address));
                (json(&honest::transfer(chain, &wallet, 1)) + "\n").repeat(500)
            }
            Self::Failures => {
                let transfer = Transfer { amount: 2, ..honest::transfer(chain, &Wallet::dev(0), 0).transfer };
                let body = json(&FailureRequest { transfer, rival: None });
                post("/v1/failures", body.len()) + &body
            }
            Self::Proxy => get("/v1/blocks/5"),
        }
    }

    async fn converse(self, from: Ipv4Addr, node: SocketAddr, request: &[u8]) -> io::Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((from, 0).into())?;
        let (mut answers, mut requests) = socket.connect(node).await?.into_split();
        let write = async {
            if self == Self::Seats {
                requests.write_all(ENDLESS_STREAM).await?;
            }
            requests.write_all(request).await?;
            if !matches!(self, Self::Seats | Self::Failures | Self::Proxy) {
                return std::future::pending().await;
            }
            // These send each request behind the last, so the node always has the next.
            loop {
                tokio::time::sleep(Duration::from_millis(50)).await;
                requests.write_all(request).await?;
            }
        };
        let read = async {
            let mut sink = vec![0; 16_384];
            while answers.read(&mut sink).await? > 0 {}
            Ok(())
        };
        tokio::select! { result = write => result, result = read => result }
    }
}

fn json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("the API's types are valid JSON")
}
