//! The real API, store and pool, with the test in the place of consensus. So a test decides exactly
//! when a block is final, and can play 1,200 validators or a fork in one process.

mod status;

use std::net::TcpListener;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tessel_client::{Client, Verifier};
use tessel_consensus::Signal;
use tessel_ledger::{Draft, Executed, Pool, Refusal, State};
use tessel_node::api::{Limits, Server};
use tessel_node::attendance::Attendance;
use tessel_node::devnet;
use tessel_node::handle::{self, Handle, Publisher, Tip, Wiring};
use tessel_protocol::{
    Beat, MAX_BODY_BYTES, Round, Rules, Slot, Time, Transfer, ValidatorId, Vote, Wallet, fixture,
};
use tessel_protocol::{Certificate, Chain, Evidence, Genesis, Header, Height, Offence, SignedTransfer};
use tessel_protocol::{SigningKey, Statement, Verified, bls::SecretKey};
use tessel_replica::{Errand, Event, FinalBlock, Found, Input, Message, OldBlock, Output, Phase, Status};
use tessel_store::{Batch, MemoryFs, Store};

pub const WALLETS: u32 = 100;
pub const TIMES: [u64; 3] = [20, 150, 280];

pub struct Stage {
    pub chain: Arc<Chain>,
    pub client: Client,
    pub url: String,
    pub handle: Handle,
    #[allow(dead_code, reason = "only the API's tests use it")]
    pub writing_since: handle::WritingSince,
    core: Arc<Mutex<Core>>,
    server: Server,
}

pub struct Core {
    pub disk: Arc<MemoryFs>,
    chain: Arc<Chain>,
    store: Store,
    pool: Pool,
    /// What the lanes hold.
    spread: Vec<Verified<SignedTransfer>>,
    state: State,
    tip: Option<(Header, Certificate)>,
    status: Status,
    halting: bool,
    /// While this is set, its blocks are old ones, and so meet no challenge.
    pub is_replaying: bool,
    clock: Arc<AtomicU64>,
    /// The API's monotonic clock, which moves only when a test moves it.
    pub timer: Arc<Mutex<Instant>>,
    publisher: OnceLock<Publisher>,
    /// While this is `Some`, submissions queue here, as they would behind a core that is busy.
    pub queue: Option<Vec<Input>>,
    /// The old blocks that errands find.
    peers: Vec<Arc<OldBlock>>,
    /// Those who sign the next block's certificates.
    pub voters: Vec<u16>,
    attendance: Attendance,
    /// How far its clock is ahead of the real one.
    waited: Duration,
}

impl Stage {
    pub fn new(validators: u16, limits: Limits) -> Self {
        Self::of(Genesis { name: "staged".into(), ..fixture::genesis(validators) }, limits)
    }

    /// The same, with other names in the fixture's genesis.
    pub fn of(genesis: Genesis, limits: Limits) -> Self {
        Self::around(Core::funding(genesis, WALLETS), limits)
    }

    /// With a store in a real folder, which keeps statements.
    #[allow(dead_code, reason = "only a benchmark uses it")]
    pub fn on_disk(validators: u16, wallets: u32, folder: &std::path::Path) -> Self {
        let core = Core::funding(fixture::genesis(validators), wallets);
        let store = Store::open(folder, core.chain.id()).unwrap();
        store.keep_statements(&core.chain, tessel_store::SPAN_TRANSFERS).unwrap();
        Self::around(Core { store, ..core }, Limits::default())
    }

    /// A node that starts with proof of a fork on its disk, and whose core has not yet taken a step.
    #[allow(dead_code, reason = "only the API's tests use it")]
    pub fn restarted_after_a_fork(&self) -> Self {
        let mut core = Core::new(self.chain.clone(), self.core().state.clone());
        let mut batch = Batch::default();
        batch.evidence(self.handle.evidence().unwrap());
        core.store.write(batch).unwrap();
        core.status.phase = Phase::Halted;
        Self::around(core, Limits::default())
    }

