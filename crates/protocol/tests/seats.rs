//! E9 to E13, block by block, on chains whose every handover is verified.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::prelude::*;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Account, Address, Approval, Chain, Enactment, Evidence, Exit, Newcomer, Offence};
use tessel_protocol::{
    Certificate, FinalityProof, Handover, Hash, NetworkKey, Places, Signature, Vote, variants,
};
use tessel_protocol::{
    Operation, Parameters, Registry, Role, Rules, SeatAction, SeatError, SeatOrder, SeatRequest,
};
use tessel_protocol::{SigningKey, Slot, Statement, ValidatorEntry, ValidatorId, Wallet, encode, escrow};

const EPOCH_SLOTS: u32 = 8;
const DEPOSIT: u64 = 100;
const NO_SIGNATURE: Signature = Signature([0; 96]);

/// A chain that believes validators' signatures. Development wallet `K` is owner `K`, and its escrow starts with a deposit.
struct World {
    chain: Chain,
    registry: Arc<Registry>,
    accounts: BTreeMap<Address, Account>,
}

fn owner(number: u16) -> Address {
    Wallet::dev(number.into()).address()
}

fn newcomer(key: u16) -> Newcomer {
    Newcomer {
        validator: fixture::entry(key),
        address: ([192, 0, 2, 1], 7_400).into(),
        consent: NO_SIGNATURE,
    }
}

fn join(key: u16) -> SeatAction {
    SeatAction::Join { newcomer: newcomer(key) }
}

fn rotate(key: u16) -> SeatAction {
    SeatAction::Rotate { newcomer: newcomer(key) }
}

fn claim(founder: u16) -> SeatAction {
    SeatAction::Claim { validator: ValidatorId(founder), consent: NO_SIGNATURE }
}

impl World {
    fn new(founders: u16, seats: u16) -> Self {
        Self::under(founders, fixture::PARAMETERS.with_seats(EPOCH_SLOTS, DEPOSIT, seats))
    }

    fn under(founders: u16, parameters: Parameters) -> Self {
        let chain =
            Chain::with_scheme(fixture::genesis_with(founders, parameters), Box::new(Credulous)).unwrap();
        Self { chain, registry: Arc::default(), accounts: BTreeMap::new() }
    }

    fn account(&self, address: Address) -> Account {
        self.accounts.get(&address).copied().unwrap_or(Account { address, balance: DEPOSIT, nonce: 0 })
    }

    fn escrow(&self, number: u16) -> Account {
        self.account(escrow(self.chain.id(), owner(number)))
    }

    fn members(&self) -> Vec<u16> {
        self.chain.validators().map(|it| it.0).collect()
    }

    fn exits(&self) -> Vec<(u16, Exit)> {
        self.registry.departed.iter().map(|it| (it.number.0, it.reason)).collect()
    }

    /// A block so many slots after the origin, and the handover if it closes the epoch.
    fn block(&mut self, slots: u32, operation: Option<Operation>) -> Result<(), SeatError> {
        let header =
            fixture::header(&self.chain, None, self.chain.slot_of(self.chain.epoch().beat).0 + slots);
        let mut enactment = Enactment::new(&self.chain, None, Arc::clone(&self.registry), header.beat);
        operation.iter().try_for_each(|it| enactment.verify(it, |address| Some(self.account(*address))))?;
        for payment in enactment.payments() {
            let Account { address, balance, nonce } = self.account(payment.from);
            assert_eq!(payment.nonce, nonce);
            let balance = balance.checked_sub(payment.cost().unwrap()).unwrap();
            self.accounts.insert(address, Account { address, balance, nonce: nonce + 1 });
        }
        let (extension, registry) = enactment.finish();
        let Role::Closing { terms: named } = extension.unwrap().role else {
            self.registry = registry.unwrap_or_else(|| Arc::clone(&self.registry));
            return Ok(());
        };
        self.registry = registry.unwrap_or_default();
        let terms = self.registry.terms.clone().or(self.chain.terms_by(operation.as_slice()));
        let terms = terms.unwrap_or(self.chain.next_terms());
        assert_eq!(terms.hash(), named);
        let header = fixture::in_role(header, Role::Closing { terms: named });
        let (vote, signers) = (
            Vote::Finalize { target: header.checkpoint() },
            self.chain.members().set_of(self.chain.validators()),
        );
        let certificate = Certificate { vote, signers, signature: NO_SIGNATURE };
        let finality = FinalityProof { header, descendants: Vec::new().into(), certificate };
        self.chain = self.chain.after(&Handover { finality, terms }).unwrap();
        Ok(())
    }

