//! The x of keys that were lately decoded, which spares a busy wallet's key its square root.
//!
//! A hint is believed only once it fits the curve's equation. So keys may share a place, and threads may tear one.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Element;

/// They take 2.6 MB once they are all in use.
static HINTS: [[AtomicU64; 5]; 1 << u16::BITS] = [const { [const { AtomicU64::new(0) }; 5] }; 1 << u16::BITS];

fn place(key: &[u8; 32]) -> &'static [AtomicU64; 5] {
    &HINTS[usize::from(u16::from_le_bytes([key[0], key[1]]))]
}

pub(super) fn of(key: &[u8; 32]) -> Element {
    Element(place(key).each_ref().map(|limb| limb.load(Relaxed)))
}

pub(super) fn note(key: &[u8; 32], x: Element) {
    place(key).iter().zip(x.0).for_each(|(place, limb)| place.store(limb, Relaxed));
}
