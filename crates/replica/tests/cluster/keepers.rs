//! Validators fetch old blocks of many pages from each other, for themselves and for clients.

use std::cell::Cell;
use std::ops::Range;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use tessel_ledger::Transfers;
use tessel_protocol::{Header, Height, ValidatorId};
use tessel_replica::{Era, Errand, Found, Input, Limits, Message, Piece, Request, Settings};
use tessel_store::fs::{Call, Fs};
use tessel_store::{Batch, Search, Searcher, Survey};

use crate::harness::{Cluster, MINUTE_MS};

/// Four validators that keep so many bodies, well after a block of 30 kB. Returns its height and its era.
pub fn keeping(bodies: u32) -> (Cluster, Height, Era) {
    let limits = Limits { era_blocks: 4, snapshot_interval_blocks: 4, ..Limits::default() };
    let mut cluster = Cluster::healthy(4);
    for me in 0..4 {
        cluster.cut_power(me);
        cluster.nodes[me].settings = Settings { keep_bodies: Some(bodies), limits, ..Settings::default() };
        cluster.start(me);
    }
    cluster.run(10_000);
    cluster.pay(0, 800);
    cluster.run(40_000);
    let headers = cluster.store(0).final_headers(Height(1)..=cluster.status(0).height).unwrap();
    let header = headers.iter().max_by_key(|header| header.body.size()).unwrap();
    assert!(header.body.size() > 30_000);
    (cluster, header.height, Era::of(&limits, header.height))
}

/// Four validators that have pruned a block of 30 kB, but for its keepers. Returns its height, and the one that has.
fn pruned() -> (Cluster, Height, usize) {
    let (cluster, height, era) = keeping(4);
    let holds = |me: usize| cluster.store(me).held().unwrap().contains(&height);
    assert!((0..4).all(|me| holds(me) == era.is_kept_by(&cluster.chain, ValidatorId(me as u16))));
    let other = (0..4).find(|&me| !holds(me)).unwrap();
    (cluster, height, other)
}

fn seek(cluster: &mut Cluster, me: usize, height: Height) -> Found {
    cluster.take(me, Input::Errand { ticket: 0, errand: Errand::Block(height) });
    assert!(cluster.run_until(36_000, |it| !it.nodes[me].found.is_empty()));
    cluster.nodes[me].found.remove(0)
}

fn is_page(message: &Message) -> bool {
    matches!(message, Message::Pieces(pieces) if matches!(pieces[..], [Piece::Record(_)]))
}

#[test]
fn a_client_gets_a_pruned_block_from_the_one_keeper_that_gives_it_though_a_third_of_its_pages_are_lost() {
    let (mut cluster, height, other) = pruned();
    let (giver, pages) = ((0..4).rfind(|&it| it != other).unwrap(), Cell::new(0));
    cluster.link = Box::new(move |from, _, message| {
        !is_page(message) || (from == giver && pages.replace(pages.get() + 1) % 3 > 0)
    });
    let Found::Block(block) = seek(&mut cluster, other, height) else { panic!("it found nothing") };
    assert_eq!(cluster.store(giver).body(&block.header.checkpoint()).unwrap().as_ref(), Some(&block.body));
    assert_eq!(block.header.height, height);
    assert!(!cluster.store(other).held().unwrap().contains(&height));
}

#[test]
fn a_client_is_not_told_that_nobody_has_a_block_whose_keepers_are_only_out_of_reach() {
    let (mut cluster, height, other) = pruned();
    cluster.link = Box::new(move |_, to, _| to != other);
    assert!(matches!(seek(&mut cluster, other, height), Found::Busy));
}

