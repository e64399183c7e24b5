# Outgoing HTTP

**Problem.** A model that built a game needed a worker of its own, with a token that could write, only to check a purchase. A call cannot wait for a
service, since all calls wait for it, and a request that left before its commit was durable could tell of a trade that never happened.

Only the chosen options were built. The others were reasoned about.

| Where a request waits | Trouble |
| --- | --- |
| A table with its own call and arguments | Migrations of arguments, consent, kept failures and cancelling would all be written a second time. |
| A timer whose arguments gain the answer | Arguments have 64 KiB, and the host would have to know which parameter takes it. |
| A timer that is due when the request's time is up | After an outage that long, it would fire before any attempt. |
| A timer that is never due, and a row with the same id | Chosen. The answer goes into the row and makes the timer due. |

| Who sends | Trouble |
| --- | --- |
| Committed state, which sees only what is durable | It runs on every node, and does not know which is the primary. Results would need a way through the log. |
| The writer chooses, and holds each attempt until all that it had written by then is durable | Chosen. The rules have no I/O, so the test kit and the writer's random failovers run them as they are. |

**Secrets.** A placeholder in the text, such as `{{KEY}}`, would let a player type it into a line that the game forwards to a webhook. Headers that the operator attaches
to a host are safe, but Discord wants its secret in the path, Steam in the query and Apple in the body (from memory). So a request is a list of pieces, and a secret is a kind of piece.
Services quote a bad key in their errors, and answers are logged, so the sender removes secrets from them. `Accept-Encoding` and `Range` would get one past that, and `Host` could take it to another site behind
the same address, so a game cannot set those. Settings hold only a secret's place, since a syntax error quotes its line.

**Keys.** The request's id would not do: a world that is restored to an earlier point gives it to another request, which the service would drop as a repeat. The world's id would not do either, since a restore
changes it for requests that were already sent. The key is a hash of the term, the time and the id, and is stored.

**Dead hosts.** Waits that double for each request do not bound 100,000 requests to a port that refuses at once. Each failure is a record, so a failed attempt also keeps its place for a second. That makes
64 records a second for a host at most. There is no limit across hosts, which a few dead ones could use up; the node sets aside open files for each.

**Allowed hosts** are in the voters' files, and not in the module or the world. Otherwise whoever publishes could reach the voters' network, and a backup restored for a trial would call the real services.
The price is that a call cannot know, and learns of a host that is not allowed only from the answer.
