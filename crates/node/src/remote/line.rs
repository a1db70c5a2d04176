//! A node's connection to its signer. One thread has it: that dials, sends the pulses, and carries the core thread's errands.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tessel_client::{SignerState, SignerStatus};
use tessel_network::directory::Takeover;
use tessel_network::transport::{Datagram, Wire};
use tessel_protocol::{Chain, Handover, ValidatorId};
use tessel_signer::remote::{Call, Errand, Line, Notice, PULSE_GAP, Proof, Reply, Served, Session};

use super::reporting::Reporter;
use super::{Connection, NodeKey, Response};
use crate::checkup::Timing;
use crate::handle::Handle;

/// The core thread waits for this long beyond a pulse in front and twice an errand's usual time. It then goes on without that
/// signature, and waits for no other until the signer has answered.
const PATIENCE: Duration = Duration::from_millis(100);
const LONGEST_USUAL: Duration = Duration::from_millis(400);
/// Errands that follow each other put off a pulse for at most so many round trips.
const TRIPS_BETWEEN_PULSES: u32 = 4;
/// The most handovers that are sent before a reply is read. The replies must fit in the socket's buffer.
const HANDOVERS_AT_ONCE: usize = 256;
/// By then, and a round trip, the signer has given a waiting node the session. Were this one still heard, peers of an earlier release would refuse to move.
const QUIET_AFTER: Duration = Duration::from_millis(800);
const REDIAL_GAP: Duration = Duration::from_millis(100);
const WARN_EVERY: Duration = Duration::from_secs(60);

/// How often it looks whether peers have followed.
const LOOK_GAP: Duration = Duration::from_millis(2);

/// The node's way to its peers, once they know its key.
pub(crate) trait Herald: Send + Sync {
    fn announce(&self, takeover: Takeover);
    fn is_followed(&self) -> bool;
    fn is_unheard(&self) -> bool;
}

enum Task {
    Run(Box<Errand>, SyncSender<Served>),
    Prove(Box<Proof>),
    Stop,
}

struct State {
    /// The last on the present connection.
    notice: Option<Notice>,
    /// The last session for which peers have come here. Until then the replica goes on following.
    followed: Option<Session>,
    answered: Instant,
    /// A moving mean of the errands' times.
    usual: Duration,
    /// The times of the last two pulses.
    pulses: [Option<Duration>; 2],
    /// Whether an errand that the core thread has given up on is still under way.
    is_overdue: bool,
    /// The last session that the node has quit.
    quit: Option<Session>,
    /// When it was last given one.
    granted_at: Instant,
    /// The signer's count of votes on the present connection, and when that was last seen to rise.
    votes: Option<(u64, Option<Instant>)>,
}

impl State {
    /// The shorter of two, so that one stall does not pass for distance. A standby knows it too, before any errand.
    fn round_trip(&self) -> Duration {
        self.pulses.into_iter().flatten().min().unwrap_or_default()
    }

    fn patience(&self) -> Duration {
        PATIENCE + self.round_trip() + 2 * self.usual.max(self.round_trip())
    }
}

pub struct SignerLine {
    address: String,
    key: NodeKey,
    state: Mutex<State>,
    herald: OnceLock<Weak<dyn Herald>>,
    tasks: Sender<Task>,
    /// Until the thread has it.
    queue: Mutex<Option<Receiver<Task>>>,
}

/// Dropping it closes the connection, and so hands the seat to a standby.
pub(crate) struct Attending(Sender<Task>);

impl Drop for Attending {
    fn drop(&mut self) {
        _ = self.0.send(Task::Stop);
    }
}

impl SignerLine {
    pub(crate) fn new(address: &str, key: NodeKey) -> Arc<Self> {
        let (answered, usual) = (Instant::now(), Duration::ZERO);
        let state = Mutex::new(State {
            notice: None,
            followed: None,
            answered,
            usual,
            pulses: [None; 2],
            is_overdue: false,
            quit: None,
            granted_at: answered,
            votes: None,
        });
        let ((tasks, queue), herald) = (mpsc::channel(), OnceLock::new());
        Arc::new(Self { address: address.into(), key, state, herald, tasks, queue: Some(queue).into() })
    }