    fn signed(&self, number: u16, action: SeatAction) -> SeatRequest {
        let (chain, nonce) = (self.chain.id(), self.escrow(number).nonce);
        let order =
            SeatOrder { chain, owner: owner(number), fee: 1, nonce, last_valid_slot: Slot(9_999), action };
        Wallet::dev(number.into()).sign_order(order)
    }

    fn request(&mut self, request: SeatRequest) -> Result<(), SeatError> {
        self.block(1, Some(Operation::Request(request.into())))
    }

    fn order(&mut self, number: u16, action: SeatAction) -> Result<(), SeatError> {
        self.request(self.signed(number, action))
    }

    fn offence(&self, epoch: u32, culprits: &[u16]) -> Offence {
        let then = self.chain.in_epoch(epoch).unwrap();
        let [first, second] =
            [0, 1].map(|it| fixture::certificate(&then, fixture::justify(1, 2, it), culprits.to_vec()));
        Offence::votes(first, second)
    }

    fn accuse(&mut self, epoch: u32, culprit: u16) -> Result<(), SeatError> {
        let offence = self.offence(epoch, &[culprit]);
        self.block(1, Some(Operation::Accuse { epoch, culprit: ValidatorId(culprit), offence }))
    }

    /// Ends the epoch after a roll call that all answer but the members with these numbers, and the candidates with these keys.
    fn close(&mut self, silent: &[u16]) {
        let signers =
            self.chain.members().set_of(self.chain.validators().filter(|it| !silent.contains(&it.0)));
        _ = self.block(1, Some(Operation::Present { signers, signature: NO_SIGNATURE }));
        let names = Vec::from_iter(silent.iter().map(|key| format!("validator {key}")));
        for candidate in
            Arc::clone(&self.registry).candidates().filter(|it| !names.contains(&it.validator.name))
        {
            let (vote_key, epoch) = (candidate.validator.vote_key, self.chain.epoch().number);
            self.request(SeatRequest::Ready { vote_key, epoch, signature: NO_SIGNATURE }).unwrap();
        }
        self.block(EPOCH_SLOTS, None).unwrap();
    }
}

#[test]
fn joiners_sit_in_their_order_one_at_a_handover_if_they_are_ready_and_there_is_a_seat() {
    let mut world = World::new(4, 6);
    (10..14).for_each(|it| world.order(it, join(it)).unwrap());
    for size in [5, 6, 6] {
        world.close(&[10]);
        assert_eq!(world.chain.size(), size);
    }
    let numbers = [10, 11, 12, 13].map(|it| world.chain.members().number_of(&fixture::entry(it).vote_key));
    assert_eq!(numbers, [None, Some(ValidatorId(4)), Some(ValidatorId(5)), None]);
    (0..4).for_each(|_| world.close(&[10]));
    assert_eq!(Vec::from_iter(world.registry.queue.iter().map(|it| it.owner)), [owner(13)]);
    world.order(10, SeatAction::Withdraw { amount: DEPOSIT - 2 }).unwrap();
}

