//! The genesis, and receipts that are verified against it.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use pyo3::prelude::*;
use tessel_protocol::{self as protocol, ChainId, Cursor, Genesis, Handover, json};

use crate::errors::{bad_value, invalid, of_file};
use crate::values::{self, to_json};

#[pyclass(frozen, module = "tessel")]
pub struct Chain {
    pub inner: Arc<protocol::Chain>,
    /// The last receipt's handovers, and the chain to which they led. A year's take half a second to verify.
    followed: Mutex<Arc<Followed>>,
}

type Followed = (Arc<Vec<Handover>>, protocol::Chain);

#[pymethods]
impl Chain {
    #[staticmethod]
    #[pyo3(signature = (path, *, checked_id = None))]
    fn load(py: Python, path: PathBuf, checked_id: Option<&str>) -> PyResult<Self> {
        let checked: Option<ChainId> = checked_id.map(str::parse).transpose().map_err(bad_value)?;
        let chain = py.detach(|| {
            let genesis: Genesis =
                tessel_files::read_json(&path, tessel_files::LARGE, "a genesis").map_err(of_file)?;
            match checked {
                Some(id) if id != genesis.id() => {
                    Err(invalid("the genesis has another id than `checked_id`"))
                }
                Some(id) => protocol::Chain::reopen(genesis, id).map_err(invalid),
                None => protocol::Chain::new(genesis).map_err(invalid),
            }
        })?;
        Ok(Self { followed: Arc::new((Arc::default(), chain.clone())).into(), inner: chain.into() })
    }

    #[getter]
    fn id(&self) -> String {
        self.inner.id().to_string()
    }

    #[getter]
    fn first_cursor(&self) -> String {
        to_json(&Cursor::genesis(&self.inner))
    }

    #[pyo3(signature = (receipt, *, to, amount, tag = None))]
    fn verify(
        &self,
        py: Python,
        receipt: &str,
        to: &str,
        #[pyo3(from_py_with = values::number)] amount: u64,
        #[pyo3(from_py_with = values::number)] tag: Option<u64>,
    ) -> PyResult<Receipt> {
        let expected = values::payee(to, tag, &self.inner)?;
        // It is locked only together with the interpreter, so no fork finds it taken.
        let followed = || self.followed.lock().unwrap_or_else(PoisonError::into_inner);
        let mut known = followed().clone();
        let receipt = py.detach(|| -> PyResult<_> {
            let mut receipt: protocol::Receipt =
                json::read(receipt.trim_start_matches('\u{feff}').as_bytes())
                    .map_err(|error| invalid(format!("that is no receipt: {error}")))?;
            let handovers = std::mem::take(&mut receipt.handovers);
            if handovers != *known.0 {
                let chain = self.inner.through(&handovers).map_err(invalid)?;
                known = Arc::new((handovers.into(), chain));
            }
            receipt.verify(&known.1).map(|()| receipt).map_err(invalid)
        })?;
        *followed() = known.clone();
        let paid = receipt.transfer;
        if (paid.to, paid.tag, paid.amount) != (expected.address, expected.tag, amount) {
            let tag = paid.tag.map_or("no tag".into(), |tag| format!("the tag {tag}"));
            return Err(invalid(format!(
                "it is for another payment: {} to {} with {tag}",
                paid.amount, paid.to
            )));
        }
        Ok(Receipt { inner: receipt, handovers: known.0.clone() })
    }

    fn __repr__(&self) -> String {
        format!("<tessel.Chain {:?} {}>", self.inner.genesis().name, self.inner.id())
    }
}

/// Only a verified receipt becomes one.
#[pyclass(frozen, module = "tessel")]
pub struct Receipt {
    pub inner: protocol::Receipt,
    /// Those that lead to its epoch. Many receipts share them.
    pub handovers: Arc<Vec<Handover>>,
}

#[pymethods]
impl Receipt {
    #[getter]
    fn transfer<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        values::transfer(py, &self.inner.transfer)
    }

    #[getter]
    fn height(&self) -> u32 {
        self.inner.finality.header.height.0
    }

    fn json(&self) -> String {
        to_json(&protocol::Receipt { handovers: self.handovers.to_vec(), ..self.inner.clone() })
    }

    fn __repr__(&self) -> String {
        format!("<tessel.Receipt of {} at height {}>", self.inner.transfer.id(), self.height())
    }
}
