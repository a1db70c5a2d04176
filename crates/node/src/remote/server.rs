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
use tessel_signer::SignerError;
use tessel_signer::remote::{Reply, Service};

use super::node_key::{admitted, fingerprint_in, folder, signers_key};
use super::tls::{Connection, LinkKey};
use crate::{Config, founding, runtime};

/// Beyond this the oldest handshake is ended, so strangers that send nothing cannot keep a node out.
const MOST_HANDSHAKES: usize = 64;
/// How soon a node that has been shut out loses its connection.
const RECHECK_EVERY: Duration = Duration::from_secs(1);
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

const _: () = assert!(Service::REACH == tessel_consensus::LONGEST_RUN + 1);

struct Server {
    service: Mutex<Service>,
    key: LinkKey,
    nodes: PathBuf,
    handshakes: Mutex<VecDeque<(u64, TcpStream)>>,
    failures: mpsc::Sender<SignerError>,
}

/// Runs this home's signer as the whole of a process, until a signal or a failure of its disk. A kill is safe at any moment.
pub fn serve(config: &Config, listen: SocketAddr, may_rejoin: bool) -> Result<Infallible> {
    runtime::as_process(config.log, |serving| {
        let (chain, keys) = (Arc::new(founding::read_chain(&config.genesis)?), config.keys()?);
        let mut signer = config.open_signer_with(&keys, &chain)?;
        config.retirement().check()?;
        signer.doubt_a_late_founder(crate::now())?;
        ensure!(
            may_rejoin || signer.record_marks().and(signer.witness()).is_some(),
            "this home has no signing record that is known to be whole: run `tessel signer import` with its history, \
             or read about --rejoin in `tessel signer serve --help`"
        );
        let listener =
            tessel_network::bind_tcp(listen).with_context(|| format!("cannot listen on TCP {listen}"))?;
        listener.set_nonblocking(false)?;
        tracing::info!(chain = %chain.id(), listen = %listener.local_addr()?, "the signer has started");
        let (failures, failed) = mpsc::channel();
        let server = Arc::new(Server {
            service: Service::new(signer, rand::random(), may_rejoin).into(),
            key: signers_key(&keys)?,
            nodes: folder(config),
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
        let nodes = admitted(&self.nodes);
        let accepted = Connection::accept(socket, &self.key, nodes.iter().map(|it| it.1).collect());
        self.handshakes.lock().retain(|it| it.0 != caller);
        let (mut connection, key) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => return tracing::debug!(%from, "a connection was refused: {error:#}"),
        };
        let Some((node, _)) = nodes.iter().find(|it| it.1 == key) else { return };
        tracing::info!(node, %from, "a node has connected");
        let (mut session, mut checked) = (None, Instant::now());
        let mut answer = || {
            let call = connection.receive()?;
            if checked.elapsed() >= RECHECK_EVERY {
                ensure!(fingerprint_in(&self.nodes.join(node)) == Some(key), "it has been shut out");
                checked = Instant::now();
            }
            let reply = self.service.lock().handle(caller, call);
            let reply =
                reply.map_err(|failure| self.failures.send(failure)).ok().context("the signer has failed")?;
            match &reply {
                Reply::Session(now @ Some(_)) if std::mem::replace(&mut session, *now) != *now => {
                    tracing::info!(node, "this node is now the active one");
                }
                Reply::Served(served) => {
                    served
                        .answer
                        .as_ref()
                        .err()
                        .into_iter()
                        .for_each(|why| tracing::debug!(node, "refused: {why}"));
                }
                _ => {}
            }
            connection.send(&reply)
        };
        let error = loop {
            if let Err(error) = answer() {
                break error;
            }
        };
        self.service.lock().on_gone(caller);
        tracing::warn!(node, "a node has gone: {error:#}");
    }
}
