// Worldkeep's client for C. docs/reference/c.md is the manual. This file is generated from sdks/c/src.
//
// - A function that fails returns false, 0 or NULL, and wk_last_error says why.
// - The library copies what it is given. Text is UTF-8.
// - What it returns lasts until this thread next calls a function that returns text or bytes.
//   What it hands to a callback lasts until that returns.
// - One thread at a time may use a client. Only wk_wake may be called beside it.
// - A callback may use the client and even free it, but cannot poll it, and must not throw or jump.

#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// The first four are the steps of the cache, which already shows all of the step.
typedef enum wk_event_kind {
  // It has an `outcome` if it is this client's call, unless it was replayed after a reconnect.
  WK_TRANSACTION,
  // A fresh copy, given as its difference from what the cache held.
  WK_SNAPSHOT,
  // The change of queries with this `ticket` has taken effect.
  WK_QUERIES,
  // This suspended `query` is served again.
  WK_RESTORED,
  // A call's `outcome`. It comes once for each call, in their order, and after the call's changes.
  WK_FINISHED,
  WK_QUERIES_REFUSED,
  // This `query` cannot be served for now, and the cache has lost its rows.
  WK_SUSPENDED,
  // A one-off query's `rows`, unless it has a `reason`.
  WK_ROWS,
  // A look-up's `outcome`.
  WK_FOUND,
  // This `node` has welcomed the client. `WK_RESUMED` or a snapshot follows.
  WK_CONNECTED,
  WK_RESUMED,
  // The client tries again by itself.
  WK_DISCONNECTED,
  // Trying again would not help.
  WK_STOPPED,
  // The client waits for `wk_answer_token`.
  WK_TOKEN_NEEDED,
} wk_event_kind;

typedef enum wk_outcome_kind {
  // It may have run, and the world no longer knows.
  WK_UNKNOWN,
  // Its changes are at `offset`, and `result` is its value.
  WK_COMMITTED,
  // The game said no, and `result` is its error. Nothing changed.
  WK_REJECTED,
  // The logic panicked or passed a limit. Nothing changed.
  WK_FAILED,
  // It never ran, and never will.
  WK_REFUSED,
  // Another client with the same save used its ID, perhaps for the same purpose. This call never ran.
  WK_ID_TAKEN,
  // Its result does not fit the bindings. It committed if `offset` is not 0.
  WK_UNDECODABLE,
  // Only from a look-up: it may still run.
  WK_PENDING,
  // Only from a look-up: it was acknowledged, has expired or is another's.
  WK_GONE,
} wk_outcome_kind;

typedef enum wk_status {
  WK_IS_STOPPED,
  WK_IS_OFFLINE,
  WK_IS_CONNECTING,
  WK_IS_LIVE,
  WK_IS_CLOSING,
} wk_status;

typedef struct wk_client wk_client;

// One from the cache lasts until the client is next polled or flushed, or the handler returns.
typedef struct wk_row wk_row;

// `data` is NULL if there are none.
typedef struct wk_bytes {
  const uint8_t *data;
  size_t size;
} wk_bytes;

// Zero is the default of each field.
typedef struct wk_call_options {
  // It comes back with the outcome, also after a save and a restart.
  uint64_t label;
  // The world refuses the call if it cannot run it within this time.
  uint64_t expires_micros;
} wk_call_options;

typedef struct wk_request {
  uint64_t stream;
  uint64_t sequence;
} wk_request;

// Zero or NULL is the default of every field but `nodes`.
typedef struct wk_options {
  // Such as `wss://a.example:7400`.
  const char *const *nodes;
  size_t node_count;
  // The one of `nodes` to start at. By default it is a random one.
  const char *preferred_node;
  // Without one, the client comes in as a new guest.
  const char *token;
  // From `worldkeep generate`. Without them, rows and calls have whatever types the world has now.
  struct wk_bytes bindings;
  // Tables whose rows are to have only some columns, each written like `account(id, gold)`.
  const char *const *row_types;
  size_t row_type_count;
  // What `wk_save` returned in an earlier process.
  struct wk_bytes saved;
  // The world's `ca.pem`. By default `wss://` trusts the system's authorities.
  struct wk_bytes authority;
  // The player does not count as online.
  bool without_presence;
  // The world keeps the outcomes of labelled and saved calls until `wk_acknowledge`.
  bool manual_acknowledge;
  // A refused token brings `WK_TOKEN_NEEDED`, and does not stop the client.
  bool renews_tokens;
  // Opens no UDP socket.
  bool websocket_only;
} wk_options;

