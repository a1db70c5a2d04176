//! A made-up chain, and the stores of honest nodes that have followed it.

use std::sync::Arc;

use bytes::Bytes;
use tessel_ledger::{Draft, Executed, State};
use tessel_network::shards;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Account, Address, Chain, Genesis, Header, Height, Rules, SignedTransfer, Slot};
use tessel_protocol::{Enactment, Hash, Parameters, Registry, Transfer, Vote, WalletSignature};
use tessel_replica::{Limits, Message, Request, Trail, serve};
use tessel_store::{Batch, MemoryFs, Store};

#[derive(Clone)]
pub struct Block {
    pub header: Arc<Header>,
    pub body: Bytes,
    pub executed: Executed,
    /// It has a finalize certificate of its own. Every block has a justify certificate.
    finalized: bool,
    /// The one that it has made, if any.
    registry: Option<Arc<Registry>>,
}

#[derive(Clone)]
pub struct History {
    pub chain: Arc<Chain>,
    pub genesis: State,
    pub limits: Limits,
    pub blocks: Vec<Block>,
}

impl History {
    /// A block in each slot up to `length`. `finalized` is asked about each height.
    pub fn new(limits: Limits, length: u32, finalized: impl FnMut(u32) -> bool) -> Self {
        Self::with_idle_accounts(0, limits, length, finalized)
    }

    /// The same, with empty accounts that make its snapshots longer.
    pub fn with_idle_accounts(
        idle: u32,
        limits: Limits,
        length: u32,
        mut finalized: impl FnMut(u32) -> bool,
    ) -> Self {
        let account = Account { address: Address([1; 32]), balance: 1 << 40, nonce: 0 };
        let empty = |number| Account { address: Address(Hash::of("idle", &number).0), balance: 0, nonce: 0 };
        let mut history = Self::founded(limits, [account].into_iter().chain((0..idle).map(empty)).collect());
        (1..=length).for_each(|slot| history.add(slot, finalized(slot)));
        history
    }

    /// A chain with no block yet.
    pub fn founded(limits: Limits, accounts: Vec<Account>) -> Self {
        Self::founded_under(fixture::PARAMETERS, limits, accounts)
    }

    pub fn founded_under(parameters: Parameters, limits: Limits, accounts: Vec<Account>) -> Self {
        let supply = accounts.iter().map(|account| account.balance).sum();
        let genesis = State::new(accounts, 0).unwrap();
        let founded = Genesis { state: genesis.summary(), supply, ..fixture::genesis_with(1, parameters) };
        let chain = Arc::new(Chain::with_scheme(founded, Box::new(Credulous)).unwrap());
        Self { chain, genesis, limits, blocks: Vec::new() }
    }

    /// Adds a block in which each account pays itself, up to the first that is empty.
    pub fn add(&mut self, slot: u32, finalized: bool) {
        let (chain, parent) = (&self.chain, self.blocks.last());
        let state = parent.map_or(&self.genesis, |parent| &parent.executed.state);
        let mut transfers = Vec::new();
        for Account { address: from, nonce, .. } in
            (0..).map_while(|it| state.get(it).filter(|it| it.balance > 0))
        {
            let (amount, fee, last_valid_slot, tag) = (1, 1_000, Slot(slot), None);
            let transfer =
                Transfer { chain: chain.id(), from, to: from, amount, fee, nonce, last_valid_slot, tag };
            let signed = SignedTransfer::new(transfer, WalletSignature([0; 64]));
            transfers.push(signed.verify(chain).unwrap());
        }
        self.add_with(slot, finalized, |draft| {
            let mut body = Vec::new();
            transfers.iter().for_each(|it| _ = draft.add(it, &mut body, 200_000));
            body.into()
        });
    }

    /// Adds a block with a stamp, and then the transfers that `fill` executes and spells.
    pub fn add_with(&mut self, slot: u32, finalized: bool, fill: impl FnOnce(&mut Draft) -> Bytes) {
        let (chain, parent) = (&self.chain, self.blocks.last());
        let mut draft =
            Draft::new(parent.map_or(&self.genesis, |parent| &parent.executed.state), chain, Slot(slot));
        let stamp = draft.stamp(challenge_for(slot));
        let body = Bytes::from([&stamp[..], &fill(&mut draft)].concat());
        let executed = draft.finish();
        let parent = parent.map(|parent| &*parent.header);
        let plain = fixture::header(chain, parent, slot);
        let before = self.blocks.iter().rev().find_map(|it| it.registry.clone()).unwrap_or_default();
        let (extension, registry) = Enactment::new(chain, parent, before, plain.beat).finish();
        let header = Header {
            extension,
            body: shards::commit(Rules::V4, &body),
            transfers: executed.transfers.len() as u32,
            transfers_root: executed.transfers.root(),
            state: executed.state.summary(),
            ..plain
        };
        self.blocks.push(Block { header: header.into(), body, executed, finalized, registry });
    }

    /// The store of an archive that has every block.
    pub fn store(&self) -> Store {
        let store = Store::new(Arc::new(MemoryFs::default()), self.chain.id()).unwrap();
        self.publish(&store, Slot(u32::MAX));
        store
    }

    /// The store of a node that keeps as few bodies as it may.
    pub fn pruned_store(&self) -> Store {
        let store = self.store();
        prune(&store);
        store
    }

    /// The store of a node that keeps the bodies from this height on.
    pub fn store_from(&self, height: u32) -> Store {
        let (store, mut batch) = (self.store(), Batch::default());
        batch.prune(Height(1)..Height(height));
        store.write(batch).unwrap();
        store
    }

    /// Brings a store up to a slot.
    pub fn publish(&self, store: &Store, last: Slot) {
        let applied = store.applied().unwrap().map_or(0, |tip| tip.height.0 as usize);
        let new = &self.blocks
            [applied..self.blocks.partition_point(|block| self.chain.slot_of(block.header.beat) <= last)];
        let finals = new.iter().rposition(|block| block.finalized).map_or(0, |last| last + 1);
        for (place, Block { header, body, executed, finalized, registry }) in new.iter().enumerate() {
            let mut batch = Batch::default();
            let finalize = finalized.then(|| Vote::Finalize { target: header.checkpoint() });
            for vote in [header.link()].into_iter().chain(finalize) {
                batch.certificate(fixture::quorum(&self.chain, vote).verify(&self.chain).unwrap());
            }
            registry.iter().for_each(|registry| batch.registry(header.clone(), registry.clone()));
            batch.block(header.clone(), body.clone(), executed.transfers.clone());
            if place < finals {
                batch.anchor(header.clone());
                batch.apply(header.clone(), executed.transfers.clone());
                if self.limits.snapshot_before(header.height) == header.height {
                    batch.snapshot(header.height, executed.state.clone());
                }
            }
            store.write(batch).unwrap();
        }
    }

    /// An honest node's answer. But it says of any challenge that it is a block's stamp, which is for the asker to check.
    pub fn answer(&self, store: &Store, request: &Request) -> Option<Message> {
        match request {
            Request::Challenges(asked) => {
                Some(Message::Trail(Trail { challenge: asked[0], legs: Vec::new() }))
            }
            _ => serve(store, &self.chain, request).unwrap(),
        }
    }
}

/// The block of each slot is stamped with this, as if a follower had drawn it just before.
pub fn challenge_for(slot: u32) -> Hash {
    Hash::of("challenge", &slot)
}

pub fn prune(store: &Store) {
    let mut batch = Batch::default();
    batch.prune(Height(1)..Height(u32::MAX));
    store.write(batch).unwrap();
}
