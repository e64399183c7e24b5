//! Gives a cluster inputs, and waits for them to commit.

use std::time::Duration;

use worldkeep_cluster::Event;
use worldkeep_schema::Codec;

use super::app::{Input, REPEAT};
use super::{Cluster, Name, ms};

impl Cluster {
    /// Submits an input whose record has this much padding.
    pub fn submit(&mut self, name: Name, bytes: u32) -> u64 {
        self.serial += 1;
        let (input, now) = (
            Input {
                id: self.serial,
                bytes,
            },
            self.now,
        );
        self.process(name)
            .unconfirmed
            .insert(input.id, (input, now, now));
        self.inject(name, Event::Inputs(input.to_bytes().into()));
        input.id
    }

    /// Sends so many bytes of inputs that add nothing to the log.
    pub fn submit_repeats(&mut self, name: Name, bytes: usize) {
        let (id, padding) = (REPEAT, 0);
        let one = Input { id, bytes: padding }.to_bytes();
        self.inject(name, Event::Inputs(one.repeat(bytes / one.len()).into()));
    }

    /// Sends so many bytes at once, which leave one record. They are sent again only on a new route.
    pub fn submit_large(&mut self, name: Name, bytes: usize) {
        self.serial += 1;
        let [filler, last] = [REPEAT, self.serial].map(|id| Input { id, bytes: 0 }.to_bytes());
        let inputs = bytes::Bytes::from([filler.repeat(bytes / filler.len()), last].concat());
        self.process(name).large = Some((self.serial, inputs.clone()));
        self.inject(name, Event::Inputs(inputs));
    }

    /// Runs for a while, with an input on some serving node every two milliseconds.
    pub fn run_loaded(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 2 {
            let up = self.up();
            if let Some(name) = self.rng.choice(up).filter(|name| self.is_serving(*name))
                && self.process(name).unconfirmed.len() < 32
            {
                let bytes = if self.rng.u8(..) == 0 {
                    self.rng.u32(..20_000)
                } else {
                    self.rng.u32(..100)
                };
                self.submit(name, bytes);
            }
            self.run(ms(2));
        }
    }

    /// How long it takes until an input submitted at `name` has come back to it.
    #[track_caller]
    pub fn round_trip(&mut self, name: Name) -> Duration {
        let input = self.submit(name, 10);
        self.run_until(ms(20_000), "a commit", |cluster| {
            !cluster.process(name).unconfirmed.contains_key(&input)
        })
    }

    /// Waits until every node that is up serves, can commit, and holds every record.
    #[track_caller]
    pub fn settle(&mut self) {
        self.run_until(ms(20_000), "all nodes serve", |cluster| {
            cluster.up().iter().all(|name| cluster.is_serving(*name))
        });
        let inputs: Vec<_> = self
            .up()
            .into_iter()
            .map(|name| (name, self.submit(name, 10)))
            .collect();
        self.run_until(ms(20_000), "all nodes commit and agree", |cluster| {
            let records = cluster.referee.records();
            inputs.iter().all(|(name, input)| {
                let process = cluster.process(*name);
                !process.unconfirmed.contains_key(input)
                    && process
                        .app
                        .committed
                        .is_some_and(|state| state.records == records)
            })
        });
    }
}
