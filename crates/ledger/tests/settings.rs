//! Orders, settings and wages in blocks: as a leader builds them, a voter checks them, and a store adds them up.

use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tessel_ledger::*;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::*;

const BALANCE: u64 = 10_000;
const RULES_9: Parameters = Parameters { rules: Rules::V9, ..fixture::PARAMETERS };
const ORDERS: Choice = Choice { takes_orders: true, requires_tags: false, spending_key: None };

struct World {
    chain: Chain,
    state: State,
    slot: Slot,
}

fn address(wallet: u32) -> Address {
    Wallet::dev(wallet).address()
}

fn naming(key: u32) -> Choice {
    Choice { spending_key: Some(address(key)), ..ORDERS }
}

impl World {
    /// Wallets 0 to 3 have accounts, and signatures are real.
    fn under(parameters: Parameters) -> Self {
        let account = |wallet| Account { address: address(wallet), balance: BALANCE, nonce: 0 };
        let state = State::new((0..4).map(account).collect(), 0).unwrap();
        let genesis = Genesis { state: state.summary(), ..fixture::genesis_with(1, parameters) };
        Self { chain: Chain::new(genesis).unwrap(), state, slot: Slot(1) }
    }

    /// Wallet 0 has made this choice, and paid this fee for it.
    fn choosing(choice: Choice, fee: u64) -> Self {
        let mut world = Self::under(RULES_9);
        assert_eq!(world.block(&[world.change(choice, 0, fee)]), [true]);
        world
    }

    /// Of 5, from wallet 0 to wallet 1.
    fn transfer(&self, serial: Serial) -> Transfer {
        let (chain, from, to, nonce) = (self.chain.id(), address(0), address(1), serial.nonce().unwrap());
        Transfer { chain, from, to, amount: 5, fee: 1, nonce, last_valid_slot: Slot(1_000), tag: None }
    }

    fn order(&self, key: u32, number: u64, fee: u64) -> SignedTransfer {
        Wallet::dev(key).sign_for(Transfer { fee, ..self.transfer(Serial::Order(number)) })
    }

    fn change(&self, choice: Choice, number: u64, fee: u64) -> SignedTransfer {
        Wallet::dev(0).sign(choice.transfer(self.chain.id(), address(0), number, fee, Slot(1_000)).unwrap())
    }

    fn draft(&self) -> Draft {
        Draft::new(&self.state, &self.chain, self.slot)
    }

    /// The next block, and which of these it holds.
    fn build(&self, wages: &[Transfer], transfers: &[SignedTransfer]) -> (Vec<u8>, Executed, Vec<bool>) {
        let mut draft = self.draft();
        let mut body = draft.pay(wages);
        let mut add =
            |signed: &SignedTransfer| draft.add(&signed.verify(&self.chain).unwrap(), &mut body, usize::MAX);
        let held = Vec::from_iter(transfers.iter().map(&mut add));
        let (built, checked) =
            (draft.finish(), self.draft().apply_paying(wages, &body, &self.chain).unwrap());
        assert_eq!(
            (built.state.summary(), built.transfers.list()),
            (checked.state.summary(), checked.transfers.list())
        );
        let take = |transfers: &[SignedTransfer]| {
            let mut taken = self.draft();
            let mut body = taken.pay(wages);
            taken.take(&[&self.batch(transfers)], &mut body, usize::MAX);
            let checked = self.draft().apply_paying(wages, &body, &self.chain).unwrap();
            assert_eq!(taken.finish().state.summary(), checked.state.summary());
            body
        };
        take(transfers);
        // A batch prefers the dearer of two rivals, so the one that has lost here stays out.
        let is_contested = |SignedTransfer { transfer: one, .. }: &SignedTransfer| {
            let mut all = transfers.iter().map(|it| it.transfer);
            all.any(|it| (it.from, it.nonce) == (one.from, one.nonce) && it.fee != one.fee)
        };
        let rest = transfers.iter().zip(&held).filter(|&(it, &is_held)| is_held || !is_contested(it));
        let same = take(&Vec::from_iter(rest.map(|(it, _)| *it)));
        // Only in a batch does a plain transfer wait for its predecessor.
        let may_wait = |(it, &is_held): (&SignedTransfer, &bool)| {
            !is_held && matches!(it.transfer.serial(), Serial::Plain(1..))
        };
        assert!(same == body || transfers.iter().zip(&held).any(may_wait), "a batch makes the same block");
        (body, built, held)
    }

