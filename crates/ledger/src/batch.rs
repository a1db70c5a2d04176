//! Transfers as lanes carry them, in about 78 bytes each.
//!
//! Unlike a body, an entry spells its nonce, so its signature can be checked before anyone knows which block will hold it.
//! Entries follow each other with nothing between them, and numbers are LEB128 as in a body:
//!
//! | Field | Written as |
//! |---|---|
//! | flags | a byte: 1 if there is a tag, 2 if the sender is an address, and 4 if the recipient is; 8 for a change of settings or 16 for an order; 32 if a spending key is named by its number, or 64 if by its address |
//! | sender, recipient | the number of a final account, or 32 bytes |
//! | nonce | its number within its [series](Serial) |
//! | amount, fee, last valid slot | themselves |
//! | tag | itself, if there is one |
//! | spending key | as the sender, if one has signed |
//! | signature | 64 bytes |
//!
//! The signature is checked under the key that the entry names. Only execution decides whether that key may spend.

use tessel_protocol::{AccountNumber, Address, Chain, ChainId, Hash, Serial, SignedTransfer, Slot};
use tessel_protocol::{Transfer, TransferId, Verified, WalletSignature};

use crate::checked::Claim;
use crate::compact::{MIN_BYTES, read_bytes, read_number, write_number};
use crate::{Addresses, Draft, PREFETCHED_TRANSFERS, State};

const TAGGED: u8 = 1;
const SENDER_SPELLED: u8 = 2;
const RECIPIENT_SPELLED: u8 = 4;
const CHANGE: u8 = 8;
const ORDER: u8 = 16;
const KEY_NUMBERED: u8 = 32;
const KEY_SPELLED: u8 = 64;

/// One transfer, whose signature may be false. Its id is always its own.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    signed: SignedTransfer,
    id: TransferId,
    from: Option<AccountNumber>,
    to: Option<AccountNumber>,
    key: Option<AccountNumber>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unreadable {
    Malformed,
    /// It names this account, which the reader's final state does not have yet.
    Unnumbered(AccountNumber),
}

impl Entry {
    /// Names by number those of the state's accounts that are below `numbered`.
    pub fn new(signed: SignedTransfer, state: &State, numbered: AccountNumber) -> Self {
        Self::with_id(signed, signed.transfer.id(), state, numbered)
    }

