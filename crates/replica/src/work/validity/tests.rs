use tessel_ledger::{Batch, Entry};
use tessel_protocol::{
    Approval, Extension, Hash, Operation, Parameters, Role, SignedTransfer, Slot, Terms, Wallet, fixture,
};

use super::*;
use crate::testing::Ledger;

fn held(chain: &Chain, state: &State, signed: SignedTransfer) -> [Held; 1] {
    let batch = Batch::check_all(vec![vec![Entry::new(signed, state, 0)]], chain).remove(0).unwrap().into();
    [Held {
        id: BatchId { packer: ValidatorId(0), run: 0, number: 0 },
        height: Default::default(),
        bytes: 0,
        batch,
    }]
}

#[test]
fn a_header_is_valid_with_its_own_parent_beat_and_body_and_no_others() {
    let mut ledger = Ledger::new();
    let payments = [Ledger::payment(1), Ledger::payment(2)];
    ledger.grow(1, &[]);
    let header = ledger.child(1, 2, &payments);
    assert!(ledger.finish(1, header.beat, &payments).validate(&header).is_some());

    // The empty first block changed no account, so all of these come to the header's very state.
    assert!(ledger.finish(0, header.beat, &payments).validate(&header).is_none());
    assert!(ledger.finish(1, header.beat - 1, &payments).validate(&header).is_none());
    for body in [BodyRef::EMPTY, Ledger::payment(3).name(), BodyRef { root: Hash::ZERO, ..header.body }] {
        assert!(
            ledger.finish(1, header.beat, &payments).validate(&Header { body, ..header.clone() }).is_none()
        );
    }
    let empty = ledger.child(1, 2, &[]);
    assert!(ledger.finish(1, empty.beat + 4, &[]).validate(&empty).is_none());
}

#[test]
fn a_header_must_commit_to_what_came_of_its_body() {
    let ledger = Ledger::new();
    let (payments, other) = ([Ledger::payment(1)], ledger.child(0, 1, &[Ledger::payment(2)]));
    let header = ledger.child(0, 1, &payments);
    let altered = [
        Header { state: other.state, ..header.clone() },
        Header { transfers_root: other.transfers_root, ..header.clone() },
        Header { transfers: 2, ..header },
    ];
    assert!(altered.iter().all(|header| ledger.finish(0, header.beat, &payments).validate(header).is_none()));
}

#[test]
fn a_header_may_hold_nothing_for_which_there_is_no_rule() {
    let ledger = Ledger::new();
    let (header, plain, hash) = (ledger.child(0, 1, &[]), Extension::plain(0), Hash([1; 32]));
    let is_valid = |extension: Option<Extension>| {
        let header = Header { extension: extension.map(Box::new), ..header.clone() };
        ledger.finish(0, header.beat, &[]).validate(&header).is_some()
    };
    assert!(is_valid(Some(plain.clone())) && !is_valid(None));
    for extension in [
        Extension::plain(1),
        Extension { registry: hash, ..plain.clone() },
        Extension { role: Role::Closing { terms: hash }, ..plain.clone() },
        Extension { role: Role::Trailing {}, ..plain.clone() },
        Extension { heard: Some(ledger.chain.only(ValidatorId(0))), ..plain.clone() },
        Extension { reserved: Some(hash), ..plain },
    ] {
        assert!(!is_valid(Some(extension.clone())), "{extension:?}");
    }
}

#[test]
fn an_execution_starts_only_from_the_state_that_its_parent_commits_to() {
    let mut ledger = Ledger::new();
    ledger.grow(1, &[Ledger::payment(1)]);
    let start = |header, state| {
        Execution::start(
            &ledger.chain,
            ledger.header(header),
            ledger.state(state),
            Default::default(),
            Beat(8),
        )
    };
    assert!(start(1, 1).is_some() && start(0, 0).is_some());
    assert!(start(1, 0).is_none() && start(0, 1).is_none());
}

