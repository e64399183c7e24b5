# Derived data's room was misjudged

**Found by** a model that tested the mends of the voters and the writer, with the scripts rebuilt-map-loses-its-room,
one-builds-scratch-memory-fills-the-world and shrunken-map-keeps-the-world-full.

**How it showed.** After a rebuild, a hand-over and some growth, nobody could log in. One build with much scratch memory left a half-empty world refusing
a tiny insert. A rebuild that was empty kept the old room.

**Cause.** [An earlier mend](world-grows-into-derived-datas-memory.md) measured a build by what it wrote. In a used instance that says little: dropping the old data
writes too, and a vector that grows in freed memory takes half of what it takes in a new instance. And a build was admitted up to 33/32 of the limit, where the world is full.

**Fix.** Once the world is large, each large build is [measured](measuring-rebuilds-other-derived-data.md) in a new instance, where its growth is exactly what the next primary needs. The room is the sum of those sizes.
It grows only while the world is not full by it, and a build that needs more is refused.

| Option | Result |
| --- | --- |
| Record the instance's size | Only reasoned about. It holds calls' scratch memory, and is too low if the next primary builds the kinds in another order. |
| Measure in a second instance | Only reasoned about. It spares the statics, but doubles each build's time and needs room for both. |
| A new instance for every rebuild | Only reasoned about. A small kind that often changes would have a large one built each time. |

Reading and the new random test found three more ways, which are mended too. A call that changed a source and then used the data erased its room. A refused build left
its memory in the instance, and the world full. A call's scratch memory in an instance of under 64 MiB kept out data that had its room.

**Cost.** In a module that declares `writes_mib`, on voters under 8 GiB, each such measure resets the statics, and all kinds are built again when they are next needed. All calls wait for it.

**Still open.** The host cannot see capacity that a build takes of freed memory and never writes. Only a new instance may lower a size, so this affects only data
that is new or has grown. Asking the allocator for its free blocks before every build was only reasoned about: it takes hundreds of probes, and misses a block that is taken whole.
Data that grows by a rebuild in a world that is already large can also turn out to need more than is left.

**Tests.** `engine/logic/tests/all/derived_room.rs` plays random histories on the real writer and WebAssembly. Its expected failure shows the unwritten capacity.
