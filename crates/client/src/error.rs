//! What can go wrong between a client and a node.

use std::time::Duration;

use tessel_protocol::{Address, ChainId, Evidence, EvidenceError, GenesisError, ProofError};

use crate::Problem;

const MAX_QUOTED_CHARS: usize = 1_000;
/// How [`Error::Unreachable`] begins if it was a gateway that answered. The status follows.
pub(crate) const HTTP_STATUS: &str = "HTTP ";

/// None of these says anything about a transfer's fate: it may yet become final.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It does not quote the URL, which may hold a key.
    #[error(
        "that is not a node's URL; write it like http://127.0.0.1:8080 or https://node.example.org, \
         with any of , / ? # in a password, and any @ in a path, percent-encoded"
    )]
    Url,
    #[error(
        "{0} names no HTTP proxy; write it like http://proxy.example.org:3128, with any of / ? # in a password \
         percent-encoded, or list the node in no_proxy"
    )]
    Proxy(&'static str),
    #[error("the node is of chain {0}, and the genesis of another; check its URL")]
    OtherChain(ChainId),
    #[error("no answer from the node ({0}); check that it is running, or try another")]
    Unreachable(String),
    #[error("the feed has had no block for {} s: {why}", .waited.as_secs())]
    Stalled { waited: Duration, why: String },
    #[error("{0}")]
    Undecided(String),
    #[error("the node said: {0}")]
    Node(Problem),
    #[error("the node's answer makes no sense ({0}); do not trust this node")]
    Nonsense(String),
    #[error("the node's proof is false ({0}); do not trust this node")]
    Proof(#[from] ProofError),
    #[error(
        "the node's transfers of {0} do not add up to its proved balances, so some are left out; do not trust this node"
    )]
    Omitted(Address),
    #[error("the node's evidence is false ({0}); do not trust this node")]
    Evidence(#[from] EvidenceError),
    #[error("the node's genesis is invalid: {0}")]
    Genesis(#[from] GenesisError),
    #[error("two quorums contradict each other; stop crediting and paying, and keep the evidence")]
    Forked(Box<Evidence>),
    #[error(
        "two blocks of one height are final, and this node lacks the block that shows who signed both; \
         stop crediting and paying, save the cursor, and ask again, an archive if need be; but first \
         check that the cursor is unchanged, and of the same chain as the genesis"
    )]
    Diverged,
    #[error(
        "the cursor was changed, or is of another chain than the genesis; give one as a feed of this chain returned it"
    )]
    WrongCursor,
    #[error(
        "{url} and another node prove different ends of epoch {epoch}, so the chain has forked, or validators that have \
         left have signed a second past; believe neither until someone you trust says which is true, and then leave \
         the other node out"
    )]
    TwoPasts { url: String, epoch: u32 },
    #[error(
        "the node's proof runs through {0} later blocks, which is more than this client holds; \
         try another node, and if all say so raise Verifier::holding"
    )]
    TooManyDescendants(u32),
}

impl Error {
    /// Whether the same request to the same node can succeed later.
    pub fn is_passing(&self) -> bool {
        matches!(
            self,
            Self::Unreachable(_)
                | Self::Stalled { .. }
                | Self::Undecided(_)
                | Self::Node(Problem { retry: true, .. })
        )
    }

    /// Whether the node, or a gateway before it, has said that it does not serve such a request.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::Node(problem) => !problem.retry,
            Self::Unreachable(why) => {
                let has_status =
                    |start| why.strip_prefix(HTTP_STATUS).is_some_and(|it| it.starts_with(start));
                ["4", "501"].into_iter().any(has_status) && !has_status("408") && !has_status("429")
            }
            _ => false,
        }
    }

    pub(crate) fn nonsense(reason: impl ToString) -> Self {
        Self::Nonsense(one_line(&reason.to_string()))
    }

    /// Keeps only the innermost cause, which is the one that a person can act on.
    pub(crate) fn unreachable(error: impl std::error::Error) -> Self {
        let causes = std::iter::successors(error.source(), |cause| cause.source());
        let cause = causes.last().map_or_else(|| error.to_string(), ToString::to_string);
        // Where the innermost is `reqwest`'s own, it ends with the whole URL.
        Self::Unreachable(cause.split(" for url (").next().unwrap_or_default().into())
    }
}

/// A node's words are shown inside the client's own, and must neither fill a log nor pass for a line that the client wrote.
pub(crate) fn one_line(text: &str) -> String {
    text.chars().take(MAX_QUOTED_CHARS).map(|char| if char.is_control() { '?' } else { char }).collect()
}
