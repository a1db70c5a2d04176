//! `tessel status`: how a node and its chain are doing, in words and as an exit status.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde_json::json;
use tessel_client::{CURRENT_WITHIN_SLOTS, PendingChange, READY_WITHIN_SLOTS, Release, Upgrades, Validators};
use tessel_client::{Earnings, Endpoint, NodeStatus, OwnVotes, Phase, Presence, Problem, Readings};
use tessel_client::{SignerState, SignerStatus};
use tessel_protocol::{Chain, Rules, ValidatorId};

use crate::printout::Printout;
use crate::remote::{Remote, diagnose};
use crate::upgrade;
use crate::validator::queue;

/// A list of validators is cut short after this many, unless all are asked for.
const LISTED_VALIDATORS: usize = 12;
/// Any validator can name a change of its own.
const LISTED_CHANGES: usize = 3;

/// Show what a node says about itself, the chain, and which validators are alive.
///
/// Exits 0 if all is well, 1 if the node does not answer, 3 if it is not doing its part (starting, behind,
/// yet to see a block become final, not signing, unheard by its peers, so slow that most of its votes are late, convicted, displaced by a copy of its key, or with a damaged store), 4 if nothing
/// has been final for five slots, and 5 if it has halted on a fork.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    remote: Remote,
    /// Name every validator that is not voting, however many there are.
    // It gains the whole list, which has no figure. Off, since that can be hundreds of names. Turn it on to
    // learn whom to call in a stall. See journal/68.
    #[arg(long)]
    all: bool,
}

impl Arguments {
    pub async fn run(self) -> Result<Printout> {
        let client = self.remote.connect_to_first().await?;
        let status = client.endpoint().status().await.map_err(Into::into);
        let (status, chain) = (diagnose(status, &client).await?, client.chain());
        ensure!(status.chain == chain.id(), "the node is on another chain, {}", status.chain);
        // A node that has halted may have lost its handovers.
        let chain = &client.chain_in(status.epoch).await.unwrap_or_else(|_| client.verifier().latest());
        let seats = client.endpoint().seats().await.ok().filter(|_| chain.rules() >= Rules::V6);
        let attendance: Validators = client.endpoint().get("/v1/validators").await?;
        let upgrades = client.endpoint().get::<Upgrades>("/v1/upgrades").await.ok();
        let (exit, verdict) = match verdict(&status, &attendance) {
            (0, well) => damage(client.endpoint()).await.map_or((0, well), |words| (3, words)),
            unwell => unwell,
        };

        let NodeStatus { name, phase, validators, quorum, slot, height, known_height, .. } = &status;
        let role = match (status.validator, status.signer) {
            (Some(me), _) => format!("validator {}", named(chain, me)),
            (None, Some(signer)) if signer.state != SignerState::Active => "standby".into(),
            (None, _) => if seats.is_some() { "follower, with no seat" } else { "follower" }.into(),
        };
        let detail = status.detail.as_ref().map(|detail| format!(": {detail}")).unwrap_or_default();
        let mut lines = vec![
            format!("state      {verdict}"),
            format!("chain      {name} ({})", status.chain),
            format!("node       {role}, {phase}{detail}"),
            format!("slot       {slot}"),
            format!("round      {}", status.round),
            format!("justified  round {}", status.justified.round),
            format!("finalized  round {}, block {}", status.finalized.round, status.finalized.hash),
            format!("height     {height} of {known_height}"),
            format!("pending    {} transfers", status.pending),
            format!(
                "culprits   {}",
                self.names(chain, status.convicted.iter().copied()).unwrap_or("0".into())
            ),
        ];
        lines.extend(status.signer.map(|signer| format!("signer     {}", signer_words(signer))));
        lines.extend(own_votes(&status, &attendance).map(|words| format!("own votes  {words}")));
        lines.extend(status.earnings.map(|it| format!("earnings   {}", earnings(it))));
        lines.extend(status.slow.as_ref().map(|slow| format!("slow       {}", slow.advice)));
        lines.extend((status.unfit_blocks > 0).then(|| {
            format!(
                "disk       too full for {} of the last day's blocks: make room, and it fetches them again",
                status.unfit_blocks
            )
        }));
        lines.extend(readings(&status.readings));
        let voting = attendance.with(Presence::Voting).count();
        lines.push(format!("voting     {voting} of {validators} validators; {quorum} are needed"));
        for presence in [Presence::Up, Presence::Silent, Presence::Unknown] {
            lines.extend(self.list(chain, &attendance, presence));
        }
        lines.extend(self.releases(chain, &attendance));
        lines.extend(upgrades.iter().flat_map(|it| self.upgrades(chain, status.validator, it)));
        let most = if self.all { usize::MAX } else { LISTED_VALIDATORS };
        lines.extend(seats.iter().flat_map(|seats| queue::lines(&seats.registry, chain, most)));
        if status.validator.is_none() {
            lines.push(
                "           A follower sees only who signs certificates. A validator can tell the rest."
                    .into(),
            );
        }

        let mut json = json!(status);
        json["upgrades"] = json!(upgrades);
        json["seats"] = json!(seats);
        json["own_votes"] = json!(attendance.own_votes);
        json["incompatible"] = json!(Vec::from_iter(attendance.incompatible()));
        for presence in Presence::ALL {
            json["presence"][presence.name()] = json!(Vec::from_iter(attendance.with(presence)));
        }
        Ok(Printout::new(lines.join("\n"), json).answer_with(exit))
    }

