# The feed skipped the commits before a rename

**Found by** a model that tested the operator's data tools.

**How it showed.** After a publish renamed `item` to `gear`, `changes gear` left out every earlier commit, and ended with 0.

**Cause.** The name was looked up in the oldest schema, and that failure was forgotten once a publish brought the name.

**Fix.** A request that first means something through a rename inside the feed fails, and names the former name, which is followed. If that publish is the feed's first commit, nothing has been passed over, so the table is traced back by its ID. Tracing back in every case would take a second pass, which a pipe cannot give.

**Test.** cli `a_name_that_comes_or_passes_on_within_the_feed_ends_it_with_advice_that_works`.
