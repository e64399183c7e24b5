//! How a client is set up.

use crate::Saved;
use crate::cache::RowTypes;
use crate::catalog::SharedCatalog;
use crate::token::{TokenRequest, TokenSource};
use std::sync::Arc;
use std::time::Duration;
use worldkeep_schema::Row;

/// Clones share their list of nodes, row types and the world's schema, so make many clients from
/// clones of one `Config`.
#[derive(Clone)]
pub struct Config {
    /// The nodes to try, such as `ws://127.0.0.1:7400`. Any one of them is enough.
    pub nodes: Arc<[String]>,
    /// The position in `nodes` to start at, and to return to after a loss that was not a node's
    /// fault. By default the client starts at a random node.
    pub preferred_node: Option<usize>,
    /// A player's token or the administrator's key. Empty comes in as a new guest.
    pub token: String,
    /// Whether the session counts as its identity being online, and so runs the game's hooks.
    pub presence: bool,
    /// Carries on from what [`Client::save`](crate::Client::save) returned in an earlier process.
    pub saved: Option<Saved>,
    // Off by default, since outcomes pile up on the server unless the program acknowledges them. Turn it on
    // if a crash just after an outcome must not lose it, as for a purchase. The gain is safety, and was not
    // measured. See journal/client-requests.md.
    /// Leaves outcomes on the server until [`Client::acknowledge`](crate::Client::acknowledge).
    pub manual_acknowledge: bool,
    /// Calls without an outcome, beyond which new ones are refused.
    pub pending_calls_max: usize,
    /// A node that says nothing for this long is given up. A slow link adds to it: six times as
    /// long as the connection took to open, and 6 s at most.
    pub silence_max: Duration,
    /// The longest wait between two attempts to connect.
    pub retry_delay_max: Duration,
    /// Makes the choice of nodes and the jitter repeatable. Give each client its own.
    pub seed: Option<u64>,
    pub(crate) token_source: Option<TokenSource>,
    pub(crate) row_types: RowTypes,
    pub(crate) catalog: SharedCatalog,
}

impl Config {
    pub fn new(nodes: impl IntoIterator<Item = impl ToString>) -> Self {
        Config {
            nodes: nodes.into_iter().map(|node| node.to_string()).collect(),
            preferred_node: None,
            token: String::new(),
            presence: true,
            saved: None,
            manual_acknowledge: false,
            pending_calls_max: 4096,
            silence_max: 3 * worldkeep_protocol::HEARTBEAT_PERIOD,
            retry_delay_max: Duration::from_secs(2),
            seed: None,
            token_source: None,
            row_types: RowTypes::default(),
            catalog: SharedCatalog::default(),
        }
    }

    #[must_use]
    pub fn token(mut self, token: impl Into<String>) -> Self {
        self.token = token.into();
        self
    }

    /// `ask` is called when a node refuses the client's token, as when it has expired since the
    /// last connection. It runs inside a poll, so it should hand slow work to another thread. The
    /// client waits for the answer with its cache and its calls, and stops if that is refused too.
    /// The answer is taken as by [`Client::set_token`](crate::Client::set_token).
    #[must_use]
    pub fn fresh_token(mut self, ask: impl Fn(TokenRequest) + Send + Sync + 'static) -> Self {
        self.token_source = Some(Arc::new(ask));
        self
    }

    /// Decodes the table `R::TABLE` as `R`, matching columns by name. Tables without a type are
    /// cached as [`DynamicRow`](crate::DynamicRow)s.
    #[must_use]
    pub fn table<R: Row + Send>(mut self) -> Self {
        self.row_types.register::<R>();
        self
    }
}
