//! Arguments from Python, and the values of `tessel/values.py`.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyType;
use serde::Serialize;
use tessel_protocol::{Address, Chain, Payee, Serial, Transfer};

use crate::errors::bad_value;

pub fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("no format has a map whose keys are not text")
}

/// An address that may be used on this chain.
pub fn address(text: &str, chain: &Chain) -> PyResult<Address> {
    let address = Address::entered(text).map_err(bad_value)?;
    chain.check_use(address).map(|()| address).map_err(bad_value)
}

/// The same for an address that may carry a tag, with the tag that was given beside it.
pub fn payee(text: &str, tag: Option<u64>, chain: &Chain) -> PyResult<Payee> {
    let payee = Payee::entered(text).map_err(bad_value)?.with_tag(tag).map_err(bad_value)?;
    chain.check_use(payee.address).map(|()| payee).map_err(bad_value)
}

pub fn transfer<'py>(py: Python<'py>, transfer: &Transfer) -> PyResult<Bound<'py, PyAny>> {
    static TYPE: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    let Transfer { from, to, amount, fee, tag, .. } = *transfer;
    let order = if let Serial::Order(number) = transfer.serial() { Some(number) } else { None };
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