/// As on a chain that pruned before it had keepers.
#[test]
fn keepers_that_all_lack_an_era_take_it_from_an_archive_and_each_page_is_sent_once() {
    let (mut cluster, height, archive) = pruned();
    cluster.cut_power(archive);
    cluster.nodes[archive].settings.keep_bodies = None;
    cluster.start(archive);
    assert!(cluster.run_until(MINUTE_MS, |it| it.store(archive).history_start().unwrap() == Height(1)));

    let (keepers, pages) = (Vec::from_iter((0..4).filter(|&it| it != archive)), Rc::new(Cell::new(0)));
    let counted = Rc::clone(&pages);
    cluster.link = Box::new(move |_, _, message| {
        counted.set(counted.get() + usize::from(is_page(message)));
        true
    });
    for &keeper in &keepers {
        let mut batch = Batch::default();
        batch.prune(height..height + 1);
        cluster.store(keeper).write(batch).unwrap();
    }
    let have_it = |it: &Cluster| keepers.iter().all(|&me| it.store(me).held().unwrap().contains(&height));
    assert!(cluster.run_until(MINUTE_MS, have_it));
    let block = cluster.store(archive).final_header(height).unwrap().unwrap().body.size();
    assert!(pages.get() <= 3 * (block / 1_344 + 2), "{} pages for {block} bytes", pages.get());
}

#[test]
fn a_validator_counts_the_copies_of_each_era_and_sees_them_fall() {
    let (mut cluster, _, _) = pruned();
    assert_eq!(cluster.status(0).history.fewest_copies(), Some(3));
    cluster.cut_power(1);
    assert!(cluster.run_until(2 * MINUTE_MS, |it| it.status(0).history.fewest_copies() == Some(2)));
}

#[test]
fn b645_copies_that_were_only_out_of_reach_soon_count_again() {
    let (mut cluster, _, _) = pruned();
    cluster.run(MINUTE_MS);
    cluster.link = Box::new(|_, _, _| false);
    cluster.run(3 * MINUTE_MS);
    assert!(cluster.status(0).history.fewest_copies() < Some(2));
    cluster.link = Box::new(|_, _, _| true);
    assert!(cluster.run_until(MINUTE_MS, |it| it.status(0).history.fewest_copies() >= Some(2)));
}

/// B251.
#[test]
fn a_keeper_whose_files_have_just_been_deleted_does_not_say_that_it_holds_those_blocks() {
    let (mut cluster, height, asker) = pruned();
    let (keeper, claims) = ((asker + 1) % 4, Rc::new(Cell::new(None)));
    let Range { start, end } = Era::of(&cluster.nodes[keeper].settings.limits, height).heights();
    let noted = Rc::clone(&claims);
    cluster.link = Box::new(move |_, _, message| {
        if let Message::Pieces(pieces) = message
            && let [Piece::Holding(holding)] = &pieces[..]
        {
            noted.set(Some(holding.runs.iter().any(|&(start, end)| (start..end).contains(&height))));
        }
        !matches!(message, Message::Ask(Request::Holding { .. }))
    });
    // A start moves the log's bodies to the folder of their era.
    cluster.cut_power(keeper);
    cluster.start(keeper);
    cluster.run(10_000);
    cluster.nodes[keeper].files.remove_folder(Path::new("store/eras/000000000000")).unwrap();

    claims.set(None);
    let message = Message::Ask(Request::Holding { start, end }).into();
    cluster.take(keeper, Input::Message { from: ValidatorId(asker as u16), message });
    assert!(cluster.run_until(1_000, |_| claims.get().is_some()));
    assert_eq!(claims.get(), Some(false));
}

#[test]
fn b744_a_validator_is_not_sure_of_a_search_until_it_has_the_eras_that_it_keeps() {
    let (mut cluster, height, other) = pruned();
    let is_sure = |it: &Cluster, me: usize| {
        it.status(me).history.is_searchable(it.store(me), it.status(me).height).unwrap()
    };
    let (keeper, mut batch) = ((other + 1) % 4, Batch::default());
    // As a snapshot leaves it, after the loss of a disk.
    batch.prune(height..height + 1);
    cluster.store(keeper).write(batch).unwrap();
    assert!(is_sure(&cluster, other) && !is_sure(&cluster, keeper));
    assert!(cluster.run_until(MINUTE_MS, |it| is_sure(it, keeper)));
    assert!(cluster.store(keeper).held().unwrap().contains(&height));
}

