//! `cargo xtask test`: every check, in an order that keeps a large machine busy.
//!
//! Whatever has real processes, sockets or clocks runs with nothing beside it. The rest comes to the same result
//! however slowly it runs, so with enough cores it all runs at once.

use std::io::Write;
use std::thread;

use anyhow::{Result, ensure};

use crate::checker::Checker;
use crate::{bridge, proof, quick, replay, sdk, shell, spec};

/// Long test programs in which all time is simulated. One that is not listed runs alone.
const SIMULATED: [&str; 9] =
    ["sim", "catching_up", "audits", "halts", "links", "rounds", "lateness", "ledger", "restarts"];
/// With fewer, each check keeps the cores busy by itself, and together they might not fit in memory.
const MANY_CORES: usize = 16;

type Check<'a> = Box<dyn FnOnce() -> Result<()> + Send + 'a>;

pub fn test(checker: &Checker, large: bool) -> Result<()> {
    shell::run(shell::cargo().args(["test", "--workspace", "--no-run"]))?;
    shell::run(&mut quick::all_but(&SIMULATED)?)?;
    shell::run(shell::cargo().args(["test", "--workspace", "--doc"]))?;
    sdk::test_if_possible()?;
    bridge::test_if_possible()?;

    let mut checks: Vec<Check> = vec![
        Box::new(|| spec::check(checker, large, None)),
        Box::new(|| proof::check(checker, false)),
        Box::new(|| replay::random::check(checker, &replay::random::Options::USUAL)),
        Box::new(|| replay::generated::check(checker)),
    ];
    if large {
        checks.push(Box::new(|| replay::planted::check(checker, None)));
    }
    checks.extend(SIMULATED.map(|name| Box::new(move || test_program(name)) as Check));
    match checker.threads() >= MANY_CORES {
        true => run_together(checks)?,
        false => checks.into_iter().try_for_each(|check| check())?,
    }

    replay::fresh::check(checker)
}

/// Its output comes in one piece, so that it is not mixed with another's.
fn test_program(name: &str) -> Result<()> {
    let output = shell::cargo().args(["test", "--workspace", "--test", name]).output()?;
    std::io::stdout().write_all(&[output.stderr, output.stdout].concat())?;
    ensure!(output.status.success(), "`cargo test --workspace --test {name}` ended with {}", output.status);
    Ok(())
}

/// Each runs to its end, and the error names all that failed.
fn run_together(checks: Vec<Check>) -> Result<()> {
    let errors: Vec<_> = thread::scope(|scope| {
        let running: Vec<_> = checks.into_iter().map(|check| scope.spawn(check)).collect();
        let results = running.into_iter().map(|check| check.join().expect("a check panicked"));
        results.filter_map(Result::err).map(|error| format!("{error:#}")).collect()
    });
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}

#[cfg(test)]
mod tests {
    use anyhow::bail;

    use super::run_together;

    #[test]
    fn one_failed_check_fails_them_all() {
        assert!(run_together(vec![Box::new(|| Ok(())), Box::new(|| Ok(()))]).is_ok());
        let error = run_together(vec![Box::new(|| Ok(())), Box::new(|| bail!("this one"))]).unwrap_err();
        assert_eq!(error.to_string(), "this one");
    }
}
