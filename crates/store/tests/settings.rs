//! Accounts' settings and orders outlive restarts, are served from snapshots, and are proved as of any block.

mod common;

use std::sync::{Arc, LazyLock};

use common::{Block, World, bytes_in, files_in, flip};
use tessel_ledger::{Chunk, Draft, RANGE_ACCOUNTS, State};
use tessel_protocol::*;
use tessel_store::{MemoryFs, Store};

/// In the first and the last chunk.
const PAYERS: [u32; 2] = [3, 590];

static CHAIN: LazyLock<(World, Vec<Block>)> = LazyLock::new(|| chain(600, PAYERS));

/// Four plain blocks, as an earlier release leaves them, and then orders, changes and wages among plain transfers.
/// The second payer is idle from height 9 to 16.
fn chain(wallets: u32, payers: [u32; 2]) -> (World, Vec<Block>) {
    let world = World::under(1, wallets, Parameters { rules: Rules::V9, ..fixture::PARAMETERS });
    let mut blocks = Vec::from_iter(world.blocks(20).take(4));
    for height in 5..=22 {
        let state = &blocks[blocks.len() - 1].state;
        let mut draft = Draft::new(state, &world.chain, Slot(2 * height));
        let mut body =
            draft.pay(Transfer::wage(world.chain.id(), address(&world, 1), 1, height.into()).as_slice());
        for payer in payers.into_iter().filter(|&it| it == payers[0] || !(9..=16).contains(&height)) {
            for transfer in transfers_of(&world, state, payer, height) {
                let signed = Verified::from_own_disk(SignedTransfer::new(transfer, WalletSignature([1; 64])));
                assert!(draft.add(&signed, &mut body, usize::MAX));
            }
        }
        blocks.push(world.sealed(blocks.last(), 2 * height, body.into(), draft));
    }
    (world, blocks)
}

fn address(world: &World, number: u32) -> Address {
    world.genesis.get(number).unwrap().address
}

fn transfers_of(world: &World, state: &State, payer: u32, height: u32) -> Vec<Transfer> {
    let (chain, from, last_valid_slot) = (world.chain.id(), address(world, payer), Slot(999));
    let spending_key = Some(address(world, 100 + height));
    let choice = Choice { takes_orders: true, requires_tags: height.is_multiple_of(3), spending_key };
    let number = state.records().settings(payer).map_or(0, |it| it.changes);
    let change = choice.transfer(chain, from, number, 31, last_valid_slot).unwrap();
    let orders =
        (0..100).map(|it| u64::from(height) * 100 + it).chain([u64::from(height) << 40]).map(Serial::Order);
    let pay = |serial: Serial| Transfer {
        to: address(world, 300),
        amount: 2,
        nonce: serial.nonce().unwrap(),
        ..change
    };
    [change]
        .into_iter()
        .chain(orders.chain([Serial::Plain(state.get(payer).unwrap().nonce)]).map(pay))
        .collect()
}

fn open(disk: &Arc<MemoryFs>) -> Store {
    let store = Store::small(disk.clone(), CHAIN.0.chain.id()).unwrap();
    store.keep_statements(&CHAIN.0.chain, 500).unwrap();
    store
}

fn state_at(height: Height) -> &'static State {
    &CHAIN.1[height.0 as usize - 1].state
}

fn grown(keep: u32) -> Arc<MemoryFs> {
    let ((world, blocks), disk) = (&*CHAIN, Arc::default());
    for block in blocks {
        let store = open(&disk);
        world.audit(&store, blocks).unwrap();
        world.commit(&store, block, keep).unwrap();
        store.tend_statements(block.header.height, block.state.clone()).unwrap();
        for height in store.snapshot_heights().unwrap() {
            let state = state_at(height);
            for index in 0..Chunk::count(&state.summary()) {
                assert_eq!(store.snapshot_chunk(height, index).unwrap(), state.chunk(index));
            }
            for account in [PAYERS[0], 4, PAYERS[1], u32::MAX] {
                let served = store.snapshot_orders(height, account).unwrap().map(|used| used.root());
                assert_eq!(served, state.records().settings(account).map(|it| it.used));
            }
        }
    }
    disk
}

#[test]
fn every_restart_finds_the_settings_and_a_pruned_order_is_still_used() {
    let store = open(&grown(6));
    let state = CHAIN.0.load(&store).unwrap();
    assert!(store.history_start().unwrap() > Height(5));
    let used = &state.records().get(PAYERS[0]).unwrap().used;
    assert_eq!([499, 500, 5 << 40].map(|number| used.contains(number)), [false, true, true]);
}

