//! What becomes of the log: packs that stay, eras that can go, and starts that read neither.

mod common;

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, RwLock};
use std::{fs, io, thread};

use common::{Block, World, bytes_in, content, count, files_in, files_under, find, flip, write};
use tessel_protocol::{Certificate, Header, Height, Round, Signature, Signers, Verified, Vote, fixture};
use tessel_store::fs::{Call, Fs, OsFs};
use tessel_store::{Batch, MemoryFs, Options, Store, StoreError};

const THREADED: Options = Options { is_threaded: true, ..Options::SMALL };

fn open(world: &World, disk: &Arc<MemoryFs>, options: Options) -> Store {
    Store::open_on(disk.clone(), "store".as_ref(), world.chain.id(), None, options).unwrap()
}

/// A chain of empty blocks in these rounds, which is quick to make.
fn headers(world: &World, rounds: impl IntoIterator<Item = u32>) -> Vec<Arc<Header>> {
    let first = fixture::header(&world.chain, None, 1);
    let mut parent = (world.chain.origin(), Height(0));
    let next = |round| {
        let header = Header { round: Round(round), parent: parent.0, height: parent.1 + 1, ..first.clone() };
        parent = (header.checkpoint(), header.height);
        Arc::new(header)
    };
    rounds.into_iter().map(next).collect()
}

fn certify(batch: &mut Batch, vote: Vote) {
    let (signers, signature) = (Signers::none(1), Signature([7; 96]));
    batch.certificate(Verified::from_own_disk(Certificate { vote, signers, signature }));
}

/// Each has both its certificates.
fn anchor(store: &Store, headers: &[Arc<Header>]) {
    for some in headers.chunks(256) {
        write(store, |batch| {
            for header in some {
                certify(batch, header.link());
                certify(batch, Vote::Finalize { target: header.checkpoint() });
                batch.anchor(header.clone());
            }
        })
        .unwrap();
    }
}

/// Promise 2. Two packs in the middle have no final header, and one of them has an abandoned block's certificate.
#[test]
fn old_packs_keep_every_header_and_justify_certificate_and_a_short_proof_of_each_block() {
    let (world, disk) = (World::new(1), Arc::new(MemoryFs::default()));
    let headers = headers(&world, (1..6_000).chain(17_000..26_000).filter(|round| round % 100 != 0));
    let store = open(&world, &disk, Options::SMALL);
    anchor(&store, &headers);
    // They come long after their packs were thinned.
    let abandoned = [100, 9_000, 17_100].map(|round| fixture::justify(round - 1, round, 1));
    write(&store, |batch| abandoned.iter().for_each(|&vote| certify(batch, vote))).unwrap();
    write(&open(&world, &disk, Options::SMALL), |_| ()).unwrap();

    let store = open(&world, &disk, Options::SMALL);
    let all = store.certificates_from(0, usize::MAX).unwrap();
    let mut links = Vec::from_iter(headers.iter().map(|header| header.link()).chain(abandoned));
    links.sort_by_key(|link| link.span().target);
    assert!(all.iter().map(|it| it.vote).filter(|vote| !vote.is_finalize()).eq(links));
    assert!(store.certificates_before(u64::MAX, usize::MAX).unwrap().iter().eq(all.iter().rev()));
    let finalized = |rounds: std::ops::Range<u32>| {
        all.iter().filter(|it| it.vote.is_finalize() && rounds.contains(&it.vote.target().round.0)).count()
    };
    assert_eq!([finalized(1_600..3_200), finalized(21_000..22_600)], [100, 1_584]);
    // In an order that no cache follows.
    for header in (0..headers.len()).map(|place| &headers[place * 7_919 % headers.len()]).step_by(5) {
        let proof = store.finality_proof(header.height).unwrap().unwrap();
        assert!(proof.header == **header && proof.descendants.len() < 16, "{}", header.height);
        assert_eq!(store.first_final_after(header.parent.round).unwrap().as_ref(), Some(&**header));
        assert_eq!(store.header(&header.checkpoint()).unwrap().as_ref(), Some(&**header));
    }
}

