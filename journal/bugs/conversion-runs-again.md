# A conversion ran twice, or was skipped in silence

Scripts: `conversion-runs-again`, `conversion-silently-skipped`. Found by a model that tested the writer and game logic.

**How it showed.** Release 2 converted milliseconds to seconds, and release 3 only widened `HeroId`. The conversion ran again, and
7,200 became 7. After a rollback, renaming an enum did the same: 7 gold became 70,000. The other way round, a game that calls each
release's conversion `upgrade` had its second one passed over, because an enum gained a variant in the same release.

**Cause.** The world remembered a conversion by its name and the *text* of its parameter's type. That text changes when the code
does not (a newtype is widened, an enum renamed), and stays when the code does (a nested struct counts by its name).

| Option | Result |
| --- | --- |
| A finer or a coarser text | Only reasoned about. Each mends one script and widens the other. |
| A hash of the function's code | Only reasoned about. The compiler's output changes with any edit nearby, and the world sees only a module. |
| The name alone | Never runs twice, but passes over a reused `upgrade` in silence. |
| The name alone, and refuse a known name whenever its parameter is not byte for byte the recorded one | Safe, but each new variant of an enum would refuse a publish until every old conversion that mentions the enum is deleted. The manual lets them stay. |
| The name alone decides whether it runs. A known name is passed over only where it cannot be meant for these rows | Chosen. |

A known name is passed over if it cannot read the stored rows, and its parameter is one that was published before, or differs from the
running module's only in structs and enums that the tables use too. All else is refused, with "remove it or rename it". Types now decide only
between refusing and passing over a function that would be refused if it were new; they never make one run. The record of whole
parameters is there for rollbacks, whose source cannot be edited: without it an older module with an old conversion would be refused.

**Worlds of bb8e745** hold hashes from which no name can be had. A conversion that matches its hash counts as known, and so do
the running module's names. I considered guessing the old text from the stored columns, which is the same mistake again. Instead the
first publish looks for hashes that the running module does not account for. If there are any, the tables of that moment are treated as
0.1.0's are: a new conversion on them needs consent.

My first mend stopped writing the hash, since nothing new reads it. A model that tested the mend then ran voters of both releases side by side
(`conversion-runs-again-in-an-upgrade`): a publish and a rollback under a new primary, and the same publish under an old one, made 700 into 70,000.
So the hash is still written.

**Cost.** A function's name cannot be used for a second conversion. One that narrowed a column still reads the stored rows, so it must be deleted before
that table changes again; the first script's control is now such a refusal, with the values intact. Still not noticed: new code under
an old name, with an untouched parameter that does not fit the rows, or with columns that do not change. The first gets a line in the plan.

**Tests.** `random_releases` in `crates/logic/tests/all` plays 500 histories of releases and rollbacks. On the old code its first seed ran one
conversion twice. `conversions` has the reused name, the rollback and the old records.
