//! Validators whose messages take a step each, and whose jobs take no time.

use std::sync::Arc;

use tessel_lanes::{Held, Input, Lanes, MOST_MESSAGE_BYTES, Message, Output, Parcel, View, packers};
use tessel_ledger::{Entry, State};
use tessel_protocol::{Account, Chain, Height, Parameters, Rules, SignedTransfer, Slot, Time, Transfer};
use tessel_protocol::{ValidatorId, Wallet, encode, fixture};

const STEP_MS: u64 = 5;
const WALLETS: u32 = 4;

pub struct Letter {
    pub from: ValidatorId,
    pub to: ValidatorId,
    pub message: Message,
}

pub struct Net {
    pub chain: Arc<Chain>,
    state: State,
    lanes: Vec<Lanes>,
    now: Time,
    mail: Vec<Letter>,
    pub held: Vec<Vec<Held>>,
}

impl Net {
    /// They have greeted each other.
    pub fn new(validators: u16) -> Self {
        let parameters = Parameters {
            rules: Rules::V8,
            blocks_per_slot: 20,
            slot_bytes: 8_000_000,
            ..fixture::PARAMETERS
        };
        let chain = Arc::new(Chain::new(fixture::genesis_with(validators, parameters)).unwrap());
        let account = |wallet| Account { address: Wallet::dev(wallet).address(), balance: 1_000, nonce: 0 };
        let state = State::new((0..WALLETS).map(account).collect(), 0).unwrap();
        let lanes = (0..validators).map(|number| Lanes::new([number as u8; 32])).collect();
        let held = vec![Vec::new(); validators.into()];
        let mut net = Self { chain, state, lanes, now: Time(0), mail: Vec::new(), held };
        for me in net.chain.clone().validators() {
            let (chain, state, height) = (net.chain.clone(), net.state.clone(), Height(0));
            let (closed, head, voters, is_leading, is_behind) = (Slot(0), height, None, false, false);
            let view = View { chain, me, state, height, closed, head, voters, is_leading, is_behind };
            net.handle(me, Input::View(Some(view)));
        }
        net.run(3_000, |_| true);
        net
    }

    pub fn packer(&self) -> ValidatorId {
        *packers(&self.chain, Slot(0)).first().unwrap()
    }

    pub fn transfers(&self, nonces: std::ops::Range<u64>) -> Vec<SignedTransfer> {
        let (wallet, to) = (Wallet::dev(0), Wallet::dev(1).address());
        let (chain, from, last_valid_slot) = (self.chain.id(), wallet.address(), Slot(100));
        let transfer =
            |nonce| Transfer { chain, from, to, amount: 1, fee: 1, nonce, last_valid_slot, tag: None };
        nonces.map(|nonce| wallet.sign(transfer(nonce))).collect()
    }

    pub fn rows(&self, transfers: &[SignedTransfer], most_bytes: usize) -> Vec<Vec<u8>> {
        let entries =
            Vec::from_iter(transfers.iter().map(|&signed| Entry::new(signed, &self.state, WALLETS)));
        Entry::write_rows(entries.iter(), most_bytes).into_iter().map(|(row, _)| row).collect()
    }

    /// Sends these to the packer.
    pub fn offer(&mut self, from: ValidatorId, transfers: &[SignedTransfer]) {
        for (serial, row) in (self.now.0 as u32 * 1_000..).zip(self.rows(transfers, 1_000)) {
            let parcel = Parcel { serial, bid: Some(1), is_again: false, entries: row.into() };
            self.post(from, self.packer(), Message::Parcel(parcel));
        }
    }

    pub fn post(&mut self, from: ValidatorId, to: ValidatorId, message: Message) {
        assert!(encode(&message).len() < MOST_MESSAGE_BYTES, "{message:?}");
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

    fn handle(&mut self, me: ValidatorId, input: Input) {
        let mut outputs = Vec::new();
        self.lanes[me.index()].handle(self.now, input, &mut outputs);
        for output in outputs {
            match output {
                Output::Send { to, message } => {
                    to.into_iter().for_each(|to| self.post(me, to, message.clone()))
                }
                Output::Work(job) => self.handle(me, Input::Done(job.run())),
                Output::Report(report) => self.held[me.index()].extend(report.held),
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
