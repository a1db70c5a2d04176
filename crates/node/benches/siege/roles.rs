//! What one real validator of 1,200 takes to relay, vote, collect and lead, with blocks of 2,000 transfers and no delays.
//!
//! Stand-ins play the rounds before its turn. It collects the votes of the last four, and then leads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use tessel_consensus::{Roster, Signal};
use tessel_lanes::{BatchId, Label, Message as Lane, Welcome, packers};
use tessel_ledger::Entry;
use tessel_network::shards::{self, Deal, Duty, Shard};
use tessel_protocol::Wallet;
use tessel_protocol::{
    KeepCertificate, Proposal, Round, Share, Signers, SigningKey, Statement, ValidatorId, Vote, bls,
};
use tessel_replica::{Best, Message};

use crate::Table;
use crate::history::{Block, Bodies, History, VALIDATORS};
use crate::stand_ins::{StandIns, signal};

const ROUNDS: u32 = 16;
const PEERS: usize = VALIDATORS as usize - 1;

struct Play<'a> {
    history: &'a History,
    keys: Vec<bls::SecretKey>,
    real: ValidatorId,
    stand_ins: StandIns,
    best: Best,
    times: BTreeMap<&'static str, Vec<Duration>>,
}

pub fn print(table: &mut Table) {
    let history = History::new(ROUNDS, Bodies::Coming);
    let (roster, key) = (Roster::new(&history.net.chain), |id| history.net.plan.keys(id).vote_key());
    let (real, keys) = (roster.leader(Round(ROUNDS + 1)), history.net.chain.validators().map(key).collect());
    let has_signed = |block: &Block| {
        block.header.proposer == real
            || [block.justified(), block.finalized()].iter().any(|it| it.signers.contains(real))
    };
    if history.blocks.iter().any(has_signed) {
        // It would take its key to be running twice. A later genesis draws other leaders.
        return print(table);
    }
    let (stand_ins, (best, times)) = (StandIns::around(&history, real), Default::default());
    let mut play = Play { history: &history, keys, real, stand_ins, best, times };
    let played = history.blocks.iter().map_while(|block| play.round(block)).count();
    for (what, mut times) in play.times {
        times.sort();
        println!("  {what:<76} {:>10.1?}  at most {:.1?}", times[times.len() / 2], times[times.len() - 1]);
    }
    table.judge(
        "rounds in which it did its part",
        &played.to_string(),
        &ROUNDS.to_string(),
        played == history.blocks.len(),
    );
}

