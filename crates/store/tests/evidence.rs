//! A store and the file `evidence`, put back from copies of different ages.

use std::path::Path;
use std::sync::Arc;

use tessel_protocol::{Chain, EpochId, Evidence, Offence, fixture};
use tessel_store::fs::{Draft, Fs};
use tessel_store::{Batch, MemoryFs, Options, Store};

/// A node of a chain that was founded by four.
struct Node {
    disk: Arc<MemoryFs>,
    chain: Chain,
}

impl Node {
    fn new() -> Self {
        Self { disk: Arc::default(), chain: Chain::clone(&fixture::credulous_chain(4)) }
    }

    fn open(&self) -> Store {
        let guards = Some((Path::new("data"), &self.chain.in_epoch(0).unwrap()));
        Store::open_on(self.disk.clone(), "data/store".as_ref(), self.chain.id(), guards, Options::SMALL)
            .unwrap()
    }

    /// Closes epoch 0 in this round.
    fn hand_over(&mut self, round: u32, left: &[u16], seated: &[u16]) {
        let (chain, mut batch) = (&self.chain, Batch::default());
        let terms = fixture::terms(chain, *chain.parameters(), left, seated);
        let handover = fixture::handover(chain, fixture::header(chain, None, round), terms, 0);
        batch.trust(handover.finality.header.clone().into());
        batch.handover(handover.clone().into());
        self.open().write(batch).unwrap();
        self.chain = chain.after(&handover).unwrap();
    }

    /// Returns all the evidence of that epoch.
    fn convict(&self, epoch: u32, culprits: &[u16]) -> Evidence {
        let (store, chain, mut batch) = (self.open(), self.chain.in_epoch(epoch).unwrap(), Batch::default());
        let [first, second] = [0, 1]
            .map(|branch| fixture::certificate(&chain, fixture::finalize(9, branch), culprits.to_vec()));
        let mut evidence = self.holds(&store, epoch).unwrap_or_else(|| Evidence::new(&chain));
        evidence.add(&Offence::votes(first, second).verify(&chain).unwrap(), &chain);
        batch.evidence(evidence.clone().into());
        store.write(batch).unwrap();
        evidence
    }

    fn holds(&self, store: &Store, epoch: u32) -> Option<Evidence> {
        store.evidence_in(&self.chain.in_epoch(epoch).unwrap()).map(Arc::unwrap_or_clone)
    }

    fn back_up(&self) -> bytes::Bytes {
        let file = self.disk.open("data/evidence".as_ref()).unwrap();
        file.read(0, file.size().unwrap() as usize).unwrap()
    }

    fn restore(&self, backup: bytes::Bytes) {
        Draft::replace(&*self.disk, "data/evidence".as_ref(), backup).unwrap();
    }

    /// The evidence of both epochs, with the store and then after its loss. The second must be the one that a node shows.
    fn assert_holds(&self, expected: [Evidence; 2]) {
        for _ in 0..2 {
            let store = self.open();
            assert_eq!([0, 1].map(|epoch| self.holds(&store, epoch)), expected.clone().map(Some));
            assert_eq!(store.evidence().unwrap().as_ref(), expected.last());
            drop(store);
            self.disk.remove_folder("data/store".as_ref()).unwrap();
        }
    }
}

#[test]
fn b653_an_old_file_erases_no_charge_and_a_lost_store_no_epoch() {
    let mut node = Node::new();
    node.convict(0, &[1]);
    let (backup, first) = (node.back_up(), node.convict(0, &[2]));
    node.hand_over(1, &[], &[]);
    let second = node.convict(1, &[3]);
    node.restore(backup);
    node.assert_holds([first, second]);
}

#[test]
fn b653_an_old_store_with_a_fork_by_retired_keys_does_not_hide_a_real_one() {
    let [mut node, mut old] = [Node::new(), Node::new()];
    let [retired, _] = [&mut node, &mut old].map(|it| {
        it.hand_over(1, &[0, 1, 2], &[4, 5, 6]);
        it.convict(0, &[0, 1, 2])
    });
    let real = node.convict(1, &[4, 5, 6]);
    old.restore(node.back_up());
    old.assert_holds([retired, real]);
}

/// Every fold writes the manifest anew.
#[test]
fn b668_the_evidence_of_earlier_epochs_is_kept_outside_the_manifest() {
    let [one, many] = [1, 100].map(|epochs| {
        let node = Node::new();
        let first = node.convict(0, &[3]);
        for number in 1..epochs {
            let (epoch, mut batch) = (first.epoch.map(|it| EpochId { number, ..it }), Batch::default());
            batch.evidence(Evidence { epoch, ..first.clone() }.into());
            node.open().write(batch).unwrap();
        }
        drop(node.open());
        node.disk.remove("data/evidence".as_ref()).unwrap();
        assert_eq!(node.open().cases().len(), epochs as usize);
        node.disk.remove("data/store/old-evidence".as_ref()).unwrap();
        assert_eq!(node.open().cases().len(), epochs as usize);
        node.disk.open("data/store/manifest".as_ref()).unwrap().size().unwrap()
    });
    assert_eq!(many, one);
}

#[test]
fn b653_a_store_of_the_other_branch_leaves_the_halt_and_its_own_charges_are_set_aside() {
    let [mut node, mut other] = [Node::new(), Node::new()];
    node.hand_over(1, &[], &[]);
    other.hand_over(2, &[], &[]);
    let fork = node.convict(1, &[0, 1, 2]);
    other.convict(1, &[3]);
    other.restore(node.back_up());
    assert_eq!(other.open().evidence().unwrap(), Some(fork));
    assert!(other.disk.open("data/evidence.epoch-1".as_ref()).is_ok());
}
