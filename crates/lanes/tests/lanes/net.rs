//! Validators whose messages take a step each, and whose jobs take no time.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tessel_lanes::{BatchId, Held, Input, Job, Lanes, Message, Mtu, Output, Parcel, View, packers};
use tessel_ledger::{Draft, Entry, Pool, State, Ticket};
use tessel_protocol::{Account, Chain, Height, Parameters, Rules, SignedTransfer, Slot, Time, Transfer};
use tessel_protocol::{ValidatorId, Wallet, encode, fixture};

const STEP_MS: u64 = 5;
/// Lower ones are for replacements.
const FRESH_SERIALS: u32 = 1 << 30;
const WALLETS: u32 = 4;

pub struct Letter {
    pub from: ValidatorId,
    pub to: ValidatorId,
    pub message: Message,
}

pub struct Net {
    pub chain: Arc<Chain>,
    state: State,
    height: Height,
    lanes: Vec<Lanes>,
    now: Time,
    mail: Vec<Letter>,
    pub held: Vec<Vec<Held>>,
    /// What each has reported as whole, and neither as held nor as gone.
    pub unchecked: BTreeSet<(ValidatorId, BatchId)>,
    /// Those that last reported themselves as slow.
    pub slow: BTreeSet<ValidatorId>,
    /// These report each final block half a second late.
    pub late: BTreeSet<ValidatorId>,
    /// This one's jobs wait here.
    pub stalled: Option<(ValidatorId, VecDeque<Job>)>,
    /// The widest that any has found.
    mtu: Mtu,
    pub early: Vec<Ticket>,
}

impl Net {
    /// They have greeted each other.
    pub fn new(validators: u16) -> Self {
        Self::under(Rules::V8, validators)
    }

    pub fn under(rules: Rules, validators: u16) -> Self {
        Self::with(
            Parameters { rules, blocks_per_slot: 20, slot_bytes: 8_000_000, ..fixture::PARAMETERS },
            validators,
        )
    }

    pub fn with(parameters: Parameters, validators: u16) -> Self {
        let chain = Arc::new(Chain::new(fixture::genesis_with(validators, parameters)).unwrap());
        let account = |wallet| Account { address: Wallet::dev(wallet).address(), balance: 10_000, nonce: 0 };
        let state = State::new((0..WALLETS).map(account).collect(), 0).unwrap();
        let lanes = (0..validators).map(|number| Lanes::new([number as u8; 32])).collect();
        let held = vec![Vec::new(); validators.into()];
        let (mail, unchecked, slow, late, stalled, mtu, early) = Default::default();
        let mut net = Self {
            chain,
            state,
            height: Height(0),
            lanes,
            now: Time(0),
            mail,
            held,
            unchecked,
            slow,
            late,
            stalled,
            mtu,
            early,
        };
        net.show();
        net.run(3_000, |_| true);
        net
    }

    fn show(&mut self) {
        for me in self.chain.clone().validators() {
            let (chain, state, height) = (self.chain.clone(), self.state.clone(), self.height);
            let (closed, head, voters, is_leading, is_behind) = (Slot(0), height, None, false, false);
            let late_ms = if self.late.contains(&me) { 500 } else { 0 };
            let view =
                View { chain, me, state, height, closed, head, voters, is_leading, is_behind, late_ms };
            self.handle(me, Input::View(Some(view)));
        }
    }

    /// A block with these becomes final everywhere.
    pub fn finalize(&mut self, transfers: &[SignedTransfer]) {
        let mut draft = Draft::new(&self.state, &self.chain, Slot(1));
        for signed in transfers {
            assert!(draft.add(&signed.verify(&self.chain).unwrap(), &mut Vec::new(), usize::MAX));
        }
        let executed = draft.finish();
        (self.state, self.height) = (executed.state, self.height + 1);
        for me in self.chain.clone().validators() {
            let (height, transfers) = (self.height, executed.transfers.clone());
            self.handle(me, Input::Final { height, transfers, emptied: [].into() });
        }
        self.show();
    }

    /// This node's clients send these, and its courier chooses the lane.
    pub fn carry(&mut self, me: ValidatorId, transfers: &[SignedTransfer]) -> Pool {
        let mut pool = Pool::new(&self.chain, Pool::DEFAULT_LIMIT, self.state.clone(), Slot(0));
        transfers.iter().for_each(|it| pool.admit(it.verify(&self.chain).unwrap(), self.now).unwrap());
        self.release(me, &mut pool);
        pool
    }

    pub fn release(&mut self, me: ValidatorId, pool: &mut Pool) {
        self.handle(me, Input::Carry(pool.release(self.now)));
    }

    /// So many validators find that their paths take such packets, and greet the packers again.
    pub fn find_mtu(&mut self, mtu: Mtu, validators: usize) {
        self.mtu = mtu;
        self.lanes.iter_mut().take(validators).for_each(|lanes| lanes.set_mtu(mtu));
        self.run(3_000, |_| true);
    }

