//! Messages of the lanes, and outlines: real ones with fields changed, and batches of a lane of its own.

use tessel_lanes::{Answer, BatchId, Label, Message as Lane, Parcel, Shard, Welcome};
use tessel_ledger::Entry;
use tessel_network::shards::Body;
use tessel_protocol::{Beat, Header, Height, Round, Wallet};
use tessel_replica::{Carriage, Message, Outline};

use super::invent::Inventor;
use crate::adversary::lanes::{BATCH_BYTES, PARCEL_BYTES, needed, outline_in};
use crate::messages::Kind;

impl Inventor<'_> {
    /// Half of what is invented of their kinds is made from messages of theirs that it has seen.
    pub fn invent_for_lanes(&mut self, kind: Kind) -> Option<Message> {
        if self.dice.one_in(2) {
            return None;
        }
        if kind == Kind::Shard && self.dice.one_in(2) {
            return self.batch();
        }
        let seen = self.memory.messages.get(&kind)?.iter().skip(self.dice.age()).cloned();
        Vec::from_iter(seen).iter().find_map(|message| self.alter_for_lanes(message))
    }

    /// `None` if the message has nothing of theirs.
    pub fn alter_for_lanes(&mut self, message: &Message) -> Option<Message> {
        let mut message = message.clone();
        match &mut message {
            Message::Lane(message) => self.disturb(message),
            other => self.disturb_outline(outline_in(other)?),
        }
        Some(message)
    }

    /// Spreads a body, and outlines it by batches that were lately cited, which do not make it. Returns what goes beside the header.
    pub fn send_as_batches(&mut self, header: &Header, body: &Body) -> Option<Carriage> {
        let seen =
            [Kind::Shard, Kind::Proposal].into_iter().filter_map(|kind| self.memory.messages.get(&kind));
        let cited = seen.flatten().find_map(|it| Some(outline_in(&mut Message::clone(it))?.batches.clone()));
        let &Header { round, parent, beat, .. } = header;
        let (bytes, batches) = (header.body.bytes, cited.unwrap_or_default());
        let mut outline =
            Box::new(Outline { round, parent, beat, bytes, preamble: Default::default(), batches });
        if self.dice.one_in(4) {
            self.disturb_outline(&mut outline);
        }
        if self.dice.one_in(2) {
            self.before.push(Message::Outline(outline.clone()));
        }
        if self.dice.one_in(2) {
            self.before.extend(self.enough_shards(body, 0));
        }
        match self.dice.below(6) {
            0 => None,
            1 => Some(Carriage::Inline(body.bytes().clone())),
            2 => Some(Carriage::Parts(tessel_replica::Parts {
                front: Default::default(),
                parts: vec![body.name()],
            })),
            _ => Some(Carriage::Outline(outline)),
        }
    }

    /// A parcel of its own transfers.
    pub fn parcel(&mut self) -> Option<Message> {
        let (serial, entries) = (self.dice.near(self.hand.round().0), self.row(PARCEL_BYTES)?.into());
        let bid = self.dice.pick(&[None, Some(1), Some(u64::MAX)]);
        Some(Message::Lane(Lane::Parcel(Parcel { serial, bid, is_again: self.dice.one_in(2), entries })))
    }

    /// The last shard of a well signed batch. The lane's key and the other shards go before it.
    fn batch(&mut self) -> Option<Message> {
        let row = self.row(BATCH_BYTES)?;
        let (run, key) = (self.dice.below(2) as u32, Wallet::from_seed(&[3; 32]));
        let (chain, packer) = (&self.hand.chain, self.hand.me);
        let group = chain.members().set_of(chain.validators().filter(|_| self.dice.one_in(2)));
        let welcome = Welcome { hello: None, run, key: key.address(), group, backlog_ms: None, lag_ms: 0 };
        let label = Label {
            id: BatchId { packer, run, number: self.dice.near(self.round.0) },
            height: Height(self.dice.near(self.hand.replica.status().height.0 + 1)),
            bytes: row.len() as u16,
            shards: needed(row.len()) as u8 + 1,
            mtu: Default::default(),
        };
        let send = self.dice.pick(&[Lane::Shard, Lane::Deal, Lane::Repair]);
        self.before.push(Message::Lane(Lane::Welcome(welcome.into())));
        self.before.extend(label.cut(&row, chain, &key).into_iter().map(send).map(Message::Lane));
        self.before.pop()
    }

    fn row(&mut self, most_bytes: usize) -> Option<Vec<u8>> {
        let (transfers, state) = (self.transfers(), &self.memory.states.front()?.1);
        let numbered = self.dice.near(state.summary().accounts);
        let entries = Vec::from_iter(transfers.into_iter().map(|signed| Entry::new(signed, state, numbered)));
        Entry::write_rows(entries.iter(), most_bytes).into_iter().next().map(|(row, _)| row)
    }

    fn disturb(&mut self, message: &mut Lane) {
        match message {
            Lane::Hello(hello) => {
                (hello.lag_ms, hello.loss) = (self.short(hello.lag_ms), self.byte(hello.loss));
                hello.round_trips.retain(|_| !self.dice.one_in(4));
                hello.round_trips.iter_mut().for_each(|(_, ms)| *ms = self.short(*ms));
            }
            Lane::Welcome(welcome) => {
                (welcome.run, welcome.lag_ms) = (self.dice.near(welcome.run), self.short(welcome.lag_ms));
                welcome.hello = welcome.hello.map(|token| token ^ u64::from(self.dice.one_in(2)));
                welcome.backlog_ms = Some(self.short(0)).filter(|_| !self.dice.one_in(4));
                welcome.key.0[0] ^= u8::from(self.dice.one_in(4));
                if self.dice.one_in(2) {
                    welcome.group = self.hand.chain.members().set_of(self.hand.chain.validators());
                }
            }
            Lane::Parcel(parcel) => {
                (parcel.serial, parcel.is_again) = (self.dice.near(parcel.serial), self.dice.one_in(2));
                parcel.bid = self.dice.pick(&[parcel.bid, None, Some(0), Some(u64::MAX)]);
                parcel.entries = match self.row(BATCH_BYTES / 14).filter(|_| self.dice.one_in(2)) {
                    Some(row) => row.into(),
                    None => self.garbled(&parcel.entries),
                };
            }
            Lane::Taken { answer, serials, backlog_ms } => {
                if self.dice.one_in(2) {
                    *answer = if *answer == Answer::Packed { Answer::Queued } else { Answer::Packed };
                }
                serials.iter_mut().for_each(|serial| *serial = self.dice.near(*serial));
                *backlog_ms = self.short(*backlog_ms);
            }
            Lane::Named(names) => names.reverse(),
            Lane::Deal(shard) | Lane::Shard(shard) | Lane::Repair(shard) | Lane::Rival(shard) => {
                self.disturb_shard(shard);
                let send = self.dice.pick(&[Lane::Shard, Lane::Deal, Lane::Repair]);
                *message = send(shard.clone());
            }
            Lane::Want { id, held } => (*id, *held) = (self.neighbour(*id), self.dice.near(*held)),
        }
    }

    /// One field at a time, since any change of what is signed hides the others.
    fn disturb_shard(&mut self, shard: &mut Shard) {
        let label = &mut shard.label;
        match self.dice.below(8) {
            0 => label.id = self.neighbour(label.id),
            1 => label.height = Height(self.dice.near(label.height.0)),
            2 => label.bytes = self.short(label.bytes),
            3 => label.shards = self.byte(label.shards),
            4 => shard.index = self.byte(shard.index),
            5 => shard.dealt = self.byte(shard.dealt),
            6 => shard.signature.0[0] ^= 1,
            _ => shard.piece = self.garbled(&shard.piece),
        }
    }

    fn disturb_outline(&mut self, outline: &mut Outline) {
        match self.dice.below(6) {
            0 => outline.round = Round(self.dice.near(self.round.0)),
            1 => outline.beat = Beat(self.dice.near(outline.beat.0)),
            2 => outline.bytes = self.dice.near(outline.bytes),
            3 => outline.parent = self.hand.replica.status().finalized,
            4 => outline.preamble.stamp = Some(outline.parent.hash),
            _ => outline.batches = outline.batches.ids().map(|id| self.neighbour(id)).collect(),
        }
    }

    fn neighbour(&mut self, id: BatchId) -> BatchId {
        let packer = if self.dice.one_in(8) { self.hand.me } else { id.packer };
        BatchId { packer, number: self.dice.near(id.number), ..id }
    }

    /// With a byte changed, and perhaps cut short.
    fn garbled(&mut self, bytes: &[u8]) -> bytes::Bytes {
        let mut bytes = bytes.to_vec();
        let place = self.dice.below(bytes.len());
        bytes.get_mut(place).into_iter().for_each(|byte| *byte ^= self.dice.number() as u8);
        bytes.truncate(self.dice.near(bytes.len() as u32) as usize);
        bytes.into()
    }

    fn short(&mut self, number: u16) -> u16 {
        self.dice.near(number.into()).try_into().unwrap_or(u16::MAX)
    }

    fn byte(&mut self, number: u8) -> u8 {
        self.dice.near(number.into()).try_into().unwrap_or(u8::MAX)
    }
}
