//! Running `tessel` in a folder of its own.

use std::ffi::OsStr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};
use std::{fmt::Display, fs, thread};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

/// Only so that a broken chain fails a test instead of hanging it.
const GIVE_UP: Duration = Duration::from_secs(180);
const LINES_SHOWN: usize = 30;

pub struct Shell(TempDir);

/// A process that is killed when its test ends. If the test fails, the end of its standard error is shown.
pub struct Background {
    child: Child,
    line: String,
    errors: NamedTempFile,
}

impl Shell {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, content: impl ToString) {
        fs::write(self.path(name), content.to_string()).unwrap();
    }

    pub fn write_secret(&self, name: &str, content: impl ToString) {
        self.write(name, content);
        fs::set_permissions(self.path(name), PermissionsExt::from_mode(0o600)).unwrap();
    }

    /// Whether the command succeeds when this is typed, and what it showed before that.
    pub fn typing(&self, answer: &str, line: &str) -> (bool, String) {
        self.write("typed", answer);
        let output = self.command(line).stdin(fs::File::open(self.path("typed")).unwrap()).output().unwrap();
        (output.status.success(), String::from_utf8_lossy(&output.stderr).into())
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn read_json(&self, name: &str) -> Value {
        serde_json::from_str(&self.read(name)).unwrap()
    }

    /// A line may start with variables, as `NAME=value`.
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tessel"));
        let words = line.split_whitespace();
        let variables = words.clone().map_while(|word| word.split_once('='));
        command.args(words.skip(variables.clone().count())).current_dir(&self.0).env_clear();
        command.env("HOME", self.path("home")).envs(variables);
        command
    }

    /// For arguments and variables that have spaces in them.
    pub fn output<'a>(
        &self,
        arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
        variables: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Output {
        self.command("").args(arguments).envs(variables).output().unwrap()
    }

    /// Requires this exit status, and returns what was printed: the output, or if there is none the errors.
    #[track_caller]
    pub fn exits(&self, status: i32, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        let printed = if output.stdout.is_empty() { &output.stderr } else { &output.stdout };
        let printed = String::from_utf8_lossy(printed).trim().to_owned();
        assert_eq!(output.status.code(), Some(status), "tessel {line}\n{printed}");
        printed
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.exits(0, line)
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.ok(&format!("{line} --json"))).unwrap()
    }

    /// Requires a failure whose message has these words.
    #[track_caller]
    pub fn fails(&self, line: &str, words: &str) {
        let printed = self.exits(1, line);
        assert!(printed.contains(words), "tessel {line}\nexpected {words:?} in: {printed}");
    }

    /// Requires this exit status when standard output is a full disk, and returns the errors.
    #[cfg(target_os = "linux")]
    #[track_caller]
    pub fn exits_on_a_full_disk(&self, status: i32, line: &str) -> String {
        let full = fs::File::options().write(true).open("/dev/full").unwrap();
        let output = self.command(line).stdout(full).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr).into_owned();
        assert_eq!(output.status.code(), Some(status), "tessel {line}\n{errors}");
        errors
    }

    pub fn start(&self, line: &str) -> Background {
        Background::of(&mut self.command(line))
    }

    /// Starts it with both its outputs going into a pipe.
    pub fn start_into(&self, line: &str, pipe: std::io::PipeWriter) -> Background {
        let child = self.command(line).stdout(pipe.try_clone().unwrap()).stderr(pipe).spawn().unwrap();
        Background { child, line: line.into(), errors: NamedTempFile::new().unwrap() }
    }

    pub fn answers(&self, url: &str) -> bool {
        self.status(url).0 != 1
    }

    /// The exit status of `tessel status`, and what it printed.
    pub fn status(&self, url: &str) -> (i32, Value) {
        let output = self.command(&format!("status --node {url} --json")).output().unwrap();
        (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        if thread::panicking() {
            let homes = fs::read_dir(self.path("net")).into_iter().flatten().flatten();
            homes.map(|home| home.path().join("node.log")).for_each(|log| show_end(log.display(), &log));
        }
    }
}

fn show_end(title: impl Display, log: &Path) {
    let Ok(text) = fs::read_to_string(log) else { return };
    let lines: Vec<_> = text.lines().collect();
    println!("--- {title}\n{}", lines[lines.len().saturating_sub(LINES_SHOWN)..].join("\n"));
}

impl Background {
    pub fn of(command: &mut Command) -> Self {
        let errors = NamedTempFile::new().unwrap();
        let child = command.stdout(Stdio::null()).stderr(errors.reopen().unwrap()).spawn().unwrap();
        Self { child, line: format!("{command:?}"), errors }
    }

    pub fn errors(&self) -> String {
        fs::read_to_string(self.errors.path()).unwrap()
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id() as i32), signal).unwrap();
    }

    pub fn stop(mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        self.child.wait().unwrap()
    }

    /// Waits for it to end by itself.
    #[track_caller]
    pub fn end(mut self) -> ExitStatus {
        until(|| self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }

    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut() -> bool) {
        until(|| {
            assert_eq!(self.child.try_wait().unwrap(), None, "the process has ended");
            condition()
        });
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
        // A test's output is shown only if it fails, which may be after this.
        show_end(&self.line, self.errors.path());
    }
}

#[track_caller]
pub fn until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < GIVE_UP, "waited in vain");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Every copy of a value with one number or string changed.
pub fn alterations(value: &Value) -> Vec<Value> {
    let within = |pointer: String, part: &Value| {
        let replace = |other| {
            let mut copy = value.clone();
            *copy.pointer_mut(&pointer).unwrap() = other;
            copy
        };
        alterations(part).into_iter().map(replace).collect::<Vec<_>>()
    };
    match value {
        Value::Number(number) => vec![(number.as_u64().unwrap() + 1).into()],
        Value::String(text) => {
            vec![format!("{}{}", &text[..text.len() - 1], if text.ends_with('3') { 2 } else { 3 }).into()]
        }
        Value::Array(items) => {
            (0..).zip(items).flat_map(|(at, item)| within(format!("/{at}"), item)).collect()
        }
        Value::Object(fields) => {
            fields.iter().flat_map(|(name, field)| within(format!("/{name}"), field)).collect()
        }
        Value::Null | Value::Bool(_) => Vec::new(),
    }
}
