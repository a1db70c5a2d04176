//! What a store keeps and drops, in memory and on a real disk.

mod common;

use std::sync::Arc;

use common::{Block, World, write};
use tessel_protocol::Transfer;
use tessel_protocol::fixture::{finalize, justify};
use tessel_protocol::{Certificate, ChainId, Evidence, Height, Round, SkipCertificate, Verified, Vote};
use tessel_store::{MemoryFs, Options, Store, StoreError, fs::OsFs};

fn on_each_disk(test: impl Fn(&World, &Store, &[Block])) {
    let (world, folder) = (World::new(50), tempfile::tempdir().unwrap());
    let blocks: Vec<_> = world.blocks(10).take(14).collect();
    let chain = world.chain.id();
    test(&world, &Store::new(Arc::new(MemoryFs::default()), chain).unwrap(), &blocks);
    test(&world, &Store::small(Arc::new(MemoryFs::default()), chain).unwrap(), &blocks);
    // Each write is folded as soon as the next is made.
    let options = Options { segment_bytes: 1, ..Options::SMALL };
    test(&world, &Store::open_on(Arc::new(OsFs), folder.path(), chain, None, options).unwrap(), &blocks);
}

#[test]
fn a_stored_block_is_not_found_until_it_is_applied() {
    on_each_disk(|world, store, blocks| {
        let (first, id) = (&blocks[0], blocks[0].transfers.ids()[0]);
        write(store, |batch| first.store(batch)).unwrap();
        assert_eq!(store.stored_after(Round(1)).unwrap(), [(*first.header).clone()]);
        assert_eq!(store.body(&first.header.checkpoint()).unwrap().as_ref(), Some(&first.body));
        assert_eq!(store.stored_after(Round(2)).unwrap(), []);
        assert_eq!(store.locate(&id).unwrap(), []);
        assert_eq!(store.finality_proof(Height(1)).unwrap(), None);
        assert_eq!(world.audit(store, blocks).unwrap(), 0);
        write(store, |batch| world.finalize(first, batch)).unwrap();
        assert_eq!(world.audit(store, blocks).unwrap(), 1);
    });
}

/// B68. If a key were a sum of the two, each address that is tried would have as many chances as it can afford nonces.
#[test]
fn no_arithmetic_on_a_sender_and_a_nonce_leads_to_the_blocks_of_another() {
    on_each_disk(|world, store, blocks| {
        world.commit(store, &blocks[0], 8).unwrap();
        let paid = blocks[0].transfers.list()[0];
        assert_eq!(store.locate_nonce(paid.from, paid.nonce).unwrap(), [Height(1)]);
        let (mut same_start, mut same_sum) = (paid, Transfer { nonce: paid.nonce + 1, ..paid });
        same_start.from.0[31] ^= 1;
        let start = same_sum.from.0.first_chunk_mut().unwrap();
        *start = u64::from_le_bytes(*start).wrapping_sub(0x9e37_79b9_7f4a_7c15).to_le_bytes();
        assert_eq!([same_start, same_sum].map(|it| store.locate_nonce(it.from, it.nonce).unwrap()), [[], []]);
    });
}

#[test]
fn an_abandoned_block_leaves_only_its_certificate() {
    on_each_disk(|world, store, blocks| {
        let [early, same_batch, late] =
            [(1, 3), (2, 4), (1, 5)].map(|(round, size)| world.block(None, round, size));
        write(store, |batch| {
            early.store(batch);
            batch.certificate(world.certificate(early.header.link()));
        })
        .unwrap();
        write(store, |batch| {
            [&same_batch, &blocks[0], &blocks[1]].into_iter().for_each(|block| block.store(batch));
            world.finalize(&blocks[0], batch);
            late.store(batch);
        })
        .unwrap();
        for Block { header, .. } in [&early, &same_batch, &late] {
            assert_eq!(store.body(&header.checkpoint()).unwrap(), None);
            assert_eq!(store.header(&header.checkpoint()).unwrap(), None);
        }
        assert_eq!(store.certificate(2).unwrap().unwrap().vote, early.header.link());
        assert_eq!(store.stored_after(Round(0)).unwrap().len(), 2);
    });
}

