//! The homes of real nodes of old releases, which `make.py` packed.

use tempfile::TempDir;

pub const RELEASES: [&str; 2] = ["1f00fe2", "bc055182"];
/// A validator that prunes, an archive, a follower that came back by a snapshot, and one that began at a checkpoint.
pub const RUNNING: [&str; 4] =
    ["running/validator", "running/archive", "running/returned", "running/trusting"];
pub const HALTED: [&str; 2] = ["halted/validator", "halted/follower"];

pub fn unpack(release: &str) -> TempDir {
    let packed = format!("{}/../store/tests/homes/{release}.tar.zst", env!("CARGO_MANIFEST_DIR"));
    let (folder, tar) =
        (tempfile::tempdir().unwrap(), zstd::Decoder::new(std::fs::File::open(packed).unwrap()));
    tar::Archive::new(tar.unwrap()).unpack(&folder).unwrap();
    folder
}
