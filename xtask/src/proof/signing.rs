//! Puts the real signer through the behaviours that TLC finds in spec/replay/Signatures.tla.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tessel_protocol::fixture::{self, Credulous, checkpoint};
use tessel_protocol::{
    Certificate, Chain, Marks, Round, SkipCertificate, Statement, ValidatorId, Verified, Vote,
};
use tessel_signer::{Medium, MemoryMedium, Signer, SignerError};

use super::cases::{Language, SIGNATURE, VALIDATORS};
use crate::checker::{self, Checker, Model};

#[derive(Serialize, Deserialize)]
pub struct Generated {
    behaviours: Vec<Behaviour>,
    forks: Vec<Certified>,
}

/// Some steps, and what must hold after them.
#[derive(Debug, Serialize, Deserialize)]
struct Behaviour {
    steps: Vec<Step>,
    marks: Option<Marks>,
    refused: Vec<Message>,
    denied: Vec<Message>,
    allowed: Vec<Message>,
}

#[derive(Serialize, Deserialize)]
struct Certified {
    votes: Vec<Message>,
    is_fork: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(tag = "does", content = "it", rename_all = "snake_case")]
enum Step {
    Sign(Message),
    Record(Message),
    Send(Message),
    Crash,
    Wipe,
    Open,
    Resume,
    Rejoin(Marks),
    Lose(Message),
    SeeCertificate(u32),
    SeeSkip(u32),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Message {
    Justify { source: Block, target: Block },
    Finalize { target: Block },
    Proposal { target: Block },
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Block {
    round: u32,
    hash: u8,
}

impl Message {
    fn statement(self) -> Statement {
        let real = |Block { round, hash }| checkpoint(round, hash);
        match self {
            Self::Justify { source, target } => {
                Statement::Vote(Vote::Justify { source: real(source), target: real(target) })
            }
            Self::Finalize { target } => Statement::Vote(Vote::Finalize { target: real(target) }),
            Self::Proposal { target } => Statement::Proposal(real(target)),
        }
    }

    fn vote(self) -> Vote {
        let Statement::Vote(vote) = self.statement() else { unreachable!("{self:?} is no vote") };
        vote
    }

    fn sign(self, signer: &mut Signer) -> Result<(), SignerError> {
        match self.statement() {
            Statement::Proposal(block) => signer.sign_proposal(block).map(drop),
            _ => signer.sign_vote(self.vote()).map(drop),
        }
    }
}

/// One process's view of the file. Only what it syncs outlives it.
struct Cached {
    cache: MemoryMedium,
    disk: MemoryMedium,
    is_dying: Arc<AtomicBool>,
}

impl Medium for Cached {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        self.cache.read()
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.cache.write_at(offset, bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.is_dying.load(Ordering::Relaxed) {
            return Err(io::Error::other("the power went"));
        }
        self.disk.bytes().clone_from(&self.cache.bytes());
        Ok(())
    }
}

impl Generated {
    pub fn by(checker: &Checker) -> Result<Self> {
        let config = &format!(
            "INIT Init NEXT Next VIEW View INVARIANT Written CONSTANTS N = {VALIDATORS} None = None Dropped = {{}}"
        );
        let output = checker.run(&Model { module: "Signatures", config, generated: None, workers: 1 })?;
        Ok(Self {
            behaviours: checker::printed(&output, "behaviour")?,
            forks: checker::printed(&output, "fork")?,
        })
    }

    /// Returns how many there are.
    pub fn follow(&self) -> Result<usize> {
        let chain = fixture::credulous_chain(VALIDATORS);
        for behaviour in &self.behaviours {
            behaviour
                .follow(&chain)
                .with_context(|| format!("the signer does not follow {:?}", behaviour.steps))?;
        }
        Ok(self.behaviours.len())
    }

    /// The proof is of a disk that is intact.
    pub fn for_coq(&self) -> String {
        let coq = Language::Coq;
        let is_intact =
            |it: &&Behaviour| !it.steps.iter().any(|step| matches!(step, Step::Wipe | Step::Lose(_)));
        let moves = |behaviour: &&Behaviour| {
            let moves = behaviour.steps.iter().filter_map(|&step| match step {
                Step::Sign(message) => Some(coq.apply("sign", &[coq.message(message.statement())])),
                Step::Record(message) => Some(coq.apply("record", &[coq.message(message.statement())])),
                Step::Send(message) => Some(coq.apply("send", &[coq.message(message.statement())])),
                Step::Resume => Some(coq.apply("restart", &[coq.marks(Marks::default())])),
                Step::Rejoin(floor) => Some(coq.apply("restart", &[coq.marks(floor)])),
                _ => None,
            });
            let marks = coq.marks(behaviour.marks.unwrap_or_default());
            format!("({}, {marks})", coq.list(&Vec::from_iter(moves), String::clone))
        };
        let fork = |it: &Certified| {
            format!("({}, {})", coq.list(&it.votes, |vote| coq.vote(&vote.vote())), it.is_fork)
        };
        let behaviours = coq.list(&Vec::from_iter(self.behaviours.iter().filter(is_intact)), moves);
        format!(
            "Definition Behaviours := {behaviours}.\nDefinition Forks := {}.\n",
            coq.list(&self.forks, fork)
        )
    }
}

impl Behaviour {
    fn follow(&self, chain: &Arc<Chain>) -> Result<()> {
        let (disk, is_dying) = (MemoryMedium::default(), Arc::new(AtomicBool::new(false)));
        let open = || {
            is_dying.store(false, Ordering::Relaxed);
            let medium =
                Cached { cache: disk.duplicate(), disk: disk.clone(), is_dying: Arc::clone(&is_dying) };
            Signer::open(Arc::clone(chain), ValidatorId(0), Box::new(Credulous), Box::new(medium))
        };
        let mut signer = open()?;
        signer.raise(Marks::default())?;
        let everyone = tessel_protocol::Signers::of(chain.size(), chain.validators());
        for (place, &step) in self.steps.iter().enumerate() {
            let (signers, signature) = (everyone.clone(), SIGNATURE);
            match step {
                // One call signs and records. A crash between the two is a sync that fails.
                Step::Sign(message) if matches!(self.steps.get(place + 1), Some(Step::Crash)) => {
                    is_dying.store(true, Ordering::Relaxed);
                    for _ in 0..2 {
                        let is_stopped = message.sign(&mut signer).is_err_and(|error| error.is_fatal());
                        ensure!(is_stopped && signer.check().is_err(), "it goes on after a failed sync");
                    }
                    ensure!(
                        !signer.has_synced(&message.statement()),
                        "it takes a failed sync for a good one"
                    );
                }
                Step::Sign(message) | Step::Send(message) => message.sign(&mut signer)?,
                Step::Record(message) => {
                    ensure!(signer.has_synced(&message.statement()), "it has not synced")
                }
                Step::Crash | Step::Resume => {}
                Step::Wipe => disk.bytes().clear(),
                Step::Open => signer = open()?,
                Step::Rejoin(floor) => signer.raise(floor)?,
                Step::Lose(vote) => signer.give_up_record(&vote.vote())?,
                Step::SeeCertificate(round) => {
                    let vote = fixture::justify(0, round, 0);
                    signer.see_certificate(&Verified::from_own_disk(Certificate {
                        vote,
                        signers,
                        signature,
                    }));
                }
                Step::SeeSkip(round) => {
                    signer.see_skip(&Verified::from_own_disk(SkipCertificate {
                        round: Round(round),
                        signers,
                        signature,
                    }));
                }
            }
        }
        for message in &self.refused {
            ensure!(
                message.sign(&mut signer).is_err_and(|error| !error.is_fatal()),
                "it does not refuse {message:?}"
            );
        }
        ensure!(self.denied.iter().all(|vote| signer.denies(&vote.vote())), "it denies too little");
        ensure!(!self.allowed.iter().any(|vote| signer.denies(&vote.vote())), "it denies too much");
        ensure!(signer.check().is_ok() && signer.marks() == self.marks, "its marks are {:?}", signer.marks());
        ensure!(open()?.marks() == self.marks, "a power cut changes its marks");
        Ok(())
    }
}