#[test]
fn a_batch_with_a_step_out_of_order_changes_nothing() {
    on_each_disk(|world, store, blocks| {
        let [first, second] = [0, 1].map(|i| &blocks[i].header);
        let refused = |fill: &dyn Fn(&mut _)| matches!(write(store, fill), Err(StoreError::OutOfOrder(_)));
        assert!(refused(&|batch| world.finalize(&blocks[0], batch)));
        assert!(refused(&|batch| batch.anchor(second.clone())));
        assert!(refused(&|batch| batch.skip_to(first.clone(), blocks[0].state.clone())));
        assert!(refused(&|batch| batch.snapshot(first.height, blocks[0].state.clone())));
        assert_eq!((store.anchored().unwrap(), store.certificates_from(0, 9).unwrap()), (None, vec![]));

        world.commit(store, &blocks[0], 9).unwrap();
        assert!(refused(&|batch| batch.anchor(world.block(None, 1, 0).header)));
        assert!(refused(&|batch| batch.apply(first.clone(), blocks[0].transfers.clone())));
    });
}

#[test]
fn certificates_are_in_order_of_target_and_never_replaced() {
    on_each_disk(|world, store, _| {
        let votes = [justify(0, 1, 0), finalize(1, 0), justify(1, 300, 0), finalize(300, 0)];
        for vote in votes.into_iter().rev().chain([finalize(1, 1)]) {
            write(store, |batch| batch.certificate(world.certificate(vote))).unwrap();
        }
        let of = |found: Result<Vec<Verified<Certificate>>, _>| -> Vec<Vote> {
            found.unwrap().iter().map(|certificate| certificate.vote).collect()
        };
        assert_eq!(of(store.certificates_from(3, 2)), votes[1..3]);
        assert_eq!(of(store.certificates_before(601, 2)), [votes[2], votes[1]]);
        assert_eq!(of(store.certificates_before(0, 2)), []);
        assert_eq!(of(store.certificates_from(u64::MAX, 2)), []);
    });
}

#[test]
fn a_block_can_be_final_through_a_descendant() {
    on_each_disk(|world, store, blocks| {
        write(store, |batch| {
            blocks[..4].iter().for_each(|block| batch.anchor(block.header.clone()));
            batch.certificate(world.certificate(Vote::Finalize { target: blocks[2].header.checkpoint() }));
            // This one has the number of height 2, and another block.
            batch.certificate(world.certificate(finalize(4, 0)));
        })
        .unwrap();
        let proof = store.finality_proof(Height(1)).unwrap().unwrap();
        assert_eq!(proof.verify(&world.chain).unwrap().descendants.len(), 2);
        assert_eq!(store.finality_proof(Height(4)).unwrap(), None);
        let height_after =
            |round| store.first_final_after(Round(round)).unwrap().map(|header| header.height.0);
        assert_eq!([0, 2, 3, 8, u32::MAX].map(height_after), [Some(1), Some(2), Some(2), None, None]);
    });
}

#[test]
fn pruning_spares_headers_certificates_and_all_that_follows_a_snapshot() {
    on_each_disk(|world, store, blocks| {
        for (applied, block) in (1..).zip(blocks) {
            world.commit(store, block, 0).unwrap();
            assert_eq!(world.audit(store, blocks).unwrap(), applied);
        }
        assert_eq!(store.snapshot_heights().unwrap(), [Height(8), Height(12)]);
        assert_eq!(store.snapshot_chunk(Height(4), 0).unwrap(), None);
        assert_eq!(store.history_start().unwrap(), Height(9));
        assert_eq!(store.stored_after(Round(0)).unwrap().len(), 6);
        assert_eq!(store.certificates_from(0, 99).unwrap().len(), 28);
    });
}

#[test]
fn any_run_of_bodies_is_pruned_alone_and_comes_back_in_any_order() {
    on_each_disk(|world, store, blocks| {
        blocks.iter().for_each(|block| world.commit(store, block, 99).unwrap());
        world.load(store).unwrap();
        let state = &blocks.last().unwrap().state;
        let held = || {
            let held = store.held().unwrap();
            for Block { header, transfers, .. } in blocks {
                let found = store.transfers(header.height, state).unwrap();
                assert_eq!(found.is_some(), held.contains(&header.height));
                assert!(found.is_none() || store.locate(&transfers.ids()[0]).unwrap() == [header.height]);
            }
            Vec::from_iter(held.iter().map(|run| (run.start.0, run.end.0)))
        };
        write(store, |batch| batch.prune(Height(3)..Height(7))).unwrap();
        assert_eq!((held(), store.history_start().unwrap()), (vec![(1, 3), (7, 15)], Height(7)));
        let recover = |height: usize| {
            let Block { header, body, transfers, .. } = &blocks[height - 1];
            write(store, |batch| batch.recover(header.clone(), body.clone(), transfers.clone())).unwrap();
        };
        recover(4);
        assert_eq!(held(), [(1, 3), (4, 5), (7, 15)]);
        [3, 6, 4, 5].into_iter().for_each(recover);
        assert_eq!((held(), store.history_start().unwrap()), (vec![(1, 15)], Height(1)));
    });
}

