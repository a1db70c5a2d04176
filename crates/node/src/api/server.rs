//! The API's threads and sockets.

use std::sync::Arc;
use std::{io, time::Duration};

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{self, Runtime};
use tokio::sync::Semaphore;

use super::callers::Connection;
use super::socket::Socket;
use super::turns::in_turns;
use super::{Api, Limits, readers, routes};
use crate::cpu::give_way;
use crate::handle::Handle;

/// How long a connection may sit between requests, or take over a request's head.
const HEAD_TIMEOUT: Duration = Duration::from_secs(15);
const BUFFER_BYTES: usize = 32 * 1024;
/// Connections that were evicted and are not yet closed. Beyond these, new ones wait in the kernel.
const CLOSING_CONNECTIONS: usize = 64;
/// When the kernel's queue is full it drops a new connection, whose client tries again only after a second.
const BACKLOG_CONNECTIONS: i32 = 4_096;
/// Files that the API leaves for the store and the rest of the node.
const SPARE_FILES: usize = 512;

/// The running API. Dropping it closes every connection, and must not be done on an async thread.
pub struct Server {
    runtime: Option<Runtime>,
    handle: runtime::Handle,
}

impl Server {
    pub fn start(listener: std::net::TcpListener, node: Handle, mut limits: Limits) -> io::Result<Self> {
        limits.connections = affordable(limits.connections)?;
        let runtime = runtime::Builder::new_multi_thread()
            .thread_name("api")
            .worker_threads(limits.threads.get())
            .max_blocking_threads(readers::READERS + 1)
            .on_thread_start(give_way(limits.nice))
            .enable_all()
            .build()?;
        let entered = runtime.enter();
        listener.set_nonblocking(true)?;
        rustix::net::listen(&listener, BACKLOG_CONNECTIONS)?;
        let sockets = Arc::new(Semaphore::new(limits.connections + CLOSING_CONNECTIONS));
        runtime.spawn(accept(TcpListener::from_std(listener)?, Api::start(node, &limits), sockets));
        drop(entered);
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    /// For the rest of the node's async work, which needs no threads of its own.
    pub fn runtime(&self) -> &runtime::Handle {
        &self.handle
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_timeout(Duration::from_secs(5));
        }
    }
}

/// How many connections fit the process's limit on open files, once that is raised as far as needed.
/// Otherwise a flood of them could keep the store from opening a file, and so stop the node.
fn affordable(wanted: usize) -> io::Result<usize> {
    let others = SPARE_FILES + CLOSING_CONNECTIONS;
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let needed = wanted.saturating_add(others) as u64;
    let files = current.unwrap_or(u64::MAX).max(needed.min(maximum.unwrap_or(u64::MAX)));
    if current.is_some_and(|current| current < files) {
        setrlimit(Resource::Nofile, Rlimit { current: Some(files), maximum })?;
    }
    let room = usize::try_from(files).unwrap_or(usize::MAX).saturating_sub(others).max(16);
    if room < wanted {
        tracing::warn!(
            files,
            connections = room,
            "few open files are allowed; raise `ulimit -n` to serve more"
        );
    }
    Ok(room.min(wanted))
}

async fn accept(listener: TcpListener, api: Arc<Api>, sockets: Arc<Semaphore>) {
    let router = routes::router(Arc::clone(&api));
    while let Ok(file) = Arc::clone(&sockets).acquire_owned().await {
        let (socket, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "the API could not accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let served = serve(socket, api.callers.connect(peer.ip()).into(), router.clone());
        tokio::spawn(async { (served.await, file).0 });
    }
}

async fn serve(socket: TcpStream, connection: Arc<Connection>, router: Router) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
        let caller = connection.caller(request.headers());
        request.extensions_mut().insert(caller);
        router.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).max_buf_size(BUFFER_BYTES);
    let mut socket = Socket::new(socket, Arc::clone(&connection));
    let work = async {
        // Whatever ended the connection is the client's affair, and logging it would let anyone fill the log.
        drop(http.serve_connection(TokioIo::new(&mut socket), service).await);
        socket.finish().await;
    };
    in_turns(&connection, work).await
}