#[test]
fn a_set_of_four_lets_one_go_only_as_another_sits_and_its_deposit_thaws_after_31_epochs() {
    let (mut world, withdraw) = (World::new(4, 4), SeatAction::Withdraw { amount: 1 });
    world.order(0, claim(0)).and(world.order(0, SeatAction::Leave {})).unwrap();
    world.close(&[]);
    assert_eq!(
        (world.members(), world.order(0, withdraw.clone())),
        (vec![0, 1, 2, 3], Err(SeatError::InUse))
    );
    world.order(10, join(10)).unwrap();
    world.close(&[]);
    assert_eq!((world.members(), world.exits()), (vec![1, 2, 3, 4], vec![(0, Exit::Left)]));
    for _ in 0..31 {
        assert_eq!(world.order(0, withdraw.clone()), Err(SeatError::Frozen(Slot(33 * EPOCH_SLOTS))));
        world.close(&[]);
    }
    assert_eq!((world.order(0, withdraw), world.accuse(0, 0)), (Ok(()), Err(SeatError::NoCulprit)));

    // Its number goes to another key, which does not answer for it.
    world.order(10, rotate(11)).unwrap();
    world.close(&[]);
    assert_eq!((world.members(), world.accuse(0, 0)), (vec![0, 1, 2, 3], Err(SeatError::NoCulprit)));
    assert_eq!(world.order(12, join(0)), Err(SeatError::KeyTaken));
}

#[test]
fn an_offence_burns_the_deposit_once_and_a_rotation_is_no_way_out() {
    let mut world = World::new(7, 7);
    world.order(0, claim(0)).and(world.order(0, rotate(10))).unwrap();
    world.close(&[]);
    assert_eq!((world.accuse(0, 0), world.accuse(0, 0)), (Ok(()), Err(SeatError::Convicted)));
    assert_eq!(world.escrow(0).balance, 0);
    world.order(1, claim(1)).and(world.order(1, SeatAction::Leave {})).unwrap();
    world.close(&[]);
    assert_eq!(world.exits(), [(0, Exit::Rotated), (7, Exit::Convicted)]);
    let framing = Operation::Accuse { epoch: 0, culprit: ValidatorId(2), offence: world.offence(0, &[3]) };
    assert_eq!(world.block(1, Some(framing)), Err(SeatError::NoCulprit));
}

#[test]
fn seven_missed_roll_calls_in_a_row_cost_the_seat_if_a_quorum_has_answered_each() {
    let mut world = World::new(7, 7);
    world.order(6, claim(6)).unwrap();
    for (silent, epochs) in [(&[6][..], 6), (&[], 1), (&[6], 6), (&[4, 5, 6], 9)] {
        (0..epochs).for_each(|_| world.close(silent));
        assert_eq!(world.exits(), []);
    }
    world.close(&[6]);
    assert_eq!((world.exits(), world.escrow(6).balance), (vec![(6, Exit::Absent)], DEPOSIT - 1));
}

#[test]
fn nobody_leaves_whom_the_next_quorum_needs() {
    let mut world = World::new(6, 6);
    world.order(0, claim(0)).and(world.order(0, SeatAction::Leave {})).unwrap();
    world.close(&[4, 5]);
    assert_eq!(world.exits(), []);
    world.close(&[5]);
    assert_eq!(world.exits(), [(0, Exit::Left)]);
}

#[test]
fn a_chain_gets_seats_by_a_change_and_no_change_moves_one() {
    let mut world = World::under(4, fixture::PARAMETERS);
    assert_eq!(world.order(10, join(10)), Err(SeatError::OldRules(Rules::V4)));
    let mut change = |deposit, joined| {
        let to = fixture::PARAMETERS.with_seats(EPOCH_SLOTS, deposit, 5);
        let approval = Approval::new(fixture::change(&world.chain, to), Slot(0));
        world.block(1, Some(fixture::approved(&world.chain, approval, &[0, 1, 2, 3]))).unwrap();
        assert_eq!((world.order(10, join(10)), world.chain.size()), (joined, 4));
    };
    change(0, Err(SeatError::Closed));
    change(DEPOSIT, Ok(()));
    change(1, Err(SeatError::Queued));
    world.close(&[]);
    assert_eq!(world.chain.size(), 5);
}

