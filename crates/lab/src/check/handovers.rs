//! E4: a validator enters an epoch only once its origin is final, signs only in the epoch that it is in, and never goes back.
//! And whatever epochs two honest validators are in, neither takes the other for a liar.
//!
//! E8: no epoch has parameters that honest operators did not approve.

use tessel_protocol::{EpochId, Time};
use tessel_replica::Tag;

use super::finality::disk_replaced_between;
use super::{Findings, Promise, Run, Signatures};
use crate::epochs::Epochs;
use crate::record::Fact;

#[derive(Default, Clone, Copy)]
struct Whereabouts {
    epoch: Option<Tag>,
    /// The latest epoch in which it has signed, and when it last did.
    signed: (u32, Time),
}

pub(super) fn check(run: &Run, epochs: &Epochs, signatures: &Signatures, findings: &mut Findings) {
    check_parameters(run, epochs, findings);
    let mut all = vec![Whereabouts::default(); run.scenario.nodes()];
    for (tag, entry) in run.tagged_entries().filter(|(_, entry)| run.is_honest(entry.validator)) {
        let (who, at) = (entry.validator, entry.at);
        let Whereabouts { epoch, signed } = &mut all[who.index()];
        let mut violate = |promise, what: String| {
            findings.violate(promise, || format!("validator {who} at {} {what}", run.when(at)));
        };
        match entry.fact {
            Fact::Started => *epoch = None,
            Fact::Entered { epoch: number, origin } => {
                *epoch = Tag::of(EpochId { number, origin: origin.hash });
                if !signatures.could_be_final(run.sets.places_in(number.saturating_sub(1)), origin, at) {
                    violate(
                        Promise::Finality,
                        format!("entered epoch {number}, with no quorum for its origin"),
                    );
                }
            }
            Fact::Voted(_) | Fact::Proposed(_) | Fact::VotedToSkip(_) => {
                let number = tag.map_or(0, |tag| tag.number);
                if tag != *epoch || (number < signed.0 && !disk_replaced_between(run, who, signed.1, at)) {
                    violate(
                        Promise::HonestSigning,
                        format!("signed in epoch {number}, which it had left or not entered"),
                    );
                }
                *signed = (number, at);
            }
            Fact::Distrusted(seat)
                if let Some(&peer) = run.sets.all()[run.sets.place_of(*epoch)].0.get(&seat)
                    && run.is_honest(peer) =>
            {
                violate(Promise::NoFalseAccusation, format!("took honest validator {peer} for a liar"));
            }
            _ => {}
        }
    }
}

fn check_parameters(run: &Run, epochs: &Epochs, findings: &mut Findings) {
    let approved = Vec::from_iter(run.scenario.changes().map(|(.., to)| to));
    for chain in epochs.chains() {
        let (number, parameters) = (chain.epoch().number, chain.parameters());
        if parameters != chain.at_genesis().parameters() && !approved.contains(parameters) {
            findings.violate(Promise::Validity, || {
                format!("epoch {number} has {parameters:?}, which nobody approved")
            });
        }
    }
}
