# A test's request of two bytes passed for an acknowledgement

**Found** by a run of CI, in which `a_confirmed_tunnel_carries_full_datagrams_until_it_is_closed` got no answer to its request. It failed in 24 of 1,500 further runs.

**Cause.** A confirmed tunnel [keeps only the latest of a browser's short packets](../browser-datagrams.md), which are its acknowledgements, and reads that one later. The test's request had two bytes, so its packet counted as one of those.
It was answered only if one of its repeats happened to be the latest packet when the tunnel had a turn. We did not trace which of QUIC's random choices decided that. A browser's request has its headers, and is always long enough to be read at once.

**Mend.** The test's request has 62 bytes, and must now be answered within 20 ms in place of 10 s. The tunnel must still outlast those 10 s. The product is unchanged.

**Test.** All tests of tunnels then passed 2,000 times.
