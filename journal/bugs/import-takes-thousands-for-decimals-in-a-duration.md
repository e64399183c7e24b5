# Import took thousands for decimals in a duration

**Found by** a model that tested the operator's data tools.

**How it showed.** `1,500 ms` was stored as 1.5 ms, and PostgreSQL's `1 day` was refused.

**Cause.** The text went straight to a parser that takes a comma for a decimal point, and knows no days.

**Fix.** A mark that is not the file's decimal point is refused if it may part thousands. A day has 24 hours, and months are refused.

**Test.** cli `a_doubtful_value_is_named_and_an_option_settles_it`.