    /// As a validator reads it from a lane. The last account is named by its address.
    fn batch(&self, transfers: &[SignedTransfer]) -> Batch {
        let numbered = self.state.summary().accounts - 1;
        let entries = Vec::from_iter(transfers.iter().map(|&it| Entry::new(it, &self.state, numbered)));
        let mut row = Vec::new();
        entries.iter().for_each(|entry| entry.write(&mut row));
        let read = Entry::read_row(&row, self.chain.id(), self.state.as_ref()).unwrap();
        assert_eq!(read, entries);
        Batch::check_all(vec![read], &self.chain).remove(0).unwrap()
    }

    fn block(&mut self, transfers: &[SignedTransfer]) -> Vec<bool> {
        let (_, built, held) = self.build(&[], transfers);
        (self.state, self.slot) = (built.state, self.slot + 1);
        held
    }

    /// Why a node refuses it, which no block then holds either.
    fn refusal(&self, signed: SignedTransfer) -> Option<Refusal> {
        let refusal = self.state.check_settings(&self.chain, &signed).err();
        assert_eq!(self.build(&[], &[signed]).2, [refusal.is_none()], "{refusal:?}");
        refusal
    }

    fn fault(&self, body: &[u8]) -> Option<InvalidBlock> {
        self.draft().apply(body, &self.chain).err()
    }

    fn settings(&self) -> Settings {
        self.state.records().settings(0).unwrap()
    }
}

#[test]
fn orders_are_paid_in_any_order_once_each_and_leave_the_nonce_alone() {
    let mut world = World::choosing(ORDERS, 200);
    let far = Serial::LAST_ORDER;
    let orders = [9, far, 2, 9].map(|number| world.order(0, number, 1));
    let (dear, plain) =
        (Transfer { amount: BALANCE, ..world.order(0, 1, 1).transfer }, world.transfer(Serial::Plain(0)));
    let [dear, plain] = [dear, plain].map(|it| Wallet::dev(0).sign(it));
    assert_eq!(
        world.block(&[&[dear][..], &orders, &[plain]].concat()),
        [false, true, true, true, false, true]
    );
    assert_eq!(world.state.get(0), Some(Account { address: address(0), balance: BALANCE - 224, nonce: 1 }));
    assert_eq!((world.settings().orders, world.settings().pieces, world.settings().fees), (3, 2, 203));
    assert_eq!(world.refusal(dear), Some(Refusal::InsufficientFunds));

    let cancel = Wallet::dev(0).sign(Transfer { to: address(0), amount: 0, ..dear.transfer });
    assert_eq!(world.block(&[cancel, world.change(Choice::default(), 1, 1)]), [true; 2]);
    assert_eq!(world.refusal(world.order(0, 3, 1)), Some(Refusal::NoOrders));
    assert_eq!(world.refusal(dear), Some(Refusal::NonceUsed));
    assert_eq!(world.block(&[world.change(ORDERS, 2, 1)]), [true]);
    for number in [1, 2, 9, far] {
        assert_eq!(world.refusal(world.order(0, number, 7)), Some(Refusal::NonceUsed));
    }
    assert_eq!(world.refusal(world.order(0, 3, 1)), None);
}

#[test]
fn a_batch_knows_which_of_its_orders_and_changes_may_yet_run() {
    let mut world = World::choosing(naming(2), 200);
    let plain = |nonce| Wallet::dev(2).sign_for(world.transfer(Serial::Plain(nonce)));
    let (stale, ahead) = (world.change(ORDERS, 0, 1), world.change(ORDERS, 5, 1));
    let orders = [(2, 7), (0, 7), (3, 8)].map(|(key, number)| world.order(key, number, 1));
    let batch = world.batch(&[&[plain(1), stale, ahead][..], &orders, &[plain(0)]].concat());
    let (mut draft, mut body) = (world.draft(), Vec::new());
    assert_eq!(draft.take(&[&batch], &mut body, usize::MAX), [Taken { is_used: true, left: 2 }]);
    let executed = world.draft().apply(&body, &world.chain).unwrap();
    let serials = Vec::from_iter(executed.transfers.list().iter().map(Transfer::serial));
    assert_eq!(serials, [Serial::Order(7), Serial::Plain(0), Serial::Plain(1)]);

    world.state = executed.state;
    let mut places = Vec::from_iter(0..7);
    batch.keep_unspent(&mut places, &world.state, Slot(1));
    assert_eq!(places, [2, 5]);
}

