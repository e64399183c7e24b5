# A call full of defaults killed two voters

Script: `call-full-of-defaults-kills-the-voters`. A model that tested import, export and the HTTP API found it.

**How it showed.** A player's call with 40,000 times `{}` took over 1 GiB, and the command then repeated it on the next voter.

**Cause.** Every default was made before the size of the arguments was checked. A query's parameters had the same mistake, and so had the conversion
of a call under a former signature.

**Fix.** `StandIns` charges each default before making it: 64 KiB for a call, a row or a query, and 256 KiB for an edit. A conversion stops once one
list has grown to 1 MiB.

**Cost.** A query whose parameters leave out over 64 KiB is refused.

**Test.** `crates/schema/tests/defaults.rs`, and `parts` in `engine/views/tests/all`.