    pub fn packer(&self) -> ValidatorId {
        *packers(&self.chain, Slot(0)).first().unwrap()
    }

    pub fn transfers(&self, nonces: std::ops::Range<u64>) -> Vec<SignedTransfer> {
        self.transfers_of(0, 1, nonces)
    }

    pub fn transfers_of(&self, wallet: u32, fee: u64, nonces: std::ops::Range<u64>) -> Vec<SignedTransfer> {
        let (wallet, to) = (Wallet::dev(wallet), Wallet::dev(1).address());
        let (chain, from, last_valid_slot) = (self.chain.id(), wallet.address(), Slot(100));
        let transfer =
            |nonce| Transfer { chain, from, to, amount: 1, fee, nonce, last_valid_slot, tag: None };
        nonces.map(|nonce| wallet.sign(transfer(nonce))).collect()
    }

    pub fn rows(&self, transfers: &[SignedTransfer], most_bytes: usize) -> Vec<Vec<u8>> {
        let entries =
            Vec::from_iter(transfers.iter().map(|&signed| Entry::new(signed, &self.state, WALLETS)));
        Entry::write_rows(entries.iter(), most_bytes).into_iter().map(|(row, _)| row).collect()
    }

    /// Sends these to the packer.
    pub fn offer(&mut self, from: ValidatorId, transfers: &[SignedTransfer]) {
        self.offer_as(from, transfers, false);
    }

    pub fn offer_as(&mut self, from: ValidatorId, transfers: &[SignedTransfer], is_again: bool) {
        self.post_parcels(from, self.packer(), transfers, is_again);
    }

    pub fn post_parcels(
        &mut self,
        from: ValidatorId,
        to: ValidatorId,
        transfers: &[SignedTransfer],
        is_again: bool,
    ) {
        for (serial, row) in (FRESH_SERIALS + self.now.0 as u32 * 1_000..).zip(self.rows(transfers, 1_000)) {
            let parcel = Parcel { serial, bid: Some(1), is_again, entries: row.into() };
            self.post(from, to, Message::Parcel(parcel));
        }
    }

    pub fn post(&mut self, from: ValidatorId, to: ValidatorId, message: Message) {
        assert!(encode(&message).len() < message.most_bytes().min(self.mtu.message_bytes()), "{message:?}");
        self.mail.push(Letter { from, to, message });
    }

    /// `passes` may alter a letter, and says whether it arrives.
    pub fn run(&mut self, ms: u64, mut passes: impl FnMut(&mut Letter) -> bool) {
        for _ in 0..ms / STEP_MS {
            self.now = self.now + STEP_MS;
            let arrive = |mut letter: Letter| {
                passes(&mut letter)
                    .then_some((letter.to, Input::Message { from: letter.from, message: letter.message }))
            };
            let inputs = Vec::from_iter(std::mem::take(&mut self.mail).into_iter().filter_map(arrive));
            for (me, lanes) in self.chain.validators().zip(&mut self.lanes) {
                lanes.foresee(inputs.iter().filter(|(to, _)| *to == me).map(|(_, input)| input));
            }
            inputs.into_iter().for_each(|(to, input)| self.handle(to, input));
            self.chain.clone().validators().for_each(|me| self.handle(me, Input::Tick));
        }
    }

    pub fn handle(&mut self, me: ValidatorId, input: Input) {
        let mut outputs = Vec::new();
        self.lanes[me.index()].handle(self.now, input, &mut outputs);
        for output in outputs {
            match output {
                Output::Send { to, message } => {
                    to.into_iter().for_each(|to| self.post(me, to, message.clone()))
                }
                Output::Work(job) => match self.stalled.as_mut().filter(|it| it.0 == me) {
                    Some((_, jobs)) => jobs.push_back(job),
                    None => self.handle(me, Input::Done(job.run())),
                },
                Output::Report(report) => {
                    _ = if report.is_slow { self.slow.insert(me) } else { self.slow.remove(&me) };
                    self.unchecked.extend(report.whole.iter().map(|&id| (me, id)));
                    for id in report.held.iter().map(|held| held.id).chain(report.gone) {
                        self.unchecked.remove(&(me, id));
                    }
                    self.early.extend(report.early);
                    self.held[me.index()].extend(report.held);
                }
            }
        }
    }

    /// What this validator holds, by nonce.
    pub fn holdings(&self, me: ValidatorId) -> Vec<SignedTransfer> {
        let entries = self.held[me.index()].iter().flat_map(|held| held.batch.entries());
        let mut transfers = Vec::from_iter(entries.map(|entry| *entry.signed()));
        transfers.sort_by_key(|signed| signed.transfer.nonce);
        transfers
    }

    pub fn expect_all_to_hold(&self, transfers: &[SignedTransfer]) {
        for me in self.chain.validators() {
            let held = self.holdings(me);
            assert!(held == transfers, "{me:?} holds {} of {}", held.len(), transfers.len());
        }
    }
}
