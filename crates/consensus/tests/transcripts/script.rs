//! All that a transcript can make happen.

use tessel_consensus::{Input, LONGEST_RUN, Proposed, Signal, Standing};
use tessel_protocol::fixture::{self, checkpoint, finalize, justify};
use tessel_protocol::{
    Incumbency, Parameters, Round, Rules, Share, Signature, SkipCertificate, Time, ValidatorId,
};

use crate::node::{FIRST, Node};
use crate::stage::{Stage, ZERO};

const SHARE: Share = Share([0; 192]);

fn number(word: &str) -> u32 {
    word.parse().unwrap_or_else(|_| panic!("{word:?} is not a number"))
}

fn ms(seconds: &str) -> u64 {
    (seconds.parse::<f64>().unwrap_or_else(|_| panic!("{seconds:?} is not a time")) * 1e3).round() as u64
}

fn rounds(first: &str, last: &str) -> impl Iterator<Item = Round> + use<> {
    (number(first)..=number(last)).map(Round)
}

impl Stage {
    /// As in a replica, the rules are polled when the blocks change, and after a message only if they ask for it.
    pub fn play(&mut self, line: &str) {
        let words: Vec<_> = line.split([' ', ',']).filter(|word| !word.is_empty()).collect();
        if self.set_up(&words) {
            return;
        }
        if self.change_the_node(&words) {
            self.poll();
        } else if !(self.deliver(&words) || self.look(&words)) {
            panic!("cannot read {line:?}");
        }
        self.wait_until(self.now);
    }

    fn leader(&self, round: &str) -> ValidatorId {
        self.roster.leader(Round(number(round)))
    }

    fn set_up(&mut self, words: &[&str]) -> bool {
        match *words {
            ["anew"] => self.refound(|_| ()),
            ["a", "slot", "holds", "one", "block"] => self.refound(|genesis| genesis.blocks_per_slot = 1),
            ["a", "slot", "has", "twenty", "beats"] => self.refound(|genesis| {
                let parameters = Parameters { blocks_per_slot: 20, slot_bytes: 8_000_000, ..Parameters::V3 };
                *genesis = fixture::genesis_with(1_200, Parameters { rules: Rules::V4, ..parameters });
            }),
            ["the", "chain", "has", "terms"] => self.refound(|genesis| {
                *genesis =
                    fixture::genesis_with(1_200, Parameters { rules: Rules::V10, ..Parameters::DEFAULT });
            }),
            ["it", "holds", "term", count] => self.me = self.incumbent(number(count)),
            ["the", "incumbent", "of", "term", count, "is", "dead"] => {
                _ = self.links.dead.insert(self.incumbent(number(count)))
            }
            ["there", "are", count, "validators"] => {
                self.refound(|it| it.validators.truncate(number(count) as usize))
            }
            ["the", "first", "beat", "is", "at", seconds] => {
                self.node = Node::on(self.chain.origin(), self.chain.beat_at(ZERO + ms(seconds)) - 1);
            }
            ["watch", ref words @ ..] => self.watched = words.iter().map(|&word| word.into()).collect(),
            ["it", "leads", round] => self.me = self.leader(round),
            [count, "bytes", "are", "waiting"] => self.node.waiting_bytes = number(count) as usize,
            ["it", "helps", "in", "this", "beat"] => {
                self.me = self.roster.helpers(self.chain.beat_at(self.now))[0]
            }
            ["it", "has", "no", "mirror"] => (self.node.has_mirror, self.node.is_sure) = (false, false),
            ["it", "is", how @ ("sure" | "unsure")] => self.node.is_sure = how == "sure",
            ["it", "is", how @ ("slow" | "quick")] => self.node.is_slow = how == "slow",
            ["it", "may", "have", "successors"] => self.node.may_have_successors = true,
            ["it", "has", "no", "successors"] => self.node.may_have_successors = false,
            ["its", "signer", "is", "remote"] => self.node.is_remote = true,
            ["it", "takes", "the", "risk"] => self.node.takes_risk = true,
            ["it", "has", "voted", "keep", round] => self.node.kept = Round(number(round)),
            ["it", "has", "voted", "finalize", round] => self.node.sign(finalize(number(round), 0)),
            ["its", "store", "goes", "back"] => self.node.blocks.retain(|&round, _| round <= FIRST),
            ["it", "is", "late", "by", seconds, "for", "each", "timer"] => self.links.lag_ms = ms(seconds),
            ["it", "enters", "alone"] => self.links.enters_alone = true,
            ["it", "keeps", "alone"] => self.links.keeps_alone = true,
            ["it", "is", "a", "late", "founder"] => {
                (self.node.marks, self.node.is_late_founder) = (None, true)
            }
            ["it", "was", "an", "image"] => (self.node.marks, self.node.was_image) = (None, true),
            ["it", "has", "no", "record"] => self.node.marks = None,
            ["it", "has", "proposed", "in", round] => {
                self.node.marks.as_mut().unwrap().proposal = Round(number(round))
            }
            ["it", "has", "voted", "justify", target, "on", source] => {
                self.node.sign(justify(number(source), number(target), 1));
            }
            ["pings", "take", seconds] => self.links.usual_ms = Some(ms(seconds)),
            ["pings", "take", seconds, "for", count, "of", "the", "sample"] => {
                self.links.odd = (number(count) as usize, ms(seconds));
            }
            ["pings", "go", "unanswered"] => self.links.usual_ms = None,
            ["the", "leaders", "of", first, "to", last, ref state @ ..] => {
                let leaders = rounds(first, last).map(|round| self.roster.leader(round));
                match state {
                    ["are", "dead"] => self.links.dead.extend(leaders),
                    ["cannot", "lead"] => self.links.unable_to_lead.extend(leaders.map(|it| (it, None))),
                    ["lead", "from", round] => {
                        self.links.unable_to_lead.extend(leaders.map(|it| (it, Some(Round(number(round))))))
                    }
                    _ => return false,
                }
            }
            _ => return false,
        }
        true
    }

