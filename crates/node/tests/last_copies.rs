//! Whole nodes keep the last copies of old blocks, and get them back from whoever has them.

use std::io::Write;
use std::num::NonZeroU32;
use std::path::Path;
use std::time::{Duration, Instant};

use tessel_node::devnet::{self, Devnet, Plan};
use tessel_node::{Config, Hooks, Node};
use tessel_protocol::{Height, fixture};
use tessel_replica::OldBlock;

/// Far longer than anything takes, so that only a node that is stuck fails a test.
const PATIENCE: Duration = Duration::from_secs(300);

/// A lone validator. Its epochs are short, and each has a file of headers to itself.
fn found(folder: &Path) -> Config {
    found_with(folder, 8)
}

fn found_with(folder: &Path, epoch_slots: u32) -> Config {
    let parameters = fixture::PARAMETERS.with_epoch_slots(epoch_slots);
    let plan = Plan {
        seed: rand::random(),
        validators: 1,
        wallets: 10,
        start: tessel_node::now(),
        slot_ms: 200,
        parameters,
    };
    Config {
        era_blocks: NonZeroU32::new(32),
        ..Devnet::derive(plan).unwrap().write_local(folder).unwrap().remove(0)
    }
}

fn follower(folder: &Path, name: &str, upstream: &Node) -> Config {
    let config = Config::follower(folder, vec![upstream.url()], devnet::free_addresses(1).unwrap()[0]);
    Config { era_blocks: NonZeroU32::new(32), ..config }.write(&folder.join(name)).unwrap()
}

fn start(config: &Config) -> Node {
    Node::start(config.clone(), Hooks::default()).unwrap()
}

