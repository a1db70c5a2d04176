//! Plays each file in `transcripts/` to one validator's rules, and compares what they do.
//!
//! A line that starts with `>` happens to the validator, and the indented lines after it are what it
//! then does. `7+2.25` is 2.25 s into slot 7. Blocks are named by their slots, stewards by their ranks.
//! After changing a rule, `TESSEL_REWRITE=1` writes the files anew: read the difference.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{env, fs, path::Path};

use tessel_consensus::{Action, Call, Candidate, Consensus, NodeState, Roster, Signal, Size};
use tessel_protocol::fixture::{checkpoint, credulous_chain, finalize, justify};
use tessel_protocol::{Chain, Checkpoint, Marks, Share, Slot, Time, ValidatorId, Vote};

#[derive(Default)]
struct Node {
    marks: Marks,
    last_final_link: (Slot, Slot),
    justified: Vec<Vote>,
    fetching: Slot,
    candidates: Vec<Candidate>,
    /// Blocks that a slow disk has not synced yet.
    unsynced: BTreeSet<Checkpoint>,
}

impl NodeState for Node {
    fn marks(&self) -> Option<Marks> {
        Some(self.marks)
    }

    fn last_final_link(&self) -> (Slot, Slot) {
        self.last_final_link
    }

    fn head(&self) -> Checkpoint {
        self.justified().last().map(|link| link.target()).unwrap_or(checkpoint(self.last_final_link.1.0, 0))
    }

    fn is_fetching(&self) -> bool {
        self.fetching > self.head().slot
    }

    fn justified(&self) -> impl Iterator<Item = Vote> {
        self.justified.iter().copied().filter(|link| link.target().round > self.last_final_link.1)
    }

    fn is_kept(&self, checkpoint: Checkpoint) -> bool {
        !self.unsynced.contains(&checkpoint)
    }

    fn candidates(&self) -> impl Iterator<Item = Candidate> {
        self.candidates.iter().copied()
    }
}

struct Stage {
    chain: Arc<Chain>,
    roster: Roster,
    me: ValidatorId,
    rules: Consensus,
    node: Node,
    now: Time,
    /// Only lines with one of these first words are written down.
    watched: Vec<String>,
    transcript: String,
}

fn number(word: &str) -> u32 {
    word.parse().unwrap_or_else(|_| panic!("{word:?} is not a number"))
}

impl Stage {
    fn new(chain: Arc<Chain>) -> Self {
        let me = ValidatorId(0);
        let (roster, rules) = (Roster::new(&chain), Consensus::new(Arc::clone(&chain), me));
        let (node, watched, transcript) = Default::default();
        Self { chain, roster, me, rules, node, now: Time(0), watched, transcript }
    }

    fn steward(&mut self, rank: &str, slot: &str) -> ValidatorId {
        self.roster.stewards(Slot(number(slot)))[number(rank) as usize]
    }

    fn play(&mut self, line: &str) {
        let mut out = Vec::new();
        match *line.split_whitespace().collect::<Vec<_>>() {
            ["be", "steward", rank, "of", slot] => {
                self.me = self.steward(rank, slot);
                self.rules = Consensus::new(Arc::clone(&self.chain), self.me);
            }
            ["watch", ref words @ ..] => self.watched = words.iter().map(|&word| word.into()).collect(),
            ["at", time] => return self.wait_until(time),
            ["clock", "is", "set", "back", "to", slot] => self.now = self.chain.start_of(Slot(number(slot))),
            ["justified", slot] => {
                self.node.justified.push(justify(self.node.head().slot.0, number(slot), 0));
                self.rules.certified(self.now, justify(0, number(slot), 0), &mut out);
            }
            ["justified", slot, "without", "its", size, "block"] => {
                self.node.fetching = Slot(if size == "full" { number(slot) } else { 0 });
                self.rules.certified(self.now, justify(0, number(slot), 0), &mut out);
            }
            ["final", slot, "on", parent] => {
                self.node.last_final_link = (Slot(number(parent)), Slot(number(slot)));
                self.rules.certified(self.now, justify(number(parent), number(slot), 0), &mut out);
                self.rules.certified(self.now, finalize(number(slot), 0), &mut out);
            }
            ["final", slot, "without", "its", "block"] => {
                self.rules.certified(self.now, finalize(number(slot), 0), &mut out);
            }
            ["disk", "lacks", slot] => _ = self.node.unsynced.insert(checkpoint(number(slot), 0)),
            ["disk", "is", "synced"] => self.node.unsynced.clear(),
            ["steward", rank, "of", slot, "answers", call, "call", "with", "head", head] => {
                let call = if call == "first" { Call::First } else { Call::Second };
                let signal = Signal::Present { slot: Slot(number(slot)), call, head: Slot(number(head)) };
                let from = self.steward(rank, slot);
                self.rules.receive(self.now, from, &signal, &mut out);
            }
            ["steward", rank, "proposes", size, slot, "on", parent] => {
                let (proposer, size) =
                    (self.steward(rank, slot), if size == "full" { Size::Full } else { Size::Small });
                let (checkpoint, parent) = (checkpoint(number(slot), 0), checkpoint(number(parent), 0));
                if self.rules.welcomes(self.now, checkpoint.round, proposer) {
                    self.rules.proposed(self.now, proposer, checkpoint.round, parent.round);
                    self.node.candidates.push(Candidate { checkpoint, parent, proposer, size });
                }
            }
            [count, "witnesses", "miss", slot] => {
                let slot = Slot(number(slot));
                let witnesses = [slot + 1, slot + 2].map(|slot| self.roster.stewards(slot).to_vec()).concat();
                for &from in &witnesses[..number(count) as usize] {
                    self.rules.receive(self.now, from, &Signal::Miss(slot), &mut out);
                }
            }
            [count, "time", "out", slot] => self.hear(
                count,
                Signal::Timeout { slot: Slot(number(slot)), share: Share([0; 192]) },
                &mut out,
            ),
            [count, how @ ("vote" | "repeat"), "justify", source, "->", target] => {
                let vote = justify(number(source), number(target), 0);
                self.hear(
                    count,
                    Signal::Vote { vote, share: Share([0; 192]), again: how == "repeat" },
                    &mut out,
                );
            }
            [count, how @ ("vote" | "repeat"), "finalize", target] => {
                let (vote, again) = (finalize(number(target), 0), how == "repeat");
                self.hear(count, Signal::Vote { vote, share: Share([0; 192]), again }, &mut out);
            }
            _ => panic!("cannot read {line:?}"),
        }
        self.act(out);
        self.poll();
    }

