//! A node that learns of a fork reports nothing more as final, whatever it was in the middle of.

use tessel_protocol::{Height, Offence};

use super::*;

const BLOCKS: usize = 6;

/// Validator 0 catches up from validator 1, and is shown a fork while its write of this number is
/// under way. Returns its height at the end, and whether it was shown the fork.
fn catch_up(shown_during_write: usize) -> (Height, bool) {
    let (mut author, mut branch) = (author(4, 0), Branch::default());
    let empty = author.disk(&branch);
    author.grow(&mut branch, BLOCKS);
    let stores = [empty, author.disk(&branch)];
    let [ours, theirs] = [0, 1].map(|side| author.certify(fixture::finalize(branch.round.0, side)));
    let message = Arc::new(Message::Offence(Offence::votes(ours, theirs)));
    let mut now = author.chain.start_of(branch.slot() + 1);
    let mut replicas =
        [0, 1].map(|me| start(&mut author, me, &stores[usize::from(me)], Some(Marks::default()), now));
    let (mut writes, mut halted_at) = (0, None);
    for _ in 0..50 {
        let mut inputs = VecDeque::from([(0, Input::Tick), (1, Input::Tick)]);
        while let Some((me, input)) = inputs.pop_front() {
            let mut outputs = Vec::new();
            replicas[me].handle(now, input, &mut outputs).unwrap();
            for output in outputs {
                match output {
                    Output::Work(job) => inputs.push_back((me, Input::Done(job.run()))),
                    Output::Write(batch) => {
                        if me == 0 && writes == shown_during_write {
                            inputs.push_front((
                                0,
                                Input::Message { from: ValidatorId(2), message: message.clone() },
                            ));
                        }
                        writes += usize::from(me == 0);
                        inputs.push_back((me, stores[me].write(batch).map(|()| Input::Written).unwrap()));
                    }
                    Output::Send { to, message } if reaches(&to, ValidatorId(1 - me as u16)) => {
                        inputs.push_back((1 - me, Input::Message { from: ValidatorId(me as u16), message }));
                    }
                    Output::Reported(_) | Output::Skipped { .. } if me == 0 => {
                        assert_eq!(halted_at, None, "it reported a block after it had halted");
                    }
                    _ => {}
                }
            }
            let status = replicas[0].status();
            halted_at = halted_at.or((status.phase == Phase::Halted).then_some(status.height));
        }
        now = now + SLOT_MS / 10;
    }
    let height = replicas[0].status().height;
    assert_eq!(halted_at, (writes > shown_during_write).then_some(height));
    (height, halted_at.is_some())
}

#[test]
fn no_block_is_reported_after_a_halt_even_if_it_was_on_its_way_to_the_disk() {
    let (whole, _) = catch_up(usize::MAX);
    let halts: Vec<_> = (0..).map(catch_up).take_while(|&(_, was_shown)| was_shown).collect();
    assert!(halts.iter().any(|&(height, _)| height < whole), "no halt came before it had caught up");
}
