//! A final block's body with its nonces, which together are its *record*. Any later state is enough to check one against
//! its header, so history can be fetched and checked in any order.

use std::sync::Arc;

use bytes::Bytes;
use tessel_ledger::{State, Transfers};
use tessel_network::shards::Body;
use tessel_protocol::{Chain, Checkpoint, Header, Height, ValidatorId};
use tessel_store::{Store, StoreError};

/// A final block that has been checked against its header.
#[derive(Debug)]
pub struct OldBlock {
    pub header: Arc<Header>,
    pub body: Bytes,
    pub transfers: Arc<Transfers>,
}

impl OldBlock {
    /// `later` is the state after this block, or after any later one. `chain` too is in its epoch or a later one.
    pub fn check(chain: &Chain, header: Arc<Header>, mut record: Bytes, later: &State) -> Option<Self> {
        let (body, chain) = (Self::take_body(chain, &header, &mut record)?, &chain.of(&header));
        let transfers =
            Transfers::expand(&body, &record, chain.slot_of(header.beat), chain.id(), later).ok()?;
        (transfers.root() == header.transfers_root).then(|| Self {
            header,
            body,
            transfers: transfers.into(),
        })
    }

    /// Takes the body off a record, if it is the header's. That needs no state, and leaves the nonces unchecked.
    pub fn take_body(chain: &Chain, header: &Header, record: &mut Bytes) -> Option<Bytes> {
        let body = (header.body.size() <= record.len()).then(|| record.split_to(header.body.size()))?;
        (Body::new(chain.of(header).rules(), body.clone()).name() == header.body).then_some(body)
    }

    /// `None` if the store lacks the body, or has a damaged one.
    pub fn read(
        store: &Store,
        chain: &Chain,
        height: Height,
        later: &State,
    ) -> Result<Option<Self>, StoreError> {
        let Some(header) = store.final_header(height)? else { return Ok(None) };
        let Some(record) = read_record(store, &header.checkpoint())? else { return Ok(None) };
        let block = Self::check(chain, header.into(), record, later);
        if block.is_none() {
            store.reject(height);
        }
        Ok(block)
    }

    pub fn record(&self) -> Bytes {
        [&self.body[..], &self.transfers.nonces()].concat().into()
    }
}

pub(super) fn read_record(store: &Store, block: &Checkpoint) -> Result<Option<Bytes>, StoreError> {
    Ok(store.body(block)?.zip(store.nonces(block)?).map(|(body, nonces)| [body, nonces].concat().into()))
}

pub struct Inspection {
    pub header: Arc<Header>,
    pub origin: Origin,
    pub later: State,
}

pub enum Origin {
    Store(Store),
    Peer(ValidatorId, Vec<Bytes>),
}

pub struct Inspected {
    pub height: Height,
    /// `None` if the record was the store's.
    pub from: Option<ValidatorId>,
    /// `None` if the record was missing or false, or the disk did not answer.
    pub block: Option<OldBlock>,
}

impl Inspection {
    pub(super) fn run(self, chain: &Chain) -> Result<Inspected, StoreError> {
        let Self { header, origin, later } = self;
        let height = header.height;
        let (from, block) = match origin {
            Origin::Store(store) => match OldBlock::read(&store, chain, height, &later) {
                Err(StoreError::Hung(_)) => (None, None),
                block => (None, block?),
            },
            Origin::Peer(peer, pages) => {
                (Some(peer), OldBlock::check(chain, header, pages.concat().into(), &later))
            }
        };
        Ok(Inspected { height, from, block })
    }
}
