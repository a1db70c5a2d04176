//! Peers that are in another epoch.
//!
//! Invariant: no other part sees a message of any epoch but the present one, so no honest signature is taken for a lie.
//! A signature is checked only in the epoch that its message names, and compared only with those of that epoch.
//!
//! | The peer's epoch is | This node |
//! |---|---|
//! | Earlier | Shows it the certificates that closed that one, and serves it from the store (E7). `closed` compares what it has sent |
//! | The next | Keeps its message until the handover is synced, and polls it |
//! | Later | Polls it. If it shows a fork and gives no headers, `pursuit` follows its handovers |
//! | A rival, with another origin | Polls it in the epoch before. It does the same, until they reach the last that they share |

mod closed;
mod early;
mod inherited;
mod lookout;
mod pursuit;

use std::collections::BTreeSet;
use std::sync::Arc;

use tessel_consensus::Signal;
use tessel_protocol::{Chain, Evidence, Time, ValidatorId};
use tessel_store::Store;

use self::closed::Closed;
use self::early::Early;
use self::inherited::Inherited;
pub use self::inherited::request_for_justification;
pub use self::lookout::Lookout;
use self::pursuit::Pursuit;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Fault, Recipients, Step};
use crate::message::{Message, Piece, Request};
use crate::notice::Notice;
use crate::peers::Answer;
use crate::tag::When;
use crate::work::of_tip;

/// About so many members call each key that has left, in each half of a slot.
const CALLERS_OF_A_LEAVER: usize = 6;

#[derive(Default)]
pub struct Epochs {
    pub closed: Closed,
    early: Early,
    inherited: Inherited,
    pursuit: Pursuit,
    /// The peers that were polled in this slot, each with the closed epoch that it was about.
    polled: BTreeSet<(ValidatorId, u32)>,
    /// Whether a peer that is ahead has brought a poll forward in this slot.
    has_hurried: bool,
    /// The members that have spoken from beyond the next epoch.
    far_ahead: BTreeSet<ValidatorId>,
    /// When it last called those who have left.
    called_at: Time,
}

/// A validator hears a key that has left only in an epoch in which that had its seat, so that it can learn of the handover,
/// and in a rival one. A fork proves itself, so that is heard in any epoch in which it can be checked.
fn is_heard(cx: &Context, from: ValidatorId, when: &When, message: &Message) -> bool {
    let is_fork = |chain: &Chain| matches!(message.bare(), Message::Offence(it) if it.is_fork(chain));
    let hears_leaver = || match when {
        When::Present => is_fork(&cx.chain),
        When::Earlier(then) => then.members().contains(from) || is_fork(then),
        when => matches!(when, When::Rival(_)),
    };
    cx.peers.me().is_none() || cx.chain.members().contains(from) || hears_leaver()
}

/// A key that has left may have the last copy. Only what was asked of it is read, and each body is checked against its header.
fn is_of_old_bodies(message: &Message) -> bool {
    matches!(message, Message::Pieces(pieces) if matches!(pieces[..], [Piece::Holding(_) | Piece::Record(_)]))
}

/// Two branches may each have ejected the other's honest validators, who would then never meet and find the fork.
/// A leaver that comes back from an old image must also hear of its successors (L12). It is asked twice, in case one is lost.
fn look_in_on_leavers(cx: &mut Context) {
    let (peers, members) = (cx.chain.peers().numbers(), cx.chain.members());
    let leavers = Vec::from_iter(peers.iter().copied().filter(|&peer| !members.contains(peer)));
    if cx.peers.me().is_some() && !leavers.is_empty() {
        let count = (CALLERS_OF_A_LEAVER * leavers.len()).div_ceil(cx.chain.size()).min(leavers.len());
        let first = cx.random_below(leavers.len());
        for &leaver in leavers.iter().cycle().skip(first).take(count) {
            (0..2).for_each(|_| cx.ask(leaver, Request::Status { nonce: 0 }));
        }
    }
}

/// Asks for what follows the last block that a closed epoch finalized here. If the peer is on another branch of it,
/// its answer has either a link that passes that block, or the certificates of an earlier one that a link here passes.
fn poll_after_closing(store: &Store, closed: &Chain) -> Option<Message> {
    let after = store.handover(closed.epoch().number)?.finality.last().round;
    Some(Message::Ask(Request::Poll { after, bodies_after: None }))
}