#[test]
fn b1180_nor_while_it_cannot_read_a_last_copy_that_its_index_lacks() {
    let (mut cluster, height, other) = pruned();
    let (keeper, mut batch) = ((other + 1) % 4, Batch::default());
    let is_sure = |it: &Cluster| it.status(keeper).history.is_searchable(it.store(keeper), height).unwrap();
    batch.prune(height..height + 1);
    // A start moves the log's bodies to the folder of their era.
    cluster.cut_power(keeper);
    cluster.start(keeper);
    cluster.run(10_000);
    cluster.cut_power(keeper);
    (0..4).filter(|&me| me != keeper).for_each(|me| cluster.store(me).write(batch.clone()).unwrap());
    let (files, size) = (
        cluster.nodes[keeper].files.clone(),
        cluster.store(other).final_header(height).unwrap().unwrap().body.size(),
    );
    files.remove_folder(Path::new("store/index")).unwrap();
    files.set_hook(move |call, path| match call == Call::Read(size) && path.starts_with("store/eras") {
        true => Err(std::io::Error::from_raw_os_error(5)),
        false => Ok(()),
    });
    cluster.start(keeper);
    assert!(!cluster.store(keeper).reads_back(height).unwrap());
    assert!(cluster.run_until(4 * MINUTE_MS, |it| it.status(keeper).history.given_up.contains(&height)));
    assert!(!is_sure(&cluster));
    files.set_hook(|_, _| Ok(()));
    Survey::default().step(cluster.store(keeper)).unwrap();
    assert!(cluster.run_until(MINUTE_MS, is_sure));
}

struct FindsNothing;

impl Searcher for FindsNothing {
    fn check(&self, _: &Arc<Header>, _: Bytes) -> Option<(Bytes, Arc<Transfers>)> {
        None
    }

    fn is_stopped(&self) -> bool {
        false
    }
}

#[test]
fn b1180_nor_while_it_cannot_read_what_it_set_aside_if_it_has_forgotten_the_block() {
    let (mut cluster, height, other) = pruned();
    let (keeper, mut batch) = ((other + 1) % 4, Batch::default());
    batch.prune(height..height + 1);
    (0..4).for_each(|me| cluster.store(me).write(batch.clone()).unwrap());
    assert!(cluster.run_until(4 * MINUTE_MS, |it| it.status(keeper).history.given_up.contains(&height)));
    let (files, store) = (&cluster.nodes[keeper].files, cluster.store(keeper));
    files.create(Path::new("store/damaged/000000000001")).unwrap();
    files.set_hook(|_, path| match path.starts_with("store/damaged") {
        true => Err(std::io::Error::from_raw_os_error(5)),
        false => Ok(()),
    });
    let sought = [height..height + 1].into();
    let is_sure = || cluster.status(keeper).history.is_searchable(store, height).unwrap();
    let mut search = Search::begin(store);
    search.step(store, &sought, &FindsNothing);
    assert!(store.may_yet_read(&sought) && !is_sure());
    files.set_hook(|_, _| Ok(()));
    search.step(store, &sought, &FindsNothing);
    assert!(is_sure());
}

#[test]
fn b924_a_validator_lets_its_host_seek_a_body_before_it_logs_that_nobody_has_it() {
    let (mut cluster, height, other) = pruned();
    let (keeper, mut batch) = ((other + 1) % 4, Batch::default());
    batch.prune(height..height + 1);
    (0..4).for_each(|me| cluster.store(me).write(batch.clone()).unwrap());
    let seeks = |it: &Cluster, me: usize| it.status(me).history.sought.contains(&height);
    assert!(cluster.run_until(MINUTE_MS, |it| seeks(it, keeper)));
    assert!(matches!(seek(&mut cluster, keeper, height), Found::Busy));
    assert!(cluster.status(keeper).history.given_up.is_empty());
    assert!(!cluster.run_until(MINUTE_MS / 2, |it| it.nodes[keeper].has_logged_a_lack));
    assert!(cluster.run_until(3 * MINUTE_MS, |it| it.nodes[keeper].has_logged_a_lack));
    assert!(matches!(seek(&mut cluster, keeper, height), Found::Nothing));
    // One that is no keeper seeks it too after its next census, since an archive may follow only that one.
    seek(&mut cluster, other, height);
    assert!(cluster.run_until(MINUTE_MS, |it| seeks(it, other)));
}