#[test]
fn settings_and_receipts_are_proved_as_of_any_block() {
    let ((world, blocks), disk) = (&*CHAIN, grown(u32::MAX));
    assert!(files_in(&disk, "store/statements/spans").len() > 2);
    assert!(!files_in(&disk, "store/statements/balances").is_empty());
    let (store, addresses) = (open(&disk), PAYERS.map(|it| address(world, it)));
    let tip = world.load(&store).unwrap();
    for Block { header, state, transfers, .. } in blocks {
        let proved =
            PAYERS.map(|it| ((state.get(it).unwrap(), state.records().settings(it)), it, state.path(it)));
        assert_eq!(
            store.accounts_at(&addresses, header.height, (Height(22), &tip)).unwrap(),
            Some(proved.into())
        );
        assert_eq!(
            store.state_at(&world.chain, header.height, &tip).unwrap().unwrap().summary(),
            state.summary()
        );
        let earner = [address(world, 1)];
        let named = store.transfers_naming(&earner, header.height, &tip, |_| {}).unwrap().unwrap();
        assert!(header.height < Height(5) || named == [(transfers.list()[0], 0, transfers.path(0))]);
    }
    let repeat = Transfer { fee: 77, amount: 9, ..blocks[6].transfers.list()[50] };
    assert_eq!(store.locate_nonce(repeat.from, repeat.nonce).unwrap(), [Height(7)]);
}

#[test]
fn so_they_are_in_a_state_of_several_ranges_whose_spans_are_made_late() {
    let payers = [PAYERS[0], RANGE_ACCOUNTS + 5];
    let (world, blocks) = chain(RANGE_ACCOUNTS + 9, payers);
    let store = Store::small(Arc::new(MemoryFs::default()), world.chain.id()).unwrap();
    store.keep_statements(&world.chain, 500).unwrap();
    world.load(&store).unwrap();
    blocks.iter().try_for_each(|block| world.commit(&store, block, u32::MAX)).unwrap();
    let tip = (Height(22), &blocks[21].state);
    store.tend_statements(tip.0, tip.1.clone()).unwrap();
    for (Block { header, state, .. }, payer) in blocks.iter().flat_map(|block| payers.map(|it| (block, it))) {
        let proved = ((state.get(payer).unwrap(), state.records().settings(payer)), payer, state.path(payer));
        assert_eq!(
            store.accounts_at(&[address(&world, payer)], header.height, tip).unwrap(),
            Some(vec![proved])
        );
    }
}

#[test]
fn a_damaged_row_of_records_costs_time_and_no_order() {
    let sound = grown(u32::MAX);
    let (newest, size) = files_in(&sound, "store/snapshots").into_iter().max().unwrap();
    assert!(bytes_in(&sound, "store/snapshots") > size);
    for byte in (0..size as usize).step_by(size as usize / 25) {
        let disk = Arc::new(MemoryFs::clone(&sound));
        flip(&disk, &newest, 8 * byte);
        assert_eq!(CHAIN.0.load(&open(&disk)).unwrap().summary(), state_at(Height(22)).summary());
    }
}

#[test]
fn b2060_a_snapshot_is_kept_for_as_long_as_its_orders_take_to_fetch() {
    let kept = |accounts: u32, records, pieces| {
        tessel_store::snapshots_kept(accounts / Chunk::ACCOUNTS, records, pieces)
    };
    assert_eq!(kept(400_000, 400_000, 400_000), 2);
    assert_eq!(
        [kept(20_000_000, 0, 0), kept(20_000_000, 20_000_000, 20_000_000), kept(9, 9, 60_000_000)],
        [2, 3, 3]
    );
}

#[test]
fn b2060_an_account_with_many_pieces_is_served_without_being_read_again() {
    let (world, disk) = (&CHAIN.0, Arc::<MemoryFs>::default());
    let (mut draft, mut body) = (Draft::new(&world.genesis, &world.chain, Slot(2)), Vec::new());
    let change = transfers_of(world, &world.genesis, PAYERS[0], 1)[0];
    let orders = (0..2_000).map(|it| Transfer { nonce: Serial::Order(it << 20).nonce().unwrap(), ..change });
    for transfer in [change].into_iter().chain(orders) {
        let signed = Verified::from_own_disk(SignedTransfer::new(transfer, WalletSignature([1; 64])));
        assert!(draft.add(&signed, &mut body, usize::MAX));
    }
    let (block, store) = (world.sealed(None, 2, body.into(), draft), open(&disk));
    world.commit(&store, &block, 9).unwrap();
    store.save_snapshot(Height(1), block.state.clone()).unwrap();
    let is_served_from_memory = |store: &Store| {
        disk.set_hook(|_, _| Err(std::io::Error::other("it goes to the disk")));
        let used = store.snapshot_orders(Height(1), PAYERS[0]);
        disk.set_hook(|_, _| Ok(()));
        used.is_ok_and(|used| used.unwrap().count_pieces() == 2_000)
    };
    assert!(is_served_from_memory(&store));
    drop(store);
    let store = open(&disk);
    world.load(&store).unwrap();
    assert!(is_served_from_memory(&store));
}

