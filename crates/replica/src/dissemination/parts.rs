//! Bodies that travel in parts, most of them before their header.
//!
//! Only the leader's own word names a part, so no peer can mislead a validator about an honest leader's. A leader that
//! lies gains nothing over one that withholds: its body is not whole, and is fetched if it is certified.

use std::collections::BTreeMap;

use bytes::Bytes;
use tessel_network::shards::{self, Body, Haste, Shard};
use tessel_protocol::{BodyRef, Chain, Header, Round, ValidatorId};

use super::gathering::most_relayed_bytes;
use super::repairing::HEADER_INTERVAL;
use super::{Dissemination, NEAR_ROUNDS, Outlook};
use crate::context::Context;
use crate::message::{Ahead, Message, Outline, Recipients};
use crate::notice::Notice;
use crate::work::{Prefix, Task};

/// L3: how long a leader waits after a skip.
const SKIP_WAIT_HOPS: u32 = 2;

/// One round's body.
pub(super) struct Parted {
    leader: ValidatorId,
    named: Ahead,
    here: BTreeMap<BodyRef, Body>,
    stage: Stage,
}

enum Stage {
    /// More may be named.
    Drafted,
    /// The body is this front and the parts.
    Cut { front: Bytes },
    /// A worker has them, and they take so many bytes.
    Joining(usize),
    /// The worker is done, or the leader has cut another body.
    Over,
}

impl Parted {
    fn new(leader: ValidatorId, named: Ahead) -> Self {
        Self { leader, named, here: BTreeMap::new(), stage: Stage::Drafted }
    }

    fn of(&Header { round, proposer, parent, beat, .. }: &Header, parts: Vec<BodyRef>) -> Self {
        Self::new(proposer, Ahead { round, parent, beat, parts })
    }

    pub fn own(header: &Header, Outline { front, parts }: Outline) -> Self {
        Self { stage: Stage::Cut { front }, ..Self::of(header, parts) }
    }

    fn awaited(&self) -> Option<ValidatorId> {
        matches!(self.stage, Stage::Drafted).then_some(self.leader)
    }

    pub fn outline(&self) -> Option<Outline> {
        let Stage::Cut { front } = &self.stage else { return None };
        Some(Outline { front: front.clone(), parts: self.named.parts.clone() })
    }

    pub fn on_body(&mut self, cx: &mut Context, body: &Body) {
        if matches!(self.stage, Stage::Joining(bytes) if bytes == body.name().size()) {
            self.stage = Stage::Over;
        } else if self.named.parts.contains(&body.name())
            && self.here.insert(body.name(), body.clone()).is_none()
        {
            self.pass_on(cx);
        }
    }

    fn pass_on(&mut self, cx: &mut Context) {
        let Ahead { round, parent, beat, parts: ref names } = self.named;
        let parts = Vec::from_iter(names.iter().map_while(|name| self.here.get(name).cloned()));
        if !parts.is_empty() {
            cx.notify(Notice::Prefix(Prefix { round, parent, beat, parts: parts.clone() }));
        }
        if let Stage::Cut { front } = &self.stage
            && parts.len() == names.len()
        {
            cx.work(Task::Join { round, front: front.clone(), parts });
            self.stage = Stage::Joining(front.len() + size_of(names).unwrap_or(0));
        }
    }
}

/// `None` if one is empty.
fn size_of(parts: &[BodyRef]) -> Option<usize> {
    parts.iter().map(|part| Some(part.size()).filter(|&size| size > 0)).sum()
}

impl Dissemination {
    /// The leader that has named parts of this round, unless it has said what became of them.
    pub(super) fn awaited_leader(&self, round: Round) -> Option<ValidatorId> {
        self.parted.get(&round)?.awaited()
    }

    /// The rounds whose parts wait only for this validator's own workers.
    pub fn joining(&self, chain: &Chain) -> Vec<Round> {
        let is_gathered =
            |round, part| self.assembler.held(round, part) >= shards::needed(chain.rules(), part);
        let at_work = self.parted.values().filter(|Parted { named, stage, .. }| match stage {
            Stage::Cut { .. } | Stage::Joining(_) => {
                named.parts.iter().all(|part| is_gathered(named.round, part))
            }
            Stage::Drafted | Stage::Over => false,
        });
        at_work.map(|parted| parted.named.round).collect()
    }

    /// Spreads one more part of this validator's coming block.
    pub fn on_drafted(&mut self, cx: &mut Context, outlook: Outlook, ahead: Ahead, shards: &[Shard]) {
        cx.send(Recipients::Everyone, Message::Ahead(ahead));
        self.hand_out(cx, outlook, shards, Haste::Early);
    }

    /// Starts gathering the parts that a coming leader names. It can add to them, and change none.
    pub fn on_ahead(&mut self, cx: &mut Context, outlook: Outlook, from: ValidatorId, ahead: &Ahead) {
        let (round, most_bytes) = (ahead.round, Ahead::MOST_BYTES.min(most_relayed_bytes(cx, outlook)));
        if !outlook.is_led_by(round, from, NEAR_ROUNDS)
            || size_of(&ahead.parts).is_none_or(|it| it > most_bytes)
        {
            return;
        }
        let none = || Parted::new(from, Ahead { parts: Vec::new(), ..*ahead });
        let parted = self.parted.entry(round).or_insert_with(none);
        if parted.awaited() == Some(from)
            && let Some(new @ [_, ..]) = ahead.parts.strip_prefix(&parted.named.parts[..])
        {
            parted.named.parts.extend(new);
            new.iter().for_each(|&part| self.gather(cx, round, from, part, outlook.rules.hop()));
            self.await_cut(cx, outlook, round);
        }
    }

    /// A part has been named, or its round has begun. The header is not asked for while it may well be on its way, or
    /// the leader would have everyone to answer.
    pub(super) fn await_cut(&mut self, cx: &Context, outlook: Outlook, round: Round) {
        if let Some(Parted { named, stage: Stage::Drafted, .. }) = self.parted.get(&round) {
            let hops = if named.parent.round + 1 < round { 1 + SKIP_WAIT_HOPS } else { 1 };
            self.repairs
                .schedule(round, cx.now + hops * outlook.rules.hop() + cx.chain.duration_of(HEADER_INTERVAL));
        }
    }

    /// Takes the leader's first word on how the body of its admitted header travels.
    pub(super) fn on_outline(
        &mut self,
        cx: &mut Context,
        outlook: Outlook,
        header: &Header,
        outline: Option<&Outline>,
    ) {
        let Header { round, proposer, body, .. } = *header;
        let parted = self.parted.entry(round).or_insert_with(|| Parted::of(header, Vec::new()));
        if parted.awaited().is_none() {
            return;
        }
        let adds_up =
            |it: &&Outline| size_of(&it.parts).map(|size| it.front.len() + size) == Some(body.size());
        let (stage, parts) = match outline.filter(adds_up).filter(|_| self.assembler.is_wanted(round, body)) {
            Some(Outline { front, parts }) => {
                self.mending.forget(round, body);
                (Stage::Cut { front: front.clone() }, parts.clone())
            }
            None => (Stage::Over, Vec::new()),
        };
        let old = std::mem::replace(parted, Parted { stage, ..Parted::of(header, parts.clone()) });
        parted.here = old.here;
        parted.pass_on(cx);
        for &dropped in old.named.parts.iter().filter(|&part| !parts.contains(part) && *part != body) {
            self.mending.forget(round, dropped);
        }
        parts.into_iter().for_each(|part| self.gather(cx, round, proposer, part, outlook.rules.hop()));
    }
}