    /// The same for many, in a fraction of the time.
    pub fn all<'a>(
        signed: impl Iterator<Item = &'a SignedTransfer>,
        state: &State,
        numbered: AccountNumber,
    ) -> Vec<Self> {
        let signed = Vec::from_iter(signed);
        let mut entries = Vec::with_capacity(signed.len());
        for some in signed.chunks(PREFETCHED_TRANSFERS) {
            state.prefetch_numbers(some.iter().flat_map(|it| [&it.transfer.from, &it.transfer.to]));
            let ids = Transfer::ids(some.iter().map(|it| &it.transfer));
            entries.extend(some.iter().zip(ids).map(|(&&it, id)| Self::with_id(it, id, state, numbered)));
        }
        entries
    }

    fn with_id(signed: SignedTransfer, id: TransferId, state: &State, numbered: AccountNumber) -> Self {
        let number = |address| state.number_of(address).filter(|&it| it < numbered);
        let Transfer { from, to, .. } = &signed.transfer;
        let key = signed.signer.as_ref().and_then(number);
        Self { id, from: number(from), to: number(to), key, signed }
    }

    pub fn id(&self) -> TransferId {
        self.id
    }

    /// What a repeat of it has too. The id alone would not do, since anyone can sign another's transfer with a key of
    /// their own, and so keep the true one out.
    pub fn fingerprint(&self) -> u64 {
        let hash = self.signed.signer.map_or(self.id.0, |key| Hash::of("tessel/entry", &(self.id, key)).0);
        u64::from_le_bytes(hash.as_chunks().0[0])
    }

    /// What its rivals have too: the transfers with its sender and nonce. Anyone can make another's equal it.
    pub fn contest(&self) -> u64 {
        let Transfer { from, nonce, .. } = &self.signed.transfer;
        u64::from_le_bytes(from.0.as_chunks().0[0]).wrapping_add(*nonce)
    }

    pub fn signed(&self) -> &SignedTransfer {
        &self.signed
    }

    /// What must be true for it to be well signed.
    pub(crate) fn claim(&self) -> Claim {
        let SignedTransfer { ref transfer, signature, signer } = self.signed;
        (signer.unwrap_or(transfer.from), transfer.serial().message(self.id), signature)
    }

    /// The numbers of its sender and its recipient, where it names them so.
    pub(crate) fn numbers(&self) -> [Option<AccountNumber>; 2] {
        [self.from, self.to]
    }

    /// Those of the two that it does not name so.
    pub(crate) fn spelled(&self) -> impl Iterator<Item = &Address> {
        let Transfer { from, to, .. } = &self.signed.transfer;
        self.from.is_none().then_some(from).into_iter().chain(self.to.is_none().then_some(to))
    }

    /// Makes it quicker to ask whether these are [spent](Self::is_spent).
    pub fn prefetch_senders<'a>(entries: impl Iterator<Item = &'a Self>, state: &State) {
        state.tree.prefetch(entries.filter_map(|entry| entry.from));
    }

    /// Whether no block after this final state, which has `closed` that slot, can hold it.
    pub fn is_spent(&self, state: &State, closed: Slot) -> bool {
        let transfer = &self.signed.transfer;
        let sender = self.from.or_else(|| state.number_of(&transfer.from));
        transfer.last_valid_slot <= closed || sender.is_some_and(|it| state.has_used(it, transfer.serial()))
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let Transfer { from, to, amount, fee, nonce, last_valid_slot, tag, .. } = self.signed.transfer;
        let flag = |is_set, flag| u8::from(is_set) * flag;
        let spelled = flag(self.from.is_none(), SENDER_SPELLED) | flag(self.to.is_none(), RECIPIENT_SPELLED);
        let (series, nonce) = match Serial::of(nonce) {
            Serial::Plain(number) => (0, number),
            Serial::Settings(number) => (CHANGE, number),
            Serial::Order(number) => (ORDER, number),
        };
        let key = flag(self.signed.signer.is_some(), self.key.map_or(KEY_SPELLED, |_| KEY_NUMBERED));
        out.push(flag(tag.is_some(), TAGGED) | spelled | series | key);
        write_account(self.from, from, out);
        write_account(self.to, to, out);
        for number in [nonce, amount, fee, last_valid_slot.0.into()].into_iter().chain(tag) {
            write_number(number, out);
        }
        if let Some(signer) = self.signed.signer {
            write_account(self.key, signer, out);
        }
        out.extend(self.signed.signature.0);
    }

    /// Spells these one after another, in rows of at most `most_bytes`. Each row comes with its count of entries.
    pub fn write_rows<'a>(
        entries: impl Iterator<Item = &'a Self>,
        most_bytes: usize,
    ) -> Vec<(Vec<u8>, usize)> {
        let (mut rows, mut spelled) = (Vec::<(Vec<u8>, usize)>::new(), Vec::new());
        for entry in entries {
            spelled.clear();
            entry.write(&mut spelled);
            match rows.last_mut().filter(|(row, _)| row.len() + spelled.len() <= most_bytes) {
                Some((row, count)) => (row.extend(&spelled), *count += 1).0,
                None => rows.push((spelled.clone(), 1)),
            }
        }
        rows
    }

    /// Reads a row by the addresses of a final state.
    pub fn read_row(mut row: &[u8], chain: ChainId, addresses: &Addresses) -> Result<Vec<Self>, Unreadable> {
        let mut entries = Vec::with_capacity(row.len() / MIN_BYTES);
        while !row.is_empty() {
            entries.push(Self::read(&mut row, chain).ok_or(Unreadable::Malformed)?);
        }
        if let Some(highest) = entries.iter().filter_map(|it| it.from.max(it.to).max(it.key)).max()
            && addresses.get(highest).is_none()
        {
            return Err(Unreadable::Unnumbered(highest));
        }
        // In a loop of their own, the look-ups wait for memory side by side.
        for Self { signed: SignedTransfer { transfer, signer, .. }, from, to, key, .. } in &mut entries {
            transfer.from = from.and_then(|number| addresses.get(number)).unwrap_or(transfer.from);
            transfer.to = to.and_then(|number| addresses.get(number)).unwrap_or(transfer.to);
            *signer = key.and_then(|number| addresses.get(number)).or(*signer);
        }
        let ids = Transfer::ids(entries.iter().map(|entry| &entry.signed.transfer));
        entries.iter_mut().zip(ids).for_each(|(entry, id)| entry.id = id);
        Ok(entries)
    }

    /// It leaves the id, and the addresses that are named by number, to be filled in.
    fn read(input: &mut &[u8], chain: ChainId) -> Option<Self> {
        let flags = *input.split_off_first().filter(|&&flags| flags < KEY_NUMBERED | KEY_SPELLED)?;
        let from = read_account(input, flags & SENDER_SPELLED != 0)?;
        let to = read_account(input, flags & RECIPIENT_SPELLED != 0)?;
        let serial = match (flags & (CHANGE | ORDER), read_number(input)?) {
            (0, number) => Serial::Plain(number),
            (CHANGE, number) => Serial::Settings(number),
            (ORDER, number) => Serial::Order(number),
            _ => return None,
        };
        let transfer = Transfer {
            chain,
            from: from.1,
            to: to.1,
            nonce: serial.nonce()?,
            amount: read_number(input)?,
            fee: read_number(input)?,
            last_valid_slot: Slot(read_number(input)?.try_into().ok()?),
            tag: if flags & TAGGED == 0 { None } else { Some(read_number(input)?) },
        };
        let (key, signer) = match flags & (KEY_NUMBERED | KEY_SPELLED) {
            0 => (None, None),
            flag => read_account(input, flag == KEY_SPELLED).map(|(number, key)| (number, Some(key)))?,
        };
        let signed = SignedTransfer { transfer, signature: WalletSignature(read_bytes(input)?), signer };
        Some(Self { signed, id: TransferId([0; 32]), from: from.0, to: to.0, key })
    }
}

