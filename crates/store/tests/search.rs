//! B930. Bodies come back from their eras' files after the loss of the pack that said where they are.

mod common;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use common::{Block, World, content, files_in, find, flip, write};
use tessel_ledger::Transfers;
use tessel_protocol::{Header, Height, Operation, Signature, Signers, encode};
use tessel_store::fs::{Call, Fs};
use tessel_store::{ErasDisk, Heights, MemoryFs, Options, Search, Searcher, Store, Survey};

/// Those of the first pack.
const LOST: usize = 12;
const ALL: [Range<Height>; 1] = [Height(1)..Height(25)];
const OPTIONS: Options = Options { heals: true, era_blocks: 8, ..Options::SMALL };

struct Archive {
    world: World,
    blocks: Vec<Block>,
    disk: Arc<MemoryFs>,
    options: Options,
}

impl Searcher for Archive {
    fn check(&self, header: &Arc<Header>, record: Bytes) -> Option<(Bytes, Arc<Transfers>)> {
        let Block { body, transfers, .. } = &self.blocks[header.height.0 as usize - 1];
        (record == [&body[..], &transfers.nonces()].concat()).then(|| (body.clone(), transfers.clone()))
    }

    fn is_stopped(&self) -> bool {
        false
    }
}

impl Archive {
    /// Every fifth block is empty.
    fn planned(transfers: u32, eras_disk: ErasDisk) -> Self {
        Self::with_bodies(transfers, eras_disk, &[])
    }

    /// The first blocks have these bodies, and no transfer.
    fn with_bodies(transfers: u32, eras_disk: ErasDisk, bodies: &[Vec<u8>]) -> Self {
        let (world, mut blocks) = (World::new(100), Vec::new());
        for round in (1..=LOST as u32).map(|height| 2 * height).chain(4_100..4_112) {
            let given = bodies.get(blocks.len());
            let mut block = world.block(
                blocks.last(),
                round,
                if round % 5 == 0 || given.is_some() { 0 } else { transfers },
            );
            if let Some(body) = given {
                block.body = body.clone().into();
                Arc::make_mut(&mut block.header).body.bytes = body.len() as u32;
            }
            blocks.push(block);
        }
        Self { world, blocks, disk: Arc::default(), options: Options { eras_disk, ..OPTIONS } }
    }

    fn open(&self) -> Store {
        let (chain, disk) = (&self.world.chain, self.disk.clone());
        Store::open_on(disk, "store".as_ref(), chain.id(), Some(("data".as_ref(), chain)), self.options)
            .unwrap()
    }

    fn commit_from(&self, first: usize) {
        let store = self.open();
        self.blocks[first..].iter().for_each(|block| self.world.commit(&store, block, 99).unwrap());
        drop(store);
        write(&self.open(), |_| ()).unwrap();
    }

    /// Removes the first pack, and gives the store its headers again.
    fn lose_a_pack(&self) -> (Store, Search) {
        self.disk.remove("store/headers/000000000000".as_ref()).unwrap();
        let store = self.open();
        let mut search = Search::begin(&store);
        self.world.load(&store).unwrap();
        assert_eq!(store.final_header(Height(1)).unwrap(), None);
        search.step(&store, &ALL.into(), self);
        write(&store, |batch| {
            self.blocks[..LOST].iter().rev().for_each(|it| batch.backfill(it.header.clone()))
        })
        .unwrap();
        assert_eq!(store.unsearched(&store.lost()), [Height(1)..Height(13)].into());
        (store, search)
    }

    fn expect_back_but(&self, store: Store, mut search: Search, lost: Heights) {
        search.step(&store, &ALL.into(), self);
        assert_eq!((store.lost(), store.unsearched(&store.lost())), (lost.clone(), Heights::new()));
        drop(store);
        let store = self.open();
        assert_eq!((self.world.audit(&store, &self.blocks).unwrap(), store.lost()), (24, lost));
    }
}

fn one(height: u32) -> Heights {
    [Height(height)..Height(height + 1)].into()
}

/// Large bodies stay in their segments, and small ones are copied out.
#[test]
fn b930_bodies_come_back_from_files_of_either_kind_on_either_disk() {
    for (transfers, eras_disk) in
        [5, 300].into_iter().flat_map(|it| [(it, ErasDisk::Same), (it, ErasDisk::Other)])
    {
        let archive = Archive::planned(transfers, eras_disk);
        archive.commit_from(0);
        assert_eq!(find(&archive.disk, &archive.blocks[0].body).1 == 0, transfers == 5);
        let (store, search) = archive.lose_a_pack();
        archive.expect_back_but(store, search, Heights::new());
    }
}

