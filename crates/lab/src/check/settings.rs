//! The checker's own account of settings and orders, written from docs/protocol/formats.md.

use std::collections::BTreeMap;

use tessel_protocol::{Hash, Policy, Slot, Transfer};

const FIRST_CHANGE: u64 = 1 << 62;
pub const FIRST_ORDER: u64 = 1 << 63;
const PAGE_LEVEL: u8 = 8;
const FULL: [u8; 32] = [u8::MAX; 32];

#[derive(Clone, Copy, PartialEq)]
pub enum Series {
    Plain,
    Change(u64),
    Order(u64),
}

impl Series {
    pub fn of(transfer: &Transfer) -> Self {
        Self::of_nonce(transfer.nonce)
    }

    pub fn of_nonce(nonce: u64) -> Self {
        match nonce {
            ..FIRST_CHANGE => Self::Plain,
            nonce @ FIRST_CHANGE..FIRST_ORDER => Self::Change(nonce - FIRST_CHANGE),
            nonce => Self::Order(nonce - FIRST_ORDER),
        }
    }
}

#[derive(Clone, Default)]
pub struct Settings {
    pub policy: Policy,
    pub changes: u64,
    orders: u64,
    pub fees: u64,
    /// A bit for each order, by the first number of its page.
    pages: BTreeMap<u64, [u8; 32]>,
}

/// Its first number, its level and its bits.
type Piece = (u64, u8, [u8; 32]);

impl Settings {
    /// `None` if no order of that page is paid.
    pub fn has_paid(&self, order: u64) -> Option<bool> {
        let page = self.pages.get(&(order & !255))?;
        Some(page[order as usize % 256 / 8] >> (order % 8) & 1 == 1)
    }

    pub fn pay(&mut self, order: u64) {
        self.pages.entry(order & !255).or_default()[order as usize % 256 / 8] |= 1 << (order % 8);
        self.orders += 1;
    }

    pub fn change(&mut self, transfer: &Transfer, slot: Slot) {
        let flags = transfer.tag.unwrap_or(0);
        self.policy = Policy {
            takes_orders: flags & 1 != 0,
            tags_from: (flags & 2 != 0)
                .then(|| self.policy.tags_from.unwrap_or(Slot(slot.0.saturating_add(3)))),
            spending_key: (transfer.to != transfer.from).then_some(transfer.to),
        };
        self.changes += 1;
    }

    /// Whether its earlier fees pay for one more piece, at this price.
    pub fn has_paid_ahead(&self, record: u64) -> bool {
        let covers = |pieces: usize| (pieces as u128 + 2) * u128::from(record) <= self.fees.into();
        covers(self.pages.len()) || covers(self.pieces().len())
    }

    fn pieces(&self) -> Vec<Piece> {
        let mut pieces = Vec::<Piece>::new();
        for (&first, &bits) in &self.pages {
            let mut piece = (first, PAGE_LEVEL, bits);
            // A whole span joins the whole one before it, if together they are aligned.
            while let Some((first, level, _)) = pieces.pop_if(|&mut (first, level, bits)| {
                (bits, piece.2, level) == (FULL, FULL, piece.1) && first ^ piece.0 == 1 << level
            }) {
                piece = (first, level + 1, FULL);
            }
            pieces.push(piece);
        }
        pieces
    }

    /// What the account's leaf holds after its balance and nonce.
    pub fn bytes(&self) -> Vec<u8> {
        let pieces = self.pieces();
        let counts = [self.changes, self.orders, self.fees, pieces.len() as u64];
        tessel_protocol::encode(&(self.policy, counts, hash(&pieces)))
    }
}

fn hash(pieces: &[Piece]) -> Hash {
    match pieces {
        [] => Hash::ZERO,
        [piece] => Hash::of("tessel/piece", piece),
        [(first, ..), .., (last, ..)] => {
            let bit = 1 << (first ^ last).ilog2();
            let (left, right) = pieces.split_at(pieces.partition_point(|piece| piece.0 & bit == 0));
            Hash::of("tessel/pieces", &(left.len() as u64, hash(left), hash(right)))
        }
    }
}
