# What can be done about names that earlier releases moved

**The problem.** Releases up to 0.3.0 let a publish change what a request means. A client from before that publish gets a wrong answer. A client from after it works, and must go on
working. This page tries each such case. Where both send the same bytes to the same world, whatever a node does to one it does to the other.

| Case | Result |
| --- | --- |
| A field with a default was dropped, and its name comes back | Mended where a fact is left. |
| 0.2.0 added a column that cut a subquery's only link | Mended, from the next publish on. |
| Other subqueries after 0.2.0 added or dropped a column | The same bytes. Open. |
| A new call took a renamed call's name | The same bytes. Open. |
| Fields were reordered, and a caller gives an array | The same bytes. Open. |

## Dropped names

0.4.0 asked only about names that the schema lists as gone, and a field with a default is not listed. But the releases left more than the ledger read: 0.2.0 and 0.3.0 recorded each field
that they added, and 0.3.0 each lost column, each lost field with its type and default, and each `was` that was removed. A new name is now looked up in all four, and a hit asks for `same:`.
That stops no client.

No fact is left of a dropped table or call, of an original field with a default that 0.2.0 dropped, or of a nested one that comes back with another default. Asking about every new name for ever
would teach publishers to state `same:` blindly. A table that 0.3.0 dropped has also lost its marks of conversions, which the random test found.

## Subqueries

Refusing every bare name that such a column may have taken was [built and removed](reserved-names.md#what-was-said-to-be-beyond-repair). It stopped `EXISTS (SELECT 1 FROM member WHERE home = guild.id AND level > 3)`,
which is sound if it was written after `member` got its `level`.

The two readings are not always equally likely, though. In the case that was found, `EXISTS (SELECT 1 FROM member WHERE home = id)`, the old reading links the tables. The new one leaves
a subquery that has nothing to do with the outer row, and compares two columns of one row. Only that shape is refused. The first publish marks the added columns, as `unlisted:id:`, and needs no consent.
A query that really means that gets an error which says to write the table. The tests are `a_subquery_is_refused_if_0_2_0_may_have_cut_its_only_link` and
`a_column_that_0_2_0_added_is_marked_without_consent_and_no_later_one_is`.

With another link, both readings are ordinary queries. 0.1.0 recorded no added columns.

## Calls

A client from before such a rename has an SDK of 0.3.0 or earlier, so no change to an SDK reaches it. It looks `buy` up in the world's schema, and sends that call's id with arguments in the world's types. So does a
client of the release in which `buy` is the new call. A node could hide the call from old SDKs, or put the lost `was` back, but either stops the second client too. Under 0.3.0 the publisher consented to this by name.
An operator who prefers errors can rename the new call, and remove that `was` in a later publish.

## Arrays in JSON

A call's former signatures show up to four earlier orders, so some of these reorders could be found. But `[8, 600]` is a valid request in both orders, and neither is less likely. Refusing it would stop the callers
that work today, at an unrelated publish. An operator who prefers errors can publish any reorder now, which refuses arrays for good.
The test is `an_array_is_refused_if_an_earlier_version_reordered_its_fields`, which is expected to fail.

## Can only the ambiguous request be refused?

A review said that the meaning cannot be known, but that the request can be refused. Each way to narrow that refusal was judged by reading, and none was built.

| Refuse only | Trouble |
| --- | --- |
| Requests whose two readings differ | That is every such request of a client from after the publish too, which is ordinary use. |
| Those from an SDK that is old enough to predate the publish | A game that stayed on that SDK shipped its later clients with it as well. It spares rebuilt clients, and stops players who are served rightly today. |
| Those of clients whose bindings lack the newer column or call | Nothing that a shipped client sends shows its bindings. The Hello's schema hash is of the last schema that a node sent it. |
| Those that would give other rows under the other reading | It needs both answers for every commit, and again stops the later client, only at a time that nobody can foresee. |

The same review disputed four limits nearby.

- *Refuse two unnamed fields of one type at the first publish.* That refuses `Position(f32, f32)`, and a call that takes gems for gold would still pass.
- *Remember a refused module, and have bindings state theirs.* A refusal is also how a publish asks for consent, so most refused modules are published a minute later, or differ from the next by a `was`. Their clients would be stopped for nothing.
- *Give a second tab its own stream by a Web Lock.* Its restored calls must still finish on the first stream, which is [the trouble that was found before](who-releases-an-outcome.md#where-another-clients-outcome-still-goes-early). A game can take that lock itself, and give each tab a save.
- *A bare `await` with `manualAcknowledge`.* The review agrees that the repeat cannot be avoided.
