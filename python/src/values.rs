//! Arguments from Python, and the values of `tessel/values.py`.

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyType;
use serde::Serialize;
use tessel_protocol::{Address, Chain, Payee, Serial, Transfer};

use crate::errors::bad_value;

pub fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("no format has a map whose keys are not text")
}

/// Python's `False` is also the integer 0, which is a tag, an amount and an order's number like any other.
pub fn number<'py, T: FromPyObjectOwned<'py>>(given: &Bound<'py, PyAny>) -> PyResult<T> {
    match given.extract::<bool>() {
        Ok(_) => {
            Err(PyTypeError::new_err(format!("expected a number, and not {given}; for no tag, give None")))
        }
        Err(_) => given.extract().map_err(Into::into),
    }
}

/// A whole account. What is said of it must not pass for what is said of one of its tags.
pub fn address(text: &str, chain: &Chain) -> PyResult<Address> {
    match payee(text, None, chain)? {
        Payee { address, tag: None } => Ok(address),
        Payee { address, tag: Some(tag) } => Err(bad_value(format!(
            "that address carries the tag {tag}, and this is about a whole account with all its tags: give {address}"
        ))),
    }
}

/// An address that may be used on this chain and may carry a tag, with the tag that was given beside it.
pub fn payee(text: &str, tag: Option<u64>, chain: &Chain) -> PyResult<Payee> {
    let payee = Payee::entered(text).map_err(bad_value)?.with_tag(tag).map_err(bad_value)?;
    chain.check_use(payee.address).map(|()| payee).map_err(bad_value)
}

pub fn transfer<'py>(py: Python<'py>, transfer: &Transfer) -> PyResult<Bound<'py, PyAny>> {
    static TYPE: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    let Transfer { from, to, amount, fee, tag, .. } = *transfer;
    let order = match transfer.serial() {
        // A wage has a number in that range too.
        Serial::Order(number) if from != Address::MINT => Some(number),
        _ => None,
    };
    let fields = (transfer.id().to_string(), from.to_string(), to.to_string(), amount, fee, tag, order);
    TYPE.import(py, "tessel.values", "Transfer")?.call1(fields)
}

pub fn credits<'py>(py: Python<'py>, credits: &tessel_client::Credits) -> PyResult<Bound<'py, PyAny>> {
    static TYPE: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    let list = |all: &[Transfer]| all.iter().map(|it| transfer(py, it)).collect::<PyResult<Vec<_>>>();
    let tessel_client::Credits { deposits, internal, cursor } = credits;
    let fields = (cursor.height.0, list(deposits)?, list(internal)?, to_json(cursor));
    TYPE.import(py, "tessel.values", "Credits")?.call1(fields)
}