impl Play<'_> {
    fn round(&mut self, block: &Block) -> Option<()> {
        let (header, round) = (&block.header, block.header.round);
        sleep(Duration::from_millis(self.history.net.chain.time_of(header.beat).since(tessel_node::now())));
        self.stand_ins.forget();
        self.stand_ins.peers.send(header.proposer.0, &signal(Signal::Call { round, quorum_ms: None }));
        self.propose(block)?;
        if round == Round(ROUNDS) {
            self.spread();
        }
        let (justify, finalize) = (header.link(), Vote::Finalize { target: header.checkpoint() });
        self.best.justified = Some(block.justified());
        let justified = self.certify(round, Statement::Vote(justify), self.certified())?;
        if round == Round(ROUNDS) {
            return self.follow(justified);
        }
        let (keep, signers) = (Statement::Keep(round), Signers::of(PEERS + 1, self.others()));
        let share = bls::SecretKey::sum(self.others().map(|id| self.history.net.plan.keys(id).vote_key()))
            .sign(&self.history.net.chain.message(&keep));
        let signature = self.history.net.chain.scheme().aggregate(&[&share])?;
        self.certify(
            round,
            keep,
            signal(Signal::Held(KeepCertificate { round, signers, signature }.into())),
        )?;
        self.best.finalized = Some(block.finalized());
        self.certify(round, Statement::Vote(finalize), self.certified()).map(drop)
    }

    /// The leader gives it a shard to relay, and then the other relays give it theirs.
    fn propose(&mut self, block: &Block) -> Option<()> {
        let (chain, header, leader) = (&self.history.net.chain, &*block.header, block.header.proposer);
        let share = self.sign(leader, &Statement::Proposal(header.checkpoint()));
        let proposal = Proposal { header: header.clone(), signature: chain.scheme().aggregate(&[&share])? };
        let (_, cut) = shards::encode(chain, header.round, leader, &block.body);
        let deal = Deal::new(chain, leader, &header.body, &[], &mut rand::rng());
        let shard = |duty: &Duty| {
            Message::Shard(Shard { audience: duty.audience, ..cut[usize::from(duty.index)].clone() })
        };
        let (own, rest) = deal.first.split_first()?;
        let audience = self.others().filter(|&peer| own.audience.includes(peer) && peer != leader).count();
        let relayed = rest.iter().filter(|duty| duty.relay != self.real && duty.audience.includes(self.real));
        self.stand_ins.peers.send(leader.0, &Message::Proposal { proposal: proposal.into(), body: None });
        sleep(Duration::from_millis(10));
        let [dealt, _] = self.stand_ins.peers.send_at_once([(leader, shard(own))]);
        let [_, last] = self.stand_ins.await_sent(audience, |it| matches!(it, Message::Shard(_)))?;
        let [came, _] = self.stand_ins.peers.send_at_once(relayed.map(|duty| (duty.relay, shard(duty))));
        let voted = self.await_vote(header.round, &Statement::Vote(header.link()))?;
        self.note("a relay: from its shard to the last datagram", last - dealt);
        voted
            .into_iter()
            .for_each(|at| self.note("a voter: from the first of a block's shards to its vote", at - came));
        Some(())
    }

    /// Once it has voted, gives it a quorum's votes if it is a collector, and else the certificate. Returns when that was done.
    fn certify(&mut self, round: Round, statement: Statement, certificate: Message) -> Option<Instant> {
        self.await_vote(round, &statement)?;
        if !self.roster().collectors(round).contains(&self.real) {
            return Some(
                self.stand_ins.peers.send_at_once([(self.roster().leader(round + 1), certificate)])[1],
            );
        }
        let vote = |voter| {
            let (share, again) = (self.sign(voter, &statement), false);
            match statement {
                Statement::Vote(vote) => (voter, signal(Signal::Vote { vote, share, again })),
                _ => (voter, signal(Signal::Keep { round, share, again })),
            }
        };
        let voters = Vec::from_iter(self.others().take(self.history.net.chain.quorum() - 1));
        let votes: Vec<_> = voters.into_par_iter().map(vote).collect();
        let [_, quorum] = self.stand_ins.peers.send_at_once(votes);
        let [first, last] = self.stand_ins.await_sent(PEERS, |it| certifies(it, &statement))?;
        self.note(
            "a collector: from a quorum's last vote to the certificate's first datagram",
            first - quorum,
        );
        self.note("a collector: from that to its last", last - first);
        Some(quorum)
    }

    /// A validator sits out the round in which it starts.
    fn await_vote(&self, round: Round, statement: &Statement) -> Option<Option<Instant>> {
        match round {
            Round(1) => Some(None),
            _ => self.stand_ins.await_sent(1, |it| is_vote(it, statement)).map(|[first, _]| Some(first)),
        }
    }

    /// The packers share the next block's transfers, and each sends the real validator its own batches.
    fn spread(&self) {
        let (chain, tip, key) = (&self.history.net.chain, &self.history.tip().header, Wallet::dev(0));
        let packers =
            Vec::from_iter(packers(chain, chain.slot_of(tip.beat)).into_iter().filter(|&it| it != self.real));
        let welcome = Welcome {
            hello: None,
            run: 1,
            key: key.address(),
            group: chain.only(self.real),
            backlog_ms: None,
            lag_ms: 0,
        };
        let welcome = Message::Lane(Lane::Welcome(welcome.into()));
        packers.iter().for_each(|packer| _ = self.stand_ins.peers.send(packer.0, &welcome));
        let state = self.history.state();
        let entries =
            Vec::from_iter(self.history.next_transfers().into_iter().map(|it| Entry::new(it, &state, 0)));
        for (number, (row, _)) in Entry::write_rows(entries.iter(), 14_000).into_iter().enumerate() {
            let id = BatchId {
                packer: packers[number % packers.len()],
                run: 1,
                number: (number / packers.len()) as u32,
            };
            let label = Label {
                mtu: Default::default(),
                id,
                height: tip.height,
                bytes: row.len() as u16,
                shards: row.len().div_ceil(1_024) as u8 + 1,
            };
            for shard in label.cut(&row, chain, &key) {
                self.stand_ins.peers.send(id.packer.0, &Message::Lane(Lane::Shard(shard)));
            }
        }
        sleep(Duration::from_millis(200));
    }

    fn follow(&mut self, justified: Instant) -> Option<()> {
        let like = &self.history.tip().header;
        let is_full = |it: &Message| matches!(it, Message::Proposal { proposal, .. } if proposal.header.transfers == like.transfers);
        let [_, header] = self.stand_ins.await_sent(PEERS, is_full)?;
        let needed = shards::needed(self.history.net.chain.rules(), &like.body);
        let [first, last] = self
            .stand_ins
            .await_sent(needed, |it| matches!(it, Message::Shard(it) if it.proposer == self.real))?;
        self.note("a leader: from the last round's quorum to its first shard", first - justified);
        self.note("a leader: to its last shard", last - justified);
        self.note("a leader: to the last datagram of its header", header - justified);
        Some(())
    }

    fn roster(&self) -> Roster {
        Roster::new(&self.history.net.chain)
    }

    fn others(&self) -> impl Iterator<Item = ValidatorId> + Clone {
        (0..VALIDATORS).map(ValidatorId).filter(|&id| id != self.real)
    }

    fn sign(&self, signer: ValidatorId, statement: &Statement) -> Share {
        self.keys[signer.index()].sign(&self.history.net.chain.message(statement))
    }

    fn certified(&self) -> Message {
        Message::Signal { signal: Signal::Certified, best: Some(Arc::new(self.best.clone())) }
    }

    fn note(&mut self, what: &'static str, took: Duration) {
        self.times.entry(what).or_default().push(took);
    }
}

fn is_vote(message: &Message, statement: &Statement) -> bool {
    match message {
        Message::Signal { signal: Signal::Vote { vote, .. }, .. } => Statement::Vote(*vote) == *statement,
        Message::Signal { signal: Signal::Keep { round, .. }, .. } => Statement::Keep(*round) == *statement,
        _ => false,
    }
}

fn certifies(message: &Message, statement: &Statement) -> bool {
    match message {
        Message::Signal { signal: Signal::Held(held), .. } => Statement::Keep(held.round) == *statement,
        Message::Signal { signal: Signal::Certified | Signal::Call { .. }, best: Some(best) } => {
            best.justified.iter().chain(&best.finalized).any(|it| Statement::Vote(it.vote) == *statement)
        }
        _ => false,
    }
}
