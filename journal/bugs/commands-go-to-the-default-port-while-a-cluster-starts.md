# Commands went to the default port while a local cluster started

**Found by** a model that read the operator's tools.

**How it showed.** While `worldkeep cluster --port 8000` started, a command beside it asked port 7400, or the ports of the run before.

**Cause.** The file `nodes` was written only once all nodes served, and without it commands use the default.

**Fix.** A cluster deletes that file as soon as it holds its directory. Until there is a new one, commands take the addresses from the nodes' own files, and fail if there are none yet.

**Test.** The end of `one_command_runs_a_world_that_lasts_and_leaves_no_process`.