    fn change_the_node(&mut self, words: &[&str]) -> bool {
        match *words {
            ["it", "starts"] => self.start_after(self.node.finalized),
            ["it", "is", "running"] => {
                let watched = std::mem::take(&mut self.watched);
                self.rejoin();
                self.watched = watched;
            }
            ["the", "clock", "is", "set", way @ ("back" | "ahead"), seconds] => {
                self.skew_ms += if way == "back" { -1 } else { 1 } * ms(seconds) as i64;
            }
            ["it", "is", "told", "that", "the", "clock", "is", "set", "ahead", seconds] => {
                self.skew_ms += ms(seconds) as i64;
                self.give(Input::SetAhead { by_ms: ms(seconds) });
            }
            ["the", "disk", "is", state @ ("slow" | "synced")] => self.node.is_disk_slow = state == "slow",
            ["a", "transfer", "is", state @ ("overdue" | "paid")] => self.node.is_owed = state == "overdue",
            ["block", round, "resigns"] => {
                self.offices
                    .entry(Round(number(round)))
                    .and_modify(|it| it.incumbency = Incumbency::Resigning);
            }
            ["execution", state @ ("starts" | "ends")] => self.node.is_executing = state == "starts",
            ["the", "record", "is", "found", "to", "be", "old"] => {
                self.node.marks = None;
                self.give(Input::StartOver);
            }
            [what @ ("block" | "header"), round, "on", parent, "comes", ref details @ ..] => {
                let (checkpoint, parent) = (checkpoint(number(round), 0), checkpoint(number(parent), 0));
                let (mut beat, mut bytes) = (self.chain.beat_at(self.now), 0);
                match *details {
                    [] => {}
                    ["for", "the", "beat", "at", seconds] => beat = self.chain.beat_at(ZERO + ms(seconds)),
                    ["with", count, "bytes"] => bytes = number(count) as usize,
                    _ => return false,
                }
                let block = Proposed { checkpoint, parent, beat, bytes, is_valid: what == "block" };
                self.node.proposed.insert(checkpoint.round, block);
            }
            ["block", round, "is", "fetched"] => self.hold(Round(number(round))),
            ["justified", round] => self.certify(justify(FIRST.0, number(round), 0)),
            ["justified", round, "without", "its", "block"] => {
                self.give(Input::Certified(justify(FIRST.0, number(round), 0)))
            }
            ["justified", first, "to", last] => {
                rounds(first, last).for_each(|it| self.certify(justify(FIRST.0, it.0, 0)))
            }
            ["final", round] => self.certify(finalize(number(round), 0)),
            ["final", round, "without", "its", "block"] => {
                self.give(Input::Certified(finalize(number(round), 0)))
            }
            ["justified", round, "and", "held"] => {
                self.certify(justify(FIRST.0, number(round), 0));
                self.show_held(Round(number(round)), self.chain.quorum());
            }
            ["skipped", round] => self.give(Input::Skipped(Round(number(round)))),
            ["skipped", first, "and", second, "at", "once"] => {
                [first, second].into_iter().for_each(|round| self.give(Input::Skipped(Round(number(round)))));
            }
            ["skipped", first, "to", last, "one", "by", "one"] => {
                for round in rounds(first, last) {
                    self.give(Input::Skipped(round));
                    self.poll();
                }
            }
            _ => return false,
        }
        true
    }

