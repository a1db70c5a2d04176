use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tessel_protocol::{Policy, Serial, Settings, encode};

use super::*;
use crate::Run;
use crate::{Bundle, Record};

fn set_of(numbers: impl IntoIterator<Item = u64>) -> Used {
    let mut used = Used::default();
    numbers.into_iter().for_each(|number| used.set(number, true));
    used
}

/// The pieces, straight from the words of formats.md.
fn pieces_within(numbers: &BTreeSet<u64>, first: u64, level: u8) -> Vec<Piece> {
    let inside = numbers.range(first..first + (1 << level));
    match inside.clone().count() as u64 {
        0 => Vec::new(),
        count if count == 1 << level => vec![Piece { first, level, bits: FULL }],
        _ if level == 8 => {
            let mut bits = [0; 32];
            inside.for_each(|number| bits[(number - first) as usize / 8] |= 1 << (number % 8));
            vec![Piece { first, level, bits }]
        }
        _ => [first, first + (1 << (level - 1))].map(|it| pieces_within(numbers, it, level - 1)).concat(),
    }
}

/// Likewise their hash.
fn hash_of(pieces: &[Piece]) -> Hash {
    match pieces {
        [] => Hash::ZERO,
        [piece] => Hash::of("tessel/piece", piece),
        [first, .., last] => {
            let bit = 1 << (first.first ^ last.first).ilog2();
            let (left, right): (Vec<_>, Vec<_>) = pieces.iter().partition(|it| it.first & bit == 0);
            Hash::of("tessel/pieces", &(left.len() as u64, hash_of(&left), hash_of(&right)))
        }
    }
}

fn settings_of(used: &Used) -> Settings {
    Settings {
        policy: Policy::default(),
        changes: 1,
        orders: 0,
        fees: 0,
        pieces: used.count_pieces(),
        used: used.root(),
    }
}

/// Runs of numbers near either end of all, or anywhere.
fn stretches() -> impl Strategy<Value = Vec<(u64, u64, bool)>> {
    let last = Serial::LAST_ORDER;
    let start = prop_oneof![0..3_000u64, (0..12u64).prop_map(|it| it * 256), last - 2_000..=last, 0..=last];
    prop::collection::vec((start, prop_oneof![1..3u64, 1..1_500u64], prop::bool::weighted(0.8)), 0..40)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(420), ..Default::default() })]

    #[test]
    fn the_pieces_depend_only_on_the_set_and_each_version_keeps_its_own(stretches in stretches()) {
        let mut versions = vec![(Used::default(), BTreeSet::new())];
        for &(start, length, is_used) in &stretches {
            let (mut used, mut model) = versions[versions.len() - 1].clone();
            for number in start..=Serial::LAST_ORDER.min(start + length - 1) {
                let is_first = model.range(number & !255..=number | 255).next().is_none();
                prop_assert_eq!((used.contains(number), used.grows_by(number)), (model.contains(&number), is_first));
                used.set(number, is_used);
                _ = if is_used { model.insert(number) } else { model.remove(&number) };
            }
            used.root();
            versions.push((used, model));
        }
        for (used, model) in versions.iter().rev().step_by(7) {
            let pieces = pieces_within(model, 0, 63);
            prop_assert_eq!(&Vec::from_iter(used.pieces()), &pieces);
            prop_assert_eq!((used.root(), used.count_pieces()), (hash_of(&pieces), pieces.len() as u64));
            prop_assert_eq!(Used::of(&pieces).unwrap().root(), used.root());
        }
    }

    #[test]
    fn runs_give_every_piece_and_prove_their_places(numbers in prop::collection::vec(0..60_000u64, 1..200), at: usize) {
        let used = set_of(numbers);
        let (settings, mut pieces) = (settings_of(&used), Vec::new());
        for index in 0..Run::count(&settings) {
            let run = used.run(index).unwrap();
            prop_assert!(run.verify(index, &settings));
            prop_assert!(!run.verify(index + 1, &settings) && !run.verify(index.wrapping_sub(1), &settings));
            let mut bytes = encode(&run);
            let at = at % (8 * bytes.len());
            bytes[at / 8] ^= 1 << (at % 8);
            prop_assert!(!borsh::from_slice::<Run>(&bytes).is_ok_and(|it| it.verify(index, &settings)));
            pieces.extend(run.pieces);
        }
        prop_assert!(used.pieces().eq(pieces) && used.run(Run::count(&settings)).is_none());
    }
}

