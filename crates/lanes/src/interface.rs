//! What passes between the lanes and their host.

use std::sync::Arc;

use tessel_ledger::{Batch, Released, State, Ticket, Transfers};
use tessel_protocol::{Chain, Height, Signers, Slot, ValidatorId};

use crate::message::Message;
use crate::shard::BatchId;
use crate::work::{Done, Job};

pub enum Input {
    Tick,
    /// Its sender is authenticated.
    Message {
        from: ValidatorId,
        message: Message,
    },
    /// From the replica, like the next four. With `None` this node takes no part, and forgets everything.
    View(Option<View>),
    /// Each comes back in a [`Report`].
    Carry(Vec<Released>),
    /// The next block is final. It has left nothing of the `emptied` batches, which saves looking each transfer up.
    Final {
        height: Height,
        transfers: Arc<Transfers>,
        emptied: Arc<[BatchId]>,
    },
    /// These packers took transfers that no block has paid.
    Blame(Vec<ValidatorId>),
    /// A block waits for these.
    Want {
        batches: Vec<BatchId>,
        leader: ValidatorId,
        /// Its parent is executed. Otherwise earlier blocks need the checkers more.
        is_next: bool,
    },
    /// The incumbent is to be told of these.
    Name {
        batches: Vec<BatchId>,
        to: ValidatorId,
    },
    Done(Done),
}

/// What the lanes need to know of the chain.
#[derive(Clone)]
pub struct View {
    pub chain: Arc<Chain>,
    pub me: ValidatorId,
    /// After the last final block that has been executed, with that block's height and the slot that it closes.
    pub state: State,
    pub height: Height,
    pub closed: Slot,
    pub head: Height,
    /// Who signed the last certificate, and so are up and level.
    pub voters: Option<Signers>,
    /// This validator is about to cut a block, which can hold only what has been checked.
    pub is_leading: bool,
    /// Its head is well behind the chain's, so it neither packs nor relays.
    pub is_behind: bool,
    /// How long this node's last final block, once executed, waited for the disk.
    pub late_ms: u64,
}

pub enum Output {
    Send {
        to: Vec<ValidatorId>,
        message: Message,
    },
    /// It may run on any thread, and comes back as [`Input::Done`].
    Work(Job),
    /// For the replica, which must get these in order.
    Report(Report),
}

/// A batch that may be cited.
#[derive(Debug, Clone)]
pub struct Held {
    pub id: BatchId,
    pub height: Height,
    pub bytes: usize,
    pub batch: Arc<Batch>,
}

#[derive(Debug, Default)]
pub struct Report {
    /// All their shards have come. Each will be held or gone, and none is worth a report by itself.
    pub whole: Vec<BatchId>,
    pub held: Vec<Held>,
    /// No block after the last final one can take anything from these, or they cannot be read. One that names an account
    /// which becomes final later is then held after all.
    pub gone: Vec<BatchId>,
    /// Transfers that were to be carried, each with the packer that took it.
    pub packed: Vec<(Ticket, ValidatorId)>,
    /// Those that a packer has found early.
    pub early: Vec<Ticket>,
    /// These packers have signed two versions of a batch.
    pub convicted: Vec<ValidatorId>,
    /// More waits in the lanes than the coming blocks will take.
    pub is_crowded: bool,
    /// Batches come faster than this validator checks them.
    pub is_lagging: bool,
    /// This validator has lately held things up far more than others do.
    pub is_slow: bool,
    /// Blocks become final, and no lane takes this node's parcels.
    pub has_no_lane: bool,
}
