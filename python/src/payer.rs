//! Paying an account's numbered orders.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::StreamExt;
use pyo3::{IntoPyObjectExt, prelude::*};
use tessel_client::{Cancellation, Nodes, Order, Paid, PayError, Verifier};
use tessel_protocol::{self as protocol, Address, Choice, Handover, Serial};

use crate::chain::Receipt;
use crate::client::Client;
use crate::errors::{Forked, bad_value, conflict, of_payer};
use crate::process::PerProcess;
use crate::values;
use crate::waiting::{deadline, duration, wait};
use crate::wallet::Wallet;

#[pyclass(frozen, module = "tessel")]
pub struct Payer {
    client: Py<Client>,
    wallet: Py<Wallet>,
    account: Address,
    max_fee: Option<u64>,
    payer: PerProcess<tessel_client::Payer>,
}

#[pymethods]
impl Payer {
    #[new]
    #[pyo3(signature = (client, wallet, *, account = None, max_fee = None))]
    fn new(
        client: Py<Client>,
        wallet: Py<Wallet>,
        account: Option<&str>,
        #[pyo3(from_py_with = values::number)] max_fee: Option<u64>,
    ) -> PyResult<Self> {
        let (chain, own) = (&client.get().chain, wallet.get().0.address());
        chain.check_use(own).map_err(bad_value)?;
        let account = account.map_or(Ok(own), |it| values::address(it, chain))?;
        Ok(Self { client, wallet, account, max_fee, payer: PerProcess::new() })
    }

    #[getter]
    fn account(&self) -> String {
        self.account.to_string()
    }

    #[pyo3(signature = (*, timeout = 120.0))]
    fn enable_orders(
        &self,
        py: Python,
        #[pyo3(from_py_with = values::number)] timeout: f64,
    ) -> PyResult<Receipt> {
        let change = |present| Choice { takes_orders: true, ..present };
        let changed = wait(py, self.payer(py)?.set(change, deadline(timeout)?))?;
        Ok(self.receipts(py)?.of(changed.map_err(|error| of_payer(py, error))?))
    }

    #[pyo3(signature = (number, to, amount, tag = None, *, timeout = 120.0))]
    fn pay(
        &self,
        py: Python,
        #[pyo3(from_py_with = values::number)] number: u64,
        to: &str,
        #[pyo3(from_py_with = values::number)] amount: u64,
        #[pyo3(from_py_with = values::number)] tag: Option<u64>,
        #[pyo3(from_py_with = values::number)] timeout: f64,
    ) -> PyResult<Receipt> {
        let order = self.order(number, to, amount, tag)?;
        let paid = wait(py, self.payer(py)?.pay(order, deadline(timeout)?))?;
        Ok(self.receipts(py)?.of(paid.map_err(|error| of_payer(py, error))?.receipt))
    }

    #[pyo3(signature = (orders, *, timeout = 120.0))]
    fn pay_all(
        &self,
        py: Python,
        orders: &Bound<PyAny>,
        #[pyo3(from_py_with = values::number)] timeout: f64,
    ) -> PyResult<Vec<Py<PyAny>>> {
        let (mut all, mut places) = (Vec::new(), HashMap::new());
        for given in orders.try_iter()? {
            let Given { number, to, amount, tag } = given?.extract()?;
            if places.insert(number, all.len()).is_some() {
                return Err(bad_value(format!("two orders have the number {number}, and nothing was sent")));
            }
            all.push(self.order(number, &to, amount, tag)?);
            py.check_signals()?;
        }
        let mut ends: Vec<_> = wait(py, self.payer(py)?.pay_all(all, duration(timeout)?).collect())?;
        ends.sort_by_cached_key(|(order, _)| places[&order.number]);
        let mut receipts = self.receipts(py)?;
        let convert =
            |(_, end): (Order, Result<Paid, PayError>)| match end.map_err(|error| of_payer(py, error)) {
                Ok(paid) => receipts.of(paid.receipt).into_py_any(py),
                Err(fork) if fork.is_instance_of::<Forked>(py) => Err(fork),
                Err(error) => error.into_py_any(py),
            };
        ends.into_iter().map(convert).collect()
    }

    #[pyo3(signature = (number, *, timeout = 120.0))]
    fn cancel(
        &self,
        py: Python,
        #[pyo3(from_py_with = values::number)] number: u64,
        #[pyo3(from_py_with = values::number)] timeout: f64,
    ) -> PyResult<Receipt> {
        let end = wait(py, self.payer(py)?.cancel(checked(number)?, deadline(timeout)?))?;
        match end.map_err(|error| of_payer(py, error))? {
            Cancellation::Cancelled(receipt) => Ok(self.receipts(py)?.of(receipt)),
            Cancellation::TooLate(receipt) => Err(conflict(
                py,
                "this order was PAID before it could be cancelled".into(),
                &receipt.transfer,
            )),
        }
    }
}

impl Payer {
    fn payer(&self, py: Python) -> PyResult<Arc<tessel_client::Payer>> {
        self.payer.get(py, || {
            let (nodes, key) = (Nodes::clone(&*self.client.get().nodes(py)?), self.wallet.get().0.clone());
            let payer = tessel_client::Payer::new(nodes, key).for_account(self.account);
            Ok(self.max_fee.into_iter().fold(payer, tessel_client::Payer::with_max_fee))
        })
    }

    fn order(&self, number: u64, to: &str, amount: u64, tag: Option<u64>) -> PyResult<Order> {
        Ok(Order { number: checked(number)?, to: values::payee(to, tag, &self.client.get().chain)?, amount })
    }

    fn receipts(&self, py: Python) -> PyResult<Receipts> {
        let verifier = self.client.get().nodes(py)?.home().verifier().clone();
        Ok(Receipts { verifier, handovers: HashMap::new() })
    }
}

fn checked(number: u64) -> PyResult<u64> {
    (number <= Serial::LAST_ORDER)
        .then_some(number)
        .ok_or_else(|| bad_value("an order's number is below 2**63"))
}

/// An `Order`, or any object with its fields.
#[derive(FromPyObject)]
struct Given {
    #[pyo3(from_py_with = values::number)]
    number: u64,
    to: String,
    #[pyo3(from_py_with = values::number)]
    amount: u64,
    #[pyo3(from_py_with = values::number)]
    tag: Option<u64>,
}

/// Gives verified receipts their handovers, of which those of one epoch share a copy.
struct Receipts {
    verifier: Verifier,
    handovers: HashMap<u32, Arc<Vec<Handover>>>,
}

impl Receipts {
    fn of(&mut self, inner: protocol::Receipt) -> Receipt {
        let epoch = inner.finality.header.epoch();
        let handovers = self.handovers.entry(epoch).or_insert_with(|| self.verifier.handovers(epoch).into());
        Receipt { inner, handovers: handovers.clone() }
    }
}
