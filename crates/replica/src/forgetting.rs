//! Finding out that the signing record is an old copy.
//!
//! Nothing on the disk need show it. But each vote that the record lacks went to sixteen stewards, and
//! most are in a certificate. One such signature is proof, and the record then counts as lost, since
//! there may be more that nobody shows. Only this validator's key can make one, so no liar can.

use tessel_protocol::{Certificate, ValidatorId};

use crate::interface::Step;
use crate::{Event, Message, Replica};

/// How many stored certificates a start looks at, from the record's last vote on.
const SEARCHED_CERTIFICATES: usize = 1_024;

impl Replica {
    /// Whether a certificate, if it verifies, proves the record to be behind.
    fn belies_record(&self, certificate: &Certificate) -> bool {
        self.validator.as_ref().is_some_and(|validator| {
            certificate.signers.contains(validator.signer.id()) && validator.signer.denies(&certificate.vote)
        })
    }

    /// Gives the record up if a certificate, whose signature has been checked, proves it to be behind.
    fn compare_with_record(&mut self, certificate: &Certificate) -> Step {
        let is_behind = self.belies_record(certificate);
        let Some(validator) = self.validator.as_mut().filter(|_| is_behind) else { return Ok(()) };
        validator.signer.give_up_record()?;
        self.cx.emit(Event::RecordLost { vote: certificate.vote });
        self.start_over();
        Ok(())
    }

    /// Looks at every certificate in a message, known votes too: this copy may have other signers.
    pub(crate) fn compare_message_with_record(&mut self, from: ValidatorId, message: &Message) -> Step {
        let Some(vote) = message.certificates().find(|it| self.belies_record(it)) else { return Ok(()) };
        match vote.check_signature(&self.cx.chain) {
            Ok(()) => self.compare_with_record(vote),
            Err(_) => self.distrust(from),
        }
    }

    /// The record may have been put back without the store. Peers will not send what the store has.
    pub(crate) fn compare_store_with_record(&mut self) -> Step {
        let Some(marks) = self.validator.as_ref().and_then(|validator| validator.signer.marks()) else {
            return Ok(());
        };
        let mut later = self.blocks.store().certificates_from(marks.target + 1, SEARCHED_CERTIFICATES)?;
        later.extend(self.blocks.certificates().recent().cloned());
        later.iter().try_for_each(|certificate| self.compare_with_record(certificate))
    }
}
