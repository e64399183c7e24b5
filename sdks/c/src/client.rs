//! Opening, polling and closing a client.

use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_void};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use worldkeep_client::{
    Client, ClientId, Config, Event, Pool, Saved, SocketOptions, Status, TokenRequest, Trust, Waker,
};
use worldkeep_schema::{Codec, Timestamp};

use crate::bindings::Bindings;
use crate::events::{Listener, wk_handler};
use crate::ffi::{Fallible, guarded, return_bytes, return_text, slice, text, wk_bytes};
use crate::rows::LastConverter;

/// The pool has only this one.
const ID: ClientId = ClientId(0);

/// Zero or NULL is the default of every field but `nodes`.
#[repr(C)]
pub struct wk_options {
    /// Such as `wss://a.example:7400`.
    pub nodes: *const *const c_char,
    pub node_count: usize,
    /// The one of `nodes` to start at. By default it is a random one.
    pub preferred_node: *const c_char,
    /// Without one, the client comes in as a new guest.
    pub token: *const c_char,
    /// From `worldkeep generate`. Without them, rows and calls have whatever types the world has now.
    pub bindings: wk_bytes,
    /// Tables whose rows are to have only some columns, each written like `account(id, gold)`.
    pub row_types: *const *const c_char,
    pub row_type_count: usize,
    /// What `wk_save` returned in an earlier process.
    pub saved: wk_bytes,
    /// The world's `ca.pem`. By default `wss://` trusts the system's authorities.
    pub authority: wk_bytes,
    /// The player does not count as online.
    pub without_presence: bool,
    /// The world keeps the outcomes of labelled and saved calls until `wk_acknowledge`.
    pub manual_acknowledge: bool,
    /// A refused token brings `WK_TOKEN_NEEDED`, and does not stop the client.
    pub renews_tokens: bool,
    /// Opens no UDP socket.
    pub websocket_only: bool,
}

#[repr(C)]
#[derive(Default)]
pub enum wk_status {
    #[default]
    WK_IS_STOPPED,
    WK_IS_OFFLINE,
    WK_IS_CONNECTING,
    WK_IS_LIVE,
    WK_IS_CLOSING,
}

pub struct wk_client {
    pool: RefCell<Pool>,
    /// The client, while a poll has lent it to a handler.
    lent: Cell<*mut Client>,
    /// How many functions are under way that may call back into C.
    callers: Cell<usize>,
    /// A callback has freed it. The last of those functions does so in fact.
    pub(crate) is_freed: Cell<bool>,
    link: Cell<Option<LinkReading>>,
    waker: Waker,
    new_token_requests: Receiver<TokenRequest>,
    /// The client has given up any earlier one.
    token_request: Cell<Option<TokenRequest>>,
    pub(crate) bindings: Bindings,
    pub(crate) last_converter: LastConverter,
}

/// What only the pool knows, kept for the handlers that it calls.
#[derive(Clone, Copy)]
struct LinkReading {
    taken_at: Instant,
    server_time: Option<Timestamp>,
    uses_datagrams: bool,
}

impl wk_client {
    fn read_link(&self) -> LinkReading {
        if let Ok(pool) = self.pool.try_borrow() {
            self.link.set(Some(LinkReading {
                taken_at: Instant::now(),
                server_time: pool.server_time(ID),
                uses_datagrams: pool.uses_datagrams(ID),
            }));
        }
        self.link.get().expect("each poll begins with a reading")
    }

    /// `work` must not call back into C.
    pub(crate) unsafe fn with<T>(&self, work: impl FnOnce(&mut Client) -> T) -> T {
        match self.lent.get().as_mut() {
            Some(client) => work(client),
            None => work(self.pool.borrow_mut().client_mut(ID)),
        }
    }

    unsafe fn drive<T>(
        &self,
        (handler, context): (wk_handler, *mut c_void),
        turn: impl FnOnce(&mut Pool, &mut dyn FnMut(ClientId, &mut Client, Event<'_>)) -> T,
    ) -> Fallible<T> {
        if self.callers.get() > 1 {
            return Err("a client cannot be polled or flushed inside its own callback".into());
        }
        self.read_link();
        let listener = Listener::new(handler, context, self);
        let result = turn(&mut self.pool.borrow_mut(), &mut |_, client, event| {
            if let Event::Finished(call) = &event
                && handler.is_none()
            {
                // Nobody takes it, so a labelled call stays in saves.
                drop(client.queue_outcome(call));
            }
            let _loan = Loan(&self.lent);
            self.lent.set(client);
            listener.tell(event);
        });
        for request in self.new_token_requests.try_iter() {
            self.token_request.set(Some(request));
            listener.ask_for_token();
        }
        Ok(result)
    }
}

/// Ends even in a panic.
struct Loan<'a>(&'a Cell<*mut Client>);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.0.take();
    }
}

