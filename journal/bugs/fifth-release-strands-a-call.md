# The fifth release stranded a saved call

Found by a model that recorded clients under faults.

**How it showed.** Five publishes in a minute each gave a result one more field. A purchase that was saved before them was refused as unknown.

**Cause.** A call kept its last four signatures, whatever their age.

**Fix.** The last four stay as before. An earlier one gets a time when it becomes the fifth, and stays for two hours, since a save's stream ends after one. Those of all calls share 64 KiB, and the first to expire go first. Only a publish drops any.

The time is not that of its retirement, because a plan knows only the time of the world's last record. After an idle night that would have made a signature old at once.

**Cost.** Every client may be sent up to 64 KiB more of schema, until a publish two hours later.

**Tests.** `former_signatures.rs` in `engine/logic`.