/// Any peer can send them. A rival's is kept, since it may be half of a proof.
#[test]
fn certificates_that_were_thinned_out_cost_no_pack_when_they_come_again() {
    let (world, disk) = (World::new(1), Arc::new(MemoryFs::default()));
    let headers = headers(&world, (1..=15).chain([20_000]));
    let fold = || write(&open(&world, &disk, Options::SMALL), |_| ()).unwrap();
    anchor(&open(&world, &disk, Options::SMALL), &headers);
    fold();
    let written = count(&disk, |call, path| {
        usize::from(call == Call::Name && path.starts_with("store/headers/000000000000"))
    });
    for (vote, is_kept) in
        [(Vote::Finalize { target: headers[3].checkpoint() }, false), (fixture::finalize(5, 1), true)]
    {
        write(&open(&world, &disk, Options::SMALL), |batch| certify(batch, vote)).unwrap();
        fold();
        let found = open(&world, &disk, Options::SMALL).certificate_for(vote).unwrap();
        assert_eq!((found.is_some(), written.load(Relaxed) > 0), (is_kept, is_kept));
    }
}

/// Promise 2. The second header's copy is sound, and the fourth's has the signature of another vote.
#[test]
fn an_old_certificate_gives_way_to_the_copy_in_a_header_only_if_that_is_sound() {
    let (chain, disk) = (fixture::chain(4), Arc::new(MemoryFs::default()));
    let guards = Some((Path::new(""), &*chain));
    let open = || Store::open_on(disk.clone(), "store".as_ref(), chain.id(), guards, Options::SMALL).unwrap();
    let mut headers = fixture::branch(&chain, [1, 2, 41, 42]);
    let other = fixture::quorum(&chain, fixture::finalize(1, 0)).signature;
    headers[3].parent_certificate.as_mut().unwrap().signature = other;
    headers.push(fixture::header(&chain, headers.last(), 20_000));
    let own = [0, 2].map(|it| fixture::certificate(&chain, headers[it].link(), 0..4));
    write(&open(), |batch| {
        own.iter().for_each(|it| batch.certificate(it.clone().verify(&chain).unwrap()));
        headers.iter().for_each(|header| batch.anchor(header.clone().into()));
    })
    .unwrap();
    write(&open(), |_| ()).unwrap();
    let kept = own.each_ref().map(|it| open().certificate_for(it.vote).unwrap());
    assert_ne!(headers[1].parent_certificate.as_ref(), Some(&own[0]));
    assert_eq!(kept, [headers[1].parent_certificate.clone(), Some(own[1].clone())]);
}

#[test]
fn headers_that_are_filled_in_behind_a_checkpoint_join_the_packs() {
    let (world, disk) = (World::new(1), Arc::new(MemoryFs::default()));
    let (headers, store) =
        (headers(&world, (1..2_000).map(|it| 9 * it)), open(&world, &disk, Options::SMALL));
    write(&store, |batch| batch.trust(headers[1_500].clone())).unwrap();
    anchor(&store, &headers[1_501..]);
    for some in headers[..1_500].rchunks(100) {
        assert_eq!(store.final_header(some[99].height).unwrap(), None);
        write(&store, |batch| some.iter().rev().for_each(|header| batch.backfill(header.clone()))).unwrap();
        assert_eq!(store.first_final_after(Round(0)).unwrap().as_ref(), Some(&*some[0]));
    }
    let all = open(&world, &disk, Options::SMALL).final_headers(Height(1)..=Height(1_999)).unwrap();
    assert!(all.iter().eq(headers.iter().map(|header| &**header)));
}

