//! What decoding may cost. Once a peer padded one bitmap to 4.4 MB, and a node kept it.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::fixture::{self, finalize};
use tessel_protocol::{Certificate, Header, MAX_VALIDATORS, Offence, Proposal};
use tessel_protocol::{Charge, Evidence, Signature, Signers, ValidatorId, encode, json};

fn decodes<T: BorshSerialize + BorshDeserialize>(value: &T) -> bool {
    borsh::from_slice::<T>(&encode(value)).is_ok()
}

/// The largest thing that a peer sends in a type of this crate.
fn two_proposals(validators: usize) -> Offence {
    let signature = Signature([0; 96]);
    let header = Header {
        parent_certificate: Some(Certificate {
            vote: finalize(1, 0),
            signers: Signers::none(validators),
            signature,
        }),
        ..fixture::header(&fixture::credulous_chain(1), None, 2)
    };
    let proposal = Box::new(Proposal { header, signature });
    Offence::Proposals { first: proposal.clone(), second: proposal }
}

#[test]
fn nothing_larger_than_the_largest_chain_needs_decodes() {
    let largest = two_proposals(MAX_VALIDATORS);
    assert!(decodes(&largest) && encode(&largest).len() < 2_000);
    assert!(!decodes(&two_proposals(MAX_VALIDATORS + 1)));
    let parses = |validators| Signers::none(validators).to_string().parse::<Signers>().is_ok();
    assert!(parses(MAX_VALIDATORS) && !parses(MAX_VALIDATORS + 1));
}

/// A file with this offence once for each of so many validators.
fn charged(offence: &Offence, validators: usize) -> Vec<u8> {
    let charge = |culprit| Charge { culprits: vec![ValidatorId(culprit as u16)], offence: offence.clone() };
    let charges = (0..validators).map(charge).collect();
    serde_json::to_vec(&Evidence { charges, ..Evidence::new(&fixture::credulous_chain(1)) }).unwrap()
}

/// B34. The error would quote it, at six bytes for each.
#[test]
fn a_string_of_over_64_kib_is_not_parsed() {
    let is_read = |inside: String| json::read::<String>(format!("\"{inside}\"").as_bytes()).is_ok();
    for item in ["\x7f", r#"\""#, r"\\"] {
        let most = item.repeat((64 << 10) / item.len());
        assert!(is_read(most.clone()) && !is_read(most + item), "{item}");
    }
}

/// The most memory that this process has had, where the system says.
fn peak_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"))?;
    Some(1_024 * kilobytes.trim().parse::<usize>().ok()?)
}

/// B34. These are one test, since the peak is the whole process's.
#[test]
fn no_json_takes_much_more_memory_than_its_length_and_the_densest_true_evidence_is_read() {
    const BYTES: usize = 4 << 20;
    let before = peak_bytes();
    let is_read = |text: &[u8]| {
        let is_read = json::read::<Evidence>(text).is_ok();
        let taken = peak_bytes().zip(before).map_or(0, |(peak, before)| peak.saturating_sub(before));
        assert!(taken < 16 * BYTES, "{:.60} took {taken} bytes", String::from_utf8_lossy(text));
        is_read
    };
    // However a stranger spaces them out, and so also with just as many as are let through.
    for (item, values) in [("[[[[0]]]]", 4), (r#"{"":{"":{"":0}}}"#, 3), ("0", 1), (r#""\"""#, 1)] {
        for spaces in [0, 8, 24, 40, 64] {
            let item = format!("{item},{}", " ".repeat(spaces * values));
            let text =
                format!(r#"{{"charges":[{{"offence":{{"x":[{}0]}}}}]}}"#, item.repeat(BYTES / item.len()));
            assert!(!is_read(text.as_bytes()));
        }
    }
    let vote = Certificate { vote: finalize(1, 0), signers: Signers::none(1), signature: Signature([0; 96]) };
    let link = Certificate { vote: fixture::justify(0, 1, 0), ..vote.clone() };
    for offence in [Offence::votes(vote.clone(), vote), Offence::votes(link.clone(), link), two_proposals(1)]
    {
        // The space keeps it from being spelled exactly as it is written out again.
        let text = String::from_utf8(charged(&offence, BYTES / charged(&offence, 10).len() * 10)).unwrap();
        assert!(is_read(text.replace("\"round\":", "\"round\": ").as_bytes()));
    }
    let culprits = (0..MAX_VALIDATORS as u16).map(ValidatorId).collect();
    let charges = vec![Charge { culprits, offence: two_proposals(1) }];
    assert!(is_read(
        &serde_json::to_vec(&Evidence { charges, ..Evidence::new(&fixture::credulous_chain(1)) }).unwrap()
    ));
}
