//! A genesis is accepted only if every key is distinct and proved.

use blst::min_pk::{AggregatePublicKey, AggregateSignature, PublicKey, Signature as Point};
use curve25519_dalek::{MontgomeryPoint, constants::EIGHT_TORSION};
use tessel_protocol::fixture::{Credulous, genesis, key};
use tessel_protocol::{
    Chain, Genesis, GenesisError, ParameterError, Parameters, Rules, Signature, SigningKey, bls, fixture,
};

fn error_after(change: impl FnOnce(&mut Genesis)) -> Option<GenesisError> {
    let mut genesis = genesis(4);
    change(&mut genesis);
    Chain::new(genesis).err()
}

/// The flag in a compressed point that tells it from its negative.
const SIGN: u8 = 0x20;

fn negated<const N: usize>(mut point: [u8; N]) -> [u8; N] {
    point[0] ^= SIGN;
    point
}

fn identity<const N: usize>() -> [u8; N] {
    std::array::from_fn(|i| if i == 0 { 0xc0 } else { 0 })
}

fn sum_of_keys(keys: &[[u8; 48]]) -> bls::PublicKey {
    let points: Vec<_> = keys.iter().map(|key| PublicKey::uncompress(key).unwrap()).collect();
    let sum = AggregatePublicKey::aggregate(&points.iter().collect::<Vec<_>>(), true).unwrap();
    bls::PublicKey(sum.to_public_key().compress())
}

fn sum_of_signatures(signatures: [[u8; 96]; 2]) -> Signature {
    let points = signatures.map(|signature| Point::uncompress(&signature).unwrap());
    Signature(AggregateSignature::aggregate(&points.each_ref(), true).unwrap().to_signature().compress())
}

#[test]
fn a_rogue_key_would_frame_the_others_and_is_refused() {
    let [a, b, own] = [0, 1, 3].map(|i| key(i).public_key().0);
    let rogue = sum_of_keys(&[own, negated(a), negated(b)]);

    // The attack works: one signature by its owner passes for those of three validators.
    let alone = Signature(Point::deserialize(&key(3).sign(b"a vote").0).unwrap().compress());
    assert!(sum_of_keys(&[a, b, rogue.0]).verify(b"a vote", &alone));

    assert_eq!(
        error_after(|genesis| genesis.validators[3].vote_key = rogue),
        Some(GenesisError::Unproved(3))
    );
}

#[test]
fn bad_proofs_cannot_cancel_out_in_the_batch() {
    let swap = |genesis: &mut Genesis| {
        genesis.validators[1].proof_of_possession = key(2).proof_of_possession();
        genesis.validators[2].proof_of_possession = key(1).proof_of_possession();
    };
    assert_eq!(error_after(swap), Some(GenesisError::Unproved(1)));

    let shift = |genesis: &mut Genesis| {
        let offset = key(9).proof_of_possession().0;
        for (entry, offset) in genesis.validators[2..].iter_mut().zip([offset, negated(offset)]) {
            entry.proof_of_possession = sum_of_signatures([entry.proof_of_possession.0, offset]);
        }
    };
    assert_eq!(error_after(shift), Some(GenesisError::Unproved(2)));
}

#[test]
fn neither_the_identity_nor_an_ordinary_signature_proves_possession() {
    let nothing = |genesis: &mut Genesis| {
        genesis.validators[0].vote_key = bls::PublicKey(identity());
        genesis.validators[0].proof_of_possession = Signature(identity());
    };
    assert_eq!(error_after(nothing), Some(GenesisError::Unproved(0)));

    let ordinary = Signature(Point::deserialize(&key(1).sign(&key(1).public_key().0).0).unwrap().compress());
    let error = error_after(|genesis| genesis.validators[1].proof_of_possession = ordinary);
    assert_eq!(error, Some(GenesisError::Unproved(1)));
}

#[test]
fn repeated_keys_are_refused() {
    let copy_vote_key = |genesis: &mut Genesis| {
        genesis.validators[2].vote_key = key(0).public_key();
        genesis.validators[2].proof_of_possession = key(0).proof_of_possession();
    };
    assert_eq!(error_after(copy_vote_key), Some(GenesisError::RepeatedKey(2)));
    let error = error_after(|genesis| genesis.validators[3].network_key = genesis.validators[1].network_key);
    assert_eq!(error, Some(GenesisError::RepeatedKey(3)));
}

#[test]
fn a_repeated_name_is_refused() {
    let error = error_after(|genesis| genesis.validators[2].name = genesis.validators[0].name.clone());
    assert_eq!(error, Some(GenesisError::RepeatedName(2)));
}

