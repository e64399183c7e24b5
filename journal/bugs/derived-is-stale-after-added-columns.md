# Derived data was stale after columns were added

Found by a model that tested transactions, timers and migrations.

**How it showed.** A price went from (50000, 0) to (0, 33616) in two added columns, and calls went on reading the old one.

**Cause.** Derived data followed the table's checksum. That seeds XXH3 with an added column's rank, and for short values XXH3 only XORs its seed into the input.

**Fix.** It follows a fingerprint, which also has a plain hash of each row written. A new checksum was only reasoned about: every stored image has the old one, so both would have to stay. Nodes' comparison of checksums therefore keeps that blind spot.

**Test.** `it_follows_a_value_from_one_added_column_to_another`.
