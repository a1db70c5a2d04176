//! The checker's own reckoning of when an epoch closes and on what, as docs/protocol/epochs.md gives it.

use anyhow::{Context, Result, ensure};
use tessel_protocol::{Approval, Chain, ChangeCertificate, Extension, Hash, Parameters, Role, Rules};
use tessel_protocol::{Header, Slot, Terms, encode};

use super::term::Tenure;
use crate::epochs::Epochs;

const PERIOD_SLOTS: u32 = 8;
/// The position of `approve` among the statements.
const APPROVE: u8 = 6;

/// The epoch of a chain's next block.
#[derive(Clone)]
pub struct Epoch {
    /// It has the keys of the epoch's validators.
    pub keys: Chain,
    number: u32,
    origin: Hash,
    /// The origin's slot.
    began: u32,
    tenure: Tenure,
    pub parameters: Parameters,
}

impl Epoch {
    pub fn first(chain: &Chain) -> Self {
        Self {
            keys: chain.clone(),
            number: 0,
            origin: chain.origin().hash,
            began: 0,
            tenure: Tenure::first(Slot(0)),
            parameters: *chain.parameters(),
        }
    }

    /// E8: the parameters that a block of this slot brings by this certificate.
    pub fn check(&self, certificate: &ChangeCertificate, slot: Slot) -> Result<Parameters> {
        let ChangeCertificate { approval: Approval { change, period }, signers, signature } = certificate;
        ensure!(
            change.from == self.parameters && (change.to != change.from || change.share.is_some()),
            "it does not follow the epoch's parameters"
        );
        ensure!(change.earliest <= slot, "it is early");
        ensure!(
            [*period, period.wrapping_add(1)].contains(&(slot.0 / PERIOD_SLOTS)),
            "its approvals have lapsed"
        );
        let sixths = if change.deadline.is_some_and(|deadline| deadline <= slot) { 4 } else { 5 };
        ensure!(6 * signers.count() >= sixths * self.keys.size(), "only {} approve it", signers.count());
        let message =
            encode(&("tessel/statement", self.origin, APPROVE, Hash::of("tessel/change", change), period));
        ensure!(self.keys.scheme().verify(signers, &message, signature), "it is not signed");
        Ok(change.to)
    }

    /// E2, E3, E8: takes the next block, and says what its extension must be. It closes the epoch if it makes a change,
    /// or is an epoch's slots after the origin. None that trails is final.
    ///
    /// Under rules 6, the registry is taken as the header has it, and the seats as its handover does. `check::seats` judges those.
    pub fn pass(
        &mut self,
        block: &Header,
        Slot(slot): Slot,
        changed: Option<Parameters>,
        epochs: &Epochs,
    ) -> Result<Option<Extension>> {
        let Self { number, origin: previous_origin, began, parameters: old, .. } = *self;
        let (origin, has_seats, mut role) = (block.checkpoint().hash, old.rules >= Rules::V6, Role::Plain {});
        let reserved = (old.rules >= Rules::V10).then(|| self.tenure.pass(&self.keys, block, Slot(slot)));
        let reserved = reserved.transpose().context("its term")?;
        if changed.is_some() || (old.epoch_slots > 0 && slot - began >= old.epoch_slots) {
            let next = epochs.begun_by(origin);
            let reseating = next.filter(|_| has_seats && changed.is_none());
            let (left, seated) =
                reseating.map(|(_, it)| (it.terms.left.clone(), it.terms.seated.clone())).unwrap_or_default();
            let (blocks, parameters) = (Hash::ZERO, changed.unwrap_or(old));
            let terms = Terms { epoch: number + 1, previous_origin, blocks, parameters, left, seated };
            role = Role::Closing { terms: terms.hash() };
            let keys = next.map_or(&self.keys, |(chain, _)| chain).clone();
            let tenure = Tenure::first(Slot(slot));
            *self = Self { keys, number: terms.epoch, origin, began: slot, tenure, parameters };
        }
        let registry = if has_seats { block.registry() } else { Hash::ZERO };
        let extension = Extension { epoch: number, registry, role, heard: None, reserved };
        Ok((old.rules != Rules::V3 || role != Role::Plain {}).then_some(extension))
    }
}
