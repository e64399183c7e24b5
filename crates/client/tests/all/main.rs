//! The client against a scripted node, for what a real one does rarely or never. The conformance
//! suite in `sdks/conformance` plays against a real cluster.

mod cache;
mod calls;
mod connection;
mod crashes;
mod expiry;
mod fallbacks;
mod frames;
mod harness;
mod known_issues;
mod later_nodes;
mod later_versions;
mod listeners;
mod movement;
mod moves;
mod other_releases;
mod panics;
mod queries;
mod recovery;
mod saves;
mod sockets;
mod time;
mod uploads;
