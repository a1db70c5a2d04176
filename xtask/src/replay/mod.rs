//! Has TLC judge traces. `run` reads them, `parts` picks lines, `spelling` writes them as TLA+, and `judging` runs TLC on them.
//!
//! The rest are commands. `random` makes traces from random inputs, `generated` from TLC's behaviours and `fresh`
//! from scenarios. `tampering` and `planted` show that wrong ones are rejected.

mod epochs;
pub mod fresh;
pub mod generated;
mod judging;
mod parts;
pub mod planted;
pub mod random;
mod run;
mod spelling;
mod tampering;

use anyhow::Result;

pub use self::judging::{Judge, Verdict};
pub use self::run::{Run, Trace};
use crate::checker::Checker;

/// `cargo xtask replay`: checks each trace against one node's spec and that of seats, and then all against each other.
pub fn replay(checker: &Checker, run: &Run) -> Result<Vec<Verdict>> {
    let mut verdicts = Judge::Node.judge(checker, run)?;
    for judge in [Judge::Seats, Judge::Together] {
        verdicts.extend(judge.judge(checker, run)?.into_iter().filter(|it| it.rejection.is_some()));
    }
    Ok(verdicts)
}