#[test]
fn a_bad_or_repeated_order_is_refused_for_its_own_reason() {
    let mut world = World::new(4, 9);
    let first = world.signed(10, join(10));
    world.request(first.clone()).and(world.order(0, claim(0))).unwrap();
    world.order(12, SeatAction::Withdraw { amount: 1 }).unwrap();
    let as_entry = |validator| SeatAction::Join { newcomer: Newcomer { validator, ..newcomer(11) } };
    let named = |name: &str| as_entry(ValidatorEntry { name: name.into(), ..fixture::entry(11) });
    let with_key = |network_key| as_entry(ValidatorEntry { network_key, ..fixture::entry(11) });
    let short = SeatError::Unfunded { escrow: world.escrow(12).address, held: DEPOSIT - 2, needed: DEPOSIT };
    assert_eq!(world.request(first), Err(SeatError::Nonce(1)));
    for (number, action, refusal) in [
        (10, join(11), SeatError::Queued),
        (0, join(11), SeatError::HasSeat),
        (12, join(11), short),
        (11, join(10), SeatError::KeyTaken),
        (11, with_key(fixture::entry(1).network_key), SeatError::KeyTaken),
        (11, with_key(NetworkKey([0; 32])), SeatError::NetworkKey),
        (11, named("validator 10"), SeatError::NameTaken),
        (11, named(""), SeatError::Name),
        (11, named("a\nb"), SeatError::Name),
        (11, named(&"a".repeat(65)), SeatError::Name),
        (11, claim(0), SeatError::Owned),
        (11, claim(4), SeatError::Owned),
        (11, rotate(11), SeatError::NoSeat),
        (11, SeatAction::Leave {}, SeatError::NoSeat),
        (10, SeatAction::Withdraw { amount: 1 }, SeatError::InUse),
    ] {
        assert_eq!(world.order(number, action), Err(refusal));
    }
}

#[test]
fn a_key_must_prove_itself_and_agree_to_its_very_owner() {
    let world = World::new(4, 5);
    let chain = Chain::new(world.chain.genesis().clone()).unwrap();
    let consent = |key, number| chain.consent(&fixture::key(key), owner(number)).unwrap();
    let verify = |action| world.signed(10, action).verify(&chain, &world.registry).map(drop);
    let joining =
        |validator, consent| SeatAction::Join { newcomer: Newcomer { validator, consent, ..newcomer(10) } };
    let claiming = |consent| SeatAction::Claim { validator: ValidatorId(1), consent };
    assert_eq!(
        [joining(fixture::entry(10), consent(10, 10)), claiming(consent(1, 10))].map(verify),
        [Ok(()), Ok(())]
    );
    let unproved = ValidatorEntry { proof_of_possession: consent(10, 10), ..fixture::entry(10) };
    for action in [
        joining(fixture::entry(10), consent(10, 11)),
        joining(unproved, consent(10, 10)),
        claiming(consent(2, 10)),
        claiming(consent(1, 11)),
    ] {
        assert_eq!(verify(action), Err(SeatError::NoConsent));
    }
    let signature =
        chain.scheme().aggregate(&[&fixture::key(1).sign(&chain.message(&Statement::Present))]).unwrap();
    let present = |numbers: &[u16]| Operation::Present {
        signers: chain.members().set_of(numbers.iter().copied().map(ValidatorId)),
        signature,
    };
    assert_eq!(
        [&[1][..], &[1, 2]].map(|it| present(it).verify(&chain, &world.registry)),
        [Ok(()), Err(SeatError::BadSignature)]
    );
}

#[test]
fn a_fork_halts_until_keys_that_have_left_could_sign_it_with_the_liars_of_today() {
    let mut world = World::new(7, 7);
    let fork = Evidence::of(world.offence(0, &[0, 1, 2, 3, 4]), &world.chain);
    for (founder, halts) in [(0, true), (1, true), (2, false)] {
        world.order(founder, claim(founder)).and(world.order(founder, rotate(10 + founder))).unwrap();
        world.close(&[]);
        assert_eq!((fork.proves_fork(&world.chain), fork.halts(&world.chain)), (true, halts));
    }
}

#[test]
fn known_b390_retired_keys_can_halt_or_mislead_whoever_knows_only_the_genesis() {
    let mut world = World::new(4, 4);
    for founder in 0..3 {
        world.order(founder, claim(founder)).and(world.order(founder, rotate(10 + founder))).unwrap();
        world.close(&[]);
    }
    let first = world.chain.at_genesis();
    let second_past = fixture::handover(first, fixture::header(first, None, 99), first.next_terms(), 0);
    assert!(
        Evidence::of(world.offence(0, &[0, 1, 2]), first).halts(first) && first.after(&second_past).is_ok(),
        "B390 is mended: make this an ordinary test, and take it out of the threat model"
    );
}

