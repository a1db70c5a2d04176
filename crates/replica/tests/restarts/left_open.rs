//! Old disks on a stalled chain, outside the words of the one case that `docs/protocol.md` leaves open.

use tessel_protocol::{Certificate, Vote};
use tessel_replica::{Best, JustifiedBlock, Piece};

use super::operators::{restart, show, veteran};
use super::*;

/// Every peer shows every certificate that there is, and is stalled at the highest justified block.
fn all_show_everything(
    attack: &mut Attack,
    skipped: Option<Arc<tessel_replica::Best>>,
) -> Result<(), String> {
    let standing = Standing::Stalled(attack.world.head());
    let best = Arc::new(tessel_replica::Best {
        justified: attack.world.blocks.last().map(|(_, certificate)| certificate.clone()),
        skipped: skipped.and_then(|best| best.skipped.clone()),
        ..Default::default()
    });
    for (from, answer) in attack.world.answers(attack.victim.nonce, standing) {
        let Message::Status(mut status) = answer else { unreachable!() };
        (status.best, status.standing) = (Arc::clone(&best), standing);
        attack.victim.hear(from, Message::Status(status))?;
    }
    Ok(())
}

fn wait(attack: &mut Attack, ms: u64) -> Result<(), String> {
    (0..ms / 100).try_for_each(|_| {
        attack.victim.clock = attack.victim.clock + 100;
        attack.victim.take(Input::Tick)
    })
}

fn go_to(attack: &mut Attack, is_apt: impl Fn(&World, Round) -> bool) -> Result<Round, String> {
    while attack.world.head() + 1 != attack.world.round() || !is_apt(&attack.world, attack.world.round()) {
        attack.end_round_with_the_victims_vote()?;
        show(attack, attack.world.round() - 1);
    }
    Ok(attack.world.round())
}

/// Round R - 1 is both skipped and justified. Nobody lies or signs two blocks, and no certificate is kept back.
fn resume_after_a_round_that_ended_twice(answers_take_ms: u64) -> Result<(), String> {
    let (mut attack, ..) = veteran(12);
    let twice = go_to(&mut attack, |world, it| {
        [it, it + 1].map(|it| world.roster.leader(it) != VICTIM) == [true; 2]
    })?;
    let copy = attack.victim.disk.copy();
    attack.world.skip(1, &attack.victim.signed, &mut attack.rng);
    let skipped = Arc::clone(&attack.world.ended[&twice]);
    attack.lead_on()?;
    let is_over = |it: &Statement| matches!(it, Statement::Vote(Vote::Justify { target, .. }) if target.round == twice + 1);
    assert!(attack.victim.signed.iter().any(is_over));

    attack.world.justify(twice, false, &[], &mut attack.rng);
    attack.victim.disk = copy;
    restart(&mut attack, 100);
    wait(&mut attack, answers_take_ms)?;
    attack.shown = twice;
    show(&mut attack, twice);
    all_show_everything(&mut attack, Some(skipped))
}

#[test]
fn a_resumer_does_not_finalize_a_block_that_it_voted_to_pass_over() {
    resume_after_a_round_that_ended_twice(100).unwrap();
    resume_after_a_round_that_ended_twice(1_500).unwrap();
}

/// Block P was justified after its round was skipped, and the earlier life locked on it. One of the stalled quorum
/// shows that block and its certificate before the last answer comes, and no leader signs two blocks.
fn resume_after_being_shown_the_lock(is_worker_slow: bool) -> Result<(), String> {
    let (mut attack, ..) = veteran(12);
    let p = go_to(&mut attack, |world, it| (0..3).all(|ahead| world.roster.leader(it + ahead) != VICTIM))?;
    let copy = attack.victim.disk.copy();
    let past_p = attack.world.proposal(p + 2, false);
    attack.world.skip(1, &attack.victim.signed, &mut attack.rng);
    let skipped = Arc::clone(&attack.world.ended[&p]);
    attack.world.justify(p, false, &[], &mut attack.rng);
    attack.lead_on()?;
    let is_lock = |it: &Statement| matches!(it, Statement::Vote(vote) if vote.source().round == p);
    assert!(attack.victim.signed.iter().any(is_lock));

    attack.victim.disk = copy;
    restart(&mut attack, 100);
    let mut answers = attack.world.answers(attack.victim.nonce, Standing::Stalled(p - 1));
    answers.truncate(7);
    for (_, answer) in &mut answers {
        let Message::Status(status) = answer else { unreachable!() };
        status.best = Arc::clone(&skipped);
    }
    let (last, last_answer) = answers.pop().unwrap();
    let member = answers[5].0;
    answers.into_iter().try_for_each(|(from, answer)| attack.victim.hear(from, answer))?;

    attack.victim.held_jobs = is_worker_slow.then(Vec::new);
    let (header, certificate) = attack.world.blocks.last().cloned().unwrap();
    let shown = Message::Justified { certificate: certificate.into(), header: header.into(), body: None };
    attack.victim.hear(member, shown)?;
    attack.victim.hear(last, last_answer)?;
    for job in attack.victim.held_jobs.take().unwrap_or_default() {
        attack.victim.take(Input::Done(job.run()))?;
    }

    attack.world.skip(1, &[], &mut attack.rng);
    attack.shown = p + 1;
    show(&mut attack, p + 1);
    attack.victim.hear(COURIER, past_p)
}

