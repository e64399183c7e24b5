# A space after a heading trimmed all texts

**Found by** a model that tested the mends of import and the feed.

The mend for aligned columns took one stray space after a heading for proof of padding. It is now proof only if the rows are laid out too, and otherwise leaves the question open.

**Checked by** cli `an_apostrophe_or_empty_quotes_are_refused_if_they_can_be_read_in_two_ways`.