    /// Begins to ask for sessions. It calls `wake` when one begins or ends, and counts each errand as one of the `syncs`.
    pub(crate) fn attend(
        self: &Arc<Self>,
        node: Handle,
        syncs: Arc<Timing>,
        wake: impl Fn() + Send + 'static,
    ) -> Result<Attending> {
        let queue = self.queue.lock().take().context("the line is in use")?;
        let mut caller = Caller {
            line: Arc::clone(self),
            reporter: Reporter::new(node.clone()),
            node,
            syncs,
            connection: None,
            takeover: None,
            was_active: false,
        };
        thread::Builder::new().name("signer".into()).spawn(move || caller.keep_up(&queue, wake))?;
        Ok(Attending(self.tasks.clone()))
    }

    /// Peers keep a seat at any address that answers for it. So a node with no session sends them nothing.
    pub(crate) fn gate(self: Arc<Self>, wire: Box<dyn Wire>) -> Box<dyn Wire> {
        Box::new(Gate(self, wire))
    }

    pub(super) fn destination(&self) -> (String, NodeKey) {
        (self.address.clone(), self.key.clone())
    }

    pub(crate) fn notice(&self) -> Option<Notice> {
        self.state.lock().notice
    }

    pub(crate) fn announce_by(&self, herald: Weak<dyn Herald>) {
        _ = self.herald.set(herald);
    }

    pub(super) fn prove(&self, proof: Proof) {
        _ = self.tasks.send(Task::Prove(proof.into()));
    }

    pub(crate) fn status(&self) -> SignerStatus {
        let (state, standbys) = match self.notice().filter(|_| self.is_answered()) {
            Some(Notice { session: Some(_), standbys, .. }) => (SignerState::Active, standbys),
            Some(Notice { standbys, .. }) => (SignerState::Standby, standbys),
            None => (SignerState::Unreachable, 0),
        };
        SignerStatus { state, standbys }
    }

    /// Whether the signer says that its record covers all that the key has signed.
    pub(crate) fn is_sure(&self) -> bool {
        self.notice().is_some_and(|it| it.challenge.is_none())
    }

    /// The key's number, whichever node acts for it.
    pub(crate) fn seat(&self, chain: &Chain) -> Option<ValidatorId> {
        chain.members().number_of(&self.key.vote_key)
    }

    /// Whether the signer has been seen to sign a vote so lately, for any node. One of release 0.4.0 does not say.
    pub(crate) fn has_voted_within(&self, time: Duration) -> Option<bool> {
        self.state.lock().votes.map(|(_, at)| at.is_some_and(|at| at.elapsed() <= time))
    }

    pub(crate) fn active_for(&self) -> Duration {
        self.state.lock().granted_at.elapsed()
    }

    fn granted(&self) -> Option<Session> {
        let state = self.state.lock();
        state.notice?.session.filter(|&it| Some(it) != state.quit)
    }

    fn herald(&self) -> Option<Arc<dyn Herald>> {
        self.herald.get()?.upgrade()
    }

    fn is_answered(&self) -> bool {
        let state = self.state.lock();
        state.answered.elapsed() < QUIET_AFTER + state.round_trip()
    }
}

impl Line for SignerLine {
    fn session(&self) -> Option<Session> {
        self.granted().filter(|&it| Some(it) == self.state.lock().followed)
    }

    fn run(&self, errand: Errand) -> Option<Served> {
        let patience = Some(self.state.lock()).filter(|it| !it.is_overdue).map(|it| it.patience())?;
        let (reply, replied) = mpsc::sync_channel(1);
        self.tasks.send(Task::Run(errand.into(), reply)).ok()?;
        replied.recv_timeout(patience).ok().or_else(|| {
            // The thread replies under this lock, so it cannot do so between the look and the note.
            let (mut state, last_look) = (self.state.lock(), replied.try_recv());
            state.is_overdue = matches!(last_look, Err(mpsc::TryRecvError::Empty));
            last_look.ok()
        })
    }