#[test]
fn a_network_key_of_low_order_or_the_twin_of_another_is_refused() {
    let victim = MontgomeryPoint(genesis(1).validators[0].network_key.0);
    let shifted =
        EIGHT_TORSION[1..].iter().map(|torsion| (victim.to_edwards(0).unwrap() + torsion).to_montgomery());
    let mut top_bit_set = victim;
    top_bit_set.0[31] |= 0x80;
    let twins: Vec<_> = shifted.chain([top_bit_set]).collect();
    // The attack works: any peer agrees on the same secret with the twin as with the victim.
    assert!(twins.iter().all(|twin| twin.mul_clamped([7; 32]) == victim.mul_clamped([7; 32])));

    // p - 1, p and p + 1 have low order, and p + 9 is the base point spelled again.
    let near_p = [0xec, 0xed, 0xee, 0xf6].map(|low| {
        let mut key = [0xff; 32];
        (key[0], key[31]) = (low, 0x7f);
        MontgomeryPoint(key)
    });
    for key in twins.into_iter().chain(EIGHT_TORSION.map(|point| point.to_montgomery())).chain(near_p) {
        let error = error_after(|genesis| genesis.validators[1].network_key.0 = key.0);
        assert_eq!(error, Some(GenesisError::NetworkKey(1)), "{key:?}");
    }
}

#[test]
fn the_shape_is_checked() {
    assert_eq!(error_after(|_| ()), None);
    assert_eq!(error_after(|genesis| genesis.version = 1), Some(GenesisError::Version(1)));
    assert_eq!(error_after(|genesis| genesis.fees.opening = u64::MAX), Some(ParameterError::Fees.into()));
    assert_eq!(error_after(|genesis| genesis.validators.clear()), Some(GenesisError::Size(0)));
    assert_eq!(error_after(|genesis| genesis.slot_ms = 0), Some(GenesisError::SlotLength(0)));
    assert_eq!(error_after(|genesis| genesis.version = 3), Some(GenesisError::Fields));
    assert_eq!(error_after(|genesis| genesis.seats = None), Some(GenesisError::Fields));
    for rules in [Rules(3), Rules::NEWEST + 1] {
        assert_eq!(error_after(|genesis| genesis.rules = Some(rules)), Some(GenesisError::Rules(rules)));
    }
}

#[test]
fn each_version_has_its_own_limits_on_a_slot() {
    let is_good = |(rules, blocks_per_slot, slot_bytes)| {
        let parameters = Parameters { rules: Rules(rules), blocks_per_slot, slot_bytes, ..Parameters::V3 };
        let chain = Chain::new(fixture::genesis_with(1, parameters));
        chain.is_ok_and(|chain| *chain.parameters() == parameters)
    };
    let good = [(3, 1, 2_000_000), (3, 4, 2_000_000), (4, 1, 10_000), (4, 40, 400_000), (4, 1, 80_000_000)];
    let bad =
        [(3, 5, 2_000_000), (4, 0, 2_000_000), (4, 41, 2_000_000), (4, 40, 399_999), (4, 40, 80_000_001)];
    assert_eq!((good.map(is_good), bad.map(is_good)), ([true; 5], [false; 5]));
}

#[test]
fn a_genesis_asks_for_nothing_that_has_no_rule() {
    let refusal = Some(ParameterError::NoSuchRule(Rules::V4).into());
    assert_eq!(error_after(|genesis| genesis.epoch_slots = Some(20)), refusal);
    assert_eq!(error_after(|genesis| genesis.deposit = Some(1)), refusal);
    assert_eq!(error_after(|genesis| genesis.seats = Some(5)), refusal);
}

#[test]
fn s1_two_quorums_share_a_third() {
    let mut genesis = genesis(100);
    while !genesis.validators.is_empty() {
        let chain = Chain::with_scheme(genesis.clone(), Box::new(Credulous)).unwrap();
        assert!(3 * chain.members().overlap() >= chain.size());
        assert!(3 * (chain.quorum() - 1) < 2 * chain.size());
        genesis.validators.pop();
    }
}

#[test]
fn a_new_chain_keeps_its_beat_and_each_beats_bytes_in_shorter_slots() {
    let paced = |slot_ms, blocks, bytes| {
        let parameters = Parameters::paced(slot_ms, blocks, bytes);
        parameters.check().unwrap();
        (parameters.blocks_per_slot, parameters.slot_bytes, parameters.block_scale(), parameters.byte_scale())
    };
    assert_eq!(Parameters::paced(4_000, None, None), Parameters::DEFAULT);
    assert_eq!(paced(3_600_000, None, None), (20, 32_000_000, 5, 16));
    assert_eq!(paced(2_000, None, None), (10, 16_000_000, 3, 8));
    assert_eq!(paced(50, None, None), (4, 6_400_000, 1, 4));
    assert_eq!(paced(4_000, Some(4), None), (4, 6_400_000, 1, 4));
    assert_eq!(paced(4_000, Some(40), None), (40, 32_000_000, 10, 16));
    assert_eq!(paced(4_000, Some(1), None), (1, 2_000_000, 1, 1));
    assert_eq!(paced(4_000, Some(1), Some(8_000_000)), (1, 8_000_000, 1, 1));
}
