use tessel_ledger::{BATCH_ACCOUNTS, Chunk, Page, Records, Replay, State, StateError, Threads};
use tessel_protocol::{Account, Address, Hash, MAX_BODY_BYTES, Transfer, encode, merkle};

use crate::fixture::{Node, RICH_BALANCE, accounts, address};

#[test]
fn the_tree_has_the_protocols_shape_at_every_size() {
    for count in (0..70).chain([255, 256, 257]) {
        let accounts = accounts(count, 7);
        let flat = merkle::Tree::new(accounts.iter().map(Account::leaf).collect());
        let state = State::new(accounts.clone(), 0).unwrap();
        assert_eq!(state.summary().root, flat.root());
        for (number, account) in (0..).zip(accounts) {
            assert_eq!(state.find(&account.address), Some((number, account)));
            assert_eq!(state.path(number), flat.path(number));
        }
        assert_eq!((state.get(count), state.get(u32::MAX), state.find(&address(count))), (None, None, None));
    }
}

#[test]
fn impossible_states_are_refused() {
    for count in [2, 140_000] {
        let mut repeated = accounts(count, 1);
        repeated.push(repeated[0]);
        assert_eq!(State::new(repeated, 0).unwrap_err(), StateError::RepeatedAddress(address(0)));
    }
    assert_eq!(State::new(accounts(2, 1 << 63), 0).unwrap_err(), StateError::SupplyOverflow);
    assert_eq!(State::new(accounts(1, u64::MAX), 1).unwrap_err(), StateError::SupplyOverflow);
}

#[test]
fn chunks_verify_alone_and_rebuild_the_state() {
    for count in [0, 1, 5, 17, 256, 257, 16_385, 65_536, 65_537] {
        let state = State::new(accounts(count, 3), 9).unwrap();
        let summary = state.summary();
        let chunks: Vec<_> = (0..).map_while(|index| state.chunk(index)).collect();
        assert_eq!(chunks.len(), Chunk::count(&summary) as usize);
        assert!(chunks.iter().all(|chunk| chunk.verify(&summary)));
        let above = merkle::Tree::new(state.chunk_roots());
        assert_eq!(above.root(), summary.root);
        assert!(chunks.iter().all(|chunk| above.path(chunk.index) == chunk.path));
        let pages: Vec<_> = chunks.iter().flat_map(Chunk::pages).collect();
        assert_eq!(pages.len(), Page::count(&summary) as usize);
        assert!(pages.iter().all(|page| page.verify(&summary)));
        assert_eq!(State::from_chunks(&summary, pages, Records::default()).unwrap().summary(), summary);
        assert_eq!(State::from_chunks(&summary, chunks, Records::default()).unwrap().summary(), summary);
    }
}

#[test]
fn false_chunks_are_refused() {
    let state = State::new(accounts(520, 3), 0).unwrap();
    let summary = state.summary();
    let edits: [fn(&mut Chunk); 6] = [
        |chunk| chunk.accounts[7].balance += 1,
        |chunk| chunk.accounts.swap(0, 1),
        |chunk| _ = chunk.accounts.pop(),
        |chunk| _ = chunk.path.pop(),
        |chunk| chunk.index = 0,
        |chunk| chunk.index = u32::MAX,
    ];
    for edit in edits {
        let mut chunk = state.chunk(1).unwrap();
        edit(&mut chunk);
        assert!(!chunk.verify(&summary));
    }
    for order in [&[0, 1][..], &[1, 0, 2]] {
        let chunks = order.iter().filter_map(|&index| state.chunk(index));
        assert_eq!(
            State::from_chunks(&summary, chunks, Records::default()).unwrap_err(),
            StateError::WrongChunks
        );
    }
    assert_eq!(state.chunk(u32::MAX), None);
}

#[test]
fn a_padded_chunk_does_not_decode() {
    let decodes = |count, path| {
        let chunk = Chunk {
            index: 0,
            accounts: accounts(count, 1),
            path: vec![Hash::ZERO; path],
            ..Chunk::default()
        };
        borsh::from_slice::<Chunk>(&encode(&chunk)).is_ok()
    };
    assert!(decodes(256, 28) && !decodes(257, 28) && !decodes(256, 29));
}

/// Wallets open accounts, pay those again, pay themselves, and spend what they were just paid.
#[test]
fn a_replay_ends_in_the_state_that_executing_each_block_does() {
    // The new accounts fill one batch, and begin the next.
    let known = BATCH_ACCOUNTS as u32 - 10;
    let mut node = Node::new(known, RICH_BALANCE);
    let (start, fee) = (node.state.clone(), node.chain.fees().with_opening());
    let mut replay = Replay::after(&start.summary(), Records::default());
    for new in known..known + 37 {
        for (from, to, amount) in
            [(new - 1, new, RICH_BALANCE - 1_000 * u64::from(new + 3 - known)), (0, new, 5), (1, 1, 9)]
        {
            let transfer = node.transfer(from, to, amount, node.state.get(from).unwrap().nonce);
            node.admit(Transfer { fee, ..transfer }).unwrap();
        }
        let mut draft = node.draft();
        let body = node.fill(&mut draft, MAX_BODY_BYTES);
        assert_eq!(draft.transfers(), 3);
        replay.push(draft.slot(), &body).unwrap();
        node.settle(&draft.finish());
    }
    let read = |batch| {
        let mut accounts = start.accounts().skip(batch * BATCH_ACCOUNTS).collect();
        replay.add_to(batch, &mut accounts);
        Ok::<_, ()>(accounts)
    };
    let loaded =
        State::from_batches(0..2, read, Records::default(), replay.burned(), Threads::ONE).unwrap().unwrap();
    for state in [loaded, replay.finish(&start)] {
        assert_eq!(state.summary(), node.state.summary());
        assert_eq!(state.find(&address(known + 36)), Some((known + 36, node.state.get(known + 36).unwrap())));
    }
}

#[test]
fn a_state_that_threads_load_in_batches_has_the_protocols_shape_and_every_address() {
    let account =
        |number| Account { address: Address(Hash::of("test", &number).0), balance: number, nonce: 1 };
    for count in [BATCH_ACCOUNTS, BATCH_ACCOUNTS + 1, 17 * BATCH_ACCOUNTS + 4_099] {
        let accounts = Vec::from_iter((0..count as u64).map(account));
        let flat = merkle::Tree::new(accounts.iter().map(Account::leaf).collect());
        let load = |size| {
            State::from_batches(
                accounts.chunks(size),
                |it| Ok::<_, ()>(it.to_vec()),
                Records::default(),
                0,
                Threads::new(3),
            )
        };
        assert_eq!(load(BATCH_ACCOUNTS - 1).unwrap().unwrap_err(), StateError::WrongChunks);
        let state = load(BATCH_ACCOUNTS).unwrap().unwrap();
        assert_eq!(state.summary().root, flat.root());
        assert!(state.accounts().eq(accounts.iter().copied()));
        for (number, &account) in (0..count as u32).zip(&accounts).rev().step_by(97) {
            assert_eq!(state.find(&account.address), Some((number, account)));
            assert_eq!(state.path(number), flat.path(number));
        }
    }
}
