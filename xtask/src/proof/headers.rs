//! Cases for Headers.tla: two good headers, and each with one or two things changed.

use tessel_protocol::fixture::{self, checkpoint};
use tessel_protocol::{
    Beat, BodyRef, Chain, Checkpoint, Header, Height, MAX_BODY_BYTES, Round, ValidatorId, Vote,
};

use super::cases::{Language, VALIDATORS};

type Change = fn(&mut Header);

const CHANGES: [Change; 15] = [
    |_| {},
    |it| it.round = it.parent.round,
    |it| it.beat = Beat(it.beat.0.saturating_sub(1)),
    |it| it.height = Height(1),
    |it| it.height = it.height + 1,
    |it| it.proposer = ValidatorId(VALIDATORS - 1),
    |it| it.proposer = ValidatorId(VALIDATORS),
    |it| it.parent = checkpoint(it.parent.round.0, 1),
    |it| it.parent_certificate = None,
    |it| {
        it.parent_certificate
            .iter_mut()
            .for_each(|carried| carried.vote = Vote::Finalize { target: it.parent })
    },
    |it| {
        let vote = Vote::Justify { source: checkpoint(1, 1), target: it.parent };
        it.parent_certificate.iter_mut().for_each(|carried| carried.vote = vote);
    },
    |it| it.body = BodyRef { bytes: 498_000, ..it.body },
    |it| it.body = BodyRef { bytes: 498_001, ..it.body },
    |it| it.body = BodyRef { bytes: MAX_BODY_BYTES as u32, ..it.body },
    |it| it.body = BodyRef { bytes: MAX_BODY_BYTES as u32 + 1, ..it.body },
];

/// The parent, and each header with whether it is well formed, continues that parent, and continues the genesis.
pub fn tables(chain: &Chain) -> [(&'static str, String); 2] {
    let tla = Language::Tla;
    let parent = Header { beat: chain.beat_of(None) + 1, ..fixture::header(chain, None, 2) };
    let child = Header { beat: parent.beat + 1, ..fixture::header(chain, Some(&parent), 3) };
    let block = |it: Checkpoint| {
        let hash = [chain.origin(), parent.checkpoint()].iter().position(|known| *known == it).unwrap_or(2);
        format!("Checkpoint({}, {hash})", it.round.0)
    };
    let spell = |header: &Header| {
        let Header { round: Round(round), beat: Beat(beat), height: Height(height), proposer, .. } = header;
        let carries = match header.parent_certificate.as_ref().map(|it| it.vote) {
            Some(Vote::Justify { source, target }) => {
                format!("JustifyVote({}, {})", block(source), block(target))
            }
            Some(Vote::Finalize { target }) => format!("FinalizeVote({})", block(target)),
            None => "None".into(),
        };
        let (own, before, bytes) = (block(header.checkpoint()), block(header.parent), header.body.bytes);
        format!(
            "[round |-> {round}, beat |-> {beat}, height |-> {height}, proposer |-> {proposer}, checkpoint |-> {own}, \
             parent |-> {before}, carries |-> {carries}, bytes |-> {bytes}]"
        )
    };
    let mut rows = Vec::new();
    for (place, first) in CHANGES.iter().enumerate() {
        for (second, mut header) in
            CHANGES[..=place].iter().flat_map(|it| [(it, parent.clone()), (it, child.clone())])
        {
            first(&mut header);
            second(&mut header);
            let verdicts = [
                header.is_well_formed(chain),
                header.extends(chain, Some(&parent)),
                header.extends(chain, None),
            ];
            rows.push(format!("<<{}, {}>>", spell(&header), tla.list(&verdicts, |&it| tla.truth(it))));
        }
    }
    [("SomeParent", spell(&parent)), ("SomeHeaders", tla.list(&rows, String::clone))]
}
