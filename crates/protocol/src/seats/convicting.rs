//! E11: an offence burns the deposit, and ends the seat.

use super::{Registry, SeatError, escrow};
use crate::{Account, Address, Chain, Slot, Transfer, ValidatorId, bls};

impl Registry {
    /// The key that had this number in that epoch, if a block of this slot could still convict it.
    pub fn suspect(
        &self,
        chain: &Chain,
        slot: Slot,
        epoch: u32,
        number: ValidatorId,
    ) -> Result<bls::PublicKey, SeatError> {
        let key_in = |chain: &Chain| chain.members().get(number).map(|it| it.vote_key);
        let key = chain.in_epoch(epoch).as_ref().and_then(key_in).ok_or(SeatError::NoCulprit)?;
        let is_convicted =
            match self.departed.iter().find(|it| it.vote_key == key && it.is_frozen(chain, slot)) {
                Some(departure) => departure.convicted,
                None if key_in(chain) == Some(key) => self.tenure(number).is_some_and(|it| it.convicted),
                None => return Err(SeatError::NoCulprit),
            };
        if is_convicted { Err(SeatError::Convicted) } else { Ok(key) }
    }

    /// Convicts a [suspect](Self::suspect), and returns its owner. One deposit backs all of an owner's keys, so a rotation
    /// is no way out: the present seat goes too.
    pub(crate) fn convict(&mut self, number: ValidatorId, key: bls::PublicKey) -> Option<Address> {
        let (convicted, owner) = match self.departed.iter_mut().find(|it| it.vote_key == key) {
            Some(departure) => (&mut departure.convicted, departure.owner),
            None => {
                let tenure = self.tenure_mut(number);
                (&mut tenure.convicted, tenure.owner)
            }
        };
        *convicted = true;
        let owner = owner?;
        self.seats.iter_mut().filter(|it| it.owner == Some(owner)).for_each(|it| it.convicted = true);
        self.queue.retain(|it| it.owner != owner);
        Some(owner)
    }
}

impl Chain {
    /// The transfer that burns all that an owner's escrow holds, unless that is less than any transfer may burn.
    pub(crate) fn burning(
        &self,
        slot: Slot,
        owner: Address,
        accounts: impl Fn(&Address) -> Option<Account>,
    ) -> Option<Transfer> {
        let Account { address, balance, nonce } = accounts(&escrow(self.id(), owner))?;
        (balance >= self.fees().least.max(1)).then_some(Transfer {
            chain: self.id(),
            from: address,
            to: address,
            amount: 0,
            fee: balance,
            nonce,
            last_valid_slot: slot,
            tag: None,
        })
    }
}
