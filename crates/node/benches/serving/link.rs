//! Requests from many addresses of the loopback.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, bail};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper::{Request, body::Incoming};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde::de::DeserializeOwned;
use tokio::net::{TcpSocket, TcpStream};

pub const PROXY: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

pub type Proxy = http2::SendRequest<Full<Bytes>>;

pub enum Link {
    Own(http1::SendRequest<Full<Bytes>>),
    Proxied(Proxy, Ipv4Addr),
}

pub fn address_of(client: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(0x7f10_0001 + client)
}

pub async fn connect(from: Ipv4Addr, node: SocketAddr) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((from, 0).into())?;
    socket.set_nodelay(true)?;
    Ok(socket.connect(node).await?)
}

pub async fn proxy(node: SocketAddr) -> Result<Proxy> {
    let (proxy, driver) =
        http2::handshake(TokioExecutor::new(), TokioIo::new(connect(PROXY, node).await?)).await?;
    tokio::spawn(driver);
    Ok(proxy)
}

impl Link {
    pub async fn open(client: u32, node: SocketAddr) -> Result<Self> {
        let (sender, driver) =
            http1::handshake(TokioIo::new(connect(address_of(client), node).await?)).await?;
        tokio::spawn(driver);
        Ok(Self::Own(sender))
    }

    /// A GET, or with a body a POST. Anything but a 200 is an error.
    pub async fn send(&mut self, path: &str, body: Vec<u8>) -> Result<Incoming> {
        let request = Request::builder().method(if body.is_empty() { "GET" } else { "POST" });
        let answer = match self {
            Self::Own(sender) => {
                sender.ready().await?;
                sender.send_request(request.uri(path).header("host", "node").body(body.into())?).await?
            }
            Self::Proxied(sender, client) => {
                let request =
                    request.uri(format!("http://node{path}")).header("x-forwarded-for", client.to_string());
                sender.send_request(request.body(body.into())?).await?
            }
        };
        if answer.status() != 200 {
            let problem: serde_json::Value = serde_json::from_slice(&answer.collect().await?.to_bytes())?;
            bail!("{}", problem["message"]);
        }
        Ok(answer.into_body())
    }

    pub async fn ask<T: DeserializeOwned>(&mut self, path: &str, body: Vec<u8>) -> Result<T> {
        Ok(serde_json::from_slice(&self.send(path, body).await?.collect().await?.to_bytes())?)
    }
}