    fn quit(&self, session: Session) {
        self.state.lock().quit = Some(session);
    }
}

struct Caller {
    line: Arc<SignerLine>,
    node: Handle,
    reporter: Reporter,
    syncs: Arc<Timing>,
    connection: Option<Connection>,
    /// Until peers have been told.
    takeover: Option<Takeover>,
    was_active: bool,
}

impl Caller {
    fn keep_up(&mut self, queue: &Receiver<Task>, wake: impl Fn()) {
        let (mut pulse_at, mut warn_at, mut said, mut woken) = (Instant::now(), Instant::now(), None, None);
        let mut pulse_by = pulse_at;
        loop {
            // The pulse comes first, or errands that keep coming would hide from the signer that this node is ailing.
            let is_announcing = self.line.granted() != self.line.session();
            let pause = pulse_at.checked_duration_since(Instant::now());
            let pause = pause.map(|it| if is_announcing { it.min(LOOK_GAP) } else { it });
            let done = match pause.map_or(Err(RecvTimeoutError::Timeout), |it| queue.recv_timeout(it)) {
                Ok(Task::Run(errand, reply)) => {
                    let done = self.run(errand, reply);
                    // The next errand often follows at once, and a pulse in between would double its time.
                    pulse_at = pulse_at.max(pulse_by.min(Instant::now() + PULSE_GAP));
                    done
                }
                Ok(Task::Prove(proof)) => self.call(&Call::Prove(proof)).map(drop),
                Ok(Task::Stop) | Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) if Instant::now() < pulse_at => Ok(()),
                Err(RecvTimeoutError::Timeout) => {
                    let done = self.pulse();
                    pulse_at = Instant::now() + if done.is_ok() { PULSE_GAP } else { REDIAL_GAP };
                    pulse_by = pulse_at + TRIPS_BETWEEN_PULSES * self.line.state.lock().round_trip();
                    done
                }
            };
            self.announce();
            let (session, is_active) = (self.line.session(), self.line.granted().is_some());
            if std::mem::replace(&mut woken, session) != session {
                wake();
            }
            match done {
                Ok(()) if self.connection.is_some() && said.replace(is_active) != Some(is_active) => {
                    let part = if is_active { "active" } else { "a standby" };
                    tracing::info!("the signer has made this node {part}");
                    warn_at = Instant::now();
                }
                Err(error) if warn_at <= Instant::now() => {
                    (said, warn_at) = (None, Instant::now() + WARN_EVERY);
                    tracing::warn!(
                        "this node does not vote, since it cannot use its signer at {} ({error:#}): check that `tessel \
                         signer serve` runs there, and has admitted this node",
                        self.line.address
                    );
                }
                _ => {}
            }
        }
    }

    fn announce(&mut self) {
        let Some(granted) = self.line.granted() else { return };
        let herald = self.line.herald();
        herald.iter().for_each(|herald| self.takeover.take().into_iter().for_each(|it| herald.announce(it)));
        let may_begin = self.line.session().is_none() && !self.reporter.is_about_to_halt();
        if may_begin && herald.is_none_or(|it| it.is_followed()) {
            self.line.state.lock().followed = Some(granted);
        }
    }

    fn run(&mut self, errand: Box<Errand>, reply: SyncSender<Served>) -> Result<()> {
        let began = Instant::now();
        let replied = self.call(&Call::Errand(errand));
        replied.iter().for_each(|_| self.syncs.add(began.elapsed()));
        let mut state = self.line.state.lock();
        (state.usual, state.is_overdue) = ((7 * state.usual + began.elapsed().min(LONGEST_USUAL)) / 8, false);
        if let Ok(Reply::Served(served)) = &replied {
            _ = reply.try_send(Served::clone(served));
        }
        drop(reply);
        replied.map(drop)
    }

    fn pulse(&mut self) -> Result<()> {
        if self.line.granted() != self.line.notice().and_then(|it| it.session) {
            self.hang_up();
        }
        let mut link = self.connection.take().map_or_else(|| self.line.key.dial(&self.line.address), Ok)?;
        let (takes_reports, was_active) = (link.takes_reports()?, self.was_active);
        self.connection = Some(link);
        let is_unheard = was_active && self.line.herald().is_some_and(|it| it.is_unheard());
        let report = self.reporter.report(is_unheard, was_active);
        let epoch = report.pulse.epoch;
        let call = if takes_reports {
            Call::Report(report.into())
        } else {
            Call::Pulse(self.reporter.shorten(&report))
        };
        let began = Instant::now();
        let (mut reply, mut shown, mut at_once) = (self.call(&call)?, None, 1);
        let mut state = self.line.state.lock();
        state.pulses = [Some(began.elapsed()), state.pulses[0]];
        drop(state);
        while let Some(Notice { session: None, epoch: closed, .. }) = reply.notice()
            && closed < epoch
            && shown.replace(closed) != Some(closed)
        {
            let page = self.node.store().handovers(closed).take(at_once.min((epoch - closed) as usize));
            let page = Vec::from_iter(page.map(|it| Call::Follow(Handover::clone(&it).into())));
            page.iter().try_for_each(|call| self.send(call))?;
            reply = page.iter().try_fold(reply, |_, _| self.receive())?;
            // It takes none while another node has the session, so many are sent only once it has taken one.
            at_once = HANDOVERS_AT_ONCE;
        }
        // A signer that was behind has yet to offer the session to anyone.
        self.was_active = self.line.granted().is_some() || (was_active && shown.is_some());
        Ok(())
    }

    /// Any failure closes the connection, so that no reply is ever taken for another call's.
    fn call(&mut self, call: &Call) -> Result<Reply> {
        self.send(call).and_then(|()| self.receive())
    }

    fn link(&mut self) -> Result<&mut Connection> {
        self.connection.as_mut().context("the connection has closed")
    }

    fn send(&mut self, call: &Call) -> Result<()> {
        self.link()?.send(call).inspect_err(|_| self.hang_up())
    }

    fn receive(&mut self) -> Result<Reply> {
        let response = self.link()?.receive();
        let Response { reply, takeover } = response.inspect_err(|_| self.hang_up())?;
        if let Reply::Briefing(briefing) = &reply {
            self.reporter.on_briefing(briefing);
        }
        let (mut state, now) = (self.line.state.lock(), Instant::now());
        (state.answered, self.takeover) = (now, takeover.or(self.takeover));
        state.notice = reply.notice().or(state.notice);
        takeover.iter().for_each(|_| state.granted_at = now);
        if let Reply::Briefing(briefing) = &reply {
            let rose_at =
                state.votes.and_then(|(votes, at)| if briefing.votes > votes { Some(now) } else { at });
            state.votes = Some((briefing.votes, rose_at));
        }
        Ok(reply)
    }

    fn hang_up(&mut self) {
        let mut state = self.line.state.lock();
        (self.connection, state.notice, state.votes) = (None, None, None);
    }
}

struct Gate(Arc<SignerLine>, Box<dyn Wire>);

impl Wire for Gate {
    fn send(&mut self, batch: Vec<Datagram>) {
        if self.0.granted().is_some() && self.0.is_answered() {
            self.1.send(batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture;
    use tessel_signer::remote::Order;

    use super::*;

    /// Nothing takes the tasks here, as when the thread waits for a signer that hangs.
    #[test]
    fn only_the_first_errand_waits_for_a_signer_that_hangs() {
        let chain = fixture::chain(4);
        let line = SignerLine::new("", NodeKey::sample(&chain));
        let errand =
            Errand { session: Session::MIN, epoch: chain.epoch().id(), ending: None, order: Order::Look };
        (0..100).for_each(|_| assert_eq!(line.run(errand.clone()), None));
        assert_eq!(line.queue.lock().take().unwrap().try_iter().count(), 1);
    }
}
