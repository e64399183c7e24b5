# A comment swallowed the rest of an edit's condition

Script: `edit-comment-swallows-the-condition`, from a model that tested the operator's tools.

**How it showed.** `DELETE ... WHERE worth = 900 -- note`, a lone carriage return, and `AND owner = :cheat` deleted three players' items in place of one's.

**Cause.** sqlparser ends a `--` comment at a carriage return only in its dialect for PostgreSQL. Queries, summaries and rules share the parser.

**Options.** Ending the comment there would change the meaning of published rules and standing queries at an upgrade, in silence, and differently on old and new nodes.
Refusing it in the parser itself would hide a table whose published rule has one.

**Fix.** `check_comments` refuses a comment that has text after a line break other than a line feed: CR, VT, FF, NEL and Unicode's two separators. It is called for queries,
summaries and edits, and for rules only when they are published. A rule that is already published keeps its meaning, and the next publish names it.

**Cost.** A text with `--` in it is cut into tokens once more. **Test.** `a_comment_hides_no_line` in `crates/views/tests/all/edits.rs`, which fails without the fix.