    fn list(&self, chain: &Chain, attendance: &Validators, presence: Presence) -> Option<String> {
        let label = if presence == Presence::Up { "not voting" } else { presence.name() };
        self.names(chain, attendance.with(presence)).map(|names| format!("{label:<10} {names}"))
    }

    /// A line for each release that validators run, and who runs those that this node cannot talk with.
    fn releases(&self, chain: &Chain, attendance: &Validators) -> Vec<String> {
        let mut counts = BTreeMap::<_, usize>::new();
        attendance
            .validators
            .iter()
            .flat_map(|it| &it.release)
            .for_each(|it| *counts.entry(it).or_default() += 1);
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        let line = |(Release { name, writes, oldest, newest, .. }, count): (&Release, usize)| {
            format!(
                "release    {count} run {name:?}, which writes wire version {writes} and reads {oldest} to {newest}"
            )
        };
        let incompatible = self.names(chain, attendance.incompatible());
        let listed = counts.into_iter().take(if self.all { usize::MAX } else { LISTED_VALIDATORS });
        listed
            .map(line)
            .chain(incompatible.map(|names| format!("           INCOMPATIBLE with this node are {names}")))
            .collect()
    }

    /// The epoch, and the changes that most validators approve. This one's own is always among them.
    fn upgrades(&self, chain: &Chain, me: Option<ValidatorId>, upgrades: &Upgrades) -> Vec<String> {
        let until = upgrades.closing_slot.map_or("a change".into(), |slot| format!("slot {slot}"));
        let mut lines = vec![
            format!("epoch      {}, until {until}", upgrades.epoch),
            format!("parameters {}", upgrade::list(&upgrades.parameters)),
        ];
        for (place, PendingChange { change, approvers, needed, .. }) in upgrades.changes.iter().enumerate() {
            let is_own = me.is_some_and(|me| approvers.contains(&me));
            if self.all || is_own || place < LISTED_CHANGES {
                let (count, own) =
                    (approvers.len(), if is_own { "this one too" } else { "but not this one" });
                lines.push(format!("change     {}", upgrade::describe(change)));
                lines.push(format!("           approved by {count}, {own}; {needed} are needed"));
                let missing = self.names(chain, chain.validators().filter(|it| !approvers.contains(it)));
                lines.extend(missing.map(|names| format!("           not by {names}")));
            }
        }
        lines
    }

    fn names(&self, chain: &Chain, validators: impl Iterator<Item = ValidatorId>) -> Option<String> {
        let mut names: Vec<_> = validators.map(|validator| named(chain, validator)).collect();
        let count = names.len();
        if !self.all && count > LISTED_VALIDATORS {
            names.truncate(LISTED_VALIDATORS);
            names.push(format!("and {} more, which --all names", count - LISTED_VALIDATORS));
        }
        (count > 0).then(|| format!("{count}: {}", names.join(", ")))
    }
}

/// The name is quoted, since its validator chose it.
pub fn named(chain: &Chain, validator: ValidatorId) -> String {
    let entry = chain.peers().get(validator);
    format!("#{validator} {:?}", entry.map_or("", |entry| &entry.name))
}

fn signer_words(SignerStatus { state, standbys }: SignerStatus) -> String {
    match state {
        SignerState::Active => format!("remote, and serves this node; standbys: {standbys}"),
        SignerState::Standby => "remote, and serves another node; this one is ready to take over".into(),
        SignerState::Unreachable => {
            "remote, and does not answer: check that it runs, and has admitted this node".into()
        }
    }
}

fn verdict(status: &NodeStatus, attendance: &Validators) -> (u8, String) {
    match status.phase {
        Phase::Halted => (5, "HALTED on a fork. Credit nothing".into()),
        _ if let Some(trouble) = &status.seat_trouble => (3, format!("ACT NOW: {trouble}")),
        _ if status.signer.is_some_and(|it| it.state == SignerState::Unreachable) => (3, "NO SIGNER".into()),
        Phase::Starting | Phase::CatchingUp => (3, "NOT SERVING yet".into()),
        _ if !status.is_finalizing() => why_not_finalizing(status),
        Phase::Waiting => (3, "NOT VOTING, though the chain is finalizing".into()),
        Phase::Running if attendance.own_votes == Some(OwnVotes::Unheard) => {
            (3, "UNHEARD by its peers, though the chain is finalizing".into())
        }
        Phase::Running if status.slow.is_some() && is_mostly_late(status, attendance) => {
            (3, "SLOW, though the chain is finalizing".into())
        }
        Phase::Running => (0, "finalizing".into()),
    }
}

