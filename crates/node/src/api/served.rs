//! Serving one connection, over HTTP/1 or, for a trusted proxy, HTTP/2.

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use axum::{Router, response::Response};
use hyper::server::conn::{http1, http2};
use hyper::service::{Service, service_fn};
use hyper::{Request, body::Incoming, rt::Executor};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

use super::callers::{Callers, Connection};
use super::socket::Socket;
use super::turns::in_turns;

/// How long a connection may sit between requests, or take over a request's head.
const HEAD_TIMEOUT: Duration = Duration::from_secs(15);
const BUFFER_BYTES: usize = 32 * 1024;
/// No method of HTTP/1 begins so. A proxy writes its first words in one piece.
const HTTP2_START: &[u8; 3] = b"PRI";
/// The requests on one connection of HTTP/2, and how much of each may be on its way.
const STREAMS: u32 = 4_096;
const WINDOW_BYTES: u32 = 65_535;

/// Turns true when the node stops. Each connection holds one, so the server can tell when all have closed.
pub type Closing = watch::Receiver<bool>;

tokio::task_local! {
    /// What the present request over HTTP/2 counts as.
    static STREAM: Arc<Connection>;
}

#[derive(Clone)]
pub struct Served {
    callers: Arc<Callers>,
    peer: IpAddr,
    connection: Arc<Connection>,
    router: TowerToHyperService<Router>,
    closing: Closing,
}

impl Served {
    pub fn new(callers: &Arc<Callers>, peer: IpAddr, router: Router, closing: Closing) -> Self {
        let (connection, router) = (callers.connect(peer).into(), TowerToHyperService::new(router));
        Self { callers: Arc::clone(callers), peer, connection, router, closing }
    }

    pub async fn over_http1(self, socket: TcpStream) {
        let service = service_fn(|request| answer(&self.router, &self.connection, request));
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).max_buf_size(BUFFER_BYTES);
        let mut socket = Socket::new(socket, Arc::clone(&self.connection));
        let work = async {
            let served = http.serve_connection(TokioIo::new(&mut socket), service);
            self.until_closed(served, |served| served.graceful_shutdown()).await;
            socket.finish().await;
        };
        in_turns(&self.connection, work).await
    }

    /// Nobody else may speak HTTP/2, whose frames are work for which no client is charged.
    pub async fn for_proxy(self, socket: TcpStream) {
        let (mut start, mut closing) = ([0; HTTP2_START.len()], self.closing.clone());
        tokio::select! {
            biased;
            peeked = timeout(HEAD_TIMEOUT, socket.peek(&mut start)) => if peeked.is_err() { return },
            () = self.evicted() => return,
            _ = closing.changed() => return,
        }
        match start == *HTTP2_START {
            true => Box::pin(self.over_http2(socket)).await,
            false => self.over_http1(socket).await,
        }
    }

    async fn over_http2(self, socket: TcpStream) {
        let service = service_fn(|request| {
            let router = self.router.clone();
            // This runs in the request's own task.
            async move { STREAM.with(|stream| answer(&router, stream, request)).await }
        });
        let mut http = http2::Builder::new(self.clone());
        http.timer(TokioTimer::new()).keep_alive_interval(HEAD_TIMEOUT).keep_alive_timeout(HEAD_TIMEOUT);
        http.max_concurrent_streams(STREAMS).max_header_list_size(BUFFER_BYTES as u32);
        // A proxy passes on what all its clients give up or get wrong. Past these limits, hyper would cut them all off.
        http.max_pending_accept_reset_streams(STREAMS as usize).max_local_error_reset_streams(None);
        // A request that is not being read must leave room for the others.
        http.initial_stream_window_size(WINDOW_BYTES).initial_connection_window_size(STREAMS * WINDOW_BYTES);
        let socket = TokioIo::new(Socket::new(socket, Arc::clone(&self.connection)));
        let served = http.max_send_buf_size(BUFFER_BYTES).serve_connection(socket, service);
        tokio::select! {
            () = self.until_closed(served, |served| served.graceful_shutdown()) => {}
            () = self.evicted() => {}
        }
    }

    async fn evicted(&self) {
        poll_fn(|cx| self.connection.poll_evicted(cx)).await;
    }

    /// If the node stops first, whatever waits is told so. Why the work ended is the client's affair, and logging that
    /// would let anyone fill the log.
    async fn until_closed<F: Future>(&self, work: F, wind_up: impl FnOnce(Pin<&mut F>)) {
        let (mut work, mut closing) = (pin!(work), self.closing.clone());
        tokio::select! {
            biased;
            _ = &mut work => return,
            _ = closing.changed() => self.connection.dismiss(),
        }
        wind_up(work.as_mut());
        work.await;
    }
}

/// Runs each request over HTTP/2 as if it had a connection of its own: in its client's turns, and until it is evicted.
impl<F: Future<Output = ()> + Send + 'static> Executor<F> for Served {
    fn execute(&self, work: F) {
        let own = Self { connection: self.callers.multiplex(self.peer).into(), ..self.clone() };
        let work = Box::pin(STREAM.scope(Arc::clone(&own.connection), work));
        tokio::spawn(async move { in_turns(&own.connection, own.until_closed(work, |_| {})).await });
    }
}

fn answer(
    router: &TowerToHyperService<Router>,
    connection: &Connection,
    mut request: Request<Incoming>,
) -> impl Future<Output = Result<Response, Infallible>> + use<> {
    let caller = connection.caller(request.headers());
    request.extensions_mut().insert(caller);
    router.call(request)
}
