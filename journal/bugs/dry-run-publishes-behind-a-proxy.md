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

**What that left.** A program of the user's own could still send `publish?dry_run=true` or `found?held=true`, without the header. Once a
proxy had dropped the query, that was byte for byte the documented request for a real publish or founding. We called that impossible to mend,
but the argument assumed that the bare request must keep working. Going through all paths found a third case: a batch for `import` or
`replace` that lost its `request_id` ran again when it was repeated.

| Option, each only reasoned about but the last | Verdict |
| --- | --- |
| Refuse `?dry_run=true` | It breaks those who have no such proxy, and never reaches those who have. |
| Read `X-Original-URI` and its like | Only a proxy that was set up with this in mind sends them. |
| Refuse only a request that has no query at all | Some proxies pass on a list of options, so `allow_data_loss` could arrive without `dry_run`. |
| Give the real acts new paths | It is safe, but nodes of 0.3.0 answer 404, so no program could serve both releases during an upgrade. |
| Give `dry_run`, `held` and `request_id` no default | Chosen. Older nodes take the same requests, so a program can be changed ahead of the upgrade. |

The cost is that a bare `POST publish` or `POST found` is refused, and so is a real publish through a proxy that drops both the query and the header.
The other options of a URL are safe to lose: without consent a publish is refused, and the rest only shape an answer.

**Tests.** `crates/cli/tests/all/url_options.rs`.
