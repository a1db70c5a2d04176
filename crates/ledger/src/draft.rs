//! Executing a block. Proposers and voters run the same code, so what one builds the other accepts.

use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use tessel_protocol::{Account, AccountNumber, Address, Chain, ChainId, Fees, Hash, Header, MAX_BODY_BYTES};
use tessel_protocol::{Choice, Operation, Policy, Rules, Serial, SignedTransfer, Slot, Transfer, TransferId};
use tessel_protocol::{Verified, WalletSignature};

use crate::checked::Checked;
use crate::compact::{
    Compact, MIN_BYTES, Recipient, STAMP_BYTES, split_stamp, transfers_in, write_operations, write_stamp,
};
use crate::compact::{Kind, Step};
use crate::settings::{check_sender, check_tag};
use crate::touched::{Place, Touched};
use crate::{Batch, InvalidBlock, PREFETCHED_TRANSFERS, Records, Refusal, State, Threads, Transfers};

/// Signatures checked in one go. Larger batches gain little, and the arithmetic needs kilobytes for each.
const BATCH_SIGNATURES: usize = 2_048;
/// In smaller batches each signature costs so much more that another thread is no gain.
const SIGNATURES_PER_THREAD: usize = 256;
/// Fewer are hashed before another thread wakes.
const TRANSFERS_PER_THREAD: usize = 500;

/// A block being executed or built.
#[derive(Clone)]
pub struct Draft {
    chain: ChainId,
    rules: Rules,
    fees: Fees,
    slot: Slot,
    pub(crate) state: State,
    touched: Touched,
    opened: HashMap<Address, AccountNumber>,
    /// These two are as the transfers so far have left them.
    pub(crate) records: Records,
    burned: u64,
    /// Only once the caller has said which wages are due, or that the body was checked before.
    pub(crate) may_mint: bool,
    list: Vec<Transfer>,
    ids: Vec<TransferId>,
    senders: Vec<AccountNumber>,
    stamp: Option<Hash>,
    bytes: usize,
    /// What has been applied ahead of the body.
    parts: Vec<Bytes>,
    threads: Threads,
    checked: Arc<[Arc<Batch>]>,
}

/// A block's transfers, and the state that they lead to.
#[derive(Debug, Clone)]
pub struct Executed {
    pub state: State,
    pub transfers: Arc<Transfers>,
}

impl Executed {
    /// Whether the header commits to exactly this outcome.
    pub fn matches(&self, header: &Header) -> bool {
        self.transfers.len() == header.transfers as usize
            && self.transfers.root() == header.transfers_root
            && self.state.summary() == header.state
    }
}

impl Draft {
    pub fn new(parent: &State, chain: &Chain, slot: Slot) -> Self {
        Self {
            chain: chain.id(),
            rules: chain.rules(),
            fees: chain.fees(),
            slot,
            state: parent.clone(),
            touched: Touched::default(),
            opened: HashMap::default(),
            records: parent.records().clone(),
            burned: parent.summary().burned,
            may_mint: false,
            list: Vec::new(),
            ids: Vec::new(),
            senders: Vec::new(),
            stamp: None,
            bytes: 0,
            parts: Vec::new(),
            threads: Threads::ONE,
            checked: Arc::default(),
        }
    }

    /// Lets it check signatures and hash the state on so many threads.
    pub fn on(self, threads: Threads) -> Self {
        Self { threads, ..self }
    }

    /// Executes the next transfers of a body that is yet to come, checks their signatures, and hashes the state.
    pub fn apply_part(mut self, part: &Bytes, chain: &Chain) -> Result<Self, InvalidBlock> {
        self.parts.push(part.clone());
        self.run_then(part, |batch| chain.scheme().verify_transfers(batch), Self::hashed)
    }

