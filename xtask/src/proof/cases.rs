//! What the Rust makes of some small cases, spelled for TLC and for Coq.

use anyhow::Result;
use tessel_protocol::fixture::{self, Credulous, checkpoint};
use tessel_protocol::{Certificate, Chain, Checkpoint, Genesis, Header, Marks, Offence, Proposal, Round};
use tessel_protocol::{Signature, Signers, SkipCertificate, Statement, ValidatorId, Vote};

const LAST_ROUND: u32 = 4;
/// The size of the chain that Definitions.tla is checked with.
pub const VALIDATORS: u16 = 4;
pub const SIGNATURE: Signature = Signature([0; 96]);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Language {
    Tla,
    Coq,
}

impl Language {
    pub fn cases(self) -> Result<String> {
        let largest = fixture::genesis(1_201);
        let sizes = Vec::from_iter((1..=13).chain(1_199..=1_201));
        let chains = sizes.iter().map(|&size| {
            let genesis = Genesis { validators: largest.validators[..size].to_vec(), ..largest.clone() };
            Chain::with_scheme(genesis, Box::new(Credulous))
        });
        let chains = chains.collect::<Result<Vec<_>, _>>()?;
        let blocks = || (0..=LAST_ROUND).flat_map(|round| [0, 1].map(|branch| checkpoint(round, branch)));
        let links = blocks().flat_map(|source| blocks().map(move |target| Vote::Justify { source, target }));
        let links = Vec::from_iter(links);
        let votes = blocks().map(|target| Vote::Finalize { target }).chain(links.clone());
        let votes = Vec::from_iter(
            votes.filter(|vote| vote.is_finalize() || vote.source().round < vote.target().round),
        );
        let blocks = Vec::from_iter(blocks().filter(|block| block.round > Round(0)));
        let chain = fixture::credulous_chain(VALIDATORS);
        // Two headers differ as the blocks that they stand for do.
        let proposal = |block: &Checkpoint| {
            let header =
                Header { transfers_root: block.hash, ..fixture::header(&chain, None, block.round.0) };
            Box::new(Proposal { header, signature: SIGNATURE })
        };
        let is_double =
            |a, b| Offence::Proposals { first: proposal(a), second: proposal(b) }.verify(&chain).is_ok();
        let numbers = || 0..u64::from(2 * LAST_ROUND);
        let marks = numbers()
            .flat_map(|source| numbers().map(move |target| Marks { source, target, proposal: Round(1) }));
        let marks = Vec::from_iter(marks);

        let row = |cell: &dyn Fn(&Vote) -> String| self.list(&votes, cell);
        let mut tables = vec![
            ("Sizes", self.list(&sizes, usize::to_string)),
            (
                "Quorums",
                self.list(&chains, |it| self.list(&[it.quorum(), it.members().overlap()], usize::to_string)),
            ),
            ("Votes", self.list(&votes, |vote| self.vote(vote))),
            ("SomeMarks", self.list(&marks, |marks| self.marks(*marks))),
            ("Conflicts", self.list(&votes, |a| row(&|b| self.truth(a.conflict(b).is_some())))),
            ("Permitted", self.list(&marks, |marks| row(&|vote| self.truth(marks.permit(vote))))),
            ("Raised", self.list(&marks, |marks| row(&|vote| self.marks(marks.after(vote))))),
            ("Blocks", self.list(&blocks, |block| self.block(*block))),
            ("DoubleProposals", self.list(&blocks, |a| self.list(&blocks, |b| self.truth(is_double(a, b))))),
        ];
        if self == Self::Tla {
            tables.push(("Links", self.list(&links, |link| self.vote(link))));
            tables.push(("WellFormed", self.list(&links, |link| self.truth(link.is_well_formed()))));
            tables.extend(self.crowds(&chain).into_iter().chain(super::headers::tables(&chain)));
        }
        let define = |(name, value): (&str, String)| match self {
            Self::Tla => format!("{name} == {value}\n"),
            Self::Coq => format!("Definition {name} := {value}.\n"),
        };
        Ok(tables.into_iter().map(define).collect())
    }

