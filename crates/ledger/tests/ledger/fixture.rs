//! A chain on which signatures cost nothing, and a node reduced to its pool.

use std::time::Duration;

use tessel_ledger::{Draft, Executed, Forward, InvalidBlock, Origin, Pool, PoolLimits, Refusal, State, Turn};
use tessel_protocol::fixture::PARAMETERS;
use tessel_protocol::{
    Account, Address, Chain, Fees, Genesis, Hash, MAX_BODY_BYTES, NetworkKey, Parameters, Scheme, Share,
};
use tessel_protocol::{Round, ValidatorEntry, ValidatorId, Verified, WalletSignature, bls};
use tessel_protocol::{Signature, SignedTransfer, Signers, Slot, Time, Transfer, TransferId};

pub const RICH_BALANCE: u64 = 1_000_000_000;
const LEAST_FEES: Fees = Fees { least: 1, opening: 0 };

/// A transfer's signature is its id, twice. It still binds every field.
struct Echo;

pub fn sign(transfer: Transfer) -> SignedTransfer {
    let id = transfer.id().0;
    SignedTransfer::new(transfer, WalletSignature(std::array::from_fn(|i| id[i % 32])))
}

/// One transfer in its compact form, from its leading bytes and its signature.
pub fn spell(fields: &[&[u8]], transfer: Transfer) -> Vec<u8> {
    [&fields.concat()[..], &sign(transfer).signature.0].concat()
}

impl Scheme for Echo {
    fn aggregate(&self, _: &[&Share]) -> Option<Signature> {
        None
    }

    fn verify(&self, _: &Signers, _: &[u8], _: &Signature) -> bool {
        false
    }

    fn verify_transfers(&self, batch: &[(Address, TransferId, WalletSignature)]) -> bool {
        batch.iter().all(|(_, id, signature)| signature.0.chunks(32).all(|half| half == id.0))
    }
}

pub fn address(wallet: u32) -> Address {
    Address(Hash::of("wallet", &wallet).0)
}

pub fn accounts(wallets: u32, balance: u64) -> Vec<Account> {
    (0..wallets).map(|wallet| Account { address: address(wallet), balance, nonce: 0 }).collect()
}

pub struct Node {
    pub chain: Chain,
    pub pool: Pool,
    pub state: State,
    pub slot: Slot,
    pub now: Time,
}

impl Node {
    pub fn new(wallets: u32, balance: u64) -> Self {
        Self::with_limits(wallets, balance, PoolLimits::default())
    }

    pub fn with_limits(wallets: u32, balance: u64, limits: PoolLimits) -> Self {
        Self::found(16, wallets, balance, limits, LEAST_FEES)
    }

    pub fn among(validators: u16, wallets: u32) -> Self {
        Self::found(validators, wallets, RICH_BALANCE, PoolLimits::default(), LEAST_FEES)
    }

    /// On the other chains here, an account is opened for the least fee.
    pub fn with_fees(wallets: u32, balance: u64, fees: Fees) -> Self {
        Self::found(16, wallets, balance, PoolLimits::default(), fees)
    }

    fn found(validators: u16, wallets: u32, balance: u64, limits: PoolLimits, fees: Fees) -> Self {
        let parameters = Parameters { blocks_per_slot: 1, fees, ..PARAMETERS };
        Self::under(parameters, validators, wallets, balance, limits)
    }

    /// On a chain whose slots have one block of at most this size.
    pub fn small(wallets: u32, slot_bytes: u32) -> Self {
        let parameters = Parameters { blocks_per_slot: 1, slot_bytes, fees: LEAST_FEES, ..PARAMETERS };
        Self::under(parameters, 16, wallets, RICH_BALANCE, PoolLimits::default())
    }

    /// On a chain of 20 beats and 8 MB in a slot.
    pub fn quick(wallets: u32) -> Self {
        Self::quick_among(16, wallets)
    }

    pub fn quick_among(validators: u16, wallets: u32) -> Self {
        let parameters =
            Parameters { blocks_per_slot: 20, slot_bytes: 8_000_000, fees: LEAST_FEES, ..PARAMETERS };
        Self::under(parameters, validators, wallets, RICH_BALANCE, PoolLimits::default())
    }

