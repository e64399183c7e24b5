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

**What is left.** `?dry_run=true` and `?held=true` still work for programs that use them. Refusing them would help nobody: behind such a
proxy the node never sees them.

**Cost.** A dry run and a held restore from this program need upgraded nodes.

**Tests.** `crates/cli/tests/all/url_options.rs`. All three fail against the last release's nodes.
