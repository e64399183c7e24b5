//! Subscriptions and one-off queries.

use std::ffi::c_char;

use worldkeep_client::{Query, QueryChange, QueryId};
use worldkeep_schema::Value;

use crate::client::{ask, wk_client};
use crate::ffi::{Fallible, slice, text};

#[repr(C)]
pub struct wk_query {
    /// A subscription's number, which the program chooses.
    pub id: u32,
    pub sql: *const c_char,
    /// A JSON object as in the HTTP API, or NULL.
    pub parameters: *const c_char,
    /// The subscription keeps its own rows, in its order, for `wk_each_listed`.
    pub is_list: bool,
}

impl wk_query {
    unsafe fn read(&self) -> Fallible<Query> {
        let new = if self.is_list {
            Query::list
        } else {
            Query::new
        };
        let mut query = new(text(self.sql)?);
        if !self.parameters.is_null() {
            let parameters: serde_json::Map<_, _> = serde_json::from_str(text(self.parameters)?)
                .map_err(|error| format!("the parameters are no JSON object: {error}"))?;
            for (name, json) in parameters {
                let value = Value::parameter_from_json(&json)
                    .map_err(|error| format!("parameter `{name}`: {error}"))?;
                query = query.bind(name, value);
            }
        }
        Ok(query)
    }
}

/// Adds a subscription, or replaces the one with its `id`. Returns the ticket of its `WK_QUERIES` or `WK_QUERIES_REFUSED`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_subscribe(client: Option<&wk_client>, query: wk_query) -> u64 {
    wk_change_queries(client, &query, 1, std::ptr::null(), 0)
}

/// Sets and drops subscriptions in one step, whole or not at all.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_change_queries(
    client: Option<&wk_client>,
    set: *const wk_query,
    set_count: usize,
    drop: *const u32,
    drop_count: usize,
) -> u64 {
    ask(client, |it| {
        let set = slice(set, set_count)
            .iter()
            .map(|query| Ok((QueryId(query.id), query.read()?)));
        let change = QueryChange {
            drop: slice(drop, drop_count)
                .iter()
                .copied()
                .map(QueryId)
                .collect(),
            set: set.collect::<Fallible<_>>()?,
        };
        Ok(it.change_queries(change)?.0)
    })
}

/// Leaves the cache alone. Returns the ticket of its `WK_ROWS`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_query_once(client: Option<&wk_client>, query: wk_query) -> u64 {
    ask(client, |it| Ok(it.query(query.read()?)?.0))
}
