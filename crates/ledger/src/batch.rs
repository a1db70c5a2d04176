//! Transfers as lanes carry them, in about 78 bytes each.
//!
//! Unlike a body, an entry spells its nonce, so its signature can be checked before anyone knows which block will hold it.
//! Entries follow each other with nothing between them, and numbers are LEB128 as in a body:
//!
//! | Field | Written as |
//! |---|---|
//! | flags | a byte: 1 if there is a tag, 2 if the sender is an address, and 4 if the recipient is |
//! | sender, recipient | the number of a final account, or 32 bytes |
//! | nonce, amount, fee, last valid slot | themselves |
//! | tag | itself, if there is one |
//! | signature | 64 bytes |

use tessel_protocol::{AccountNumber, Address, Chain, ChainId, SignedTransfer, Slot, Transfer};
use tessel_protocol::{TransferId, WalletSignature};

use crate::compact::{MIN_BYTES, read_bytes, read_number, write_number};
use crate::{Addresses, State};

const TAGGED: u8 = 1;
const SENDER_SPELLED: u8 = 2;
const RECIPIENT_SPELLED: u8 = 4;

/// One transfer, whose signature may be false. Its id is always its own.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    signed: SignedTransfer,
    id: TransferId,
    from: Option<AccountNumber>,
    to: Option<AccountNumber>,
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
        let number = |address| state.find(address).map(|(number, _)| number).filter(|&it| it < numbered);
        let Transfer { from, to, .. } = &signed.transfer;
        Self { id: signed.transfer.id(), from: number(from), to: number(to), signed }
    }

    pub fn id(&self) -> TransferId {
        self.id
    }

    pub fn signed(&self) -> &SignedTransfer {
        &self.signed
    }

    /// The numbers of its sender and its recipient, where it names them so.
    pub(crate) fn numbers(&self) -> [Option<AccountNumber>; 2] {
        [self.from, self.to]
    }

    /// Whether no block after this final state, which has `closed` that slot, can hold it.
    pub fn is_spent(&self, state: &State, closed: Slot) -> bool {
        let Transfer { from, nonce, last_valid_slot, .. } = &self.signed.transfer;
        let sender = self.from.map_or_else(|| Some(state.find(from)?.1), |number| state.get(number));
        *last_valid_slot <= closed || sender.is_some_and(|account| *nonce < account.nonce)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let Transfer { from, to, amount, fee, nonce, last_valid_slot, tag, .. } = self.signed.transfer;
        let flag = |is_set, flag| u8::from(is_set) * flag;
        let spelled = flag(self.from.is_none(), SENDER_SPELLED) | flag(self.to.is_none(), RECIPIENT_SPELLED);
        out.push(flag(tag.is_some(), TAGGED) | spelled);
        for (number, address) in [(self.from, from), (self.to, to)] {
            match number {
                Some(number) => write_number(number.into(), out),
                None => out.extend(address.0),
            }
        }
        for number in [nonce, amount, fee, last_valid_slot.0.into()].into_iter().chain(tag) {
            write_number(number, out);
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
        if let Some(highest) = entries.iter().flat_map(Self::numbers).flatten().max()
            && addresses.get(highest).is_none()
        {
            return Err(Unreadable::Unnumbered(highest));
        }
        // In a loop of their own, the look-ups wait for memory side by side.
        for Self { signed: SignedTransfer { transfer, .. }, from, to, .. } in &mut entries {
            transfer.from = from.and_then(|number| addresses.get(number)).unwrap_or(transfer.from);
            transfer.to = to.and_then(|number| addresses.get(number)).unwrap_or(transfer.to);
        }
        let ids = Transfer::ids(&Vec::from_iter(entries.iter().map(|entry| entry.signed.transfer)));
        entries.iter_mut().zip(ids).for_each(|(entry, id)| entry.id = id);
        Ok(entries)
    }

    /// It leaves the id, and the addresses that are named by number, to be filled in.
    fn read(input: &mut &[u8], chain: ChainId) -> Option<Self> {
        let flags = *input.split_off_first().filter(|&&flags| flags < 2 * RECIPIENT_SPELLED)?;
        let mut account = |flag: u8| match flags & flag {
            0 => Some((Some(read_number(input)?.try_into().ok()?), Address([0; 32]))),
            _ => Some((None, Address(read_bytes(input)?))),
        };
        let (from, to) = (account(SENDER_SPELLED)?, account(RECIPIENT_SPELLED)?);
        let transfer = Transfer {
            chain,
            from: from.1,
            to: to.1,
            nonce: read_number(input)?,
            amount: read_number(input)?,
            fee: read_number(input)?,
            last_valid_slot: Slot(read_number(input)?.try_into().ok()?),
            tag: if flags & TAGGED == 0 { None } else { Some(read_number(input)?) },
        };
        let signed = SignedTransfer::new(transfer, WalletSignature(read_bytes(input)?));
        Some(Self { signed, id: TransferId([0; 32]), from: from.0, to: to.0 })
    }
}

/// Entries whose signatures this node has checked. Only [`Self::check_all`] makes one that is not empty.
#[derive(Debug, Default)]
pub struct Batch(Vec<Entry>);

impl Batch {
    /// Checks all these rows together. A row with a false signature gives `None`.
    pub fn check_all(rows: Vec<Vec<Entry>>, chain: &Chain) -> Vec<Option<Self>> {
        let are_signed = |rows: &[Vec<Entry>]| {
            let claim = |it: &Entry| (it.signed.transfer.from, it.id, it.signed.signature);
            let mut claims = Vec::with_capacity(rows.iter().map(Vec::len).sum());
            claims.extend(rows.iter().flatten().map(claim));
            claims.is_empty() || chain.scheme().verify_transfers(&claims)
        };
        let (are_all_signed, is_alone) = (are_signed(&rows), rows.len() == 1);
        let is_good = |row: &Vec<_>| are_all_signed || (!is_alone && are_signed(std::slice::from_ref(row)));
        rows.into_iter().map(|row| is_good(&row).then_some(Self(row))).collect()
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

    /// Keeps those of these places whose entries are not [spent](Entry::is_spent).
    pub fn keep_unspent(&self, places: &mut Vec<u16>, state: &State, closed: Slot) {
        state.tree.prefetch(places.iter().filter_map(|&place| self.0[usize::from(place)].from));
        places.retain(|&place| !self.0[usize::from(place)].is_spent(state, closed));
    }
}
