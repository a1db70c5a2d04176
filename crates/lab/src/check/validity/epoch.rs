//! The checker's own reckoning of when an epoch closes and on what, as docs/protocol/epochs.md gives it.

use anyhow::{Result, ensure};
use tessel_protocol::{Approval, Chain, ChangeCertificate, Extension, Hash, Parameters, Role, Rules};
use tessel_protocol::{Slot, Terms, encode};

const PERIOD_SLOTS: u32 = 8;
/// The position of `approve` among the statements.
const APPROVE: u8 = 6;

/// The epoch of a chain's next block.
#[derive(Clone, Copy)]
pub struct Epoch {
    number: u32,
    origin: Hash,
    /// The origin's slot.
    began: u32,
    pub parameters: Parameters,
}

impl Epoch {
    pub fn first(chain: &Chain) -> Self {
        Self { number: 0, origin: chain.origin().hash, began: 0, parameters: *chain.parameters() }
    }

    /// E8: the parameters that a block of this slot brings by this certificate. The validators are the founders.
    pub fn check(&self, chain: &Chain, certificate: &ChangeCertificate, slot: Slot) -> Result<Parameters> {
        let ChangeCertificate { approval: Approval { change, period }, signers, signature } = certificate;
        ensure!(
            change.from == self.parameters && change.to != change.from,
            "it does not follow the epoch's parameters"
        );
        ensure!(change.earliest <= slot, "it is early");
        ensure!(
            [*period, period.wrapping_add(1)].contains(&(slot.0 / PERIOD_SLOTS)),
            "its approvals have lapsed"
        );
        let sixths = if change.deadline.is_some_and(|deadline| deadline <= slot) { 4 } else { 5 };
        ensure!(6 * signers.count() >= sixths * chain.size(), "only {} approve it", signers.count());
        let message =
            encode(&("tessel/statement", self.origin, APPROVE, Hash::of("tessel/change", change), period));
        ensure!(chain.scheme().verify(signers, &message, signature), "it is not signed");
        Ok(change.to)
    }

    /// E2, E3, E8: takes the next block, and says what its extension must be. It closes the epoch if it makes a change,
    /// or is an epoch's slots after the origin. None that trails is final.
    pub fn pass(&mut self, block: Hash, Slot(slot): Slot, changed: Option<Parameters>) -> Option<Extension> {
        let Self { number, origin: previous_origin, began, parameters: old } = *self;
        let mut role = Role::Plain {};
        if changed.is_some() || (old.epoch_slots > 0 && slot - began >= old.epoch_slots) {
            let (blocks, parameters, left, seated) =
                (Hash::ZERO, changed.unwrap_or(old), Vec::new(), Vec::new());
            let terms = Terms { epoch: number + 1, previous_origin, blocks, parameters, left, seated };
            role = Role::Closing { terms: terms.hash() };
            *self = Self { number: terms.epoch, origin: block, began: slot, parameters };
        }
        let extension = Extension { epoch: number, registry: Hash::ZERO, role, heard: None, reserved: None };
        (old.rules != Rules::V3 || role != Role::Plain {}).then_some(extension)
    }
}
