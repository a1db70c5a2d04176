//! The Rust client's errors, as the exceptions of `tessel/errors.py`.

use std::fmt::Display;

use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;
use tessel_client::{Error, PayError};
use tessel_protocol::Transfer;

use crate::values::{self, to_json};

pyo3::import_exception!(tessel.errors, Conflict);
pyo3::import_exception!(tessel.errors, Forked);
pyo3::import_exception!(tessel.errors, Invalid);
pyo3::import_exception!(tessel.errors, Refused);
pyo3::import_exception!(tessel.errors, Unavailable);

pub fn invalid(why: impl Display) -> PyErr {
    Invalid::new_err(format!("{why:#}"))
}

pub fn bad_value(why: impl Display) -> PyErr {
    PyValueError::new_err(format!("{why:#}"))
}

/// With the system's number for the error, Python picks the subclass, such as `FileNotFoundError`.
pub fn of_file(error: anyhow::Error) -> PyErr {
    match error.downcast_ref::<std::io::Error>().and_then(std::io::Error::raw_os_error) {
        Some(number) => PyOSError::new_err((number, format!("{error:#}"))),
        None => bad_value(error),
    }
}

fn with<'py>(py: Python<'py>, error: PyErr, field: &str, value: impl IntoPyObject<'py>) -> PyErr {
    error.value(py).setattr(field, value).err().unwrap_or(error)
}

pub fn conflict(py: Python, why: String, paid: &Transfer) -> PyErr {
    values::transfer(py, paid)
        .map_or_else(|error| error, |paid| with(py, Conflict::new_err(why), "paid", paid))
}

pub fn of_payer(py: Python, error: PayError) -> PyErr {
    let why = error.to_string();
    match error {
        PayError::OtherTerms(receipt) | PayError::Cancelled(receipt) => conflict(py, why, &receipt.transfer),
        PayError::Refused(problem) => with(py, Refused::new_err(why), "code", &*problem.code),
        PayError::Undecided(error) => of_client(py, error),
    }
}

pub fn of_client(py: Python, error: Error) -> PyErr {
    let why = error.to_string();
    match error {
        Error::Url | Error::Proxy(_) => bad_value(why),
        Error::OtherChain(_) | Error::Genesis(_) | Error::WrongCursor => invalid(why),
        Error::Forked(evidence) => with(py, Forked::new_err(why), "evidence", to_json(&evidence)),
        Error::Diverged | Error::TwoPasts { .. } => with(py, Forked::new_err(why), "evidence", py.None()),
        Error::Node(problem) if !problem.retry => with(py, Refused::new_err(why), "code", &*problem.code),
        // A node that lies has given no answer.
        _ => Unavailable::new_err(why),
    }
}
