//! Spells a trace's events as TLA+ values. No rule is known here: the spec does all the judging.

use std::collections::{BTreeSet, HashMap};
use std::fmt::Display;

use tessel_protocol::{
    Certificate, Checkpoint, Genesis, Hash, Marks, Offence, Proposal, Signers, Slot, Vote,
};
use tessel_replica::{Durable, Event, TraceLine};

/// TLC's integers have 32 bits, and a Byzantine vote may name any slot. Slots from here on are renumbered,
/// in order, which is all that an offence depends on.
const FAR: Slot = Slot(1 << 29);

/// One action of Replay.tla, with its arguments as the fields of a record.
pub struct Step {
    pub action: &'static str,
    fields: Vec<(&'static str, String)>,
}

impl Step {
    fn new(action: &'static str) -> Self {
        Self { action, fields: Vec::new() }
    }

    fn with(mut self, field: &'static str, value: impl Display) -> Self {
        self.fields.push((field, value.to_string()));
        self
    }
}

impl Display for Step {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "[do |-> \"{}\"", self.action)?;
        self.fields.iter().try_for_each(|(field, value)| write!(f, ", {field} |-> {value}"))?;
        write!(f, "]")
    }
}

/// The steps that each line of a trace stands for.
pub fn spell(genesis: &Genesis, lines: &[TraceLine]) -> Vec<Vec<Step>> {
    let hashes = HashMap::from([(Hash(genesis.id().0), 0)]);
    let mut speller = Speller { start: genesis.start.0, hashes, far: BTreeSet::new() };
    let mut pass = || lines.iter().map(|line| speller.steps(line)).collect();
    // The first pass only finds the far slots.
    let _: Vec<_> = pass();
    pass()
}

struct Speller {
    start: u64,
    /// Hashes are numbered as they appear. The spec gives the genesis 0.
    hashes: HashMap<Hash, usize>,
    far: BTreeSet<Slot>,
}

impl Speller {
    fn steps(&mut self, TraceLine { at, event }: &TraceLine) -> Vec<Step> {
        let now = i128::from(at.0) - i128::from(self.start);
        let step = match event {
            Event::Started { marks, reported, anchored, halted } => {
                let start = Step::new("Start")
                    .with("hasRecord", boolean(marks.is_some()))
                    .with("marks", spell_marks(marks.unwrap_or_default()))
                    .with("anchor", self.checkpoint(anchored))
                    .with("reported", self.checkpoint(reported))
                    .with("halted", boolean(*halted));
                return vec![Step::new("Stop"), start];
            }
            Event::DiskReplaced => return vec![Step::new("Stop"), Step::new("ReplaceDisk")],
            Event::Resumed { marks, from_record, head } => {
                let go_on = self.about(if *from_record { "Resume" } else { "Rejoin" }, head);
                return vec![go_on.with("marks", spell_marks(*marks)), Step::new("Record")];
            }
            Event::Proposed { checkpoint, parent } => {
                let proposal = self.pair("Proposal", parent, checkpoint);
                let [propose, send] =
                    ["Propose", "Send"].map(|action| Step::new(action).with("vote", &proposal));
                return vec![propose, Step::new("Record"), send];
            }
            Event::Surveyed { start_slot } => Step::new("Survey").with("slot", start_slot),
            Event::RecordLost { .. } => Step::new("LoseRecord"),
            Event::Reached { slot, signers } => {
                Step::new("Reach").with("slot", slot).with("signers", spell_signers(signers))
            }
            Event::Accepted { vote, signers } => {
                Step::new("Accept").with("certificate", signed(self.vote(vote), spell_signers(signers)))
            }
            Event::Executed { checkpoint, parent } => {
                Step::new("Execute").with("link", self.pair("JustifyVote", parent, checkpoint))
            }
            Event::Justified { checkpoint, parent } => {
                Step::new("Justify").with("link", self.pair("JustifyVote", parent, checkpoint))
            }
            Event::Finalized { checkpoint } => self.about("Finalize", checkpoint),
            Event::Synced(durable) => self.sync(durable),
            Event::Reported { checkpoint, .. } => self.about("Report", checkpoint),
            Event::Skipped { checkpoint, .. } => self.about("Skip", checkpoint),
            Event::Voted { vote } => Step::new("Vote").with("now", now).with("vote", self.vote(vote)),
            Event::Recorded { .. } => Step::new("Record"),
            Event::Sent { vote } => Step::new("Send").with("vote", self.vote(vote)),
            Event::Closed { slot, head } => self.about("Close", head).with("now", now).with("slot", slot),
            Event::Released { bound } => Step::new("Release").with("slot", bound),
            Event::Accused { offence, culprits, fork } => self.accuse(offence, culprits, *fork),
            // The rest are for logs and the status page.
            _ => return Vec::new(),
        };
        vec![step]
    }

