//! A program's nodes, and the deposits that they show.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tessel_client::{Credits, Nodes, Verifier};
use tessel_protocol::{self as protocol, Address, Cursor, json};
use tokio::time::sleep_until;

use crate::chain::Chain;
use crate::errors::{bad_value, invalid, of_client};
use crate::process::PerProcess;
use crate::values::{self, to_json};
use crate::waiting::{deadline, duration, runtime, wait};

const NAMED_EVERY: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[pyclass(frozen, module = "tessel")]
pub struct Client {
    pub chain: Arc<protocol::Chain>,
    urls: Vec<String>,
    nodes: PerProcess<Nodes>,
}

impl Client {
    pub fn nodes(&self, py: Python) -> PyResult<Arc<Nodes>> {
        let connect = || Nodes::new(&self.urls, &Verifier::new(self.chain.clone()));
        self.nodes.get(py, || connect().map_err(|error| of_client(py, error)))
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(py: Python, chain: &Chain, urls: Vec<String>) -> PyResult<Self> {
        if urls.is_empty() {
            return Err(bad_value("give at least one node's URL"));
        }
        let client = Self { chain: chain.inner.clone(), urls, nodes: PerProcess::new() };
        client.nodes(py).map(|_| client)
    }

    #[pyo3(signature = (address, *, timeout = 120.0))]
    fn balance(
        &self,
        py: Python,
        address: &str,
        #[pyo3(from_py_with = values::number)] timeout: f64,
    ) -> PyResult<u64> {
        let (nodes, address, deadline) =
            (self.nodes(py)?, values::address(address, &self.chain)?, deadline(timeout)?);
        let proof = wait(py, async {
            loop {
                let next_try = Instant::now() + RETRY_AFTER;
                match nodes.latest_proof(address, deadline).await {
                    Err(error) if error.is_passing() && next_try < deadline => {
                        sleep_until(next_try.into()).await
                    }
                    answer => return answer,
                }
            }
        })?;
        Ok(proof.map_err(|error| of_client(py, error))?.map_or(0, |proof| proof.account.balance))
    }

    #[pyo3(signature = (*, timeout = 120.0))]
    fn cursor_now(
        &self,
        py: Python,
        #[pyo3(from_py_with = values::number)] timeout: f64,
    ) -> PyResult<String> {
        let cursor = wait(py, self.nodes(py)?.cursor_now(deadline(timeout)?))?;
        Ok(to_json(&cursor.map_err(|error| of_client(py, error))?))
    }

    #[pyo3(signature = (address, cursor, *, own = Vec::new(), timeout = 120.0))]
    fn deposits(
        this: Py<Self>,
        address: &str,
        cursor: &str,
        own: Vec<String>,
        #[pyo3(from_py_with = values::number)] timeout: f64,
    ) -> PyResult<Deposits> {
        let chain = &this.get().chain;
        let cursor: Cursor =
            json::read(cursor.as_bytes()).map_err(|error| invalid(format!("that is no cursor: {error}")))?;
        Ok(Deposits {
            address: values::address(address, chain)?,
            own: own.iter().map(|it| values::address(it, chain)).collect::<PyResult<_>>()?,
            timeout: duration(timeout)?,
            cursor: cursor.into(),
            reader: PerProcess::new(),
            client: this,
        })
    }
}

#[pyclass(frozen, module = "tessel")]
pub struct Deposits {
    client: Py<Client>,
    address: Address,
    own: Vec<Address>,
    timeout: Duration,
    /// The last that was returned, from which a forked child goes on.
    cursor: Mutex<Cursor>,
    reader: PerProcess<tokio::sync::Mutex<Reader>>,
}

struct Reader {
    deposits: tessel_client::Deposits,
    /// What has been read and not yet returned. Making its Python value runs Python code, in which a signal's handler may raise.
    held: Option<Credits>,
    /// When each node that could not be checked for a fork was last named in the log.
    named: HashMap<String, Instant>,
}

impl Reader {
    async fn peek(&mut self, deadline: Instant) -> Result<Credits, tessel_client::Error> {
        match &self.held {
            Some(held) => Ok(held.clone()),
            None => Ok(self.held.insert(self.deposits.next(deadline).await?).clone()),
        }
    }

    fn name_unheard(&mut self, py: Python) -> PyResult<()> {
        for (url, why) in self.deposits.unheard() {
            if self.named.get(&url).is_none_or(|last| last.elapsed() >= NAMED_EVERY) {
                let line =
                    format!("tessel: {url} may know of a fork, and deposits go on without its word: {why}");
                py.import("logging")?
                    .call_method1("getLogger", ("tessel",))?
                    .call_method1("warning", (line,))?;
                self.named.insert(url, Instant::now());
            }
        }
        Ok(())
    }
}

#[pymethods]
impl Deposits {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let cursor = || self.cursor.lock().unwrap_or_else(PoisonError::into_inner);
        let reader = self.reader.get(py, || {
            let (nodes, runtime) = (self.client.get().nodes(py)?, runtime(py)?);
            let _entered = runtime.enter();
            let deposits = nodes.deposits(self.address, cursor().clone(), &self.own);
            Ok(Reader { deposits, held: None, named: HashMap::new() }.into())
        })?;
        // Two threads could save their cursors out of order.
        let mut reader = reader
            .try_lock()
            .map_err(|_| PyRuntimeError::new_err("another thread is reading these deposits"))?;
        let credits =
            wait(py, reader.peek(Instant::now() + self.timeout))?.map_err(|error| of_client(py, error))?;
        let converted = values::credits(py, &credits)?;
        reader.name_unheard(py)?;
        // Or the handler of a signal that has come meanwhile would run as soon as this returns, and drop the block.
        py.check_signals()?;
        (*cursor(), reader.held) = (credits.cursor, None);
        Ok(converted)
    }
}
