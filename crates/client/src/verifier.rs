//! Checks receipts, paying for each certificate once.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use tessel_protocol::{
    Chain, Evidence, FinalityProof, Handover, Hash, Header, KnownEpochs, Place, ProofError, Receipt,
    SeenFork, Transfer, Verified,
};

use crate::epochs::Epochs;
use crate::notes::{Note, Notes};
use crate::parting::{is_spent, seen_in};
use crate::runs::{MOST_DESCENDANTS, Runs};
use crate::{Endpoint, Error};

/// A few collectors may each make a certificate for one block, so this covers a few slots.
const REMEMBERED_CERTIFICATES: usize = 64;
/// A proof may run through any number of descendants.
const REMEMBERED_DESCENDANTS: usize = 256;
/// A transfer that is valid for this long after an epoch's end is not of its time. It is half of the usual epoch.
const OUTLIVING_MS: u64 = 12 * 3_600_000;

/// A chain, its handovers, and the latest proofs of finality checked against it. Clones share their memory, so one
/// verifier should serve all of a program's clients.
#[derive(Clone)]
pub struct Verifier {
    chain: Arc<Chain>,
    epochs: Arc<Epochs>,
    /// That of the checkpoint which the program keeps, or else 0.
    kept_epoch: u32,
    checked: Arc<Mutex<VecDeque<Verified<FinalityProof>>>>,
    runs: Arc<Runs>,
    /// What a node that said `halted` has proved, and its [id](Endpoint::id).
    fork: Arc<Mutex<Option<(Evidence, Hash)>>>,
    most_descendants: u32,
    notes: Option<Notes>,
}

impl Verifier {
    pub fn new(chain: Arc<Chain>) -> Self {
        let epochs = Arc::new(Epochs::new(&chain));
        Self {
            chain,
            epochs,
            kept_epoch: 0,
            checked: Arc::default(),
            runs: Arc::default(),
            fork: Arc::default(),
            most_descendants: MOST_DESCENDANTS,
            notes: None,
        }
        .noting_forks_in(std::env::home_dir().map(|home| home.join(".local/state/tessel/forks")).as_deref())
    }

    /// For a program that keeps a checkpoint. It fetches only later handovers, and its saved proofs carry only those.
    pub fn from_checkpoint(known: &KnownEpochs) -> Self {
        let (epochs, kept_epoch) = (Epochs::knowing(known).into(), known.chain().epoch().number);
        Self { epochs, kept_epoch, ..Self::new(known.chain().at_genesis().clone().into()) }
    }

    /// Sets the folder in which each fork is noted as soon as it is verified. The note stops every later feed and watch,
    /// though the program is killed before it saves its cursor. The default is `~/.local/state/tessel/forks`. With `None`,
    /// or a folder that cannot be written, only a saved cursor remembers.
    pub fn noting_forks_in(self, folder: Option<&Path>) -> Self {
        Self { notes: folder.map(|it| Notes(it.join(self.chain.id().to_string()))), ..self }
    }

    /// Notes a fork, unless it is spent. A note that cannot be written must not keep the fork from being reported.
    pub(crate) fn remember(&self, fork: &SeenFork, if_at: Option<Place>) {
        if let Some(notes) = self.notes.as_ref().filter(|_| !is_spent(&self.latest(), fork)) {
            _ = notes.write(&Note::new(fork.clone(), if_at));
        }
    }

    pub(crate) fn forget(&self, note: &Note) {
        self.notes.iter().for_each(|notes| notes.remove(note));
    }

    /// The notes of the forks that are not known to be spent.
    pub(crate) fn remembered(&self) -> Result<Vec<Note>, Error> {
        let Some(notes) = &self.notes else { return Ok(Vec::new()) };
        let mut all = notes.read()?;
        all.extract_if(.., |it| is_spent(&self.latest(), &it.fork)).for_each(|spent| notes.remove(&spent));
        Ok(all)
    }

    /// Whether evidence of one fork stops a client.
    pub(crate) fn is_live(&self, fork: &Evidence) -> bool {
        !is_spent(&self.latest(), &seen_in(fork))
    }

    /// Sets how many descendants it fetches for a proof, and keeps for each node. The default is 131,072.
    pub fn holding(self, most_descendants: u32) -> Self {
        Self { most_descendants, ..self }
    }

    /// Fetches the handovers that lead to a proof, and what a node has left out of it, unless those are here already.
    /// Returns the chain in its epoch.
    pub(crate) async fn complete(&self, node: &Endpoint, proof: &mut FinalityProof) -> Result<Chain, Error> {
        let chain = self.reach(node, proof.header.epoch()).await?;
        self.runs.complete(node, &chain, proof, self.most_descendants).await.map(|()| chain)
    }