    fn around(core: Core, limits: Limits) -> Self {
        let (chain, store, status, clock) =
            (core.chain.clone(), core.store.clone(), core.status.clone(), core.clock.clone());
        let timer = Arc::clone(&core.timer);
        let tip = Tip::at(&chain, None, core.state.clone());
        let core = Arc::new(Mutex::new(core));
        let inbox = Arc::downgrade(&core);
        let writing_since = handle::WritingSince::default();
        let (publisher, handle) = handle::connect(Wiring {
            store,
            tip,
            status,
            submit: Box::new(move |input| {
                inbox.upgrade().map(|core| core.lock().unwrap().handle(input)).is_some()
            }),
            clock: Box::new(move || Time(clock.load(Ordering::Relaxed))),
            timer: Box::new(move || *timer.lock().unwrap()),
            counters: Box::new(Vec::new),
            writing_since: Arc::clone(&writing_since),
        })
        .unwrap();
        assert!(core.lock().unwrap().publisher.set(publisher).is_ok());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let client = Client::new(&url, Verifier::new(chain.clone()).noting_forks_in(None)).unwrap();
        Self {
            server: Server::start(listener, handle.clone(), limits).unwrap(),
            chain,
            client,
            url,
            handle,
            writing_since,
            core,
        }
    }

    pub fn core(&self) -> MutexGuard<'_, Core> {
        self.core.lock().unwrap()
    }

    /// Runs a test's body, and fails it if it hangs, as it would on a lost notification.
    pub fn run<T>(&self, body: impl Future<Output = T>) -> T {
        let patience = Duration::from_secs(120);
        self.server.runtime().block_on(async { tokio::time::timeout(patience, body).await }).unwrap()
    }

    /// Five units from a development wallet, changed by `edit` before it is signed.
    pub fn transfer(&self, from: u32, nonce: u64, edit: impl FnOnce(&mut Transfer)) -> SignedTransfer {
        let wallet = Wallet::dev(from);
        let (chain, from, to) = (self.chain.id(), wallet.address(), Wallet::dev(WALLETS - 1).address());
        let mut transfer =
            Transfer { chain, from, to, amount: 5, fee: 1, nonce, last_valid_slot: Slot(1_000), tag: None };
        edit(&mut transfer);
        wallet.sign(transfer)
    }

    pub fn payment(&self, from: u32, nonce: u64) -> SignedTransfer {
        self.transfer(from, nonce, |_| {})
    }
}

impl Core {
    fn funding(genesis: Genesis, wallets: u32) -> Self {
        let state = State::new(devnet::accounts(wallets), 0).unwrap();
        let (supply, summary) = (u64::from(wallets) * devnet::FIRST_BALANCE, state.summary());
        Self::new(Arc::new(Chain::new(Genesis { supply, state: summary, ..genesis }).unwrap()), state)
    }

    fn new(chain: Arc<Chain>, state: State) -> Self {
        let status = status::at_genesis(&chain);
        let disk = Arc::new(MemoryFs::default());
        Self {
            store: Store::new(disk.clone(), chain.id()).unwrap(),
            disk,
            spread: Vec::new(),
            pool: Pool::new(&chain, Pool::DEFAULT_LIMIT, state.clone(), Slot(0)),
            voters: (0..).take(chain.quorum()).collect(),
            attendance: Attendance::new(chain.clone(), Instant::now()),
            waited: Duration::ZERO,
            tip: None,
            clock: Arc::default(),
            timer: Arc::new(Instant::now().into()),
            publisher: OnceLock::new(),
            queue: None,
            peers: Vec::new(),
            halting: false,
            is_replaying: false,
            status,
            state,
            chain,
        }
    }

    pub fn handle(&mut self, input: Input) {
        match (&mut self.queue, input) {
            (Some(queue), input) => queue.push(input),
            (None, Input::Submit { ticket, transfers }) => {
                let refusal = self.status.phase.refusal();
                let admit = |transfer| refusal.map_or_else(|| self.take(transfer), Err);
                let results = transfers.into_iter().map(admit).collect();
                self.output(Output::Admitted { ticket, results });
            }
            (None, Input::Errand { ticket, errand }) => {
                let found = self.peers.iter().find(|block| errand == Errand::Block(block.header.height));
                let found = found.cloned().map_or(Found::Nothing, Found::Block);
                self.output(Output::Errand { ticket, found });
            }
            (None, _) => panic!("the API may only submit"),
        }
    }

