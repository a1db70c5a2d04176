//! Other people's test vectors, from the folder that `TESSEL_VECTORS` names.

use std::io::{Write, stderr};
use std::path::Path;

use ed25519_zebra::SigningKey;
use serde_json::Value;
use tessel_ed25519::Claim;
use tessel_protocol::{Address, Signature, Wallet, WalletSignature, bls};

fn load(name: &str) -> Option<Value> {
    let Some(folder) = std::env::var_os("TESSEL_VECTORS") else {
        // Written directly, since the test harness would hide it otherwise.
        let notice = format!("NOT RUN: the vectors in {name}, because TESSEL_VECTORS is not set\n");
        stderr().write_all(notice.as_bytes()).unwrap();
        return None;
    };
    Some(serde_json::from_slice(&std::fs::read(Path::new(&folder).join(name)).unwrap()).unwrap())
}

fn bytes(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().unwrap()).unwrap()
}

/// Checks each case of a Wycheproof file, and counts them. What has the wrong length never parses.
fn wycheproof<const KEY: usize, const SIGNATURE: usize>(
    file: &Value,
    also_valid: &[u64],
    verify: impl Fn([u8; KEY], &[u8], [u8; SIGNATURE]) -> bool,
) -> u64 {
    let mut count = 0;
    for group in file["testGroups"].as_array().unwrap() {
        for case in group["tests"].as_array().unwrap() {
            let parsed =
                bytes(&group["publicKey"]["pk"]).try_into().ok().zip(bytes(&case["sig"]).try_into().ok());
            let accepted =
                parsed.is_some_and(|(key, signature)| verify(key, &bytes(&case["msg"]), signature));
            let valid = case["result"] == "valid" || also_valid.contains(&case["tcId"].as_u64().unwrap());
            assert_eq!(accepted, valid, "{case}");
            count += 1;
        }
    }
    count
}

fn verify_both_ways(key: [u8; 32], message: &[u8], signature: [u8; 64]) -> bool {
    let (address, signature) = (Address(key), WalletSignature(signature));
    let alone = address.verify(message, &signature);
    // Among others, so that it meets each of the sixteen lanes in which points are decoded.
    let (other, signed) =
        (Wallet::from_seed(&[1; 32]).address(), SigningKey::from_bytes(&[1; 32]).sign(message));
    let signed = WalletSignature(signed.to_bytes());
    for place in 0..=18 {
        let others = std::iter::repeat_n((&other, message, &signed), place);
        assert_eq!(alone, Address::verify_batch(others.chain([(&address, message, &signature)])));
    }
    assert_eq!(alone, tessel_ed25519::by_library(&[Claim { key: &key, message, signature: &signature.0 }]));
    alone
}

#[test]
fn wycheproof_bls() {
    let Some(file) = load("wycheproof_bls_sig_g2_pop_verify_test.json") else { return };
    let verify = |key, message: &[u8], signature| bls::PublicKey(key).verify(message, &Signature(signature));
    assert_eq!(wycheproof(&file, &[], verify), 26);
}

#[test]
fn wycheproof_ed25519() {
    let Some(file) = load("wycheproof_ed25519_test.json") else { return };
    // Case 151 has a point in a non-canonical encoding, which ZIP-215 accepts.
    assert_eq!(wycheproof(&file, &[151], verify_both_ways), file["numberOfTests"]);
}

#[test]
fn zip215() {
    let Some(file) = load("zip215.json") else { return };
    let parse = |case: &Value| {
        let (key, signature) = (bytes(&case["vk_bytes"]), bytes(&case["sig_bytes"]));
        (Address(key.try_into().unwrap()), WalletSignature(signature.try_into().unwrap()))
    };
    let cases: Vec<_> = file.as_array().unwrap().iter().map(parse).collect();
    assert_eq!(cases.len(), 196);
    // These are all of its keys of low order. Their signatures verify, and no transfer may name them.
    assert!(cases.iter().all(|(address, _)| address.is_weak()));
    assert!(cases.iter().all(|(address, signature)| verify_both_ways(address.0, b"Zcash", signature.0)));
    assert!(Address::verify_batch(cases.iter().map(|(address, signature)| (
        address,
        &b"Zcash"[..],
        signature
    ))));
}