#[test]
fn a_damaged_pack_costs_only_its_own_headers_and_never_reads_as_empty() {
    let (world, disk) = (World::new(1), Arc::new(MemoryFs::default()));
    let headers = headers(&world, (1..=700).map(|it| 64 * it - 1));
    anchor(&open(&world, &disk, Options::SMALL), &headers);
    for (pack, (path, _)) in files_in(&disk, "store/headers").iter().enumerate() {
        let copy = Arc::new(MemoryFs::clone(&disk));
        copy.remove(path).unwrap();
        for (place, header) in headers[..512].iter().enumerate().step_by(9) {
            let store = open(&world, &copy, Options::SMALL);
            let errors =
                [store.final_header(header.height).err(), store.certificate_for(header.link()).err()];
            assert_eq!(errors.map(|it| matches!(it, Some(StoreError::Damaged(_)))), [place / 64 == pack; 2]);
        }
    }
}

#[test]
fn a_bad_sector_anywhere_in_a_pack_is_mended_from_the_rest() {
    const SECTOR_BYTES: usize = 512;
    let (world, disk, pack) =
        (World::new(1), Arc::new(MemoryFs::default()), Path::new("store/headers/000000000000"));
    let headers = headers(&world, 1..=300);
    anchor(&open(&world, &disk, Options::SMALL), &headers);
    write(&open(&world, &disk, Options::SMALL), |_| ()).unwrap();
    let (whole, mut mended) = (content(&disk, pack), 0);
    for start in (0..whole.len()).step_by(SECTOR_BYTES) {
        disk.edit(pack, |bytes| {
            bytes.clone_from(&whole);
            bytes.iter_mut().skip(start).take(SECTOR_BYTES).for_each(|byte| *byte = !*byte);
        });
        let all = open(&world, &disk, Options::SMALL).final_headers(Height(1)..=Height(300)).unwrap();
        assert!(all.iter().eq(headers.iter().map(|header| &**header)));
        mended += usize::from(content(&disk, pack) == whole);
    }
    // Nothing reads the parities, or the second table.
    assert!(2 * mended > whole.len() / SECTOR_BYTES, "{mended}");
}

/// The eras are on a disk of their own, and the store beside them is new, or is an old copy.
#[test]
fn a_store_neither_removes_nor_overwrites_bodies_that_another_has_filed() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let (store, blocks) = (open(&world, &disk, Options::SMALL), Vec::from_iter(world.blocks(20).take(21)));
    blocks[..6].iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    let old = MemoryFs::clone(&disk);
    blocks[6..].iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    for other in [MemoryFs::default(), old].map(Arc::new) {
        for (path, _) in files_in(&disk, "store/eras") {
            other.edit(&path, |bytes| *bytes = content(&disk, &path));
        }
        let applied =
            open(&world, &other, Options::SMALL).applied().unwrap().map_or(0, |it| it.height.0 as usize);
        for block in &blocks[applied..applied + 2] {
            world.commit(&open(&world, &other, Options::SMALL), block, 99).unwrap();
        }
        blocks[..20].iter().for_each(|block| _ = find(&other, &block.body));
    }
}

#[test]
fn a_start_reads_no_more_of_an_old_chain_than_of_a_young_one() {
    let (world, disk) = (World::new(1), Arc::new(MemoryFs::default()));
    let headers = headers(&world, (1..=40 * 256).map(|it| 100 * it));
    let reads = [0..512, 512..headers.len()].map(|some| {
        anchor(&open(&world, &disk, Options::SMALL), &headers[some]);
        let reads = count(&disk, |call, _| if let Call::Read(bytes) = call { bytes } else { 1 });
        open(&world, &disk, Options::SMALL).checkpoint().unwrap().unwrap();
        reads.load(Relaxed)
    });
    assert_eq!(reads[0], reads[1]);
}