#[test]
fn a_resumer_keeps_to_a_lock_that_it_was_shown_and_is_still_executing() {
    resume_after_being_shown_the_lock(false).expect("with a quick worker");
    resume_after_being_shown_the_lock(true).expect("with a slow worker");
}

/// The same lock. Its block is shown by `show_lock`, which must leave the victim with work to finish.
fn resume_with_the_lock_in_hand(
    show_lock: impl FnOnce(&mut Attack, ValidatorId) -> Result<(), String>,
) -> Result<(), String> {
    let (mut attack, ..) = veteran(12);
    let p = go_to(&mut attack, |world, it| (0..3).all(|ahead| world.roster.leader(it + ahead) != VICTIM))?;
    let copy = attack.victim.disk.copy();
    let past_p = attack.world.proposal(p + 2, false);
    attack.world.skip(1, &attack.victim.signed, &mut attack.rng);
    let skipped = Arc::clone(&attack.world.ended[&p]);
    attack.world.justify(p, false, &[], &mut attack.rng);
    attack.lead_on()?;

    attack.victim.disk = copy;
    restart(&mut attack, 100);
    let mut answers = attack.world.answers(attack.victim.nonce, Standing::Stalled(p - 1));
    answers.truncate(7);
    for (_, answer) in &mut answers {
        let Message::Status(status) = answer else { unreachable!() };
        status.best = Arc::clone(&skipped);
    }
    let (last, last_answer) = answers.pop().unwrap();
    let member = answers[5].0;
    answers.into_iter().try_for_each(|(from, answer)| attack.victim.hear(from, answer))?;
    show_lock(&mut attack, member)?;
    attack.victim.hear(last, last_answer)?;

    attack.victim.is_disk_slow = false;
    for job in attack.victim.held_jobs.take().unwrap_or_default() {
        attack.victim.take(Input::Done(job.run()))?;
    }
    wait(&mut attack, 100)?;
    assert!(
        attack.victim.has_resumed && attack.victim.replica.status().wait.is_none(),
        "it must resume in the end"
    );
    attack.world.skip(1, &[], &mut attack.rng);
    attack.shown = p + 1;
    show(&mut attack, p + 1);
    attack.victim.hear(COURIER, past_p)
}

fn certified(best: Best) -> Message {
    Message::Signal { signal: Signal::Certified, best: Some(best.into()) }
}

/// A certificate makes many blocks final at once. Nothing more is executed until the disk has them.
fn resume_while_execution_waits_for_the_disk(is_disk_slow: bool) -> Result<(), String> {
    resume_with_the_lock_in_hand(|attack, member| {
        let (header, certificate) = attack.world.blocks.last().cloned().unwrap();
        let finalized = Certificate { vote: Vote::Finalize { target: header.parent }, ..certificate.clone() };
        attack.victim.is_disk_slow = is_disk_slow;
        attack.victim.hear(member, certified(Best { finalized: Some(finalized), ..Best::default() }))?;
        let (certificate, header) = (certificate.into(), header.into());
        attack.victim.hear(member, Message::Justified { certificate, header, body: None })
    })
}

#[test]
fn a_resumer_keeps_to_a_lock_whose_execution_waits_for_the_disk() {
    resume_while_execution_waits_for_the_disk(false).expect("with a quick disk");
    resume_while_execution_waits_for_the_disk(true).expect("with one write under way");
}

/// The block comes as the answer to a poll, so a worker checks it before the chain hears of it.
fn resume_while_the_lock_is_being_checked(is_worker_slow: bool) -> Result<(), String> {
    resume_with_the_lock_in_hand(|attack, member| {
        let (header, justified) = attack.world.blocks.last().cloned().unwrap();
        attack
            .victim
            .hear(member, certified(Best { justified: Some(justified.clone()), ..Best::default() }))?;
        attack.victim.held_jobs = is_worker_slow.then(Vec::new);
        let block = JustifiedBlock { header, justified, finalized: None, body: None };
        attack.victim.hear(member, Message::Pieces(vec![Piece::Block(block.into())]))
    })
}

/// The second half is inside the case that is left. Anyone can send a block to check, so a resumer does not wait for that.
#[test]
fn a_fetched_lock_binds_a_resumer_only_once_it_is_checked() {
    resume_while_the_lock_is_being_checked(false).expect("with a quick worker");
    let fault = resume_while_the_lock_is_being_checked(true).expect_err("the page can promise more now");
    assert!(fault.contains("and then"), "{fault}");
}
