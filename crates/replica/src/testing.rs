//! For testing one part alone: a [`Bench`] has the context and the chain that a part is handed, and
//! [`Effects`] reads what the part left behind. Every signature passes here.

use std::sync::Arc;

use tessel_ledger::State;
use tessel_network::shards::Body;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{
    Account, Beat, Certificate, Chain, Genesis, Header, Parameters, Round, Rules, SkipCertificate, Slot, Time,
};
use tessel_protocol::{ValidatorId, Vote, Wallet};
use tessel_store::{Batch, MemoryFs, Options, Store};

use crate::chain::Blocks;
use crate::context::{Context, Effect};
use crate::event::Event;
use crate::interface::{Output, Recipients};
use crate::limits::Limits;
use crate::message::{Message, Request};
use crate::notice::Notice;
use crate::peers::Peers;
use crate::work::{Execution, Finished, Outcome, Valid};

/// The context of validator 0, at the chain's start.
pub fn context(chain: &Arc<Chain>) -> Context {
    let peers = Peers::new(chain.size(), Some(ValidatorId(0)));
    Context::new(Arc::clone(chain), Limits::default(), peers, 0, Time(0))
}

/// What a part has left in its context, oldest first.
#[derive(Default)]
pub struct Effects {
    pub notices: Vec<Notice>,
    pub outputs: Vec<Output>,
}

impl Effects {
    pub fn take(cx: &mut Context) -> Self {
        let mut effects = Self::default();
        cx.effects().for_each(|effect| match effect {
            Effect::Notice(notice) => effects.notices.push(notice),
            Effect::Output(output) => effects.outputs.push(output),
        });
        effects
    }

    pub fn is_empty(&self) -> bool {
        self.notices.is_empty() && self.outputs.is_empty()
    }

    pub fn events(&self) -> Vec<Event> {
        let event = |output: &Output| if let Output::Event(it) = output { Some(it.clone()) } else { None };
        self.outputs.iter().filter_map(event).collect()
    }

    pub fn sent(&self) -> Vec<(&Recipients, &Message)> {
        let sent = self.outputs.iter().filter_map(|output| match output {
            Output::Send { to, message } => Some((to, &**message)),
            _ => None,
        });
        sent.collect()
    }

    pub fn asked(&self) -> Vec<(ValidatorId, Request)> {
        let asked = self.sent().into_iter().filter_map(|sent| match sent {
            (Recipients::One(peer), Message::Ask(request)) => Some((*peer, request.clone())),
            _ => None,
        });
        asked.collect()
    }

    pub fn run_jobs(self) -> Vec<Outcome> {
        let run = |output| if let Output::Work(job) = output { Some(*job.run().outcome) } else { None };
        self.outputs.into_iter().filter_map(run).collect()
    }
}

/// Validator 0's context and chain, on a store in memory. Nothing reaches the store until [`Self::sync`].
pub struct Bench {
    pub cx: Context,
    pub blocks: Blocks,
    genesis_state: State,
}

impl Bench {
    /// At the genesis of a [`Ledger`].
    pub fn new() -> Self {
        Self::on(&Ledger::new())
    }

    pub fn on(ledger: &Ledger) -> Self {
        let store = Store::new(Arc::new(MemoryFs::default()), ledger.chain.id()).unwrap();
        let mut bench = Self::open(context(&ledger.chain), store, ledger.state(0).clone());
        bench.effects();
        bench
    }

    /// With a store that mends damage, as a running node's does.
    pub fn healing(disk: Arc<MemoryFs>) -> Self {
        let (ledger, options) = (Ledger::new(), Options { heals: true, ..Options::SMALL });
        let store = Store::open_on(disk, "store".as_ref(), ledger.chain.id(), None, options).unwrap();
        Self::open(context(&ledger.chain), store, ledger.state(0).clone())
    }

    fn open(mut cx: Context, store: Store, genesis_state: State) -> Self {
        let state = store.load_state(&cx.chain, || Ok(genesis_state.clone())).unwrap();
        let mut blocks = Blocks::open(&cx, store, state, false).unwrap();
        blocks.resume(&mut cx).unwrap();
        Self { cx, blocks, genesis_state }
    }

    /// The same node after a power cut, with only what was synced.
    pub fn restart(mut self) -> Self {
        self.effects();
        Self::open(self.cx, self.blocks.store().clone(), self.genesis_state)
    }

    /// Sets the clock to `ms` into a slot.
    pub fn at(&mut self, slot: u32, ms: u64) {
        self.cx.now = self.cx.chain.start_of(Slot(slot)) + ms;
    }

    /// Takes out the effects so far.
    pub fn effects(&mut self) -> Effects {
        Effects::take(&mut self.cx)
    }

    /// The header of a valid child of an executed block, or of the genesis. The chain is not told of it.
    pub fn child(&self, parent: Option<&Header>, round: u32, payments: &[Body]) -> Header {
        let header = fixture::header(&self.cx.chain, parent, round);
        commit_to(&self.finish(&header, payments), header)
    }

    fn finish(&self, header: &Header, payments: &[Body]) -> Finished {
        let execution = self.blocks.start_child(&self.cx.chain, header.parent, header.beat).unwrap();
        execution.apply(&self.cx.chain, body_of(payments)).unwrap()
    }

    /// A proposal has arrived, and so has a body of these payments.
    pub fn offer(&mut self, header: &Header, payments: &[Body]) {
        self.blocks.add_candidate(Arc::new(header.clone()));
        self.blocks.add_body(header.round, &body_of(payments));
        self.advance();
    }

    /// A whole block has been found valid.
    pub fn execute(&mut self, header: &Header) {
        let body = self.blocks.get(&header.checkpoint()).unwrap().body.clone().unwrap();
        let valid = self.finish(header, &[body]).validate(header).unwrap();
        self.blocks.on_valid(&mut self.cx, valid);
        self.advance();
    }

