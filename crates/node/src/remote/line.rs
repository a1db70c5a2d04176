//! A node's connection to its signer: the core thread's errands, and a thread that dials and sends the pulses.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tessel_client::OwnVotes;
use tessel_network::transport::{Datagram, Wire};
use tessel_signer::remote::{Call, Errand, Line, Pulse, Reply, Served, Session};

use super::{Connection, NodeKey};
use crate::handle::Handle;

const PULSE_GAP: Duration = Duration::from_millis(100);
/// A little less than the signer waits for a silent node. Were this one still heard then, peers would refuse to move.
const QUIET_AFTER: Duration = Duration::from_millis(800);
const WARN_EVERY: Duration = Duration::from_secs(60);

pub struct SignerLine {
    address: String,
    key: NodeKey,
    /// With the signer's run.
    connection: Mutex<Option<(Connection, u64)>>,
    /// The run that answered before the node started.
    first_run: Option<u64>,
    /// Zero is none. It changes only under the connection's lock.
    session: AtomicU64,
    answered: Mutex<Instant>,
    /// `None` until the node runs, since it asks for no session before.
    pulse: Mutex<Option<Pulse>>,
}

impl SignerLine {
    /// A signer that does not answer is dialled until it does.
    pub fn start(address: &str, key: NodeKey) -> Result<Arc<Self>> {
        let first_run = dial(address, &key).ok().map(|(_, run)| run);
        let (connection, session, pulse) = Default::default();
        let answered = Instant::now().into();
        let line =
            Arc::new(Self { address: address.into(), key, connection, first_run, session, answered, pulse });
        let kept = Arc::downgrade(&line);
        thread::Builder::new().name("signer".into()).spawn(move || keep_up(&kept))?;
        Ok(line)
    }

    /// Keeps the pulses telling how the node is.
    pub(crate) async fn report(self: Arc<Self>, node: Handle) {
        loop {
            let is_unheard = node.validators().own_votes == Some(OwnVotes::Unheard);
            *self.pulse.lock() = Some(Pulse { round: node.status().round, is_unheard, was_active: false });
            tokio::time::sleep(PULSE_GAP).await;
        }
    }

    /// Peers keep a seat at any address that answers for it. So a node with no session sends them nothing.
    pub(crate) fn gate(self: Arc<Self>, wire: Box<dyn Wire>) -> Box<dyn Wire> {
        Box::new(Gate(self, wire))
    }

    /// Any failure closes the connection, so that no reply is ever taken for another call's.
    fn call(&self, call: &Call) -> Result<Reply> {
        let mut connection = self.connection.lock();
        let Some((link, _)) = connection.as_mut() else { bail!("the connection has closed") };
        let reply = link.send(call).and_then(|()| link.receive());
        *self.answered.lock() = Instant::now();
        match reply {
            Ok(Reply::Session(session)) => self.session.store(session.map_or(0, Session::get), SeqCst),
            Ok(_) => {}
            Err(_) => {
                *connection = None;
                self.session.store(0, SeqCst);
            }
        }
        reply
    }

    fn beat(&self, pulse: Pulse) -> Result<bool> {
        if self.connection.lock().is_none() {
            let connection = dial(&self.address, &self.key)?;
            *self.connection.lock() = Some(connection);
        }
        Ok(matches!(self.call(&Call::Pulse(pulse))?, Reply::Session(Some(_))))
    }
}

impl Line for SignerLine {
    fn session(&self) -> Option<Session> {
        Session::new(self.session.load(SeqCst))
    }

    fn run(&self, errand: Errand) -> Option<Served> {
        match self.call(&Call::Errand(errand.into())) {
            Ok(Reply::Served(served)) => return Some(*served),
            Ok(_) => {}
            Err(error) => tracing::warn!("the signer has not answered: {error:#}"),
        }
        None
    }

    fn predates_node(&self) -> bool {
        self.connection.lock().as_ref().is_some_and(|&(_, run)| Some(run) == self.first_run)
    }
}

fn dial(address: &str, key: &NodeKey) -> Result<(Connection, u64)> {
    let mut connection = key.dial(address)?;
    connection.send(&Call::Hello)?;
    let Reply::Hello(run) = connection.receive()? else { bail!("it is no signer") };
    Ok((connection, run))
}

/// Ends with the node.
fn keep_up(line: &Weak<SignerLine>) {
    let (mut was_active, mut said, mut warn_at) = (false, None, Instant::now());
    while let Some(line) = line.upgrade() {
        let pulse = *line.pulse.lock();
        match pulse.map(|pulse| line.beat(Pulse { was_active, ..pulse })) {
            Some(Ok(is_active)) => {
                (was_active, warn_at) = (is_active, Instant::now());
                if said.replace(is_active) != Some(is_active) {
                    tracing::info!(
                        "the signer has made this node {}",
                        if is_active { "active" } else { "a standby" }
                    );
                }
            }
            Some(Err(error)) if warn_at <= Instant::now() => {
                (said, warn_at) = (None, Instant::now() + WARN_EVERY);
                tracing::warn!(
                    "this node does not vote, since it cannot use its signer at {} ({error:#}): check that `tessel \
                     signer serve` runs there, and has admitted this node",
                    line.address
                );
            }
            _ => {}
        }
        drop(line);
        thread::sleep(PULSE_GAP);
    }
}

struct Gate(Arc<SignerLine>, Box<dyn Wire>);

impl Wire for Gate {
    fn send(&mut self, batch: Vec<Datagram>) {
        if self.0.session().is_some() && self.0.answered.lock().elapsed() < QUIET_AFTER {
            self.1.send(batch);
        }
    }
}
