//! A collector among liars (L6). The signatures are real.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tessel_consensus::{Action, Consensus, Highest, Input, Signal};
use tessel_protocol::fixture::{self, finalize, justify};
use tessel_protocol::*;

const LINK: fn() -> Statement = || Statement::Vote(justify(0, 1, 0));

/// The real scheme, which counts its checks.
struct Counting {
    real: Arc<Chain>,
    checks: Arc<AtomicUsize>,
}

impl Scheme for Counting {
    fn aggregate(&self, shares: &[&Share]) -> Option<Signature> {
        self.real.scheme().aggregate(shares)
    }

    fn verify(&self, signers: &Signers, message: &[u8], signature: &Signature) -> bool {
        self.checks.fetch_add(1, Relaxed);
        self.real.scheme().verify(signers, message, signature)
    }

    fn verify_transfers(&self, _: &[(Address, TransferId, WalletSignature)]) -> bool {
        false
    }
}

struct Collector {
    chain: Arc<Chain>,
    rules: Consensus,
    checks: Arc<AtomicUsize>,
    distrusted: Vec<u16>,
    /// The signers of each certificate that it has made.
    certified: Vec<Vec<u16>>,
}

impl Collector {
    fn new(real: &Arc<Chain>) -> Self {
        let checks = Arc::new(AtomicUsize::new(0));
        let scheme = Box::new(Counting { real: Arc::clone(real), checks: Arc::clone(&checks) });
        let counting = Chain::with_scheme(real.genesis().clone(), scheme).unwrap();
        let rules = Consensus::new(counting.into(), ValidatorId(0), Time(0), Highest::default());
        Self { chain: Arc::clone(real), rules, checks, distrusted: Vec::new(), certified: Vec::new() }
    }

    fn share(&self, signer: u16, statement: Statement) -> Share {
        fixture::key(signer).sign(&self.chain.message(&statement))
    }

    fn hear(&mut self, from: u16, statement: Statement, share: Share) {
        let signal = match statement {
            Statement::Vote(vote) => Signal::Vote { vote, share, again: false },
            Statement::Skip(round) => Signal::Skip { round, share, again: false },
            _ => unreachable!("nothing else is counted"),
        };
        for action in self.rules.handle(Time(0), Input::Signal { from: ValidatorId(from), signal }) {
            let (signers, signature) = match &action {
                Action::Certify(it) => (&it.signers, it.signature),
                Action::CertifySkip(it) => (&it.signers, it.signature),
                Action::Distrust(liar) => {
                    self.distrusted.push(liar.0);
                    continue;
                }
                other => panic!("a vote led to {other:?}"),
            };
            assert!(self.chain.is_signed_by(signers, &statement, &signature));
            self.certified.push(signers.iter().map(|signer| signer.0).collect());
        }
    }

    fn hear_truth(&mut self, voters: impl IntoIterator<Item = u16>, statement: Statement) {
        voters.into_iter().for_each(|voter| self.hear(voter, statement, self.share(voter, statement)));
    }

    /// Another's share, a share of something else, or bytes that are no point at all.
    fn hear_lie(&mut self, from: u16, statement: Statement, kind: u16) {
        let share = match kind % 3 {
            0 => self.share(u16::MAX - from, statement),
            1 => self.share(from, Statement::Probe),
            _ => Share([0xff; 192]),
        };
        self.hear(from, statement, share);
    }
}

#[test]
fn honest_shares_cost_one_check_in_all() {
    let mut collector = Collector::new(&fixture::chain(30));
    collector.hear_truth(0..30, LINK());
    assert_eq!((collector.certified, collector.checks.load(Relaxed)), (vec![Vec::from_iter(0..20)], 1));
}

#[test]
fn whatever_the_order_only_liars_are_distrusted_and_the_last_honest_share_of_a_quorum_certifies() {
    let chain = fixture::chain(16);
    for seed in 0..60 {
        let (mut collector, mut rng) = (Collector::new(&chain), StdRng::seed_from_u64(seed));
        let statement =
            [LINK(), Statement::Vote(finalize(1, 0)), Statement::Skip(Round(1))][seed as usize % 3];
        let mut voters = Vec::from_iter(0..16);
        voters.shuffle(&mut rng);
        let liars = BTreeSet::from_iter(voters[..rng.random_range(1..=8)].iter().copied());
        voters.shuffle(&mut rng);
        let (mut honest, mut counted_lies) = (BTreeSet::new(), BTreeSet::new());
        for voter in voters {
            if liars.contains(&voter) {
                collector.hear_lie(voter, statement, rng.random());
                counted_lies.extend(collector.certified.is_empty().then_some(voter));
            } else {
                collector.hear_truth([voter], statement);
                honest.extend((honest.len() < chain.quorum()).then_some(voter));
            }
            let expected =
                Vec::from_iter((honest.len() == chain.quorum()).then(|| Vec::from_iter(honest.clone())));
            assert_eq!(collector.certified, expected, "seed {seed}");
        }
        let distrusted = BTreeSet::from_iter(collector.distrusted.iter().copied());
        assert_eq!(distrusted.len(), collector.distrusted.len(), "seed {seed}");
        assert!(distrusted.is_subset(&counted_lies), "seed {seed}");
        assert!(collector.certified.is_empty() || distrusted == counted_lies, "seed {seed}");
    }
}

#[test]
fn one_liar_is_found_by_halving_and_each_later_one_costs_one_check() {
    let mut collector = Collector::new(&fixture::chain(96));
    collector.hear_truth(0..20, LINK());
    collector.hear_lie(20, LINK(), 0);
    collector.hear_truth(21..64, LINK());
    let first = collector.checks.swap(0, Relaxed);
    assert!(collector.distrusted == [20] && first <= 1 + 2 * 6, "{first} checks");
    (64..90).for_each(|liar| collector.hear_lie(liar, LINK(), 0));
    collector.hear_truth([90], LINK());
    assert_eq!((collector.distrusted.len(), collector.certified.len()), (27, 1));
    assert_eq!(collector.checks.load(Relaxed), 27);
}

#[test]
fn a_liar_has_no_second_try_in_a_round() {
    let mut collector = Collector::new(&fixture::chain(4));
    collector.hear_truth([0, 1], LINK());
    (0..100).for_each(|_| collector.hear_lie(2, LINK(), 0));
    collector.hear_truth([2], LINK());
    assert_eq!((&collector.distrusted[..], collector.checks.load(Relaxed) <= 3), (&[2][..], true));
    assert!(collector.certified.is_empty());
    collector.hear_truth([3], LINK());
    assert_eq!(collector.certified, [[0, 1, 3]]);
}

/// Each share is bad, and their sum is right. Halving can part them, or keep them together.
#[test]
fn colluders_who_swap_their_shares_frame_nobody_and_stop_nothing() {
    let chain = fixture::chain(13);
    for (first, second) in (0..9).flat_map(|first| (first + 1..9).map(move |second| (first, second))) {
        let mut collector = Collector::new(&chain);
        let plain_liar = (0..9).find(|it| ![first, second].contains(it)).unwrap();
        for voter in 0..13 {
            match voter {
                _ if voter == plain_liar => collector.hear_lie(voter, LINK(), 1),
                _ if voter == first => collector.hear(voter, LINK(), collector.share(second, LINK())),
                _ if voter == second => collector.hear(voter, LINK(), collector.share(first, LINK())),
                _ => collector.hear_truth([voter], LINK()),
            }
        }
        assert!(collector.distrusted.iter().all(|it| [first, second, plain_liar].contains(it)));
        assert_eq!(collector.certified.len(), 1, "{first} and {second}");
    }
}
