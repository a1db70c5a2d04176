//! A body's operations, carried out on its parent's state.

use tessel_ledger::State;
use tessel_protocol::{Account, Address, Enactment, Operation};

/// Besides its Borsh, an operation takes its length and at most one transfer.
const OPERATION_OVERHEAD_BYTES: usize = 160;

pub(super) struct Operating {
    pub enactment: Enactment,
    pub parent: State,
}

/// A state's accounts, as an [`Enactment`] reads them.
pub fn accounts(state: &State) -> impl Fn(&Address) -> Option<Account> {
    |address| state.find(address).map(|(_, account)| account)
}

impl Operating {
    /// Those of a peer's body. `None` if the block may not hold them.
    pub fn verify(&mut self, body: &[u8]) -> Option<()> {
        self.verify_all(&tessel_ledger::operations(body).ok()?)
    }

    pub fn verify_all(&mut self, operations: &[Operation]) -> Option<()> {
        operations.iter().try_for_each(|it| self.enactment.verify(it, accounts(&self.parent))).ok()
    }

    /// The same for one that was checked before it was stored.
    pub fn replay(&mut self, body: &[u8]) -> Option<()> {
        let operations = tessel_ledger::operations(body).ok()?;
        operations.iter().try_for_each(|it| self.enactment.take(it, accounts(&self.parent))).ok()
    }

    /// Carries out, and returns, those of a leader's verified operations that its block may hold and has room for.
    pub fn choose(&mut self, operations: Vec<Operation>, mut room: usize) -> Vec<Operation> {
        let is_taken = |operation: &Operation| {
            let bytes =
                borsh::object_length(operation).map_or(usize::MAX, |it| it + OPERATION_OVERHEAD_BYTES);
            let is_taken = bytes <= room && self.enactment.take(operation, accounts(&self.parent)).is_ok();
            room -= if is_taken { bytes } else { 0 };
            is_taken
        };
        operations.into_iter().filter(is_taken).take(Operation::MOST_PER_BODY).collect()
    }
}
