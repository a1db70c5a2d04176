//! E9: what an owner's order does. Each either fails and changes nothing, or is carried out whole.
//!
//! An owner can change the registry only a few times in an epoch, since every change is written to every node's disk.

use super::{Candidate, Newcomer, Pending, Registry, SeatAction, SeatError, SeatOrder, escrow, variants};
use crate::{Account, Address, Chain, NetworkKey, Rules, Slot, Transfer, ValidatorEntry, ValidatorId};

impl SeatOrder {
    /// Whether it can be the escrow's next in a block of this slot.
    pub(crate) fn check_turn(
        &self,
        slot: Slot,
        accounts: impl Fn(&Address) -> Option<Account>,
    ) -> Result<(), SeatError> {
        match accounts(&escrow(self.chain, self.owner)).map_or(0, |it| it.nonce) {
            _ if self.last_valid_slot < slot => Err(SeatError::Expired(self.last_valid_slot)),
            nonce if nonce != self.nonce => Err(SeatError::Nonce(nonce)),
            _ => Ok(()),
        }
    }

    /// Its transfer, if the escrow can pay that.
    pub(crate) fn payment(
        &self,
        chain: &Chain,
        accounts: impl Fn(&Address) -> Option<Account>,
    ) -> Result<Transfer, SeatError> {
        let (transfer, fees) = (self.transfer(), chain.fees());
        let held = accounts(&transfer.from).map_or(0, |it| it.balance);
        let opens = transfer.to != transfer.from && accounts(&transfer.to).is_none();
        let least_fee = if opens { fees.with_opening() } else { fees.least };
        // An escrow that holds nothing may have no account, even where fees are 0.
        let floor =
            if matches!(self.action, SeatAction::Join { .. }) { chain.parameters().deposit } else { 1 };
        let needed = transfer.cost().map(|cost| cost.max(floor));
        if self.fee < least_fee {
            Err(SeatError::FeeTooLow(least_fee))
        } else if needed.is_none_or(|needed| held < needed) {
            Err(SeatError::Unfunded { escrow: transfer.from, held, needed: needed.unwrap_or(u64::MAX) })
        } else {
            Ok(transfer)
        }
    }
}

/// What an order that has been judged will do.
pub(crate) enum Edit {
    /// In place of whatever the owner has in the queue.
    Enqueue(Box<Pending>),
    Cancel(Address),
    Own(ValidatorId, Address),
}

