//! A wallet's key. Its secret never becomes a Python object.

use std::path::PathBuf;

use anyhow::Context;
use pyo3::prelude::*;
use tessel_files::keyfile::{self, KeyFile};
use tessel_files::keystore::Password;
use tessel_protocol::{self as protocol, Payee, Serial, Slot, Transfer};

use crate::chain::Chain;
use crate::errors::{bad_value, of_file};
use crate::values::{self, to_json};

#[pyclass(frozen, module = "tessel")]
pub struct Wallet(pub protocol::Wallet);

#[pymethods]
impl Wallet {
    #[staticmethod]
    #[pyo3(signature = (path, *, password = None))]
    fn load(py: Python, path: PathBuf, password: Option<&str>) -> PyResult<Self> {
        let given = password.map(|it| Password::new(it).without_outer_space());
        let open = || KeyFile::read(&path)?.wallet(|_| given.context("the key file needs its `password`"));
        py.detach(open).map(Self).map_err(of_file)
    }

    #[staticmethod]
    #[pyo3(signature = (path, *, password = None))]
    fn create(py: Python, path: PathBuf, password: Option<&str>) -> PyResult<Self> {
        let given = password.map(|it| Password::new(it).without_outer_space());
        if given.as_ref().is_some_and(Password::is_empty) {
            return Err(bad_value("the password is empty; leave it out for a key file with none"));
        }
        py.detach(|| keyfile::create(&path, &tessel_protocol::new_secret(), &given.unwrap_or_default()))
            .map(Self)
            .map_err(of_file)
    }

    #[staticmethod]
    fn from_seed(seed: &[u8]) -> PyResult<Self> {
        let seed = seed.try_into().map_err(|_| bad_value("a seed has 32 bytes"))?;
        Ok(Self(protocol::Wallet::from_seed(seed)))
    }

    #[staticmethod]
    fn dev(#[pyo3(from_py_with = values::number)] number: u32) -> Self {
        Self(protocol::Wallet::dev(number))
    }

    #[getter]
    fn address(&self) -> String {
        self.0.address().to_string()
    }

    #[pyo3(signature = (chain, *, to, amount, fee, nonce, last_valid_slot, tag = None))]
    #[expect(clippy::too_many_arguments, reason = "they are named")]
    fn sign(
        &self,
        chain: &Chain,
        to: &str,
        #[pyo3(from_py_with = values::number)] amount: u64,
        #[pyo3(from_py_with = values::number)] fee: u64,
        #[pyo3(from_py_with = values::number)] nonce: u64,
        #[pyo3(from_py_with = values::number)] last_valid_slot: u32,
        #[pyo3(from_py_with = values::number)] tag: Option<u64>,
    ) -> PyResult<String> {
        if let Serial::Settings(_) = Serial::of(nonce) {
            return Err(bad_value("that nonce would change the account's settings, and is no payment's"));
        }
        let (from, last_valid_slot) = (self.0.address(), Slot(last_valid_slot));
        chain.inner.check_use(from).map_err(bad_value)?;
        let (Payee { address: to, tag }, chain) = (values::payee(to, tag, &chain.inner)?, chain.inner.id());
        Ok(to_json(&self.0.sign(Transfer { chain, from, to, amount, fee, nonce, last_valid_slot, tag })))
    }

    fn __repr__(&self) -> String {
        format!("<tessel.Wallet {}>", self.0.address())
    }
}
