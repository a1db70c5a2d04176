//! Going back from a state to an earlier one, through the blocks between.

use tessel_protocol::{Account, Slot};

use crate::InvalidBlock;
use crate::compact::{Compact, Recipient};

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
