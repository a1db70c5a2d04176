//! The native part of the Python package `tessel`. It only converts values and waits: every decision is the Rust client's.
//!
//! `tessel/_native.pyi` documents each call, and CI checks it against this module.
#![cfg(feature = "module")]

mod chain;
mod client;
mod errors;
mod payer;
mod process;
mod values;
mod waiting;
mod wallet;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        chain::{Chain, Receipt},
        client::{Client, Deposits},
        payer::Payer,
        wallet::Wallet,
    };
}