/// B14. A node that catches up anchors headers in batches, while a worker reads them for a peer. An error there ends the node.
#[test]
fn a_reader_does_not_take_a_write_or_a_fold_under_way_for_damage() {
    let (world, folder) = (World::new(100), tempfile::tempdir().unwrap());
    let (store, headers) =
        (Store::open(folder.path(), world.chain.id()).unwrap(), headers(&world, 1..=300_000));
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for some in headers.chunks(256) {
                write(&store, |batch| some.iter().for_each(|it| batch.anchor(it.clone()))).unwrap();
            }
        });
        let mut next = Height(1);
        while !writer.is_finished() {
            next = next + store.final_header(next).unwrap().map_or(0, |_| 256);
            // This is about where the folds are.
            let behind = (next - 256 * (1 + next.0 % 61)).max(Height(1));
            assert!(next == Height(1) || store.final_header(behind).unwrap().is_some());
        }
    });
}

#[test]
fn nor_a_body_that_a_fold_moves_just_as_its_file_is_opened() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let (store, blocks) = (open(&world, &disk, Options::SMALL), Vec::from_iter(world.blocks(1).take(5)));
    blocks[..4].iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    let meanwhile = Mutex::new(Some((store.clone(), blocks[4].clone())));
    disk.set_hook(move |_, _| {
        let taken = meanwhile.lock().unwrap().take();
        taken.inspect(|(store, block)| write(store, |batch| block.store(batch)).unwrap());
        Ok(())
    });
    assert_eq!(files_in(&disk, "store/eras"), []);
    assert_eq!(store.body(&blocks[3].header.checkpoint()).unwrap().as_ref(), Some(&blocks[3].body));
    assert_eq!(files_in(&disk, "store/eras").len(), 1);
}

#[test]
fn nor_a_body_that_is_being_moved_or_pruned() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let (store, blocks) = (open(&world, &disk, THREADED), Vec::from_iter(world.blocks(20).take(400)));
    // A reader then waits between finding a body and opening its file.
    disk.set_hook(|_, _| {
        thread::yield_now();
        Ok(())
    });
    thread::scope(|scope| {
        let writer = scope.spawn(|| blocks.iter().for_each(|block| world.commit(&store, block, 12).unwrap()));
        while !writer.is_finished() {
            for Block { header, body, .. } in store
                .held()
                .unwrap()
                .iter()
                .flat_map(|run| &blocks[run.start.0 as usize - 1..run.end.0 as usize - 1])
            {
                let found = store.body(&header.checkpoint()).unwrap();
                assert!(
                    found.map_or_else(|| store.history_start().unwrap() > header.height, |it| it == body)
                );
            }
        }
    });
    assert!(store.history_start().unwrap() <= Height(388));
}

/// B13. Every file but the log and the guards is held up, for as long as 400 blocks take.
#[test]
fn no_write_waits_for_a_fold_a_snapshot_or_the_index() {
    let (world, disk, gate) = (World::new(100), Arc::new(MemoryFs::default()), Arc::new(RwLock::new(())));
    let (store, blocks) = (open(&world, &disk, THREADED), Vec::from_iter(world.blocks(20).take(400)));
    let (closed, shared) = (gate.write().unwrap(), Arc::clone(&gate));
    disk.set_hook(move |_, path| {
        drop((!path.starts_with("store/log")).then(|| shared.read()));
        Ok(())
    });
    blocks.iter().for_each(|block| world.commit(&store, block, 12).unwrap());
    assert_eq!(store.snapshot_heights().unwrap(), []);
    drop((closed, store));

    let store = open(&world, &disk, Options::SMALL);
    assert_eq!(store.snapshot_heights().unwrap(), [Height(396), Height(400)]);
    assert_eq!(world.audit(&store, &blocks).unwrap(), 400);
    assert!(files_in(&disk, "store/log").len() <= 3);
}

#[test]
fn a_fold_that_fails_fails_a_later_write_and_names_the_disk() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let store = open(&world, &disk, THREADED);
    disk.set_hook(|_, path| {
        if path.starts_with("store/eras") { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    });
    let error = world.blocks(1).find_map(|block| world.commit(&store, &block, 12).err());
    assert!(error.as_ref().unwrap().to_string().contains("store/eras"));
    assert!(matches!(error, Some(StoreError::Io(error)) if error.kind() == io::ErrorKind::StorageFull));
}

