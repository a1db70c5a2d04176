//! Writes a genesis of 1,200 validators and the evidence of a fork among them, and times the check.
//!
//! `cargo run --release -p tessel-protocol --example large_fork -- FOLDER`, and then perhaps
//! `tessel verify FOLDER/evidence.json --genesis FOLDER/genesis.json`.

use std::{error::Error, fs, path::PathBuf, time::Instant};

use tessel_protocol::fixture::{certificate, chain, finalize, justify};
use tessel_protocol::{Chain, Evidence, Offence};

fn main() -> Result<(), Box<dyn Error>> {
    let folder = PathBuf::from(std::env::args().nth(1).ok_or("name a folder to write to")?);
    let (genesis_file, evidence_file) = (folder.join("genesis.json"), folder.join("evidence.json"));
    let chain = chain(1_200);
    let offence = Offence::votes(
        certificate(&chain, finalize(1_001, 0), 0..800),
        certificate(&chain, justify(1_000, 1_300, 1), 400..1_200),
    );
    let mut evidence = Evidence::new(&chain);
    evidence.add(&offence.verify(&chain)?, &chain);
    fs::create_dir_all(&folder)?;
    fs::write(&genesis_file, serde_json::to_vec(chain.genesis())?)?;
    fs::write(&evidence_file, serde_json::to_vec(&evidence)?)?;

    let start = Instant::now();
    let chain = Chain::new(tessel_protocol::json::read(&fs::read(genesis_file)?)?)?;
    let (genesis_time, json) = (start.elapsed(), fs::read(evidence_file)?);
    let culprits = tessel_protocol::json::read::<Evidence>(&json)?.verify(&chain)?.count();
    println!("{culprits} culprits in {} bytes", json.len());
    println!("verified in {:.0?}, of which {genesis_time:.0?} for the genesis", start.elapsed());
    Ok(())
}