#[test]
fn an_entry_is_checked_under_the_key_that_it_names_and_a_malformed_one_never_runs() {
    let world = World::choosing(naming(2), 200);
    let check =
        |signed| Batch::check_all(vec![vec![Entry::new(signed, &world.state, 4)]], &world.chain).remove(0);
    let order = world.order(2, 1, 1);
    assert!(check(SignedTransfer { signer: None, ..order }).is_none());
    assert!(check(SignedTransfer { signer: Some(address(3)), ..order }).is_none());

    let change = world.change(naming(3), 1, 1).transfer;
    let own_key = SignedTransfer { signer: Some(address(0)), ..world.order(0, 1, 1) };
    let paying = Wallet::dev(0).sign(Transfer { amount: 1, ..change });
    for signed in [Wallet::dev(2).sign_for(change), own_key, paying] {
        let mut body = Vec::new();
        world.draft().take(&[&check(signed).unwrap()], &mut body, usize::MAX);
        assert!(body.is_empty(), "{signed:?}");
    }

    let mut row = Vec::new();
    Entry::new(order, &world.state, 4).write(&mut row);
    assert_eq!(row.len(), 64 + 9);
    let read = |row: &[u8]| Entry::read_row(row, world.chain.id(), world.state.as_ref());
    for flag in [8, 64, 128] {
        assert_eq!(read(&[&[row[0] | flag], &row[1..]].concat()), Err(Unreadable::Malformed));
    }
    row[8] = 4;
    assert_eq!(read(&row), Err(Unreadable::Unnumbered(4)));
}

#[test]
fn every_record_is_paid_for_and_no_fee_buys_two_things() {
    let fresh = World::under(RULES_9);
    assert_eq!(fresh.refusal(fresh.order(0, 1, 100)), Some(Refusal::NoOrders));
    assert_eq!(fresh.refusal(fresh.change(ORDERS, 0, 30)), Some(Refusal::RecordFeeMissing { needed: 31 }));
    assert_eq!(fresh.refusal(fresh.change(naming(7), 0, 40)), Some(Refusal::RecordFeeMissing { needed: 41 }));

    let mut world = World::choosing(ORDERS, 59);
    assert_eq!(world.refusal(world.order(0, 0, 30)), Some(Refusal::RecordFeeMissing { needed: 31 }));
    let opening = |fee| Wallet::dev(0).sign(Transfer { to: address(8), ..world.order(0, 0, fee).transfer });
    assert_eq!(world.refusal(opening(40)), Some(Refusal::RecordFeeMissing { needed: 41 }));
    assert_eq!(world.block(&[opening(41)]), [true]);
    assert_eq!(world.settings().fees, 59);

    // Settings and two pieces take 90, so one more order of 1 is needed after the first 30.
    assert_eq!(world.block(&Vec::from_iter((1..=30).map(|it| world.order(0, it, 1)))), [true; 30]);
    assert_eq!(world.block(&[256, 31, 256, 512].map(|it| world.order(0, it, 1))), [false, true, true, false]);

    let free = World::under(Parameters { fees: Fees { least: 0, opening: 0 }, ..RULES_9 });
    assert_eq!(free.build(&[], &[free.change(ORDERS, 0, 0), free.order(0, 77, 0)]).2, [true; 2]);
}

#[test]
fn a_replaced_key_spends_nothing_from_that_place_in_the_block_on() {
    let mut world = World::choosing(naming(2), 200);
    let plain = |key, nonce| Wallet::dev(key).sign_for(world.transfer(Serial::Plain(nonce)));
    assert_eq!(world.refusal(plain(3, 0)), Some(Refusal::NotSpendingKey));
    let before = [plain(2, 0), world.order(2, 1, 1), world.order(3, 2, 1), world.change(naming(3), 1, 1)];
    let after = [plain(2, 1), world.order(2, 2, 1), world.order(3, 2, 1), plain(0, 1), plain(3, 2)];
    assert_eq!(
        world.block(&[&before[..], &after].concat()),
        [true, true, false, true, false, false, true, true, true]
    );
    assert_eq!(world.refusal(world.order(2, 3, 1)), Some(Refusal::NotSpendingKey));
    assert_eq!(world.refusal(world.change(naming(2), 1, 1)), Some(Refusal::NonceUsed));
    assert_eq!(world.refusal(world.change(naming(2), 3, 1)), Some(Refusal::Stalled));
}