/// Finding 1 of the first audits, wherever the work came from. Each header commits to exactly what came of
/// some execution, as a forger's would, so only the inputs that it names can give it away.
#[test]
fn a_block_is_valid_only_when_executed_from_exactly_the_inputs_that_its_header_names() {
    let mut ledger = Ledger::new();
    ledger.grow(1, &[Ledger::payment(1)]);
    let bodies = [vec![], vec![2], vec![3], vec![2, 3], vec![3, 2]];
    let mut inputs = Vec::new();
    for (parent, slot) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
        inputs.extend(bodies.iter().map(|body| (parent, slot, body)));
    }
    let payments = |body: &[_]| body.iter().map(|&payer| Ledger::payment(payer)).collect::<Vec<_>>();
    for executed @ &(parent, slot, body) in &inputs {
        let Header { state, transfers, transfers_root, beat, .. } =
            ledger.child(parent, slot, &payments(body));
        for named in &inputs {
            let header = Header {
                state,
                transfers,
                transfers_root,
                ..ledger.child(named.0, named.1, &payments(named.2))
            };
            let valid = ledger.finish(parent, beat, &payments(body)).validate(&header);
            assert_eq!(valid.is_some(), named == executed, "{named:?} named, and {executed:?} executed");
        }
    }
}

#[test]
fn a_stamp_counts_among_the_bytes_that_a_leader_may_cut() {
    let (ledger, stamp) = (Ledger::new(), Some(Hash([9; 32])));
    let (chain, from) = (ledger.chain.id(), Wallet::dev(0).address());
    let transfer =
        Transfer { chain, from, to: from, amount: 1, fee: 1, nonce: 0, last_valid_slot: Slot(9), tag: None };
    let batches = held(&ledger.chain, ledger.state(0), Wallet::dev(0).sign(transfer));
    for (most_bytes, stamped, transfers) in [(33, None, 0), (102, stamp, 0), (103, stamp, 1)] {
        let start =
            || Execution::start(&ledger.chain, None, ledger.state(0), Default::default(), Beat(8)).unwrap();
        let (Cut { execution, bytes, .. }, outline) =
            start().cut_from(Round(1), &batches, Preamble { stamp, ..Preamble::default() }, most_bytes);
        let cut = execution.draft.finish().transfers;
        assert!(bytes.len() <= most_bytes && (cut.stamp(), cut.len()) == (stamped, transfers));
        let read = start().draft.replay(&bytes).unwrap().transfers;
        for other in [read, start().assemble(&outline, &batches).unwrap().executed.transfers] {
            assert_eq!((other.stamp(), other.ids()), (stamped, cut.ids()));
        }
    }
}

#[test]
fn a_block_closes_its_epoch_exactly_if_it_holds_a_change_that_is_due() {
    for old in [Parameters::V3, fixture::PARAMETERS, fixture::PARAMETERS.with_epoch_slots(100)] {
        let ledger = Ledger::with(old);
        let (chain, new) = (&ledger.chain, Parameters { blocks_per_slot: 20, ..old }.for_a_handover());
        let start = |header: &Header| {
            Execution::start(chain, None, ledger.state(0), Default::default(), header.beat).unwrap()
        };
        let cut = |header: &Header, signers: &[u16], most_bytes| {
            let operation =
                fixture::approved(chain, Approval::new(fixture::change(chain, new), Slot(0)), signers);
            let preamble = Preamble { stamp: None, operations: vec![operation] };
            Body::new(old.rules, start(header).cut_from(header.round, &[], preamble, most_bytes).0.bytes)
        };
        let [soon, late] = [15, 16].map(|slot| fixture::header(chain, None, slot));
        for body in
            [cut(&soon, &[0, 1, 2], 999), cut(&late, &[0, 1, 2, 3], 999), cut(&soon, &[0, 1, 2, 3], 99)]
        {
            assert_eq!(body.name(), BodyRef::EMPTY);
        }
        let body = cut(&soon, &[0, 1, 2, 3], 999);
        let is_valid = |header: Header| {
            let header = Header { body: body.name(), ..header };
            start(&header).apply(chain, body.clone()).and_then(|it| it.validate(&header)).is_some()
        };
        let closing = |header: &Header, parameters| {
            let terms = Terms { parameters, ..chain.next_terms() }.hash();
            fixture::in_role(header.clone(), Role::Closing { terms })
        };
        assert!(is_valid(closing(&soon, new)));
        assert!(!is_valid(closing(&soon, old)) && !is_valid(closing(&late, new)));
        assert!(!is_valid(soon) && !is_valid(late));
    }
}

