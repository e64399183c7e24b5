# HTTP answers grew a world past its limit on memory

**Seen.** A model that tested outgoing HTTP wrote a call that stores a page of 60 kB and fetches the next. Within 14 s the world took 524 MB, against a limit
of 134 MB, and was still growing. Its first try had stopped at the limit, because the row and the next request came to a little more than the answer. Another 2 kB of headers
tipped that.

**Cause.** An answer is stored however full the world is. Its call removes it, and a call that frees as much as it adds is not growth. So bytes that had never been
admitted paid for rows.

**Mend.** In an answer's call, `$requests` frees nothing. The call is judged as any timer's, and waits if it is refused. The rule that only 64 answers of a host may wait
then stops further attempts. The test is `an_answer_pays_for_no_rows_in_a_full_world`.

Removing the answer before the growth is watched was considered. But a job needs its answer in every step.
