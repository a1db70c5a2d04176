//! Orders that are paid already, as when a file is run again.
//!
//! A node takes far longer to find an old receipt than to accept an order. So while its answers are old receipts, it is
//! asked about few orders at a time, and a block that holds many of them is fetched whole.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tessel_protocol::{Address, FinalityProof, Height, Receipt, Transfer, merkle};
use tokio::sync::{Mutex as Turn, Semaphore, SemaphorePermit};

use crate::Nodes;

/// So many new orders may await a node's first word. With more, that word would be late, and other nodes called in vain.
const UNHEARD: usize = 2_048;
/// An order that is likely to be a repeat counts as up to this many.
const HEAVIEST: u32 = 64;
/// A block is fetched once it has had so many repeats.
const HITS: u32 = 8;
/// A whole file's, which take 300 MB.
const MOST_KEPT: usize = 1_000_000;
const FETCH_TIME: Duration = Duration::from_secs(8);

pub struct Repeats {
    unheard: Semaphore,
    /// Held while a block is fetched.
    reading: Turn<()>,
    /// Orders are weighed one by one, each by the latest answers.
    weighing: Turn<()>,
    found: Mutex<Found>,
}

struct Found {
    weight: u32,
    /// The block and the index of each transfer, by its sender and nonce.
    receipts: HashMap<(Address, u64), (Arc<Block>, u32)>,
    hits: HashMap<Height, u32>,
    /// How many transfers those blocks have.
    kept: usize,
}

struct Block {
    finality: Arc<FinalityProof>,
    transfers: Vec<Transfer>,
    tree: merkle::Tree,
}

impl Default for Repeats {
    fn default() -> Self {
        let found = Found { weight: HEAVIEST, receipts: HashMap::new(), hits: HashMap::new(), kept: 0 };
        Self {
            unheard: Semaphore::new(UNHEARD),
            reading: Turn::default(),
            weighing: Turn::default(),
            found: found.into(),
        }
    }
}

impl Repeats {
    /// Leave to send a draft, which is to be dropped at a node's first word. Or else the receipt for its nonce.
    pub async fn admit(&self, draft: &Transfer) -> Result<SemaphorePermit<'_>, Box<Receipt>> {
        let _turn = self.weighing.lock().await;
        let weight = self.found().weight;
        let leave = self.unheard.acquire_many(weight).await.expect("it is never closed");
        drop(self.reading.lock().await);
        let Some((block, index)) = self.found().receipts.remove(&(draft.from, draft.nonce)) else {
            return Ok(leave);
        };
        let Block { finality, transfers, tree } = &*block;
        Err(Receipt::new(transfers[index as usize], index, tree.path(index), Arc::clone(finality)).into())
    }

    /// A node has taken an order, or refused it, which is as quick.
    pub fn note_new(&self) {
        let weight = &mut self.found().weight;
        *weight = weight.div_ceil(2);
    }

    /// A node has answered with this receipt at once.
    pub async fn note_old(&self, known: &Receipt, nodes: &Nodes) {
        let header = &known.finality.header;
        let hits = {
            let mut found = self.found();
            if found.kept.max(found.hits.len()) >= MOST_KEPT {
                (found.receipts, found.hits, found.kept) = Default::default();
            }
            found.weight = HEAVIEST.min(found.weight + 1);
            *found.hits.entry(header.height).and_modify(|it| *it += 1).or_insert(1)
        };
        if hits != HITS {
            return;
        }
        let _turn = self.reading.lock().await;
        let deadline = Instant::now() + FETCH_TIME;
        let block = nodes.ask(deadline, |node| node.block(header.height)).await.ok().flatten();
        // That receipt's block has passed every check, also that of keys which have left.
        let Some(block) = block.filter(|it| it.finality.header == *header) else { return };
        let leaves = Transfer::ids(&block.transfers).into_iter().map(|id| merkle::leaf(&[&id.0]));
        let tree = merkle::Tree::new(leaves.collect());
        let block =
            Arc::new(Block { finality: Arc::clone(&known.finality), transfers: block.transfers, tree });
        let own = (0..).zip(&block.transfers).filter(|(_, it)| it.from == known.transfer.from);
        let mut found = self.found();
        found.kept += block.transfers.len();
        found.receipts.extend(own.map(|(index, it)| ((it.from, it.nonce), (Arc::clone(&block), index))));
    }

    fn found(&self) -> MutexGuard<'_, Found> {
        self.found.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
