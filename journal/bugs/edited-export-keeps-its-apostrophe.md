# An edited export kept its apostrophe

**Found by** a model that tested the operator's data tools.

**How it showed.** A designer shortened `'Heals 50 HP over 10 s` to `'Heals 50 HP`, and the apostrophe was stored, even with `--origin export`.

**Cause.** An apostrophe was removed only if the rest would need a guard now.

**Fix.** `--origin export` always removes it. With only the export's heading, one that no export would write is refused, since it may be a typed `'tis`.

**Test.** cli `an_apostrophe_or_empty_quotes_are_refused_if_they_can_be_read_in_two_ways`.
