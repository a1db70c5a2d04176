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
//! Any transfer but a plain one by the account's own key begins with a **mark**, `90 00` to `94 00`, which spells no number
//! and gives its [`Kind`]. What that adds comes before the signature. `docs/vectors-settings.json` pins one of each.
//!
//! | Mark | It is | It adds |
//! |---|---|---|
//! | `90 00` | plain, by the spending key | nothing |
//! | `91 00`, `92 00` | an order, by the own key or the spending key | its number |
//! | `93 00` | a change | its number, and the Borsh of the policy before and after. No settings are `00 00 00` |
//! | `94 00` | a wage | it has only its recipient, amount and number |
//!
//! Before the first transfer there may be a **stamp**: the bytes `80 00`, which spell no number, and any hash that the
//! leader likes. It moves no money. It shows that the block was made after all that went into that hash.
//!
//! The bytes `81 00` spell no number either. They may come next, and begin the **operations**: their count from 1 to 16, and then each
//! one's length and Borsh. Any money that they move is among the transfers, so the ledger only reads past them.

use std::collections::{HashSet, hash_map::Entry};

use foldhash::{HashMap, HashMapExt};
use tessel_protocol::{Account, AccountNumber, Address, ChainId, Hash, Slot, Transfer, WalletSignature};
use tessel_protocol::{Operation, Policy, Serial, encode};

use crate::{Addresses, InvalidBlock};

/// The shortest that a signed transfer can be.
pub(crate) const MIN_BYTES: usize = 5 + 64;
const STAMP_MARK: [u8; 2] = [0x80, 0];
const OPERATIONS_MARK: [u8; 2] = [0x81, 0];
const BY_KEY_MARK: u8 = 0x90;
const ORDER_MARK: u8 = 0x91;
const ORDER_BY_KEY_MARK: u8 = 0x92;
const SETTINGS_MARK: u8 = 0x93;
const WAGE_MARK: u8 = 0x94;
/// Stands for the sender of a wage. No account has this number.
const MINT: AccountNumber = AccountNumber::MAX;
pub const STAMP_BYTES: usize = STAMP_MARK.len() + size_of::<Hash>();

#[derive(Clone, Copy)]
pub(crate) enum Recipient {
    Known(AccountNumber),
    New(Address),
}

/// `by_key` says that the sender's spending key has signed. Each number is within its series.
pub(crate) enum Kind {
    Plain { by_key: bool },
    Order { number: u64, by_key: bool },
    Settings(Box<Step>),
    Wage { number: u64 },
}

/// A change of settings. With both policies a store can add it up or take it back, with no rule and no addresses.
#[derive(PartialEq)]
pub(crate) struct Step {
    pub number: u64,
    pub before: Policy,
    pub after: Policy,
}

pub(crate) struct Compact {
    pub kind: Kind,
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
pub fn split_stamp(body: &[u8]) -> (Option<Hash>, &[u8]) {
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
    let plain =
        Compact::read_all(Slot(0), body).filter(|it| !it.as_ref().is_ok_and(|it| it.nonce().is_some()));
    let senders = plain.map(|it| Some(it.ok()?.from)).collect::<Option<HashSet<_>>>()?;
    senders.iter().try_for_each(|_| read_number(&mut rest).map(drop))?;
    Some(bytes.len() - rest.len())
}

impl Recipient {
    fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Known(number) => write_number(u64::from(number) + 1, out),
            Self::New(address) => {
                write_number(0, out);
                out.extend(address.0);
            }
        }
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Option<Self> {
        Some(match read_number(input)? {
            0 => Self::New(Address(read_bytes(input)?)),
            number => Self::Known((number - 1).try_into().ok()?),
        })
    }
}

impl Kind {
    fn mark(&self) -> Option<u8> {
        match self {
            Self::Plain { by_key } => by_key.then_some(BY_KEY_MARK),
            Self::Order { by_key, .. } => Some(if *by_key { ORDER_BY_KEY_MARK } else { ORDER_MARK }),
            Self::Settings(_) => Some(SETTINGS_MARK),
            Self::Wage { .. } => Some(WAGE_MARK),
        }
    }

    fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Plain { .. } => {}
            Self::Order { number, .. } | Self::Wage { number } => write_number(*number, out),
            Self::Settings(step) => {
                write_number(step.number, out);
                out.extend(encode(&(step.before, step.after)));
            }
        }
    }

    fn read(mark: u8, input: &mut &[u8]) -> Option<Self> {
        let mut number_of =
            |series: fn(u64) -> Serial| read_number(input).filter(|&it| series(it).nonce().is_some());
        Some(match mark {
            BY_KEY_MARK => Self::Plain { by_key: true },
            WAGE_MARK => Self::Wage { number: number_of(Serial::Order)? },
            SETTINGS_MARK => {
                let (number, (before, after)) =
                    (number_of(Serial::Settings)?, borsh::BorshDeserialize::deserialize(input).ok()?);
                Self::Settings(Box::new(Step { number, before, after }))
            }
            _ => Self::Order { number: number_of(Serial::Order)?, by_key: mark == ORDER_BY_KEY_MARK },
        })
    }
}