#[test]
fn a_body_is_written_once_unless_its_era_is_on_another_disk() {
    let world = World::new(100);
    let blocks = Vec::from_iter(world.blocks(500).take(17));
    let bodies: usize = blocks.iter().map(|block| block.body.len()).sum();
    let written = [false, true].map(|is_elsewhere| {
        let (disk, written) = (Arc::new(MemoryFs::default()), Arc::new(AtomicUsize::new(0)));
        let counter = Arc::clone(&written);
        disk.set_hook(move |call, path| match call {
            Call::Link if is_elsewhere => Err(io::ErrorKind::CrossesDevices.into()),
            Call::Write(bytes) if !path.starts_with("store/headers") => {
                Ok(_ = counter.fetch_add(bytes, Relaxed))
            }
            _ => Ok(()),
        });
        let store = open(&world, &disk, Options { segment_bytes: 1 << 20, ..Options::SMALL });
        blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
        assert_eq!(world.audit(&store, &blocks).unwrap(), 17);
        (written.load(Relaxed) as f64 / bodies as f64).round()
    });
    assert_eq!(written, [1.0, 2.0]);
}

/// B16.
#[test]
fn pruning_any_era_gives_its_disk_back_and_abandoned_bodies_take_none() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let (store, blocks) = (open(&world, &disk, Options::SMALL), Vec::from_iter(world.blocks(20).take(41)));
    for (parent, block) in [None].into_iter().chain(blocks.iter().map(Some)).zip(&blocks) {
        write(&store, |batch| world.block(parent, block.header.round.0 - 1, 40).store(batch)).unwrap();
        world.commit(&store, block, 99).unwrap();
    }
    let bytes = |blocks: &[Block]| {
        blocks.iter().map(|it| (it.body.len() + it.transfers.nonces().len()) as u64).sum::<u64>()
    };
    // The block that begins the next era was abandoned only after the fold.
    let slack = bytes(&blocks[..2]);
    let before = bytes_in(&disk, "store/eras");
    assert!(before <= bytes(&blocks[..40]) + slack * 10, "{before}");
    let era = bytes_in(&disk, "store/eras/000000000003");
    write(&store, |batch| batch.prune(Height(13)..Height(16))).unwrap();
    assert_eq!(bytes_in(&disk, "store/eras"), before);
    write(&store, |batch| batch.prune(Height(16)..Height(17))).unwrap();
    assert!(era >= bytes(&blocks[12..16]) && bytes_in(&disk, "store/eras") == before - era);
    assert_eq!(world.audit(&open(&world, &disk, Options::SMALL), &blocks).unwrap(), 41);
}

#[test]
fn an_old_body_that_is_damaged_or_gone_is_not_held_until_it_is_recovered() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let blocks = Vec::from_iter(world.blocks(20).take(21));
    let store = open(&world, &disk, Options::SMALL);
    blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    let (path, at) = find(&disk, &blocks[1].body);
    flip(&disk, &path, 8 * at);
    disk.remove_folder("store/eras/000000000002".as_ref()).unwrap();

    let store = open(&world, &disk, Options::SMALL);
    let lacking =
        |store: &Store| Vec::from_iter((1..=21).filter(|&it| !store.held().unwrap().contains(&Height(it))));
    assert_eq!(lacking(&store), [9, 10, 11, 12]);
    assert_eq!(store.body(&blocks[1].header.checkpoint()).unwrap(), None);
    assert_eq!(lacking(&store), [2, 9, 10, 11, 12]);
    assert!(!store.has_body(&blocks[1].header.checkpoint()).unwrap());
    for Block { header, body, transfers, .. } in
        lacking(&store).iter().map(|&it| blocks[it as usize - 1].clone())
    {
        write(&store, |batch| batch.recover(header, body, transfers)).unwrap();
    }
    for store in [store, open(&world, &disk, Options::SMALL)] {
        assert_eq!((world.audit(&store, &blocks).unwrap(), lacking(&store)), (21, vec![]));
    }
}

