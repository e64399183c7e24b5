//! An edge whose players have no sockets. It follows a cluster, and sends it their inputs.

use crate::seed::Host;
use crate::stage::NODE_BOOT;
use anyhow::{Result, ensure};
use bytes::Bytes;
use std::time::{Duration, Instant};
use worldkeep_cluster::Restore;
use worldkeep_node::{LogTail, TailItem};
use worldkeep_schema::{Codec, Outcome, Reader};
use worldkeep_state::{Applied, ImageLoader, Input, Receipt, World};

const SIGN_OF_LIFE_PERIOD: Duration = Duration::from_millis(500);
const WAIT_MAX: Duration = Duration::from_millis(5);
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Injector {
    pub world: World,
    /// The inputs that await their receipts.
    pub under_way: u64,
    pub not_committed: u64,
    tail: LogTail,
    /// The pieces since no input was under way.
    sent: Vec<Bytes>,
    image: Vec<Bytes>,
    applied: Applied,
    is_current: bool,
    next_sign_of_life: Instant,
}

impl Host for Injector {
    fn world(&self) -> &World {
        &self.world
    }

    fn run(&mut self, inputs: &[Bytes]) -> Result<()> {
        self.under_way += inputs.len() as u64;
        inputs.iter().for_each(|input| self.send(input.clone()));
        self.follow_until(|it| it.under_way == 0)
    }
}

impl Injector {
    pub fn join(tail: LogTail) -> Result<Self> {
        let mut injector = Injector {
            world: World::new(),
            under_way: 0,
            not_committed: 0,
            tail,
            sent: Vec::new(),
            image: Vec::new(),
            applied: Applied::default(),
            is_current: false,
            next_sign_of_life: Instant::now(),
        };
        injector.catch_up()?;
        Ok(injector)
    }

    /// The caller counts the piece's inputs as under way.
    pub fn send(&mut self, piece: Bytes) {
        self.sent.push(piece.clone());
        self.tail.send_inputs(piece);
    }

    /// As a node's sessions do after an election or a change of source.
    fn send_again(&mut self) {
        self.sent.retain(|piece| !is_answered(&self.world, piece));
        if !self.sent.is_empty() {
            let (inputs, term) = (self.under_way, self.world.history_mark().term);
            eprintln!("The route changed after term {term} began: {inputs} inputs go again.");
        }
        (self.sent.iter()).for_each(|piece| self.tail.send_inputs(piece.clone()));
    }

    /// Keeps its links and its players' sessions while another thread does `work`.
    pub fn follow_during<T: Send>(&mut self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        std::thread::scope(|scope| {
            let work = scope.spawn(work);
            while !work.is_finished() {
                self.follow()?;
            }
            work.join().expect("it does not panic")
        })
    }

    pub fn catch_up(&mut self) -> Result<()> {
        self.is_current = false;
        self.tail.catch_up();
        self.follow_until(|it| it.is_current)
    }

    pub fn follow_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let started = Instant::now();
        while !is_done(self) {
            ensure!(
                started.elapsed() < PATIENCE,
                "the cluster is stuck, with {} inputs under way and {} players online",
                self.under_way,
                self.world.online_count()
            );
            self.follow()?;
        }
        Ok(())
    }

    pub fn follow_until_time(&mut self, time: Instant) -> Result<()> {
        while let Some(left) = time.checked_duration_since(Instant::now()) {
            self.follow_within(left.min(WAIT_MAX))?;
        }
        Ok(())
    }

    pub fn follow(&mut self) -> Result<()> {
        self.follow_within(WAIT_MAX)
    }

    fn follow_within(&mut self, wait: Duration) -> Result<()> {
        if Instant::now() >= self.next_sign_of_life {
            self.next_sign_of_life = Instant::now() + SIGN_OF_LIFE_PERIOD;
            let node_boot = NODE_BOOT;
            (self.tail).send_inputs(Input::Alive { node_boot }.to_bytes().into());
        }
        if self.tail.take_route_change() {
            self.send_again();
        }
        match self.tail.next(wait)? {
            Some(TailItem::Image(Restore::Begin { .. })) => self.image.clear(),
            Some(TailItem::Image(Restore::Chunk(chunk))) => self.image.push(chunk),
            Some(TailItem::Image(_)) if self.image.is_empty() => {}
            Some(TailItem::Image(_)) => self.world = ImageLoader::load(&self.image)?,
            Some(TailItem::Batch(batch)) => self.apply(batch.records())?,
            Some(TailItem::CaughtUp) => self.is_current = true,
            None => {}
        }
        Ok(())
    }

    fn apply(&mut self, records: &[u8]) -> Result<()> {
        let mut records = Reader::new(records);
        while !records.is_empty() {
            self.world.apply_next(&mut records, &mut self.applied)?;
            match &self.applied.receipt {
                _ if self.under_way == 0 => {}
                Some(Receipt::Opened { attachment, .. }) if attachment.node_boot == NODE_BOOT => {
                    self.under_way -= 1;
                }
                Some(Receipt::Outcome { outcome, .. }) => {
                    self.under_way -= 1;
                    self.not_committed += u64::from(!matches!(outcome, Outcome::Committed { .. }));
                }
                _ => {}
            }
        }
        if self.under_way == 0 {
            self.sent.clear();
        }
        Ok(())
    }
}

fn is_answered(world: &World, piece: &[u8]) -> bool {
    let mut piece = Reader::new(piece);
    std::iter::from_fn(|| Input::decode(&mut piece).ok()).all(|input| match input {
        Input::Request {
            stream, sequence, ..
        } => (world.stream(stream)).is_some_and(|it| sequence < it.next_sequence()),
        Input::Open { attachment, .. } => world.stream_attached_as(attachment).is_some(),
        _ => true,
    })
}