    /// A quorum's certificate has arrived.
    pub fn certify(&mut self, vote: Vote) {
        let certificate = fixture::quorum(&self.cx.chain, vote).verify(&self.cx.chain).unwrap();
        self.blocks.accept(&mut self.cx, certificate).unwrap();
        self.advance();
    }

    /// A quorum has voted to skip a round.
    pub fn skip(&mut self, round: u32) {
        let Certificate { signers, signature, .. } = fixture::quorum(&self.cx.chain, fixture::finalize(1, 0));
        let skipped = SkipCertificate { round: Round(round), signers, signature }.verify(&self.cx.chain);
        self.blocks.accept_skip(&mut self.cx, skipped.unwrap());
    }

    /// Adds a valid, justified child of an executed block, or of the genesis.
    pub fn grow(&mut self, parent: Option<&Header>, round: u32, payments: &[Body]) -> Header {
        let header = self.child(parent, round, payments);
        self.offer(&header, payments);
        self.execute(&header);
        self.certify(header.link());
        header
    }

    pub fn finalize(&mut self, header: &Header) {
        self.certify(Vote::Finalize { target: header.checkpoint() });
    }

    pub fn advance(&mut self) {
        self.blocks.advance(&mut self.cx);
    }

    /// Takes the next batch, if the disk is free and there is one. The other effects stay.
    pub fn start_write(&mut self) -> Option<Batch> {
        let mut cx = context(&self.cx.chain);
        self.blocks.flush(&mut cx);
        let batch = |output| if let Output::Write(batch) = output { Some(batch) } else { None };
        Effects::take(&mut cx).outputs.into_iter().find_map(batch)
    }

    pub fn finish_write(&mut self, batch: Batch) {
        self.blocks.store().write(batch).unwrap();
        self.blocks.on_written(&mut self.cx).unwrap();
        self.advance();
    }

    /// Writes until the disk has everything.
    pub fn sync(&mut self) {
        while let Some(batch) = self.start_write() {
            self.finish_write(batch);
        }
        self.blocks.check(self.cx.now).unwrap();
    }
}

/// The body that holds these payments, in order.
pub fn body_of(payments: &[Body]) -> Body {
    Body::new(Rules::V4, payments.iter().flat_map(|payment| payment.bytes().iter().copied()).collect())
}

fn commit_to(finished: &Finished, header: Header) -> Header {
    Header {
        body: finished.inputs().body,
        transfers: finished.executed().transfers.len() as u32,
        transfers_root: finished.executed().transfers.root(),
        state: finished.executed().state.summary(),
        ..header
    }
}

/// One line of valid blocks, as a peer might hold them. It has four validators and one account.
pub struct Ledger {
    pub chain: Arc<Chain>,
    /// By height. The genesis has no header.
    blocks: Vec<(Option<Header>, State)>,
}

impl Ledger {
    pub fn new() -> Self {
        Self::with(fixture::PARAMETERS)
    }

    pub fn with(parameters: Parameters) -> Self {
        let account = Account { address: Wallet::dev(0).address(), balance: 1_000_000, nonce: 0 };
        Self::from(State::new(vec![account], 0).unwrap(), parameters)
    }

    /// With other accounts at the genesis.
    pub fn from(state: State, parameters: Parameters) -> Self {
        let genesis = Genesis { state: state.summary(), ..fixture::genesis_with(4, parameters) };
        let chain = Arc::new(Chain::with_scheme(genesis, Box::new(Credulous)).unwrap());
        Self { chain, blocks: vec![(None, state)] }
    }

    /// A body in which the only account pays itself, and burns `fee`.
    pub fn payment(fee: u8) -> Body {
        Body::new(Rules::V4, [&[0, 1, 0, fee, 0][..], &[0; 64]].concat().into())
    }

    /// Eight payments, which are too long to travel with a header.
    pub fn large_body(fee: u8) -> Body {
        Body::new(Rules::V4, Self::payment(fee).bytes().repeat(8).into())
    }

    pub fn header(&self, height: usize) -> Option<&Header> {
        self.blocks[height].0.as_ref()
    }

    pub fn state(&self, height: usize) -> &State {
        &self.blocks[height].1
    }

    /// Executes a body on the block at height `parent`.
    pub fn finish(&self, parent: usize, beat: Beat, payments: &[Body]) -> Finished {
        let execution =
            Execution::start(&self.chain, self.header(parent), self.state(parent), Default::default(), beat)
                .unwrap();
        execution.apply(&self.chain, body_of(payments)).unwrap()
    }

    /// The header of a valid child of the block at height `parent`.
    pub fn child(&self, parent: usize, round: u32, payments: &[Body]) -> Header {
        let header = fixture::header(&self.chain, self.header(parent), round);
        commit_to(&self.finish(parent, header.beat, payments), header)
    }

    /// Adds a block.
    pub fn grow(&mut self, round: u32, payments: &[Body]) -> (Header, Valid) {
        let parent = self.blocks.len() - 1;
        let header = self.child(parent, round, payments);
        let valid = self.finish(parent, header.beat, payments).validate(&header).unwrap();
        self.blocks.push((Some(header.clone()), valid.executed().state.clone()));
        (header, valid)
    }
}

/// A chain of 4 beats in a slot, which has gone over to so many at this height.
pub fn after_a_change(height: tessel_protocol::Height, blocks_per_slot: u8) -> Chain {
    let chain = fixture::credulous_chain(4);
    fixture::changed(
        &chain,
        Header { height, ..fixture::header(&chain, None, 1) },
        Parameters { blocks_per_slot, ..fixture::PARAMETERS },
    )
}
