# The loader's helpers took a node's last threads

Found by a model that tested loading under limits. Under `ulimit -u 24`, a voter with 5 million rows ended with "Resource temporarily unavailable".
Without helpers it ran. They do without a thread that they cannot get, but loading begins while the node is still starting threads that it needs.

**Mend.** A node has one helper for each 64 threads of that limit, as it has one for each 4 GiB of a limit on memory. A cgroup's limit on tasks counts too. Only its reading is tested, by `a_limit_on_tasks_is_found_in_a_cgroup_or_its_parents`.
The limit does not bind root, so this was checked on real nodes under another user, and has no test.
