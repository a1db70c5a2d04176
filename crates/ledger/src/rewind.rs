//! Reading old blocks without the state before them.
//!
//! A body leaves its nonces out. But each transfer raises its sender's by one, so they can be counted back from any
//! later state, through every block between.

use std::collections::HashSet;

use tessel_protocol::{Account, Slot};

use crate::compact::{Compact, Recipient, write_number};
use crate::{InvalidBlock, State};

/// Each account's next nonce, by its number, at some point in the chain.
pub struct Rewind(Vec<u64>);

impl Rewind {
    pub fn new(state: &State) -> Self {
        Self(state.accounts().map(|account| account.nonce).collect())
    }

    /// Goes back over the block that led to this point. Returns its [`nonces`](crate::Transfers::nonces).
    pub fn undo(&mut self, slot: Slot, body: &[u8]) -> Result<Vec<u8>, InvalidBlock> {
        let (mut seen, mut senders) = (HashSet::new(), Vec::new());
        for compact in Compact::read_all(slot, body) {
            let sender = compact?.from as usize;
            let nonce = self.0.get_mut(sender).ok_or(InvalidBlock::UnknownAccount)?;
            *nonce = nonce.checked_sub(1).ok_or(InvalidBlock::Malformed)?;
            senders.extend(seen.insert(sender).then_some(sender));
        }
        let mut nonces = Vec::new();
        senders.into_iter().for_each(|sender| write_number(self.0[sender], &mut nonces));
        Ok(nonces)
    }
}

/// Takes a block's transfers back, as far as they touch these first accounts. Any that were opened since are left out.
/// Blocks may come in any order, since sums wrap, and the result must be checked against its header.
pub fn take_back(accounts: &mut [Account], slot: Slot, body: &[u8]) -> Result<(), InvalidBlock> {
    for compact in Compact::read_all(slot, body) {
        let Compact { from, to, amount, fee, .. } = compact?;
        if let Some(sender) = accounts.get_mut(from as usize) {
            sender.balance = sender.balance.wrapping_add(amount).wrapping_add(fee);
            sender.nonce = sender.nonce.wrapping_sub(1);
        }
        if let Recipient::Known(number) = to
            && let Some(payee) = accounts.get_mut(number as usize)
        {
            payee.balance = payee.balance.wrapping_sub(amount);
        }
    }
    Ok(())
}