/// The first payer adds scattered numbers in each of its first 30 blocks. The second's have gaps, which are then filled and
/// opened again, so that its set is large, small and large. All later blocks are plain.
fn with_scattered_numbers() -> (&'static World, Vec<Block>) {
    let (world, mut blocks) = (&CHAIN.0, Vec::<Block>::new());
    for height in 1..=60u32 {
        let state = blocks.last().map_or(&world.genesis, |it| &it.state);
        let (mut draft, mut body) = (Draft::new(state, &world.chain, Slot(2 * height)), Vec::new());
        let at = u64::from(height);
        let scattered = (100 * at..100 * at + 100).map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1);
        let gapped: Vec<u64> = match height {
            5..=8 => (0..1_280).map(|it| 1_280 * (at - 5) + it).filter(|it| it % 256 > 0).collect(),
            13 | 14 => (0..10).map(|it| 256 * (10 * (at - 13) + it)).collect(),
            2 | 16..=25 => (0..3).map(|it| (3 * at + it) << 20).collect(),
            _ => Vec::new(),
        };
        for (payer, numbers) in PAYERS.into_iter().zip([scattered.filter(|_| height <= 30).collect(), gapped])
        {
            let own = transfers_of(world, state, payer, 1);
            let orders = numbers
                .into_iter()
                .map(|it| Transfer { nonce: Serial::Order(it).nonce().unwrap(), ..own[1] });
            for transfer in
                (height == 1).then_some(own[0]).into_iter().chain(orders).chain(own.last().copied())
            {
                let signed = Verified::from_own_disk(SignedTransfer::new(transfer, WalletSignature([1; 64])));
                assert!(draft.add(&signed, &mut body, usize::MAX));
            }
        }
        blocks.push(world.sealed(blocks.last(), 2 * height, body.into(), draft));
    }
    (world, blocks)
}

#[test]
fn b2061_scattered_numbers_are_kept_once_and_an_old_balance_needs_only_the_nearest_files() {
    let ((world, blocks), disk) = (with_scattered_numbers(), Arc::<MemoryFs>::default());
    let store = open(&disk);
    world.load(&store).unwrap();
    for block in &blocks {
        world.commit(&store, block, u32::MAX).unwrap();
        store.tend_statements(block.header.height, block.state.clone()).unwrap();
    }
    let bytes = bytes_in(&disk, "store/statements/balances");
    assert!(
        files_in(&disk, "store/statements/balances").len() >= 4 && bytes < 20_000,
        "they take {bytes} bytes"
    );

    let tip = (Height(60), &blocks[59].state);
    let proves = |store: &Store, Block { header, state, .. }: &Block| {
        let proved =
            PAYERS.map(|it| ((state.get(it).unwrap(), state.records().settings(it)), it, state.path(it)));
        let found = store.accounts_at(&PAYERS.map(|it| address(world, it)), header.height, tip);
        assert_eq!(found.unwrap(), Some(proved.into()), "at height {}", header.height);
    };
    let mut spans = files_in(&disk, "store/statements/spans");
    spans.sort();
    let last = spans.last().unwrap().0.clone();
    disk.set_hook(
        move |_, path| if path == last { Err(std::io::Error::other("it goes that far")) } else { Ok(()) },
    );
    blocks[..25].iter().for_each(|block| proves(&store, block));
    disk.set_hook(|_, _| Ok(()));
    blocks.iter().for_each(|block| proves(&store, block));

    // Blocks with no trail, before a sealed file, are proved the long way until their span is made again.
    drop(store);
    tessel_store::fs::Fs::remove(&*disk, &spans[spans.len() / 2].0).unwrap();
    let store = open(&disk);
    world.load(&store).unwrap();
    blocks.iter().for_each(|block| proves(&store, block));
    store.tend_statements(tip.0, tip.1.clone()).unwrap();
    assert_eq!(files_in(&disk, "store/statements/spans").len(), spans.len());
    blocks.iter().for_each(|block| proves(&store, block));
}
