# The test of resident memory failed now and then

`engine/store/tests/resident.rs` compares what tables count with what the process holds. It allowed 25.6 MiB more, and one run of the whole suite on a busy machine held 29.8 MiB more.

## Cause

The test ran with transparent huge pages, so its result depended on the kernel as well as on the store. Twelve runs side by side gave these largest excesses.

| Huge pages | Excess in six runs |
| --- | --- |
| On | 17 to 19 MiB |
| Off | 15 MiB each time |

The likely reason for 29.8 MiB is that the kernel joined pages again that the allocator had given back. That was not traced, and the failure was not reproduced.

## Mend

The test turns huge pages off for its process, and allows 21.3 MiB.

## What is left

Nodes of 512 MiB or more use huge pages, and this test no longer measures what those add after deletes. Nobody has measured how far that can grow in a node that runs for days.
A second reader found the new test as strict for the store's own waste, and pointed out that nothing shows the test to have been at fault and not the system. So the excess stands in the known issues, and a case with huge pages is still to be written.