    fn deliver(&mut self, words: &[&str]) -> bool {
        match *words {
            ["at", seconds] => self.wait_until(ZERO + ms(seconds)),
            ["it", "is", "frozen", "until", seconds] => self.freeze_until(ZERO + ms(seconds)),
            ["held", round, "by", signers] => self.show_held(Round(number(round)), number(signers) as usize),
            ["admitted", round, "by", signers] => {
                self.show_admitted(Round(number(round)), number(signers) as usize)
            }
            ["urged", "to", "skip", round, "by", count] => {
                let signers =
                    self.chain.members().set_of(self.chain.validators().take(number(count) as usize));
                let votes =
                    SkipCertificate { round: Round(number(round)), signers, signature: Signature([0; 96]) };
                self.give(Input::Signal { from: ValidatorId(1), signal: Signal::Urge(votes.into()) });
            }
            ["validators", first, "to", last, "hurry"] => {
                for from in (number(first)..=number(last)).map(|it| ValidatorId(it as u16)) {
                    self.give(Input::Signal { from, signal: Signal::Hurry });
                }
            }
            ["the", "leader", "of", leads, "skips", round] => {
                let signal = Signal::Skip { round: Round(number(round)), share: SHARE, again: false };
                self.give(Input::Signal { from: self.leader(leads), signal });
            }
            ["the", "leader", "of", leads, "calls", round, ref claim @ ..] => {
                let quorum_ms = match *claim {
                    [] => None,
                    ["and", "claims", seconds] => Some(ms(seconds) as u16),
                    _ => return false,
                };
                let signal = Signal::Call { round: Round(number(round)), quorum_ms };
                self.give(Input::Signal { from: self.leader(leads), signal });
            }
            ["the", "leaders", "of", first, "to", last, "are", "ready"] => {
                for round in rounds(first, last) {
                    self.give(Input::Signal {
                        from: self.roster.leader(round),
                        signal: Signal::Ready { sent: None },
                    });
                }
            }
            ["the", "leaders", "of", first, "to", last, "decline"] => {
                for round in rounds(first, last) {
                    let signal = Signal::Pong { sent: Time(0), leads_from: Some(round + 1) };
                    self.give(Input::Signal { from: self.roster.leader(round), signal });
                }
            }
            ["the", "incumbent", "calls"] => {
                let (round, quorum_ms) = (self.rules.round(), None);
                self.give(Input::Signal {
                    from: self.rules.leader(round),
                    signal: Signal::Call { round, quorum_ms },
                });
            }
            ["the", "leader", "of", leads, "votes"] => {
                let signal = Signal::Vote { vote: finalize(FIRST.0, 0), share: SHARE, again: false };
                self.give(Input::Signal { from: self.leader(leads), signal });
            }
            ["a", "peer", "pings"] => {
                self.give(Input::Signal { from: ValidatorId(1), signal: Signal::Ping(Time(0)) })
            }
            ["validators", first, "to", last, "answer", ref words @ ..] => {
                let (words, took_ms) = match words {
                    [words @ .., "after", seconds] => (words, ms(seconds)),
                    words => (words, 0),
                };
                let (words, run, turn) = match words {
                    [words @ .., "from", "a", "new", "run"] => (words, 1, self.rules.turn()),
                    [words @ .., "to", "the", "first", "question"] => (words, 0, 0),
                    words => (words, 0, self.rules.turn()),
                };
                let standing = match *words {
                    ["unsure", "at", head] => Standing::Unsure(Round(number(head))),
                    ["founding"] => Standing::Founding,
                    ["moving"] => Standing::Moving,
                    ["no", "record"] => Standing::NoRecord,
                    ["stalled", "at", head] => Standing::Stalled(Round(number(head))),
                    _ => return false,
                };
                self.answer(number(first), number(last), standing, took_ms, (run, turn));
            }
            ["validators", first, "to", last, how @ ("vote" | "repeat"), ref words @ ..] => {
                let (share, again) = (SHARE, how == "repeat");
                let signal = match *words {
                    ["justify", target, "on", source] => {
                        Signal::Vote { vote: justify(number(source), number(target), 0), share, again }
                    }
                    ["finalize", round] => Signal::Vote { vote: finalize(number(round), 0), share, again },
                    ["keep", round] => Signal::Keep { round: Round(number(round)), share, again },
                    ["enter", round] => Signal::Enter { round: Round(number(round)), share, again },
                    ["skip", round] => Signal::Skip { round: Round(number(round)), share, again },
                    _ => return false,
                };
                for from in (number(first)..=number(last)).map(|it| ValidatorId(it as u16)) {
                    self.give(Input::Signal { from, signal: signal.clone() });
                }
            }
            _ => return false,
        }
        true
    }