/// A node that counted them as held would tell others that they may prune them.
#[test]
fn lost_bodies_stay_lost_across_starts_until_they_are_recovered_or_their_files_come_back() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let blocks = Vec::from_iter(world.blocks(2).take(21));
    let start = || {
        let store = open(&world, &disk, Options::SMALL);
        world.load(&store).unwrap();
        store
    };
    let lacking =
        |store: &Store| Vec::from_iter((1..=21).filter(|&it| !store.held().unwrap().contains(&Height(it))));
    let store = start();
    blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    let (whole, gone) = (MemoryFs::clone(&disk), [1, 5].map(|it| find(&disk, &blocks[it].body).0));
    disk.remove(&gone[0]).unwrap();
    disk.edit(&gone[0].with_extension("other"), |_| ());
    disk.remove_folder(gone[1].parent().unwrap()).unwrap();

    // One read shows that the first era's file has gone. A fold then makes the second era's folder anew.
    let (store, Block { header, body, transfers, .. }) = (start(), blocks[5].clone());
    assert_eq!(store.body(&blocks[1].header.checkpoint()).unwrap(), None);
    write(&store, |batch| batch.recover(header, body, transfers)).unwrap();
    write(&start(), |_| ()).unwrap();
    assert_eq!(lacking(&start()), [1, 2, 3, 4, 5, 7, 8]);
    // The index does not wait for them.
    assert_eq!(start().locate(&blocks[0].transfers.ids()[0]).unwrap(), []);

    gone.iter().for_each(|path| disk.edit(path, |bytes| *bytes = content(&whole, path)));
    assert_eq!((lacking(&start()), world.audit(&start(), &blocks).unwrap()), (vec![], 21));
}

/// B251.
#[test]
fn a_look_over_an_era_finds_a_file_that_is_deleted_or_cut_short() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let (blocks, store) = (Vec::from_iter(world.blocks(2).take(21)), open(&world, &disk, Options::SMALL));
    blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    disk.remove(&find(&disk, &blocks[1].body).0).unwrap();
    let (file, offset) = find(&disk, &blocks[10].body);
    disk.edit(&file, |bytes| bytes.truncate(offset + 1));

    store.look_over(Height(1)..Height(22)).unwrap();
    assert_eq!(Vec::from_iter(store.held().unwrap()), [Height(5)..Height(11), Height(13)..Height(22)]);
}

/// B253.
#[test]
fn a_disk_of_eras_that_hangs_holds_up_one_read_and_loses_no_block() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let pause = std::time::Duration::from_millis(20);
    let (blocks, store) = (
        Vec::from_iter(world.blocks(2).take(21)),
        open(&world, &disk, Options { longest_read: Some(pause), ..Options::SMALL }),
    );
    blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    let gate = Arc::new(std::sync::Barrier::new(2));
    let stuck = Arc::clone(&gate);
    disk.set_hook(move |call, path| {
        (call == Call::Open && path.starts_with("store/eras")).then(|| stuck.wait());
        Ok(())
    });
    let read = |place: usize| store.body(&blocks[place].header.checkpoint());
    for outcome in
        [read(1).map(drop), read(6).map(drop), store.look_over(Height(1)..Height(5)), store.check_eras()]
    {
        assert!(matches!(outcome, Err(StoreError::Hung(_))));
    }
    assert_eq!(read(20).unwrap().as_ref(), Some(&blocks[20].body));

    gate.wait();
    disk.set_hook(|_, _| Ok(()));
    let tries = std::iter::repeat_with(|| std::thread::sleep(pause)).take(3_000);
    assert_eq!({ tries }.find_map(|()| read(1).ok()).flatten().as_ref(), Some(&blocks[1].body));
    assert_eq!(store.history_start().unwrap(), Height(1));
}

