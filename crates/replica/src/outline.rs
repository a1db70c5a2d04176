//! C1: how a leader tells its voters what block to make.
//!
//! Nobody signs an outline. What it leads to must match the signed header, so a false one only wastes work.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_lanes::BatchId;
use tessel_protocol::{Beat, Checkpoint, Hash, Header, Operation, Round, ValidatorId, bounded_list};

/// Batches are cited by pages of so many numbers, with a bit for each.
const PAGE_BATCHES: u32 = 256;
const MOST_PAGES: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub round: Round,
    pub parent: Checkpoint,
    pub beat: Beat,
    /// The length of the body.
    pub bytes: u32,
    pub preamble: Preamble,
    pub batches: Citations,
}

/// What a leader puts before its transfers.
#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Preamble {
    pub stamp: Option<Hash>,
    #[borsh(deserialize_with = "bounded_list::<{ Operation::MOST_PER_BODY }, _>")]
    pub operations: Vec<Operation>,
}

/// A set of batches, in about 16 bytes for each lane.
#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Citations(#[borsh(deserialize_with = "bounded_list::<MOST_PAGES, _>")] Vec<Page>);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Page {
    first: BatchId,
    /// For the numbers from that on, the lowest bit first.
    #[borsh(deserialize_with = "bounded_list::<{ PAGE_BATCHES as usize / 8 }, _>")]
    bits: Vec<u8>,
}

/// The first batch of the page that this one is on.
fn page_of(id: BatchId) -> BatchId {
    BatchId { number: id.number - id.number % PAGE_BATCHES, ..id }
}

/// The room in one outline, of which every lane has an equal part.
pub(crate) struct Pages {
    of_lanes: BTreeMap<ValidatorId, BTreeSet<BatchId>>,
    left: usize,
    most_per_lane: usize,
}

impl Pages {
    /// Some is kept for the packers whose turns overlap.
    pub fn among(lanes: usize) -> Self {
        Self { of_lanes: BTreeMap::new(), left: MOST_PAGES, most_per_lane: (MOST_PAGES / lanes).max(4) - 1 }
    }

    /// Takes room for this batch, if its page has none yet. Says whether it can be cited.
    pub fn admit(&mut self, id: BatchId) -> bool {
        let pages = self.of_lanes.entry(id.packer).or_default();
        if self.left > 0 && pages.len() < self.most_per_lane && pages.insert(page_of(id)) {
            self.left -= 1;
        }
        pages.contains(&page_of(id))
    }
}

impl Outline {
    pub fn suits(&self, header: &Header) -> bool {
        (self.round, self.parent, self.beat, self.bytes)
            == (header.round, header.parent, header.beat, header.body.bytes)
    }
}

impl FromIterator<BatchId> for Citations {
    fn from_iter<T: IntoIterator<Item = BatchId>>(ids: T) -> Self {
        let mut ids = Vec::from_iter(ids);
        ids.sort_unstable();
        let mut pages = BTreeMap::new();
        for id in ids {
            let Page { first, bits } =
                pages.entry(page_of(id)).or_insert(Page { first: id, bits: Vec::new() });
            let offset = (id.number - first.number) as usize;
            bits.resize(offset / 8 + 1, 0);
            bits[offset / 8] |= 1 << (offset % 8);
        }
        Self(pages.into_values().collect())
    }
}

impl Citations {
    pub fn ids(&self) -> impl Iterator<Item = BatchId> {
        self.0.iter().flat_map(|Page { first, bits }| {
            let offsets = (0..8 * bits.len()).filter(|offset| bits[offset / 8] >> (offset % 8) & 1 == 1);
            offsets.map(|offset| BatchId { number: first.number.wrapping_add(offset as u32), ..*first })
        })
    }
}
