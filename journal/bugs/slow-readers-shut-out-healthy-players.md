# Under pressure the wrong clients were closed

Script: `slow-readers-shut-out-healthy-players`, found by a model that tested the cluster under stress.

**How it showed.** While 800 slow readers filled the session threads' memory, 2 or 3 of 10 healthy players got their snapshots of 2 MB in 40 s. They were closed over 200 times.

**Cause.** The thread closed the largest holder whose socket was full. On a real link that is whoever is loading a snapshot.

**Fix.** It closes first those who are furthest behind: by the age of their next live frame, or, within a snapshot, by how long the socket has taken nothing. Under half a second does not
count, and nor does a client who holds under half the average, whose end would free nothing. Among the rest the largest still goes first. All 10 players are now in after 1 s.

Going by the age of the oldest frame of any kind was considered and not built. In a wave of logins it would close the downloads that are nearest their end.

**Cost.** Nothing holds snapshots back for the bound. A wave of large snapshots that all differ, on a narrow network, still has its newest members closed until there is room.

**Test.** `those_furthest_behind_make_room_for_a_snapshot`.