    /// Puts a transfer in the lanes, as another node would.
    pub fn receive(&mut self, signed: SignedTransfer) {
        self.admit(signed.verify(&self.chain).unwrap());
    }

    pub fn admit(&mut self, verified: Verified<SignedTransfer>) {
        self.spread.push(verified);
    }

    fn take(&mut self, verified: Verified<SignedTransfer>) -> Result<(), Refusal> {
        self.pool.admit(verified.clone(), Time(0)).map(|()| self.admit(verified))
    }

    /// Pays what it can, by fee and then by age.
    fn fill(&self, draft: &mut Draft, max_bytes: usize) -> Bytes {
        let (mut left, mut body, mut count) = (Vec::from_iter(&self.spread), Vec::new(), usize::MAX);
        left.sort_by_key(|it| std::cmp::Reverse(it.transfer.fee));
        while std::mem::replace(&mut count, left.len()) > left.len() {
            left.retain(|it| !draft.add(it, &mut body, max_bytes));
        }
        body.into()
    }

    /// Finalizes all that can run, in the last beat of the next slot. Returns when the API was told.
    pub fn finalize(&mut self) -> Instant {
        self.finalize_in(self.status.round, self.beat_after(1), TIMES)
    }

    /// The same in a given round, proposed, justified and final at `times`, in milliseconds from its beat's start.
    pub fn finalize_in(&mut self, round: Round, beat: Beat, times: [u64; 3]) -> Instant {
        self.advance(round, beat, times, false)
    }

    /// One signature by the sum of the voters' keys is the sum of their signatures, and hundreds of times as quick.
    fn certify(&self, vote: Vote) -> Certificate {
        let key = SecretKey::sum(self.voters.iter().map(|&voter| fixture::key(voter)));
        let share = key.sign(&self.chain.message(&Statement::Vote(vote)));
        let signers = self.chain.members().set_of(self.voters.iter().copied().map(ValidatorId));
        Certificate { vote, signers, signature: self.chain.scheme().aggregate(&[&share]).unwrap() }
    }

    fn beat_after(&self, slots: u32) -> Beat {
        self.status.final_beat + slots * self.chain.beats_per_slot()
    }

    /// The status that comes with the block is the first to say that the node has halted.
    pub fn finalize_as_it_halts(&mut self) {
        self.halting = true;
        self.finalize();
    }

    /// Stores a block of all that the pool can run, which is never final. Then takes up a snapshot of
    /// an empty block of that height.
    pub fn abandon_and_skip(&mut self) {
        let (header, body, executed) = self.build(self.status.round, self.beat_after(1), MAX_BODY_BYTES);
        let mut batch = Batch::default();
        batch.block(header.into(), body, executed.transfers);
        self.store.write(batch).unwrap();
        self.advance(self.status.round + 1, self.beat_after(2), TIMES, true);
    }

    /// Stores a block with no finalize certificate of its own, for a later [`Self::finalize`] to cover.
    pub fn add_uncertified(&mut self) {
        let (header, body, executed) = self.build(self.status.round, self.beat_after(1), MAX_BODY_BYTES);
        let justify = self.certify(header.link());
        let (mut batch, stored) = (Batch::default(), Arc::new(header.clone()));
        batch.block(stored.clone(), body, executed.transfers.clone());
        batch.certificate(justify.clone().verify(&self.chain).unwrap());
        batch.anchor(stored.clone());
        batch.apply(stored, executed.transfers.clone());
        self.store.write(batch).unwrap();
        (self.status.finalized, self.status.height) = (header.checkpoint(), header.height);
        (self.status.round, self.status.final_beat) = (header.round + 1, header.beat);
        self.spread.retain(|it| executed.transfers.position(&it.transfer.id()).is_none());
        self.pool.settle(self.chain.slot_closed_by(header.beat), &executed);
        (self.state, self.tip) = (executed.state, Some((header, justify)));
    }