    /// Every set of signers: whether each way to verify takes it, and what comes of a double vote by two of them.
    fn crowds(self, chain: &Chain) -> [(&'static str, String); 3] {
        let members = |bits: u16| (0..VALIDATORS).filter(move |bit| bits >> bit & 1 == 1).map(ValidatorId);
        let crowds = Vec::from_iter((0..1 << VALIDATORS).map(|bits| chain.members().set_of(members(bits))));
        let set = |crowd: &Signers| {
            format!("{{{}}}", Vec::from_iter(crowd.iter().map(|it| it.to_string())).join(", "))
        };
        let signed = |branch, signers: &Signers| Certificate {
            vote: fixture::finalize(1, branch),
            signers: signers.clone(),
            signature: SIGNATURE,
        };
        let verified = |crowd: &Signers| {
            let skip = SkipCertificate { round: Round(1), signers: crowd.clone(), signature: SIGNATURE };
            let together =
                Certificate::verify_all(vec![signed(0, crowd)], chain).is_some_and(|all| all.len() == 1);
            let verdicts = [
                signed(0, crowd).verify(chain).is_ok(),
                together,
                skip.verify(chain).is_some(),
                signed(0, crowd).check_signature(chain).is_ok(),
            ];
            self.list(&verdicts, |&verdict| self.truth(verdict))
        };
        let accused = |a, b| {
            let offence = Offence::votes(signed(0, a), signed(1, b));
            let (is_fork, culprits) = (offence.is_fork(chain), offence.culprits(chain));
            self.list(
                &[set(&culprits), self.truth(offence.verify(chain).is_ok()), self.truth(is_fork)],
                String::clone,
            )
        };
        [
            ("Crowds", self.list(&crowds, set)),
            ("Verified", self.list(&crowds, verified)),
            ("Accused", self.list(&crowds, |a| self.list(&crowds, |b| accused(a, b)))),
        ]
    }

    pub fn list<'a, T>(self, items: &'a [T], spell: impl Fn(&'a T) -> String) -> String {
        let items = Vec::from_iter(items.iter().map(spell));
        match self {
            Self::Tla => format!("<<{}>>", items.join(", ")),
            Self::Coq => format!("[{}]", items.join("; ")),
        }
    }

    pub fn apply(self, name: &str, arguments: &[String]) -> String {
        match self {
            Self::Tla => format!("{name}({})", arguments.join(", ")),
            Self::Coq => format!("({name} {})", arguments.join(" ")),
        }
    }

    pub fn truth(self, value: bool) -> String {
        if self == Self::Tla { value.to_string().to_uppercase() } else { value.to_string() }
    }

    pub fn marks(self, Marks { source, target, proposal }: Marks) -> String {
        self.apply("Marks", &[source, target, proposal.0.into()].map(|number| number.to_string()))
    }

    fn block(self, block: Checkpoint) -> String {
        let branch = u32::from(block != checkpoint(block.round.0, 0));
        self.apply("Checkpoint", &[block.round.0, branch].map(|number| number.to_string()))
    }

    pub fn vote(self, vote: &Vote) -> String {
        match *vote {
            Vote::Justify { source, target } => {
                self.apply("JustifyVote", &[source, target].map(|it| self.block(it)))
            }
            Vote::Finalize { target } => self.apply("FinalizeVote", &[self.block(target)]),
        }
    }

    pub fn message(self, message: Statement) -> String {
        match message {
            Statement::Vote(vote) => self.apply("Vote", &[self.vote(&vote)]),
            Statement::Proposal(block) => self.apply("Proposal", &[self.block(block)]),
            Statement::Probe
            | Statement::Skip(_)
            | Statement::Keep(_)
            | Statement::Enter(_)
            | Statement::Approve { .. }
            | Statement::Present
            | Statement::Consent(_) => {
                unreachable!("no mark covers {message:?}")
            }
        }
    }
}
