//! A few of an old block's transfers, with their paths.
//!
//! To expand and hash a whole block costs a microsecond for each transfer. With the block's [`Guide`], only the *groups* of
//! 64 transfers that are wanted are read and hashed.

use std::ops::Range;

use bytes::Bytes;
use tessel_protocol::{Account, Address, ChainId, Hash, Slot, Transfer, TransferId, merkle};

use crate::compact::{Compact, Recipient, body_lengths, read_number, write_number};
use crate::{Addresses, InvalidBlock, State, Transfers};

const GROUP_LEVEL: usize = 6;
pub const GROUP_TRANSFERS: u32 = 1 << GROUP_LEVEL;
const GROUP: usize = GROUP_TRANSFERS as usize;
/// The bytes of an id that a guide keeps. The store's index has already matched those before them.
const MARK: Range<usize> = 6..8;

/// Where a block's transfers are, in about four bytes for each. In order, it has:
///
/// 1. the root over each group;
/// 2. where each group begins in the body and among the nonces, and where the last ends, in four bytes each;
/// 3. two bytes of each id;
/// 4. each nonce, spelled as in a body.
pub struct Guide {
    bytes: Bytes,
    transfers: usize,
    /// The tree over the groups' roots.
    upper: merkle::Tree,
}

impl Guide {
    /// `transfers` must be those of this body.
    pub fn of(body: &[u8], transfers: &Transfers) -> Self {
        let roots = if transfers.len() > GROUP { transfers.level(GROUP_LEVEL) } else { &[transfers.root()] };
        let roots = &roots[..transfers.len().div_ceil(GROUP)];
        let (mut bytes, mut nonces) = (Vec::from_iter(roots.iter().flat_map(|root| root.0)), Vec::new());
        let mut note = |in_body: usize, nonces: &[u8]| {
            bytes.extend([in_body, nonces.len()].map(|it| (it as u32).to_le_bytes()).as_flattened());
        };
        for (group, start) in transfers.list().chunks(GROUP).zip(body_lengths(body, u32::MAX).step_by(GROUP))
        {
            note(start, &nonces);
            group.iter().for_each(|transfer| write_number(transfer.nonce, &mut nonces));
        }
        note(body.len(), &nonces);
        bytes.extend(transfers.ids().iter().flat_map(|id| &id.0[MARK]));
        let (bytes, upper) = ([bytes, nonces].concat().into(), merkle::Tree::new(roots.to_vec()));
        Self { bytes, transfers: transfers.len(), upper }
    }

    /// `None` unless the bytes are for a block with so many transfers under this root. Damage to the rest gives no wrong
    /// proof, but may hide an id, so keep them under a checksum.
    pub fn read(bytes: Bytes, transfers: u32, root: Hash) -> Option<Self> {
        let roots = bytes.get(..transfers.div_ceil(GROUP_TRANSFERS) as usize * size_of::<Hash>())?;
        let upper = merkle::Tree::new(roots.as_chunks().0.iter().copied().map(Hash).collect());
        let guide = Self { bytes, transfers: transfers as usize, upper };
        (guide.upper.root() == root && guide.marks().end <= guide.bytes.len()).then_some(guide)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    fn starts(&self) -> Range<usize> {
        let roots = self.upper.level(0);
        size_of_val(roots)..size_of_val(roots) + 8 * (roots.len() + 1)
    }

    fn marks(&self) -> Range<usize> {
        self.starts().end..self.starts().end + MARK.len() * self.transfers
    }

    /// The positions at which an id with the same first eight bytes may be.
    pub fn candidates(&self, id: &TransferId) -> Vec<u32> {
        let (marks, wanted) =
            (self.bytes[self.marks()].as_chunks::<2>().0, [id.0[MARK.start], id.0[MARK.start + 1]]);
        (0..).zip(marks).filter(|(_, mark)| **mark == wanted).map(|(position, _)| position).collect()
    }

    /// Where the group of a position is, in the body and among the nonces.
    fn extents(&self, position: u32) -> Option<[Range<usize>; 2]> {
        let numbers = self.bytes[self.starts()].as_chunks().0.get(2 * (position as usize / GROUP)..)?;
        let [body, nonces, body_end, nonces_end] =
            numbers.first_chunk()?.map(|it| u32::from_le_bytes(it) as usize);
        Some([body..body_end, nonces..nonces_end])
    }

    /// The part of the body that [`Self::prove`] needs for a position.
    pub fn part_with(&self, position: u32) -> Option<Range<usize>> {
        self.extents(position).map(|[body, _]| body)
    }

    /// The transfers at some positions of one group, and their paths. `None` unless `part` has that group.
    /// `later` is the state after the block or any later one.
    pub fn prove(
        &self,
        positions: &[u32],
        part: &[u8],
        (chain, slot): (ChainId, Slot),
        later: &Addresses,
    ) -> Option<Vec<(Transfer, Vec<Hash>)>> {
        let (group, [_, nonces]) = (positions.first()? / GROUP_TRANSFERS, self.extents(positions[0])?);
        let mut nonces = self.bytes[self.marks().end..].get(nonces)?;
        let compacts: Vec<_> = Compact::read_row(slot, part).take(GROUP).collect::<Result<_, _>>().ok()?;
        // A loop of its own, so that the waits for memory overlap.
        let parties = Vec::from_iter(compacts.iter().map(|compact| match compact.to {
            Recipient::Known(number) => (compact.sender(later), later.get(number)),
            Recipient::New(address) => (compact.sender(later), Some(address)),
        }));
        let expand = |(compact, (from, to)): (&Compact, (Option<Address>, Option<Address>))| {
            let sender = Account { address: from?, balance: 0, nonce: read_number(&mut nonces)? };
            Some(compact.expand(chain, &sender, to?))
        };
        let transfers: Vec<Transfer> = compacts.iter().zip(parties).map(expand).collect::<Option<_>>()?;
        let lower = merkle::Tree::new(merkle::leaves(&Vec::from_iter(
            Transfer::ids(&transfers).iter().map(|id| id.0),
        )));
        (self.upper.level(0).get(group as usize) == Some(&lower.root())).then_some(())?;
        let prove = |position: &u32| {
            let place = position % GROUP_TRANSFERS;
            Some((*transfers.get(place as usize)?, [lower.path(place), self.upper.path(group)].concat()))
        };
        positions.iter().map(prove).collect()
    }
}

/// The positions in a body of the transfers from or to any of these addresses, ascending.
pub fn positions_naming(
    addresses: &[Address],
    slot: Slot,
    body: &[u8],
    later: &State,
) -> Result<Vec<u32>, InvalidBlock> {
    let mut numbers = Vec::from_iter(addresses.iter().filter_map(|it| later.number_of(it)));
    numbers.sort_unstable();
    let mut positions = Vec::new();
    for (position, compact) in (0..).zip(Compact::read_all(slot, body)) {
        let Compact { from, to, .. } = compact?;
        let is_payee = match to {
            Recipient::Known(number) => numbers.binary_search(&number).is_ok(),
            Recipient::New(address) => addresses.contains(&address),
        };
        positions.extend((is_payee || numbers.binary_search(&from).is_ok()).then_some(position));
    }
    Ok(positions)
}
