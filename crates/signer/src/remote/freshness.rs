//! How a remote signer comes by a record, or becomes sure of one, on no node's word.
//!
//! L12 rests on peers' answers, which a node could invent. So the signer draws a challenge, and is shown a final block B that
//! depends on it. A quorum voted for B after the draw. Had an earlier run signed in round R, a certificate of round R − 1
//! existed before the draw, and one honest validator signed both. By S8, R is then at most B's round plus
//! [`Service::REACH`]. B's epoch had no successor at the draw, so no earlier run has signed in any later one.

use std::sync::Arc;

use tessel_protocol::{Chain, Hash, Header, Marks};

use super::service::{refusal, require};
use super::{Proof, Service};
use crate::{Assurance, SignerError};

/// Whether those bytes show that this header's hash depends on the challenge. The chain is in the header's epoch. The host
/// supplies it, since this crate knows nothing of bodies.
pub type IsStamped = fn(&Chain, &Header, Hash, &[u8]) -> bool;

impl Service {
    /// Whether the record is known to cover all that the key has signed, in every epoch.
    pub fn is_sure(&self) -> bool {
        self.signer.assurance() == Assurance::Sure && self.signer.witness().is_some()
    }

    pub(super) fn open_challenge(&self) -> Option<Hash> {
        (!self.is_sure()).then_some(self.challenge)
    }

    pub(super) fn on_proof(&mut self, Proof { block, stamping, later }: Proof) -> Result<(), SignerError> {
        let challenge = self.open_challenge().ok_or(refusal("the signer is sure already"))?;
        let present = Arc::clone(&self.signer.chain);
        let chain = present.of(&block.header);
        let block = block.verify(&chain).map_err(|error| refusal(&error.to_string()))?;
        require((self.is_stamped)(&chain, &block.header, challenge, &stamping), "it meets no challenge")?;
        let met = block.header.checkpoint();
        if chain.epoch().number < present.epoch().number || self.signer.seat().is_none() {
            self.signer.cross(met)?;
        } else {
            // A final block is held (S9), so a lock on it never strands the seat.
            let later = later.filter(|it| it.vote.is_finalize()).and_then(|it| it.verify(&chain).ok());
            let round = later.map(|it| it.vote.target().round).filter(|&it| it >= met.round + Self::REACH);
            let round = round.ok_or(refusal("an earlier run may have got further"))?;
            self.signer
                .rejoin(Marks { source: round.number(), target: round.number(), proposal: round }, round)?;
            self.signer.note_witness(met)?;
            self.signer.vouch(Assurance::Sure)?;
        }
        self.roster.renew();
        Ok(())
    }
}
