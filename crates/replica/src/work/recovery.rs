//! Making blocks of the bodies that a snapshot passed over, newest first.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tessel_ledger::{Rewind, State, Transfers};
use tessel_network::shards::{Body, Gathered};
use tessel_protocol::{BodyRef, Chain, Header, Height, MAX_BODY_BYTES, ValidatorId};
use tessel_store::{Store, StoreError};

/// A job ends at either of these, since the disk takes all that it makes in one write, and votes wait for the disk.
const BLOCKS_PER_JOB: usize = 256;
const BYTES_PER_JOB: usize = 1_000_000;

pub enum Arrival {
    Whole { from: ValidatorId, bytes: Bytes },
    Shards(Gathered),
    Checked(Bytes),
}

/// The nonces after the block at a height.
pub struct Rewound {
    pub height: Height,
    pub nonces: Rewind,
}

pub struct Recovery {
    pub store: Store,
    /// The newest block that the store's history lacks.
    pub next: Height,
    /// A later final block, and the state after it.
    pub base: (Height, State),
    /// Where the last job ended. Without it this one begins at the base, up to which the store has all since `next`.
    pub rewound: Option<Rewound>,
    /// Each with the name that its header gives it.
    pub arrivals: Vec<(Height, BodyRef, Arrival)>,
}

#[derive(Default)]
pub struct Recovered {
    pub rewound: Option<Rewound>,
    /// From `next` down.
    pub blocks: Vec<(Arc<Header>, Bytes, Arc<Transfers>)>,
    /// The true bodies whose turn has not come.
    pub bodies: BTreeMap<Height, Bytes>,
    pub liars: Vec<ValidatorId>,
}

impl Recovery {
    pub fn run(self, chain: &Chain) -> Result<Recovered, StoreError> {
        let Self { store, next, base: (base, state), rewound, arrivals } = self;
        let mut done = Recovered { rewound, ..Recovered::default() };
        arrivals.into_iter().for_each(|(height, name, arrival)| done.check(chain, height, name, arrival));
        let mut bytes = 0;
        for _ in 0..BLOCKS_PER_JOB {
            let height = done.rewound.as_ref().map_or(base, |it| it.height);
            let Some(header) = store.final_header(height)?.filter(|_| bytes < BYTES_PER_JOB) else { break };
            let wrong = |how| StoreError::damaged(format!("the body at height {height} {how}"));
            let body = match done.bodies.remove(&height) {
                None if header.body == BodyRef::EMPTY => Some(Bytes::new()),
                None => store.body(&header.checkpoint())?,
                fetched => fetched,
            };
            let Some(body) = body else {
                return if height > next { Err(wrong("is missing")) } else { Ok(done) };
            };
            let slot = chain.slot_of(header.beat);
            let rewound = done.rewound.get_or_insert_with(|| Rewound { height, nonces: Rewind::new(&state) });
            let nonces = rewound.nonces.undo(slot, &body).map_err(|_| wrong("cannot be read"))?;
            (rewound.height, bytes) = (height - 1, bytes + body.len());
            if height <= next {
                let transfers = expand(chain, &header, &body, &nonces, &state);
                let transfers = transfers.ok_or_else(|| wrong("does not fit those after it"))?;
                done.blocks.push((header.into(), body, transfers.into()));
            }
        }
        Ok(done)
    }
}

impl Recovered {
    fn check(&mut self, chain: &Chain, height: Height, name: BodyRef, arrival: Arrival) {
        let sender = if let Arrival::Whole { from, .. } = arrival { Some(from) } else { None };
        match arrival.check(chain, name) {
            Some(body) => _ = self.bodies.insert(height, body),
            None => self.liars.extend(sender),
        }
    }
}

impl Arrival {
    fn check(self, chain: &Chain, name: BodyRef) -> Option<Bytes> {
        match self {
            Self::Whole { bytes, .. } => (bytes.len() <= MAX_BODY_BYTES
                && Body::new(chain.rules(), bytes.clone()).name() == name)
                .then_some(bytes),
            Self::Shards(gathered) => gathered.rebuild().ok().map(|body| body.bytes().clone()),
            Self::Checked(bytes) => Some(bytes),
        }
    }
}

/// A body from behind a gap, with the nonces that one peer gave for it.
pub struct Salvage {
    pub from: ValidatorId,
    pub header: Header,
    /// An empty body has none.
    pub arrival: Option<Arrival>,
    pub nonces: Vec<u8>,
    /// After this block or any later one.
    pub state: State,
}

pub struct Salvaged {
    pub from: ValidatorId,
    pub height: Height,
    /// `None` if the peer lied.
    pub block: Option<(Arc<Header>, Bytes, Arc<Transfers>)>,
}

impl Salvage {
    pub fn run(self, chain: &Chain) -> Salvaged {
        let Self { from, header, arrival, nonces, state } = self;
        let height = header.height;
        let body = arrival.map_or(Some(Bytes::new()), |arrival| arrival.check(chain, header.body));
        let block = body.and_then(|body| {
            let transfers = expand(chain, &header, &body, &nonces, &state)?;
            Some((header.into(), body, transfers.into()))
        });
        Salvaged { from, height, block }
    }
}

/// The transfers, if these are their nonces.
fn expand(chain: &Chain, header: &Header, body: &[u8], nonces: &[u8], later: &State) -> Option<Transfers> {
    let transfers = Transfers::expand(body, nonces, chain.slot_of(header.beat), chain.id(), later).ok();
    transfers.filter(|it| it.root() == header.transfers_root)
}
