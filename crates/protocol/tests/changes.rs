//! E8: which changes a block may make. This also pins `docs/vectors-changes.json`: to add a vector, run it with
//! `TESSEL_WRITE_VECTORS=1`.

use serde_json::json;
use tessel_protocol::*;

const NEW: Parameters = Parameters { blocks_per_slot: 20, slot_bytes: 8_000_000, ..fixture::PARAMETERS };
const SIX: [u16; 6] = [0, 1, 2, 3, 4, 6];

fn founded() -> Chain {
    Chain::new(fixture::genesis_with(7, Parameters::V3)).unwrap()
}

fn after(chain: &Chain, beat: u32, parameters: Parameters) -> (Header, Chain) {
    let header = Header { beat: Beat(beat), ..fixture::header(chain, None, chain.origin().round.0 + 1) };
    let handover = fixture::handover(chain, header, fixture::terms(chain, parameters, &[], &[]), 0);
    (handover.finality.header.clone(), chain.after(&handover).unwrap())
}

#[test]
fn each_false_operation_fails_for_its_own_reason() {
    use ChangeError::*;
    let chain = founded();
    let good = Change { earliest: Slot(17), deadline: Some(Slot(30)), ..fixture::change(&chain, NEW) };
    let by =
        |chain, change, signers| vec![fixture::approved(chain, Approval::new(change, Slot(16)), signers)];
    let of = |change| by(&chain, change, &SIX);
    let to = |edit: fn(&mut tessel_protocol::Parameters)| {
        let mut change = good;
        edit(&mut change.to);
        of(change)
    };
    let (timeless, later) = (Change { earliest: Slot(0), deadline: None, ..good }, after(&chain, 9, NEW).1);
    let too_many = Parameters(ParameterError::BlocksPerSlot { given: 41, most: 40 });
    let cases = [
        ("five sixths", of(good), 17, Ok(())),
        ("at the end of the next period", of(good), 31, Ok(())),
        ("a quorum at the deadline", by(&chain, good, &SIX[1..]), 30, Ok(())),
        ("rules of a later release", to(|it| it.rules = Rules(99)), 17, Ok(())),
        (
            "a quorum before the deadline",
            by(&chain, good, &SIX[1..]),
            29,
            Err(TooFew { signers: 5, needed: 6 }),
        ),
        (
            "a quorum with no deadline",
            by(&chain, timeless, &SIX[1..]),
            30,
            Err(TooFew { signers: 5, needed: 6 }),
        ),
        ("less than a quorum", by(&chain, good, &SIX[2..]), 30, Err(TooFew { signers: 4, needed: 5 })),
        ("too early", of(good), 16, Err(Early(Slot(17)))),
        ("before its period", of(timeless), 15, Err(Lapsed)),
        ("lapsed", of(good), 32, Err(Lapsed)),
        ("signed in another epoch", by(&later, good, &SIX), 17, Err(BadSignature)),
        ("no change", of(Change { to: good.from, ..good }), 17, Err(Made)),
        ("from other parameters", of(Change { from: fixture::PARAMETERS, ..good }), 17, Err(Stale)),
        ("rules 3", to(|it| it.rules = Rules::V3), 17, Err(OldRules { given: Rules::V3, least: Rules::V4 })),
        ("too many blocks", to(|it| it.blocks_per_slot = 41), 17, Err(too_many)),
        ("seats", to(|it| (it.rules, it.seats) = (Rules::V5, 9)), 17, Err(NoSeats(Rules::V5))),
        ("an early deadline", of(Change { deadline: Some(Slot(16)), ..good }), 17, Err(Deadline)),
        ("twice", [of(good), of(good)].concat(), 17, Err(Second)),
    ];
    let vector = |(name, operations, slot, verdict): (&str, Vec<Operation>, u32, Result<(), _>)| {
        assert_eq!(chain.check_operations(&operations, Slot(slot)), verdict, "{name}");
        let terms = chain.terms_by(&operations).filter(|_| verdict.is_ok());
        let operations = Vec::from_iter(operations.iter().map(|it| hex::encode(encode(it))));
        json!({ "name": name, "slot": slot, "operations": operations, "valid": verdict.is_ok(), "terms": terms })
    };
    let approval = Approval::new(good, Slot(16));
    let signed = hex::encode(chain.message(&approval.statement()));
    let vectors = json!({
        "genesis": chain.genesis(),
        "approval": { "change": good, "id": good.id(), "period": approval.period, "bytes": signed },
        "blocks": cases.map(vector),
    });
    fixture::pin("vectors-changes.json", &vectors);
}

#[test]
fn the_rules_never_fall() {
    let (_, chain) = after(&founded(), 9, Parameters { rules: Rules::V5, ..NEW });
    let refusal = ChangeError::OldRules { given: Rules::V4, least: Rules::V5 };
    assert_eq!(fixture::change(&chain, NEW).check(&chain), Err(refusal));
}

#[test]
fn b903_epochs_that_thaw_deposits_cannot_be_endless() {
    for (rules, epoch_slots) in [(Rules::V7, 100), (Rules::V6, 0)] {
        let (_, chain) = after(&founded(), 9, Parameters { rules, epoch_slots, ..NEW });
        let change = fixture::change(&chain, Parameters { rules: Rules::V7, epoch_slots: 0, ..NEW });
        assert_eq!(change.check(&chain), Err(ChangeError::Endless));
    }
}

#[test]
fn b1051_a_chain_that_has_never_had_timed_epochs_can_still_change_its_fees_under_version_7() {
    let endless = Parameters { rules: Rules::V7, epoch_slots: 0, ..NEW };
    let (_, chain) = after(&founded(), 9, endless);
    let change = fixture::change(&chain, Parameters { blocks_per_slot: 5, ..endless });
    assert_eq!(change.check(&chain), Ok(()));
}

#[test]
fn a_block_keeps_its_date_in_every_later_epoch() {
    let founded = founded();
    let (first, second) = after(&founded, 42, NEW);
    let (next, third) = after(&second, 417, Parameters { blocks_per_slot: 1, ..NEW });
    let date = |ms, slot, closed| Date { time: Time(ms), slot: Slot(slot), closed: Slot(closed) };
    for chain in [&founded, &second, &third] {
        assert_eq!(chain.date_of(None), date(3_000, 0, 0));
        assert_eq!(chain.date_of(&first), date(42_000, 10, 9));
    }
    assert_eq!([second.date_of(&next), third.date_of(&next)], [date(83_400, 20, 19); 2]);
    assert_eq!([second.beat_of(Some(&first)), third.beat_of(Some(&first))], [Beat(214), Beat(10)]);
}
