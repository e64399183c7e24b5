# Open: a twin of the lowest voter may not stop

Found by a model that checked clients' records against the promises, after the last mends. No mend was tried, and it has no test yet.

**How it shows.** A second process is started with the lowest voter's number, while the first runs. It should stop by itself. On loopback 2 of 20 still ran after 8 s, and under load two still ran after 30 s.
With bb8e745, all 31 stopped within 2.6 s. The twin was not seen to serve, and the real voter kept its seat.

**Cause, by reading.** `keep_links`, in the cluster's `voter/mod.rs`, hangs up before `Claim::Taken` has arrived. Which change brought that was not traced.

**Not shown.** A twin that lingers might take the seat when the real voter next restarts.
