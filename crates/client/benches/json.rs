//! What a transfer and its receipt cost at each end of a stream, in microseconds, in a block of 2,000.

use std::{hint::black_box, time::Instant};

use tessel_client::{Inclusion, Update};
use tessel_protocol::{FinalityProof, SignedTransfer, Slot, Transfer, Vote, Wallet, fixture, json, merkle};

const TRANSFERS: u32 = 2_000;

fn time<T>(step: &str, work: impl Fn() -> T) -> T {
    let mut times = [(); 31].map(|()| {
        let start = Instant::now();
        black_box(work());
        start.elapsed().as_secs_f64() * 1e6 / f64::from(TRANSFERS)
    });
    times.sort_by(f64::total_cmp);
    println!("{step}: {:.2}, and at worst {:.2}", times[15], times[30]);
    work()
}

fn main() {
    let chain = fixture::chain(4);
    let sign = |number| {
        let (wallet, to) = (Wallet::dev(number), Wallet::dev(number + 1).address());
        let (chain, from, last_valid_slot) = (chain.id(), wallet.address(), Slot(900));
        wallet.sign(Transfer { chain, from, to, amount: 1_000, fee: 1, nonce: 7, last_valid_slot, tag: None })
    };
    let transfers: Vec<_> = (0..TRANSFERS).map(sign).collect();
    let lines = time("write a transfer", || {
        Vec::from_iter(transfers.iter().map(|it| serde_json::to_vec(it).unwrap()))
    });
    time("read it, and write it to compare", || {
        Vec::from_iter(lines.iter().map(|it| json::read::<SignedTransfer>(it).unwrap()))
    });
    time("read it once", || {
        Vec::from_iter(lines.iter().map(|it| json::read_plain::<SignedTransfer>(it, 0).unwrap()))
    });
    let leaves = time("hash it to its leaf", || {
        Vec::from_iter(transfers.iter().map(|it| merkle::leaf(&[&it.transfer.id().0])))
    });

    let (tree, header) = (merkle::Tree::new(leaves.clone()), fixture::header(&chain, None, 1));
    let certificate = fixture::quorum(&chain, Vote::Finalize { target: header.checkpoint() });
    let finality = Box::new(FinalityProof { header, descendants: Default::default(), certificate });
    let included = Vec::from_iter((0..TRANSFERS).map(|index| Inclusion {
        line: index.into(),
        index,
        path: tree.path(index),
        transfer: None,
    }));
    let update = Update::Finalized { finality, included: included.clone() };
    let line = time("write a receipt", || serde_json::to_vec(&update).unwrap());
    time("read it", || (json::count(&line).unwrap(), serde_json::from_slice::<Update>(&line).unwrap()));
    time("climb its path", || {
        let climb = |(it, &leaf): (&Inclusion, _)| merkle::climb(leaf, it.index, TRANSFERS, &it.path);
        assert!(included.iter().zip(&leaves).map(climb).all(|root| root == Some(tree.root())));
    });
}
