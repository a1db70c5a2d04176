//! Making up parts, bodies and headers: valid ones, junk, and pieces of one put in another.

use bytes::Bytes;
use tessel_ledger::State;
use tessel_network::shards::{self, Shard};
use tessel_protocol::{Body, Checkpoint, Header, Height, MAX_BODY_BYTES, MAX_PARTS, SignedTransfer};
use tessel_protocol::{Vote, merkle};
use tessel_replica::Message;

use super::invent::Inventor;
use super::memory::{Outcome, Part, note};
use crate::adversary::purse::{self, Order};

/// About what one transfer takes in a body.
const TRANSFER_BYTES: usize = 70;

impl Inventor<'_> {
    pub fn preview(&mut self) -> Option<Message> {
        self.stand();
        let parent = self.dice.recent(&self.memory.justified)?.vote.target();
        let body = self.body(parent);
        self.outcome(parent, &body);
        self.spread(&body);
        Some(Message::Preview { slot: self.slot, parent, parts: body.iter().map(|part| part.name).collect() })
    }

    pub fn proposal(&mut self) -> Option<Message> {
        self.stand();
        let certificate = self.certificate(false)?;
        let parent = certificate.vote.target();
        let body = self.body(parent);
        let Outcome { transfers, transfers_root, state } = self.claimed_outcome(parent, &body)?;
        let height = self.memory.header(parent)?.height + 1;
        let header = Header {
            slot: self.slot,
            height: Height(self.dice.near(height.0)),
            proposer: self.hand.me,
            parent,
            parent_certificate: Some(certificate),
            parts: body.iter().map(|part| part.name).collect(),
            transfers,
            transfers_root,
            state,
        };
        if !self.dice.one_in(4) {
            let votes = [header.link(), Vote::Finalize { target: header.checkpoint() }];
            self.after.extend(votes.map(|vote| self.hand.vote(vote, false)));
        }
        let mut whole = Vec::new();
        if self.dice.one_in(3) {
            self.spread(&body);
        } else {
            whole.extend(distinct(&body).map(|part| part.bytes.clone()));
        }
        self.sign(header, whole)
    }

    /// Signs a header as this validator's.
    pub fn sign(&self, header: Header, parts: Body) -> Option<Message> {
        let header = Header { proposer: self.hand.me, ..header };
        let is_safe = self.plan.forges || header.is_well_formed(&self.hand.chain);
        let Message::Proposal { proposal, .. } = self.hand.propose(header) else { return None };
        is_safe.then_some(Message::Proposal { proposal, parts })
    }

    pub fn shard(&mut self) -> Option<Message> {
        let part = self.dice.recent(&self.memory.bodies).and_then(|body| body.last().cloned());
        let part = part.unwrap_or_else(|| self.junk());
        let mut shards = self.shards(&part);
        let mut shard = shards.swap_remove(self.dice.below(shards.len()));
        shard.index ^= u16::from(self.forges());
        Some(Message::Shard(shard))
    }

    /// Overheard transfers, and some of its own.
    pub fn transfers(&mut self) -> Vec<SignedTransfer> {
        let overheard = self.memory.transfers.iter().take(self.dice.pick(&[0, 1, 16]));
        let mut transfers: Vec<_> = overheard.copied().collect();
        if let Some((_, state)) = self.dice.recent(&self.memory.states).cloned() {
            transfers.extend(self.own_transfers(&state));
        }
        if self.forges() {
            transfers.iter_mut().for_each(|signed| signed.transfer.amount += 1);
        }
        transfers
    }

    /// The body that a header names, if this validator made it. A forger gives any.
    pub fn body_of(&mut self, header: &Header) -> Option<Body> {
        if self.forges() {
            return Some(vec![self.junk().bytes]);
        }
        let find = |name| self.memory.bodies.iter().flatten().find(|part| part.name == name);
        header.parts.iter().map(|&name| Some(find(name)?.bytes.clone())).collect()
    }

    /// Says first that it is present, as a steward would.
    fn stand(&mut self) {
        let present = self.present();
        self.before.extend((!self.dice.one_in(4)).then_some(present));
    }

    /// Nothing, a new part, or an earlier body: as it was, cut short, or carried on.
    fn body(&mut self, parent: Checkpoint) -> Vec<Part> {
        let earlier = self.dice.recent(&self.memory.bodies).cloned().unwrap_or_default();
        let mut body = match self.dice.below(8) {
            0 | 1 => return Vec::new(),
            2 => earlier[..self.dice.below(earlier.len() + 1)].to_vec(),
            3 => earlier.iter().cloned().chain(self.valid_part(parent, &earlier)).collect(),
            4..7 => Vec::from_iter(self.valid_part(parent, &[])),
            _ => vec![self.junk()],
        };
        if self.dice.one_in(4) {
            body = body.iter().cycle().take(MAX_PARTS).cloned().collect();
        }
        let mut bytes = 0;
        body.truncate(MAX_PARTS);
        body.retain(|part| {
            bytes += part.bytes.len();
            bytes <= MAX_BODY_BYTES
        });
        if !body.is_empty() {
            note(&mut self.memory.bodies, body.clone());
        }
        body
    }

    /// A part that succeeds after `earlier`, on the parent's state as far as that is known.
    fn valid_part(&mut self, parent: Checkpoint, earlier: &[Part]) -> Option<Part> {
        let state = self.memory.state(parent)?;
        let executed = purse::execute(&self.hand.chain, state, self.slot, &bytes_of(earlier));
        let state = executed.map_or_else(|| state.clone(), |executed| executed.state);
        let bytes = purse::spell(&state, self.slot, &self.own_transfers(&state));
        (!bytes.is_empty()).then(|| Part { name: shards::commit(&bytes), bytes })
    }

    fn own_transfers(&mut self, state: &State) -> Vec<SignedTransfer> {
        let order = Order {
            from: self.dice.below(4),
            to: self.dice.below(4),
            amount: self.dice.pick(&[0, 1, 1_000]),
            // Each costs far more to simulate than its bytes of junk would.
            count: (self.part_bytes() / TRANSFER_BYTES).min(500),
        };
        self.hand.pay(state, self.slot, order)
    }

    pub fn junk(&mut self) -> Part {
        let bytes = Bytes::from(vec![self.dice.pick(&[0, 1, 0xff]); self.part_bytes()]);
        let known = self.memory.bodies.iter().flatten().find(|part| part.bytes == bytes);
        known.cloned().unwrap_or_else(|| Part { name: shards::commit(&bytes), bytes })
    }

    fn part_bytes(&mut self) -> usize {
        let largest = self.plan.largest_part_bytes;
        self.dice.pick(&[TRANSFER_BYTES, largest / 4, largest, largest])
    }

    /// What a body leads to, if it is valid.
    fn outcome(&mut self, parent: Checkpoint, body: &[Part]) -> Option<Outcome> {
        if body.is_empty() {
            let (state, transfers_root) =
                (self.memory.header(parent)?.state, merkle::Tree::new(Vec::new()).root());
            return Some(Outcome { transfers: 0, transfers_root, state });
        }
        let executed =
            purse::execute(&self.hand.chain, self.memory.state(parent)?, self.slot, &bytes_of(body))?;
        let outcome = Outcome {
            transfers: executed.transfers.len() as u32,
            transfers_root: executed.transfers.root(),
            state: executed.state.summary(),
        };
        note(&mut self.memory.outcomes, outcome);
        Some(outcome)
    }

    /// The true outcome, or that of another body, its own or anyone's.
    fn claimed_outcome(&mut self, parent: Checkpoint, body: &[Part]) -> Option<Outcome> {
        let own = self.dice.recent(&self.memory.outcomes).copied();
        let seen = self.dice.recent(&self.memory.proposals).map(|it| Outcome::of(&it.header));
        let truth = self.outcome(parent, body);
        self.dice.pick(&[truth, truth, truth, own, own, seen]).or(seen)
    }

    /// Sends just enough shards of each part, or one too few, or none.
    fn spread(&mut self, body: &[Part]) {
        let lacking = self.dice.pick(&[0, 0, 0, 0, 0, 0, 1, usize::MAX]);
        for part in distinct(body) {
            let shards =
                self.shards(part).into_iter().take(shards::needed(&part.name).saturating_sub(lacking));
            self.after.extend(shards.map(Message::Shard));
        }
    }

    fn shards(&self, part: &Part) -> Vec<Shard> {
        let (_, shards) = shards::encode(&self.hand.chain, self.slot, self.hand.me, &part.bytes);
        shards.into_iter().map(|(_, shard)| shard).collect()
    }
}

fn bytes_of(body: &[Part]) -> Body {
    body.iter().map(|part| part.bytes.clone()).collect()
}

fn distinct(body: &[Part]) -> impl Iterator<Item = &Part> {
    let is_first = |&(place, part): &(usize, &Part)| body[..place].iter().all(|it| it.name != part.name);
    body.iter().enumerate().filter(is_first).map(|(_, part)| part)
}
