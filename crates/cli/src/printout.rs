//! What a command has to say, to a person and to a program.

use std::io::{ErrorKind, Write, stderr, stdout};
use std::process::ExitCode;

use anyhow::Result;
use serde_json::{Value, json};
use tessel_node::devnet::is_development;
use tessel_protocol::Chain;

use crate::explain;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Text,
    Json,
}

impl Format {
    /// Tells a person how things are going, apart from the result.
    pub fn progress(self, text: &str) {
        if self == Self::Text {
            _ = writeln!(stderr(), "{}", printable(text));
        }
    }
}

pub struct Printout {
    text: String,
    json: Value,
    status: u8,
    is_failure: bool,
    is_document: bool,
    /// What must reach the user even if standard output cannot be written.
    essence: Option<String>,
    /// The exit status in that case, unless the command has failed anyway.
    unwritten_status: u8,
    must_be_read: bool,
    once_printed: Option<Box<dyn FnOnce() -> Result<()>>>,
}

impl Printout {
    pub fn new(text: impl Into<String>, json: Value) -> Self {
        Self {
            text: text.into(),
            json,
            status: 0,
            is_failure: false,
            is_document: false,
            essence: None,
            unwritten_status: 1,
            must_be_read: false,
            once_printed: None,
        }
    }

    /// For a command that has printed its own lines.
    pub fn nothing() -> Self {
        Self::new("", Value::Null)
    }

    fn is_nothing(&self) -> bool {
        self.text.is_empty() && self.json.is_null()
    }

    /// For JSON that is a file of one of Tessel's formats, to which nothing may be added.
    pub fn document(text: impl Into<String>, json: Value) -> Self {
        Self { is_document: true, ..Self::new(text, json) }
    }

    pub fn error(error: &anyhow::Error) -> Self {
        let text = format!("{error:#}");
        Self::new(format!("error: {text}"), json!({ "error": text })).with_essence(text).exit_with(1)
    }

    pub fn json(&self) -> &Value {
        &self.json
    }

    pub fn exit_with(self, status: u8) -> Self {
        Self { status, is_failure: status != 0, ..self }
    }

    /// An exit status that is part of the answer, so the text still goes to standard output.
    pub fn answer_with(self, status: u8) -> Self {
        Self { status, ..self }
    }

    pub fn with_essence(self, essence: String) -> Self {
        Self { essence: Some(essence), ..self }
    }

    /// For a command whose status of 1 is an answer.
    pub fn unwritten_with(self, unwritten_status: u8) -> Self {
        Self { unwritten_status, ..self }
    }

    /// Names the chain by whose word this is so.
    pub fn on(mut self, chain: &Chain) -> Self {
        if self.is_nothing() {
            return self;
        }
        self.text += &format!("\nOn the chain {}.", explain::chain(chain));
        if let Some(fields) = self.json.as_object_mut().filter(|_| !self.is_document) {
            fields.insert("chain".into(), json!(chain.id()));
            fields.insert("chain_name".into(), json!(chain.genesis().name));
            fields.insert("development".into(), is_development(chain).into());
        }
        self
    }

    /// Something to note only if the user has been told.
    pub fn once_printed(self, note: impl FnOnce() -> Result<()> + 'static) -> Self {
        Self { once_printed: Some(Box::new(note)), ..self }
    }

    /// For a command that is not finished until somebody has been told.
    pub fn must_be_read(self, must_be_read: bool) -> Self {
        Self { must_be_read, ..self }
    }

    /// Changes every text of a failure.
    pub fn reword_failure(mut self, reword: impl Fn(&mut String)) -> Self {
        fn within(json: &mut Value, reword: &impl Fn(&mut String)) {
            match json {
                Value::String(text) => reword(text),
                Value::Array(items) => items.iter_mut().for_each(|it| within(it, reword)),
                Value::Object(fields) => fields.values_mut().for_each(|it| within(it, reword)),
                _ => {}
            }
        }
        if self.is_failure {
            self.essence.iter_mut().chain([&mut self.text]).for_each(&reword);
            within(&mut self.json, &reword);
        }
        self
    }

    /// JSON is one line on standard output, whatever happened. A reader that has gone away is seldom an error.
    pub fn print(self, format: Format) -> ExitCode {
        // In one write, since a reader such as `head -1` may leave after the first.
        let show = |text: String| stdout().write_all((text + "\n").as_bytes());
        let written = match format {
            _ if self.is_nothing() => Ok(()),
            Format::Json => show(self.json.to_string()),
            Format::Text if !self.is_failure => show(printable(&self.text)),
            Format::Text => writeln!(stderr(), "{}", printable(&self.text)),
        };
        let Err(error) = written else {
            if let Some(Err(error)) = self.once_printed.map(|note| note()) {
                _ = writeln!(stderr(), "warning: {error:#}; give an equal payment --again");
            }
            return self.status.into();
        };
        if error.kind() == ErrorKind::BrokenPipe && !self.must_be_read {
            return self.status.into();
        }
        let essence = self.essence.as_deref().map(|it| format!("\n{}", printable(it))).unwrap_or_default();
        _ = writeln!(stderr(), "error: cannot write to standard output: {error}{essence}");
        if self.is_failure { self.status } else { self.unwritten_status }.into()
    }
}

/// For trouble that a command goes on through, which a script's log should show too.
pub fn warn(text: &str) {
    _ = writeln!(stderr(), "warning: {}", printable(text));
}

/// Names and messages come from other people, and must not be able to steer a terminal.
fn printable(text: &str) -> String {
    text.replace(|c: char| c.is_control() && c != '\n', "?")
}
