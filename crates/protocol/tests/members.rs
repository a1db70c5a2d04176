//! Membership, with vacant numbers.

use tessel_protocol::{Members, Signers, ValidatorId, fixture};

/// Numbers 0 to 11, of which these are vacant.
fn without(vacant: &[usize]) -> Members {
    let entries = fixture::genesis(12).validators.into_iter().enumerate();
    Members::new(entries.map(|(number, entry)| (!vacant.contains(&number)).then_some(entry)).collect())
}

#[test]
fn a_quorum_is_of_the_members_and_not_of_the_numbers() {
    let members = without(&[1, 2, 3, 10, 11]);
    assert_eq!((members.size(), members.width(), members.quorum(), members.overlap()), (7, 10, 5, 3));
    assert_eq!(members.numbers(), [0, 4, 5, 6, 7, 8, 9].map(ValidatorId));
    assert!(members.iter().all(|(number, entry)| entry.name == format!("validator {number}")));
    let is_quorum =
        |numbers: &[u16]| members.is_quorum(&members.set_of(numbers.iter().copied().map(ValidatorId)));
    assert!(is_quorum(&[0, 4, 5, 6, 9]));
    assert!(!is_quorum(&[0, 4, 5, 6]));
    assert!(!is_quorum(&[0, 1, 4, 5, 6, 9]), "1 is vacant");
    assert!(!is_quorum(&[0, 4, 5, 6, 9, 10]), "10 is past the last");
}

#[test]
fn a_bitmap_ends_with_the_highest_number_in_use() {
    let members = without(&[8, 9, 10, 11]);
    assert_eq!([0, 8, 9].map(|width| members.fits(&Signers::none(width))), [false, true, false]);
}
