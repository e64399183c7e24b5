# Plain queries used up a limit on data

**Found by** a model that tested reads and memory.

**How it showed.** One player asked for the same 2 MB 52 times, and a voter under `ulimit -d` of 666 MiB stopped. It had 137 MiB resident.

**Cause.** Two earlier mends had mimalloc map blocks outside its arenas under a limit. It aligns each such block to 256 MiB, at an address that only
rises, and its page map gains 64 KiB for each 512 MiB of addresses. That is never freed. I first suspected abandoned pages, but three of mimalloc's
options changed nothing; `strace` showed the maps.

**Fix.** The system's allocator now gets the blocks that must stay out of the arenas: all under a limit below 1 GiB, and otherwise those over a
thousandth of the limit. Building mimalloc without its address hints was only reasoned about: each live block would still cost 32 KiB of map. The cost
is a comparison for each allocation, and glibc's slower frees on such small nodes. A block that grows past 32 MiB with no limit set is still mapped by
mimalloc, and leaves about 4 KiB resident.

**Test.** `repeated_queries_use_up_no_limit_on_data`, in `crates/cli`.
