# Import stored dates as 1970

**Found by** a model that tested the operator's data tools.

**How it showed.** `20270131`, a spreadsheet's `46418`, and seconds or milliseconds were all stored as microseconds. A test asked for the first.

**Cause.** Any whole number passed for microseconds.

**Fix.** A number that would fall within a year of 1970, or that fits nanoseconds, is refused unless `--origin export` is given. Those under 1,000 pass. New exports mark such values: with an apostrophe in CSV, and with a tab before a JSON line's last brace, which other readers skip. Taking a line for an export because its bytes look like one was rejected, since JavaScript writes the same bytes with `Date.now()`.

**Test.** cli `a_doubtful_value_is_named_and_an_option_settles_it` and `an_exported_time_of_1970_comes_back`.