#[test]
fn b512_one_thread_makes_all_of_a_callers_reads_of_old_bodies() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let options = Options { longest_read: Some(std::time::Duration::from_secs(600)), ..Options::SMALL };
    let (blocks, store) = (Vec::from_iter(world.blocks(2).take(21)), open(&world, &disk, options));
    blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    let readers = Arc::new(Mutex::new(Vec::new()));
    let noted = Arc::clone(&readers);
    disk.set_hook(move |call, path| {
        let is_of_an_era = matches!(call, Call::Read(_)) && path.starts_with("store/eras");
        noted.lock().unwrap().extend(is_of_an_era.then(|| thread::current().id()));
        Ok(())
    });
    for block in &blocks[..8] {
        assert_eq!(store.body(&block.header.checkpoint()).unwrap().as_ref(), Some(&block.body));
    }
    let readers = readers.lock().unwrap();
    assert_eq!(*readers, [readers[0]; 8]);
}

#[test]
fn b743_one_failed_read_of_a_sound_pack_is_not_taken_for_damage() {
    let (world, disk) = (World::new(1), Arc::new(MemoryFs::default()));
    anchor(&open(&world, &disk, Options::SMALL), &headers(&world, 1..1_000));
    for failing in 0..2 {
        let (store, reads) = (open(&world, &disk, Options::SMALL), AtomicUsize::new(0));
        disk.set_hook(move |call, _| match call {
            Call::Read(_) if reads.fetch_add(1, Relaxed) == failing => Err(io::Error::from_raw_os_error(5)),
            Call::Write(_) => panic!("it mends what is sound"),
            _ => Ok(()),
        });
        assert!(store.final_header(Height(5)).unwrap().is_some());
        disk.set_hook(|_, _| Ok(()));
    }
}

#[test]
fn b252_the_headers_of_a_pack_that_is_beyond_repair_can_be_filled_in_again() {
    let (world, healing) = (World::new(1), Options { heals: true, ..Options::SMALL });
    let headers = headers(&world, 1..9_000);
    for (pack, is_deleted) in [(0, true), (1, true), (1, false)] {
        let disk = Arc::new(MemoryFs::default());
        anchor(&open(&world, &disk, Options::SMALL), &headers);
        let skip = |batch: &mut Batch| batch.skip_to(headers[8_998].clone(), world.genesis.clone());
        write(&open(&world, &disk, Options::SMALL), skip).unwrap();
        let (path, size) = files_in(&disk, "store/headers").remove(pack);
        match is_deleted {
            true => disk.remove(&path).unwrap(),
            false => disk.edit(&path, |bytes| bytes[size as usize / 3..size as usize / 2].fill(0)),
        }
        let read_all = || open(&world, &disk, Options::SMALL).final_headers(Height(1)..=Height(8_999));
        assert!(matches!(read_all(), Err(StoreError::Damaged(_))), "a tool still says so");
        // It is started again half way.
        for part in [2, 1] {
            let (store, mut survey) = (open(&world, &disk, healing), tessel_store::Survey::default());
            (0..2_250).for_each(|_| survey.step(&store).unwrap());
            let hole = store.last_hole().unwrap();
            let lost = &headers[hole.start.0 as usize - 1..hole.end.0 as usize - 1];
            let newest = lost.iter().rev().take(lost.len() / part);
            write(&store, |batch| newest.for_each(|header| batch.backfill(header.clone()))).unwrap();
            write(&store, |_| ()).unwrap();
            assert_eq!(store.last_hole().is_none(), part == 1);
        }
        assert!(read_all().unwrap().iter().eq(headers.iter().map(Arc::as_ref)));
    }
}

