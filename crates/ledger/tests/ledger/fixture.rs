//! A chain on which signatures cost nothing, and a node reduced to its pool.

use tessel_ledger::{Batch, Draft, Entry, Executed, InvalidBlock, Pool, Refusal, State};
use tessel_protocol::fixture::PARAMETERS;
use tessel_protocol::{
    Account, Address, Chain, Fees, Genesis, Hash, MAX_BODY_BYTES, NetworkKey, Parameters, Scheme, Share,
};
use tessel_protocol::{Rules, Signature, SignedTransfer, Signers, Slot, Time, Transfer, TransferId};
use tessel_protocol::{ValidatorEntry, ValidatorId, Verified, WalletSignature, bls};

pub const RICH_BALANCE: u64 = 1_000_000_000;
pub const PACKER: ValidatorId = ValidatorId(3);
const LEAST_FEES: Fees = Fees { least: 1, opening: 0 };

/// A transfer's signature is what it signs, twice. It still binds every field.
struct Echo;

pub fn sign(transfer: Transfer) -> SignedTransfer {
    let id = transfer.message().0;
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
        Self::with_limit(wallets, balance, Pool::DEFAULT_LIMIT)
    }

    pub fn with_limit(wallets: u32, balance: u64, limit: usize) -> Self {
        Self::found(16, wallets, balance, limit, LEAST_FEES)
    }

    /// On the other chains here, an account is opened for the least fee.
    pub fn with_fees(wallets: u32, balance: u64, fees: Fees) -> Self {
        Self::found(16, wallets, balance, Pool::DEFAULT_LIMIT, fees)
    }

    fn found(validators: u16, wallets: u32, balance: u64, limit: usize, fees: Fees) -> Self {
        let parameters = Parameters { blocks_per_slot: 1, fees, ..PARAMETERS };
        Self::under(parameters, validators, wallets, balance, limit)
    }

    /// On a chain whose slots have one block of at most this size.
    pub fn small(wallets: u32, slot_bytes: u32) -> Self {
        let parameters = Parameters { blocks_per_slot: 1, slot_bytes, fees: LEAST_FEES, ..PARAMETERS };
        Self::under(parameters, 16, wallets, RICH_BALANCE, Pool::DEFAULT_LIMIT)
    }

    /// On a chain of 20 beats and 8 MB in a slot.
    pub fn quick(wallets: u32) -> Self {
        let parameters =
            Parameters { blocks_per_slot: 20, slot_bytes: 8_000_000, fees: LEAST_FEES, ..PARAMETERS };
        Self::under(parameters, 16, wallets, RICH_BALANCE, Pool::DEFAULT_LIMIT)
    }

    /// On a chain with orders.
    pub fn newest(wallets: u32, balance: u64, limit: usize) -> Self {
        let parameters =
            Parameters { rules: Rules::USUAL, blocks_per_slot: 1, fees: LEAST_FEES, ..PARAMETERS };
        Self::under(parameters, 16, wallets, balance, limit)
    }

    fn under(parameters: Parameters, validators: u16, wallets: u32, balance: u64, limit: usize) -> Self {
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
        let pool = Pool::new(&chain, limit, state.clone(), Slot(0));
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

    pub fn admit(&mut self, transfer: Transfer) -> Result<(), Refusal> {
        let outcome = self.pool.admit(self.verified(transfer), self.now);
        assert_eq!(self.pool.check(), Ok(()));
        outcome
    }

    /// A client's payment of 1 from `from` to wallet 0.
    pub fn submit(&mut self, from: u32, nonce: u64) -> Result<(), Refusal> {
        self.admit(self.transfer(from, 0, 1, nonce))
    }

    pub fn draft(&self) -> Draft {
        Draft::new(&self.state, &self.chain, self.slot + 1)
    }

    /// What a voter finds wrong with this body for the next block.
    pub fn fault(&self, body: &[u8]) -> Option<InvalidBlock> {
        self.draft().apply(body, &self.chain).err()
    }

    /// Builds the next block, and checks that a voter comes to the same result.
    pub fn build(&mut self, max_bytes: usize) -> Executed {
        let mut proposer = self.draft();
        let body = self.fill(&mut proposer, max_bytes);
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

    /// Makes a block final that pays nothing.
    pub fn pass(&mut self) -> Vec<(TransferId, Refusal)> {
        self.settle(&self.draft().finish())
    }

    /// What the pool hands on now, to lanes that pack it at once.
    pub fn drain(&mut self) -> Vec<SignedTransfer> {
        let mut all = Vec::new();
        while let released @ [_, ..] = &self.pool.release(self.now)[..] {
            let tickets = Vec::from_iter(released.iter().map(|it| (it.ticket, PACKER)));
            self.pool.on_packed(self.now, &tickets, false);
            all.extend(released.iter().map(|it| it.signed));
        }
        all
    }

    /// All that the pool holds, in the order in which it would hand that on.
    pub fn in_order(&mut self) -> Vec<SignedTransfer> {
        self.pool.release_anew(self.now);
        self.drain()
    }

    /// These as one batch.
    pub fn batch(&self, transfers: &[SignedTransfer]) -> Batch {
        let entries = transfers.iter().map(|&signed| Entry::new(signed, &self.state, 0)).collect();
        Batch::check_all(vec![entries], &self.chain).remove(0).unwrap()
    }

    /// What a leader adds to a body, if the lanes hold all of this pool.
    pub fn fill(&mut self, draft: &mut Draft, max_bytes: usize) -> Vec<u8> {
        let (transfers, mut body) = (self.in_order(), Vec::new());
        draft.take(&[&self.batch(&transfers)], &mut body, max_bytes);
        body
    }
}
