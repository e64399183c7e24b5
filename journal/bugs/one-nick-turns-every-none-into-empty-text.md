# One nickname turned every None into an empty text

**Found by** a model that tested the mends of import and the feed.

With `--origin database`, a player called `null` in PostgreSQL's CSV passed for the file's word for `None`. A file that has empty texts both with and without quotes now leaves that word in doubt.

**Checked by** cli `an_apostrophe_or_empty_quotes_are_refused_if_they_can_be_read_in_two_ways`.
