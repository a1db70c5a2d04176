//! A devnet's child processes.
//!
//! They all read one pipe, and stop cleanly when it closes. So none outlives the devnet, however that ends.

use std::fs::{self, File};
use std::io::PipeWriter;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

const LOG_FILE: &str = "node.log";
/// After this, a node that has not stopped is killed. That costs it nothing but time.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Processes {
    running: Vec<(PathBuf, Child)>,
    lifeline: PipeWriter,
}

impl Processes {
    pub fn start(homes: Vec<PathBuf>) -> Result<Self> {
        let (program, (reader, lifeline)) = (std::env::current_exe()?, std::io::pipe()?);
        let spawn = |home: &Path| {
            let log = File::options().create(true).append(true).open(home.join(LOG_FILE))?;
            let mut node = Command::new(&program);
            node.args(["node", "--supervised", "--statements", "--home"]).arg(home);
            node.stdin(reader.try_clone()?).stdout(log.try_clone()?).stderr(log).spawn()
        };
        let start = |home: PathBuf| {
            let child =
                spawn(&home).with_context(|| format!("cannot start the node in {}", home.display()))?;
            Ok((home, child))
        };
        Ok(Self { running: homes.into_iter().map(start).collect::<Result<_>>()?, lifeline })
    }

    pub fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    /// A sentence for each node that has exited since the last call.
    pub fn deaths(&mut self) -> Vec<String> {
        let mut deaths = Vec::new();
        self.running.retain_mut(|(home, child)| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            let log = fs::read_to_string(home.join(LOG_FILE)).unwrap_or_default();
            let (home, last) = (home.display(), log.lines().last().unwrap_or_default());
            deaths.push(format!(
                "The node in {home} has ended ({status}). The last line of its {LOG_FILE}: {last}"
            ));
            false
        });
        deaths
    }

    pub async fn stop(self) {
        drop(self.lifeline);
        let deadline = Instant::now() + STOP_TIMEOUT;
        for (_, mut child) in self.running {
            while Instant::now() < deadline && matches!(child.try_wait(), Ok(None)) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            _ = child.kill();
            _ = child.wait();
        }
    }
}
