# A large publish starts over whenever an edge's sources change places

**Open.** Script: `publish-starts-over-at-each-hiccup`, from a model that tested the mend of `publish-jams-edge`.

**How it shows.** A module of 6 MB goes through an edge at 8 Mbit/s, which takes 7 to 8 s. If the standbys stand still for 150 ms every 4 s, it has not ended after 52 s and 52 MB, in 3 runs of 3. It ends when the pauses do.

**Cause, by reading.** A swap of the edge's two sources counts as a change of route. `route_changed` in `crates/cluster/src/inputs.rs` drops the parts that are on their way, and the session sends the request again from its first byte.

**Tried.** Nothing yet. The parts could keep their link while it stands, whichever source is the main one.
