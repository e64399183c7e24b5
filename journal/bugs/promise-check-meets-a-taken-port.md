# The check of the promises met a port that was taken

Found by CI, on a machine where models were testing datagrams with thousands of clients.

**How it showed.** The chapter `long-links` failed with "Address already in use" before any node had started.

**Cause, by reading.** A relay asked the kernel for a TCP port, and then bound the same number for UDP. A client's UDP socket takes a port of the same range on every address, so the cluster's own loopback addresses were no protection.
A node that restarted could have met the same.

**Fix.** Nodes and relays take ports below the kernel's range, and try both protocols first. No limit, timing, workload or seed changed.

**Test.** None of its own: it is the tests' own set-up, which every chapter runs.