impl Registry {
    /// `None` for an order that only moves money.
    pub(crate) fn judge(
        &self,
        chain: &Chain,
        slot: Slot,
        order: &SeatOrder,
    ) -> Result<Option<Edit>, SeatError> {
        let (owner, epoch, parameters) = (order.owner, chain.epoch().number, chain.parameters());
        let (seat, queued) = (self.seat_of(owner), self.queue.iter().find(|it| it.owner == owner));
        let enqueue =
            |leaves, candidate| Some(Edit::Enqueue(Pending { owner, epoch, leaves, candidate }.into()));
        let own_number = || match seat {
            Some(seat) if seat.convicted => Err(SeatError::Convicted),
            seat => seat.map(|it| Some(it.number)).ok_or(SeatError::NoSeat),
        };
        match &order.action {
            SeatAction::Join { .. } | SeatAction::Claim { .. } if seat.is_some() => Err(SeatError::HasSeat),
            SeatAction::Join { .. } | SeatAction::Claim { .. } if queued.is_some() => Err(SeatError::Queued),
            SeatAction::Join { .. } if parameters.deposit == 0 || parameters.epoch_slots == 0 => {
                Err(SeatError::Closed)
            }
            SeatAction::Join { newcomer } => {
                if self.queue.iter().filter(|it| it.leaves.is_none()).count() >= Self::MOST_JOINERS {
                    return Err(SeatError::QueueFull);
                }
                Ok(enqueue(None, Some(self.admit(chain, newcomer, None)?)))
            }
            &SeatAction::Claim { validator, .. } => match self.tenure(validator) {
                _ if !chain.members().contains(validator) => Err(SeatError::Owned),
                Some(tenure) if tenure.owner.is_some() => Err(SeatError::Owned),
                Some(tenure) if tenure.convicted => Err(SeatError::Convicted),
                _ => Ok(Some(Edit::Own(validator, owner))),
            },
            SeatAction::Leave {} if seat.is_none() && queued.is_some_and(|it| !it.is_cancelled()) => {
                Ok(Some(Edit::Cancel(owner)))
            }
            SeatAction::Rotate { .. } | SeatAction::Leave {}
                if queued.is_some_and(|it| it.epoch == epoch) =>
            {
                Err(SeatError::Queued)
            }
            SeatAction::Leave {} if queued.is_some_and(|it| it.candidate.is_none()) => Err(SeatError::Queued),
            SeatAction::Leave {} => Ok(enqueue(own_number()?, None)),
            SeatAction::Rotate { newcomer } => {
                let leaves = own_number()?;
                Ok(enqueue(leaves, Some(self.admit(chain, newcomer, leaves)?)))
            }
            // Even a cancelled join holds its deposit for as long as it holds its place.
            SeatAction::Withdraw { .. } if seat.is_some() || queued.is_some() => Err(SeatError::InUse),
            SeatAction::Withdraw { .. } => {
                let own = self.departed.iter().filter(|it| it.owner == Some(owner));
                let last = own.filter(|it| it.is_frozen(chain, slot)).max_by_key(|it| it.thaws);
                last.map_or(Ok(None), |it| match slot < it.thaws {
                    true => Err(SeatError::Frozen(it.thaws)),
                    false => Err(SeatError::FrozenUntilEpoch(it.thawing_epoch())),
                })
            }
        }
    }

    /// A key has one seat in its life, so an offence is always that of one seat, and a signing record of one number.
    fn admit(
        &self,
        chain: &Chain,
        newcomer: &Newcomer,
        replaces: Option<ValidatorId>,
    ) -> Result<Candidate, SeatError> {
        let (new, waiting) = (&newcomer.validator, || self.candidates().map(|it| &it.validator));
        let ever_seated = || chain.everyone_ever().map(|(_, it)| it);
        let known = || ever_seated().chain(waiting());
        let mut barring = ever_seated().chain(waiting().filter(|_| chain.rules() < Rules::V7));
        if known().any(|it| it.vote_key == new.vote_key)
            || barring.any(|it| it.network_key == new.network_key)
        {
            return Err(SeatError::KeyTaken);
        }
        let mut keys = variants(new.network_key.0, &new.vote_key).map(NetworkKey);
        let network_key =
            keys.find(|&key| known().all(|it| it.network_key != key)).ok_or(SeatError::KeyTaken)?;
        let staying =
            chain.members().iter().filter(|&(number, _)| Some(number) != replaces).map(|(_, it)| it);
        let rivals = self.queue.iter().filter(|it| replaces.is_none() || it.leaves != replaces);
        let mut named = staying.chain(rivals.filter_map(|it| Some(&it.candidate.as_ref()?.validator)));
        if named.any(|it| it.name == new.name) {
            return Err(SeatError::NameTaken);
        }
        Ok(Candidate {
            validator: ValidatorEntry { network_key, ..new.clone() },
            address: newcomer.address,
            ready: false,
            missed: 0,
            cancelled: false,
        })
    }

    pub(crate) fn edit(&mut self, edit: Edit) {
        match edit {
            Edit::Enqueue(pending) => {
                self.queue.retain(|it| it.owner != pending.owner);
                self.queue.push(*pending);
            }
            Edit::Cancel(owner) => {
                let own = self.queue.iter_mut().filter(|it| it.owner == owner);
                own.filter_map(|it| it.candidate.as_mut()).for_each(|it| it.cancelled = true);
            }
            Edit::Own(number, owner) => self.tenure_mut(number).owner = Some(owner),
        }
    }
}