/// Two quorums of epoch 0 that contradict each other.
fn fork_by(world: &World, quorums: [&[u16]; 2]) -> Evidence {
    let then = world.chain.at_genesis();
    let [first, second] = [0, 1]
        .map(|it| fixture::certificate(then, fixture::justify(1, 2, it), quorums[usize::from(it)].to_vec()));
    Evidence::of(Offence::votes(first, second), then)
}

fn order_rotation(world: &mut World, founder: u16) {
    world.order(founder, claim(founder)).and(world.order(founder, rotate(500 + founder))).unwrap();
}

/// Seven founders, of whom three have new keys.
fn with_three_new_keys() -> World {
    let mut world = World::new(7, 7);
    (0..3).for_each(|founder| order_rotation(&mut world, founder));
    (0..3).for_each(|_| world.close(&[]));
    world
}

#[test]
fn b655_two_founders_do_not_halt_a_chain_that_has_grown_to_seven() {
    let mut world = World::new(3, 7);
    for joiner in 10..14 {
        assert!(fork_by(&world, [&[0, 1]; 2]).halts(&world.chain));
        world.order(joiner, join(joiner)).unwrap();
        world.close(&[]);
    }
    assert_eq!(world.chain.size(), 7);
    assert!(!fork_by(&world, [&[0, 1]; 2]).halts(&world.chain));
}

/// Validator 1 lies, and key 0 has leaked. Validators 2 and 3 have each cast one lawful vote.
fn one_liar_and_one_leaver_halt_after(epochs: u32) -> bool {
    let mut world = World::new(4, 4);
    order_rotation(&mut world, 0);
    (0..=epochs).for_each(|_| world.close(&[]));
    assert_eq!(world.members(), [1, 2, 3, 4]);
    fork_by(&world, [&[0, 1, 2], &[0, 1, 3]]).halts(&world.chain)
}

#[test]
fn b656_one_liar_and_one_key_whose_deposit_has_thawed_halt_nobody() {
    assert_eq!([31, 39].map(one_liar_and_one_leaver_halt_after), [false; 2]);
}

#[test]
fn known_b656_one_liar_and_one_key_whose_deposit_is_still_frozen_halt_the_chain() {
    assert!(one_liar_and_one_leaver_halt_after(30), "B656 seems to be mended");
}

#[test]
fn b656_a_spent_fork_stays_spent_when_the_set_shrinks() {
    let mut world = with_three_new_keys();
    let fork = fork_by(&world, [&[0, 1, 2, 3, 4], &[0, 1, 2, 5, 6]]);
    assert!(!fork.halts(&world.chain));
    for heir in 0..2 {
        world.order(heir, SeatAction::Leave {}).unwrap();
        world.close(&[]);
    }
    assert_eq!((world.chain.size(), fork.halts(&world.chain)), (5, false));
}

#[test]
fn b814_a_fork_halts_for_as_long_as_its_culprits_sit_whoever_else_has_left() {
    let mut world = with_three_new_keys();
    (0..40).for_each(|_| world.close(&[]));
    assert!(fork_by(&world, [&[0, 1, 4, 5, 6], &[2, 3, 4, 5, 6]]).halts(&world.chain));
}

/// Validators 3 and 4 were on one side, and 5 and 6 on the other.
#[test]
fn known_b814_a_fork_that_stays_hidden_until_it_is_spent_halts_nobody() {
    let world = with_three_new_keys();
    let fork = fork_by(&world, [&[0, 1, 2, 3, 4], &[0, 1, 2, 5, 6]]);
    assert!(fork.proves_fork(&world.chain) && !fork.halts(&world.chain), "B814 seems to be mended");
}