fn write_account(number: Option<AccountNumber>, address: Address, out: &mut Vec<u8>) {
    match number {
        Some(number) => write_number(number.into(), out),
        None => out.extend(address.0),
    }
}

/// With a number, the address is left to be filled in.
#[inline]
fn read_account(input: &mut &[u8], is_spelled: bool) -> Option<(Option<AccountNumber>, Address)> {
    match is_spelled {
        false => Some((Some(read_number(input)?.try_into().ok()?), Address([0; 32]))),
        true => Some((None, Address(read_bytes(input)?))),
    }
}

/// Entries whose signatures this node has checked. Only [`Self::check_all`] and [`Self::of`] make one that is not empty.
#[derive(Debug, Default)]
pub struct Batch(Vec<Entry>);

impl Batch {
    /// Checks all these rows together. A row with a false signature gives `None`.
    pub fn check_all(rows: Vec<Vec<Entry>>, chain: &Chain) -> Vec<Option<Self>> {
        let are_signed = |rows: &[Vec<Entry>]| {
            let mut claims = Vec::with_capacity(rows.iter().map(Vec::len).sum());
            claims.extend(rows.iter().flatten().map(Entry::claim));
            claims.is_empty() || chain.scheme().verify_transfers(&claims)
        };
        let (are_all_signed, is_alone) = (are_signed(&rows), rows.len() == 1);
        let is_good = |row: &Vec<_>| are_all_signed || (!is_alone && are_signed(std::slice::from_ref(row)));
        rows.into_iter().map(|row| is_good(&row).then_some(Self(row))).collect()
    }

    /// Each with its id.
    pub(crate) fn of<'a>(all: impl Iterator<Item = (&'a Verified<SignedTransfer>, TransferId)>) -> Self {
        Self(
            all.map(|(signed, id)| Entry { signed: **signed, id, from: None, to: None, key: None }).collect(),
        )
    }

    pub fn entries(&self) -> &[Entry] {
        &self.0
    }

    /// The same entries in batches of at most `most_bytes`, each with its spelling.
    pub fn repack(batches: Vec<Self>, most_bytes: usize) -> Vec<(Vec<u8>, Self)> {
        let rows = Entry::write_rows(batches.iter().flat_map(Self::entries), most_bytes);
        let mut entries = batches.into_iter().flat_map(|batch| batch.0);
        rows.into_iter().map(|(row, count)| (row, Self(entries.by_ref().take(count).collect()))).collect()
    }

    /// Whether one and the same entry could be the first transfer of a block of this slot, after either state.
    pub fn runs_on_both(&self, states: [&State; 2], chain: &Chain, slot: Slot) -> bool {
        let runs = |Entry { signed, .. }: &Entry, state: &State| {
            let from = state.number_of(&signed.transfer.from);
            from.and_then(|from| {
                Draft::new(state, chain, slot).include(from, signed, &mut Vec::new(), usize::MAX)
            })
            .is_some()
        };
        self.0.iter().any(|entry| {
            !entry.is_spent(states[0], slot - 1) && states.iter().all(|state| runs(entry, state))
        })
    }

    /// Keeps those of these places whose entries are not [spent](Entry::is_spent).
    pub fn keep_unspent(&self, places: &mut Vec<u16>, state: &State, closed: Slot) {
        Entry::prefetch_senders(places.iter().map(|&place| &self.0[usize::from(place)]), state);
        places.retain(|&place| !self.0[usize::from(place)].is_spent(state, closed));
    }
}
