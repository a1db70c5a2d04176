//! A host's validator processes, and the faults that act on them and on their disks.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::process::{Child, Command, Stdio};
use std::{os::unix::process::CommandExt, path::Path, time::Duration};

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use rayon::prelude::*;
use tessel_node::Trace;
use tessel_node::config::{MIRROR_VARIABLE, SEAL_VARIABLE};
use tessel_protocol::{Time, ValidatorId};
use tessel_replica::Event;
use walkdir::WalkDir;

use super::log::{Line, Log};
use super::site::Site;
use crate::clock;
use crate::conditions::{Conditions, Instance};
use crate::record::{Entry, Fact};
use crate::scenario::{Action, Fault, Restore};

pub struct Fleet<'a> {
    site: &'a Site,
    conditions: Conditions,
    members: Vec<Member<'a>>,
}

/// A validator, with a process for each of its copies that runs.
struct Member<'a> {
    site: &'a Site,
    id: ValidatorId,
    processes: Vec<Process>,
    /// It is `slow`, and stopped until its next turn.
    is_stalled: bool,
}

/// It is killed when dropped. If the drill itself is killed, the kernel sees to that.
struct Process(Child);

impl<'a> Fleet<'a> {
    /// Starts the validators that should be running once `past` has happened.
    pub fn start(site: &'a Site, past: &[Fault]) -> Result<Self> {
        let mut conditions = Conditions::new(&site.scenario);
        past.iter().for_each(|fault| conditions.apply(&fault.action));
        let member = |id| Member { site, id, processes: Vec::new(), is_stalled: false };
        let mut members: Vec<_> = site.validators().into_iter().map(member).collect();
        members.par_iter_mut().try_for_each(|member| member.conform(&conditions))?;
        Ok(Self { site, conditions, members })
    }

    pub fn apply(&mut self, fault: &Fault) -> Result<()> {
        self.conditions.apply(&fault.action);
        let (conditions, action) = (&self.conditions, &fault.action);
        if fault.outside && !matches!(action, Action::Restart { .. }) {
            return Ok(());
        }
        if action.ends_process() && !fault.outside {
            // All at once, before anything slow.
            let named = self.members.iter().filter(|member| action.names(member.id));
            named.flat_map(|member| &member.processes).for_each(|process| process.signal(Signal::SIGKILL));
        }
        self.members.par_iter_mut().try_for_each(|member| match action {
            Action::Partition { .. } | Action::Heal {} => member.conform_twins(conditions),
            Action::Delay { .. } | Action::ClockSkew { .. } | Action::Slow { .. } => Ok(()),
            _ if !action.names(member.id) => Ok(()),
            _ if fault.outside => member.conform(conditions),
            _ => member.suffer(action).and_then(|()| member.conform(conditions)),
        })
    }

    /// Stops or continues the validators that are `slow`. Returns how long it is until that must be done again.
    pub fn crowd(&mut self) -> Option<Duration> {
        let now_ns = clock::now().since(self.site.layout.genesis) * 1_000_000;
        let next = |member: &mut Member| {
            let turn =
                self.conditions.crowding(member.id, self.site.layout.seed).map(|it| it.running(now_ns));
            let is_stalled = turn.as_ref().is_some_and(|turn| now_ns < turn.start);
            if std::mem::replace(&mut member.is_stalled, is_stalled) != is_stalled {
                member.stop_or_continue(&self.conditions);
            }
            turn.map(|turn| Duration::from_nanos(if is_stalled { turn.start } else { turn.end } - now_ns))
        };
        self.members.iter_mut().filter_map(next).min()
    }

    /// Records the processes that have ended by themselves, and returns what they last said.
    pub fn reap(&mut self, log: &Log) -> Result<Vec<String>> {
        let mut deaths = Vec::new();
        for member in &mut self.members {
            let mut ended = member.processes.iter_mut().enumerate();
            let Some((twin, status)) =
                ended.find_map(|(twin, process)| Some((twin, process.0.try_wait().ok()??)))
            else {
                continue;
            };
            member.processes.truncate(twin);
            let cut =
                |fault: &Fault| fault.outside && fault.action.ends_process() && fault.action.names(member.id);
            if status.code().is_none() && self.site.scenario.faults.iter().any(cut) {
                continue;
            }
            let said = fs::read(member.stderr(twin as u8)).unwrap_or_default();
            let words = format!(
                "{status}: {}",
                String::from_utf8_lossy(&said[said.len().saturating_sub(400)..]).trim()
            );
            log.write(&[Line::Entry(Entry {
                at: clock::now(),
                validator: member.id,
                fact: Fact::Died(words.clone()),
            })])?;
            deaths.push(format!("validator {} ended with {words}", member.id));
        }
        Ok(deaths)
    }
}

impl Drop for Fleet<'_> {
    fn drop(&mut self) {
        self.members
            .iter()
            .flat_map(|member| &member.processes)
            .for_each(|process| process.signal(Signal::SIGKILL));
        self.members.clear();
        _ = remove(&self.site.memories());
    }
}

