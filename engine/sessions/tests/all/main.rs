//! A connection group, committed state and a writer, driven at the level of frames with a clock that the
//! tests move. Faults of the cluster around them are the simulator's job.

mod armoury;
mod bad_input;
mod behind;
mod crowds;
mod downloads;
mod endings;
mod events;
mod fallbacks;
mod floating;
mod game;
mod history;
mod known_issues;
mod late_frames;
mod logins;
mod long_reads;
mod marks;
mod moves;
mod narrow_links;
mod outboxes;
mod packing;
mod players;
mod requests;
mod rig;
mod stalls;
mod suspended;
mod table_scans;
mod time;
mod versions;
