//! A small chain for the tests of single parts. Every signature on it passes.

use std::sync::Arc;

use tessel_ledger::State;
use tessel_network::shards::Part;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Account, Chain, Genesis, Header, Slot, Wallet};

use crate::work::{Execution, Valid};

pub struct Ledger {
    pub chain: Arc<Chain>,
    /// By height. The genesis has no header.
    blocks: Vec<(Option<Header>, State)>,
}

impl Ledger {
    pub fn new() -> Self {
        let account = Account { address: Wallet::dev(0).address(), balance: 1_000_000, nonce: 0 };
        let state = State::new(vec![account], 0).unwrap();
        let genesis = Genesis { state: state.summary(), ..fixture::genesis(4) };
        let chain = Arc::new(Chain::with_scheme(genesis, Box::new(Credulous)).unwrap());
        Self { chain, blocks: vec![(None, state)] }
    }

    /// A part in which the only account pays itself, and burns `fee`.
    pub fn payment(fee: u8) -> Part {
        Part::new([&[0, 1, 0, fee, 0][..], &[0; 64]].concat().into())
    }

    pub fn header(&self, height: usize) -> Option<&Header> {
        self.blocks[height].0.as_ref()
    }

    pub fn state(&self, height: usize) -> &State {
        &self.blocks[height].1
    }

    pub fn start(&self, parent: usize, slot: u32) -> Execution {
        Execution::start(&self.chain, self.header(parent), self.state(parent), Slot(slot)).unwrap()
    }

    /// The header of a valid child of the block at height `parent`.
    pub fn child(&self, parent: usize, slot: u32, parts: &[Part]) -> Header {
        let finished = self.start(parent, slot).apply(&self.chain, parts.to_vec()).unwrap().finish();
        Header {
            parts: parts.iter().map(Part::name).collect(),
            transfers: finished.executed().transfers.len() as u32,
            transfers_root: finished.executed().transfers.root(),
            state: finished.executed().state.summary(),
            ..fixture::header(&self.chain, self.header(parent), slot)
        }
    }

    /// Adds a block.
    pub fn grow(&mut self, slot: u32, parts: &[Part]) -> (Header, Valid) {
        let parent = self.blocks.len() - 1;
        let header = self.child(parent, slot, parts);
        let execution = self.start(parent, slot).apply(&self.chain, parts.to_vec()).unwrap();
        let valid = execution.finish().validate(&header).unwrap();
        self.blocks.push((Some(header.clone()), valid.executed().state.clone()));
        (header, valid)
    }
}
