//! Work too slow for the thread that handles votes. Each job is a function of what it holds.

use std::sync::Arc;

use bytes::Bytes;
use tessel_ledger::{Chunk, Draft, Executed, State};
use tessel_network::shards::{self, Gathered, Shard};
use tessel_protocol::{Body, Chain, Checkpoint, Header, PartRef, SignedTransfer, Slot};
use tessel_protocol::{Time, ValidatorId, Verified};
use tessel_store::{Store, StoreError};

use crate::catching_up::{self, CheckedSegment};
use crate::{Limits, Message, Request, Segment};

pub struct Job {
    pub(crate) chain: Arc<Chain>,
    pub(crate) task: Task,
    pub(crate) issued: Time,
}

/// A job's result, for [`Input::Done`](crate::Input::Done).
pub struct Done {
    pub(crate) outcome: Box<Outcome>,
    pub(crate) issued: Time,
    /// How much of a body the job checked.
    pub(crate) checked_bytes: usize,
}

pub(crate) enum Task {
    /// `inline` is the last part if it goes with the header, and otherwise empty.
    Build {
        parent: Checkpoint,
        draft: Box<Draft>,
        inline: Bytes,
    },
    Spread {
        parent: Checkpoint,
        proposer: ValidatorId,
        draft: Box<Draft>,
        part: Bytes,
        last: bool,
    },
    /// `named` lists all the parts that the draft holds afterwards.
    Apply {
        slot: Slot,
        proposer: ValidatorId,
        parent: Checkpoint,
        named: Vec<PartRef>,
        draft: Box<Draft>,
        parts: Vec<Bytes>,
    },
    Rebuild {
        slot: Slot,
        gathered: Gathered,
    },
    Commit {
        from: ValidatorId,
        slot: Slot,
        parts: Vec<Bytes>,
    },
    /// `body` holds the parts that `draft` does not.
    Execute {
        draft: Box<Draft>,
        header: Arc<Header>,
        body: Body,
    },
    CheckTransfers {
        senders: Vec<ValidatorId>,
        transfers: Vec<SignedTransfer>,
    },
    CheckSegment {
        from: ValidatorId,
        segment: Segment,
    },
    CheckChunk {
        from: ValidatorId,
        header: Arc<Header>,
        chunk: Chunk,
    },
    Restore {
        header: Arc<Header>,
        chunks: Vec<Chunk>,
    },
    Serve {
        to: ValidatorId,
        store: Store,
        limits: Limits,
        request: Request,
    },
}

pub(crate) enum Outcome {
    Built(Built),
    Spread {
        parent: Checkpoint,
        draft: Box<Draft>,
        part: (PartRef, Bytes),
        shards: Vec<(ValidatorId, Shard)>,
    },
    Applied {
        slot: Slot,
        proposer: ValidatorId,
        draft: Option<Box<Draft>>,
    },
    /// `from` is the peer that sent them whole, if one did.
    Parts {
        from: Option<ValidatorId>,
        slot: Slot,
        parts: Vec<(PartRef, Bytes)>,
    },
    Executed {
        checkpoint: Checkpoint,
        executed: Option<Executed>,
    },
    Transfers(Vec<(ValidatorId, Option<Verified<SignedTransfer>>)>),
    Segment {
        from: ValidatorId,
        segment: Option<CheckedSegment>,
    },
    Chunk {
        from: ValidatorId,
        header: Arc<Header>,
        chunk: Option<Chunk>,
    },
    Restored {
        header: Arc<Header>,
        state: Option<State>,
    },
    Served {
        to: ValidatorId,
        answer: Result<Option<Message>, StoreError>,
    },
}

/// A block that lacks only its header. `parts` holds the part that goes with it, if there is one.
pub(crate) struct Built {
    pub slot: Slot,
    pub parent: Checkpoint,
    pub executed: Executed,
    pub parts: Vec<(PartRef, Bytes)>,
}

impl Job {
    /// Whether a slot is waiting for it.
    pub fn is_urgent(&self) -> bool {
        use Task::*;
        !matches!(self.task, CheckSegment { .. } | CheckChunk { .. } | Restore { .. } | Serve { .. })
    }