// A row that came into view has no `before`, and one that left it no `after`.
typedef struct wk_change {
  const struct wk_row *before;
  const struct wk_row *after;
} wk_change;

typedef struct wk_outcome {
  enum wk_outcome_kind kind;
  uint64_t ticket;
  uint64_t label;
  struct wk_request request;
  uint64_t offset;
  // The call's name. It is empty for a publish, and for a look-up that cannot tell the call.
  const char *call;
  // Encoded in the bindings' type.
  struct wk_bytes result;
  // For `wk_result_json`.
  const void *result_type;
  // A refusal's name, such as `Overloaded` or `Expired`.
  const char *refusal;
  // Whether a refused call may succeed later.
  bool is_temporary;
  // Why it failed or was refused, in words.
  const char *message;
} wk_outcome;

// Fields that its kind has no use for are zero or NULL.
typedef struct wk_event {
  enum wk_event_kind kind;
  uint64_t ticket;
  uint64_t offset;
  // When the transaction ran, in microseconds since 1970.
  int64_t time;
  // What the game's logic attached to it.
  struct wk_bytes tag;
  const struct wk_change *changes;
  size_t change_count;
  // The events that the logic emitted, or a one-off query's rows.
  const struct wk_row *const *rows;
  size_t row_count;
  // Some events since the last step may be missing.
  bool lacks_events;
  bool has_query;
  uint32_t query;
  const struct wk_outcome *outcome;
  size_t node;
  // Why a query or a connection failed, as a name such as `Invalid`, `Network` or `Denied`.
  const char *reason;
  // The same in words. For `Denied` they are the game's own.
  const char *message;
} wk_event;

typedef void (*wk_handler)(void *context, const struct wk_event *event);

typedef struct wk_query {
  // A subscription's number, which the program chooses.
  uint32_t id;
  const char *sql;
  // A JSON object as in the HTTP API, or NULL.
  const char *parameters;
  // The subscription keeps its own rows, in its order, for `wk_each_listed`.
  bool is_list;
} wk_query;

typedef void (*wk_row_visitor)(void *context, const struct wk_row *row);

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Makes one of the bindings' calls, with encoded arguments. Returns the ticket of its `WK_FINISHED`.
uint64_t wk_call(const struct wk_client *client,
                 const char *name,
                 struct wk_bytes arguments,
                 const struct wk_call_options *options);

// The same with a JSON object. A call that the bindings lack can be made once the client is live.
uint64_t wk_call_json(const struct wk_client *client,
                      const char *name,
                      const char *arguments,
                      const struct wk_call_options *options);

// The call still finishes: as refused, unless a copy got through. False if it has finished already.
bool wk_cancel(const struct wk_client *client, uint64_t ticket);

// Asks about a request of this identity. Returns the ticket of its `WK_FOUND`.
uint64_t wk_lookup(const struct wk_client *client, struct wk_request request);

// What another process needs to finish the pending calls, each at most once.
struct wk_bytes wk_save(const struct wk_client *client);

// Lets the world forget the outcomes that have been reported.
void wk_acknowledge(const struct wk_client *client);

// For administrators. `consent` names the losses that are agreed to. It finishes as a call does.
uint64_t wk_publish(const struct wk_client *client,
                    struct wk_bytes wasm,
                    const char *const *consent,
                    size_t consent_count);

// The client connects when it is polled, and again whenever it has to.
const struct wk_client *wk_open(const struct wk_options *options);

