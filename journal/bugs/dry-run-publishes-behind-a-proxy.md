# A dry run published behind a proxy

Scripts: `dry-run-publishes-behind-a-proxy`, found by a model that tested the specifications. `option-in-the-url-is-ignored`, by one that
tested from other products' bug reports. `error-is-not-json`, by one that tested the clients. `rolling-restart-stops-behind-a-proxy`, by the first, has the same cause.

**How it showed.** Behind nginx with `proxy_pass http://node$uri;`, `publish --dry-run` made the module live, and `restore --hold` left the world
open. With no proxy, `POST /v1/admin/edit?dry_run=true` deleted 5 rows of 5, and a call sent twice with `?request_id=` ran twice. A path that was
not UTF-8 got its error in plain text.

**Cause.** The options that make a request harmless were only in the query, and false when absent. A handler that took no query or no body
never looked at it. The plain text was axum's own rejection of the path.

| Option, each only reasoned about but the last | Verdict |
| --- | --- |
| Check the answer for an `offset` | It tells the operator after the harm. |
| Demand `dry_run=false` of a real publish | Safe for every caller, but each program that posts a bare module stops working. |
| Repeat the query in a header | Keeps consent and an import's ID working too. But an older node ignores it, and a gateway may drop it as well. |
| That header, and a path of their own for a dry run and a hold | Chosen. A node that does not know the path answers 404. |

Paths that take no query now share one layer that refuses it, and commands that take no body refuse a field in one: `purge` and `restart`
had ignored `{"dry_run": true}` too. `/health`, `/ready`, `/metrics` and the console still take any query, since monitors add their own.

**What no node can know.** A program of the user's own may still send `publish?dry_run=true` or `found?held=true`, without the header. Once a
proxy has dropped the query, that is byte for byte the request that the manual gives for a real publish or founding. So whatever a node does
with the one, it does with the other:

| Option | Verdict |
| --- | --- |
| Refuse a bare publish, or one that bears a proxy's headers | It breaks the documented request, and nginx adds no such header by default. |
| Refuse `?dry_run=true` | It breaks those who have no such proxy, and never reaches those who have. |
| Read `X-Original-URI` and its like | Only a proxy that was set up with this in mind sends them. |

Both forms therefore work as before, and the manual steers programs to the paths. The `worldkeep` command uses only those.

**Tests.** `crates/cli/tests/all/url_options.rs`.