    /// A body's transfers after the parts so far, if its transfers begin with those.
    pub fn rest_of<'a>(&self, body: &'a [u8]) -> Option<&'a [u8]> {
        self.parts.iter().try_fold(transfers_in(body), |rest, part| rest.strip_prefix(&part[..]))
    }

    /// Executes a body, or what is left of it, and checks its signatures.
    pub fn apply(self, body: &[u8], chain: &Chain) -> Result<Executed, InvalidBlock> {
        self.run(body, |batch| chain.scheme().verify_transfers(batch))
    }

    /// Spares it checking again the signatures that are in these batches.
    pub fn knowing(self, checked: Arc<[Arc<Batch>]>) -> Self {
        Self { checked, ..self }
    }

    /// Executes a body that this node checked before it stored it. Never use it on what a peer sent.
    pub fn replay(self, body: &[u8]) -> Result<Executed, InvalidBlock> {
        Self { may_mint: true, ..self }.run(body, |_| true)
    }

    /// Stamps a block, once, and returns the bytes that its body must begin with.
    pub fn stamp(&mut self, stamp: Hash) -> Vec<u8> {
        (self.stamp, self.bytes) = (Some(stamp), self.bytes + STAMP_BYTES);
        write_stamp(stamp)
    }

    /// Puts operations before a block's transfers, if they fit `most_bytes`, and returns their bytes.
    pub fn operate(&mut self, operations: &[Operation], most_bytes: usize) -> Option<Vec<u8>> {
        let bytes = Some(write_operations(operations)).filter(|bytes| bytes.len() <= most_bytes)?;
        self.bytes += bytes.len();
        Some(bytes)
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// How many transfers the body holds so far.
    pub fn transfers(&self) -> usize {
        self.list.len()
    }

    /// The length of the body so far.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Hashes the transfers, and the state that they lead to.
    pub fn finish(self) -> Executed {
        self.finish_beside(|| ()).0
    }

    /// The same, and meanwhile a task of about the size of hashing the body.
    pub fn finish_beside<T: Send>(mut self, task: impl FnOnce() -> T + Send) -> (Executed, T) {
        let (list, ids, senders) = (take(&mut self.list), take(&mut self.ids), take(&mut self.senders));
        let Self { slot, stamp, bytes, threads, .. } = self;
        let count = list.len();
        let (state, (transfers, done)) = threads.split(
            TRANSFERS_PER_THREAD,
            (3 * count, |threads| self.on(threads).hashed().state),
            (count, |_| (Transfers::new(slot, stamp, bytes, list, ids, senders), task())),
        );
        (Executed { state, transfers: Arc::new(transfers) }, done)
    }

    /// Moves the changes so far into the state.
    fn hashed(mut self) -> Self {
        let changes = take(&mut self.touched).into_changes();
        self.opened.clear();
        self.state = self.state.with(&changes, self.records.clone(), self.burned, self.threads);
        self
    }

    pub(crate) fn run(
        mut self,
        body: &[u8],
        signed: impl Fn(&[(Address, TransferId, WalletSignature)]) -> bool + Sync,
    ) -> Result<Executed, InvalidBlock> {
        if body.len() > MAX_BODY_BYTES {
            return Err(InvalidBlock::TooLong);
        }
        (self.stamp, self.bytes) = (split_stamp(body).0, body.len());
        let rest = self.rest_of(body).ok_or(InvalidBlock::Malformed)?;
        self.run_then(rest, signed, Self::finish)
    }

    fn run_then<T>(
        mut self,
        transfers: &[u8],
        signed: impl Fn(&[(Address, TransferId, WalletSignature)]) -> bool + Sync,
        hash: impl FnOnce(Self) -> T,
    ) -> Result<T, InvalidBlock> {
        // The other threads take a batch each, or several of one size, while this one moves the money and hashes.
        let most = transfers.len() / MIN_BYTES;
        let threads = self.threads.for_items(most + SIGNATURES_PER_THREAD, SIGNATURES_PER_THREAD);
        let batches = most.div_ceil(BATCH_SIGNATURES).next_multiple_of((threads.count() - 1).max(1));
        let known = take(&mut self.checked);
        let checked = Checked::in_batches(&known);
        let check = |claims: Vec<_>| checked.or(&claims, &signed);
        let (executed, is_signed) = threads.check_beside(check, |hand_in| {
            let (mut claims, batch) = (Vec::new(), most.div_ceil(batches.max(1)));
            let mut ahead = Compact::read_row(self.slot, transfers).map_while(Result::ok);
            self.reserve(most);
            for compact in Compact::read_row(self.slot, transfers) {
                let compact = compact?;
                if self.list.len().is_multiple_of(PREFETCHED_TRANSFERS) {
                    self.load(ahead.by_ref().take(PREFETCHED_TRANSFERS).flat_map(Compact::accounts));
                }
                let (Some(key), id) = self.execute(&compact, |transfer| Ok(transfer.id()))? else { continue };
                let message = compact.nonce().map_or(id, |nonce| Serial::of(nonce).message(id));
                if claims.len() == batch {
                    hand_in(take(&mut claims));
                }
                claims.push((key, message, compact.signature));
            }
            if !claims.is_empty() {
                hand_in(claims);
            }
            Ok(hash(self))
        });
        executed.and_then(|executed| is_signed.then_some(executed).ok_or(InvalidBlock::BadSignature))
    }

    pub(crate) fn reserve(&mut self, transfers: usize) {
        self.touched.reserve(transfers);
        self.senders.reserve(transfers);
        self.list.reserve(transfers);
        self.ids.reserve(transfers);
    }

    /// Fetches accounts that are about to be needed.
    pub(crate) fn load(&mut self, numbers: impl Iterator<Item = AccountNumber>) {
        self.touched.load(&self.state.tree, numbers);
    }

    #[inline]
    fn place(&mut self, number: AccountNumber) -> Result<Place, InvalidBlock> {
        let place = self.touched.place_of(number);
        place
            .or_else(|| Some(self.touched.add(number, self.state.get(number)?)))
            .ok_or(InvalidBlock::UnknownAccount)
    }

    #[inline]
    pub(crate) fn account(&self, number: AccountNumber) -> Option<Account> {
        self.touched.place_of(number).map(|place| *self.touched.get(place)).or_else(|| self.state.get(number))
    }

    pub(crate) fn number_of(&self, address: &Address) -> Option<AccountNumber> {
        self.opened.get(address).copied().or_else(|| self.state.number_of(address))
    }

    pub(crate) fn recipient(&self, address: Address) -> Recipient {
        self.number_of(&address).map_or(Recipient::New(address), Recipient::Known)
    }

    /// Its number and its address, and its place unless its account is yet to come.
    #[inline]
    fn payee(
        &mut self,
        recipient: Recipient,
    ) -> Result<(AccountNumber, Address, Option<Place>), InvalidBlock> {
        match recipient {
            Recipient::Known(number) => {
                self.place(number).map(|place| (number, self.touched.get(place).address, Some(place)))
            }
            Recipient::New(address) if self.number_of(&address).is_some() => {
                Err(InvalidBlock::RepeatedAddress)
            }
            // No state holds such an account either, so senders and known recipients need no check.
            Recipient::New(address) if address.is_weak() => Err(InvalidBlock::WeakAddress),
            Recipient::New(address) => {
                Ok((self.state.new_number(self.opened.len()).ok_or(InvalidBlock::Exhausted)?, address, None))
            }
        }
    }

    /// Moves the money, or changes nothing. `id_of` is shown the transfer as voters will read it, and may refuse that.
    /// Returns the key that must have signed it, unless it is a wage, and its id.
    #[inline]
    fn execute(
        &mut self,
        compact: &Compact,
        id_of: impl FnOnce(&Transfer) -> Result<TransferId, InvalidBlock>,
    ) -> Result<(Option<Address>, TransferId), InvalidBlock> {
        let (to, address, payee) = self.payee(compact.to)?;
        let (transfer, key, id) = if compact.is_wage() {
            let left = self
                .burned
                .checked_sub(compact.amount)
                .filter(|_| self.may_mint)
                .ok_or(InvalidBlock::Wages)?;
            let mint = Account { address: Address::MINT, balance: 0, nonce: 0 };
            let wage = compact.expand(self.chain, &mint, address);
            let id = id_of(&wage)?;
            self.burned = left;
            (wage, None, id)
        } else {
            let sender = self.place(compact.from)?;
            let transfer = compact.expand(self.chain, self.touched.get(sender), address);
            let (funds, signer) = self.debit(compact, &transfer, self.touched.get(sender), to)?;
            let id = id_of(&transfer)?;
            self.records.post(compact);
            let sender = self.touched.change(sender);
            (sender.balance, sender.nonce) = funds;
            self.burned += transfer.fee;
            (transfer, Some(signer.unwrap_or(transfer.from)), id)
        };
        let payee = payee.unwrap_or_else(|| {
            self.opened.insert(address, to);
            self.touched.add(to, Account { address, balance: 0, nonce: 0 })
        });
        // The debit has come first, so that a transfer to oneself is credited on top of it. No sum can
        // overflow: money is conserved, and every state's supply is below 2^64.
        self.touched.change(payee).balance += transfer.amount;
        self.list.push(transfer);
        self.ids.push(id);
        self.senders.push(compact.from);
        Ok((key, id))
    }

    /// If every rule allows the transfer: its sender's balance and nonce after it, and the spending key if that must have
    /// signed it.
    #[inline(always)]
    fn debit(
        &self,
        compact: &Compact,
        transfer: &Transfer,
        sender: &Account,
        to: AccountNumber,
    ) -> Result<((u64, u64), Option<Address>), InvalidBlock> {
        let least_fee = match compact.to {
            Recipient::Known(_) => self.fees.least,
            Recipient::New(_) => self.fees.with_opening(),
        };
        if compact.fee < least_fee {
            return Err(InvalidBlock::FeeTooLow);
        }
        let left = transfer.cost().and_then(|cost| sender.balance.checked_sub(cost));
        let balance = left.ok_or(InvalidBlock::Overdraft)?;
        let nonce = match compact.kind {
            Kind::Plain { .. } => Serial::Plain(sender.nonce).nonce().ok_or(InvalidBlock::Exhausted)? + 1,
            _ => sender.nonce,
        };
        check_tag(transfer, self.slot, || self.records.tags_from(to))?;
        let signer = match compact.kind {
            Kind::Plain { by_key: false } => None,
            _ => self.check_record(compact, transfer, (least_fee, balance))?,
        };
        Ok(((balance, nonce), signer))
    }

    /// Whether its sender's record allows a transfer. Returns the spending key, if that must have signed.
    fn check_record(
        &self,
        compact: &Compact,
        transfer: &Transfer,
        sums: (u64, u64),
    ) -> Result<Option<Address>, InvalidBlock> {
        let key = self.policy(compact.from).spending_key.ok_or(Refusal::NotSpendingKey);
        let signer = compact.is_by_key().then_some(key).transpose()?;
        check_sender((self.rules, self.fees), transfer, signer, self.records.get(compact.from), sums)?;
        if let Kind::Settings(step) = &compact.kind
            && self.step(compact.from, transfer, step.number).as_ref() != Some(&**step)
        {
            return Err(InvalidBlock::Malformed);
        }
        Ok(signer)
    }

    fn policy(&self, account: AccountNumber) -> Policy {
        self.records.get(account).map(|record| record.policy).unwrap_or_default()
    }

    /// The one true spelling of a change, at this point of the block.
    fn step(&self, from: AccountNumber, transfer: &Transfer, number: u64) -> Option<Step> {
        let before = self.policy(from);
        Some(Step { number, before, after: before.after(Choice::of(transfer)?, self.slot) })
    }

    /// Executes a transfer and writes it to `body`, if it can run here and leaves the body within `limit` bytes.
    pub fn add(&mut self, signed: &Verified<SignedTransfer>, body: &mut Vec<u8>, limit: usize) -> bool {
        self.number_of(&signed.transfer.from)
            .and_then(|from| self.include(from, signed, body, limit))
            .is_some()
    }

    /// The same for a verified transfer of account `from`. Returns the number of the account that was paid.
    pub(crate) fn include(
        &mut self,
        from: AccountNumber,
        signed: &SignedTransfer,
        body: &mut Vec<u8>,
        limit: usize,
    ) -> Option<AccountNumber> {
        let to = self.number_of(&signed.transfer.to);
        self.append((from, to), signed, || signed.transfer.id(), body, limit).ok()?;
        to.or_else(|| self.number_of(&signed.transfer.to))
    }

    /// The same, given the recipient's number if it has an account.
    pub(crate) fn append(
        &mut self,
        (from, to): (AccountNumber, Option<AccountNumber>),
        signed: &SignedTransfer,
        id: impl FnOnce() -> TransferId,
        body: &mut Vec<u8>,
        limit: usize,
    ) -> Result<(), InvalidBlock> {
        let SignedTransfer { ref transfer, signature, signer } = *signed;
        let (Transfer { amount, fee, last_valid_slot, tag, .. }, by_key) = (*transfer, signer.is_some());
        if last_valid_slot < self.slot {
            return Err(InvalidBlock::Malformed);
        }
        // Voters will check the signature under the key that the state names.
        if by_key && signer != self.policy(from).spending_key {
            return Err(Refusal::NotSpendingKey.into());
        }
        let kind = match transfer.serial() {
            Serial::Plain(_) => Kind::Plain { by_key },
            Serial::Order(number) => Kind::Order { number, by_key },
            Serial::Settings(number) => {
                let step = self.step(from, transfer, number).filter(|_| !by_key);
                Kind::Settings(step.ok_or(Refusal::MalformedChange)?.into())
            }
        };
        let to = to.map_or(Recipient::New(transfer.to), Recipient::Known);
        let compact = Compact { kind, from, to, amount, fee, last_valid_slot, tag, signature };
        self.write(&compact, transfer, id, body, limit)
    }

    /// Executes a spelling of `transfer` and writes it to `body`, or does neither.
    pub(crate) fn write(
        &mut self,
        compact: &Compact,
        transfer: &Transfer,
        id: impl FnOnce() -> TransferId,
        body: &mut Vec<u8>,
        limit: usize,
    ) -> Result<(), InvalidBlock> {
        let start = body.len();
        compact.write(self.slot, body);
        // What voters will read must be what was signed: the right chain, accounts and nonce. The length is judged
        // last, so that a transfer which could not run anyway never ends a block.
        let executed = self.execute(compact, |read| match (read == transfer, body.len() <= limit) {
            (true, true) => Ok(id()),
            (true, false) => Err(InvalidBlock::TooLong),
            (false, _) => Err(InvalidBlock::BadSignature),
        });
        executed.inspect_err(|_| body.truncate(start))?;
        self.bytes += body.len() - start;
        Ok(())
    }
}
