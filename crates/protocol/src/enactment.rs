//! What a block's operations do: to the registry, to deposits, and to its header's extension.

use std::sync::Arc;

use crate::{Account, Address, Beat, Chain, ChangeError, Extension, Hash, Header, Operation, Parameters};
use crate::{Pay, Registry, Role, Rules, SeatError, SeatRequest, Slot, Transfer};

/// One block's operations so far. Leaders, voters and pools run the same code, so what one admits the others accept.
#[derive(Clone)]
pub struct Enactment {
    /// In the block's epoch.
    chain: Chain,
    slot: Slot,
    /// The block's role if it makes no change and moves no seat.
    role: Role,
    registry: Arc<Registry>,
    /// The registry's hash, for as long as it is the parent's.
    unchanged: Option<Hash>,
    payments: Vec<Transfer>,
    change: Option<Parameters>,
    is_empty: bool,
}

impl Enactment {
    /// For a child of `parent` (`None` for the genesis), whose registry this must be.
    pub fn new(chain: &Chain, parent: Option<&Header>, registry: Arc<Registry>, beat: Beat) -> Self {
        let mut new = Self {
            role: chain.extension_after(parent, beat).map_or(Role::Plain {}, |it| it.role),
            unchanged: Some(parent.map_or(Hash::ZERO, Header::registry)),
            ..Self::plain(chain, chain.slot_of(beat), registry)
        };
        if chain.rules() >= Rules::V9 && new.registry.pay.is_none() {
            new.registry_mut().pay = Some(Pay::first(chain));
        }
        // E14: by the parent alone, so that nothing which this block's leader chooses bears on the wages.
        if matches!(new.role, Role::Closing { .. }) && new.registry.pay.is_some() {
            let burned = parent.map_or(chain.epoch().state, |parent| parent.state).burned;
            new.payments = new.registry_mut().settle(chain, burned).unwrap_or_default();
        }
        new
    }

    fn plain(chain: &Chain, slot: Slot, registry: Arc<Registry>) -> Self {
        let (chain, role, payments) = (chain.clone(), Role::Plain {}, Vec::new());
        Self { chain, slot, role, registry, unchanged: None, payments, change: None, is_empty: true }
    }

    /// Whether a block of this slot could begin with this request, if its signatures are good.
    pub fn allows(
        chain: &Chain,
        slot: Slot,
        registry: &Arc<Registry>,
        request: &SeatRequest,
        accounts: impl Fn(&Address) -> Option<Account>,
    ) -> Result<(), SeatError> {
        Self::plain(chain, slot, Arc::clone(registry))
            .take(&Operation::Request(request.clone().into()), accounts)
    }

    /// E3: the block must then be empty.
    pub fn is_trailing(&self) -> bool {
        self.role == Role::Trailing {}
    }

    /// The transfers that the block must hold: any wages, and then those of its operations. Nobody signs them.
    pub fn payments(&self) -> &[Transfer] {
        &self.payments
    }

    /// So much of the body must be left for its wages. They are known from the start, and any block has room for them.
    pub fn wage_bytes(&self) -> usize {
        self.payments.iter().filter(|it| it.from == Address::MINT).count() * Pay::WAGE_BYTES
    }

    /// The same as [`Self::take`], and checks the signatures. Do not go on after an error.
    pub fn verify(
        &mut self,
        operation: &Operation,
        accounts: impl Fn(&Address) -> Option<Account>,
    ) -> Result<(), SeatError> {
        self.take(operation, accounts)?;
        operation.verify(&self.chain, &self.registry)
    }