#[test]
fn b1420_a_pool_holds_the_signing_of_a_transfer_that_can_still_be_paid() {
    let world = World::choosing(naming(2), 200);
    let mut pool = Pool::new(&world.chain, 100, world.state.clone(), Slot(0));
    let [own, stranger, old, new] = [0, 1, 2, 3].map(|key| world.order(key, 7, 1));
    let chain = world.chain.clone();
    let offer = |pool: &mut Pool, signed: SignedTransfer| {
        let answer = pool.admit(signed.verify(&chain).unwrap(), Time(0));
        (answer, Vec::from_iter(pool.release(Time(0)).into_iter().map(|it| it.signed)))
    };
    let refused = (Err(Refusal::NotSpendingKey), Vec::new());
    assert_eq!(offer(&mut pool, old), (Ok(()), vec![old]));
    assert_eq!(offer(&mut pool, stranger), refused);

    let (_, block, _) = world.build(&[], &[world.change(naming(3), 1, 1)]);
    assert_eq!(pool.settle(Slot(1), &block), [(old.transfer.id(), Refusal::NotSpendingKey)]);
    assert_eq!(offer(&mut pool, new), (Ok(()), vec![new]));
    assert_eq!(offer(&mut pool, old), refused);
    assert_eq!(offer(&mut pool, own), (Ok(()), vec![own]));
    assert_eq!(offer(&mut pool, new), (Ok(()), Vec::new()));
}

#[test]
fn no_leader_can_put_a_replaced_keys_transfer_into_a_block() {
    let mut world = World::choosing(naming(2), 200);
    let stolen = [world.order(2, 1, 1), Wallet::dev(2).sign_for(world.transfer(Serial::Plain(0)))];
    let bodies = stolen.map(|it| world.build(&[], &[it]).0);
    let (replacement, _, _) = world.build(&[], &[world.change(naming(3), 1, 1)]);
    let (removal, _, _) = world.build(&[], &[world.change(ORDERS, 1, 1)]);
    for body in &bodies {
        assert_eq!(world.fault(&[&body[..], &replacement].concat()), None);
        assert_eq!(world.fault(&[&replacement[..], body].concat()), Some(InvalidBlock::BadSignature));
        assert_eq!(world.fault(&[&removal[..], body].concat()), Some(Refusal::NotSpendingKey.into()));
    }
    assert_eq!(world.fault(&bodies[1][2..]), Some(InvalidBlock::BadSignature), "passed off as the own key's");
    assert_eq!(world.fault(&bodies[0].repeat(2)), Some(Refusal::NonceUsed.into()));

    // A change that the spending key has signed has no spelling of its own.
    let mut usurping = world.build(&[], &[world.change(naming(2), 1, 1)]).0;
    let signature = Wallet::dev(2).sign(world.change(naming(2), 1, 1).transfer).signature;
    usurping.splice(usurping.len() - 64.., signature.0);
    assert_eq!(world.fault(&usurping), Some(InvalidBlock::BadSignature));
    assert_eq!(world.block(&stolen), [true; 2]);
}

#[test]
fn a_thief_leaves_enough_to_name_a_new_key() {
    let mut world = World::choosing(naming(2), 200);
    let draining = |key, left: u64| {
        Wallet::dev(key)
            .sign_for(Transfer { amount: BALANCE - 201 - left, ..world.transfer(Serial::Plain(0)) })
    };
    assert_eq!(world.refusal(draining(2, 10)), Some(Refusal::Reserve { least: 11 }));
    assert_eq!(world.refusal(draining(0, 0)), None);
    assert_eq!(world.block(&[draining(2, 11), world.change(naming(9), 1, 11)]), [true; 2]);
    assert_eq!(world.settings().policy.spending_key, Some(address(9)));
}

