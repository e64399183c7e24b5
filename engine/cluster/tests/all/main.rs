//! Replicas on simulated networks and disks. Every run checks the rules in `harness::referee`.

mod absence;
mod backups;
mod catching_up;
mod checksums;
mod clocks;
mod damage;
mod disks;
mod edges;
mod faults;
mod harness;
mod joining;
mod links;
mod losses;
mod measurements;
mod one_voter;
mod operations;
mod placement;
mod restarts;
mod rollbacks;
mod seats;
mod stalls;
mod terms;
mod twins;
mod voters;
