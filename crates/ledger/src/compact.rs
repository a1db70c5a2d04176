//! A transfer as a block's body spells it, in about 76 bytes where its full form takes 189.
//!
//! A body is a row of these, with nothing between them. Numbers are LEB128, in the
//! fewest bytes that hold them:
//!
//! | Field | Written as |
//! |---|---|
//! | sender | twice its account number, plus 1 if there is a tag |
//! | recipient | its account number plus 1, or 0 and the 32 bytes of an address that has no account yet |
//! | amount, fee | themselves |
//! | last valid slot | how far it is past the block's slot, so that an expired transfer has no spelling |
//! | tag | itself, if there is one |
//! | signature | 64 bytes |
//!
//! The chain's id and the nonce are left out. They are put back before the signature is checked,
//! so a transfer with any other nonce than its sender's next fails that check.
//!
//! Before the first transfer there may be a **stamp**: the bytes `80 00`, which spell no number, and any hash that the
//! leader likes. It moves no money. It shows that the block was made after all that went into that hash.
//!
//! The bytes `81 00` spell no number either. They may come next, and begin the **operations**: their count, and then each
//! one's length and Borsh. Any money that they move is among the transfers, so the ledger only reads past them.

use std::collections::HashSet;

use tessel_protocol::{Account, AccountNumber, Address, ChainId, Hash, Slot, Transfer, WalletSignature};
use tessel_protocol::{Operation, encode};

use crate::InvalidBlock;

/// The shortest that a transfer can be.
pub(crate) const MIN_BYTES: usize = 5 + 64;
const STAMP_MARK: [u8; 2] = [0x80, 0];
const OPERATIONS_MARK: [u8; 2] = [0x81, 0];
pub const STAMP_BYTES: usize = STAMP_MARK.len() + size_of::<Hash>();

#[derive(Clone, Copy)]
pub(crate) enum Recipient {
    Known(AccountNumber),
    New(Address),
}

pub(crate) struct Compact {
    pub from: AccountNumber,
    pub to: Recipient,
    pub amount: u64,
    pub fee: u64,
    pub last_valid_slot: Slot,
    pub tag: Option<u64>,
    pub signature: WalletSignature,
}

pub(crate) fn write_number(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub(crate) fn read_number(input: &mut &[u8]) -> Option<u64> {
    let mut number = 0u128;
    for shift in (0..64).step_by(7) {
        let byte = *input.split_off_first()?;
        number |= u128::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            let padded = byte == 0 && shift > 0;
            return number.try_into().ok().filter(|_| !padded);
        }
    }
    None
}

pub(crate) fn read_bytes<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

pub(crate) fn write_stamp(stamp: Hash) -> Vec<u8> {
    [&STAMP_MARK[..], &stamp.0].concat()
}

/// A body's stamp, if it has one, and what follows.
pub(crate) fn split_stamp(body: &[u8]) -> (Option<Hash>, &[u8]) {
    let stamped = body.strip_prefix(&STAMP_MARK).and_then(<[u8]>::split_first_chunk);
    stamped.map_or((None, body), |(stamp, transfers)| (Some(Hash(*stamp)), transfers))
}

/// As they go after the stamp. With none, that is no byte.
pub(crate) fn write_operations(operations: &[Operation]) -> Vec<u8> {
    let mut out = Vec::new();
    if !operations.is_empty() {
        out.extend(OPERATIONS_MARK);
        write_number(operations.len() as u64, &mut out);
    }
    for bytes in operations.iter().map(encode) {
        write_number(bytes.len() as u64, &mut out);
        out.extend(bytes);
    }
    out
}

/// A body's operations, and its transfers.
fn split_operations(body: &[u8]) -> Option<(Vec<Operation>, &[u8])> {
    let (_, body) = split_stamp(body);
    let Some(mut rest) = body.strip_prefix(&OPERATIONS_MARK) else { return Some((Vec::new(), body)) };
    let count =
        read_number(&mut rest).filter(|count| (1..=Operation::MOST_PER_BODY as u64).contains(count))?;
    let read = |_| {
        let length = read_number(&mut rest)?.try_into().ok()?;
        borsh::from_slice(rest.split_off(..length)?).ok()
    };
    Some(((0..count).map(read).collect::<Option<_>>()?, rest))
}

