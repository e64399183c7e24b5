# Every refusal is an outcome in the log

## Problem

Promise 5 says that a request is never applied twice and that its outcome can be looked up. A node under
load has to refuse calls, and the first design let it do so locally. But a node cannot know whether the
copy that it holds is the only one: the client may have sent the same request through another node a
moment before that node died. "Refused" would then be a lie if the other copy ran.

## Options

Both were only reasoned about; the choice is about correctness, not speed.

- **Refuse locally, and fence later.** The node answers "unknown" for a request that may have been sent
  before and "refused" for one that cannot have been. The client must then track which is which, the
  writer must skip the refused numbers, and refusing one call refuses all behind it.
- **Pass the refusal on.** The node replaces the call by `Refuse(reason)` under the same sequence number.
  The writer commits whichever copy comes first. A refusal costs a record of a few bytes and no logic.

## Choice

The second. There is one path for every way that a request can end, cancelling included, and an outcome is
final by construction. The price is that nothing can be refused while nothing commits: the client's window
of 256 requests bounds memory then, and the node sends its clients away after a few seconds.

A client in a tight loop could fill the log with refusals. After a refusal for being over budget, its node
holds its next requests until the next sweep, which limits it to about 2,000 a second.

## Connecting goes through the log too

A Welcome is sent only when the connection's `Open` has committed on that node. That gave three things for
one commit: the node is never behind the client's offset, so no "wait until caught up" state exists; the
epoch fences every earlier connection, so `next_sequence` in the Welcome is exact; and the lease that ends
a dead node's sessions starts in the same record.

## Found while building it

- A node that reloads its state from an image skips receipts, so it could hold a session that it never
  heard of, alive under its own lease for ever. It now takes a new lease when it reloads.
- A viewer that is evicted by its own call (its view outgrew a limit) got its `Committed` item before the
  snapshot that holds the changes. Its outcome now follows the snapshot.
