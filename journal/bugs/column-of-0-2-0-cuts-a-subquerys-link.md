# A column that 0.2.0 added cut a subquery's link

The model that mended [a service's query](new-column-changes-a-services-query.md) left this open. It is now mended in part.

**How it showed.** Under 0.2.0, `member` gained an `id`. From then on `guild WHERE EXISTS (SELECT 1 FROM member WHERE home = id)` gave the wrong guilds, with no error.

**Cause.** That release listed no rivals for a new column, so the name went to the nearest table.

**Fix.** The next publish marks the columns that were added. An `EXISTS` that compares such a bare name with another column, and has no link to the outer
query that also has the name, is refused. [The design](../names-from-before-the-ledger.md#subqueries) says why other shapes are not.

**Cost.** A query that means exactly that must write the table's name. Nothing changes until that publish.

**Test.** The one in `engine/query/src/parse/lost_links.rs`, and `a_column_that_0_2_0_added_is_marked_without_consent_and_no_later_one_is` in `engine/logic/tests/all`.