/// Malformed operations are left in, and spell no transfer.
pub(crate) fn transfers_in(body: &[u8]) -> &[u8] {
    split_operations(body).map_or(body, |(_, transfers)| transfers)
}

/// Those of a body. Whether its block may hold them is for `Chain::check_operations`.
pub fn operations(body: &[u8]) -> Result<Vec<Operation>, InvalidBlock> {
    split_operations(body).map(|(operations, _)| operations).ok_or(InvalidBlock::Malformed)
}

/// How long a body that begins these bytes would be with no transfer, with one, and so on, among so many accounts.
pub fn body_lengths(bytes: &[u8], accounts: u32) -> impl Iterator<Item = usize> {
    let mut rest = transfers_in(bytes);
    let first = bytes.len() - rest.len();
    std::iter::once(first).chain(std::iter::from_fn(move || {
        let is_valid = Compact::read(Slot(0), &mut rest)?.accounts().all(|number| number < accounts);
        is_valid.then_some(bytes.len() - rest.len())
    }))
}

/// The length of such a body together with the [nonces](crate::Transfers::nonces) that follow it.
pub fn record_length(bytes: &[u8], body_length: usize) -> Option<usize> {
    let (body, mut rest) = bytes.split_at_checked(body_length)?;
    let senders =
        Compact::read_all(Slot(0), body).map(|it| Some(it.ok()?.from)).collect::<Option<HashSet<_>>>()?;
    senders.iter().try_for_each(|_| read_number(&mut rest).map(drop))?;
    Some(bytes.len() - rest.len())
}

impl Compact {
    pub fn write(&self, slot: Slot, out: &mut Vec<u8>) {
        write_number(2 * u64::from(self.from) + u64::from(self.tag.is_some()), out);
        match self.to {
            Recipient::Known(number) => write_number(u64::from(number) + 1, out),
            Recipient::New(address) => {
                write_number(0, out);
                out.extend(address.0);
            }
        }
        let lifetime = (self.last_valid_slot - slot.0).0.into();
        for number in [self.amount, self.fee, lifetime].into_iter().chain(self.tag) {
            write_number(number, out);
        }
        out.extend(self.signature.0);
    }

    fn read(slot: Slot, input: &mut &[u8]) -> Option<Self> {
        let sender = read_number(input)?;
        Some(Self {
            from: (sender / 2).try_into().ok()?,
            to: match read_number(input)? {
                0 => Recipient::New(Address(read_bytes(input)?)),
                number => Recipient::Known((number - 1).try_into().ok()?),
            },
            amount: read_number(input)?,
            fee: read_number(input)?,
            last_valid_slot: Slot(slot.0.checked_add(read_number(input)?.try_into().ok()?)?),
            tag: if sender % 2 == 1 { Some(read_number(input)?) } else { None },
            signature: WalletSignature(read_bytes(input)?),
        })
    }

    /// Every transfer in the body of a block of `slot`. Stop at the first error.
    pub fn read_all(slot: Slot, body: &[u8]) -> impl Iterator<Item = Result<Self, InvalidBlock>> {
        Self::read_row(slot, transfers_in(body))
    }

    /// The same for bytes that hold nothing but transfers.
    pub fn read_row(slot: Slot, mut row: &[u8]) -> impl Iterator<Item = Result<Self, InvalidBlock>> {
        let next =
            move || (!row.is_empty()).then(|| Self::read(slot, &mut row).ok_or(InvalidBlock::Malformed));
        std::iter::from_fn(next)
    }

    /// The sender, and the recipient unless that is new.
    pub fn accounts(self) -> impl Iterator<Item = AccountNumber> {
        let to = if let Recipient::Known(number) = self.to { Some(number) } else { None };
        [self.from].into_iter().chain(to)
    }

    /// The transfer that was signed, given the sender's account just before it.
    pub fn expand(&self, chain: ChainId, sender: &Account, to: Address) -> Transfer {
        let Self { amount, fee, last_valid_slot, tag, .. } = *self;
        Transfer { chain, from: sender.address, to, amount, fee, nonce: sender.nonce, last_valid_slot, tag }
    }
}
