//! Reed-Solomon coding, for the shards of a block or a batch.

#[cfg(target_arch = "x86_64")]
mod affine;
mod engine;

use std::collections::BTreeMap;

use bytes::Bytes;
use reed_solomon_simd::rate::{DefaultRateDecoder, DefaultRateEncoder, RateDecoder, RateEncoder};

use self::engine::SmallCodes;

/// A way to cut `bytes` bytes into `total` pieces, of which any `needed` restore them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Code {
    pub bytes: usize,
    pub needed: usize,
    pub total: usize,
    /// Every piece's length is a multiple of this, which is even, since the field's elements take two bytes.
    pub unit: usize,
}

impl Code {
    /// The length of every piece.
    pub fn piece_bytes(&self) -> usize {
        self.bytes.div_ceil(self.needed).next_multiple_of(self.unit)
    }

    /// Whether the field has room for so many pieces. It runs out at bodies of about 28 MB.
    pub const fn is_supported(&self) -> bool {
        self.needed.next_power_of_two() + (self.total - self.needed).next_power_of_two() <= 1 << 16
    }

    /// The pieces: first the data itself, padded with zeros, and then its parity.
    pub fn encode(&self, data: &[u8]) -> Vec<Bytes> {
        if self.needed == 1 {
            return vec![self.with_pieces(data, |pieces| Bytes::copy_from_slice(pieces[0])); self.total];
        }
        let (all, size) = (Bytes::from(self.with_pieces(data, |pieces| pieces.concat())), self.piece_bytes());
        (0..self.total).map(|index| all.slice(index * size..(index + 1) * size)).collect()
    }

    /// Shows the same pieces to `read`, where they are. That spares two copies of the data.
    pub fn with_pieces<T>(&self, data: &[u8], read: impl FnOnce(&[&[u8]]) -> T) -> T {
        let size = self.piece_bytes();
        let (whole, rest) = data.split_at(data.len() - data.len().checked_rem(size).unwrap_or(0));
        let mut padded = rest.to_vec();
        padded.resize(self.needed * size - whole.len(), 0);
        // The parity of a single piece is a copy of it, which spares small blocks the arithmetic.
        if self.needed == 1 {
            return read(&vec![if whole.is_empty() { &padded[..] } else { whole }; self.total]);
        }
        let encode = || {
            let mut pieces = Vec::from_iter(whole.chunks(size).chain(padded.chunks(size)));
            let (parity, engine) = (self.total - self.needed, SmallCodes::default());
            let mut encoder = DefaultRateEncoder::new(self.needed, parity, size, engine, None)?;
            pieces.iter().try_for_each(|piece| encoder.add_original_shard(piece))?;
            let encoded = encoder.encode()?;
            pieces.extend(encoded.recovery_iter());
            Ok::<_, reed_solomon_simd::Error>(read(&pieces))
        };
        encode().expect("the code of the longest body is supported")
    }

    /// The data, from pieces by their index. `None` if they are too few or of the wrong length.
    pub fn decode(&self, pieces: &BTreeMap<u16, Bytes>) -> Option<Bytes> {
        let size = self.piece_bytes();
        if pieces.len() < self.needed || pieces.values().any(|piece| piece.len() != size) {
            return None;
        }
        if self.needed == 1 {
            return pieces.values().next().map(|piece| piece.slice(..self.bytes));
        }
        let mut data = vec![0; self.needed * size];
        let mut place = |index: usize, piece: &[u8]| data[index * size..][..size].copy_from_slice(piece);
        let pieces = || pieces.iter().map(|(&index, piece)| (usize::from(index), piece));
        pieces().filter(|(index, _)| *index < self.needed).for_each(|(index, piece)| place(index, piece));
        if pieces().nth(self.needed - 1)?.0 >= self.needed {
            let (parity, engine) = (self.total - self.needed, SmallCodes::default());
            let mut decoder = DefaultRateDecoder::new(self.needed, parity, size, engine, None).ok()?;
            for (index, piece) in pieces() {
                match index.checked_sub(self.needed) {
                    None => decoder.add_original_shard(index, piece).ok()?,
                    Some(index) => decoder.add_recovery_shard(index, piece).ok()?,
                }
            }
            decoder.decode().ok()?.restored_original_iter().for_each(|(index, piece)| place(index, piece));
        }
        data.truncate(self.bytes);
        Some(data.into())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::index::sample};

    use super::*;

    #[test]
    fn parity_is_the_librarys_for_codes_of_every_size_and_either_rate() {
        let mut rng = StdRng::seed_from_u64(0);
        for needed in (2..600).chain([1_023, 1_024, 1_025, 2_230]) {
            for parity in [1, needed / 4 + 1, needed, needed + 37, 5 * needed] {
                let bytes = needed * [2, 64, 130, 192][rng.random_range(0..4)];
                let code = Code { bytes, needed, total: needed + parity, unit: 2 };
                let all = code.encode(&Vec::from_iter((0..bytes).map(|_| rng.random::<u8>())));
                let wanted = reed_solomon_simd::encode(needed, parity, &all[..needed]).unwrap();
                assert!(all[needed..] == wanted, "{needed} and {parity}");
            }
        }
    }

    #[test]
    fn the_last_pieces_or_any_others_restore_codes_of_every_size_and_either_rate() {
        let mut rng = StdRng::seed_from_u64(0);
        for (needed, total) in (2..700).flat_map(|it| [(it, it + it / 2), (it, 2 * it), (it, 2 * it + 37)]) {
            let code = Code { bytes: 2 * needed, needed, total, unit: 2 };
            let data: Vec<u8> = (0..code.bytes).map(|_| rng.random()).collect();
            let all = code.encode(&data);
            for held in [Vec::from_iter(total - needed..total), sample(&mut rng, total, needed).into_vec()] {
                let pieces = held.into_iter().map(|index| (index as u16, all[index].clone())).collect();
                assert_eq!(code.decode(&pieces).as_deref(), Some(&data[..]), "{needed} of {total}");
            }
        }
    }
}