    fn build(&self, round: Round, beat: Beat, max_bytes: usize) -> (Header, Bytes, Executed) {
        let mut draft = Draft::new(&self.state, &self.chain, self.chain.slot_of(beat));
        let body = self.fill(&mut draft, max_bytes.min(self.chain.room(self.status.final_beat, beat)));
        let executed = draft.finish();
        let header = Header {
            extension: self.chain.extension(),
            round,
            beat,
            height: self.status.height + 1,
            proposer: ValidatorId(self.voters[round.0 as usize * 7919 % self.voters.len()]),
            parent: self.status.finalized,
            parent_certificate: self.tip.clone().map(|(_, justification)| justification),
            body: tessel_network::shards::commit(Rules::V4, &body),
            transfers: executed.transfers.len() as u32,
            transfers_root: executed.transfers.root(),
            state: executed.state.summary(),
        };
        (header, body, executed)
    }

    fn advance(&mut self, round: Round, beat: Beat, times: [u64; 3], skip: bool) -> Instant {
        let ([proposed, justified, finalized], closed) = (times, self.chain.slot_closed_by(beat));
        let (header, body, executed) = self.build(round, beat, if skip { 0 } else { MAX_BODY_BYTES });
        let (checkpoint, height, start) = (header.checkpoint(), header.height, self.chain.time_of(beat));
        let votes = [header.link(), Vote::Finalize { target: checkpoint }];
        let certificates = votes.map(|vote| self.certify(vote));

        let (mut batch, stored) = (Batch::default(), Arc::new(header.clone()));
        batch.block(stored.clone(), body, executed.transfers.clone());
        certificates.iter().for_each(|signed| batch.certificate(signed.clone().verify(&self.chain).unwrap()));
        batch.anchor(stored.clone());
        match skip {
            true => batch.skip_to(stored.clone(), executed.state.clone()),
            false => batch.apply(stored.clone(), executed.transfers.clone()),
        }
        self.store.write(batch).unwrap();

        self.event(
            start + proposed,
            Event::Seen { checkpoint, beat, proposer: header.proposer, transfers: header.transfers },
        );
        for (Certificate { vote, signers, .. }, ms) in
            certificates.clone().into_iter().zip([justified, finalized])
        {
            self.event(start + ms, Event::Accepted { vote, signers });
        }
        self.event(start + finalized, Event::Reported { checkpoint, beat, height });
        let proof = self.store.finality_proof(height).unwrap().unwrap();
        let block =
            FinalBlock { proof, transfers: executed.transfers.clone(), state: executed.state.clone() };
        let told = Instant::now();
        (self.status.justified, self.status.finalized) = (checkpoint, checkpoint);
        (self.status.height, self.status.anchored) = (height, height);
        (self.status.round, self.status.final_beat) = (round + 1, beat);
        if let Input::Challenges { own, .. } = self.publisher.get().unwrap().draw_challenges()
            && !self.is_replaying
        {
            self.status.met = Some(own);
        }
        if self.halting {
            self.status.phase = Phase::Halted;
        }
        self.output(match skip {
            true => Output::Skipped { header: stored, state: executed.state.clone() },
            false => Output::Reported(block.into()),
        });
        let failed = match skip {
            true => self.pool.skip_to(closed, executed.state.clone()),
            false => self.pool.settle(closed, &executed),
        };
        self.output(Output::Failed(failed));
        (self.state, self.tip) = (executed.state, Some((header, certificates[0].clone())));
        told
    }

    /// Says that the pool has dropped a transfer, as a full one would.
    #[allow(dead_code, reason = "only the API's tests use it")]
    pub fn give_back(&mut self, signed: &SignedTransfer, refusal: Refusal) {
        self.output(Output::Failed(vec![(signed.transfer.id(), refusal)]));
    }

    pub fn pending(&self) -> usize {
        self.pool.len()
    }

    /// Gives peers a copy of the block at this height.
    #[allow(dead_code, reason = "only the API's tests use it")]
    pub fn share(&mut self, height: Height) {
        self.peers
            .extend(OldBlock::read(&self.store, &self.chain, height, &self.state).unwrap().map(Arc::new));
    }

    /// Drops the bodies of all blocks so far but the last.
    pub fn prune(&mut self) {
        let mut batch = Batch::default();
        // The store keeps what a restart would replay, and a snapshot makes that nothing.
        batch.snapshot(self.status.height, self.state.clone());
        self.store.write(std::mem::take(&mut batch)).unwrap();
        batch.prune(Height(1)..self.status.height);
        self.store.write(batch).unwrap();
        assert!(self.store.history_start().unwrap() > Height(1));
    }