pub(crate) fn enter<T: Default>(
    client: Option<&wk_client>,
    work: impl FnOnce(&wk_client) -> Fallible<T>,
) -> T {
    guarded(|| work(client.ok_or("the client is NULL")?))
}

/// For `work` that calls back into C, which may free the client.
pub(crate) unsafe fn enter_and_hold<T: Default>(
    client: *const wk_client,
    work: impl FnOnce(&wk_client) -> Fallible<T>,
) -> T {
    let Some(it) = client.as_ref() else {
        return enter(None, work);
    };
    let outer = it.callers.replace(it.callers.get() + 1);
    let result = guarded(|| work(it));
    it.callers.set(outer);
    if outer == 0 && it.is_freed.get() {
        guarded(|| {
            let mut pool = Box::from_raw(client.cast_mut()).pool.into_inner();
            pool.client_mut(ID).close();
            pool.flush_reliably(ID);
            Ok(())
        });
    }
    result
}

pub(crate) unsafe fn ask<T: Default>(
    client: Option<&wk_client>,
    work: impl FnOnce(&mut Client) -> Fallible<T>,
) -> T {
    enter(client, |it| it.with(work))
}

/// The client connects when it is polled, and again whenever it has to.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_open(options: Option<&wk_options>) -> *const wk_client {
    guarded(|| {
        let options = options.ok_or("the options are NULL")?;
        let bindings = options.bindings.unless_empty().map(Bindings::read);
        let bindings = bindings.transpose()?.unwrap_or_default();
        let (mut config, (asked, new_token_requests)) =
            (configure(options, &bindings)?, mpsc::channel());
        if options.renews_tokens {
            config = config.fresh_token(move |request| _ = asked.send(request));
        }
        let sockets = SocketOptions {
            trust: (options.authority.unless_empty().map(Trust::from_pem)).transpose()?,
            websocket_only: options.websocket_only,
            ..SocketOptions::default()
        };
        let mut pool = Pool::new()?;
        pool.add(Client::new(config), sockets)?;
        let client = wk_client {
            waker: pool.waker(),
            pool: pool.into(),
            lent: Cell::default(),
            callers: Cell::default(),
            is_freed: Cell::default(),
            link: Cell::default(),
            new_token_requests,
            token_request: Cell::default(),
            bindings,
            last_converter: LastConverter::default(),
        };
        Ok(Box::into_raw(Box::new(client)).cast_const())
    })
}

unsafe fn configure(options: &wk_options, bindings: &Bindings) -> Fallible<Config> {
    let nodes = slice(options.nodes, options.node_count)
        .iter()
        .map(|it| text(*it));
    let (nodes, preferred) = (
        nodes.collect::<Fallible<Vec<_>>>()?,
        text(options.preferred_node)?,
    );
    let mut config = Config::new(&nodes).token(text(options.token)?);
    config.preferred_node = nodes.iter().position(|it| *it == preferred);
    if config.preferred_node.is_none() && !preferred.is_empty() {
        return Err(format!("the preferred node `{preferred}` is not one of `nodes`").into());
    }
    config.presence = !options.without_presence;
    config.manual_acknowledge = options.manual_acknowledge;
    let saved = options.saved.unless_empty().map(Saved::from_bytes);
    config.saved =
        (saved.transpose()).map_err(|error| format!("the save cannot be read: {error}"))?;
    let whole = bindings.tables.iter().map(|it| Ok(&*it.name));
    let narrow = slice(options.row_types, options.row_type_count).iter();
    for row_type in whole.chain(narrow.map(|it| text(*it))) {
        config = config.described_table(bindings.shape(row_type?)?)?;
    }
    Ok(config)
}

/// Logs out without waiting, and cancels the pending calls. A callback that does this is not called again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_free(client: *const wk_client) {
    if !client.is_null() {
        enter_and_hold(client, |it| {
            // The poll that has called the handler goes on, and must send no more calls.
            it.lent.get().as_mut().into_iter().for_each(Client::close);
            Ok(it.is_freed.replace(true))
        });
    }
}