#[test]
fn a_stuck_order_costs_a_few_pieces_and_those_go_when_it_is_paid() {
    let mut used = set_of((0..1 << 17).filter(|&it| it != 500));
    assert_eq!(used.count_pieces(), 10);
    used.set(500, true);
    assert_eq!(used.count_pieces(), 1);
}

#[test]
fn only_the_one_list_of_a_set_is_read() {
    let (page, some) = (|first, bits| Piece { first, level: 8, bits }, [1; 32]);
    assert!(Used::of(&[page(256, FULL), page(512, FULL)]).is_some());
    let wrong = [
        ("two halves of a full span", vec![page(0, FULL), page(256, FULL)]),
        ("out of order", vec![page(256, some), page(0, some)]),
        ("repeated", vec![page(0, some); 2]),
        ("within another", vec![Piece { first: 0, level: 10, bits: FULL }, page(512, some)]),
        ("empty", vec![page(0, [0; 32])]),
        ("not aligned", vec![page(1, some)]),
        ("beyond the last order", vec![page(1 << 63, some)]),
        ("several pages that are not full", vec![Piece { first: 0, level: 9, bits: some }]),
        ("too small", vec![Piece { first: 0, level: 7, bits: FULL }]),
        ("too large", vec![Piece { first: 0, level: 64, bits: FULL }]),
    ];
    for (about, pieces) in wrong {
        assert!(Used::of(&pieces).is_none(), "{about}");
    }
}

#[test]
fn the_run_with_the_longest_proof_takes_5_kb() {
    let middle = 1 << 62;
    let steps = (8..62).flat_map(|bit| [middle - 1 - (1 << bit), middle + (1 << bit)]);
    let used = set_of(steps.chain([middle - 1, middle]));
    let settings = settings_of(&used);
    let runs = (0..Run::count(&settings)).map(|index| (index, encode(&used.run(index).unwrap())));
    let (index, longest) = runs.max_by_key(|(_, bytes)| bytes.len()).unwrap();
    assert!((4_000..5_100).contains(&longest.len()), "{}", longest.len());
    assert!(borsh::from_slice::<Run>(&longest).unwrap().verify(index, &settings));
}

/// All the bundles of one account, as an asker would get them. Returns their bytes.
fn bytes_in_bundles(numbers: Vec<u64>) -> usize {
    let (orders, used) = (numbers.len() as u64, set_of(numbers));
    let record = Record { changes: 1, orders, used, ..Record::default() };
    let (settings, mut all, mut bytes) = (record.settings(), Vec::new(), 0);
    while (all.len() as u64) < settings.pieces {
        let run = (all.len() / Run::PIECES) as u32;
        let encoded = encode(&Bundle::of(7, run, [(7, &record)].into_iter()).unwrap());
        assert!(encoded.len() <= 5_500);
        let bundle: Bundle = borsh::from_slice(&encoded).unwrap();
        let [(7, pieces)] = &bundle.read(7).unwrap()[..] else { panic!("it has other accounts") };
        assert!(bundle.proves(run, pieces, &settings) && !bundle.proves(run + 1, pieces, &settings));
        assert!(!bundle.proves(run, &pieces[1..], &settings));
        all.extend_from_slice(pieces);
        bytes += encoded.len();
    }
    assert!(record.used.pieces().eq(all));
    bytes
}

#[test]
fn b2060_a_bundle_fits_one_message_and_costs_what_it_says_whatever_the_numbers() {
    let scattered = |count: u64| (1..=count).map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1);
    let every_other = || (0..60_000).map(|it| 2 * it);
    let deep = (8..62).flat_map(|bit| [(1 << 62) - 1 - (1 << bit), (1 << 62) + (1 << bit)]);
    assert_eq!(bytes_in_bundles(vec![1]), 17);
    assert!(bytes_in_bundles((0..70_000).collect()) < 70);
    assert!(bytes_in_bundles(scattered(20_000).collect()) < 20_000 * 10);
    assert!(bytes_in_bundles(every_other().collect()) < 60_000 / 128 * 41);
    bytes_in_bundles(scattered(20_000).chain(every_other()).collect());
    bytes_in_bundles(
        deep.flat_map(|it| (0..40).map(move |bit| it ^ (2 * bit))).chain(scattered(9)).collect(),
    );
}

proptest! {
    #[test]
    fn no_spelling_of_a_bundle_panics(spelled in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..60)) {
        let mut bundle = Bundle::default();
        bundle.spelled = spelled;
        for (_, pieces) in bundle.read(u32::MAX - 2).into_iter().flatten() {
            prop_assert!(!bundle.proves(0, &pieces, &settings_of(&set_of([u64::MAX >> 1]))));
        }
    }
}
