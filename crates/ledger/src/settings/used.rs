//! The numbers of the orders that one account has paid.
//!
//! The set is kept in *pieces*. A piece is a page of 256 numbers of which some are used, or the largest aligned run of
//! pages that are all full. So a billion orders in a row take a few dozen pieces, and a number far from all others takes one.
//! The pieces are the leaves of a tree that forks at the highest bit in which they differ. Its shape depends only on the
//! set, so orders can be added and taken back in any order, and each costs at most 55 steps.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::Hash;

use crate::compact::{read_number, write_number};

const PAGE_LEVEL: u8 = 8;
/// Every order's number is below 2 to this power.
const TOP_LEVEL: u8 = 63;
const FULL: [u8; 32] = [u8::MAX; 32];
/// In a piece's spelling, a smaller byte counts the numbers that follow it, this one is followed by the bits, and a larger
/// one gives the level of a piece that is full.
const BITS_FOLLOW: u8 = 32;

/// A clone costs a pointer, and shares all that neither changes.
#[derive(Debug, Clone, Default)]
pub struct Used(Option<Arc<Node>>);

/// It spans the 2^`level` numbers from `first`, which is a multiple of that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    first: u64,
    level: u8,
    /// Lowest bit first. All are set if it spans several pages.
    bits: [u8; 32],
}

#[derive(Debug, Clone)]
pub(super) struct Node {
    content: Content,
    /// Made on first use, so that a block hashes each node once however many of its orders pass through.
    hash: OnceLock<Hash>,
}

#[derive(Debug, Clone)]
enum Content {
    Piece(Piece),
    /// One of its halves lies in each half of its span.
    Fork {
        span: Span,
        pieces: u64,
        halves: [Arc<Node>; 2],
    },
    /// A whole set of so many pieces, of which only the hash is known. Nothing changes it.
    Sealed(u64),
}

#[derive(Debug, Clone, Copy, PartialEq)]
struct Span {
    first: u64,
    level: u8,
}

impl Span {
    fn around(number: u64, level: u8) -> Self {
        Self { first: number >> level << level, level }
    }

    /// The smallest that holds both.
    fn over(one: u64, other: u64) -> Self {
        Self::around(one, (u64::BITS - (one ^ other).leading_zeros()) as u8)
    }

    fn holds(self, number: u64) -> bool {
        Self::around(number, self.level) == self
    }

    fn side_of(self, number: u64) -> usize {
        (number >> (self.level - 1)) as usize % 2
    }

    fn half(self, side: usize) -> Self {
        Self { first: self.first + ((side as u64) << (self.level - 1)), level: self.level - 1 }
    }

    fn filled(self, bits: [u8; 32]) -> Arc<Node> {
        Node::new(Content::Piece(Piece { first: self.first, level: self.level, bits }))
    }
}

impl Piece {
    fn span(&self) -> Span {
        Span { first: self.first, level: self.level }
    }

    /// The most that so many pieces are spelled in, if they hold so many numbers.
    pub(super) fn most_spelled_bytes(pieces: u64, numbers: u64) -> u64 {
        pieces.saturating_mul(9).saturating_add(numbers.min(pieces.saturating_mul(32)))
    }

    /// Appends it in few bytes, given the page at which the last one began. Returns its own.
    pub(super) fn spell(&self, after: u64, out: &mut Vec<u8>) -> u64 {
        let page = self.first >> PAGE_LEVEL;
        write_number(page - after, out);
        match self.bits.iter().map(|byte| byte.count_ones()).sum::<u32>() {
            _ if self.bits == FULL => out.push(BITS_FOLLOW + self.level),
            count if count < BITS_FOLLOW.into() => {
                out.push(count as u8);
                for (place, &byte) in (0u8..).zip(&self.bits).filter(|(_, byte)| **byte != 0) {
                    out.extend((0..8).filter(|bit| byte >> bit & 1 == 1).map(|bit| 8 * place + bit));
                }
            }
            _ => out.extend([BITS_FOLLOW].into_iter().chain(self.bits)),
        }
        page
    }