    /// Carries out an operation that has been [verified](Operation::verify), or changes nothing. `accounts` are the parent's.
    pub fn take(
        &mut self,
        operation: &Operation,
        accounts: impl Fn(&Address) -> Option<Account>,
    ) -> Result<(), SeatError> {
        let (chain, slot) = (&self.chain.clone(), self.slot);
        match operation {
            _ if self.change.is_some() => return Err(ChangeError::Second.into()),
            Operation::Change(_) if !self.is_empty => return Err(ChangeError::Second.into()),
            Operation::Change(certificate) => {
                let change = certificate.approval.change;
                certificate.verify(chain, slot).and_then(|()| change.check_share(&self.registry))?;
                if let Some((pay, share)) = self.registry.pay.zip(change.share) {
                    self.registry_mut().pay = Some(Pay { share: share.to, ..pay });
                }
                self.change = Some(change.to);
            }
            _ if chain.rules() < Rules::V6 => return Err(SeatError::OldRules(chain.rules())),
            Operation::Request(request) => self.grant(request, accounts)?,
            Operation::Present { signers, .. } => {
                if !chain.is_calling(slot) || signers.iter().all(|it| self.registry.present.contains(&it)) {
                    return Err(SeatError::NotCalled);
                }
                self.registry_mut().present.extend(signers.iter());
            }
            &Operation::Accuse { epoch, culprit, .. } => {
                let key = self.registry.suspect(chain, slot, epoch, culprit)?;
                let mut registry = Registry::clone(&self.registry);
                let burn =
                    registry.convict(culprit, key).and_then(|owner| chain.burning(slot, owner, accounts));
                burn.map_or(Ok(()), |burn| self.pay(burn))?;
                // A deposit is no fee, and nobody may gain by a conviction.
                if let Some((pay, burn)) = registry.pay.as_mut().zip(burn) {
                    pay.settled += burn.fee;
                }
                (self.registry, self.unchanged) = (registry.into(), None);
            }
        }
        self.is_empty = false;
        Ok(())
    }

    fn grant(
        &mut self,
        request: &SeatRequest,
        accounts: impl Fn(&Address) -> Option<Account>,
    ) -> Result<(), SeatError> {
        match request {
            SeatRequest::Order { order, .. } => {
                // In this order, so that nobody is told to pay for an order that would fail all the same.
                order.check_turn(self.slot, &accounts)?;
                let edit = self.registry.judge(&self.chain, self.slot, order)?;
                self.pay(order.payment(&self.chain, accounts)?)?;
                edit.into_iter().for_each(|edit| self.registry_mut().edit(edit));
            }
            SeatRequest::Ready { vote_key, epoch, .. } => {
                let candidate = self.registry.candidate(vote_key).ok_or(SeatError::NoCandidate)?;
                if !self.chain.is_calling(self.slot) || *epoch != self.chain.epoch().number || candidate.ready
                {
                    return Err(SeatError::NotCalled);
                }
                self.registry_mut().note_ready(vote_key);
            }
        }
        Ok(())
    }

    /// Each escrow pays once, and other transfers can only add to it, so the parent's accounts say what it can.
    fn pay(&mut self, payment: Transfer) -> Result<(), SeatError> {
        if self.payments.iter().any(|it| it.from == payment.from) {
            return Err(SeatError::Busy);
        }
        self.payments.push(payment);
        Ok(())
    }

    fn registry_mut(&mut self) -> &mut Registry {
        self.unchanged = None;
        Arc::make_mut(&mut self.registry)
    }

    /// E2, E3: the one extension that the header may have, and the registry if it may differ from the parent's.
    pub fn finish(mut self) -> (Option<Box<Extension>>, Option<Arc<Registry>>) {
        if !self.is_trailing() && (self.role != Role::Plain {} || self.change.is_some()) {
            let (chain, slot, change) = (self.chain.clone(), self.slot, self.change);
            self.role = Role::Closing { terms: self.registry_mut().close(&chain, slot, change).hash() };
        }
        let registry = self.unchanged.unwrap_or_else(|| self.registry.hash());
        let extension = self.chain.extension_in(self.role).map(|it| Extension { registry, ..*it }.into());
        (extension, (self.unchanged.is_none() && registry != Hash::ZERO).then_some(self.registry))
    }
}
