//! One fault after another under load, judged by the signatures that leave the signer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use tessel_client::{Client, Outcome, Phase, SignerState};
use tessel_protocol::{Chain, Round, Statement, Transfer, ValidatorId, Vote, Wallet};
use tessel_signer::Answer;

use super::cables::Signed;
use super::{LOAD_WALLETS, NODES, Site};
use crate::shell::until;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    Killed,
    Frozen,
    CallsLost,
    RepliesLost,
    Unheard,
    Deaf,
    Stopped,
    SignerKilled,
}

const FAULTS: [Fault; 8] = {
    use Fault::*;
    [Killed, Frozen, CallsLost, RepliesLost, Unheard, Deaf, Stopped, SignerKilled]
};
/// A signer does not judge a session by its peers' silence for this long.
const SETTLING: Duration = Duration::from_millis(2_500);
/// Each group of wallets pays once in `PAY_EVERY`.
const GROUPS: u32 = 20;
const PAY_EVERY: Duration = Duration::from_secs(2);

fn number_in(variable: &str) -> Option<u32> {
    std::env::var(variable).ok().map(|it| it.parse().unwrap())
}

/// Returns how many receipts it has verified. Whatever it has signed is final by then.
async fn pay(client: Client, wallets: Vec<Wallet>, first_at: Duration, is_over: Arc<AtomicBool>) -> usize {
    let (mut due, mut nonce, chain) = (tokio::time::Instant::now() + first_at, 0, client.chain().clone());
    while !is_over.load(SeqCst) {
        tokio::time::sleep_until(due).await;
        due = tokio::time::Instant::now() + PAY_EVERY;
        let last_valid_slot = chain.slot_at(tessel_node::now()) + 100;
        let (to, fee) = (Wallet::dev(3).address(), chain.fees().least);
        let transfer = |from| Transfer {
            chain: chain.id(),
            from,
            to,
            amount: 1,
            fee,
            nonce,
            last_valid_slot,
            tag: None,
        };
        let mut open = Vec::from_iter(wallets.iter().map(|it| it.sign(transfer(it.address()))));
        while !open.is_empty() {
            if let Ok(outcomes) = client.submit_batch(&open, Duration::from_secs(10)).await {
                assert!(!outcomes.iter().any(|it| matches!(it, Outcome::Expired)));
                let mut outcomes = outcomes.iter();
                open.retain(|_| !matches!(outcomes.next(), Some(Outcome::Finalized { .. })));
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        nonce += 1;
    }
    nonce as usize * wallets.len()
}

/// Verifies each, and returns how many different things were signed.
pub fn judge(chain: &Chain, tape: &[Signed]) -> usize {
    let mut epochs = BTreeMap::<u32, Vec<Statement>>::new();
    for Signed { epoch, statement, answer, .. } in tape {
        let earlier = epochs.entry(*epoch).or_default();
        if earlier.contains(statement) {
            continue;
        }
        let chain = chain.in_epoch(*epoch).unwrap();
        let signature = match answer {
            Answer::Share(share) => chain.scheme().aggregate(&[share]).unwrap(),
            Answer::Signature(signature) => *signature,
            other => panic!("{other:?}"),
        };
        assert!(chain.is_signed_by(&chain.only(ValidatorId(0)), statement, &signature));
        let rival = earlier.iter().find(|earlier| match (earlier, statement) {
            (Statement::Vote(a), Statement::Vote(b)) => a.conflict(b).is_some(),
            (Statement::Proposal(a), Statement::Proposal(b)) => a.round == b.round,
            _ => false,
        });
        assert_eq!(rival, None, "with {statement:?} in epoch {epoch}");
        earlier.push(*statement);
    }
    epochs.values().map(Vec::len).sum()
}

fn justified(signed: &Signed) -> Option<(u32, Round)> {
    let Statement::Vote(vote @ Vote::Justify { .. }) = signed.statement else { return None };
    Some((signed.epoch, vote.target().round))
}

impl Site {
    /// The first vote since then, by one of these, for a block that the seat had not voted for. Only a node that peers send
    /// to can cast one. It comes with the rounds that the seat has missed, unless a handover lies between.
    fn next_new_vote(&self, nodes: &[usize], since: Instant) -> (Signed, Option<u32>) {
        let find = || {
            let tape = self.tape.lock().unwrap();
            let from = tape.partition_point(|it| it.at < since);
            (from..tape.len()).filter(|&at| nodes.contains(&tape[at].node)).find_map(|at| {
                let (new, last) =
                    (justified(&tape[at])?, tape[..at].iter().rev().filter_map(justified).take(8).max());
                let missed = last.filter(|it| it.0 == new.0).map(|it| new.1.0.saturating_sub(it.1.0 + 1));
                (Some(new) > last).then(|| (tape[at].clone(), missed))
            })
        };
        until(|| find().is_some());
        find().unwrap()
    }
}

/// The test has each fault twice: first among four validators, and then with one down, so that the chain needs this seat.
/// `TESSEL_FAILOVERS` asks for more, on slots of the usual length, and `TESSEL_LOAD` for more transfers a second.
#[test]
fn a_seat_goes_on_voting_when_a_node_or_its_signer_fails() {
    let (asked, load) = (number_in("TESSEL_FAILOVERS"), number_in("TESSEL_LOAD").unwrap_or(20));
    let count = asked.map_or(2 * FAULTS.len(), |it| it as usize);
    let site = Site::new(if asked.is_some() { 4_000 } else { 1_000 }, 8);
    let (mut signer, mut others) = (site.serve(), site.start_others());
    let mut nodes = Vec::from(NODES.map(|home| site.start(home)));
    let mut active = site.next_new_vote(&[0, 1], Instant::now()).0.node;
    site.shell.fails("signer show --home net/a", "are at its signer");

    let (is_over, began, group) =
        (Arc::<AtomicBool>::default(), Instant::now(), (2 * load).min(LOAD_WALLETS) / GROUPS);
    let payers = Vec::from_iter((0..GROUPS).map(|at| {
        let wallets = Vec::from_iter((0..group).map(|it| Wallet::dev(5 + at * group + it)));
        site.runtime.spawn(pay(
            site.client(1 + at as usize % 2),
            wallets,
            PAY_EVERY * at / GROUPS,
            is_over.clone(),
        ))
    }));

    let mut times = BTreeMap::<_, Vec<(u128, Option<u32>)>>::new();
    for (number, fault) in FAULTS.into_iter().cycle().take(count).enumerate() {
        let is_needed = number >= count - (count / 4).max(FAULTS.len());
        others.truncate(if is_needed { 2 } else { 3 });
        // The standby is hot: it follows the chain, and serves clients.
        let is_in = |node, state| {
            site.status(node)
                .is_some_and(|it| it.phase == Phase::Running && it.signer.unwrap().state == state)
        };
        until(|| {
            active = if is_in(1 - active, SignerState::Active) { 1 - active } else { active };
            is_in(active, SignerState::Active) && is_in(1 - active, SignerState::Standby)
        });
        let settling = if matches!(fault, Fault::Unheard | Fault::Deaf) { SETTLING } else { Duration::ZERO };
        thread::sleep(settling + Duration::from_millis(rand::random_range(0..200)));
        // With no other to spare, this shows that its last vote was counted.
        active = site.next_new_vote(&[0, 1], Instant::now()).0.node;
        thread::sleep(Duration::from_millis(rand::random_range(0..200)));

        let (mut struck, cuts, mut heirs) = (Instant::now(), &site.cuts[active], vec![1 - active]);
        match fault {
            Fault::Killed => nodes[active].signal(Signal::SIGKILL),
            Fault::Frozen => nodes[active].signal(Signal::SIGSTOP),
            Fault::CallsLost => cuts.calls.store(true, SeqCst),
            Fault::RepliesLost => cuts.replies.store(true, SeqCst),
            Fault::Unheard => cuts.to_peers.store(true, SeqCst),
            Fault::Deaf => cuts.from_peers.store(true, SeqCst),
            Fault::Stopped => nodes[active].signal(Signal::SIGTERM),
            Fault::SignerKilled => {
                signer.stop(Signal::SIGKILL);
                (struck, heirs) = (Instant::now(), vec![0, 1]);
                signer = site.serve();
            }
        }
        let (vote, missed) = site.next_new_vote(&heirs, struck);
        let took = vote.at - struck;
        println!("{number}: {fault:?}, needed {is_needed}: {} ms, missed {missed:?}", took.as_millis());
        times.entry((is_needed, fault)).or_default().push((took.as_millis(), missed));
        match fault {
            Fault::Killed | Fault::Stopped => {
                assert_eq!(nodes.remove(active).end().success(), fault == Fault::Stopped);
                nodes.insert(active, site.start(NODES[active]));
            }
            Fault::Frozen => nodes[active].signal(Signal::SIGCONT),
            _ => cuts.mend(),
        }
        active = vote.node;
    }

    is_over.store(true, SeqCst);
    let paid: usize = payers.into_iter().map(|it| site.runtime.block_on(it).unwrap()).sum();
    let (seconds, tape) = (began.elapsed().as_secs() as usize, site.tape.lock().unwrap().clone());
    let epoch = tape.last().unwrap().epoch;
    let (client, votes) = (site.client(1), tape.iter().filter(|it| justified(it).is_some()).count());
    until(|| site.runtime.block_on(client.chain_in(epoch)).is_ok());
    let signed = judge(&site.runtime.block_on(client.chain_in(epoch)).unwrap(), &tape);
    assert!(epoch > 0 && votes > count && paid > 0);
    assert_eq!(site.runtime.block_on(client.endpoint().status()).unwrap().culprits, 0);
    println!("{count} faults, {epoch} handovers, {signed} signatures, {} transfers a second", paid / seconds);
    for ((is_needed, fault), mut times) in times {
        times.sort();
        let (ms, most) = (
            |percent: usize| times[(times.len() - 1) * percent / 100].0,
            times.iter().filter_map(|it| it.1).max(),
        );
        println!(
            "{fault:?}, needed {is_needed}: median {} ms, 90% {}, most {}; missed at most {most:?}",
            ms(50),
            ms(90),
            ms(100)
        );
    }
}
