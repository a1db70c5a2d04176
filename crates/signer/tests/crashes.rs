//! The signer is crashed at every write and sync, twice in a row, with every fate for what was
//! not synced. Whatever it signed in all its lives is then cross-checked.

use std::io;
use std::sync::{Arc, Mutex};

use tessel_protocol::fixture::{Credulous, checkpoint, credulous_chain, finalize, justify};
use tessel_protocol::{Certificate, Chain, Marks, Signature, Statement, ValidatorId, Verified};
use tessel_signer::{Medium, MemoryMedium, Signer, SignerError};

/// What a power cut makes of one write.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Fate {
    Lost,
    Kept,
    FirstHalf,
    SecondHalf,
    Scrambled,
}

const FATES: [Fate; 5] = [Fate::Lost, Fate::Kept, Fate::FirstHalf, Fate::SecondHalf, Fate::Scrambled];

#[derive(Debug, Clone, Copy)]
enum End {
    /// Unsynced writes stay in the page cache, for the next process to read.
    Killed,
    /// The fates of the unsynced writes, in turn.
    PowerCut([Fate; 2]),
}

fn ends() -> impl Iterator<Item = End> {
    FATES.into_iter().flat_map(|a| FATES.map(|b| End::PowerCut([a, b]))).chain([End::Killed])
}

#[derive(Clone, Default)]
struct Disk {
    durable: Vec<u8>,
    unsynced: Vec<(u64, Vec<u8>)>,
    /// How many more writes and syncs succeed.
    fuse: usize,
    blown: bool,
    /// The mutation that this test must catch.
    sync_removed: bool,
}

impl Disk {
    fn step(&mut self) -> io::Result<()> {
        self.blown |= self.fuse == 0;
        self.fuse = self.fuse.saturating_sub(1);
        if self.blown { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn content(&self, fates: [Fate; 2]) -> Vec<u8> {
        let mut file = MemoryMedium::default();
        file.bytes().clone_from(&self.durable);
        for ((offset, bytes), fate) in self.unsynced.iter().zip(fates.iter().cycle()) {
            let half = bytes.len() / 2;
            let written = match fate {
                Fate::Lost => Ok(()),
                Fate::Kept => file.write_at(*offset, bytes),
                Fate::FirstHalf => file.write_at(*offset, &bytes[..half]),
                Fate::SecondHalf => file.write_at(offset + half as u64, &bytes[half..]),
                Fate::Scrambled => file.write_at(*offset, &vec![0xa5; bytes.len()]),
            };
            written.unwrap();
        }
        file.read().unwrap()
    }

    fn after(&self, end: End) -> Self {
        match end {
            End::Killed => self.clone(),
            End::PowerCut(fates) => Self { durable: self.content(fates), unsynced: Vec::new(), ..*self },
        }
    }
}

struct Handle(Arc<Mutex<Disk>>);

impl Medium for Handle {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().unwrap().content([Fate::Kept; 2]))
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.0.lock().unwrap();
        // Even a write that fails may have reached the disk.
        disk.unsynced.push((offset, bytes.to_vec()));
        disk.step()
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut disk = self.0.lock().unwrap();
        disk.step()?;
        if !disk.sync_removed {
            *disk = disk.after(End::PowerCut([Fate::Kept; 2]));
        }
        Ok(())
    }
}

/// What a caller asks for on each of three branches. Each request conflicts with one of every other branch.
fn requests(branch: u8) -> Vec<Statement> {
    let votes = [justify(0, 1, branch), finalize(1, branch), justify(u32::from(branch == 0), 2, branch)];
    let mut requests = vec![Statement::Proposal(checkpoint(1, branch))];
    requests.extend(votes.map(Statement::Vote));
    requests
}

struct Life {
    disk: Disk,
    signed: Vec<Statement>,
    had_record: bool,
}

