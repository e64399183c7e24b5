# Import refused the origin that it asked for

**Found by** a model that tested the mends of import and the feed.

With `--origin database`, quotes between tabs still suggested `COPY`. Now only escapes do.

**Checked by** cli `an_apostrophe_or_empty_quotes_are_refused_if_they_can_be_read_in_two_ways`.
