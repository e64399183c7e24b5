# A short read was refused before its slices had grown

**Found by** the simulator's seed 2034000104, at f2bc2890. It was traced on a build of that commit, with a line for each slice.

**How it showed.** A snapshot of four small queries left one out, as taking longer than the node keeps its history.

**Cause.** That node's history held about two commits, and three clients took turns, so each try had one slice before it was overtaken. [Slices grow](steady-commits-starve-a-short-read.md) to a sixteenth of the work that has been lost, and a read was refused
once its tries had had a thousand times the work of a brief one. The simulator had made brief work 12 rows, so the refusal came at 12,000. The slices had then just reached 713 rows, which was not quite enough.

Real nodes cannot meet this. Their slices stop growing after 1.6 million rows of lost work, and their refusal comes at 20 million. The two limits only did not scale together.

**Fix.** A read's earlier tries count toward its refusal only once its slices can grow no more.

**Test.** `a_short_read_is_not_refused_before_its_slices_have_stopped_growing` in `engine/views`.