    /// Starts nine rounds back, and catches up with a live chain.
    fn rejoin(&mut self) {
        let (last, is_disk_slow) =
            (self.node.finalized, std::mem::replace(&mut self.node.is_disk_slow, true));
        self.node.blocks.values_mut().for_each(|block| block.is_kept = false);
        self.start_after(last - (LONGEST_RUN + 1));
        self.answer(1, 800, Standing::Moving, 0, (0, 0));
        self.poll();
        self.certify(finalize(last.0, 0));
        self.poll();
        self.node.blocks.values_mut().for_each(|block| block.is_kept = true);
        self.node.is_disk_slow = is_disk_slow;
    }

    fn answer(&mut self, first: u32, last: u32, standing: Standing, took_ms: u64, (run, turn): (u32, u32)) {
        for from in (first..=last).map(|it| ValidatorId(it as u16)) {
            self.give(Input::Answer { from, standing, took_ms, run, turn });
        }
    }

    fn look(&mut self, words: &[&str]) -> bool {
        let seen = match *words {
            ["its", "round?"] => format!("round {}", self.rules.round()),
            ["whose", "round", "is", "it?"] => self.office_holder(),
            ["its", "hop?"] => format!("a hop takes {:?}", self.rules.hop()),
            ["whose", "block", "is", "taken", "in", round] => {
                let round = Round(number(round.trim_end_matches('?')));
                let mut turns = (0..LONGEST_RUN).map(|ahead| round + ahead);
                let turn = turns.find(|&turn| self.rules.may_propose(round, self.roster.leader(turn)));
                turn.map_or("nobody's yet".into(), |turn| format!("that of the leader of {turn}"))
            }
            ["whom", "does", "it", "await?"] => match self.rules.lacks_witnesses() {
                Some((sure, unheard)) => format!("{} validators, with {sure} witnesses", unheard.len()),
                None => "nobody".into(),
            },
            ["its", "bar?"] => format!("{:?}", self.rules.bar()),
            ["its", "standing?"] => format!("{:?}", self.rules.standing()),
            ["who", "leads", first, "to", last] => {
                let leaders =
                    rounds(first, last.trim_end_matches('?')).map(|round| self.rules.leader(round).0);
                format!("{:?}", Vec::from_iter(leaders))
            }
            _ => return false,
        };
        self.write(&seen);
        true
    }
}
