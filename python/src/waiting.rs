//! Waiting for the async client from Python, while other threads or greenlets run and signals are heeded.

use std::io::Write;
use std::os::fd::IntoRawFd;
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{IntoPyDict, PyDict};
use tokio::runtime::{Builder, Runtime};

use crate::errors::bad_value;
use crate::process::PerProcess;

/// How soon a signal's handler runs.
const SIGNALS_EVERY: Duration = Duration::from_millis(50);
/// Stands for any longer timeout, which the clock could not add.
const FOREVER: Duration = Duration::from_secs(100 * 365 * 86_400);
/// A server may run a process for each core.
const MOST_WORKERS: usize = 4;

pub fn runtime(py: Python) -> PyResult<Arc<Runtime>> {
    static RUNTIME: PerProcess<Runtime> = PerProcess::new();
    RUNTIME.get(py, || {
        let workers = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_WORKERS);
        Ok(Builder::new_multi_thread().worker_threads(workers).thread_name("tessel").enable_all().build()?)
    })
}

/// If a signal's handler raises, as that of Ctrl-C does, the call is dropped.
pub fn wait<T: Send>(py: Python, call: impl Future<Output = T> + Send) -> PyResult<T> {
    // On the heap, since greenlets take turns on one stack, and the runtime's threads point into the call's timers.
    let (runtime, mut call) = (runtime(py)?, Box::pin(call));
    if let Some(socket_type) = green_socket_type(py)? {
        return wait_green(py, &runtime, &socket_type, call.as_mut());
    }
    loop {
        match py.detach(|| runtime.block_on(async { tokio::time::timeout(SIGNALS_EVERY, &mut call).await })) {
            Ok(result) => return Ok(result),
            Err(_) => py.check_signals()?,
        }
    }
}

/// `socket.socket`, if gevent or eventlet has put its own there.
fn green_socket_type(py: Python) -> PyResult<Option<Bound<PyAny>>> {
    static MODULES: PyOnceLock<Py<PyDict>> = PyOnceLock::new();
    let Some(module) = MODULES.import(py, "sys", "modules")?.get_item("socket")? else { return Ok(None) };
    // Another thread may be importing it just now.
    let Some(socket_type) = module.getattr_opt("socket")? else { return Ok(None) };
    let home = socket_type.getattr_opt("__module__")?.map(|it| it.to_string()).unwrap_or_default();
    Ok((home.starts_with("gevent.") || home.starts_with("eventlet.")).then_some(socket_type))
}

/// Waits by reading from such a socket, which lets the other greenlets run, and their timeouts end the call.
fn wait_green<T: Send>(
    py: Python,
    runtime: &Runtime,
    socket_type: &Bound<PyAny>,
    mut call: Pin<&mut (impl Future<Output = T> + Send)>,
) -> PyResult<T> {
    let (bell, ear) = UnixStream::pair()?;
    bell.set_nonblocking(true)?;
    let waker = Waker::from(Arc::new(Bell(bell)));
    let ear = socket_type.call((), Some(&[("fileno", ear.into_raw_fd())].into_py_dict(py)?))?;
    let (process, peek) = (std::process::id(), py.import("socket")?.getattr("MSG_PEEK")?);
    let mut listen = || loop {
        let polled = py.detach(|| {
            let _entered = runtime.enter();
            call.as_mut().poll(&mut Context::from_waker(&waker))
        });
        if let Poll::Ready(result) = polled {
            return Ok(result);
        }
        // The program may have set a default timeout for its sockets.
        ear.call_method1("settimeout", (py.None(),))?;
        // A forked child has a copy of this greenlet, and the same socket. It must leave the byte for its parent.
        ear.call_method1("recv", (1, &peek))?;
        if std::process::id() != process {
            return Err(PyRuntimeError::new_err("this call began before a fork, and goes on in the parent"));
        }
        ear.call_method1("recv", (4096,))?;
    };
    let result = listen();
    ear.call_method0("close").and(result)
}

struct Bell(UnixStream);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        // A full socket has rung already, and a closed one has nobody to wake.
        _ = (&self.0).write(&[0]);
    }
}

pub fn duration(seconds: f64) -> PyResult<Duration> {
    match seconds > 0.0 {
        true => Ok(Duration::from_secs_f64(seconds.min(FOREVER.as_secs_f64()))),
        false => Err(bad_value("a timeout is a positive number of seconds, or math.inf")),
    }
}

pub fn deadline(seconds: f64) -> PyResult<Instant> {
    Ok(Instant::now() + duration(seconds)?)
}