    pub(crate) async fn reach(&self, node: &Endpoint, epoch: u32) -> Result<Chain, Error> {
        self.epochs.reach(node, epoch).await
    }

    pub(crate) fn note_fork(&self, evidence: Evidence, prover: Hash) {
        *self.fork.lock().unwrap_or_else(PoisonError::into_inner) = Some((evidence, prover));
    }

    /// Unless it has turned out to be spent.
    pub(crate) fn fork(&self) -> Option<(Evidence, Hash)> {
        let noted = self.fork.lock().unwrap_or_else(PoisonError::into_inner);
        noted.as_ref().filter(|(it, _)| self.is_live(it)).cloned()
    }

    pub(crate) fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    /// The chain in the epoch of any proof that a client of this verifier has returned.
    pub fn chain_in(&self, epoch: u32) -> Result<Chain, ProofError> {
        self.epochs.chain_in(epoch)
    }

    /// The chain after every handover that has been verified.
    pub fn latest(&self) -> Chain {
        self.epochs.latest()
    }

    /// What a proof of that epoch must have in its `handovers` before it is saved, to be verified from the genesis and any
    /// [checkpoint](Self::from_checkpoint).
    pub fn handovers(&self, epoch: u32) -> Vec<Handover> {
        self.epochs.closing_all(self.kept_epoch..epoch)
    }

    /// The same from the genesis alone, for evidence or a proof that goes to a stranger.
    pub fn all_handovers(&self, epoch: u32) -> Vec<Handover> {
        self.epochs.closing_all(0..epoch)
    }

    /// In epoch 0.
    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    pub fn finality(&self, proof: &FinalityProof) -> Result<Verified<FinalityProof>, ProofError> {
        // The lock is held while checking, since those who wait for it mostly bring the same proof.
        let mut checked = self.checked.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = checked.iter().find(|known| ***known == *proof) {
            return Ok(known.clone());
        }
        let mut within = checked.iter().filter_map(|known| known.of_descendant(proof.header.height));
        if let Some(known) = within.find(|known| **known == *proof) {
            return Ok(known);
        }
        let verified = proof.clone().verify(&self.chain_in(proof.header.epoch())?)?;
        checked.push_front(verified.clone());
        checked.truncate(REMEMBERED_CERTIFICATES);
        // The newest stays whatever its length, since the next receipts are likely to bring it again.
        while checked.iter().skip(1).map(|old| old.descendants.len()).sum::<usize>() > REMEMBERED_DESCENDANTS
        {
            checked.pop_back();
        }
        Ok(verified)
    }

    pub fn receipt(&self, receipt: &Receipt) -> Result<(), ProofError> {
        receipt.verify_with(&self.chain, &self.finality(&receipt.finality)?)?;
        self.check_age(&receipt.transfer, &receipt.finality.header)
    }

    /// E13: keys that have left can sign anything, so their word says nothing of the present.
    pub(crate) fn check_unretired(&self, epoch: u32) -> Result<(), ProofError> {
        if self.latest().is_retired(epoch) { Err(ProofError::Retired(epoch)) } else { Ok(()) }
    }

    /// Their signatures speak only for transfers of their own time. So they cannot settle one that is being sent now.
    pub(crate) fn check_age(&self, transfer: &Transfer, block: &Header) -> Result<(), ProofError> {
        let Ok(next) = self.chain_in(block.epoch().saturating_add(1)) else { return Ok(()) };
        let is_later =
            next.start_of(transfer.last_valid_slot) > next.time_of(next.epoch().beat) + OUTLIVING_MS;
        if is_later { self.check_unretired(block.epoch()) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{Vote, fixture};

    use super::*;

    #[test]
    fn long_proofs_are_not_hoarded() {
        let chain = fixture::credulous_chain(4);
        let verifier = Verifier::new(Arc::clone(&chain));
        let mut headers = vec![fixture::header(&chain, None, 1)];
        for slot in 2..REMEMBERED_DESCENDANTS as u32 + 10 {
            headers.push(fixture::header(&chain, headers.last(), slot));
        }
        let certificate =
            fixture::quorum(&chain, Vote::Finalize { target: headers.last().unwrap().checkpoint() });
        for first in (0..3).rev() {
            let (header, descendants) = (headers[first].clone(), headers[first + 1..].to_vec().into());
            verifier
                .finality(&FinalityProof { header, descendants, certificate: certificate.clone() })
                .unwrap();
        }
        assert_eq!(verifier.checked.lock().unwrap().len(), 1);
    }
}