/// Starts a signer, and asks it for everything in `requests`, even after its disk has failed.
fn live(chain: &Arc<Chain>, disk: Disk, fuse: usize, requests: &[Statement]) -> Life {
    let disk = Arc::new(Mutex::new(Disk { fuse, blown: false, ..disk }));
    let certificate = &Verified::from_own_disk(Certificate {
        vote: finalize(2, 0),
        signers: chain.only(ValidatorId(0)),
        signature: Signature([0; 96]),
    });
    let (mut signed, mut had_record) = (Vec::new(), false);
    if let Ok(mut signer) =
        Signer::open(chain.clone(), ValidatorId(0), Box::new(Credulous), Box::new(Handle(disk.clone())))
    {
        signer.see_certificate(certificate);
        had_record = signer.marks().is_some();
        for request in requests {
            let outcome = match *request {
                Statement::Vote(vote) => signer.sign_vote(vote).map(drop),
                Statement::Proposal(block) => signer.sign_proposal(block).map(drop),
                // Stands for a validator's first start.
                Statement::Probe => signer.raise(Marks::default()),
                Statement::Skip(_)
                | Statement::Keep(_)
                | Statement::Enter(_)
                | Statement::Approve { .. }
                | Statement::Present
                | Statement::Consent(_) => {
                    unreachable!("it is not recorded")
                }
            };
            assert_eq!(outcome.as_ref().is_err_and(SignerError::is_fatal), disk.lock().unwrap().blown);
            signed.extend(outcome.ok().map(|()| *request));
        }
    }
    Life { disk: disk.lock().unwrap().clone(), signed, had_record }
}

/// The lives that crash at each step in turn, and the one that runs to its end.
fn lives(chain: &Arc<Chain>, disk: &Disk, requests: &[Statement]) -> Vec<Life> {
    let mut lives = vec![live(chain, disk.clone(), 0, requests)];
    while lives[lives.len() - 1].disk.blown {
        lives.push(live(chain, disk.clone(), lives.len(), requests));
    }
    lives
}

fn first_lives(chain: &Arc<Chain>, sync_removed: bool) -> Vec<Life> {
    let requests = [vec![Statement::Probe], requests(0)].concat();
    lives(chain, &Disk { sync_removed, ..Disk::default() }, &requests)
}

fn conflict(a: &Statement, b: &Statement) -> bool {
    match (a, b) {
        (Statement::Vote(a), Statement::Vote(b)) => a.conflict(b).is_some(),
        (Statement::Proposal(a), Statement::Proposal(b)) => a.round == b.round && a != b,
        _ => false,
    }
}

/// The number of histories tried, or the first in which the signer contradicts itself.
fn cross_check(sync_removed: bool) -> Result<usize, String> {
    let (chain, mut histories) = (credulous_chain(1), 0);
    for first in first_lives(&chain, sync_removed) {
        // The second life either repeats the first one's requests or contradicts them.
        for (first_end, branch) in ends().flat_map(|end| [(end, 0), (end, 1)]) {
            for second in lives(&chain, &first.disk.after(first_end), &requests(branch)) {
                for second_end in ends().take(if second.disk.unsynced.is_empty() { 1 } else { usize::MAX }) {
                    let third = live(&chain, second.disk.after(second_end), usize::MAX, &requests(2));
                    let signed = [&first.signed[..], &second.signed, &third.signed].concat();
                    if signed.iter().any(|a| signed.iter().any(|b| conflict(a, b))) {
                        return Err(format!("after {first_end:?} and {second_end:?}: {signed:?}"));
                    }
                    histories += 1;
                }
            }
        }
    }
    Ok(histories)
}

#[test]
fn no_two_crashes_make_the_signer_contradict_itself() {
    let histories = cross_check(false).unwrap();
    println!("{histories} histories");
    assert!(histories > 50_000);
}

#[test]
fn with_the_sync_removed_the_same_check_finds_a_contradiction() {
    assert!(cross_check(true).is_err());
}

#[test]
fn a_crash_costs_the_record_only_if_it_scrambles_both_copies() {
    let chain = credulous_chain(1);
    for life in first_lives(&chain, false).iter().filter(|life| !life.signed.is_empty()) {
        for end in ends().filter(|end| !matches!(end, End::PowerCut([Fate::Scrambled, Fate::Scrambled]))) {
            let next = live(&chain, life.disk.after(end), usize::MAX, &[Statement::Vote(justify(1, 3, 0))]);
            assert!(next.had_record && next.signed.len() == 1, "{end:?}");
        }
    }
}
