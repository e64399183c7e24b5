//! Tests of the `worldkeep` program, on clusters of real processes.

mod backups;
mod bans;
mod changes;
mod commands;
mod consent;
mod console;
mod damage;
mod datagrams;
mod edits;
mod guild;
mod http;
mod limited_tokens;
mod load;
mod memory;
mod operations;
mod other_worlds;
mod outcomes;
mod output;
mod proxies;
mod reads;
mod rollbacks;
mod security;
mod sign_in;
mod sockets;
mod summaries;
mod world;
