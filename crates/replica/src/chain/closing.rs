//! E3, E4: ending an epoch.
//!
//! The anchor stops at the closing block, and the handover goes to the disk in the same batch. Once that is synced, the
//! trailing blocks and the old certificates leave memory. The root may be epochs behind: final blocks stay in the tree.
//!
//! A header has only the hash of its terms. Unless nothing changes, they come from its body, its registry or a peer, and the
//! block is not taken for final until they have.

use std::ops::Range;
use std::sync::Arc;

use tessel_protocol::{Certificate, Chain, Checkpoint, FinalityProof, Handover, Header, Role, Rules};
use tessel_protocol::{Terms, Time, ValidatorId, Vote};

use super::disk::Synced;
use super::{Block, Blocks, Certificates, Place};
use crate::interface::Fault;

/// How far the epoch's end has come.
#[derive(Default)]
pub(super) enum Ending {
    #[default]
    Open,
    /// Its handover is on its way to the disk. A certificate that followed it there would count as the next epoch's.
    Writing(Chain),
    /// The next one is entered after this pause.
    Synced(Chain, Range<Time>),
    /// A quorum has closed it on terms that these rules would not have.
    Unknown,
}

impl Blocks {
    pub fn is_open(&self) -> bool {
        matches!(self.ending, Ending::Open)
    }

    /// The next epoch, once this one's handover is on its way to the disk.
    pub fn closed_into(&self) -> Option<&Chain> {
        match &self.ending {
            Ending::Writing(next) | Ending::Synced(next, _) => Some(next),
            Ending::Open | Ending::Unknown => None,
        }
    }

    /// E13: what a fork is judged by. A handover that is being written counts, or the next start could undo a halt.
    pub fn furthest(&self, chain: &Chain) -> Chain {
        self.store.furthest(self.closed_into().unwrap_or(chain))
    }

    /// Whether the next finalize certificate may close the epoch.
    pub fn is_about_to_close(&self) -> bool {
        let last = self.certificates.best().justified.as_ref().and_then(|it| self.get(&it.vote.target()));
        self.is_open() && last.is_some_and(|block| block.header.role() != Role::Plain {})
    }

    /// Each peer has one place, so that a liar cannot displace the true terms before their header comes.
    pub fn on_terms(&mut self, from: ValidatorId, terms: Terms) {
        self.offered_terms.insert(from, (terms.hash(), terms));
    }

    pub(super) fn terms_of(&self, chain: &Chain, closing: &Block) -> Option<Terms> {
        let is_named = |terms| closing.header.role() == Role::Closing { terms };
        let offered = || self.offered_terms.values().find(|it| is_named(it.0)).map(|it| it.1.clone());
        // If the store fails here, peers still have the terms, and the failure shows when the block is executed.
        let by_body = || {
            let held = closing.body.as_ref().map(|body| body.bytes().clone());
            let body = held.or_else(|| self.store.body(&closing.checkpoint).ok()?)?;
            chain.terms_by(&tessel_ledger::operations(&body).ok()?).filter(|it| is_named(it.hash()))
        };
        let by_registry =
            || self.registry(Some(&closing.header))?.terms.clone().filter(|it| is_named(it.hash()));
        Some(chain.next_terms())
            .filter(|it| is_named(it.hash()))
            .or_else(offered)
            .or_else(by_registry)
            .or_else(by_body)
    }

    /// The handover that a finalize certificate for this justified block completes, if it closes the epoch or trails, and
    /// the terms are known.
    pub(super) fn handover_by(&self, chain: &Chain, tip: Checkpoint) -> Option<Handover> {
        let ending =
            self.ancestry(tip).take_while(|it| it.place < Place::Final && it.header.role() != Role::Plain {});
        let mut ending = Vec::from_iter(ending);
        let closing = ending.pop()?;
        let (terms, header) = (self.terms_of(chain, closing)?, Header::clone(&closing.header));
        let headers = Vec::from_iter(ending.iter().rev().map(|block| Header::clone(&block.header)));
        let certificate = Certificate::clone(self.certificates.get(&Vote::Finalize { target: tip })?);
        let finality = FinalityProof { header, descendants: headers.into(), certificate };
        Some(Handover { finality, terms })
    }

    /// Anchors the closing block and writes the handover, unless these rules could not have made its terms.
    pub(super) fn close(&mut self, chain: &Chain, handover: Handover) {
        let is_lawful = chain.rules() >= Rules::V6
            || handover.terms == Terms { parameters: handover.terms.parameters, ..chain.next_terms() };
        let Some(next) = chain.after(&handover).ok().filter(|_| is_lawful) else {
            return self.ending = Ending::Unknown;
        };
        self.anchor_up_to(next.origin());
        self.disk.batch_then(Synced::Handover).handover(Arc::new(handover));
        self.ending = Ending::Writing(next);
    }

    /// Where beats become shorter, the origin counts as a later one than its own. The pause lasts until that, or as long by
    /// the timer. Without it, L4's timer would let the first blocks run ahead of every clock by most of an old beat.
    pub(super) fn on_handover_synced(&mut self, now: Time) {
        self.ending = match std::mem::take(&mut self.ending) {
            Ending::Writing(next) => {
                let pause_ms = next.time_of(next.epoch().beat).since(now.max(self.anchor.date(&next).time));
                Ending::Synced(next, now..now + pause_ms)
            }
            other => other,
        };
    }

    /// When the next epoch is due, if only time stands before it.
    pub fn next_epoch_at(&self) -> Option<Time> {
        let Ending::Synced(_, pause) = &self.ending else { return None };
        (!self.is_halted).then_some(pause.end)
    }

    /// The chain in the next epoch, once it is time to [enter](Self::enter_epoch) that.
    pub fn next_epoch(&self, now: Time) -> Result<Option<Chain>, Fault> {
        match &self.ending {
            _ if self.is_halted => Ok(None),
            Ending::Open | Ending::Writing(_) => Ok(None),
            Ending::Synced(next, _) if next.rules() > Rules::NEWEST => Err(Fault::outdated(next)),
            Ending::Synced(next, pause) => Ok((!pause.contains(&now)).then(|| next.clone())),
            Ending::Unknown => Err(Fault::UnknownTerms(self.store.epoch())),
        }
    }

    /// [`Self::regain_epoch`] must follow.
    pub fn enter_epoch(&mut self, chain: &Chain) {
        let left = self.iter().filter(|block| block.place < Place::Final).map(|block| block.checkpoint);
        left.collect::<Vec<_>>().into_iter().for_each(|checkpoint| self.tree.remove(checkpoint));
        self.presumed = None;
        self.offered_terms.clear();
        self.stored.retain(|block| *block <= chain.origin());
        self.kept.retain(|block| *block <= chain.origin());
        (self.store, self.ending) = (self.store.in_epoch(chain.epoch().number), Ending::Open);
        self.certificates = Certificates::none_in(chain, self.store.clone());
    }
}