#[test]
fn nodes_demand_a_tag_at_once_and_blocks_after_three_slots() {
    let requiring = Choice { requires_tags: true, ..Choice::default() };
    let mut world = World::choosing(requiring, 31);
    let deposit = |world: &World, from, tag| {
        let plain = world.transfer(Serial::Plain(0));
        Wallet::dev(from).sign(Transfer { from: address(from), to: address(0), tag, ..plain })
    };
    assert_eq!(world.state.check_settings(&world.chain, &deposit(&world, 1, None)), Err(Refusal::TagMissing));
    assert_eq!(world.block(&[world.change(requiring, 1, 1)]), [true]);
    let (last_untagged, _, held) = world.build(&[], &[deposit(&world, 1, None)]);
    assert_eq!((world.slot, held), (Slot(3), vec![true]));

    world.slot = Slot(4);
    assert_eq!(world.fault(&last_untagged), Some(Refusal::TagMissing.into()));
    assert_eq!(world.refusal(deposit(&world, 1, None)), Some(Refusal::TagMissing));
    assert_eq!(
        [deposit(&world, 1, Some(0)), deposit(&world, 0, None)].map(|it| world.refusal(it)),
        [None; 2]
    );
    let wage = Transfer::wage(world.chain.id(), address(0), 3, 0).unwrap();
    assert_eq!(world.build(&[wage], &[]).1.transfers.list(), [wage]);
    assert_eq!(world.block(&[world.change(Choice::default(), 2, 1), deposit(&world, 1, None)]), [true; 2]);
}

#[test]
fn a_change_has_one_spelling() {
    let world = World::choosing(naming(2), 200);
    let (body, ..) = world.build(&[], &[world.change(Choice { requires_tags: true, ..naming(3) }, 1, 1)]);
    for at in 0..body.len() - 64 {
        let mut altered = body.clone();
        altered[at] ^= 1;
        assert!(world.fault(&altered).is_some(), "byte {at}");
    }
}

#[test]
fn a_block_holds_exactly_its_wages_and_they_come_out_of_what_was_burned() {
    let world = World::choosing(ORDERS, 100);
    let wage = |to, amount, number| Transfer::wage(world.chain.id(), address(to), amount, number).unwrap();
    let due = [wage(1, 20, 0), wage(9, 20, 1), wage(9, 20, 2)];
    let (body, paid, _) = world.build(&due, &[]);
    assert_eq!((paid.state.summary().burned, paid.state.get(4).unwrap().balance), (40, 40));
    assert_eq!(world.fault(&body), Some(InvalidBlock::Wages), "none is due");
    let others = [
        &due[..2],
        &[due[1], due[0], due[2]],
        &[due[0], due[1], due[2], due[2]],
        &[wage(2, 20, 0), due[1], due[2]],
    ];
    for other in others {
        let fault = world.draft().apply_paying(&due, &world.build(other, &[]).0, &world.chain).err();
        assert_eq!(fault, Some(InvalidBlock::Wages));
    }
    assert!(world.draft().pay(&[wage(1, 101, 0)]).is_empty());
}

#[test]
fn earlier_rules_run_none_of_it() {
    let (new, old) = (World::under(RULES_9), World::under(Parameters { rules: Rules(8), ..RULES_9 }));
    let by_key = Wallet::dev(2).sign_for(old.transfer(Serial::Plain(0)));
    for signed in [old.change(ORDERS, 0, 100), old.order(0, 1, 100), by_key] {
        assert_eq!(old.refusal(signed), Some(Refusal::OldRules));
    }
    assert_eq!(old.fault(&new.build(&[], &[new.change(ORDERS, 0, 100)]).0), Some(Refusal::OldRules.into()));
}

#[test]
fn a_plain_transfer_keeps_its_bytes_and_its_leaves() {
    let (new, old) = (World::under(RULES_9), World::under(fixture::PARAMETERS));
    let [new, old] =
        [new, old].map(|it| it.build(&[], &[Wallet::dev(0).sign(it.transfer(Serial::Plain(0)))]));
    assert_eq!((&new.0[..new.0.len() - 64], new.1.state.summary()), (&old.0[..6], old.1.state.summary()));
}

const WALLETS: u32 = 300;

/// Mostly among a few wallets, in both chunks of the state, so that they meet each other's settings.
fn wallet() -> impl Strategy<Value = u32> {
    prop_oneof![4 => prop::sample::select(vec![0, 1, 7, 8, 63, 64, 255, 256, 299]), 1 => 0..WALLETS + 20]
}

/// What kind of transfer, between whom, and a number that decides the rest.
fn deeds() -> impl Strategy<Value = Vec<Vec<(u8, u32, u32, u64)>>> {
    prop::collection::vec(prop::collection::vec((0..10u8, wallet(), wallet(), any::<u64>()), 0..60), 1..8)
}

