//! Several nodes, of which any may be down, slow or lying.

use tessel_protocol::Cursor;

use crate::{Client, Error, Feed, Verifier};

/// The nodes that one wallet or exchange knows. Cheap to clone.
#[derive(Clone)]
pub struct Nodes {
    clients: Vec<Client>,
}

impl Nodes {
    /// The first is asked first.
    pub fn new(urls: &[impl AsRef<str>], verifier: &Verifier) -> Result<Self, Error> {
        let connect = |url| Client::new(AsRef::as_ref(url), verifier.clone());
        let clients: Vec<_> = urls.iter().map(connect).collect::<Result<_, _>>()?;
        if clients.is_empty() { Err(Error::Url(String::new())) } else { Ok(Self { clients }) }
    }

    pub fn clients(&self) -> &[Client] {
        &self.clients
    }

    /// Follows the blocks after `cursor` at one node after another, and watches all of them for a fork.
    pub fn feed(&self, cursor: Cursor) -> Feed {
        Feed::new(self.clients.clone(), cursor)
    }
}
