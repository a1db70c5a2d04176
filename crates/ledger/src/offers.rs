//! Transfers as one validator forwards them to another, in about 140 bytes each, or 108 in a run of one sender's.
//!
//! A batch is a byte that counts them, and then for each:
//!
//! | Field | Written as |
//! |---|---|
//! | flags | a byte |
//! | chain, sender | 32 bytes each, unless a flag says that it is as in the transfer before |
//! | recipient | 32 bytes |
//! | amount, fee, nonce, last valid slot, wait, tag if flagged | LEB128, as in a body |
//! | signature | 64 bytes |
//!
//! Unlike a body, it names no account by number. After a fork a number can mean another account to the reader, who
//! would then take an honest peer for a forger.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{SignedTransfer, Slot, Transfer};

use crate::compact::{read_number, write_number};

const SAME_CHAIN: u8 = 1;
const SAME_SENDER: u8 = 1 << 1;
const TAGGED: u8 = 1 << 2;
const DUE: u8 = 1 << 3;
const SPARE: u8 = 1 << 4;
const LONGEST_NUMBER_BYTES: usize = 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Offer {
    pub signed: SignedTransfer,
    /// How long it has waited, in hundredths of a second, which decides among equal fees. A lie gains less than adding 1
    /// to the fee would.
    pub waited_cs: u16,
    /// The sender expects it to run. A leader often cannot tell, since it lacks the earlier nonces. A lie gains an equal
    /// turn among the peers that say the same.
    pub is_due: bool,
    /// The sender expects an earlier block to hold it, so the leader need not check it before it has seen that block.
    pub is_spare: bool,
}

impl From<SignedTransfer> for Offer {
    fn from(signed: SignedTransfer) -> Self {
        Self { signed, waited_cs: 0, is_due: true, is_spare: false }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Offers(pub Vec<Offer>);

impl Offers {
    /// A longer batch does not decode.
    pub const MOST: usize = 64;
    /// An honest node's batch is no longer, so that it fits one datagram.
    pub const MOST_BYTES: usize = 1_400;
    /// So many fit whatever they hold.
    pub const ALWAYS_FIT: usize = 7;

    pub fn transfers(&self) -> impl Iterator<Item = SignedTransfer> {
        self.0.iter().map(|offer| offer.signed)
    }
}

impl FromIterator<SignedTransfer> for Offers {
    fn from_iter<T: IntoIterator<Item = SignedTransfer>>(transfers: T) -> Self {
        Self(transfers.into_iter().map(Offer::from).collect())
    }
}

impl Offer {
    pub(crate) fn write(&self, previous: Option<&Self>, out: &mut Vec<u8>) {
        let Transfer { chain, from, to, amount, fee, nonce, last_valid_slot, tag } = self.signed.transfer;
        let same_chain = previous.is_some_and(|it| it.signed.transfer.chain == chain);
        let same_sender = previous.is_some_and(|it| it.signed.transfer.from == from);
        let flags = [
            (same_chain, SAME_CHAIN),
            (same_sender, SAME_SENDER),
            (tag.is_some(), TAGGED),
            (self.is_due, DUE),
            (self.is_spare, SPARE),
        ];
        out.push(flags.into_iter().map(|(is_set, flag)| u8::from(is_set) * flag).sum());
        for key in
            [(!same_chain).then_some(chain.0), (!same_sender).then_some(from.0), Some(to.0)].iter().flatten()
        {
            out.extend_from_slice(key);
        }
        for number in
            [amount, fee, nonce, last_valid_slot.0.into(), self.waited_cs.into()].into_iter().chain(tag)
        {
            write_number(number, out);
        }
        out.extend_from_slice(&self.signed.signature.0);
    }

    fn read(previous: Option<&Self>, reader: &mut impl io::Read) -> io::Result<Self> {
        let flags = u8::deserialize_reader(reader)?;
        let has = |flag: u8| flags & flag != 0;
        if flags >= 2 * SPARE || previous.is_none() && has(SAME_CHAIN | SAME_SENDER) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let like = |flag| previous.filter(|_| has(flag)).map(|it| &it.signed.transfer);
        let mut transfer = Transfer {
            chain: or_read(like(SAME_CHAIN).map(|it| it.chain), reader)?,
            from: or_read(like(SAME_SENDER).map(|it| it.from), reader)?,
            to: BorshDeserialize::deserialize_reader(reader)?,
            amount: number(reader)?,
            fee: number(reader)?,
            nonce: number(reader)?,
            last_valid_slot: Slot(number(reader)?),
            tag: None,
        };
        let waited_cs = number(reader)?;
        transfer.tag = has(TAGGED).then(|| number(reader)).transpose()?;
        let signed = SignedTransfer::new(transfer, BorshDeserialize::deserialize_reader(reader)?);
        Ok(Self { signed, waited_cs, is_due: has(DUE), is_spare: has(SPARE) })
    }
}

fn or_read<T: BorshDeserialize>(known: Option<T>, reader: &mut impl io::Read) -> io::Result<T> {
    known.map_or_else(|| T::deserialize_reader(reader), Ok)
}

fn number<T: TryFrom<u64>>(reader: &mut impl io::Read) -> io::Result<T> {
    let mut bytes = [0; LONGEST_NUMBER_BYTES];
    for byte in &mut bytes {
        *byte = u8::deserialize_reader(reader)?;
        if *byte < 0x80 {
            break;
        }
    }
    read_number(&mut &bytes[..]).and_then(|it| it.try_into().ok()).ok_or(io::ErrorKind::InvalidData.into())
}

impl BorshSerialize for Offers {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (mut bytes, mut previous) = (Vec::with_capacity(Self::MOST_BYTES), None);
        bytes.push(self.0.len().try_into().unwrap_or(u8::MAX));
        self.0.iter().for_each(|offer| offer.write(previous.replace(offer), &mut bytes));
        writer.write_all(&bytes)
    }
}

impl BorshDeserialize for Offers {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = usize::from(u8::deserialize_reader(reader)?);
        if count > Self::MOST {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut offers = Vec::with_capacity(count);
        for _ in 0..count {
            offers.push(Offer::read(offers.last(), reader)?);
        }
        Ok(Self(offers))
    }
}
