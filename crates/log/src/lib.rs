//! A voter's disk: the write-ahead log and the checkpoints.
#![allow(dead_code)]

mod job;

pub use job::{Checkpoint, Done, Entry, EntrySummary, Job, Lane, Output, Position, Recovered, Upkeep};