    fn about(&mut self, action: &'static str, checkpoint: &Checkpoint) -> Step {
        Step::new(action).with("checkpoint", self.checkpoint(checkpoint))
    }

    fn sync(&mut self, Durable { certificates, blocks, anchored, fork }: &Durable) -> Step {
        Step::new("Sync")
            .with("certified", set(certificates.iter().map(|vote| self.vote(vote))))
            .with("blocks", set(blocks.iter().map(|block| self.checkpoint(block))))
            .with("anchor", set(anchored.iter().map(|anchor| self.checkpoint(anchor))))
            .with("halted", boolean(*fork))
    }

    fn accuse(&mut self, offence: &Offence, culprits: &Signers, fork: bool) -> Step {
        let [first, second] = match offence {
            Offence::Votes { first, second } => [first, second].map(|half| self.certificate(half)),
            Offence::Proposals { first, second } => [first, second].map(|half| self.proposal(half)),
        };
        let step = Step::new(if fork { "Halt" } else { "Accuse" });
        step.with("first", first).with("second", second).with("culprits", spell_signers(culprits))
    }

    fn certificate(&mut self, certificate: &Certificate) -> String {
        signed(self.vote(&certificate.vote), spell_signers(&certificate.signers))
    }

    fn proposal(&mut self, Proposal { header, .. }: &Proposal) -> String {
        signed(
            self.pair("Proposal", &header.parent, &header.checkpoint()),
            set([header.proposer.to_string()]),
        )
    }

    fn vote(&mut self, vote: &Vote) -> String {
        match vote {
            Vote::Justify { source, target } => self.pair("JustifyVote", source, target),
            Vote::Finalize { target } => format!("FinalizeVote({})", self.checkpoint(target)),
        }
    }

    fn pair(&mut self, operator: &str, source: &Checkpoint, target: &Checkpoint) -> String {
        format!("{operator}({}, {})", self.checkpoint(source), self.checkpoint(target))
    }

    fn checkpoint(&mut self, Checkpoint { round, hash }: &Checkpoint) -> String {
        self.far.extend((*slot >= FAR).then_some(*slot));
        let slot = FAR.min(*slot) + self.far.range(..slot).count() as u32;
        let next = self.hashes.len();
        format!("Checkpoint({slot}, {})", self.hashes.entry(*hash).or_insert(next))
    }
}

fn signed(message: String, signers: String) -> String {
    format!("[vote |-> {message}, signers |-> {signers}]")
}

fn spell_marks(Marks { source, target, proposal }: Marks) -> String {
    format!("Marks({source}, {target}, {proposal})")
}

/// As a union of ranges, which TLC parses far faster than 800 numbers.
fn spell_signers(signers: &Signers) -> String {
    let members: Vec<u16> = signers.iter().map(|member| member.0).collect();
    let runs = members.chunk_by(|a, b| a + 1 == *b);
    format!("UNION {}", set(runs.map(|run| format!("{}..{}", run[0], run[run.len() - 1]))))
}

fn set(members: impl IntoIterator<Item = String>) -> String {
    format!("{{{}}}", members.into_iter().collect::<Vec<_>>().join(", "))
}

fn boolean(value: bool) -> &'static str {
    if value { "TRUE" } else { "FALSE" }
}
