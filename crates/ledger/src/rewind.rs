//! Reading old blocks without the state before them.
//!
//! A body leaves its nonces out. But each transfer raises its sender's by one, so they can be counted back from any
//! later state, through every block between.

use std::collections::HashSet;

use tessel_protocol::Slot;

use crate::compact::{Compact, write_number};
use crate::{InvalidBlock, State};

/// Each account's next nonce, by its number, at some point in the chain.
pub struct Rewind(Vec<u64>);

impl Rewind {
    pub fn new(state: &State) -> Self {
        Self((0..).map_while(|number| state.get(number)).map(|account| account.nonce).collect())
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
