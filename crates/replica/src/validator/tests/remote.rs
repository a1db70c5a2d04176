//! A validator whose signer is elsewhere, and may serve another node at any moment.

use std::sync::Mutex;

use tessel_protocol::Hash;
use tessel_signer::Signatory;
use tessel_signer::remote::{Call, Errand, Line, Pulse, Reply, Served, Service, Session};

use super::*;

/// Like a node that was frozen, it learns that its session is over only when it makes a call.
struct Direct {
    service: Mutex<Service>,
    session: Mutex<Option<Session>>,
    is_late: Mutex<bool>,
}

impl Direct {
    fn seize(&self, node: u64) -> Option<Session> {
        (0..100).find_map(|_| {
            match self.service.lock().unwrap().handle(node, Call::Pulse(Pulse::default())) {
                Ok(Reply::Notice(notice)) => notice.session,
                _ => None,
            }
        })
    }
}

impl Line for Direct {
    fn session(&self) -> Option<Session> {
        *self.session.lock().unwrap()
    }

    fn run(&self, errand: Errand) -> Option<Served> {
        let reply = self.service.lock().unwrap().handle(0, Call::Errand(errand.into())).unwrap();
        let Reply::Served(served) = reply else {
            *self.session.lock().unwrap() = None;
            return None;
        };
        Some(*served).filter(|_| !*self.is_late.lock().unwrap())
    }

    fn quit(&self, _: Session) {
        *self.session.lock().unwrap() = None;
    }
}

fn active_node() -> (Starter, Arc<Direct>) {
    let mut node = Starter::new(Some(Marks::default()));
    let chain = Arc::clone(&node.bench.cx.chain);
    let mut signer =
        Signer::open(Arc::clone(&chain), ME, Box::new(Credulous), Box::<MemoryMedium>::default()).unwrap();
    signer.found().unwrap();
    let key = signer.vote_key();
    let line = Arc::new(Direct {
        service: Service::new(signer, || Hash::ZERO, |_, _, _, _| false).into(),
        session: None.into(),
        is_late: false.into(),
    });
    let mut signer = Signatory::remote(chain, key, line.clone());
    assert!(!signer.take_up_session() && signer.seat().is_none());
    *line.session.lock().unwrap() = line.seize(0);
    assert!(signer.seat().is_none(), "the session counts only once it is taken up");
    assert!(signer.take_up_session() && signer.seat() == Some(ME));
    node.validator = Validator::start(&mut node.bench.cx, &node.bench.blocks, signer).unwrap();
    node.advance();
    (node, line)
}

#[test]
fn a_node_that_has_been_replaced_answers_no_starter_for_the_seat() {
    let (mut node, line) = active_node();
    assert_eq!(node.validator.answer(&node.bench.cx, ValidatorId(1), 7), Standing::Stalled(Round(START)));
    line.seize(1);
    assert_eq!(node.validator.answer(&node.bench.cx, ValidatorId(1), 8), Standing::NoRecord);
    assert_eq!(node.validator.signer.seat(), None);
}

#[test]
fn a_late_reply_costs_only_that_signature_unless_the_node_is_entering_an_epoch() {
    let (mut node, line) = active_node();
    let (signer, vote) = (&mut node.validator.signer, fixture::finalize(START, 0));
    *line.is_late.lock().unwrap() = true;
    assert!(signer.sign_vote(vote).is_err() && signer.seat() == Some(ME) && signer.marks().is_some());
    *line.is_late.lock().unwrap() = false;
    assert!(signer.sign_vote(vote).is_ok());
    *line.is_late.lock().unwrap() = true;
    signer.enter(Arc::clone(&node.bench.cx.chain), true, |_| None).unwrap();
    assert_eq!((signer.seat(), signer.marks()), (None, None));
}

#[test]
fn the_other_nodes_vote_is_not_taken_for_a_second_copy_of_the_key() {
    let (mut node, line) = active_node();
    line.seize(1);
    let Bench { cx, .. } = &mut node.bench;
    cx.challenge_met_in = Some(Round(0));
    let theirs = fixture::quorum(&cx.chain, fixture::finalize(START + 1, 0));
    assert!(node.validator.signer.denies(&theirs.vote));
    let best = Some(Arc::new(crate::message::Best { finalized: Some(theirs), ..Default::default() }));
    node.validator
        .compare_with_record(cx, ValidatorId(1), &Message::Signal { signal: Signal::Certified, best })
        .unwrap();
    node.route();
    assert!(!node.signed_elsewhere && line.service.lock().unwrap().signer().marks().is_some());
}
