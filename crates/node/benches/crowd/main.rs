//! What hostile clients do to honest ones, at a real node with the default limits.
//!
//! `cargo bench -p tessel-node --bench crowd -- PROGRAM [--untrusting] [ATTACK...]`, on Linux. `PROGRAM`
//! is the absolute path of a `tessel`, so that two builds can be compared. `--untrusting` leaves
//! `trusted_proxies` out of its config.
//!
//! For each attack a new chain of one validator, on half of the cores, makes a block a second while one
//! stream pays 3,000 transfers a second. Ten times a second, each on a new connection, honest clients pay,
//! read the feed, sync as a follower does, and check its health. None of them tries again.

#[cfg(target_os = "linux")]
mod attack;
#[cfg(target_os = "linux")]
mod honest;
#[cfg(target_os = "linux")]
mod measure;

fn main() -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    measure::run(&std::env::args().skip(1).filter(|word| word != "--bench").collect::<Vec<_>>())?;
    Ok(())
}
