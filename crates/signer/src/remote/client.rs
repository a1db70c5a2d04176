//! The node's end.

use std::sync::Arc;

use tessel_protocol::{Chain, Handover, Round};

use super::{Ending, Errand, Order, Served, Session};
use crate::{Answer, Assurance, RecordView, Request, SignerError};

/// The host's link to a [`Service`](super::Service). It keeps up the pulses by itself.
pub trait Line: Send + Sync {
    /// The one that this node has, as far as it knows.
    fn session(&self) -> Option<Session>;
    /// Waits for the reply, for a bounded time. If there is none, the errand's session is over for good: nothing is sent again.
    fn run(&self, errand: Errand) -> Option<Served>;
    /// Whether this run of the signer began before the node drew its first challenge.
    fn predates_node(&self) -> bool;
}

pub(crate) struct Client {
    line: Arc<dyn Line>,
    /// The one that it has taken up.
    session: Option<Session>,
    /// The number of the signer's epoch.
    epoch: u32,
    /// The highest round that it has seen end in this session and epoch, and the certificate until that is sent.
    ended: Round,
    ending: Option<Ending>,
    /// The last request that changed nothing, while the view has stayed the same.
    idle: Option<Request>,
}

impl Client {
    pub fn new(line: Arc<dyn Line>) -> Self {
        Self { line, session: None, epoch: 0, ended: Round(0), ending: None, idle: None }
    }

    pub fn is_in_session(&self) -> bool {
        self.session.is_some() && self.session == self.line.session()
    }

    pub fn take_up_session(&mut self) -> bool {
        let Some(session) = self.line.session().filter(|&it| Some(it) != self.session) else { return false };
        *self = Self { session: Some(session), ..Self::new(Arc::clone(&self.line)) };
        true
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
        let (ending, before) = (self.ending.take(), *view);
        *view = RecordView::default();
        let served = self.run(chain, ending, order).ok_or(SignerError::NoAnswer)?;
        self.epoch = served.epoch.number;
        *view = match served.epoch == chain.epoch().id() {
            true => served.view,
            false => {
                let is_ahead = self.epoch > chain.epoch().number;
                RecordView { witness: served.view.witness, is_ahead, ..RecordView::default() }
            }
        };
        self.idle.take_if(|_| *view != before);
        served.answer.map_err(SignerError::Refused)
    }

    /// The replica repeats some requests at every step. They cost a round trip only if they can have an effect.
    pub fn ask(
        &mut self,
        chain: &Chain,
        request: Request,
        view: &mut RecordView,
    ) -> Result<Answer, SignerError> {
        if !self.is_in_session() || self.idle == Some(request) {
            return Err(SignerError::NoAnswer);
        }
        let (is_repeated, may_help) = match request {
            // A challenge shows that a block is newer than the node's start, and what counts is the signer's.
            Request::NoteWitness(_) | Request::StandBy(_) => {
                (true, view.witness.is_none() && self.line.predates_node())
            }
            Request::Cross(_) => (false, view.marks.is_some() && view.assurance == Assurance::Sure),
            Request::NoteHeld(_) => (true, view.mirrored.is_some()),
            _ => (false, true),
        };
        if !may_help {
            return Err(SignerError::NoAnswer);
        }
        let before = *view;
        let answer = self.order(chain, Order::Ask(request), view);
        if is_repeated && *view == before {
            self.idle = Some(request);
        }
        answer
    }

    /// If this fails, the view shows no record.
    pub fn enter(
        &mut self,
        chain: &Chain,
        is_witnessed: bool,
        handover: impl Fn(u32) -> Option<Arc<Handover>>,
        view: &mut RecordView,
    ) {
        (self.ended, self.ending) = (Round(0), None);
        while self.epoch < chain.epoch().number
            && let Some(handover) = handover(self.epoch)
            && self.order(chain, Order::Follow(Handover::clone(&handover).into()), view).is_ok()
        {}
        _ = self.order(chain, if is_witnessed { Order::Carry } else { Order::Look }, view);
    }
}