/// Sends what is waiting, waits so long for anything to happen, and hands it to `handler`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_poll(
    client: *const wk_client,
    wait_micros: u64,
    handler: wk_handler,
    context: *mut c_void,
) -> bool {
    enter_and_hold(client, |it| {
        let wait = Duration::from_micros(wait_micros);
        it.drive((handler, context), |pool, tell| pool.poll(wait, tell))??;
        Ok(true)
    })
}

/// For a game loop: does not wait, and applies whole transactions until the budget is spent.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_poll_within(
    client: *const wk_client,
    budget_micros: u64,
    handler: wk_handler,
    context: *mut c_void,
) -> bool {
    enter_and_hold(client, |it| {
        let budget = Duration::from_micros(budget_micros);
        it.drive((handler, context), |pool, tell| {
            pool.poll_within(budget, tell)
        })??;
        Ok(true)
    })
}

/// Sends the calls that would otherwise wait for the next poll.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_flush(
    client: *const wk_client,
    handler: wk_handler,
    context: *mut c_void,
) -> bool {
    enter_and_hold(client, |it| {
        it.drive((handler, context), |pool, tell| pool.flush(tell))?;
        Ok(true)
    })
}

/// Makes `wk_poll` return, from any thread.
#[unsafe(no_mangle)]
pub extern "C" fn wk_wake(client: Option<&wk_client>) {
    enter(client, |it| Ok(it.waker.wake()?))
}

/// Logs out. `WK_STOPPED` follows.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_close(client: Option<&wk_client>) {
    tell(client, Client::close)
}

/// Drops the connection and makes another. A client that has stopped goes on.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_reconnect(client: Option<&wk_client>) {
    tell(client, Client::reconnect)
}

pub(crate) unsafe fn tell<T: Default>(
    client: Option<&wk_client>,
    work: impl FnOnce(&mut Client) -> T,
) -> T {
    ask(client, |it| Ok(work(it)))
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_status_of(client: Option<&wk_client>) -> wk_status {
    tell(client, |it| match it.status() {
        Status::Offline => wk_status::WK_IS_OFFLINE,
        Status::Connecting => wk_status::WK_IS_CONNECTING,
        Status::Live => wk_status::WK_IS_LIVE,
        Status::Closing => wk_status::WK_IS_CLOSING,
        Status::Stopped => wk_status::WK_IS_STOPPED,
    })
}

/// Whether the client is live, and its cache has the rows of all its queries.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_is_synced(client: Option<&wk_client>) -> bool {
    tell(client, |it| it.is_synced())
}

/// The commit that the cache is exact for.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_offset(client: Option<&wk_client>) -> u64 {
    tell(client, |it| it.offset().0)
}

/// The position of the node that the client is on, or will try next.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_node(client: Option<&wk_client>) -> usize {
    tell(client, |it| it.node())
}

#[unsafe(no_mangle)]
pub extern "C" fn wk_uses_datagrams(client: Option<&wk_client>) -> bool {
    enter(client, |it| Ok(it.read_link().uses_datagrams))
}

/// The nodes' clock, in microseconds since 1970.
#[unsafe(no_mangle)]
pub extern "C" fn wk_server_time(client: Option<&wk_client>) -> i64 {
    enter(client, |it| {
        let link = it.read_link();
        Ok((link.server_time.ok_or(NOT_WELCOMED)? + link.taken_at.elapsed()).0)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_round_trip_micros(client: Option<&wk_client>) -> u64 {
    ask(client, |it| {
        Ok(it.round_trip().ok_or(NOT_WELCOMED)?.as_micros() as u64)
    })
}

const NOT_WELCOMED: &str = "no node has welcomed the client yet";

/// 16 bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_identity(client: Option<&wk_client>) -> wk_bytes {
    ask(client, |it| {
        Ok(return_bytes(it.identity().ok_or(NOT_WELCOMED)?.to_bytes()))
    })
}

/// The token to come back with. A guest gets a fresh one at each `WK_CONNECTED`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_token(client: Option<&wk_client>) -> *const c_char {
    tell(client, |it| return_text(it.token()))
}

/// For later connections.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_set_token(client: Option<&wk_client>, token: *const c_char) -> bool {
    ask(client, |it| {
        it.set_token(text(token)?);
        Ok(true)
    })
}

/// Answers the latest `WK_TOKEN_NEEDED`. NULL gives up, and stops the client.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_answer_token(client: Option<&wk_client>, token: *const c_char) -> bool {
    enter(client, |it| {
        let token = text(token)?;
        let request = it.token_request.take();
        request.ok_or("no token is needed")?.answer(token);
        Ok(true)
    })
}
