//! The epochs up to a checkpoint that a wallet keeps, so that its proofs need not each carry the handovers that lead there.

use crate::{Chain, EpochId, Handover, Header, ProofError, Role};

/// Handovers from the genesis on, and the chain after them.
#[derive(Debug, Clone)]
pub struct KnownEpochs {
    chain: Chain,
    handovers: Vec<Handover>,
}

impl KnownEpochs {
    /// Verifies the handovers of a [`TrustedCheckpoint`](crate::TrustedCheckpoint), which are all that a wallet needs of it.
    pub fn new(chain: &Chain, handovers: Vec<Handover>) -> Result<Self, ProofError> {
        Ok(Self { chain: chain.at_genesis().through(&handovers)?, handovers })
    }

    /// The same without their signatures. `checked` is an epoch that [`Self::new`] once reached, and must come from the
    /// caller's own disk. Its origin's hash covers every closing block and all terms before it.
    pub fn reopen(chain: &Chain, handovers: Vec<Handover>, checked: EpochId) -> Result<Self, ProofError> {
        match handovers.iter().try_fold(chain.at_genesis().clone(), |chain, it| chain.on_terms_of(it)) {
            Ok(chain) if chain.epoch().id() == checked => Ok(Self { chain, handovers }),
            _ => Self::new(chain, handovers),
        }
    }

    /// In the last of them.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn handovers(&self) -> &[Handover] {
        &self.handovers
    }

    /// [`Chain::following`], for a saved proof of this epoch whose handovers begin in any known one. Also returns all
    /// the handovers from the genesis on.
    pub fn following(
        &self,
        handovers: &mut Vec<Handover>,
        epoch: u32,
    ) -> Result<(Chain, Vec<Handover>), ProofError> {
        let first = handovers.first().map_or(epoch, |it| it.terms.epoch.saturating_sub(1));
        let mut chain = self.chain.in_epoch(first).ok_or(ProofError::Shortened(first))?;
        let mut all = self.handovers[..first as usize].to_vec();
        for handover in std::mem::take(handovers) {
            let known = self.handovers.get(all.len());
            chain = match self.chain.in_epoch(chain.epoch().number + 1) {
                Some(next) if known == Some(&handover) => next,
                _ => chain.after(&handover)?,
            };
            self.check_block(&handover.finality.header)?;
            all.push(handover);
        }
        Ok((chain, all))
    }

    /// Refuses a block that is higher than the known close of its epoch, or is another close. The keys of that epoch may have
    /// signed it since. Ask this of every block that a saved proof calls final.
    pub fn check_block(&self, header: &Header) -> Result<(), ProofError> {
        let Some(known) = self.handovers.get(header.epoch() as usize) else { return Ok(()) };
        let closing = &known.finality.header;
        let may_precede = header.role() == (Role::Plain {}) && header.height <= closing.height;
        if may_precede || header == closing { Ok(()) } else { Err(ProofError::OtherPast(known.terms.epoch)) }
    }
}
