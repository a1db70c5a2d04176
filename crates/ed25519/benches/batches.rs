//! Microseconds for each signature, by the size of its batch. Senders are drawn from 400,000 by Zipf's law, or with
//! `distinct` every key is different, which is the dearest case. With `lanes` the library is left out.

use std::time::Instant;

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use tessel_ed25519::{Claim, Instructions, by_library, in_lanes};

const SIGNATURES: u32 = 24_000;

fn main() {
    let has = |word| std::env::args().any(|it| it == word);
    let is_distinct = has("distinct");
    let sign = |place| {
        let wallet = if is_distinct { place } else { 400_000f64.powf(rand::random()) as u32 };
        let key = SigningKey::from_bytes(&std::array::from_fn(|at| wallet.to_le_bytes()[at % 4]));
        let message = rand::random::<[u8; 32]>();
        (VerificationKeyBytes::from(&key).into(), message, key.sign(&message).to_bytes())
    };
    let signed: Vec<_> = (0..SIGNATURES).map(sign).collect();
    let claims: Vec<_> =
        signed.iter().map(|(key, message, signature)| Claim { key, message, signature }).collect();
    // The median batch, since other programs disturb a few.
    let time = |size, verify: &dyn Fn(&[Claim]) -> Option<bool>| {
        let timed = |batch| {
            let start = Instant::now();
            verify(batch).map(|verdict| assert!(verdict))?;
            Some(start.elapsed().as_secs_f64() * 1e6 / size as f64)
        };
        let mut times: Vec<_> = claims.chunks_exact(size).take(200).map(timed).collect::<Option<_>>()?;
        times.sort_by(f64::total_cmp);
        Some(times[times.len() / 2])
    };
    let show = |times: [Option<f64>; 3]| format!("{:.2?}", Vec::from_iter(times.into_iter().flatten()));
    println!("alone: {}", show([(); 3].map(|()| time(1, &|batch| Some(batch[0].verify())))));
    let library = |size| time(size, &|batch| (!has("lanes")).then(|| by_library(batch)));
    for size in [2, 8, 32, 100, 200, 300, 500, 1_000, 1_500, 4_000] {
        let with = |instructions| time(size, &|batch| in_lanes(instructions, batch));
        let runs = [(); 3].map(|()| [library(size), with(Instructions::Avx2), with(Instructions::Ifma)]);
        let [library, avx2, ifma] = [0, 1, 2].map(|way| show(runs.map(|it| it[way])));
        println!("{size:5}: library {library}, AVX2 {avx2}, IFMA {ifma}");
    }
}
