//! What the lab reads from honest nodes' stores: each block as it becomes final, before it can be
//! pruned, and at the end of a run which bodies are left, and whether the node could start again.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_ledger::{Chunk, State};
use tessel_protocol::{Chain, Checkpoint, Header, Height, Round, Time, encode};
use tessel_replica::{Replica, Role, Settings, Setup};
use tessel_signer::Signer;
use tessel_store::{Store, StoreError};
use xxhash_rust::xxh3::Xxh3;

use crate::record::Bodies;

/// A final block, as some honest node's store holds it.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StoredBlock {
    pub header: Header,
    /// `None` if the node reported the block final, and its store could not give the body.
    pub body: Option<Bytes>,
}

/// Hands `keep` a block that a node has reported final, and then its ancestors for as long as `keep`
/// says that they are new to it. A crash can leave a block final that no node ever reports.
pub fn read_final(
    store: &Store,
    header: &Header,
    mut keep: impl FnMut(StoredBlock) -> Result<bool>,
) -> Result<()> {
    let mut block = StoredBlock { header: header.clone(), body: store.body(&header.checkpoint())? };
    loop {
        let parent = block.header.parent;
        if !keep(block)? {
            return Ok(());
        }
        let (Some(header), Some(body)) = (store.header(&parent)?, store.body(&parent)?) else {
            return Ok(());
        };
        block = StoredBlock { header, body: Some(body) };
    }
}

/// Lists the bodies in a store, and reads the final ones that `is_known` denies: a node that passes over
/// a block by a snapshot never reports it.
pub fn take_stock(
    store: &Store,
    is_known: impl Fn(&Checkpoint) -> bool,
) -> Result<(Bodies, Vec<StoredBlock>)> {
    let (mut bodies, mut unknown) = (Bodies::default(), Vec::new());
    for header in store.stored_after(Round(0))? {
        let checkpoint = header.checkpoint();
        if store.final_header(header.height)?.as_ref() != Some(&header) {
            bodies.others.push((header.height, checkpoint));
            continue;
        }
        bodies.add_final(header.height);
        if !is_known(&checkpoint) {
            unknown.push(StoredBlock { header, body: store.body(&checkpoint)? });
        }
    }
    Ok((bodies, unknown))
}

/// Starts replicas from stores, as a node does.
pub struct Reopener<'a> {
    chain: &'a Arc<Chain>,
    genesis: &'a State,
    /// By [`fingerprint`]. Loading a large state takes seconds, and most stores hold the same bytes.
    states: Mutex<HashMap<u128, State>>,
}

impl<'a> Reopener<'a> {
    pub fn new(chain: &'a Arc<Chain>, genesis: &'a State) -> Self {
        Self { chain, genesis, states: Mutex::default() }
    }

    pub fn reopen(&self, store: Store, signer: Signer, now: Time) -> Result<()> {
        let (chain, state) = (Arc::clone(self.chain), self.load_state(&store)?);
        let role = Role::Validator(signer);
        Replica::new(Setup { chain, role, store, state, seed: 0, settings: Settings::default() }, now)?;
        Ok(())
    }

    fn load_state(&self, store: &Store) -> Result<State, StoreError> {
        let fingerprint = fingerprint(store)?;
        let mut states = self.states.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(state) = states.get(&fingerprint) {
            return Ok(state.clone());
        }
        let state = store.load_state(self.chain, || Ok(self.genesis.clone()))?;
        states.insert(fingerprint, state.clone());
        Ok(state)
    }
}

/// A hash of all that a state is loaded from: the newest snapshot, and the applied blocks since.
fn fingerprint(store: &Store) -> Result<u128, StoreError> {
    let mut hasher = Xxh3::new();
    let snapshot = store.snapshot_heights()?.last().copied().unwrap_or_default();
    let base = store.final_header(snapshot)?;
    hasher.update(&encode(&(snapshot, &base)));
    for index in 0..base.map_or(0, |header| Chunk::count(&header.state)) {
        hasher.update(&encode(&store.snapshot_chunk(snapshot, index)?));
    }
    for height in snapshot.0 + 1..=store.applied()?.map_or(0, |header| header.height.0) {
        let header = store.final_header(Height(height))?;
        let body = header.as_ref().map(|header| store.body(&header.checkpoint())).transpose()?;
        hasher.update(&encode(&(header, body)));
    }
    Ok(hasher.digest128())
}
