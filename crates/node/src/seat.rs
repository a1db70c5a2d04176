//! What an operator must be told of the validator's own seat, though the chain is well.

use std::collections::BTreeSet;
use std::time::Duration;

use tessel_client::{OwnVotes, READY_WITHIN_SLOTS, SignerState};
use tessel_protocol::ValidatorId;
use tessel_replica::{Doubt, Phase};
use tokio::time::{Instant, sleep};

use crate::handle::Handle;

const CHECK_EVERY: Duration = Duration::from_secs(1);
const START_SLOTS: u32 = 5;
/// After a takeover, peers may send to the seat's other node for a contest of 6 s, and a few of the slowest round trips.
const MOVING: Duration = Duration::from_secs(20);
const REMIND_EVERY: Duration = Duration::from_secs(60);
const NO_UPSTREAM: &str =
    "no upstream has answered it yet, and none does while it is itself starting or catching up";

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error(
        "this validator is convicted: there is proof, at /v1/evidence, that its key signed messages that conflict; \
         find and stop every other copy of the key, and do not restore its signing record from a backup"
    )]
    Convicted,
    #[error(
        "its seat is taken: peers send this validator's messages to {0}, where a copy of its key has answered; \
         stop that copy, and they come back here within a minute; if the copy is not yours, the key has leaked"
    )]
    Displaced(String),
    #[error("{}", Doubt::Unseated)]
    Unseated,
    #[error(
        "its store has gone back to an epoch in which its key has no seat, so no validator talks to it; add a node that \
         is up to `upstreams` in its config.toml, or else, if it has data/checkpoint.json, stop it and move data/store \
         aside, so that it starts from that"
    )]
    BeforeItsSeat,
}

/// Why a seat behind a remote signer is not doing its part, though this node follows the chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Absence {
    #[error(
        "its seat's signer does not answer it; check that `tessel signer serve` runs, and has admitted this node"
    )]
    NoSigner,
    #[error("it is taking its seat over")]
    TakingOver,
    #[error("it is a standby, and its signer is not yet sure of its signing record")]
    Unsure,
    #[error(
        "it is a standby, and has not lately seen its seat vote; if this lasts, run `tessel status` at the active node"
    )]
    NotVoting,
}

pub fn absence(node: &Handle) -> Option<Absence> {
    let status = node.status();
    let line = node.signer().filter(|it| it.seat(&status.chain).is_some())?;
    let lately = READY_WITHIN_SLOTS * status.chain.slot_duration();
    match line.status().state {
        SignerState::Unreachable => Some(Absence::NoSigner),
        SignerState::Active => status.validator.is_none().then_some(Absence::TakingOver),
        SignerState::Standby if !line.is_sure() => Some(Absence::Unsure),
        SignerState::Standby => (line.has_voted_within(lately) == Some(false)).then_some(Absence::NotVoting),
    }
}

/// Whom a node that is starting waits for, and what to do if that lasts.
pub fn unheard(node: &Handle) -> String {
    let status = node.status();
    let is_overdue = status.chain.closing_slot().is_some_and(|last| last < status.slot);
    match status.validator {
        None if is_before_its_seat(node) => format!("{NO_UPSTREAM}; {}", Trouble::BeforeItsSeat),
        None => format!(
            "{NO_UPSTREAM}; if this lasts, run `tessel status` at each, or name a running node of this chain in \
             `upstreams` in its config.toml"
        ),
        Some(_) if is_overdue => format!(
            "{}, and those that it knows may have left while it was away; if this lasts while the chain goes on, add a \
             node that is up to `upstreams` in its config.toml",
            Doubt::Unheard
        ),
        Some(_) => Doubt::Unheard.to_string(),
    }
}

/// The only validator of a chain follows too while its store is behind, and its store may be the only one.
fn is_before_its_seat(node: &Handle) -> bool {
    let status = node.status();
    status.assurance.is_some()
        && status.height < node.store().confirmed_height()
        && (status.chain.size() > 1 || status.doubt == Some(Doubt::Unseated))
}

/// The validators that this node holds evidence against, from any epoch, unless their numbers have gone to others.
pub fn convicted(node: &Handle) -> Vec<ValidatorId> {
    let Some(served) = node.evidence() else { return Vec::new() };
    let (chain, mut convicted) = (node.furthest(), BTreeSet::new());
    for evidence in node.store().cases().into_iter().chain([served]) {
        if let Some(then) = chain.in_epoch(evidence.epoch_number()) {
            let is_same_key = |&it: &ValidatorId| then.members().get(it) == chain.peers().get(it);
            convicted.extend(evidence.culprits(&then).iter().filter(is_same_key));
        }
    }
    convicted.into_iter().collect()
}

/// Names may lead to other addresses at other hosts, so only a validator that nobody answers counts as displaced.
pub fn trouble(node: &Handle) -> Option<Trouble> {
    let (status, attendance) = (node.status(), node.validators());
    if status.doubt == Some(Doubt::Unseated) {
        return Some(if is_before_its_seat(node) { Trouble::BeforeItsSeat } else { Trouble::Unseated });
    }
    let me = status.validator.or_else(|| node.signer()?.seat(&status.chain))?;
    let has_settled = status.validator.is_some() && node.signer().is_none_or(|it| it.active_for() >= MOVING);
    let is_unheard = status.phase == Phase::Starting || attendance.own_votes == Some(OwnVotes::Unheard);
    let displaced =
        attendance.peers_send_to.clone().filter(|_| is_unheard && has_settled).map(Trouble::Displaced);
    displaced.or_else(|| convicted(node).contains(&me).then_some(Trouble::Convicted))
}

/// Logs a trouble when it begins, and again while it lasts. So it does with a start that nobody answers, and at a standby
/// whose seat does not vote.
pub async fn watch(node: Handle) {
    let mut said: Option<(Trouble, Instant)> = None;
    let mut advice_due = Instant::now() + START_SLOTS * node.chain().slot_duration();
    let mut absence_due = advice_due;
    loop {
        sleep(CHECK_EVERY).await;
        let patience = START_SLOTS * node.chain().slot_duration();
        // The line itself says when the signer does not answer, and a stall is not this seat's to explain.
        let is_finalizing = node.since_final().is_some_and(|it| it < patience);
        match absence(&node).filter(|&it| it != Absence::NoSigner && is_finalizing) {
            None => absence_due = Instant::now() + patience,
            Some(absence) if Instant::now() >= absence_due => {
                tracing::warn!("{absence}");
                absence_due = Instant::now() + REMIND_EVERY;
            }
            Some(_) => {}
        }
        if node.status().phase == Phase::Starting && Instant::now() >= advice_due {
            tracing::warn!("{}", unheard(&node));
            advice_due = Instant::now() + REMIND_EVERY;
        }
        let Some(trouble) = trouble(&node) else { continue };
        if said.as_ref().is_none_or(|(last, at)| *last != trouble || at.elapsed() >= REMIND_EVERY) {
            tracing::error!("{trouble}");
            said = Some((trouble, Instant::now()));
        }
    }
}