#[test]
fn an_era_of_which_only_empty_bodies_came_back_is_not_taken_for_lost() {
    let (world, disk, mut blocks) = (World::new(100), Arc::new(MemoryFs::default()), Vec::new());
    (1..=12).for_each(|height| blocks.push(world.block(blocks.last(), height, height % 2)));
    let store = open(&world, &disk, Options::SMALL);
    blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    let (store, Block { header, body, transfers, .. }) =
        (open(&world, &disk, Options::SMALL), blocks[1].clone());
    write(&store, |batch| batch.prune(Height(1)..Height(5))).unwrap();
    write(&store, |batch| batch.recover(header, body, transfers)).unwrap();
    write(&open(&world, &disk, Options::SMALL), |_| ()).unwrap();
    assert!(open(&world, &disk, Options::SMALL).held().unwrap().contains(&Height(2)));
}

/// B87. Some tools copy no empty folders.
#[test]
fn eras_can_be_moved_behind_a_link_and_a_start_says_when_that_leads_nowhere() {
    let (world, folder) = (World::new(100), tempfile::tempdir().unwrap());
    let [path, moved, away] = ["store", "eras", "away"].map(|name| folder.path().join(name));
    let open = |path: &Path| Store::open_on(Arc::new(OsFs), path, world.chain.id(), None, THREADED);
    let blocks = Vec::from_iter(world.blocks(20).take(30));
    let commit = |blocks: &[Block]| {
        let store = open(&path).unwrap();
        blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    };
    commit(&blocks[..1]);
    ["headers", "eras", "snapshots"].iter().for_each(|name| fs::remove_dir(path.join(name)).unwrap());
    commit(&blocks[1..10]);
    fs::rename(path.join("eras"), &moved).unwrap();
    std::os::unix::fs::symlink(&moved, path.join("eras")).unwrap();
    commit(&blocks[10..]);
    assert!(files_under(&moved).len() >= 6);

    fs::rename(&moved, &away).unwrap();
    assert!(matches!(open(&path), Err(StoreError::Unmounted(link)) if link == path.join("eras")));
    fs::rename(&away, &moved).unwrap();
    let store = open(&path).unwrap();
    assert_eq!((world.audit(&store, &blocks).unwrap(), store.history_start().unwrap()), (30, Height(1)));
}

/// B276. An empty body has the same offset as the next one in its frame.
#[test]
fn an_empty_block_and_its_rival_keep_their_own_bodies_through_a_fold() {
    let world = World::new(100);
    for (empty_round, full_round) in [(2, 3), (3, 2)] {
        let disk = Arc::new(MemoryFs::default());
        let rivals = [world.block(None, empty_round, 0), world.block(None, full_round, 2_000)];
        let store = open(&world, &disk, Options::SMALL);
        write(&store, |batch| rivals.iter().for_each(|block| block.store(batch))).unwrap();
        write(&store, |batch| certify(batch, rivals[0].header.link())).unwrap();
        assert!(bytes_in(&disk, "store/eras") > 0, "nothing was folded");
        for Block { header, body, .. } in rivals {
            assert_eq!(store.body(&header.checkpoint()).unwrap(), Some(body));
        }
    }
}

#[test]
fn b640_an_era_that_is_pruned_makes_room_for_the_fold_that_waits() {
    let (world, disk) = (World::new(100), Arc::new(MemoryFs::default()));
    let open = || Store::small(disk.clone(), world.chain.id()).unwrap();
    let store = open();
    world.blocks(5).take(30).for_each(|block| world.commit(&store, &block, 100).unwrap());
    drop(store);
    let (store, first) = (open(), "store/eras/000000000000");
    assert_eq!(store.prunable_eras(Height(8)), [(Height(5), first.into())]);
    disk.set_hook(|call, path| match call {
        Call::Write(_) if path.starts_with("store/headers") => Err(io::ErrorKind::StorageFull.into()),
        _ => Ok(()),
    });
    assert!(write(&store, |batch| batch.prune(Height(1)..Height(5))).is_err());
    assert_eq!(files_in(&disk, first), []);
}
