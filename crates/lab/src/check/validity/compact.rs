//! The checker's own reading of a block's body, as docs/protocol/formats.md gives it.

use anyhow::{Context, Result, bail, ensure};
use tessel_protocol::{
    Account, Address, ChainId, Operation, SignedTransfer, Slot, Transfer, WalletSignature, encode,
};

use crate::check::{ledger::Ledger, settings::Settings};

const MOST_OPERATIONS: u64 = 16;

/// What is left of a body.
pub struct Rest<'a>(pub &'a [u8]);

impl Rest<'_> {
    /// Passes over the stamp that a body may begin with.
    pub fn skip_stamp(&mut self) -> Result<()> {
        if self.0.starts_with(&[0x80, 0]) { self.bytes::<34>().map(drop) } else { Ok(()) }
    }

    /// Those that may follow the stamp.
    pub fn operations(&mut self) -> Result<Vec<Operation>> {
        let Some(rest) = self.0.strip_prefix(&[0x81, 0]) else { return Ok(Vec::new()) };
        self.0 = rest;
        let count = self.number()?;
        ensure!((1..=MOST_OPERATIONS).contains(&count), "they are {count}");
        let operation = |_| {
            let length = self.number()?.try_into()?;
            Ok(borsh::from_slice(self.0.split_off(..length).context("it is cut short")?)?)
        };
        (0..count).map(operation).collect()
    }

    /// The next transfer, with the addresses, the nonce and the spending key that `ledger` gives it.
    pub fn transfer(&mut self, ledger: &Ledger, chain: ChainId, slot: Slot) -> Result<SignedTransfer> {
        let account = |number: u64| {
            let found = ledger.accounts().get(usize::try_from(number)?).copied();
            found.with_context(|| format!("there is no account {number}"))
        };
        let recipient = |rest: &mut Self| match rest.number()? {
            0 => Some(Address(rest.bytes()?))
                .filter(|address| ledger.number(address).is_none())
                .context("it opens a second account for an address"),
            number => Ok(account(number - 1)?.address),
        };
        if let Some(rest) = self.0.strip_prefix(&[0x94, 0]) {
            self.0 = rest;
            let (from, to, amount) = (Address([0; 32]), recipient(self)?, self.number()?);
            let nonce = self.number()?.checked_add(1 << 63).context("a wage's number is too high")?;
            let wage = Transfer {
                chain,
                from,
                to,
                amount,
                fee: 0,
                nonce,
                last_valid_slot: Slot(u32::MAX),
                tag: None,
            };
            return Ok(SignedTransfer::new(wage, WalletSignature([0; 64])));
        }
        let mark =
            if let [mark @ 0x90..=0x93, 0, ..] = *self.0 { self.bytes::<2>().map(|_| mark)? } else { 0 };
        let sender = self.number()?;
        let (Account { address: from, nonce, .. }, to) = (account(sender / 2)?, recipient(self)?);
        let (amount, fee, lifetime) = (self.number()?, self.number()?, self.number()?);
        let last_valid_slot = u32::try_from(u128::from(slot.0) + u128::from(lifetime));
        let last_valid_slot = Slot(last_valid_slot.context("its last valid slot is out of range")?);
        let tag = if sender % 2 == 1 { Some(self.number()?) } else { None };
        let mut number_from = |first: u64| {
            Some(self.number()?)
                .filter(|&it| it < first)
                .map(|it| first + it)
                .context("its number is too high")
        };
        let nonce = match mark {
            0x91 | 0x92 => number_from(1 << 63)?,
            0x93 => number_from(1 << 62)?,
            _ => nonce,
        };
        let transfer = Transfer { chain, from, to, amount, fee, nonce, last_valid_slot, tag };
        let policy = ledger.standing((sender / 2) as usize).policy;
        if mark == 0x93 {
            let mut changed = Settings::default();
            changed.policy = policy;
            changed.change(&transfer, slot);
            let policies = encode(&(policy, changed.policy));
            self.0 =
                self.0.strip_prefix(&policies[..]).context("it spells other policies than the true ones")?;
        }
        let key = || policy.spending_key.context("its sender has no spending key");
        let signer = matches!(mark, 0x90 | 0x92).then(key).transpose()?;
        Ok(SignedTransfer { transfer, signature: WalletSignature(self.bytes()?), signer })
    }

    fn bytes<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk().context("it is cut short")?;
        self.0 = rest;
        Ok(*bytes)
    }

    /// LEB128, in the fewest bytes.
    fn number(&mut self) -> Result<u64> {
        let mut number = 0;
        for place in 0..10 {
            let [byte] = self.bytes()?;
            number += u128::from(byte % 128) << (7 * place);
            if byte < 128 {
                ensure!(byte > 0 || place == 0, "a number is padded");
                return u64::try_from(number).context("a number is too large");
            }
        }
        bail!("a number is too long")
    }
}