    fn hear(&mut self, count: &str, signal: Signal, out: &mut Vec<Action>) {
        for from in self.chain.validators().take(number(count) as usize) {
            self.rules.receive(self.now, from, &signal, out);
        }
    }

    /// Polls only at the deadlines that the rules name, so that a forgotten one shows.
    fn wait_until(&mut self, time: &str) {
        let (slot, seconds) = time.split_once('+').expect("a time is SLOT+SECONDS");
        let ms = (seconds.parse::<f64>().expect("seconds") * 1e3).round() as u64;
        let end = self.chain.start_of(Slot(number(slot))) + ms;
        while self.rules.deadline(self.now) <= end {
            assert!(self.rules.deadline(self.now) > self.now, "the deadline is not in the future");
            self.now = self.rules.deadline(self.now);
            self.poll();
        }
        self.now = end;
    }

    fn poll(&mut self) {
        let mut out = Vec::new();
        self.rules.poll(self.now, &self.node, &mut out);
        self.act(out);
    }

    fn act(&mut self, actions: Vec<Action>) {
        for action in actions {
            let (slot, words) = (self.chain.slot_at(self.now), describe(&action));
            if self.watched.iter().any(|word| words.starts_with(word)) {
                let seconds = self.now.since(self.chain.start_of(slot)) as f64 / 1e3;
                self.transcript += &format!("    {slot}+{seconds:.2}  {words}\n");
            }
            match action {
                Action::Vote { vote, again: false, .. } => {
                    assert!(self.node.marks.permit(&vote), "S5 forbids {vote:?}");
                    self.node.marks = self.node.marks.after(&vote);
                }
                Action::Certify(certificate) => {
                    let mut out = Vec::new();
                    self.rules.certified(self.now, certificate.vote, &mut out);
                    self.act(out);
                }
                _ => {}
            }
        }
    }
}

fn describe(action: &Action) -> String {
    let name = |vote: &Vote| match vote {
        Vote::Justify { source, target } => format!("justify {} -> {}", source.round, target.round),
        Vote::Finalize { target } => format!("finalize {}", target.round),
    };
    match action {
        Action::Propose { slot, parent, size } => format!("propose {size:?} {slot} on {}", parent.round),
        Action::Remind(slot) => format!("repeat header {slot}"),
        Action::Vote { vote, to, again: false } => format!("vote {}, to {}", name(vote), to.len()),
        Action::Vote { vote, to, again: true } => format!("repeat {}, to {}", name(vote), to.len()),
        Action::Closed { slot, head } => format!("close {slot} with head {}", head.round),
        Action::Released { bound } => format!("released as far as {bound}"),
        Action::Timeout { slot, head, .. } => format!("timeout {slot} with head {}", head.round),
        Action::Announce(Signal::Present { slot, call, .. }) => format!("present for {slot}, {call:?} call"),
        Action::Announce(Signal::Miss(slot)) => format!("tell everyone: missed {slot}"),
        Action::Announce(_) => "tell everyone: certificates".into(),
        Action::Answer(to) => format!("answer {to}"),
        Action::Certify(certificate) => format!("certify {}", name(&certificate.vote)),
        Action::Reached(reached) => format!("a quorum has reached {}", reached.slot),
        Action::Distrust(validator) => format!("distrust {validator}"),
    }
    .to_lowercase()
}

#[test]
fn the_rules_do_as_their_transcripts_say() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/transcripts");
    let paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty());
    let chain = credulous_chain(1_200);
    for path in paths {
        let (expected, mut stage) = (fs::read_to_string(&path).unwrap(), Stage::new(Arc::clone(&chain)));
        for line in expected.lines().filter(|line| !line.starts_with(' ')) {
            stage.transcript += &format!("{line}\n");
            line.strip_prefix('>').into_iter().for_each(|happening| stage.play(happening));
        }
        if env::var_os("TESSEL_REWRITE").is_some() {
            fs::write(&path, &stage.transcript).unwrap();
        } else {
            assert!(stage.transcript == expected, "{} now reads:\n{}", path.display(), stage.transcript);
        }
    }
}