fn cheap_address(wallet: u32) -> Address {
    Address(Hash::of("wallet", &wallet).0)
}

impl World {
    /// On a chain that believes signatures, and on which a transfer can be free and so change nothing but a record.
    fn crowd() -> Self {
        let account = |wallet| Account { address: cheap_address(wallet), balance: BALANCE, nonce: 0 };
        let state = State::new((0..WALLETS).map(account).collect(), 50).unwrap();
        let genesis = fixture::genesis_with(1, Parameters { fees: Fees { least: 0, opening: 1 }, ..RULES_9 });
        Self { chain: Chain::with_scheme(genesis, Box::new(Credulous)).unwrap(), state, slot: Slot(1) }
    }

    fn deed(&self, (kind, from, to, dice): (u8, u32, u32, u64)) -> SignedTransfer {
        let (from, to) = (cheap_address(from), cheap_address(to));
        let sender = self.state.find(&from);
        let settings = sender.and_then(|(number, _)| self.state.records().settings(number));
        let (serial, amount, tag) = match kind {
            0..2 => (Serial::Plain(sender.map_or(0, |(_, it)| it.nonce) + dice % 2), 3, None),
            2..4 => (
                Serial::Settings(settings.map_or(0, |it| it.changes) + dice % 2),
                0,
                Some([0, 1, 1, 3][dice as usize / 2 % 4]),
            ),
            4 => (Serial::Order(dice >> 1), 0, Some(dice)),
            _ => (Serial::Order(250 + dice % 12), dice / 16 % 2, None),
        };
        let key = settings
            .and_then(|it| it.policy.spending_key)
            .filter(|_| !(2..4).contains(&kind) && dice % 3 == 0);
        let (nonce, fee) = (serial.nonce().unwrap(), dice / 32 % 3 * 4);
        let transfer =
            Transfer { chain: self.chain.id(), from, to, amount, fee, nonce, last_valid_slot: Slot(99), tag };
        SignedTransfer { transfer, signature: WalletSignature([1; 64]), signer: key }
    }
}

