# A snapshot that lacked events had the earliest of them

Found by a model that checked a record of clients under faults, on a machine with a load of 120.

**How it showed.** A snapshot was marked `lacks_events`, and had the first 59 of 333 missed events. The check allows such a snapshot only the latest.
The documents promised only the mark, so no promise was broken. But a game could not tell that its gap lay between that snapshot and the next transaction.

**Cause.** The search for missed events goes forward. When it was cut short, or the history dropped commits from under it, it kept what it had found.

| Option | Result |
| --- | --- |
| Keep the earliest, and say so in the guide | The gap could be anywhere. The number of events also tells how far the search got among hidden rows |
| Search backwards | Not built. Rules and joins are followed forward from a bound view |
| Drop whatever comes before a gap | Chosen. Such a snapshot has fewer events than before, and often none |

**Tests.** `a_search_that_is_cut_short_leaves_no_gap_after_the_events_that_it_brings` is new.
`a_client_that_has_waited_cannot_tell_where_the_limit_on_its_search_lies` read the limit from the number of events. It now requires that there are none, and reads the limit from the work.

**Not mended.** That client had also waited 5 s for its Welcome, which comes only with its first rows. It was 30,000 commits behind, on a voter that had just restarted.