#[test]
fn a_skip_leaves_a_gap_and_keeps_what_came_before() {
    on_each_disk(|world, store, blocks| {
        world.commit(store, &blocks[0], 99).unwrap();
        write(store, |batch| {
            blocks[1].store(batch);
            for Block { header, .. } in &blocks[1..9] {
                batch.anchor(header.clone());
                batch.certificate(world.certificate(Vote::Finalize { target: header.checkpoint() }));
            }
            batch.skip_to(blocks[7].header.clone(), blocks[7].state.clone());
            blocks[8].store(batch);
            batch.apply(blocks[8].header.clone(), blocks[8].transfers.clone());
        })
        .unwrap();
        assert_eq!(world.audit(store, blocks).unwrap(), 9);
        assert_eq!(store.history_start().unwrap(), Height(9));
        let has_body = |height| store.transfers(Height(height), &blocks[8].state).unwrap().is_some();
        assert_eq!([1, 2, 8].map(has_body), [true, true, false]);
        assert_eq!(Vec::from_iter(store.held().unwrap()), [Height(1)..Height(3), Height(9)..Height(10)]);
    });
}

#[test]
fn a_store_opens_again_but_not_twice_nor_for_another_chain() {
    let (world, folder) = (World::new(40_000), tempfile::tempdir().unwrap());
    let (blocks, path): (Vec<_>, _) = (world.blocks(10).take(8).collect(), folder.path().join("data/store"));
    let store = Store::open(&path, world.chain.id()).unwrap();
    assert!(matches!(Store::open(&path, world.chain.id()), Err(StoreError::Locked(_))));
    write(&store, |batch| batch.evidence(Evidence::new(&world.chain).into())).unwrap();
    blocks.iter().for_each(|block| world.commit(&store, block, 0).unwrap());
    drop(store);

    assert!(matches!(Store::open(&path, ChainId([1; 32])), Err(StoreError::WrongChain(_))));
    let store = Store::open(&path, world.chain.id()).unwrap();
    assert_eq!(world.audit(&store, &blocks).unwrap(), 8);
    assert_eq!(store.snapshot_heights().unwrap(), [Height(4), Height(8)]);
    assert!(store.snapshot_chunk(Height(8), 2).unwrap().unwrap().verify(&blocks[7].header.state));
    assert_eq!(store.evidence().unwrap(), Some(Evidence::new(&world.chain)));
}

#[test]
fn the_last_skip_certificate_is_kept() {
    on_each_disk(|world, store, blocks| {
        assert_eq!(store.skip_certificate().unwrap(), None);
        let Certificate { signers, signature, .. } = &*world.certificate(blocks[0].header.link());
        for round in [Round(3), Round(9)] {
            let skipped = SkipCertificate { round, signers: signers.clone(), signature: *signature };
            let skipped = skipped.verify(&world.chain).unwrap();
            write(store, |batch| batch.skip_certificate(skipped.clone())).unwrap();
            assert_eq!(store.skip_certificate().unwrap(), Some(skipped));
        }
    });
}

#[test]
fn b391_a_request_for_a_trailing_block_does_not_cost_the_final_one_of_its_round_its_body() {
    use tessel_protocol::{Header, fixture};
    let first = World::new(50);
    let (store, mut closing) =
        (Store::new(Arc::new(MemoryFs::default()), first.chain.id()).unwrap(), first.block(None, 1, 0));
    let handover =
        fixture::handover(&first.chain, Header::clone(&closing.header), first.chain.next_terms(), 1);
    closing.header = handover.finality.header.clone().into();
    first.commit(&store, &closing, 9).unwrap();
    write(&store, |batch| batch.handover(handover.clone().into())).unwrap();
    let second = World { chain: first.chain.after(&handover).unwrap(), ..first };
    let block = second.block(Some(&closing), 2, 3);
    second.commit(&store, &block, 9).unwrap();
    assert_eq!(store.in_epoch(0).body(&handover.finality.last().checkpoint()).unwrap(), None);
    assert!(store.held().unwrap().contains(&block.header.height));
}
