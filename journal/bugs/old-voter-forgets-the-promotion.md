# An old voter with a stalled disk forgot the promotion

**Found by** a model that tested promotion and growth on the real programs.

**How it showed.** A world's only voter heard of the promotion while its disk hung, and exited. At its next start it could reach no copy, and served the old world.

**Cause.** It exited 2 s after the news, whether or not the mark was synced.

**Fix.** It stays, without serving, until the mark is synced. It also passes the news on at once. It had waited for its next routine query, for up to half a second, which an older test showed when its timing shifted.

**Cost.** A process with a hung disk stays until it is killed. One that is killed then still forgets, since nothing can record the news.

**Test.** `an_old_voter_stays_until_its_disk_knows_of_the_successor`.
