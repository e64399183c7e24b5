# An option needs its column

In 0.1.0 both SDKs read an `Option` field as `None` if the table had no such column, so that a client could be released before
its module. After a column `owner` was renamed, a connected client was told that every plot had become free. A query that left
the column out did the same.

The schema can tell an unselected column from an absent one, but a client that starts after a publish cannot tell a column that
is yet to come from one that was renamed or dropped. Guessing from the table's other columns would still be wrong for a drop. So
every field needs its column, and a client that finds none stops and names it. The price is that a module must be published
before the clients that know its new columns, which new tables and calls needed already.

Since 0.2.0 the schema [lists the names that are gone](clients-of-other-releases.md#when-a-default-would-lie), so a client may be released first after all.
