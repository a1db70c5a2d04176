//! How much a flood of the API delays a validator's votes.
//!
//! `cargo bench -p tessel-node --bench flood -- [NICE] [ROUNDS]`, on Linux with 8 cores or more.
//!
//! Three validators of four finalize 3,000 transfers a second, so every vote is needed. One of them
//! is held to two cores, and is flooded in each way in turn. Its trace says how long after each
//! beat's start it signed.

#[cfg(target_os = "linux")]
mod attack;
#[cfg(target_os = "linux")]
mod measure;

fn main() -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    {
        let mut numbers = std::env::args().filter_map(|argument| argument.parse().ok());
        measure::run(numbers.next(), numbers.next().unwrap_or(3))?;
    }
    Ok(())
}