    fn under(
        parameters: Parameters,
        validators: u16,
        wallets: u32,
        balance: u64,
        limits: PoolLimits,
    ) -> Self {
        let state = State::new(accounts(wallets, balance), 0).unwrap();
        let entry = |i: u16| ValidatorEntry {
            name: String::new(),
            vote_key: bls::PublicKey(std::array::from_fn(|at| i.to_le_bytes()[at % 2])),
            proof_of_possession: Signature([0; 96]),
            network_key: NetworkKey(std::array::from_fn(|at| i.to_le_bytes()[at % 2])),
        };
        let (supply, entries) = (u64::from(wallets) * balance, (0..validators).map(entry).collect());
        let genesis =
            Genesis::new("ledger".into(), Time(0), 4_000, parameters, supply, state.summary(), entries);
        let chain = Chain::with_scheme(genesis, Box::new(Echo)).unwrap();
        let pool = Pool::new(&chain, limits, state.clone(), Slot(0));
        Self { chain, pool, state, slot: Slot(0), now: Time(1_000) }
    }

    /// A transfer with a fee of 1 that never expires.
    pub fn transfer(&self, from: u32, to: u32, amount: u64, nonce: u64) -> Transfer {
        let (chain, from, to) = (self.chain.id(), address(from), address(to));
        Transfer { chain, from, to, amount, fee: 1, nonce, last_valid_slot: Slot(u32::MAX), tag: None }
    }

    pub fn verified(&self, transfer: Transfer) -> Verified<SignedTransfer> {
        sign(transfer).verify(&self.chain).unwrap()
    }

    pub fn admit(&mut self, transfer: Transfer, origin: Origin) -> Result<(), Refusal> {
        let outcome = self.pool.admit(self.verified(transfer), origin, self.now);
        assert_eq!(self.pool.check(), Ok(()));
        outcome
    }

    /// A client's payment of 1 from `from` to wallet 0.
    pub fn submit(&mut self, from: u32, nonce: u64) -> Result<(), Refusal> {
        self.admit(self.transfer(from, 0, 1, nonce), Origin::Client)
    }

    pub fn draft(&self) -> Draft {
        Draft::new(&self.state, &self.chain, self.slot + 1)
    }

    /// What a voter finds wrong with this body for the next block.
    pub fn fault(&self, body: &[u8]) -> Option<InvalidBlock> {
        self.draft().apply(body, &self.chain).err()
    }

    /// Builds the next block, and checks that a voter comes to the same result.
    pub fn build(&self, max_bytes: usize) -> Executed {
        let mut proposer = self.draft();
        let body = self.pool.fill(&mut proposer, max_bytes);
        assert!(body.len() <= max_bytes);
        let (built, checked) = (proposer.finish(), self.draft().apply(&body, &self.chain).unwrap());
        assert_eq!(built.state.summary(), checked.state.summary());
        assert_eq!(built.transfers.list(), checked.transfers.list());
        built
    }

    pub fn settle(&mut self, block: &Executed) -> Vec<(TransferId, Refusal)> {
        (self.slot, self.state) = (self.slot + 1, block.state.clone());
        let failed = self.pool.settle(self.slot, block);
        assert_eq!(self.pool.check(), Ok(()));
        failed
    }

    /// Builds a full block from this pool and makes it final.
    pub fn step(&mut self) -> (Executed, Vec<(TransferId, Refusal)>) {
        let block = self.build(MAX_BODY_BYTES);
        let failed = self.settle(&block);
        (block, failed)
    }

    /// Opens a round's lanes to these leaders, on a chain that is slow enough for acknowledgments.
    pub fn aim(&mut self, round: u32, leaders: &[ValidatorId]) {
        let turns = Vec::from_iter(leaders.iter().map(|&leader| Turn { round: Round(round), leader }));
        self.pool.aim(self.now, Round(round), &turns, Duration::MAX);
        self.pool.renew(&self.state, |_| None);
    }

    /// Sends one burst, and has every datagram acknowledged.
    pub fn send(&mut self) -> Vec<Forward> {
        let burst = self.pool.forward(self.now);
        for Forward { to, batch, .. } in &burst {
            batch.iter().for_each(|&batch| self.pool.acknowledge(self.now, *to, batch));
        }
        burst
    }

    /// The same until there is no more to send.
    pub fn drain(&mut self) -> Vec<Forward> {
        let mut sent = Vec::new();
        while let Some(due) = self.pool.next_forward() {
            self.now = self.now.max(due);
            sent.extend(self.send());
        }
        sent
    }
}