#[test]
fn an_order_needs_its_payment_and_no_other_transfer_from_an_escrow_goes_unsigned() {
    use tessel_protocol::{Account, Genesis, SeatAction, SeatOrder, escrow};
    let owner = Wallet::dev(0);
    let first = Account { address: owner.address(), balance: 100, nonce: 0 };
    let genesis = fixture::genesis_with(4, fixture::PARAMETERS.with_seats(100, 10, 4));
    let chain =
        &Chain::new(Genesis { state: State::new(vec![first], 0).unwrap().summary(), ..genesis }).unwrap();
    let state =
        State::new(vec![first, Account { address: escrow(chain.id(), first.address), ..first }], 0).unwrap();
    let parent = Header { state: state.summary(), ..fixture::header(chain, None, 1) };
    let start = || Execution::start(chain, Some(&parent), &state, Default::default(), Beat(8)).unwrap();
    let action = SeatAction::Withdraw { amount: 5 };
    let order = SeatOrder {
        chain: chain.id(),
        owner: first.address,
        fee: 1,
        nonce: 0,
        last_valid_slot: Slot(9),
        action,
    };
    let (payment, signed_by) =
        (order.transfer(), |wallet: &Wallet| [Operation::Request(wallet.sign_order(order.clone()).into())]);
    let body = |operations: &[Operation], payments: &[Transfer]| {
        let mut draft = start().draft;
        Body::new(
            chain.rules(),
            [draft.operate(operations, 999).unwrap(), draft.pay(payments)].concat().into(),
        )
    };
    let operations = signed_by(&owner);
    let twice = Preamble { stamp: None, operations: [operations.clone(), operations.clone()].concat() };
    let (cut, _) = start().cut_from(Round(2), &[], twice, 999);
    assert_eq!(cut.bytes, body(&operations, &[payment]).bytes());
    let paid = start().apply(chain, body(&operations, &[payment])).unwrap().executed.state;
    assert_eq!(Vec::from_iter(paid.accounts().map(|it| it.balance)), [105, 94]);

    // A voter that makes the body from an outline pays the order too.
    let own = Transfer { from: first.address, tag: None, ..payment };
    let (batches, preamble) =
        (held(chain, &state, owner.sign(own)), Preamble { stamp: None, operations: operations.to_vec() });
    let (cut, outline) = start().cut_from(Round(2), &batches, preamble, 999);
    for voter in
        [start().apply(chain, Body::new(chain.rules(), cut.bytes)), start().assemble(&outline, &batches)]
    {
        assert_eq!(voter.unwrap().executed.transfers.list(), [payment, own]);
    }

    for (operations, payments) in [
        (&operations[..], &[][..]),
        (&[], &[payment]),
        (&signed_by(&Wallet::dev(1)), &[payment]),
        (&operations, &[Transfer { amount: 6, ..payment }]),
        (&operations, &[payment, Transfer { nonce: 1, ..payment }]),
    ] {
        assert!(start().apply(chain, body(operations, payments)).is_none(), "{payments:?}");
    }
}

/// Each batch is on a page of its own, and all but the last few hold a nonce far ahead.
#[test]
fn b2034_batches_that_cannot_run_take_no_room_in_an_outline() {
    let ledger = Ledger::new();
    let (chain, from) = (ledger.chain.id(), Wallet::dev(0).address());
    let batch = |(page, nonce): (u32, u64)| {
        let transfer =
            Transfer { chain, from, to: from, amount: 1, fee: 1, nonce, last_valid_slot: Slot(9), tag: None };
        let [held] = held(&ledger.chain, ledger.state(0), Wallet::dev(0).sign(transfer));
        Held { id: BatchId { number: 256 * page, ..held.id }, ..held }
    };
    let batches = Vec::from_iter((0u32..).zip((1_000..1_100).chain(0..100)).map(batch));
    let start =
        || Execution::start(&ledger.chain, None, ledger.state(0), Default::default(), Beat(8)).unwrap();
    let (Cut { bytes, .. }, outline) = start().cut_from(Round(1), &batches, Preamble::default(), 100_000);
    // A lane among four has room for 15 pages.
    assert!(outline.batches.ids().eq(batches[100..115].iter().map(|it| it.id)));
    assert_eq!(start().assemble(&outline, &batches[100..115]).unwrap().body.bytes(), &bytes);
}
