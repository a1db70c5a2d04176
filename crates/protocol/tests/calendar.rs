//! However a slot is divided, it holds no more than its bytes, no block is over 2,000,000, and nothing expires while it can still be paid.

use proptest::prelude::*;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::*;

fn chain(blocks_per_slot: u8, slot_ms: u32) -> Chain {
    chain_with(Parameters { blocks_per_slot, ..fixture::PARAMETERS }, slot_ms)
}

fn chain_with(parameters: Parameters, slot_ms: u32) -> Chain {
    let genesis = Genesis { slot_ms, start: Time(1_000), ..fixture::genesis_with(1, parameters) };
    Chain::with_scheme(genesis, Box::new(Credulous)).unwrap()
}

fn child(chain: &Chain, parent: Option<&Header>, beat: Beat, bytes: u32) -> Header {
    let round = parent.map_or(1, |parent| parent.round.0 + 1);
    Header { beat, body: BodyRef { root: Hash::ZERO, bytes }, ..fixture::header(chain, parent, round) }
}

/// The child with the largest body that `extends` accepts. It is found by search, so as not to trust `room`.
fn fullest(chain: &Chain, parent: Option<&Header>, beat: Beat) -> Option<Header> {
    let empty = child(chain, parent, beat, 0);
    let with = |bytes| Header { body: BodyRef { root: Hash::ZERO, bytes }, ..empty.clone() };
    let accepts = |bytes| with(bytes).extends(chain, parent);
    let bytes =
        (0..23).rev().fold(0, |bytes, bit| if accepts(bytes | 1 << bit) { bytes | 1 << bit } else { bytes });
    accepts(bytes).then(|| with(bytes))
}

/// What a signed header takes on the largest chain.
fn largest_header() -> usize {
    let chain = chain(1, 4_000);
    let mut proposal = fixture::proposal(&chain, fixture::branch(&chain, [1, 2]).remove(1));
    proposal.header.parent_certificate.as_mut().unwrap().signers = Signers::none(MAX_VALIDATORS);
    let (heard, reserved) = (Some(Signers::none(MAX_VALIDATORS)), Some(Hash::ZERO));
    let role = Role::Closing { terms: Hash::ZERO };
    proposal.header.extension = Some(Extension { role, heard, reserved, ..Extension::plain(0) }.into());
    encode(&proposal).len()
}

proptest! {
    /// Each leader tries a beat near its parent's, earlier ones too, and takes all the room that it can.
    #[test]
    fn no_chain_overfills_a_slot_or_a_block(
        blocks in prop_oneof![1..=4u8, 1..=Parameters::MOST_BLOCKS_PER_SLOT],
        slot_bytes in prop_oneof![Just(2_000_000), 400_000..=80_000_000usize],
        steps in prop::collection::vec(-2..7, 1..16),
    ) {
        let parameters = Parameters { blocks_per_slot: blocks, slot_bytes: slot_bytes as u32, ..fixture::PARAMETERS };
        let (chain, header_bytes) = (chain_with(parameters, 4_000), largest_header());
        let (mut tip, mut bytes, mut counts) = (None, [0; 100], [0; 100]);
        for step in steps {
            let beat = Beat(chain.beat_of(tip.as_ref()).0.saturating_add_signed(step));
            let Some(header) = fullest(&chain, tip.as_ref(), beat) else {
                prop_assert!(step <= 0);
                continue;
            };
            let slot = (beat.0 / u32::from(blocks)) as usize;
            bytes[slot] += header.body.size() + header_bytes;
            counts[slot] += 1;
            prop_assert!(slot > 0 && bytes[slot] <= slot_bytes && counts[slot] <= blocks);
            prop_assert!(header.body.size() + header_bytes <= 2_000_000);
            // No leader can take the next one's share.
            let share = (slot_bytes / usize::from(blocks)).min(2_000_000);
            prop_assert!(header.is_well_formed(&chain) && header.body.size() >= share - 2_000);
            tip = Some(header);
        }
    }

    #[test]
    fn a_beat_starts_where_the_one_before_ends(
        blocks in 1..=Parameters::MOST_BLOCKS_PER_SLOT,
        slot_ms in 50..5_000u32,
        beat in 1..u32::MAX,
    ) {
        let (chain, beat) = (chain(blocks, slot_ms), Beat(beat));
        let (start, slot) = (chain.time_of(beat), chain.slot_of(beat));
        prop_assert_eq!((chain.beat_at(start - 1), chain.beat_at(start)), (beat - 1, beat));
        prop_assert_eq!(chain.slot_at(start), slot);
        prop_assert!(chain.start_of(slot) <= start && start < chain.start_of(slot + 1));
        prop_assert!(chain.time_of(beat + 1) <= start + chain.beat_duration());
    }
}

#[test]
fn a_block_alone_at_the_end_of_its_slot_has_all_of_it() {
    for blocks in [1, 2, 4] {
        let chain = chain(blocks, 4_000);
        let last = Beat(3 * u32::from(blocks) - 1);
        assert_eq!(fullest(&chain, None, last).unwrap().body.size(), MAX_BODY_BYTES);
    }
}

#[test]
fn a_transfer_is_proved_expired_exactly_when_no_later_block_could_hold_it() {
    let account = Account { address: Wallet::dev(0).address(), balance: 9, nonce: 0 };
    let state = StateSummary { root: account.leaf(), accounts: 1, burned: 0 };
    for blocks in [1, 2, 3, 4, 7] {
        let (chain, blocks) = (chain(blocks, 4_000), u32::from(blocks));
        for (beat, last_valid) in (blocks..5 * blocks).flat_map(|beat| (0..6).map(move |slot| (beat, slot))) {
            let header = Header { state, ..child(&chain, None, Beat(beat), 1) };
            let is_possible =
                |beat: &u32| child(&chain, Some(&header), Beat(*beat), 1).extends(&chain, Some(&header));
            let could_be_paid =
                (0..7 * blocks + 2).filter(is_possible).any(|beat| beat / blocks <= last_valid);

            let finality = fixture::feed_block(&chain, &[header]).finality;
            let sender = AccountProof::new(account, 0, vec![], finality);
            let (from, last_valid_slot) = (account.address, Slot(last_valid));
            let transfer = Transfer {
                chain: chain.id(),
                from,
                to: from,
                amount: 1,
                fee: 1,
                nonce: 0,
                last_valid_slot,
                tag: None,
            };
            let reason = FailureReason::Expired { sender };
            let proof = FailureProof::claim(transfer, reason);
            let expected = if could_be_paid { Err(ProofError::NotFailed) } else { Ok(()) };
            assert_eq!(
                proof.verify(&chain),
                expected,
                "{blocks} blocks a slot, beat {beat}, slot {last_valid}"
            );
        }
    }
}