/// Only `/health` tells of damage. A proxy may hide that route, so no other failure counts.
async fn damage(node: &Endpoint) -> Option<String> {
    let problem: Problem = node.get("/health").await.ok()?;
    (problem.code == "internal").then(|| format!("UNHEALTHY: {problem}"))
}

/// Whatever rests on the node's clock is said to.
fn why_not_finalizing(status: &NodeStatus) -> (u8, String) {
    let (behind, ahead) = (status.slots_behind_clock(), status.slots_ahead_of_clock());
    match status.since_final_ms {
        Some(ms) if status.has_waited_too_long() => {
            (4, format!("STALLED: nothing has been final for {} slots", ms / status.slot_ms.max(1)))
        }
        Some(_) if !status.was_current_within(CURRENT_WITHIN_SLOTS) => {
            (3, "NOT READY: its blocks may be old ones, since none has met its recent challenges".into())
        }
        _ if ahead > READY_WITHIN_SLOTS => {
            (3, format!("NOT READY: its clock is at least {ahead} slots behind, so set it"))
        }
        Some(ms) => (
            3,
            format!(
                "BEHIND, or its clock is ahead: a block became final {ms} ms ago, and looks {behind} slots old"
            ),
        ),
        None if behind > READY_WITHIN_SLOTS => {
            (4, format!("STALLED: by its clock, nothing has been final for {behind} slots"))
        }
        None if status.time < status.start && status.height.0 == 0 => {
            (3, "NOT READY: by its clock, it is waiting for the chain's start".into())
        }
        None => (3, "NOT READY: it has seen no block become final since it caught up".into()),
    }
}

/// How many of the latest certificates hold this node's vote.
fn signed(status: &NodeStatus, attendance: &Validators) -> Option<u32> {
    Some(attendance.validators.iter().find(|it| Some(it.validator) == status.validator)?.signed)
}

/// Among equals, each is in two thirds of the certificates.
fn is_mostly_late(status: &NodeStatus, attendance: &Validators) -> bool {
    signed(status, attendance).is_some_and(|signed| 2 * signed < attendance.certificates)
}

fn earnings(Earnings { owner, share, accrued, last }: Earnings) -> String {
    let Some(owner) = owner else { return "none, as no wallet has claimed this seat".into() };
    let last = last.map(|last| format!(", and {last} in the last")).unwrap_or_default();
    format!("{accrued} so far in this epoch{last}, for {owner}; the seats share {share}% of the fees")
}

fn readings(it: &Readings) -> impl Iterator<Item = String> {
    let line = |label, parts: &[(&str, Option<i64>, &str)]| {
        let known = Vec::from_iter(
            parts.iter().filter_map(|(name, value, unit)| Some(format!("{name} {}{unit}", (*value)?))),
        );
        (!known.is_empty()).then(|| format!("{label:<10} {}", known.join(", ")))
    };
    let ms = |name, value: Option<u32>| (name, value.map(i64::from), " ms");
    let percent = |name, value: Option<u32>| (name, value.map(i64::from), "%");
    let times = [ms("to vote", it.vote_ms), ms("to sync a vote", it.sync_ms), ms("to write", it.write_ms)];
    let processor = [
        percent("busy", it.busy_percent),
        percent("waiting", it.waiting_percent),
        percent("throttled", it.throttled_percent),
        percent("stolen", it.stolen_percent),
    ];
    let link = [
        ms("round trip", it.round_trip_ms),
        ms("jitter", it.jitter_ms),
        percent("loss", it.loss_percent),
        ("clock ahead", it.clock_ahead_ms, " ms"),
    ];
    [line("times", &times), line("processor", &processor), line("link", &link)].into_iter().flatten()
}

fn own_votes(status: &NodeStatus, attendance: &Validators) -> Option<String> {
    let signed = signed(status, attendance)?;
    Some(match attendance.own_votes? {
        OwnVotes::Counted if is_mostly_late(status, attendance) => {
            format!("mostly late: in {signed} of the last {} certificates", attendance.certificates)
        }
        OwnVotes::Counted => {
            format!("counted: in {signed} of the last {} certificates", attendance.certificates)
        }
        OwnVotes::Late if attendance.certificates == 0 => "there is no certificate yet".into(),
        OwnVotes::Late => "late: peers hear this node, but a quorum votes sooner".into(),
        OwnVotes::NoQuorum => "peers hear this node, but there is no quorum".into(),
        OwnVotes::Unheard => "LOST: no peer answers this node. Check its firewall and its address".into(),
        OwnVotes::NotSigning => "none: it is not signing".into(),
    })
}