    /// Roughly how long it takes on one core, for simulations.
    pub fn cost_us(&self) -> u64 {
        let bytes = |parts: &[Bytes]| parts.iter().map(|part| part.len() as u64).sum::<u64>();
        50 + match &self.task {
            Task::Build { inline: part, .. } | Task::Spread { part, .. } => part.len() as u64 / 40,
            Task::Rebuild { gathered, .. } => u64::from(gathered.part().bytes) / 100,
            Task::Commit { parts, .. } => bytes(parts) / 300,
            Task::Execute { body: parts, .. } | Task::Apply { parts, .. } => bytes(parts) / 4,
            Task::CheckTransfers { transfers, .. } => 25 * transfers.len() as u64,
            Task::CheckSegment { segment, .. } => {
                let certificates = (segment.headers.len() + segment.certificates.len()) as u64;
                let bodies = segment.bodies.iter().map(|(_, body)| bytes(body)).sum::<u64>();
                600 * certificates.min(1) + 1_000 * certificates + bodies / 300
            }
            Task::CheckChunk { .. } | Task::Serve { .. } => 2_000,
            Task::Restore { header, .. } => u64::from(header.state.accounts) / 2,
        }
    }

    pub(crate) fn checked_bytes(&self) -> usize {
        match &self.task {
            Task::Execute { body: parts, .. } | Task::Apply { parts, .. } => {
                parts.iter().map(Bytes::len).sum()
            }
            _ => 0,
        }
    }

    pub fn run(self) -> Done {
        let chain = &*self.chain;
        let checked_bytes = self.checked_bytes();
        let outcome = Box::new(match self.task {
            Task::Build { parent, draft, inline } => {
                let parts = Vec::from_iter((!inline.is_empty()).then(|| (shards::commit(&inline), inline)));
                Outcome::Built(Built { slot: draft.slot(), parent, executed: draft.finish(), parts })
            }
            Task::Spread { parent, proposer, mut draft, part: bytes, last } => {
                let (part, shards) = shards::encode(chain, draft.slot(), proposer, &bytes);
                if !last {
                    draft.settle();
                }
                Outcome::Spread { parent, draft, part: (part, bytes), shards }
            }
            Task::Apply { slot, proposer, draft, parts, .. } => {
                let mut draft = apply(chain, draft, &parts);
                draft.iter_mut().for_each(|draft| draft.settle());
                Outcome::Applied { slot, proposer, draft }
            }
            Task::Rebuild { slot, gathered } => {
                let part = gathered.part();
                let parts = gathered.rebuild().map(|bytes| (part, bytes)).into_iter().collect();
                Outcome::Parts { from: None, slot, parts }
            }
            Task::Commit { from, slot, parts } => {
                let parts = parts.into_iter().map(|bytes| (shards::commit(&bytes), bytes)).collect();
                Outcome::Parts { from: Some(from), slot, parts }
            }
            Task::Execute { draft, header, body } => {
                let executed = apply(chain, draft, &body).map(|draft| draft.finish());
                let executed = executed.filter(|executed| executed.matches(&header));
                Outcome::Executed { checkpoint: header.checkpoint(), executed }
            }
            Task::CheckTransfers { senders, transfers } => {
                let verified = SignedTransfer::verify_all(&transfers, chain).into_iter().map(Result::ok);
                Outcome::Transfers(senders.into_iter().zip(verified).collect())
            }
            Task::CheckSegment { from, segment } => {
                Outcome::Segment { from, segment: catching_up::check(chain, segment) }
            }
            Task::CheckChunk { from, header, chunk } => {
                Outcome::Chunk { from, chunk: chunk.verify(&header.state).then_some(chunk), header }
            }
            Task::Restore { header, chunks } => {
                Outcome::Restored { state: State::from_chunks(&header.state, chunks).ok(), header }
            }
            Task::Serve { to, store, limits, request } => {
                Outcome::Served { to, answer: crate::serve(&store, chain, &limits, &request) }
            }
        });
        Done { outcome, issued: self.issued, checked_bytes }
    }
}

fn apply(chain: &Chain, mut draft: Box<Draft>, parts: &[Bytes]) -> Option<Box<Draft>> {
    parts.iter().try_for_each(|part| draft.apply(part, chain)).is_ok().then_some(draft)
}
