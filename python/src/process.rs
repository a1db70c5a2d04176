//! Servers such as gunicorn and Celery fork after they have made their clients.
//!
//! A child has none of its parent's threads, and shares its sockets. So it must neither use nor close what holds those.

use std::process;
use std::sync::{Arc, Mutex, PoisonError};

use pyo3::prelude::*;

/// A value that each process makes for itself, when it first needs it.
pub struct PerProcess<T>(Mutex<Option<(u32, Arc<T>)>>);

impl<T> PerProcess<T> {
    pub const fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// The lock is held only together with the interpreter's, as a fork is. So no child finds it taken.
    pub fn get(&self, _attached: Python, make: impl FnOnce() -> PyResult<T>) -> PyResult<Arc<T>> {
        let slot = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, value)) = slot().as_ref().filter(|(owner, _)| *owner == process::id()) {
            return Ok(value.clone());
        }
        let value = Arc::new(make()?);
        release(slot().replace((process::id(), value.clone())));
        Ok(value)
    }
}

impl<T> Drop for PerProcess<T> {
    fn drop(&mut self) {
        release(self.0.get_mut().unwrap_or_else(PoisonError::into_inner).take());
    }
}

fn release<T>(slot: Option<(u32, T)>) {
    std::mem::forget(slot.filter(|(owner, _)| *owner != process::id()));
}
