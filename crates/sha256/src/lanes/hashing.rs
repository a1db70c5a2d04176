//! SHA-256 as FIPS 180-4 has it in section 6.2, with the same word of many messages in each register.
//!
//! The module that includes this one has the words, and `vectorized!`, which builds functions for its instructions.

use bytemuck::cast;

use super::{
    LANES, Words, add, blend, choice, columns_of, majority, rotate, rows_of, shift_left, shift_right, splat,
    xor,
};
use crate::standard::{INITIAL_STATE, ROUND_CONSTANTS, count_blocks, fill};
use crate::{Digest, LEAF_PREFIX, PARENT_PREFIX};

type Block = [Words; 16];
type State = [Words; 8];

/// The state after one more block. The rounds are written out, so that the sixteen words of the schedule that are
/// still needed stay in registers.
macro_rules! compressed {
    ($state:expr, $block:expr) => {
        compressed!($state, $block, [0 1 2 3], [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15])
    };
    ($state:expr, $block:expr, [$($done:literal)*], $sixteen:tt) => {{
        let (mut w, mut state): (Block, State) = ($block, $state);
        $(compressed!(@rounds state, w, $done, $sixteen);)*
        for (words, before) in state.iter_mut().zip($state) {
            *words = add(*words, before);
        }
        state
    }};
    (@rounds $state:ident, $w:ident, $done:literal, [$($t:literal)*]) => {$(
        if $done > 0 {
            let s0 = sigma($w[($t + 1) % 16], 7, 18, 3);
            let s1 = sigma($w[($t + 14) % 16], 17, 19, 10);
            $w[$t] = add(add($w[$t], s0), add($w[($t + 9) % 16], s1));
        }
        let [a, b, c, d, e, f, g, h] = $state;
        let early = add(h, add($w[$t], splat(ROUND_CONSTANTS[16 * $done + $t])));
        let t1 = add(add(early, choice(e, f, g)), capital_sigma(e, 6, 11, 25));
        let t2 = add(majority(a, b, c), capital_sigma(a, 2, 13, 22));
        $state = [add(t1, t2), a, b, c, add(d, t1), e, f, g];
    )*};
}

vectorized! {
    /// Appends the roots of up to [`LANES`] trees of 2^`height` leaves each. Their inner nodes never leave the lanes.
    pub fn roots<const BYTES: usize>(height: u32, contents: &[[u8; BYTES]], hashes: &mut Vec<Digest>) {
        write(node(height, contents, 1 << height), contents.len() >> height, hashes);
    }

    /// Appends the parents of up to [`LANES`] pairs.
    pub fn parents(pairs: &[[u8; 64]], hashes: &mut Vec<Digest>) {
        write(parent(&read(pairs, 1)), pairs.len(), hashes);
    }

    /// Appends the hashes of up to [`LANES`] messages of any lengths, each with `prefix` before it.
    pub fn hash(prefix: &[u8], messages: &[&[u8]], hashes: &mut Vec<Digest>) {
        let blocks = |message: &[u8]| count_blocks(prefix, message);
        let (mut state, mut rows) = (initial(), [[0; 64]; LANES]);
        for block in 0..messages.iter().map(|it| blocks(it)).max().unwrap_or(0) {
            let mut unfinished = 0;
            for (lane, (row, message)) in rows.iter_mut().zip(messages).enumerate() {
                fill(row, block, prefix, message);
                unfinished |= u16::from(block < blocks(message)) << lane;
            }
            let next = compress(&state, &read(&rows, 1));
            for (words, next) in state.iter_mut().zip(next) {
                *words = blend(unfinished, *words, next);
            }
        }
        write(state, messages.len(), hashes);
    }

    /// Each lane's leaves begin `step` after those of the lane before.
    fn node<const BYTES: usize>(height: u32, contents: &[[u8; BYTES]], step: usize) -> State {
        let Some(below) = height.checked_sub(1) else {
            let mut words = read(contents, step);
            words[BYTES / 4] = splat(0x8000_0000);
            let mut block = behind(LEAF_PREFIX, &words);
            block[15] = splat(8 * (BYTES as u32 + 1));
            return compress(&initial(), &block);
        };
        parent(&cast([node(below, contents, step), node(below, &contents[1 << below..], step)]))
    }

    /// With its prefix a pair has one byte too many for a block. The rest of the second block is known when this is
    /// compiled, which saves a part of its schedule.
    fn parent(pair: &Block) -> State {
        let mut last = [splat(0); 16];
        (last[0], last[15]) = (add(shift_left(pair[15], 24), splat(0x80_0000)), splat(8 * 65));
        let state = compress(&initial(), &behind(PARENT_PREFIX, pair));
        compressed!(state, last)
    }

    /// A prefix moves every word on by a byte.
    #[inline]
    fn behind(prefix: u8, words: &Block) -> Block {
        let (mut block, mut before) = (*words, splat(prefix.into()));
        for word in &mut block {
            let shifted = add(shift_left(before, 24), shift_right(*word, 8));
            before = std::mem::replace(word, shifted);
        }
        block
    }

    /// The words of every `step`th piece, one piece in each lane, and then zeros.
    #[inline]
    fn read<const BYTES: usize>(pieces: &[[u8; BYTES]], step: usize) -> Block {
        let mut rows = [[0; 64]; LANES];
        for (lane, row) in rows.iter_mut().enumerate() {
            row[..BYTES].copy_from_slice(pieces.get(lane * step).unwrap_or(&[0; BYTES]));
        }
        columns_of(rows)
    }

    fn write(state: State, count: usize, hashes: &mut Vec<Digest>) {
        hashes.extend(&rows_of(state)[..count]);
    }

    #[inline]
    fn initial() -> State {
        INITIAL_STATE.map(|word| cast([word; LANES]))
    }

    #[inline(never)]
    fn compress(state: &State, block: &Block) -> State {
        compressed!(*state, *block)
    }

    #[inline]
    fn sigma(x: Words, first: u32, second: u32, shift: u32) -> Words {
        xor(rotate(x, first), rotate(x, second), shift_right(x, shift))
    }

    #[inline]
    fn capital_sigma(x: Words, first: u32, second: u32, third: u32) -> Words {
        xor(rotate(x, first), rotate(x, second), rotate(x, third))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The crate's tests reach only the quickest code that this processor has.
    #[test]
    #[allow(unsafe_code, reason = "the processor has the features")]
    fn any_count_of_lanes_hashes_as_the_library_does() {
        let noise = crate::tests::noise();
        for (count, start) in (1..=LANES)
            .flat_map(|count| (0..70).map(move |start| (count, start)))
            .filter(|_| super::super::is_supported())
        {
            let (noise, mut got) = (&noise[start..], Vec::new());
            let messages = Vec::from_iter((0..count).map(|it| &noise[it..][..noise[it].into()]));
            let (prefix, pairs) = (&noise[..start], &noise.as_chunks().0[..count]);
            let contents = &noise.as_chunks::<48>().0[..4 * count];
            unsafe {
                (hash(prefix, &messages, &mut got), parents(pairs, &mut got), roots(2, contents, &mut got))
            };
            let wanted = (messages.iter().map(|it| crate::hash(prefix, it)))
                .chain(pairs.iter().map(|it| crate::hash(&[PARENT_PREFIX], it)))
                .chain(contents.chunks(4).map(crate::root));
            assert!(wanted.eq(got), "{count} from {start}");
        }
    }
}