impl Epochs {
    /// Returns the message without its tag, if it is for the other parts.
    pub fn sort(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        message: Arc<Message>,
    ) -> Result<Option<Arc<Message>>, Fault> {
        let when = if message.is_of_an_epoch() { When::of(&cx.chain, message.tag()) } else { When::Present };
        if !is_heard(cx, from, &when, &message) && !is_of_old_bodies(&message) {
            return Ok(None);
        }
        if let Message::Pieces(pieces) = &*message
            && let [Piece::Handover { closed, handover }] = &pieces[..]
        {
            self.pursuit.on_handover(cx, from, *closed, handover.as_deref());
            return Ok(None);
        }
        if matches!(when, When::Present) && !self.closed.has_forked(cx) {
            if message.tag().is_some() {
                self.closed.on_present(cx, from);
            }
            return Ok(Some(message.into_bare()));
        }
        self.closed.warn(cx, blocks, from, message.bare());
        if matches!(*message, Message::Ask(Request::Handover { .. })) {
            return Ok(Some(message));
        }
        match when {
            When::Present => {}
            When::Earlier(chain) => self.on_earlier(cx, blocks, from, &chain, message.bare())?,
            When::Later(number) => {
                if let Message::Offence(offence) = message.bare() {
                    self.pursuit.on_offence(cx, blocks, from, number, offence);
                }
                let is_news = !std::mem::replace(&mut self.has_hurried, true);
                cx.notify(Notice::Holder { peer: from, is_news });
                if number == cx.chain.epoch().number + 1 {
                    self.early.keep(cx, from, message);
                } else if cx.peers.me().is_some() {
                    self.far_ahead.insert(from);
                }
            }
            When::Rival(number) => {
                let before = number.checked_sub(1).and_then(|before| cx.chain.in_epoch(before));
                before.iter().for_each(|before| self.poll(cx, blocks, from, before));
            }
        }
        Ok(None)
    }

    fn on_earlier(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        chain: &Chain,
        message: &Message,
    ) -> Step {
        let epoch = chain.epoch().number;
        self.closed.compare(cx, blocks, from, chain, message)?;
        self.inherited.on_message(cx, from, chain, message);
        match message {
            Message::Ask(request @ (Request::Poll { .. } | Request::Pieces { .. })) => {
                cx.notify(Notice::Asked { from, epoch, request: request.clone() })
            }
            // It says where the peer is, which may be on another branch.
            Message::Status(_) => self.poll(cx, blocks, from, chain),
            // These may be answers of a peer that has moved on too, and two such must not go on answering each other.
            Message::Signal { signal: Signal::Certified, .. } | Message::Pieces(_) | Message::Offence(_) => {}
            Message::Shard(_) => {}
            _ if cx.peers.may_answer(from, Answer::Certificates) => {
                let best = Some(of_tip(&blocks.store().in_epoch(epoch))?.into());
                let handover = Message::Signal { signal: Signal::Certified, best };
                cx.send_in(chain.epoch().id(), Recipients::One(from), handover);
            }
            _ => {}
        }
        Ok(())
    }

    fn poll(&mut self, cx: &mut Context, blocks: &Blocks, peer: ValidatorId, chain: &Chain) {
        let epoch = chain.epoch().id();
        if let Some(poll) = poll_after_closing(blocks.store(), chain)
            && !blocks.is_halted()
            && self.polled.insert((peer, epoch.number))
        {
            cx.send_in(epoch, Recipients::One(peer), poll);
        }
    }

    /// Whether an honest peer has seen the whole of the next epoch pass.
    pub fn is_outrun(&self, cx: &Context) -> bool {
        3 * self.far_ahead.len() >= cx.chain.size()
    }

    /// A slot has begun.
    pub fn enter(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        self.polled.clear();
        self.has_hurried = false;
        self.early.age();
        self.closed.enter(cx, blocks);
        self.pursuit.enter(cx, blocks);
        self.inherited.ask(cx, blocks)
    }

    /// A starter listens for one slot, and that must hold a call wherever it begins.
    pub fn review(&mut self, cx: &mut Context) {
        if cx.now.0.abs_diff(self.called_at.0) >= cx.chain.slot_ms() / 2 {
            self.called_at = cx.now;
            look_in_on_leavers(cx);
        }
    }

    /// An epoch has closed with this evidence. Returns the messages that came before the next began.
    pub fn close(&mut self, evidence: Arc<Evidence>) -> Vec<(ValidatorId, Arc<Message>)> {
        self.closed.keep(evidence);
        self.has_hurried = false;
        self.far_ahead.clear();
        self.early.take()
    }
}
