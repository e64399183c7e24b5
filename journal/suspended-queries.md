# One standing query's trouble costs only that query

## The problem

A node had one answer to a standing query that it could not serve: it closed the connection and named the query. Scripts showed
five results. 25 invalid queries took 25 connections. A query that passed a limit for a moment was gone for good, while its
client counted as synced. Ten accepted queries did not fit one request after a change of node, and stopped their client. The
close overtook the rows of a change that was still on its way, and so named a query that the client did not have yet. And a
parameter that was sent by position changed its meaning when its type was reordered.

## The decision

A snapshot may leave queries out, and says which. They are *suspended*: the node keeps them and tries each again, and sends
its rows when it can. Both messages travel in order with the blocks, and take effect with them, so a client's list of queries
always matches its cache.

The node retries, not the client. A client's retry would be a change of queries, and a connection has one read under way at
a time: a large query that waits ten seconds for its player's reserve would hold up all of the client's other changes. It
would also have to be written in every SDK.

When the queries do not fit together they are added one at a time, within two further requests' worth of work. A query that
can never fit uses up one of those, and the others have the next. Equal shares were the first idea, but ten queries that each
need an eighth of the limit would then all fail.

A resume counts its queries' rows only as far as one request's work goes. The client has those rows already, so refusing
saves nothing.

## Parameters

A node can compare a parameter's type before and after a publish, and does so for clients of 0.1.0. It cannot after a
reconnect, since a Hello does not say which schema a value was written for. So fields and variants now travel by name, and
the Rust client refuses a standing query that gives them by position.

**Positions.** A client of 0.1.0 gives a variant by its number. We first compared that number's meaning under the client's last
schema and the current one. That missed a query that is made after the publish, since the client has the new schema and its old
bindings. Nothing that it sends tells its order, so the world now remembers each position that has lost its name, and binding refuses
it. Going by a type's name would miss a rename, and going by the last publish alone would miss a table that is dropped and made again.
So the key is the table's and column's names, which a query uses too. The price is that a client with the old SDK and new
bindings is refused as well.
