# A connection that met a full node was refused for as long as it stayed open

Scripts: `full-node-refuses-forever`, from a model that tested the clients, and `kept-connection-stays-over-limit`, from one that tested the specifications.

**How it showed.** After the crowd had left, 30 of 30 retries on a kept connection got 429.

**Cause.** A connection's place is decided when it is accepted, and the refusal left it open.

**Fix.** Each answer on such a connection closes it. Judging it again for each request was not built: the refused would keep the 256 spare places, which administrators need.

**Cost.** An administrator of a full node needs a connection for each request.

**Test.** `crowds_leave_a_voter_its_files_and_a_refused_connection_is_closed`.