impl Member<'_> {
    fn instance(&self, twin: u8) -> Instance {
        Instance { validator: self.id, twin }
    }

    fn stderr(&self, twin: u8) -> std::path::PathBuf {
        self.site.logs.join(format!("{}.txt", Site::name(self.instance(twin))))
    }

    fn suffer(&mut self, action: &Action) -> Result<()> {
        if action.ends_process() {
            self.processes.clear();
        }
        let (disk, copy) = (self.site.disk(self.instance(0)), self.site.disk_copy(self.id));
        if action.reboots() {
            remove(&self.site.memory(self.instance(0)))?;
        }
        // An exact image has the record in the very file that it was in. A second name keeps that file for it.
        let (record, inode) =
            (self.site.config(self.instance(0)).record_path(), copy.with_extension("inode"));
        match action {
            Action::SnapshotDisk { .. } => {
                self.copy_disk(&copy)?;
                _ = fs::remove_file(&inode);
                return if record.exists() { Ok(fs::hard_link(record, inode)?) } else { Ok(()) };
            }
            Action::Wipe { .. } => remove(&disk)?,
            Action::RestoreDisk { form, .. } => {
                replace(&copy, &disk).context("restore_disk needs an earlier snapshot_disk")?;
                if *form == Restore::Image && inode.exists() && record.exists() {
                    fs::write(&inode, fs::read(&record)?)?;
                    fs::remove_file(&record)?;
                    fs::hard_link(inode, record)?;
                }
            }
            _ => return Ok(()),
        }
        // The spec's replay must be told, and the validator cannot know.
        Trace::open(self.site.trace(self.id).as_deref())?.record(|| Time(0), [&Event::DiskReplaced]);
        Ok(())
    }

    /// Starts, pauses or resumes processes until they are as the conditions have them.
    fn conform(&mut self, conditions: &Conditions) -> Result<()> {
        let lot = conditions.of(self.id);
        for twin in self.processes.len() as u8..if lot.down { 0 } else { conditions.copies(self.id) } {
            let disk = self.site.disk(self.instance(twin));
            if twin > 0 && !disk.exists() {
                self.copy_disk(&disk)?;
                // Without the first one's mirror, it would count its record as lost.
                let memory = self.site.memory(self.instance(0));
                if memory.exists() {
                    replace(&memory, &self.site.memory(self.instance(twin)))?;
                }
            }
            self.processes.push(self.spawn(twin)?);
        }
        self.stop_or_continue(conditions);
        Ok(())
    }

    fn stop_or_continue(&self, conditions: &Conditions) {
        let signal =
            if conditions.of(self.id).paused || self.is_stalled { Signal::SIGSTOP } else { Signal::SIGCONT };
        self.processes.iter().for_each(|process| process.signal(signal));
    }

    /// A twin begins as a copy of the first one's disk, and ends with its side of the partition.
    fn conform_twins(&mut self, conditions: &Conditions) -> Result<()> {
        let copies = conditions.copies(self.id);
        self.processes.truncate(copies.into());
        let spare = (copies..u8::MAX).map(|twin| self.site.disk(self.instance(twin)));
        spare.take_while(|disk| disk.exists()).try_for_each(|disk| remove(&disk))?;
        if copies > 1 { self.conform(conditions) } else { Ok(()) }
    }

    /// Copies the disk as it is at one instant. That leaves the process stopped, until it next conforms.
    fn copy_disk(&self, to: &Path) -> Result<()> {
        if let Some(process) = self.processes.first() {
            process.signal(Signal::SIGSTOP);
            waitid(
                Id::Pid(process.pid()),
                WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT,
            )?;
        }
        let disk = self.site.disk(self.instance(0));
        fs::create_dir_all(&disk)?;
        replace(&disk, to)
    }

    fn spawn(&self, twin: u8) -> Result<Process> {
        let stderr = File::options().append(true).create(true).open(self.stderr(twin))?;
        // This is the running program even if its file has since been replaced by a new build.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("tessel-lab").arg("validator").arg(self.site.file());
        command.args([self.id.to_string(), twin.to_string(), std::process::id().to_string()]);
        command
            .envs([MIRROR_VARIABLE, SEAL_VARIABLE].map(|name| (name, self.site.memory(self.instance(twin)))));
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(stderr).spawn();
        Ok(Process(child.with_context(|| format!("cannot start validator {}", self.id))?))
    }
}

impl Process {
    fn pid(&self) -> Pid {
        Pid::from_raw(self.0.id() as i32)
    }

    /// A process keeps its id until it is reaped, and is dropped when it is, so this hits no other.
    fn signal(&self, signal: Signal) {
        let _ = kill(self.pid(), signal);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Removes a folder, if it is there.
pub(super) fn remove(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot remove {}", folder.display()))
        }
        _ => Ok(()),
    }
}

fn replace(from: &Path, to: &Path) -> Result<()> {
    remove(to)?;
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            fs::DirBuilder::new().mode(0o700).create(target)?
        } else {
            fs::copy(entry.path(), target).map(drop)?
        }
    }
    Ok(())
}
