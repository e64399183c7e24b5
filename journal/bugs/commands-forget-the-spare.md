# Two commands misled an operator who had a spare

**Seen.** A model that tested the spare gave it a seat with `replace-voter`, and was told to start it with an empty data directory. That would have taken a
copy from a world that had just got it back. `init --spare localhost` gave the spare the first voter's ports, and `init --spare d.example` put it where it could reach no voter.

**Cause.** The message was written for a new machine. `init` told hosts apart by their spelling, and its default voters are on `127.0.0.1`. `--edge localhost` had the same clash.

**Mend.** `replace-voter` asks the primary whether the new voter is the spare. `init` compares loopback addresses, and refuses a remote spare beside the default voters.
The tests are in `crates/cli/tests/all/spare.rs`.