    /// Makes it an archive that has given up the bodies before this height.
    pub fn expect_history_from(&mut self, first: Height) {
        let history = Arc::make_mut(&mut self.status.history);
        (history.kept, history.given_up) = ([Height(1)..Height(u32::MAX)].into(), [Height(0)..first].into());
        self.publish(Vec::new());
    }

    /// Takes from the index, behind its back, the entries that `is_lost` picks by their order.
    pub fn lose_entries(&mut self, is_lost: impl Fn(usize) -> bool) {
        self.store.index().unwrap().lose(is_lost);
    }

    /// Changes every byte of the log, which has all the bodies.
    pub fn rot_bodies(&mut self) {
        for (path, _) in self.disk.files().iter().filter(|(path, _)| path.starts_with("store/log")) {
            self.disk.edit(path, |bytes| bytes.iter_mut().for_each(|byte| *byte ^= 1));
        }
    }

    /// Makes each body differ from its header.
    pub fn spoil_bodies(&mut self) {
        (1..=self.status.height.0).for_each(|height| self.store.spoil_nonces(Height(height)).unwrap());
    }

    /// Reports evidence that `ours` finalized the tip, and `theirs` another block in its round.
    pub fn convict(&mut self, ours: impl IntoIterator<Item = u16>, theirs: impl IntoIterator<Item = u16>) {
        let (chain, target) = (&self.chain, self.status.finalized);
        let offence = Offence::votes(
            fixture::certificate(chain, Vote::Finalize { target }, ours),
            fixture::certificate(chain, fixture::finalize(target.round.0, 1), theirs),
        );
        let mut evidence = Evidence::new(chain);
        evidence.add(&offence.verify(chain).unwrap(), chain);
        self.output(Output::Evidence(evidence.into()));
    }

    /// Lets slots pass, in which the peers that are pinged say whether they can vote, or say nothing.
    #[allow(dead_code, reason = "only the pages' tests use it")]
    pub fn take_attendance(&mut self, slots: u32, answer: impl Fn(u16) -> Option<bool>) {
        self.status.slot = self.chain.slot_at(Time(self.clock.load(Ordering::Relaxed)));
        for _ in 0..4 * slots {
            self.waited += self.chain.slot_duration() / 4;
            let now = Instant::now() + self.waited;
            let called = self.attendance.call(now, &self.status).unwrap();
            for (peer, can_lead) in called.into_iter().filter_map(|peer| Some((peer, answer(peer.0)?))) {
                let signal = Signal::Pong { sent: Time(0), leads_from: can_lead.then_some(Round(0)) };
                self.attendance.on_message(now, peer, &Message::Signal { signal, best: None });
            }
            self.publisher.get().unwrap().publish_validators(self.attendance.report(now, &self.status));
        }
    }

    pub fn enter(&mut self, phase: Phase) {
        self.status.phase = phase;
        self.publish(Vec::new());
    }

    pub fn fall_behind_from(&mut self, time: Time) {
        self.status.behind_from = Some(time);
        self.publish(Vec::new());
    }

    pub fn assure(&mut self, assurance: tessel_signer::Assurance) {
        self.status.assurance = Some(assurance);
        self.publish(Vec::new());
    }

    /// Its key has no seat any more, and it has no upstream.
    pub fn strand(&mut self) {
        self.status.doubt = Some(tessel_replica::Doubt::Unseated);
        self.enter(Phase::CatchingUp);
    }

    pub fn quote(&mut self, fee: u64) {
        self.status.fee_now = fee;
        self.publish(Vec::new());
    }

    pub fn set_clock(&mut self, time: Time) {
        self.clock.store(time.0, Ordering::Relaxed);
    }

    fn event(&mut self, time: Time, event: Event) {
        self.set_clock(time);
        self.output(Output::Event(event));
    }

    fn output(&mut self, output: Output) {
        self.attendance.on_output(Instant::now() + self.waited, &output, &self.status);
        self.publish(vec![output]);
    }

    fn publish(&self, outputs: Vec<Output>) {
        let now = Time(self.clock.load(Ordering::Relaxed));
        self.publisher.get().unwrap().publish(now, outputs, self.status.clone());
    }
}