/// The state's root and paths are the protocol's, and a peer can fetch it in parts that it checks alone.
fn assert_is_served(state: &State) {
    let summary = state.summary();
    let leaf =
        |(number, account): (u32, Account)| account.leaf_with(state.records().settings(number).as_ref());
    let flat = merkle::Tree::new((0..).zip(state.accounts()).map(leaf).collect());
    assert_eq!(flat.root(), summary.root);
    assert!([0, 2, 9, 256].iter().all(|&number| state.path(number) == flat.path(number)));

    let chunks = Vec::from_iter((0..).map_while(|index| state.chunk(index)));
    let pages = Vec::from_iter(chunks.iter().flat_map(Chunk::pages));
    let mut pieces = Vec::new();
    for page in &pages {
        assert!(borsh::from_slice::<Page>(&encode(page)).unwrap().verify(&summary));
        assert!(
            page.settings.is_empty()
                || !Page { settings: page.settings[1..].to_vec(), ..page.clone() }.verify(&summary)
        );
        assert!(
            page.settings.is_empty()
                || !Page { settings: page.settings.repeat(2), ..page.clone() }.verify(&summary)
        );
        for (number, settings) in page.numbered_settings() {
            let used = &state.records().get(number).unwrap().used;
            pieces.extend((0..Run::count(settings)).flat_map(|index| used.run(index).unwrap().pieces));
        }
    }
    let balances: Balances = borsh::from_slice(&encode(&Balances::from(chunks[0].clone()))).unwrap();
    assert_eq!(balances.with_addresses_of(state).as_ref(), Some(&chunks[0]));
    let records = Records::of_pages(&pages, &Records::default(), &pieces).unwrap();
    assert!(pieces.is_empty() || Records::of_pages(&pages, &Records::default(), &pieces[1..]).is_none());
    assert_eq!(State::from_chunks(&summary, pages, records).unwrap().summary(), summary);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(420), ..Default::default() })]

    #[test]
    fn whatever_blocks_hold_is_paid_once_read_back_added_up_and_taken_back(deeds in deeds()) {
        let mut world = World::crowd();
        let (mut blocks, mut paid) = (Vec::new(), BTreeSet::new());
        for deeds in deeds {
            let wage = Transfer::wage(world.chain.id(), cheap_address(WALLETS + world.slot.0 / 2), 2, world.slot.0.into());
            let transfers = Vec::from_iter(deeds.into_iter().map(|deed| world.deed(deed)));
            let (body, Executed { state, transfers }, _) = world.build(wage.as_slice(), &transfers);
            prop_assert!(transfers.list().iter().all(|it| paid.insert((it.from, it.nonce))));
            let supply = state.accounts().map(|it| it.balance).sum::<u64>() + state.summary().burned;
            prop_assert_eq!(supply, u64::from(WALLETS) * BALANCE + 50);

            let (nonces, chain) = (transfers.nonces(), world.chain.id());
            let expanded = Transfers::expand(&body, &nonces, world.slot, chain, &state).unwrap();
            prop_assert_eq!(expanded.list(), transfers.list());
            let guide = Guide::of(&body, &transfers);
            let proved = guide.prove(&[0], &body[guide.part_with(0).unwrap()], (chain, world.slot), state.as_ref());
            prop_assert_eq!(proved, Some(vec![(transfers.list()[0], transfers.path(0))]));
            let record = [&body[..], &nonces, &[9; 3]].concat();
            prop_assert_eq!(record_length(&record, body.len()), Some(record.len() - 3));
            prop_assert_eq!(body_lengths(&record, state.summary().accounts).nth(transfers.len()), Some(body.len()));
            blocks.push((std::mem::replace(&mut world.state, state), world.slot, body));
            world.slot = world.slot + 1;
        }
        assert_is_served(&world.state);
        for first in 0..blocks.len() {
            let (start, since) = (&blocks[first].0, &blocks[first..]);
            let mut replay = Replay::after(&start.summary(), start.records().clone());
            since.iter().for_each(|(_, slot, body)| replay.push(*slot, body).unwrap());
            prop_assert_eq!(replay.finish(start).summary(), world.state.summary());

            for mut order in [Box::new(since.iter()) as Box<dyn Iterator<Item = _>>, Box::new(since.iter().rev())] {
                let mut accounts = Vec::from_iter(world.state.accounts().take(start.summary().accounts as usize));
                let mut records = world.state.records().clone();
                order.try_for_each(|(_, slot, body)| take_back(&mut accounts, &mut records, *slot, body)).unwrap();
                let earlier = State::load_with(accounts.into_iter(), records, start.summary().burned).unwrap();
                prop_assert_eq!(earlier.summary(), start.summary());
            }

            let StateSummary { root, accounts, .. } = start.summary();
            let ([mut by_bodies, mut by_sums], mut sums) = ([0; 2].map(|_| Ranges::of(&world.state, &[0], accounts)), Sums::default());
            since.iter().try_for_each(|(_, slot, body)| by_bodies.take_back(*slot, body).and(sums.add(*slot, body))).unwrap();
            by_sums.take_back_sums(0, &sums.by_range(world.state.summary().accounts)[0]).unwrap();
            let by_steps = since.iter().rev().fold(world.state.clone(), |state, (_, slot, body)| state.before(*slot, body).unwrap());
            for earlier in [world.state.with_ranges(&by_bodies), world.state.with_ranges(&by_sums), by_steps] {
                prop_assert_eq!(earlier.crown(accounts), [root]);
                let proved = earlier.prove_under(&merkle::Tree::new(vec![root]), accounts, 7);
                prop_assert_eq!(proved, start.get(7).map(|account| (account, start.path(7))));
            }
        }
    }
}

#[test]
fn a_chunk_with_too_many_settings_for_a_message_goes_by_pages_and_each_of_those_fits() {
    let world = World::crowd();
    let changes = Vec::from_iter((0..256).map(|wallet| world.deed((2, wallet, 299, 32 + 6))));
    let (_, Executed { state, .. }, held) = world.build(&[], &changes);
    assert_eq!(held, [true; 256]);
    let chunk = state.chunk(0).unwrap();
    let longest = chunk
        .pages()
        .into_iter()
        .map(|page| encode(&Page { path: vec![Hash::ZERO; 28], ..page }).len())
        .max();
    assert!(longest < Some(3_500), "{longest:?}");
    assert_eq!(Balances::from(chunk), Balances::default());
}

#[test]
fn a_record_of_no_account_makes_no_state() {
    let world = World::choosing(ORDERS, 100);
    let records = [(4, world.state.records().get(0).unwrap().clone())].into_iter().collect();
    assert_eq!(State::load_with(world.state.accounts(), records, 0).err(), Some(StateError::WrongChunks));
}