#[test]
fn known_b665_under_version_6_longer_epochs_free_a_deposit_after_two() {
    let mut world = World::under(5, fixture::PARAMETERS.with_seats(EPOCH_SLOTS, DEPOSIT, 5));
    world.order(0, claim(0)).and(world.order(0, SeatAction::Leave {})).unwrap();
    world.close(&[]);
    let longer = fixture::PARAMETERS.with_seats(31 * EPOCH_SLOTS, DEPOSIT, 5);
    let approval = Approval::new(fixture::change(&world.chain, longer), Slot(EPOCH_SLOTS));
    world.block(1, Some(fixture::approved(&world.chain, approval, &[1, 2, 3, 4]))).unwrap();
    world.block(longer.epoch_slots, None).unwrap();
    assert_eq!((world.chain.epoch().number, world.chain.rules()), (3, Rules::V6));
    assert_eq!(world.order(0, SeatAction::Withdraw { amount: 1 }), Ok(()), "B665 seems to be mended");
}

#[test]
fn b665_a_deposit_stays_frozen_for_both_31_epochs_and_their_time() {
    for (epoch_slots, thawing_epoch) in [(31 * EPOCH_SLOTS, 32), (EPOCH_SLOTS / 2, 64)] {
        let (mut world, withdraw) = (World::new(5, 5), SeatAction::Withdraw { amount: 1 });
        world.order(0, claim(0)).and(world.order(0, SeatAction::Leave {})).unwrap();
        world.close(&[]);
        let to = Parameters { rules: Rules::V7, epoch_slots, ..*world.chain.parameters() };
        let approval = Approval::new(fixture::change(&world.chain, to), Slot(EPOCH_SLOTS));
        world.block(1, Some(fixture::approved(&world.chain, approval, &[1, 2, 3, 4]))).unwrap();
        while world.chain.epoch().number < thawing_epoch {
            let refusal = world.order(0, withdraw.clone());
            assert!(matches!(refusal, Err(SeatError::Frozen(_) | SeatError::FrozenUntilEpoch(32))));
            let slot = world.chain.epoch().slot() + 1;
            assert!(world.registry.suspect(&world.chain, slot, 0, ValidatorId(0)).is_ok());
            world.block(epoch_slots, None).unwrap();
        }
        assert_eq!((world.order(0, withdraw), world.exits()), (Ok(()), vec![]));
    }
}

#[test]
fn known_b669_a_stolen_key_sits_for_one_more_epoch_for_each_colluder_that_has_queued_first() {
    let mut world = newest(13, 13);
    (0..4).for_each(|founder| order_rotation(&mut world, founder));
    (0..3).for_each(|_| world.close(&[]));
    assert!(world.members().contains(&3), "this part of B669 seems to be mended");
}

fn newest(founders: u16, seats: u16) -> World {
    let parameters = fixture::PARAMETERS.with_seats(EPOCH_SLOTS, DEPOSIT, seats);
    World::under(founders, Parameters { rules: Rules::V7, ..parameters })
}

/// The strangers take the key, and the variant that the rotation would get next.
#[test]
fn b817_strangers_who_take_a_rotations_network_key_block_it_only_under_version_6() {
    let own = fixture::entry(10);
    for (mut world, expected) in [(World::new(4, 4), Err(SeatError::KeyTaken)), (newest(4, 4), Ok(Some(2)))] {
        for (stranger, key) in (11..13).zip(variants(own.network_key.0, &own.vote_key)) {
            let validator = ValidatorEntry { network_key: NetworkKey(key), ..fixture::entry(stranger) };
            world
                .order(stranger, SeatAction::Join { newcomer: Newcomer { validator, ..newcomer(stranger) } })
                .unwrap();
        }
        let seated = world.order(0, claim(0)).and(world.order(0, rotate(10))).map(|()| {
            world.close(&[]);
            world.chain.members().get(ValidatorId(4))?.variant_of(own.network_key)
        });
        assert_eq!(seated, expected);
    }
}