    /// The reverse. It may be ill formed.
    pub(super) fn read(after: &mut u64, input: &mut &[u8]) -> Option<Self> {
        *after = after.checked_add(read_number(input)?)?;
        let mut piece = Self { first: after.checked_mul(1 << PAGE_LEVEL)?, level: PAGE_LEVEL, bits: [0; 32] };
        match *input.split_off_first()? {
            BITS_FOLLOW => piece.bits.copy_from_slice(input.split_off(..32)?),
            count @ ..BITS_FOLLOW => {
                let places = input.split_off(..count.into())?.iter().map(|&number| place_of(number.into()));
                places.for_each(|(byte, bit)| piece.bits[byte] |= bit);
            }
            full => (piece.level, piece.bits) = (full - BITS_FOLLOW, FULL),
        }
        Some(piece)
    }

    fn is_well_formed(&self) -> bool {
        (PAGE_LEVEL..=TOP_LEVEL).contains(&self.level)
            && self.first >> TOP_LEVEL == 0
            && self.span().holds(self.first)
            && if self.level == PAGE_LEVEL { self.bits != [0; 32] } else { self.bits == FULL }
    }
}

/// It covers how many pieces are on the left, so that a piece's place can be proved.
pub(super) fn fork_hash(left_pieces: u64, left: Hash, right: Hash) -> Hash {
    Hash::of("tessel/pieces", &(left_pieces, left, right))
}

/// A number's byte in its page, and its bit in that.
fn place_of(number: u64) -> (usize, u8) {
    (usize::from(number as u8 / 8), 1 << (number % 8))
}

impl Node {
    fn new(content: Content) -> Arc<Self> {
        Arc::new(Self { content, hash: OnceLock::new() })
    }

    fn span(&self) -> Span {
        match &self.content {
            Content::Piece(piece) => piece.span(),
            Content::Fork { span, .. } => *span,
            Content::Sealed(_) => Span::around(0, TOP_LEVEL),
        }
    }

    pub fn count_pieces(&self) -> u64 {
        if let Content::Fork { pieces, .. } | Content::Sealed(pieces) = self.content { pieces } else { 1 }
    }

    pub fn halves(&self) -> Option<&[Arc<Self>; 2]> {
        if let Content::Fork { halves, .. } = &self.content { Some(halves) } else { None }
    }

    /// In order.
    pub fn pieces(&self) -> impl Iterator<Item = Piece> {
        let mut waiting = vec![self];
        std::iter::from_fn(move || {
            loop {
                match &waiting.pop()?.content {
                    Content::Piece(piece) => return Some(*piece),
                    Content::Fork { halves: [left, right], .. } => waiting.extend([&**right, left]),
                    Content::Sealed(_) => {}
                }
            }
        })
    }

    pub fn hash(&self) -> Hash {
        *self.hash.get_or_init(|| match &self.content {
            Content::Piece(piece) => Hash::of("tessel/piece", piece),
            Content::Fork { halves: [left, right], .. } => {
                fork_hash(left.count_pieces(), left.hash(), right.hash())
            }
            Content::Sealed(_) => Hash::ZERO,
        })
    }

    /// Neither may overlap the other.
    fn joined(one: Arc<Self>, other: Arc<Self>) -> Arc<Self> {
        let halves = if one.span().first < other.span().first { [one, other] } else { [other, one] };
        let span = Span::over(halves[0].span().first, halves[1].span().first);
        let is_full = |half: &Arc<Self>| match half.content {
            Content::Piece(piece) => piece.level + 1 == span.level && piece.bits == FULL,
            _ => false,
        };
        if halves.iter().all(is_full) {
            return span.filled(FULL);
        }
        Self::new(Content::Fork { span, pieces: halves.iter().map(|it| it.count_pieces()).sum(), halves })
    }

