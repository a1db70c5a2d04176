//! The numbers of orders in bundles, for snapshots. A bundle costs about what it says, however that is spread over accounts.
//!
//! One has either the whole sets of consecutive *small* accounts of one chunk, or a long run of one large account with its
//! proof. An account's settings say which it is, so the asker can tell where each bundle begins.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{AccountNumber, Settings, bounded_list};

use super::runs::{Proof, RUN_PIECES, places};
use super::{Piece, Record, Run};
use crate::compact::{read_number, write_number};

/// With this, a bundle fits one message. So does one short run with the longest proof.
const MOST_BYTES: usize = 5_500;
/// An account's place in its bundle, and its count of pieces.
const ACCOUNT_BYTES: u64 = 4;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    /// For each account, how far its number is from the first's, how many pieces follow, and those.
    #[borsh(deserialize_with = "bounded_list::<MOST_BYTES, _>")]
    pub spelled: Vec<u8>,
    proof: Proof,
}

impl Bundle {
    /// What one is planned to take, without its proof.
    pub const BYTES: u64 = 4_000;

    /// The most that all of an account's pieces take.
    pub fn bytes_of(settings: &Settings) -> u64 {
        ACCOUNT_BYTES.saturating_add(Piece::most_spelled_bytes(settings.pieces, settings.orders))
    }

    pub fn is_small(settings: &Settings) -> bool {
        Self::bytes_of(settings) <= Self::BYTES
    }

    /// A large account's bundles end at the multiples of so many runs.
    pub fn runs_of(settings: &Settings) -> u32 {
        let each = Self::bytes_of(settings).div_ceil(settings.pieces.max(1));
        (Self::BYTES / each / RUN_PIECES as u64).max(1) as u32
    }

    /// The one that begins with this run of this account, given the records of its chunk from that account on.
    pub fn of<'a>(
        account: AccountNumber,
        run: u32,
        records: impl Iterator<Item = (AccountNumber, &'a Record)>,
    ) -> Option<Self> {
        let mut records = records.filter(|(_, it)| it.used.count_pieces() > 0).peekable();
        let &(_, first) = records.peek().filter(|(number, _)| *number == account)?;
        if !Self::is_small(&first.settings()) {
            return Self::of_large(first, run);
        }
        let (mut bundle, mut bytes) = (Self::default(), 0);
        for (number, record) in records {
            bytes = Self::bytes_of(&record.settings()).saturating_add(bytes);
            if bytes > Self::BYTES {
                break;
            }
            bundle.spell(number - account, &Vec::from_iter(record.used.pieces()));
        }
        (run == 0).then_some(bundle)
    }

    /// It is cut short where the pieces are fuller than the account's others, or lie very deep.
    fn of_large(record: &Record, run: u32) -> Option<Self> {
        let width = Self::runs_of(&record.settings());
        let counts = std::iter::successors(Some(width - run % width), |it| (*it > 1).then_some(it / 2));
        let mut bundles = counts.map_while(|count| {
            let Run { pieces, proof } = record.used.runs(run, count)?;
            let mut bundle = Self { proof, ..Self::default() };
            bundle.spell(0, &pieces);
            Some(bundle)
        });
        bundles.find(|it| borsh::object_length(it).is_ok_and(|bytes| bytes <= MOST_BYTES))
    }

    fn spell(&mut self, place: u32, pieces: &[Piece]) {
        [place.into(), pieces.len() as u64].into_iter().for_each(|it| write_number(it, &mut self.spelled));
        pieces.iter().fold(0, |after, piece| piece.spell(after, &mut self.spelled));
    }

    /// The pieces of each account, given the first one's number. `None` if it is misspelled. None has been verified.
    pub fn read(&self, account: AccountNumber) -> Option<Vec<(AccountNumber, Vec<Piece>)>> {
        let (mut rest, mut all) = (&self.spelled[..], Vec::new());
        while !rest.is_empty() {
            let number = account.checked_add(read_number(&mut rest)?.try_into().ok()?)?;
            let (count, mut after) = (read_number(&mut rest)?, 0);
            all.push((
                number,
                (0..count).map(|_| Piece::read(&mut after, &mut rest)).collect::<Option<_>>()?,
            ));
        }
        all.first().is_some_and(|(first, _)| *first == account).then_some(all)
    }

    /// Whether these pieces of it are whole runs, from the one of this index on, of the account that has these settings.
    pub fn proves(&self, run: u32, pieces: &[Piece], settings: &Settings) -> bool {
        places(run, pieces.len().div_ceil(RUN_PIECES) as u32, settings.pieces)
            .is_some_and(|places| self.proof.proves(places, pieces, settings))
    }
}
