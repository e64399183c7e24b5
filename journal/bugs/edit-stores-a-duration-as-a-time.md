# An edit stored a duration as a time

**Found by** a model that tested the operator's tools.

**How it showed.** `SET banned_until = :week` and `= 2027-01-31` both ended a ban in January 1970.

**Cause.** Queries take times and durations as numbers, and edits shared that.

**Fix.** An edit works out whether its value is a time, a duration or a plain number, and refuses one that its column is not. Plain numbers still count microseconds. A date without quotes is refused for a time, in queries too, but not in rules, which may be stored. A model that tested the first mend found that it refused `2000 - 10 - 1` for an integer, and still stored `:week + :week / 2`.

**Test.** `times_durations_and_amounts_are_not_stored_as_each_other` in `engine/views`.
