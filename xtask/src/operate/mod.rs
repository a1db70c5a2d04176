//! `cargo xtask operate`: builds earlier and later releases, and plays the black-box stories that need them.

mod builds;

use std::process::Command;

use anyhow::Result;

use self::builds::Builds;
use crate::shell;

/// Whatever these stored must open in every later release.
/// Each comes with the stories that earlier ones cannot begin.
const EARLIER: [(&str, &[&str]); 5] = [
    ("1f00fe2", &[]),
    ("bc055182", &[]),
    ("48dd9897", &["upgrade_with_epochs"]),
    ("bf61214a", &["upgrade_beside_the_dead"]),
    ("71f73975", &["upgrade_beside_the_dead", "upgrade_four_one_by_one", "upgrade_seven_one_by_one"]),
];
const STORED_DATA: [&str; 5] =
    ["upgrade", "upgrade_and_change", "upgrade_stopped", "upgrade_stalled", "upgrade_halted"];

#[derive(clap::Args)]
pub struct Options {
    /// Begin the rolling upgrade with the build of this commit or tag. It must speak the present wire.
    #[arg(long, value_name = "COMMIT")]
    from: Option<String>,
}

pub fn run(options: &Options) -> Result<()> {
    let builds = Builds::new(&shell::target().join("operate"));
    let present = builds.present()?;
    let play = |stories: &[&str]| {
        let mut command = Command::new(shell::root().join("blackbox/run"));
        command.args(stories).arg("--tessel").arg(&present);
        command
    };
    let mut rolling = play(&["new_wire", "new_rules", "relocation", "second_copy"]);
    rolling.env("TESSEL_READER", builds.next(false)?).env("TESSEL_WRITER", builds.next(true)?);
    if let Some(commit) = &options.from {
        rolling.env("TESSEL_PREVIOUS", builds.of_commit(commit)?);
    }
    let mut passed = vec![rolling.status()?.success()];
    for (commit, more) in EARLIER {
        let (program, sdk) = (builds.of_commit(commit)?, builds.sdk()?);
        let mut stories = play(&[&STORED_DATA, more].concat());
        stories.env("TESSEL_WITH_EPOCHS", &program);
        passed
            .push(stories.env("TESSEL_EARLIER", program).env("TESSEL_EARLIER_SDK", sdk).status()?.success());
    }
    shell::conclude("operate", passed)
}