#[test]
fn b669_a_change_of_seat_moves_only_the_turns_of_the_place_that_it_fills_or_empties() {
    let turns = |world: &World| {
        let (places, members) = (Places::of(&world.chain), world.chain.members().numbers());
        let turns = Vec::from_iter((0..6_000).map(|lot: u32| places.draw(members, Hash::of("test", &lot)).0));
        let shares =
            members.iter().map(|it| turns.iter().filter(|&&holder| holder == it.0).count() * members.len());
        assert!(shares.clone().all(|share| share.abs_diff(6_000) < 700), "{:?}", Vec::from_iter(shares));
        turns
    };
    let mut world = newest(5, 7);
    (0..3).for_each(|founder| world.order(founder, claim(founder)).unwrap());
    for (owner, action, giver, taker) in [
        (0, rotate(20), Some(0), Some(5)),
        (1, SeatAction::Leave {}, Some(1), None),
        (2, rotate(21), Some(2), Some(6)),
        (22, join(22), None, Some(7)),
        (23, join(23), None, Some(8)),
        (24, join(24), None, Some(9)),
        (23, rotate(25), Some(8), Some(10)),
    ] {
        let before = turns(&world);
        world.order(owner, action).unwrap();
        world.close(&[]);
        let moved = Vec::from_iter(before.into_iter().zip(turns(&world)).filter(|(was, is)| was != is));
        let is_right = |&(was, is): &_| giver.is_none_or(|it| it == was) && taker.is_none_or(|it| it == is);
        assert!(!moved.is_empty() && moved.iter().all(is_right), "by owner {owner}");
    }
}

fn four_under_the_latest_rules() -> World {
    World::under(
        4,
        Parameters { rules: Rules::NEWEST, ..fixture::PARAMETERS.with_seats(EPOCH_SLOTS, DEPOSIT, 4) },
    )
}

#[test]
fn known_b2007_a_validator_spends_its_deposit_as_a_fee_and_still_sits() {
    let mut world = four_under_the_latest_rules();
    world.order(0, claim(0)).unwrap();
    let Account { balance: fee, nonce, .. } = world.escrow(0);
    let (chain, action) = (world.chain.id(), SeatAction::Leave {});
    let order = SeatOrder { chain, owner: owner(0), fee, nonce, last_valid_slot: Slot(9_999), action };
    let spent = world.request(Wallet::dev(0).sign_order(order));
    world.close(&[]);
    assert_eq!(
        (spent, world.escrow(0).balance, world.members()),
        (Ok(()), 0, vec![0, 1, 2, 3]),
        "B2007 seems to be mended"
    );
}

#[test]
fn known_b2204_among_four_a_stolen_key_keeps_its_seat_by_convicting_itself() {
    let rotating = |convicts_itself: bool| {
        let mut world = four_under_the_latest_rules();
        order_rotation(&mut world, 0);
        if convicts_itself {
            world.accuse(0, 0).unwrap();
        }
        (0..3).for_each(|_| world.close(&[]));
        world
    };
    assert!(!rotating(false).members().contains(&0));
    let mut world = rotating(true);
    assert_eq!(
        (world.members(), world.order(0, rotate(10))),
        (vec![0, 1, 2, 3], Err(SeatError::Convicted)),
        "B2204 seems to be mended"
    );
}

#[test]
fn known_b817_a_stranger_blocks_a_join_by_taking_its_name() {
    let mut world = newest(4, 5);
    let validator = ValidatorEntry { name: fixture::entry(10).name, ..fixture::entry(11) };
    let theft = world.order(11, SeatAction::Join { newcomer: Newcomer { validator, ..newcomer(11) } });
    assert_eq!(
        (theft, world.order(10, join(10))),
        (Ok(()), Err(SeatError::NameTaken)),
        "B817 seems to be mended"
    );
}

#[test]
fn known_b818_a_second_proposal_is_no_offence_if_it_closes_an_epoch_of_version_3() {
    let chain = Chain::new(fixture::genesis_with(4, Parameters::V3)).unwrap();
    let plain = fixture::header(&chain, None, 1);
    let closing = fixture::in_role(plain.clone(), Role::Closing { terms: chain.next_terms().hash() });
    let [first, second] = [plain, closing].map(|header| Box::new(fixture::proposal(&chain, header)));
    assert!([&first, &second].into_iter().all(|it| it.clone().verify(&chain).is_some()));
    assert!(Offence::Proposals { first, second }.verify(&chain).is_err(), "B818 seems to be mended");
}