impl Compact {
    pub fn wage(to: Recipient, amount: u64, number: u64) -> Self {
        let (kind, last_valid_slot, signature) =
            (Kind::Wage { number }, Slot(u32::MAX), WalletSignature([0; 64]));
        Self { kind, from: MINT, to, amount, fee: 0, last_valid_slot, tag: None, signature }
    }

    pub fn write(&self, slot: Slot, out: &mut Vec<u8>) {
        out.extend(self.kind.mark().into_iter().flat_map(|mark| [mark, 0]));
        if self.is_wage() {
            self.to.write(out);
            write_number(self.amount, out);
            return self.kind.write(out);
        }
        write_number(2 * u64::from(self.from) + u64::from(self.tag.is_some()), out);
        self.to.write(out);
        let lifetime = (self.last_valid_slot - slot.0).0.into();
        for number in [self.amount, self.fee, lifetime].into_iter().chain(self.tag) {
            write_number(number, out);
        }
        self.kind.write(out);
        out.extend(self.signature.0);
    }

    fn read(slot: Slot, input: &mut &[u8]) -> Option<Self> {
        let mut mark = None;
        if let &[found @ BY_KEY_MARK..=WAGE_MARK, 0, ref rest @ ..] = *input {
            (mark, *input) = (Some(found), rest);
        }
        if mark == Some(WAGE_MARK) {
            let wage = Self::wage(Recipient::read(input)?, read_number(input)?, 0);
            return Some(Self { kind: Kind::read(WAGE_MARK, input)?, ..wage });
        }
        let sender = read_number(input)?;
        Some(Self {
            from: (sender / 2).try_into().ok()?,
            to: Recipient::read(input)?,
            amount: read_number(input)?,
            fee: read_number(input)?,
            last_valid_slot: Slot(slot.0.checked_add(read_number(input)?.try_into().ok()?)?),
            tag: if sender % 2 == 1 { Some(read_number(input)?) } else { None },
            kind: mark.map_or(Some(Kind::Plain { by_key: false }), |mark| Kind::read(mark, input))?,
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

    pub fn is_wage(&self) -> bool {
        matches!(self.kind, Kind::Wage { .. })
    }

    pub fn is_by_key(&self) -> bool {
        matches!(self.kind, Kind::Plain { by_key: true } | Kind::Order { by_key: true, .. })
    }

    /// `None` for a plain transfer, which takes its sender's next.
    #[inline]
    pub fn nonce(&self) -> Option<u64> {
        match &self.kind {
            Kind::Plain { .. } => None,
            &Kind::Order { number, .. } | &Kind::Wage { number } => Serial::Order(number).nonce(),
            Kind::Settings(step) => Serial::Settings(step.number).nonce(),
        }
    }

    /// The sender unless that is the mint, and the recipient unless that is new.
    pub fn accounts(self) -> impl Iterator<Item = AccountNumber> {
        let to = if let Recipient::Known(number) = self.to { Some(number) } else { None };
        (!self.is_wage()).then_some(self.from).into_iter().chain(to)
    }

    /// The transfer that was signed, given the sender's account just before it.
    pub fn expand(&self, chain: ChainId, sender: &Account, to: Address) -> Transfer {
        let Self { amount, fee, last_valid_slot, tag, .. } = *self;
        let nonce = self.nonce().unwrap_or(sender.nonce);
        Transfer { chain, from: sender.address, to, amount, fee, nonce, last_valid_slot, tag }
    }

    pub fn sender(&self, later: &Addresses) -> Option<Address> {
        if self.is_wage() { Some(Address::MINT) } else { later.get(self.from) }
    }

    /// As [`Self::expand`] for a stored one, given the sender's next nonce and any later state's addresses.
    pub fn restore(&self, chain: ChainId, nonce: u64, later: &Addresses) -> Result<Transfer, InvalidBlock> {
        let address = self.sender(later).ok_or(InvalidBlock::UnknownAccount)?;
        let to = match self.to {
            Recipient::Known(number) => later.get(number).ok_or(InvalidBlock::UnknownAccount)?,
            Recipient::New(address) => address,
        };
        Ok(self.expand(chain, &Account { address, balance: 0, nonce }, to))
    }
}

/// The nonces that are stored beside a body: for each account that makes a plain transfer in it, that of its first.
pub(crate) struct Nonces<'a> {
    pub unread: &'a [u8],
    next: HashMap<AccountNumber, u64>,
}

impl<'a> Nonces<'a> {
    pub fn new(stored: &'a [u8]) -> Self {
        Self { unread: stored, next: HashMap::with_capacity(stored.len() / 2) }
    }

    /// That of the body's next transfer.
    pub fn take(&mut self, compact: &Compact) -> Result<u64, InvalidBlock> {
        if let Some(nonce) = compact.nonce() {
            return Ok(nonce);
        }
        let next = match self.next.entry(compact.from) {
            Entry::Occupied(next) => next.into_mut(),
            Entry::Vacant(place) => {
                place.insert(read_number(&mut self.unread).ok_or(InvalidBlock::Malformed)?)
            }
        };
        let nonce = Serial::Plain(*next).nonce().ok_or(InvalidBlock::Exhausted)?;
        *next += 1;
        Ok(nonce)
    }
}
