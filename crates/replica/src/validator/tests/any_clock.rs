//! Promise 4 for an empty disk, however its clock moves, with as many liars as are under a third.

use proptest::prelude::*;
use tessel_protocol::fixture::{finalize, justify};
use tessel_signer::LEAD_SLOTS;

use super::*;

#[derive(Debug, Clone)]
enum Happening {
    Pass {
        ms: u64,
    },
    Creep {
        skew_ms: i64,
    },
    Jump {
        skew_ms: i64,
    },
    /// Each peer whose bit is set answers. A liar gives the asker's time plus `lie_ms`.
    Answers {
        peers: u16,
        lie_ms: i64,
        delay_ms: u64,
    },
}

fn skew_ms() -> impl Strategy<Value = i64> {
    prop_oneof![Just(0), -9_000..9_000i64, -200_000..200_000i64]
}

fn happening() -> impl Strategy<Value = Happening> {
    let delay_ms = prop_oneof![3 => Just(0), 1 => 0..8_000u64];
    prop_oneof![
        1 => (0..2_500u64).prop_map(|ms| Happening::Pass { ms }),
        4 => skew_ms().prop_map(|skew_ms| Happening::Creep { skew_ms }),
        1 => skew_ms().prop_map(|skew_ms| Happening::Jump { skew_ms }),
        6 => (any::<u16>(), skew_ms(), delay_ms)
            .prop_map(|(peers, lie_ms, delay_ms)| Happening::Answers { peers, lie_ms, delay_ms }),
    ]
}

fn undergo(node: &mut Starter, validators: u16, happening: Happening) {
    match happening {
        Happening::Pass { ms } => node.pass(ms),
        Happening::Creep { skew_ms } => node.creep_to(skew_ms),
        Happening::Jump { skew_ms } => node.jump_to(skew_ms),
        Happening::Answers { peers, lie_ms, delay_ms } => {
            let truth = status(node.question.nonce, node.question.asked, node.time);
            node.pass(delay_ms);
            for peer in (1..validators).filter(|peer| peers >> peer & 1 == 1) {
                if 3 * peer < validators {
                    node.hear_lie([peer], Time(node.cx.now.0.saturating_add_signed(lie_ms)));
                } else {
                    node.hear(peer, &truth);
                }
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn it_resumes_above_all_that_an_earlier_life_could_have_signed_and_not_far_above(
        validators in 2..=13u16,
        first_skew_ms in skew_ms(),
        happenings in prop::collection::vec(happening(), 0..30),
    ) {
        let mut node = Starter::new(validators, None, first_skew_ms);
        happenings.into_iter().for_each(|happening| undergo(&mut node, validators, happening));
        node.jump_to(0);
        node.hear_truth((1..validators).filter(|peer| 3 * peer >= validators));
        prop_assert!(node.start_slot.is_some_and(|slot| slot <= node.cx.chain.slot_at(node.time + 21_000)));

        // Late certificates turn up, oldest first, until one of them lets it resume.
        for slot in 1.. {
            node.see(all_final(slot));
            if node.joining.may_sign() {
                break;
            }
        }
        // S8: a quorum whose clocks are 1.5 s ahead may have certified the next slot in secret.
        // Marks that cover a vote permit none that conflicts with it.
        let (reached, marks) = (START + 1, node.signer.marks().unwrap());
        for vote in [justify(reached, reached + LEAD_SLOTS, 1), finalize(reached, 1)] {
            prop_assert_eq!(marks.after(&vote), marks);
        }
        prop_assert!(marks.proposal >= Slot(reached + LEAD_SLOTS));
    }
}