    /// What `node` becomes if a number is made used, or unused.
    fn setting(node: Option<&Arc<Self>>, number: u64, is_used: bool) -> Option<Arc<Self>> {
        let page = Span::around(number, PAGE_LEVEL);
        let edited = |mut bits: [u8; 32]| {
            let (byte, bit) = place_of(number);
            bits[byte] = if is_used { bits[byte] | bit } else { bits[byte] & !bit };
            (bits != [0; 32]).then(|| page.filled(bits))
        };
        let in_halves = |span: Span, halves: &[Arc<Self>; 2]| {
            let side = span.side_of(number);
            (Self::setting(Some(&halves[side]), number, is_used), Some(Arc::clone(&halves[1 - side])))
        };
        let (near, far) = match node.filter(|it| it.span().holds(number)).map(|it| &it.content) {
            None => (edited([0; 32]), node.cloned()),
            Some(Content::Piece(piece)) if piece.span() == page => (edited(piece.bits), None),
            Some(Content::Piece(run)) => {
                in_halves(run.span(), &[0, 1].map(|side| run.span().half(side).filled(FULL)))
            }
            Some(Content::Fork { span, halves, .. }) => in_halves(*span, halves),
            Some(Content::Sealed(_)) => return node.cloned(),
        };
        near.into_iter().chain(far).reduce(Self::joined)
    }

    /// The pieces must be well formed and in order, and there must be some.
    fn over(pieces: &[Piece]) -> Arc<Self> {
        let [first, .., last] = pieces else { return Self::new(Content::Piece(pieces[0])) };
        let span = Span::over(first.first, last.first);
        let (left, right) = pieces.split_at(pieces.partition_point(|it| span.side_of(it.first) == 0));
        Self::joined(Self::over(left), Self::over(right))
    }
}

impl Used {
    /// The set whose pieces these are, in order. `None` if no set has exactly these.
    pub fn of(pieces: &[Piece]) -> Option<Self> {
        let are_apart = |a: &Piece, b: &Piece| a.first + (1 << a.level) <= b.first;
        (pieces.iter().all(Piece::is_well_formed) && pieces.is_sorted_by(are_apart))
            .then(|| Self((!pieces.is_empty()).then(|| Node::over(pieces))))
            .filter(|used| used.count_pieces() == pieces.len() as u64)
    }

    pub(super) fn sealed(pieces: u64, root: Hash) -> Self {
        Self(Some(Arc::new(Node { content: Content::Sealed(pieces), hash: root.into() })))
    }

    pub(super) fn top(&self) -> Option<&Node> {
        self.0.as_deref()
    }

    fn piece_of(&self, number: u64) -> Option<&Piece> {
        let mut node = self.top()?;
        loop {
            match &node.content {
                Content::Fork { span, halves, .. } => node = &halves[span.side_of(number)],
                Content::Piece(piece) => return piece.span().holds(number).then_some(piece),
                Content::Sealed(_) => return None,
            }
        }
    }

    pub fn contains(&self, number: u64) -> bool {
        let (byte, bit) = place_of(number);
        self.piece_of(number).is_some_and(|piece| piece.bits[byte] & bit != 0)
    }

    /// Whether this number would be the first of its page, and so take one more piece.
    pub fn grows_by(&self, number: u64) -> bool {
        self.piece_of(number).is_none()
    }

    /// The number must be below 2^63.
    pub(crate) fn set(&mut self, number: u64, is_used: bool) {
        self.0 = Node::setting(self.0.as_ref(), number, is_used);
    }

    pub fn count_pieces(&self) -> u64 {
        self.top().map_or(0, Node::count_pieces)
    }

    /// All zeros for the empty set.
    pub fn root(&self) -> Hash {
        self.top().map_or(Hash::ZERO, Node::hash)
    }

    /// In order.
    pub fn pieces(&self) -> impl Iterator<Item = Piece> {
        self.top().into_iter().flat_map(Node::pieces)
    }
}

#[cfg(test)]
mod tests;
