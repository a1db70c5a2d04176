//! A validator whose disk has no room for a day of bodies prunes sooner, and by the same rules.

use tessel_protocol::{Height, ValidatorId};
use tessel_replica::{Era, Input, Limits, Message, Piece, Request, Room, Settings, Source};

use crate::harness::Cluster;

const DISK_BYTES: u64 = 30_000;
const SLOT_MS: u64 = 4_000;

/// Four validators that would keep a day of bodies, with what their hosts do.
struct Hosts {
    cluster: Cluster,
    rooms: [Room; 4],
    /// How much each disk has for the bodies that its validator is no keeper of.
    disks: [u64; 4],
    limits: Limits,
}

impl Hosts {
    fn new(disks: [u64; 4]) -> Self {
        let limits = Limits { era_blocks: 4, snapshot_interval_blocks: 4, ..Limits::default() };
        let mut hosts = Self { cluster: Cluster::healthy(4), rooms: Default::default(), disks, limits };
        for me in 0..4 {
            hosts.cluster.nodes[me].settings = Settings { limits, ..Settings::default() };
            hosts.restart(me);
        }
        hosts.cluster.run(10_000);
        hosts
    }

    fn restart(&mut self, me: usize) {
        self.cluster.cut_power(me);
        self.rooms[me] = Room::default();
        self.cluster.start(me);
    }

    fn keeps(&self, me: usize, height: Height) -> bool {
        Era::of(&self.limits, height).is_kept_by(&self.cluster.chain, ValidatorId(me as u16))
    }

    /// The bytes of the bodies that it holds and is no keeper of.
    fn taken(&self, me: usize) -> u64 {
        let store = self.cluster.store(me);
        let heights = store.held().unwrap().into_iter().flat_map(|run| run.start.0..run.end.0).map(Height);
        let passing = heights.filter(|&height| !self.keeps(me, height));
        passing.map(|height| u64::from(store.final_header(height).unwrap().unwrap().body.bytes)).sum()
    }

    /// Returns the most that each has taken.
    fn run(&mut self, slots: u32, payments: u64) -> [u64; 4] {
        let mut most = [0; 4];
        for _ in 0..slots {
            self.cluster.pay(1, payments);
            self.cluster.run(SLOT_MS);
            for (me, most) in most.iter_mut().enumerate() {
                let (taken, history) = (self.taken(me), self.cluster.status(me).history);
                *most = taken.max(*most);
                *self.cluster.nodes[me].files.room.lock() = Some(self.disks[me].saturating_sub(taken));
                if let Some(height) =
                    self.rooms[me].first_that_fits(self.cluster.store(me), &history).unwrap()
                {
                    self.cluster.take(me, Input::KeepFrom(height));
                }
            }
        }
        most
    }

    /// Every keeper can read each of its blocks, and nobody waits for any.
    fn check_whole(&self) {
        for me in 0..4 {
            let (store, status) = (self.cluster.store(me), self.cluster.status(me));
            let mut own = (1..=status.height.0).map(Height).filter(|&height| self.keeps(me, height));
            assert!(own.all(|height| store.reads_back(height).unwrap()), "validator {me}");
            assert!(status.history.lacking(store, status.height).is_empty(), "validator {me}");
        }
    }
}

#[test]
fn recent_bodies_stay_within_a_small_disk_and_use_most_of_it_while_a_large_one_keeps_them_all() {
    let mut hosts = Hosts::new([DISK_BYTES, DISK_BYTES, DISK_BYTES, u64::MAX]);
    let most = hosts.run(140, 30);
    assert!(most[..3].iter().all(|&most| most < DISK_BYTES) && most[3] > 2 * DISK_BYTES, "{most:?}");
    assert!((0..3).all(|me| hosts.taken(me) > DISK_BYTES / 2));
    assert_eq!(hosts.cluster.store(3).history_start().unwrap(), Height(1));
    hosts.check_whole();
}

#[test]
fn full_disks_drop_nothing_without_proof_and_then_keep_the_last_two_eras() {
    let mut hosts = Hosts::new([0; 4]);
    hosts.cluster.link = Box::new(
        |_, _, message| !matches!(message, Message::Pieces(it) if matches!(it[..], [Piece::Audited { .. }])),
    );
    hosts.run(20, 30);
    assert!((0..4).all(|me| hosts.cluster.store(me).history_start().unwrap() == Height(1)));

    hosts.cluster.link = Box::new(|_, _, _| true);
    hosts.run(60, 30);
    for me in 0..4 {
        let status = hosts.cluster.status(me);
        let last_two = Era::of(&hosts.limits, status.height - 4).start()..status.height + 1;
        assert_eq!(status.history.kept.gaps(&last_two).count(), 0);
        assert!(hosts.cluster.store(me).history_start().unwrap() > Height(20));
    }
    hosts.check_whole();
}

#[test]
fn after_a_power_cut_or_a_lost_store_it_fetches_only_what_fits_and_then_nothing_more() {
    let mut hosts = Hosts::new([DISK_BYTES, u64::MAX, u64::MAX, u64::MAX]);
    hosts.run(100, 30);
    for loses_store in [false, true] {
        if loses_store {
            hosts.cluster.cut_power(0);
            hosts.cluster.lose_store(0);
        }
        // Until its host has weighed the eras, a real link brings only a few of their blocks.
        let is_fetch = |message: &Message| {
            matches!(message, Message::Ask(Request::Pieces { source: Source::Record { .. }, .. }))
        };
        hosts.cluster.link = Box::new(move |_, _, message| !is_fetch(message));
        hosts.restart(0);
        hosts.run(3, 0);
        hosts.cluster.link = Box::new(|_, _, _| true);
        assert!(hosts.run(40, 0)[0] < DISK_BYTES && hosts.taken(0) > DISK_BYTES / 2);
        hosts.check_whole();

        hosts.cluster.link = Box::new(move |_, _, message| {
            assert!(!is_fetch(message), "it fetches what it has pruned");
            true
        });
        hosts.run(15, 30);
    }
}

#[test]
fn b2064_what_a_disk_gave_up_while_it_was_full_is_counted_and_comes_back_with_the_room() {
    let mut hosts = Hosts::new([u64::MAX; 4]);
    hosts.run(40, 30);
    let unfit = |hosts: &Hosts| hosts.cluster.status(0).history.unfit_blocks();
    for _ in 0..2 {
        assert_eq!((unfit(&hosts), hosts.cluster.store(0).history_start().unwrap()), (0, Height(1)));
        hosts.disks[0] = 0;
        hosts.run(20, 0);
        let (store, height) = (hosts.cluster.store(0), hosts.cluster.status(0).height);
        let gaps = Vec::from_iter(store.held().unwrap().gaps(&(Height(1)..height)));
        let gone: u64 = gaps.iter().map(|run| u64::from(run.end.0 - run.start.0)).sum();
        assert!(gone > 0);
        assert_eq!(unfit(&hosts), gone);
        hosts.disks[0] = u64::MAX;
        hosts.run(20, 0);
    }
    assert_eq!((unfit(&hosts), hosts.cluster.store(0).history_start().unwrap()), (0, Height(1)));
    hosts.check_whole();
}
