# The primary's index of streams was not counted

**Found by** a model that reviewed the mend of slow logins.

**Cause.** The primary files the sign-ins of each player who has more than four streams. That takes about 30 bytes for each, which no limit counted.

**Mend.** The writer adds the index to the streams' memory when it admits growth. Replay does not, so no voter refuses what another has confirmed.

**Cost.** A world whose players hold many streams is full a little sooner. A large transaction's own measure still leaves the index out.

**Test.** `the_primarys_index_of_streams_counts_against_the_limit`.
