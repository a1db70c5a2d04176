//! Signing one transfer together. The signers are the first holders to come, as many as the threshold.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use frost_ed25519::round1::{self, SigningCommitments};
use frost_ed25519::round2::{self, SignatureShare};
use frost_ed25519::{Identifier, SigningPackage, aggregate};
use rand_core::OsRng;
use serde::{Deserialize, Serialize};
use tessel_node::files;
use tessel_protocol::{SignedTransfer, Transfer, WalletSignature};

use super::{Share, folder::Round};

const SIGNED_FILE: &str = "signed.json";

#[derive(Serialize, Deserialize)]
struct Commitment {
    transfer: Transfer,
    holder: Identifier,
    commitments: SigningCommitments,
}

#[derive(Serialize, Deserialize)]
struct Response {
    holder: Identifier,
    share: SignatureShare,
}

impl Share {
    /// Adds this holder's part of the signature, unless it is there. Once all are, it returns the signed transfer's file.
    pub fn sign(&self, transfer: Transfer, folder: &Path) -> Result<Option<PathBuf>> {
        let sign = || {
            let (count, holder) = (*self.own.min_signers(), *self.own.identifier());
            let round = Round::<Response>::new(folder, "response", count);
            // Files that are copied come in any order, so the last response may come after every signer has ended.
            if round.so_far().iter().all(|it| it.holder != holder) {
                let (place, share) = self.respond(transfer, folder)?;
                round.put(place, &Response { holder, share })?;
            }
            // Each signer writes before it reads, so in a shared folder the last one sees them all.
            let responses = round.so_far();
            let commitments = self.by_holder(Round::new(folder, "commitment", count).so_far(), transfer)?;
            let is_last = [responses.len(), commitments.len()] == [usize::from(count); 2];
            let package = SigningPackage::new(commitments, &transfer.message().0);
            is_last.then(|| self.finish(transfer, &package, &responses, folder)).transpose()
        };
        sign()
            .with_context(|| format!("cannot sign in {}; to start again, use a new folder", folder.display()))
    }

    /// The nonces are made, used once and wiped within this call. They must never be stored.
    fn respond(&self, transfer: Transfer, folder: &Path) -> Result<(usize, SignatureShare)> {
        let (round, holder) =
            (Round::new(folder, "commitment", *self.own.min_signers()), *self.own.identifier());
        ensure!(
            !self.by_holder(round.so_far(), transfer)?.contains_key(&holder),
            "this share has begun there already, and only the command that began can finish"
        );
        let (nonces, commitments) = round1::commit(self.own.signing_share(), &mut OsRng);
        let place = round.join(&Commitment { transfer, holder, commitments })?;
        let place =
            place.context("it has enough signers already, so take it back to those who are waiting")?;
        let package = SigningPackage::new(self.by_holder(round.all(), transfer)?, &transfer.message().0);
        let share = round2::sign(&package, &nonces, &self.own).context("a commitment has been replaced")?;
        Ok((place, share))
    }

    fn by_holder(
        &self,
        all: Vec<Commitment>,
        transfer: Transfer,
    ) -> Result<BTreeMap<Identifier, SigningCommitments>> {
        let check = |it: Commitment| {
            ensure!(
                it.transfer == transfer,
                "a holder is signing another transfer there, {}",
                it.transfer.id()
            );
            ensure!(
                self.group.verifying_shares().contains_key(&it.holder),
                "a signer is no holder of this key"
            );
            Ok((it.holder, it.commitments))
        };
        all.into_iter().map(check).collect()
    }

    fn finish(
        &self,
        transfer: Transfer,
        package: &SigningPackage,
        responses: &[Response],
        folder: &Path,
    ) -> Result<PathBuf> {
        let shares = responses.iter().map(|it| (it.holder, it.share)).collect();
        // This verifies the signature that it makes.
        let signature = aggregate(package, &shares, &self.group).context("a holder's response is wrong")?;
        let signature = signature.serialize()?.try_into().ok().context("a signature has 64 bytes")?;
        let (signed, file) =
            (SignedTransfer::new(transfer, WalletSignature(signature)), folder.join(SIGNED_FILE));
        let text = serde_json::to_string_pretty(&signed)? + "\n";
        match files::create(&file, text.as_bytes(), files::PUBLIC) {
            // Two signers that end together write the same.
            Err(_) if files::read_text(&file).is_ok_and(|found| found == text) => Ok(file),
            written => written.map(|()| file),
        }
    }
}
