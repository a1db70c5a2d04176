//! Bodies that travel in parts, most of them before their header.
//!
//! A peer's outline counts only if it was asked for, and until the leader's comes. So no peer can spoil an honest leader's body.
//! A leader that lies gains nothing over one that withholds: its body is not whole, and is fetched if it is certified.

use std::collections::BTreeMap;

use bytes::Bytes;
use tessel_network::shards::{self, Body, Haste, Shard};
use tessel_protocol::{BodyRef, Chain, Header, Round, Time, ValidatorId};

use super::gathering::most_relayed_bytes;
use super::repairing::HEADER_INTERVAL;
use super::{Dissemination, NEAR_ROUNDS, Outlook};
use crate::context::Context;
use crate::message::{Ahead, Message, PartList, Recipients};
use crate::notice::Notice;
use crate::work::{Prefix, Task};

/// L3: how long a leader waits after a skip.
const SKIP_WAIT_HOPS: u32 = 2;

/// One round's body.
pub(super) struct Parted {
    leader: ValidatorId,
    named: Ahead,
    here: BTreeMap<BodyRef, Body>,
    /// How many of the round's parts and bodies are with workers. If in doubt it is too low, which only costs a fetch.
    rebuilding: usize,
    stage: Stage,
    word: Word,
}

/// Who has said how the body travels.
enum Word {
    Unasked,
    /// Nobody yet, and these peers were asked.
    Asked(Vec<ValidatorId>),
    Peers(PartList),
    Leaders(Option<PartList>),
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
        Self {
            leader,
            named,
            here: BTreeMap::new(),
            rebuilding: 0,
            stage: Stage::Drafted,
            word: Word::Unasked,
        }
    }

    fn of(&Header { round, proposer, parent, beat, .. }: &Header, parts: Vec<BodyRef>) -> Self {
        Self::new(proposer, Ahead { round, parent, beat, parts })
    }

    pub fn own(header: &Header, outline: PartList) -> Self {
        Self { stage: Stage::Over, word: Word::Leaders(Some(outline)), ..Self::of(header, Vec::new()) }
    }

    /// As it came from the leader.
    pub fn outline(&self) -> Option<PartList> {
        if let Word::Leaders(outline) = &self.word { outline.clone() } else { None }
    }

    /// These peers are being asked for the proposal. Returns the leader, if it should be asked too.
    pub fn on_asking(&mut self, peers: &[ValidatorId]) -> Option<ValidatorId> {
        match self.word {
            Word::Leaders(_) => return None,
            Word::Peers(_) => {}
            Word::Unasked | Word::Asked(_) => self.word = Word::Asked(peers.to_vec()),
        }
        Some(self.leader)
    }

    /// Notes what the leader or a `peer` says, and returns whether it counts and is news.
    fn hear(&mut self, peer: Option<ValidatorId>, outline: Option<&PartList>) -> bool {
        let word = match (&self.word, peer, outline) {
            (Word::Leaders(_), ..) => return false,
            (_, None, _) => Word::Leaders(outline.cloned()),
            (Word::Asked(asked), Some(peer), Some(outline)) if asked.contains(&peer) => {
                Word::Peers(outline.clone())
            }
            _ => return false,
        };
        !matches!(std::mem::replace(&mut self.word, word), Word::Peers(known) if Some(&known) == outline)
    }

    pub fn on_rebuilding(&mut self) {
        self.rebuilding += 1;
    }

    pub fn on_rebuilt(&mut self) {
        self.rebuilding = self.rebuilding.saturating_sub(1);
    }

    pub fn on_body(&mut self, cx: &mut Context, body: &Body) {
        self.on_rebuilt();
        if matches!(self.stage, Stage::Joining(bytes) if bytes == body.name().size()) {
            self.stage = Stage::Over;
        } else if self.here.insert(body.name(), body.clone()).is_none()
            && self.named.parts.contains(&body.name())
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
    /// Times a round's repair by one of its shards. Those of named parts say nothing of the header, but the first of any
    /// other shows that the block has been cut.
    pub(super) fn time_repair(
        &mut self,
        cx: &Context,
        outlook: Outlook,
        shard: &Shard,
        last_due: Option<Time>,
    ) {
        match self.parted.get(&shard.round).filter(|it| matches!(it.stage, Stage::Drafted)) {
            None => self.repairs.put_off(cx, shard.round, last_due),
            Some(Parted { named, word: Word::Unasked, .. })
                if shard.round <= outlook.blocks.round() && !named.parts.contains(&shard.body) =>
            {
                self.repairs.hasten(cx, shard.round)
            }
            Some(_) => {}
        }
    }

    /// The rounds whose parts wait only for this validator's own workers.
    pub fn joining(&self, chain: &Chain) -> Vec<Round> {
        let is_gathered =
            |round, part| self.assembler.held(round, part) >= shards::needed(chain.rules(), part);
        let at_work = self.parted.values().filter(|Parted { named, stage, rebuilding, .. }| match stage {
            Stage::Cut { .. } if *rebuilding == 0 => false,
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
        if parted.leader == from
            && matches!(parted.stage, Stage::Drafted)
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

    /// Takes word of how the body of an admitted header travels.
    pub(super) fn on_outline(
        &mut self,
        cx: &mut Context,
        outlook: Outlook,
        from: ValidatorId,
        header: &Header,
        outline: Option<&PartList>,
    ) {
        let Header { round, proposer, body, .. } = *header;
        if from == proposer {
            self.parted.entry(round).or_insert_with(|| Parted::of(header, Vec::new()));
        }
        let Some(parted) = self.parted.get_mut(&round) else { return };
        if !parted.hear(Some(from).filter(|&from| from != proposer), outline) {
            return;
        }
        let adds_up =
            |it: &&PartList| size_of(&it.parts).map(|size| it.front.len() + size) == Some(body.size());
        let (stage, parts) = match outline.filter(adds_up).filter(|_| self.assembler.is_wanted(round, body)) {
            Some(PartList { front, parts }) => {
                self.mending.forget(round, body);
                (Stage::Cut { front: front.clone() }, parts.clone())
            }
            None => (Stage::Over, Vec::new()),
        };
        let old = std::mem::replace(parted, Parted { stage, ..Parted::of(header, parts.clone()) });
        (parted.here, parted.rebuilding, parted.word) = (old.here, old.rebuilding, old.word);
        parted.pass_on(cx);
        for &dropped in old.named.parts.iter().filter(|&part| !parts.contains(part) && *part != body) {
            self.mending.forget(round, dropped);
        }
        parts.into_iter().for_each(|part| self.gather(cx, round, proposer, part, outlook.rules.hop()));
    }
}
