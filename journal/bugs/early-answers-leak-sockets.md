# Early answers leaked sockets

**Found by** a model that tested the clients and connectors.

**How it showed.** A service answered 202 without reading the body. The primary used all of its 4,096 files.

**Cause.** Sockets were bounded by attempts, but a connection goes on sending after its attempt has ended.

**Fix.** Each open connection holds one of its host's 192 sockets. An attempt that gets none times out and is repeated. Closing such a connection was
rejected, since the service has said that it will take the body.

**Test.** `a_service_that_answers_before_it_reads_costs_few_sockets` in `server/node`.
