# The check of the promises met a port that was taken

Found by CI, on a machine where models were testing datagrams with thousands of clients.

**How it showed.** The chapter `long-links` failed with "Address already in use" before any node had started.

**Cause, by reading.** A relay asked the kernel for a TCP port, and then bound the same number for UDP. A client's UDP socket takes a port of the same range on every address, so the cluster's own loopback addresses were no protection.
A node that restarted could have met the same.

**Fix.** Nodes and relays take ports below the kernel's range. A first form also tried each for UDP, and a model that read it showed that a child process which is being started can hold that socket, 4 times in 221,789; so it does not. No limit, timing, workload or seed changed.

**Test.** None of its own: it is the tests' own set-up, which every chapter runs.

## The same in the links' test

In the next run of CI, `a_long_link_goes_by_datagrams_until_they_are_blocked` waited its whole minute. A node whose UDP port is taken stays on TCP, and the test had asked the kernel only for a TCP port.
Load alone did not bring it back, in 400 runs. With 8,000 UDP ports held, 11 runs of 20 failed: 4 hung as in CI, and 7 ended in a panic. The test now takes ports that are free for both, and 20 of 20 pass so.