// Logs out without waiting, and cancels the pending calls. A callback that does this is not called again.
void wk_free(const struct wk_client *client);

// Sends what is waiting, waits so long for anything to happen, and hands it to `handler`.
bool wk_poll(const struct wk_client *client, uint64_t wait_micros, wk_handler handler, void *context);

// For a game loop: does not wait, and applies whole transactions until the budget is spent.
bool wk_poll_within(const struct wk_client *client, uint64_t budget_micros, wk_handler handler, void *context);

// Sends the calls that would otherwise wait for the next poll.
bool wk_flush(const struct wk_client *client, wk_handler handler, void *context);

// Makes `wk_poll` return, from any thread.
void wk_wake(const struct wk_client *client);

// Logs out. `WK_STOPPED` follows.
void wk_close(const struct wk_client *client);

// Drops the connection and makes another. A client that has stopped goes on.
void wk_reconnect(const struct wk_client *client);

enum wk_status wk_status_of(const struct wk_client *client);

// Whether the client is live, and its cache has the rows of all its queries.
bool wk_is_synced(const struct wk_client *client);

// The commit that the cache is exact for.
uint64_t wk_offset(const struct wk_client *client);

// The position of the node that the client is on, or will try next.
size_t wk_node(const struct wk_client *client);

bool wk_uses_datagrams(const struct wk_client *client);

// The nodes' clock, in microseconds since 1970.
int64_t wk_server_time(const struct wk_client *client);

uint64_t wk_round_trip_micros(const struct wk_client *client);

// 16 bytes.
struct wk_bytes wk_identity(const struct wk_client *client);

// The token to come back with. A guest gets a fresh one at each `WK_CONNECTED`.
const char *wk_token(const struct wk_client *client);

// For later connections.
bool wk_set_token(const struct wk_client *client, const char *token);

// Answers the latest `WK_TOKEN_NEEDED`. NULL gives up, and stops the client.
bool wk_answer_token(const struct wk_client *client, const char *token);

// Why the last function that failed on this thread did so.
const char *wk_last_error(void);

// The value or the error of a call that has finished.
const char *wk_result_json(const struct wk_outcome *outcome);

// Adds a subscription, or replaces the one with its `id`. Returns the ticket of its `WK_QUERIES` or `WK_QUERIES_REFUSED`.
uint64_t wk_subscribe(const struct wk_client *client,
                      struct wk_query query);

// Sets and drops subscriptions in one step, whole or not at all.
uint64_t wk_change_queries(const struct wk_client *client,
                           const struct wk_query *set,
                           size_t set_count,
                           const uint32_t *drop,
                           size_t drop_count);

// Leaves the cache alone. Returns the ticket of its `WK_ROWS`.
uint64_t wk_query_once(const struct wk_client *client, struct wk_query query);

// Visits the cached rows of a table, or all if it is NULL, in no order. Returns their number.
size_t wk_each_row(const struct wk_client *client, const char *table, wk_row_visitor visit, void *context);

// Visits the rows of the list with this id, in its order. Returns their number.
size_t wk_each_listed(const struct wk_client *client, uint32_t query, wk_row_visitor visit, void *context);

// The value of a list that is a `COUNT(*)`. It is 0 until the list is served.
uint64_t wk_count(const struct wk_client *client, uint32_t query);

// The cached row of one of the bindings' tables with this encoded key, or NULL.
const struct wk_row *wk_find_row(const struct wk_client *client, const char *table, struct wk_bytes key);

// Its table's name, with no zero after it. That of a list is like `list 7`. It lasts as the row does.
struct wk_bytes wk_row_table(const struct wk_row *row);

// A table's row or event, encoded in the bindings' type. It lasts as the row does.
struct wk_bytes wk_row_bytes(const struct wk_row *row);

// Any row, encoded in a type like `account` or `account(id, gold)`. Columns are matched by name.
struct wk_bytes wk_row_as(const struct wk_client *client, const struct wk_row *row, const char *row_type);

// An object with its columns.
const char *wk_row_json(const struct wk_row *row);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus
