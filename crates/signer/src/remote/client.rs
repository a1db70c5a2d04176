//! The node's end.

use std::sync::Arc;

use tessel_protocol::{Chain, Handover, Round};

use super::{Ending, Errand, Order, Served, Session};
use crate::{Answer, Assurance, RecordView, Request, SignerError};

/// The host's link to a [`Service`](super::Service). It keeps up the pulses by itself.
pub trait Line: Send + Sync {
    /// The one that this node has, as far as it knows.
    fn session(&self) -> Option<Session>;
    /// Waits only briefly for the reply. If there is none, the errand may or may not be carried out.
    fn run(&self, errand: Errand) -> Option<Served>;
    /// Ends this session, if it still has it.
    fn quit(&self, session: Session);
}

/// More than a validator repeats in one round.
const MOST_REMEMBERED: usize = 8;

pub(crate) struct Client {
    line: Arc<dyn Line>,
    /// The one that it has taken up.
    session: Option<Session>,
    /// The number of the signer's epoch.
    epoch: u32,
    /// The highest round that it has seen end in this session and epoch, and the certificate until that is sent.
    ended: Round,
    ending: Option<Ending>,
    /// The votes that were granted since the view last changed. In a stall they are repeated, and a round trip for each
    /// would leave a distant node no time to hear its peers.
    granted: Vec<(Request, Answer)>,
}

impl Client {
    pub fn new(line: Arc<dyn Line>) -> Self {
        Self { line, session: None, epoch: 0, ended: Round(0), ending: None, granted: Vec::new() }
    }

    pub fn is_in_session(&self) -> bool {
        self.session.is_some() && self.session == self.line.session()
    }

    pub fn take_up_session(&mut self, chain: &Chain, view: &mut RecordView) -> bool {
        let Some(session) = self.line.session().filter(|&it| Some(it) != self.session) else { return false };
        *self = Self { session: Some(session), ..Self::new(Arc::clone(&self.line)) };
        self.look_or_quit(chain, Order::Look, view)
    }

    /// The node cannot go on without this view, and each session begins by asking for it.
    fn look_or_quit(&mut self, chain: &Chain, order: Order, view: &mut RecordView) -> bool {
        *view = RecordView::default();
        let is_answered = !matches!(self.order(chain, order, view), Err(SignerError::NoAnswer));
        self.session.filter(|_| !is_answered).into_iter().for_each(|session| self.line.quit(session));
        is_answered
    }

    /// A node that catches up sees thousands, so only the highest is sent, with the next errand.
    pub fn see(&mut self, ending: Ending) {
        if ending.round() > self.ended {
            (self.ended, self.ending) = (ending.round(), Some(ending));
        }
    }

    fn run(&self, chain: &Chain, ending: Option<Ending>, order: Order) -> Option<Served> {
        let session = self.session.filter(|_| self.is_in_session())?;
        self.line.run(Errand { session, epoch: chain.epoch().id(), ending, order })
    }

    /// For a signature that neither needs the record nor changes it.
    pub fn consult(&self, chain: &Chain, request: Request) -> Option<Answer> {
        self.run(chain, None, Order::Ask(request))?.answer.ok()
    }

    pub fn order(
        &mut self,
        chain: &Chain,
        order: Order,
        view: &mut RecordView,
    ) -> Result<Answer, SignerError> {
        let (before, granted) = (*view, std::mem::take(&mut self.granted));
        // Within a session, a view can lack only what this node has asked for. The signer refuses whatever that rules out.
        let Some(served) = self.run(chain, self.ending.clone(), order) else {
            *view = if self.is_in_session() { *view } else { RecordView::default() };
            return Err(SignerError::NoAnswer);
        };
        (self.epoch, self.ending) = (served.epoch.number, None);
        *view = match served.epoch == chain.epoch().id() {
            true => served.view,
            false => {
                let is_ahead = self.epoch > chain.epoch().number;
                RecordView { witness: served.view.witness, is_ahead, ..RecordView::default() }
            }
        };
        if *view == before {
            self.granted = granted;
        }
        served.answer.map_err(SignerError::Refused)
    }

    pub fn ask(
        &mut self,
        chain: &Chain,
        request: Request,
        view: &mut RecordView,
    ) -> Result<Answer, SignerError> {
        match request {
            // E5 speaks of one run, and the node's is not the signer's. But a sure record needs no such proof.
            Request::Cross(_) if view.marks.is_some() && view.assurance == Assurance::Sure => {
                Ok(Answer::Done)
            }
            _ if request.rests_on_the_nodes_run() => Err(SignerError::NoAnswer),
            Request::SignVote(_)
            | Request::SignKeep(_)
            | Request::SignSkip(_)
            | Request::SignEntry(_)
            | Request::NoteSkip(_) => self.ask_once(chain, request, view),
            _ => self.order(chain, Order::Ask(request), view),
        }
    }

    fn ask_once(
        &mut self,
        chain: &Chain,
        request: Request,
        view: &mut RecordView,
    ) -> Result<Answer, SignerError> {
        if let Some((_, answer)) =
            self.granted.iter().find(|it| it.0 == request).filter(|_| self.is_in_session())
        {
            return Ok(answer.clone());
        }
        let answer = self.order(chain, Order::Ask(request), view)?;
        self.granted.insert(0, (request, answer.clone()));
        self.granted.truncate(MOST_REMEMBERED);
        Ok(answer)
    }

    /// If this fails, the view shows no record.
    pub fn enter(
        &mut self,
        chain: &Chain,
        is_witnessed: bool,
        handover: impl Fn(u32) -> Option<Arc<Handover>>,
        view: &mut RecordView,
    ) {
        (self.ended, self.ending, self.granted) = (Round(0), None, Vec::new());
        for closed in self.epoch..chain.epoch().number {
            let Some(handover) = handover(closed) else { break };
            self.look_or_quit(chain, Order::Follow(Handover::clone(&handover).into()), view);
        }
        self.look_or_quit(chain, if is_witnessed { Order::Carry } else { Order::Look }, view);
    }
}
