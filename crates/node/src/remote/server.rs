//! `tessel signer serve`: a thread for each node, and one lock around the signer.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tessel_network::directory::Takeover;
use tessel_protocol::{Chain, bls};
use tessel_signer::SignerError;
use tessel_signer::remote::{Reply, Service};

use super::node_key::{Admission, folder, signers_key};
use super::tls::{Connection, LinkKey};
use super::{Response, is_stamped};
use crate::{Config, challenges, founding, runtime};

/// Beyond this the oldest handshake is ended, so strangers that send nothing cannot keep a node out.
const MOST_HANDSHAKES: usize = 64;
/// How soon a node that has been shut out loses its connection.
const RECHECK_EVERY: Duration = Duration::from_secs(1);
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

const _: () = assert!(Service::REACH == tessel_consensus::LONGEST_RUN + 1);

/// The signer's end of the handshake.
pub struct Door {
    key: LinkKey,
    nodes: PathBuf,
}

impl Door {
    pub fn of(config: &Config) -> Result<Self> {
        Ok(Self { key: signers_key(&config.keys()?)?, nodes: folder(config) })
    }

    /// Returns once the other end has shown that it is admitted.
    pub fn accept(&self, socket: TcpStream) -> Result<Connection> {
        self.admit(socket).map(|(connection, _)| connection)
    }

    fn admit(&self, socket: TcpStream) -> Result<(Connection, Admission)> {
        let nodes = Admission::all(&self.nodes);
        let (connection, key) =
            Connection::accept(socket, &self.key, nodes.iter().map(|it| it.fingerprint).collect())?;
        Ok((connection, nodes.into_iter().find(|it| it.fingerprint == key).context("it is not admitted")?))
    }
}

struct Server {
    /// With the number of the last takeover.
    service: Mutex<(Service, u64)>,
    chain: Arc<Chain>,
    vote_key: bls::SecretKey,
    door: Door,
    handshakes: Mutex<VecDeque<(u64, TcpStream)>>,
    failures: mpsc::Sender<SignerError>,
}

/// Runs this home's signer as the whole of a process, until a signal or a failure of its disk. A kill is safe at any moment.
pub fn serve(config: &Config, listen: SocketAddr) -> Result<Infallible> {
    runtime::as_process(config.log, |serving| {
        let (chain, keys) = (Arc::new(founding::read_chain(&config.genesis)?), config.keys()?);
        let mut signer = config.open_signer_with(&keys, &chain)?;
        config.retirement().check()?;
        signer.doubt_a_late_founder(crate::now())?;
        if signer.record_marks().is_none() {
            tracing::warn!(
                "there is no signing record here, so it begins one once a node has shown it the live chain"
            );
        }
        let listener =
            tessel_network::bind_tcp(listen).with_context(|| format!("cannot listen on TCP {listen}"))?;
        listener.set_nonblocking(false)?;
        super::inquiry::note_serving(config, &mut signer, listener.local_addr()?)?;
        tracing::info!(chain = %chain.id(), listen = %listener.local_addr()?, "the signer has started");
        let (failures, failed) = mpsc::channel();
        let server = Arc::new(Server {
            service: (Service::new(signer, challenges::random, is_stamped), 0).into(),
            chain,
            vote_key: keys.vote_key(),
            door: Door { key: signers_key(&keys)?, nodes: folder(config) },
            handshakes: Mutex::default(),
            failures,
        });
        serving(Box::new(|| std::process::exit(0)));
        thread::Builder::new().name("listener".into()).spawn(move || server.listen(&listener))?;
        Err(failed.recv()?.into())
    })
}

impl Server {
    fn listen(self: &Arc<Self>, listener: &TcpListener) {
        for caller in 0.. {
            if let Err(error) = self.take_call(listener, caller) {
                tracing::warn!("cannot take a connection: {error:#}");
                thread::sleep(ACCEPT_PAUSE);
            }
        }
    }

    fn take_call(self: &Arc<Self>, listener: &TcpListener, caller: u64) -> Result<()> {
        let ((socket, from), server) = (listener.accept()?, Arc::clone(self));
        let mut handshakes = self.handshakes.lock();
        handshakes.push_back((caller, socket.try_clone()?));
        if handshakes.len() > MOST_HANDSHAKES {
            handshakes.pop_front().into_iter().for_each(|(_, oldest)| _ = oldest.shutdown(Shutdown::Both));
        }
        thread::Builder::new().name("node".into()).spawn(move || server.attend(caller, socket, from))?;
        Ok(())
    }

    fn attend(&self, caller: u64, socket: TcpStream, from: SocketAddr) {
        let admitted = self.door.admit(socket);
        self.handshakes.lock().retain(|it| it.0 != caller);
        match admitted {
            Ok((connection, node)) => {
                tracing::info!(node = node.name, %from, "a node has connected");
                let Err(error) = self.answer(caller, connection, &node);
                self.service.lock().0.on_gone(caller);
                tracing::warn!(node = node.name, "a node has gone: {error:#}");
            }
            Err(error) => tracing::debug!(%from, "a connection was refused: {error:#}"),
        }
    }

    fn answer(&self, caller: u64, mut connection: Connection, node: &Admission) -> Result<Infallible> {
        let (mut session, mut checked) = (None, Instant::now());
        loop {
            let call = connection.receive()?;
            if checked.elapsed() >= RECHECK_EVERY {
                ensure!(
                    Admission::read(&self.door.nodes, &node.name).as_ref() == Some(node),
                    "it has been shut out"
                );
                checked = Instant::now();
            }
            let mut locked = self.service.lock();
            let (service, number) = &mut *locked;
            let was_sure = service.is_sure();
            let reply = service.handle(caller, call).map_err(|failure| self.failures.send(failure));
            let (reply, mut takeover) = (reply.ok().context("the signer has failed")?, None);
            if service.is_sure() && !was_sure {
                tracing::info!("it has been shown the live chain, and is sure of its signing record");
            }
            match &reply {
                _ if let Some(now) = reply.notice().and_then(|it| it.session)
                    && session.replace(now) != Some(now) =>
                {
                    // The clock orders them across restarts. If it has gone back, peers only move later.
                    *number = crate::now().0.max(*number + 1);
                    takeover = Takeover::sign(&self.chain, &self.vote_key, *number, node.address);
                    let cause = service.cause().map(tracing::field::display);
                    tracing::info!(node = node.name, cause, "this node is now the active one");
                }
                Reply::Served(served) if let Err(why) = &served.answer => {
                    tracing::debug!(node = node.name, "refused: {why}")
                }
                _ => {}
            }
            drop(locked);
            connection.send(&Response { reply, takeover })?;
        }
    }
}
