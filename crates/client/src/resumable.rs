//! Calls that may be dropped half-way, as under a timeout or in `select!`.

use futures_util::future::{BoxFuture, FutureExt};

/// Some state, which a call under way owns. The next call goes on with one that was dropped, so no wait begins anew.
pub(crate) struct Resumable<S, T> {
    idle: Option<S>,
    under_way: Option<BoxFuture<'static, (S, T)>>,
}

impl<S, T> Resumable<S, T> {
    pub fn new(state: S) -> Self {
        Self { idle: Some(state), under_way: None }
    }

    pub async fn call<F>(&mut self, begin: impl FnOnce(S) -> F) -> (&mut S, T)
    where
        F: Future<Output = (S, T)> + Send + 'static,
    {
        if let Some(state) = self.idle.take() {
            self.under_way = Some(begin(state).boxed());
        }
        let (state, result) = self.under_way.as_mut().expect("the state is idle, or a call has it").await;
        self.under_way = None;
        (self.idle.insert(state), result)
    }
}