fn until(what: &str, is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < PATIENCE, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn history_start(node: &Node) -> Height {
    node.handle().store().history_start().unwrap()
}

fn copy_store(from: &Config, to: &Config) {
    std::fs::create_dir_all(&to.data).unwrap();
    let copy = std::process::Command::new("cp").arg("-R").args([from.store_path(), to.store_path()]).status();
    assert!(copy.unwrap().success());
}

/// Deletes the second epoch's headers and every body before the newest snapshot, and waits until all are back.
fn lose_and_mend(validator: Node, config: &Config) -> Node {
    until("it has a snapshot", || !validator.handle().store().snapshot_heights().unwrap().is_empty());
    let (store, mut batch) = (validator.handle().store(), tessel_store::Batch::default());
    let headers = store.final_headers(Height(1)..=Height(256)).unwrap();
    batch.prune(Height(1)..Height(257));
    store.write(batch).unwrap();
    drop(validator);
    // A start folds the log.
    let (validator, pack) = (start(config), config.store_path().join("headers/000001048576"));
    until("it has folded", || pack.exists());
    drop(validator);
    std::fs::remove_file(pack).unwrap();

    let validator = start(config);
    let store = validator.handle().store();
    until("it is whole", || (1..=256).all(|height| store.reads_back(Height(height)).unwrap()));
    let closing = store.handover(1).unwrap();
    assert!(store.finalization(closing.finality.last()).unwrap().is_some(), "B926");
    for header in headers {
        assert!(store.justification(&header).unwrap().is_some());
        assert_eq!(store.finality_proof(header.height).unwrap().unwrap().header, header);
    }
    validator
}

#[test]
fn b834_a_lone_validator_gets_lost_headers_and_bodies_from_an_upstream() {
    let folder = tempfile::tempdir().unwrap();
    let config = found(folder.path());
    let validator = start(&config);
    let archive = start(&Config { archive: true, ..follower(folder.path(), "archive", &validator) });
    until("the archive is whole", || {
        archive.handle().tip().height > Height(256) && history_start(&archive) == Height(1)
    });
    // At its new address the archive does not find it.
    let http = devnet::free_addresses(1).unwrap()[0];
    let follower = Config::follower(folder.path(), vec![archive.url()], http).follower;
    lose_and_mend(validator, &Config { http, follower, ..config });
}

#[test]
fn b632_an_archive_that_no_validator_knows_of_hands_them_back_through_a_follower_that_has_pruned_them() {
    let folder = tempfile::tempdir().unwrap();
    let config = found(folder.path());
    let validator = start(&config);
    let middle = start(&Config { keep_bodies: Some(8), ..follower(folder.path(), "middle", &validator) });
    let archive = start(&Config { archive: true, ..follower(folder.path(), "archive", &middle) });
    until("the archive is whole", || {
        archive.handle().tip().height > Height(256) && history_start(&archive) == Height(1)
    });
    until("the follower has pruned", || history_start(&middle) > Height(128));
    // A follower prunes only while its upstream is there to offer the blocks.
    let _validator = lose_and_mend(validator, &config);
    until("the follower has pruned again", || {
        !middle.handle().store().held().unwrap().contains(&Height(100))
    });
}

#[test]
fn b920_a_keeper_that_is_started_as_a_follower_prunes_none_of_what_it_held() {
    let folder = tempfile::tempdir().unwrap();
    let config = found(folder.path());
    let validator = start(&config);
    until("it has two eras", || validator.handle().tip().height > Height(64));
    let former = Config { keep_bodies: Some(8), ..follower(folder.path(), "former", &validator) };
    drop(validator);
    copy_store(&config, &former);

    let (_validator, former) = (start(&config), start(&former));
    until("it has pruned", || {
        history_start(&former) > Height(1) && former.handle().tip().height > Height(400)
    });
    assert!((1..=64).all(|height| former.handle().store().reads_back(Height(height)).unwrap()));
}

#[test]
fn b252_a_lone_validator_that_has_lost_its_newest_pack_catches_up_from_its_upstream_and_goes_on() {
    [8, 100_000].into_iter().for_each(lose_the_newest_pack);
}

fn lose_the_newest_pack(epoch_slots: u32) {
    let folder = tempfile::tempdir().unwrap();
    let config = found_with(folder.path(), epoch_slots);
    let validator = start(&config);
    let archive = Config { archive: true, ..follower(folder.path(), "archive", &validator) };
    until("it has some blocks", || validator.handle().tip().height > Height(80));
    let chain = validator.handle().chain().at_genesis().clone();
    drop(validator);
    // The first write after an opening folds the log.
    let store = config.open_store(&chain).unwrap();
    let height = store.applied().unwrap().unwrap().height;
    { store }.write(Default::default()).unwrap();
    copy_store(&config, &archive);
    let packs = std::fs::read_dir(config.store_path().join("headers")).unwrap();
    std::fs::remove_file(packs.map(|it| it.unwrap().path()).max().unwrap()).unwrap();

    let archive = start(&archive);
    let follower = Config::follower(folder.path(), vec![archive.url()], config.http).follower;
    let validator = start(&Config { follower, ..config });
    until("it goes on", || {
        validator.handle().tip().height > height + 8 && history_start(&validator) == Height(1)
    });
}

#[test]
fn b921_a_node_whose_checkpoint_was_in_a_lost_pack_claims_no_fork() {
    let folder = tempfile::tempdir().unwrap();
    let validator = start(&found(folder.path()));
    until("it has an epoch", || validator.handle().chain().epoch().number > 0);
    until("it has stored a checkpoint", || validator.handle().store().checkpoint().unwrap().is_some());
    let (checkpoint, file) =
        (validator.handle().store().checkpoint().unwrap().unwrap(), folder.path().join("trusted"));
    std::fs::write(&file, serde_json::to_vec(&checkpoint).unwrap()).unwrap();
    let config = Config { checkpoint: Some(file), ..follower(folder.path(), "follower", &validator) };
    let node = start(&config);
    let is_past = |height: Height| height > checkpoint.header.height + 64;
    until("it has a snapshot", || {
        node.handle().store().snapshot_heights().unwrap().pop().is_some_and(is_past)
    });
    drop(node);
    config.open_store(validator.handle().chain().at_genesis()).unwrap().write(Default::default()).unwrap();
    let pack = u64::from(checkpoint.header.epoch()) << 20;
    std::fs::remove_file(config.store_path().join(format!("headers/{pack:012}"))).unwrap();

    let (epoch, node) = (validator.handle().chain().epoch().number, start(&config));
    until("it goes on", || {
        node.handle().chain().epoch().number > epoch && node.handle().status().doubt.is_none()
    });
}

#[test]
fn b930_an_archive_that_has_the_last_copies_finds_them_after_losing_their_pack() {
    let folder = tempfile::tempdir().unwrap();
    let config = found(folder.path());
    let validator = start(&config);
    let archive = Config { archive: true, ..follower(folder.path(), "archive", &validator) };
    until("it has a snapshot", || !validator.handle().store().snapshot_heights().unwrap().is_empty());
    let (chain, store) = (validator.handle().chain().at_genesis().clone(), validator.handle().store());
    assert!(
        store
            .final_headers(Height(1)..=Height(256))
            .unwrap()
            .iter()
            .any(|it| it.epoch() == 1 && it.body.bytes > 0)
    );
    drop(validator);
    copy_store(&config, &archive);
    // The first write after an opening folds the log. The validator's fold leaves out what it has pruned.
    archive.open_store(&chain).unwrap().write(Default::default()).unwrap();
    let mut batch = tessel_store::Batch::default();
    batch.prune(Height(1)..Height(257));
    config.open_store(&chain).unwrap().write(batch).unwrap();
    std::fs::remove_file(archive.store_path().join("headers/000001048576")).unwrap();

    let (_validator, archive) = (start(&config), start(&archive));
    until("it is whole", || (1..=256).all(|it| archive.handle().store().reads_back(Height(it)).unwrap()));
}

#[test]
fn b957_an_archive_finds_the_last_copies_that_were_behind_rot_in_its_log() {
    let folder = tempfile::tempdir().unwrap();
    let config = found_with(folder.path(), 100_000);
    let validator = start(&config);
    let archive = Config { archive: true, ..follower(folder.path(), "archive", &validator) };
    until("it has a snapshot", || !validator.handle().store().snapshot_heights().unwrap().is_empty());
    let (node, chain) = (validator.handle(), validator.handle().chain().at_genesis().clone());
    let read = |height| OldBlock::read(node.store(), &chain, Height(height), &node.tip().state).unwrap();
    let blocks = Vec::from_iter((1..=64).filter_map(read));
    assert!(blocks.iter().any(|block| !block.body.is_empty()));
    // A fold leaves out only what was pruned in the segment that it folds.
    let mut batch = tessel_store::Batch::default();
    batch.prune(Height(1)..Height(65));
    node.store().write(batch).unwrap();
    drop(validator);
    config.open_store(&chain).unwrap().write(Default::default()).unwrap();
    copy_store(&config, &archive);

    let (store, mut batch) = (archive.open_store(&chain).unwrap(), tessel_store::Batch::default());
    blocks.into_iter().for_each(|it| batch.recover(it.header, it.body, it.transfers));
    store.write(Default::default()).and_then(|()| store.write(batch)).unwrap();
    drop(store);
    let segments = std::fs::read_dir(archive.store_path().join("log")).unwrap();
    let segment = segments.map(|it| it.unwrap().path()).max().unwrap();
    std::fs::File::options().write(true).open(segment).unwrap().write_all(&[0xff; 8]).unwrap();

    let (_validator, archive) = (start(&config), start(&archive));
    until("it is whole", || (1..=64).all(|it| archive.handle().store().reads_back(Height(it)).unwrap()));
}