#[test]
fn one_in_a_hundred_changes_at_a_handover() {
    let mut world = World::new(201, 300);
    for founder in 0..5 {
        world.order(founder, claim(founder)).and(world.order(founder, SeatAction::Leave {})).unwrap();
        world.order(300 + founder, join(300 + founder)).unwrap();
    }
    world.close(&[]);
    let terms = world.registry.terms.as_ref().unwrap();
    assert_eq!((terms.left.len(), terms.seated.len()), (3, 3));
    assert!(encode(&world.registry).len() < 3_000, "members with nothing to say take no room");
}

#[test]
fn orders_and_the_registry_keep_their_bytes() {
    let mut world = World::new(5, 5);
    let chain = Chain::new(world.chain.genesis().clone()).unwrap();
    let consent = |key, number| chain.consent(&fixture::key(key), owner(number)).unwrap();
    let agreed = |key, number| Newcomer { consent: consent(key, number), ..newcomer(key) };
    let orders = [
        (0, SeatAction::Claim { validator: ValidatorId(0), consent: consent(0, 0) }),
        (0, SeatAction::Rotate { newcomer: agreed(10, 0) }),
        (11, SeatAction::Join { newcomer: agreed(11, 11) }),
        (12, SeatAction::Join { newcomer: agreed(12, 12) }),
        (12, SeatAction::Leave {}),
        (13, SeatAction::Withdraw { amount: 7 }),
    ];
    let orders = orders.map(|(number, action)| {
        let request = world.signed(number, action).verify(&chain, &world.registry).unwrap();
        let SeatRequest::Order { order, .. } = &*request else { unreachable!() };
        world.request(SeatRequest::clone(&request)).unwrap();
        let bytes = hex::encode(encode(&Operation::Request(request.shared())));
        serde_json::json!({ "request": request, "id": order.id(), "transfer": order.transfer(), "bytes": bytes })
    });
    world.close(&[4]);
    let (registry, bytes) = (&*world.registry, hex::encode(encode(&world.registry)));
    let after = serde_json::json!({ "registry": registry, "bytes": bytes, "hash": registry.hash() });
    fixture::pin("vectors-seats.json", &serde_json::json!({ "orders": orders, "after_the_handover": after }));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// Terms that verifiers refuse would stop the chain for good.
    #[test]
    fn whatever_is_ordered_every_handover_verifies_and_leaves_a_quorum_that_was_heard(
        steps in prop::collection::vec((0..9u8, 0..8u16, 0..24u16), 80),
    ) {
        let mut world = World::new(5, 7);
        for (kind, number, key) in steps {
            let before = world.chain.clone();
            let renamed = ValidatorEntry { name: format!("validator {number}"), ..fixture::entry(key) };
            _ = match kind {
                0 => world.order(number, join(key)),
                1 => world.order(number, rotate(key)),
                2 => world.order(number, SeatAction::Rotate { newcomer: Newcomer { validator: renamed, ..newcomer(key) } }),
                3 => world.order(number, claim(number)),
                4 => world.order(number, SeatAction::Leave {}),
                5 => world.order(number, SeatAction::Withdraw { amount: key.into() }),
                6 => world.accuse(before.epoch().number / 2, key),
                _ => {
                    let silent = [number, key];
                    world.close(&silent);
                    let is_heard = |it: &ValidatorId| !before.members().contains(*it) || !silent.contains(&it.0);
                    let heard = world.chain.validators().filter(is_heard).count();
                    prop_assert!(world.chain.members() == before.members() || heard >= world.chain.quorum());
                    Ok(())
                }
            };
            prop_assert!((4..=7).contains(&world.chain.size()));
            let mut owners = Vec::from_iter(world.registry.seats.iter().filter_map(|it| it.owner));
            owners.sort();
            prop_assert!(owners.is_sorted_by(|a, b| a < b));
            prop_assert!(world.registry.seats.iter().all(|it| world.chain.members().contains(it.number)));
        }
    }
}
