//! Microseconds for each signature, by the size of its batch. Every key is different, which is the dearest case.

use std::time::Instant;

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use tessel_ed25519::{Claim, by_library, in_lanes};

fn main() {
    let sign = |_| {
        let (key, message) = (SigningKey::from_bytes(&rand::random()), rand::random::<[u8; 32]>());
        (VerificationKeyBytes::from(&key).into(), message, key.sign(&message).to_bytes())
    };
    let signed: Vec<_> = (0..8_192).map(sign).collect();
    let claims: Vec<_> =
        signed.iter().map(|(key, message, signature)| Claim { key, message, signature }).collect();
    let time = |size, verify: &dyn Fn(&[Claim]) -> Option<bool>| {
        let start = Instant::now();
        claims.chunks(size).try_for_each(|batch| verify(batch).map(|verdict| assert!(verdict)))?;
        Some(start.elapsed().as_secs_f64() * 1e6 / claims.len() as f64)
    };
    let show = |times: [Option<f64>; 3]| format!("{:.2?}", Vec::from_iter(times.into_iter().flatten()));
    println!("alone: {}", show([(); 3].map(|()| time(1, &|batch| Some(batch[0].verify())))));
    for size in [1, 2, 4, 8, 32, 128, 190, 200, 256, 512, 1_024, 2_048, 8_192] {
        let runs = [(); 3].map(|()| (time(size, &|batch| Some(by_library(batch))), time(size, &in_lanes)));
        println!("{size:5}: library {}, lanes {}", show(runs.map(|it| it.0)), show(runs.map(|it| it.1)));
    }
}
