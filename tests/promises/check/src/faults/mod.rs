//! What is done to a cluster under load. A fault need not clean up: the cluster is recovered after
//! it, and every client must then commit again.

mod archive;
mod copies;
mod crashes;
mod disks;
mod edges;
mod growth;
mod long_links;
mod mayhem;
mod network;
mod one_voter;
mod operations;
mod pressure;
mod readers;
mod two_voters;

use crate::cluster::Cluster;
use crate::limits;
use crate::load::Load;
use crate::record::{Outage, Record, Watched, now};
use anyhow::Result;
use fastrand::Rng;
use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

pub type Fault = (&'static str, fn(&mut Stage) -> Result<()>);

/// Each chapter has a world of its own.
pub struct Chapter {
    pub name: &'static str,
    pub faults: &'static [Fault],
    pub voters: usize,
    pub small_disks: bool,
    pub long_links: bool,
    pub has_spare: bool,
    pub has_copies: bool,
    pub tests_extensions: bool,
    /// Runs once the record has passed.
    pub epilogue: fn(Cluster, &Record, Rng) -> Result<()>,
}

const fn chapter(name: &'static str, faults: &'static [Fault]) -> Chapter {
    Chapter {
        name,
        faults,
        voters: 3,
        small_disks: false,
        long_links: false,
        has_spare: false,
        has_copies: false,
        tests_extensions: false,
        epilogue: |_, _, _| Ok(()),
    }
}

pub const CHAPTERS: &[Chapter] = &[
    chapter("shares", limits::shares::PROBES),
    Chapter {
        has_spare: true,
        ..chapter("spare", two_voters::WITH_A_SPARE)
    },
    Chapter {
        has_copies: true,
        epilogue: copies::promote,
        ..chapter("copies", copies::FAULTS)
    },
    chapter("crashes", crashes::FAULTS),
    chapter("network", network::FAULTS),
    chapter("edges", edges::FAULTS),
    chapter("disks", disks::FAULTS),
    Chapter {
        epilogue: operations::restore,
        ..chapter("operations", operations::FAULTS)
    },
    chapter("two-voters", two_voters::FAULTS),
    Chapter {
        voters: 1,
        ..chapter("one-voter", one_voter::FAULTS)
    },
    chapter("mayhem", mayhem::FAULTS),
    Chapter {
        long_links: true,
        epilogue: operations::restore,
        ..chapter("long-links", long_links::FAULTS)
    },
    chapter("pressure", pressure::FAULTS),
    Chapter {
        tests_extensions: true,
        ..chapter("readers", readers::FAULTS)
    },
    Chapter {
        small_disks: true,
        ..chapter("space", disks::ON_SMALL_DISKS)
    },
    Chapter {
        voters: 1,
        ..chapter("growth", growth::FAULTS)
    },
    Chapter {
        epilogue: archive::search_and_restore,
        ..chapter("archive", archive::FAULTS)
    },
    chapter("limits", limits::PROBES),
    chapter("datagrams", limits::datagrams::PROBES),
];

pub struct Stage {
    pub cluster: Cluster,
    pub load: Load,
    pub rng: Rng,
    pub outages: Vec<Outage>,
    pub watched: Watched,
}

impl Stage {
    pub fn new(cluster: Cluster, load: Load, rng: Rng) -> Stage {
        Stage {
            cluster,
            load,
            rng,
            outages: Vec::new(),
            watched: Watched::default(),
        }
    }

    /// Lets the clients leave, and closes their record.
    pub fn finish(mut self) -> Result<(Cluster, Record, Rng)> {
        let record = Record {
            outages: self.outages,
            watched: self.watched,
            ..self.load.finish(&self.cluster.target)?
        };
        self.cluster.await_serving()?;
        Ok((self.cluster, record, self.rng))
    }

    fn wait(&mut self, milliseconds: Range<u64>) {
        sleep(Duration::from_millis(self.rng.u64(milliseconds)));
    }

    pub fn primary(&self) -> Result<usize> {
        Ok(self.cluster.roles()?[0])
    }

    fn standby(&mut self) -> Result<usize> {
        Ok(self.cluster.roles()?[self.rng.usize(1..3)])
    }

    fn any_voter(&mut self) -> usize {
        self.rng.usize(..3)
    }

    pub fn kill(&mut self, node: usize) -> Result<()> {
        self.cluster.nodes[node].kill()
    }

    /// Lets a state last in which no new call may get an outcome.
    fn outage(&mut self, cause: &'static str, milliseconds: Range<u64>) {
        let from = now();
        self.wait(milliseconds);
        self.outages.push(Outage {
            cause,
            from,
            to: now(),
        });
    }

    /// Kills the voters together, with writes under way, and loses those writes.
    fn cut_power(&mut self, voters: &[usize]) -> Result<usize> {
        voters
            .iter()
            .try_for_each(|&voter| self.cluster.nodes[voter].set_disk("hung"))?;
        self.wait(50..150);
        voters
            .iter()
            .for_each(|&voter| self.cluster.nodes[voter].signal(libc::SIGSTOP));
        let mut lost = 0;
        for &voter in voters {
            self.kill(voter)?;
            lost += self.cluster.nodes[voter].lose_unsynced(&mut self.rng)?;
        }
        Ok(lost)
    }

    fn cut_all_power(&mut self) -> Result<usize> {
        self.cut_power(&self.cluster.voters.clone())
    }

    fn set_all_disks(&self, mode: &str) -> Result<()> {
        (self.cluster.voters.iter()).try_for_each(|&voter| self.cluster.nodes[voter].set_disk(mode))
    }

    pub fn recover(&mut self) -> Result<()> {
        self.cluster.mend()?;
        self.cluster.await_serving()?;
        self.load.await_progress()
    }
}
