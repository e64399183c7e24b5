# A twin of the lowest voter did not always stop

Found by a model that checked clients' records against the promises.

**How it showed.** A second process was started with the lowest voter's number. On loopback 2 of 20 still ran after 8 s. It was not seen to serve.

**Cause.** Nobody dials such a twin. It dialled the voters that it did not hear, and hung up as soon as it heard them, before the holder's echo had come round.

**Fix.** A voter keeps the links that it has dialled until its claim is decided. On real processes 20 twins of 20 stopped, within 1.1 s.

**Test.** `a_twin_of_the_lowest_voter_stops_though_the_holder_is_slow_to_echo`. Its first version passed without the fix, because the harness let every dial
reach a twin, whatever its address. With a twin that only dials, it failed.
