# Lists of an empty table killed a voter

**Found by** a model that tested what players read.

**How it showed.** One player had 512 lists of a table of chunks on each of 16 connections. A voter of 2 GiB died.

**Cause.** Each block describes each list, and that repeats an array's type for each element. Only its rows were counted.

**Fix.** The types of a client's lists may take 16 MiB together, as its rows may.

**Cost.** A client that passes that is refused as `TooLarge`.

**Test.** `the_shapes_of_a_clients_lists_must_fit_in_a_snapshot` in `engine/views`.
