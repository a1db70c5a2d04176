//! Chains whose validators have network keys and nothing else.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng};
use tessel_network::NetworkSecret;
use tessel_protocol::{
    Address, Chain, Genesis, Hash, Scheme, Share, Signature, Signers, StateSummary, Time, fixture,
};
use tessel_protocol::{TransferId, ValidatorEntry, WalletSignature, bls};

struct NoSignatures;

impl Scheme for NoSignatures {
    fn aggregate(&self, _: &[&Share]) -> Option<Signature> {
        None
    }

    fn verify(&self, _: &Signers, _: &[u8], _: &Signature) -> bool {
        false
    }

    fn verify_transfers(&self, _: &[(Address, TransferId, WalletSignature)]) -> bool {
        false
    }
}

pub fn secret(validator: u16) -> NetworkSecret {
    NetworkSecret::from_seed(&Hash::of("test", &validator).0)
}

pub fn chain(name: &str, validators: u16) -> Arc<Chain> {
    let entry = |number: u16| {
        let mut vote_key = bls::PublicKey([0; 48]);
        vote_key.0[..2].copy_from_slice(&number.to_le_bytes());
        let network_key = secret(number).public();
        ValidatorEntry { name: String::new(), vote_key, proof_of_possession: Signature([0; 96]), network_key }
    };
    let (state, entries) =
        (StateSummary { root: Hash::ZERO, accounts: 0, burned: 0 }, (0..validators).map(entry));
    let genesis = Genesis::new(name.into(), Time(0), 4_000, fixture::PARAMETERS, 0, state, entries.collect());
    Chain::with_scheme(genesis, Box::new(NoSignatures)).unwrap().into()
}

pub fn noise(bytes: usize, seed: u64) -> Vec<u8> {
    let mut data = vec![0; bytes];
    StdRng::seed_from_u64(seed).fill_bytes(&mut data);
    data
}
