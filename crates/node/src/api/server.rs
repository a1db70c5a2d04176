//! The API's threads and sockets.

use std::sync::Arc;
use std::{io, time::Duration};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::runtime::{self, Runtime};
use tokio::sync::{Semaphore, watch};

use super::served::{Closing, Served};
use super::{Api, Limits, routes};
use crate::cpu::give_way;
use crate::handle::Handle;

/// Connections that were evicted and are not yet closed. Beyond these, new ones wait in the kernel.
const CLOSING_CONNECTIONS: usize = 64;
/// When the kernel's queue is full it drops a new connection, whose client tries again only after a second.
const BACKLOG_CONNECTIONS: i32 = 4_096;
/// Files that the API leaves for the store and the rest of the node.
const SPARE_FILES: usize = 512;
/// How long clients have to read their last answers.
const LAST_ANSWERS_WITHIN: Duration = Duration::from_secs(2);

/// The running API. Dropping it answers whoever waits and closes every connection, and must not be done on an async thread.
pub struct Server {
    runtime: Option<Runtime>,
    handle: runtime::Handle,
    closing: watch::Sender<bool>,
}

impl Server {
    pub fn start(listener: std::net::TcpListener, node: Handle, limits: Limits) -> io::Result<Self> {
        let connections = affordable(limits.connections)?;
        // The blocking threads have no common bound, behind which signatures would wait for the disk. Each user has its own.
        let runtime = runtime::Builder::new_multi_thread()
            .thread_name("api")
            .worker_threads(limits.threads.get())
            .on_thread_start(give_way(limits.nice))
            .enable_all()
            .build()?;
        let entered = runtime.enter();
        listener.set_nonblocking(true)?;
        rustix::net::listen(&listener, BACKLOG_CONNECTIONS)?;
        let sockets = Arc::new(Semaphore::new(connections + CLOSING_CONNECTIONS));
        let api = Api::start(node, &limits);
        api.callers.connections.resize(connections, limits.connections_per_client);
        let (listener, closing) = (TcpListener::from_std(listener)?, watch::Sender::new(false));
        runtime.spawn(accept(listener, api, sockets, closing.subscribe()));
        drop(entered);
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime), closing })
    }

    /// A call that closes the port, and tells whoever waits to ask another node. It does not block.
    pub fn closer(&self) -> impl FnOnce() + Send + use<> {
        let closing = self.closing.clone();
        move || _ = closing.send_replace(true)
    }

    /// For the rest of the node's async work, which needs no threads of its own.
    pub fn runtime(&self) -> &runtime::Handle {
        &self.handle
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            self.closer()();
            runtime.block_on(async {
                _ = tokio::time::timeout(LAST_ANSWERS_WITHIN, self.closing.closed()).await
            });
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

async fn accept(listener: TcpListener, api: Arc<Api>, sockets: Arc<Semaphore>, mut closing: Closing) {
    let router = routes::router(Arc::clone(&api));
    while let Ok(file) = Arc::clone(&sockets).acquire_owned().await {
        let accepted = tokio::select! {
            biased;
            _ = closing.changed() => return,
            accepted = listener.accept() => accepted,
        };
        let (socket, peer) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "the API could not accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let served = Served::new(&api.callers, peer.ip(), router.clone(), closing.clone());
        // Apart, so that no client's task takes the room that HTTP/2 needs.
        match api.callers.is_proxy(peer.ip()) {
            true => tokio::spawn(async { (served.for_proxy(socket).await, file).0 }),
            false => tokio::spawn(async { (served.over_http1(socket).await, file).0 }),
        };
    }
}