#[test]
fn b930_bodies_come_back_from_among_abandoned_ones() {
    let archive = Archive::planned(5, ErasDisk::Same);
    let store = archive.open();
    for (place, block) in archive.blocks[..3].iter().enumerate() {
        let rival = archive.world.block(archive.blocks[..place].last(), block.header.round.0 - 1, 7);
        write(&store, |batch| [&rival, block].iter().for_each(|it| it.store(batch))).unwrap();
    }
    drop(store);
    write(&archive.open(), |_| ()).unwrap();
    archive.commit_from(0);
    assert!(find(&archive.disk, &archive.blocks[0].body).1 > 0);
    let (store, search) = archive.lose_a_pack();
    archive.expect_back_but(store, search, Heights::new());
}

#[test]
fn b930_a_wrong_bit_anywhere_in_a_file_costs_at_most_the_body_that_it_is_in() {
    for transfers in [5, 300] {
        let whole = Archive::planned(transfers, ErasDisk::Same);
        whole.commit_from(0);
        let (path, start) = find(&whole.disk, &whole.blocks[1].body);
        let end = start + whole.blocks[1].body.len();
        let first_frame = (transfers == 300).then_some((3, Heights::new()));
        for (byte, lost) in
            [(start, one(2)), (start + 40, one(2)), (end, one(2))].into_iter().chain(first_frame)
        {
            let archive = Archive {
                disk: MemoryFs::clone(&whole.disk).into(),
                ..Archive::planned(transfers, ErasDisk::Same)
            };
            flip(&archive.disk, &path, 8 * byte + 7);
            let (store, search) = archive.lose_a_pack();
            archive.expect_back_but(store, search, lost);
        }
    }
}

#[test]
fn b930_a_search_whose_reads_failed_changes_no_file_of_bodies_and_is_made_again() {
    let archive = Archive::planned(5, ErasDisk::Same);
    archive.commit_from(0);
    let files = Vec::from_iter(files_in(&archive.disk, "store/eras").into_iter().map(|(path, _)| path));
    let contents = || Vec::from_iter(files.iter().map(|path| content(&archive.disk, path)));
    let (before, (store, mut search)) = (contents(), archive.lose_a_pack());
    let fails = |call, path: &Path| matches!(call, Call::Read(_)) && path.starts_with("store/eras");
    archive.disk.set_hook(
        move |call, path| if fails(call, path) { Err(io::Error::from_raw_os_error(5)) } else { Ok(()) },
    );
    search.step(&store, &ALL.into(), &archive);
    assert!(store.lost().contains(&Height(1)));
    archive.disk.set_hook(|_, _| Ok(()));
    archive.expect_back_but(store, search, Heights::new());
    assert!(contents() == before);
}

/// A stamp and the next body's operations read as one body too.
#[test]
fn b930_bodies_with_no_transfer_come_back_in_any_order() {
    let present = encode(&Operation::Present { signers: Signers::of(1, []), signature: Signature([7; 96]) });
    let operations = [&[0x81, 0, 1, present.len() as u8][..], &present].concat();
    let stamp = [&[0x80, 0][..], &[9; 32]].concat();
    let kinds = [[&stamp[..], &operations].concat(), stamp, operations];
    for order in 0..27 {
        let bodies = [1, 3, 9].map(|place| kinds[order / place % 3].clone());
        let archive = Archive::with_bodies(5, ErasDisk::Same, &bodies);
        archive.commit_from(0);
        let (store, search) = archive.lose_a_pack();
        archive.expect_back_but(store, search, Heights::new());
    }
}

#[test]
fn b1073_a_pack_that_could_not_be_read_counts_as_damage_until_it_can_be_or_is_removed() {
    for is_removed in [false, true] {
        let (archive, pack) = (Archive::planned(5, ErasDisk::Same), Path::new("store/headers/000000000000"));
        archive.commit_from(0);
        let (store, mut survey) = (archive.open(), Survey::default());
        let fails = move |call, path: &Path| matches!(call, Call::Read(_)) && path == pack;
        archive.disk.set_hook(
            move |call, path| if fails(call, path) { Err(io::Error::from_raw_os_error(5)) } else { Ok(()) },
        );
        assert!(!store.is_damaged() && store.final_header(Height(1)).is_err());
        _ = survey.step(&store);
        assert!(store.is_damaged());
        if is_removed {
            archive.disk.remove(pack).unwrap();
        } else {
            archive.disk.set_hook(|_, _| Ok(()));
        }
        _ = survey.step(&store);
        assert_eq!(store.final_header(Height(1)).unwrap().is_none(), is_removed);
        assert_eq!((store.is_damaged(), store.last_hole().is_some()), (is_removed, is_removed));
    }
}
