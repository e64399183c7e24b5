//! A storage with both lanes on one thread, and a random workload with its model.

use bytes::Bytes;
use worldkeep_log::{
    Config, Disk, Done, Entry, Error, Job, Lane, MemoryDisk, Output, Position, Positions,
    Recovered, Storage,
};

pub const SMALL: Config = Config {
    segment_bytes_min: 256,
    segment_bytes_max: 1024,
    free_bytes_min: 2048,
};

pub fn entry(term: u64, index: u64) -> Entry {
    let data = format!("{term}/{index};").repeat((term * 7 + index) as usize % 12);
    Entry {
        position: Position { term, index },
        kind: (index % 3) as u8,
        data: data.into(),
    }
}

pub fn chunks(position: Position) -> Vec<Bytes> {
    (0..position.index % 4)
        .map(|chunk| format!("{position:?} part {chunk}").into())
        .collect()
}

pub fn checkpoint_jobs(position: Position) -> Vec<Job> {
    let begin = Job::BeginCheckpoint {
        position,
        metadata: "members".into(),
    };
    [begin]
        .into_iter()
        .chain(chunks(position).into_iter().map(Job::WriteChunk))
        .chain([Job::FinishCheckpoint])
        .collect()
}

/// Performs jobs, and the upkeep that they cause, until both lanes are idle.
pub fn run<D: Disk>(storage: &mut Storage<D>, mut jobs: Vec<Job>) -> Result<Vec<Done>, Error> {
    let mut output = Output::default();
    while !jobs.is_empty() {
        let (log, background): (Vec<_>, _) =
            jobs.into_iter().partition(|job| job.lane() == Lane::Log);
        storage.log.perform(log, &mut output)?;
        storage.background.perform(background, &mut output)?;
        jobs = std::mem::take(&mut output.jobs);
    }
    Ok(output.done)
}

pub fn disk_with_entries(count: u64) -> (MemoryDisk, Storage<MemoryDisk>) {
    let disk = MemoryDisk::default();
    let mut storage = Storage::open(disk.clone(), SMALL).unwrap();
    run(&mut storage, vec![Job::LostThrough(Position::default())]).unwrap();
    (1..=count).for_each(|index| drop(append(&mut storage, index)));
    (disk, storage)
}

pub fn size(disk: &MemoryDisk, name: &str) -> usize {
    let mut size = 0;
    disk.tamper(name, |content| size = content.len());
    size
}

/// Appends one entry in a group of its own.
pub fn append<D: Disk>(storage: &mut Storage<D>, index: u64) -> Vec<Done> {
    run(
        storage,
        vec![
            Job::Append(vec![entry(1, index)]),
            Job::Sync { token: index },
        ],
    )
    .unwrap()
}

pub fn read<D: Disk>(
    storage: &mut Storage<D>,
    first: u64,
    bytes_max: usize,
) -> Result<Vec<Entry>, Error> {
    match run(
        storage,
        vec![Job::Read {
            token: 0,
            first,
            last: u64::MAX,
            bytes_max,
        }],
    )?
    .into_iter()
    .rfind(|done| !matches!(done, Done::Deleted { .. }))
    {
        Some(Done::Read { entries, .. }) => Ok(entries),
        other => panic!("a read was answered with {other:?}"),
    }
}

/// Checks what [`Recovered`] promises on any disk, and that all of it reads back as written.
pub fn check_readable<D: Disk>(storage: &mut Storage<D>) -> Result<(), Error> {
    let recovered = storage.recovered.clone();
    let position = recovered
        .checkpoint
        .as_ref()
        .map_or(Position::default(), |saved| saved.position);
    assert!(position == recovered.base || recovered.entries.contains(position));
    let expected: Vec<_> = recovered
        .entries
        .iter()
        .map(|found| entry(found.term, found.index))
        .collect();
    assert_eq!(
        read(storage, recovered.base.index + 1, usize::MAX)?,
        expected
    );
    for piece in recovered.stranded.iter().map(|piece| &piece.entries) {
        let job = Job::ReadStranded {
            token: 0,
            first: piece.first().unwrap(),
            bytes_max: usize::MAX,
        };
        let Some(Done::Read { entries, .. }) = run(storage, vec![job])?.pop() else {
            panic!("a read was not answered");
        };
        assert!(entries.last().unwrap().position >= piece.last().unwrap());
        for found in entries {
            assert_eq!(found, entry(found.position.term, found.position.index));
        }
    }
    for (chunk, data) in (0..).zip(chunks(position)) {
        let done = run(
            storage,
            vec![Job::ReadChunk {
                token: 7,
                position,
                chunk,
            }],
        )?;
        assert_eq!(
            done,
            [Done::Chunk {
                token: 7,
                chunk,
                data: Some(data)
            }]
        );
    }
    Ok(())
}

/// A log that was never pruned: `terms[i]` is the term of index `i`.
#[derive(Clone, Debug, PartialEq)]
pub struct Model {
    terms: Vec<u64>,
    metadata: Option<Bytes>,
    pub checkpoint_index: u64,
}

impl Model {
    pub fn position(&self, index: u64) -> Position {
        Position {
            term: self.terms[index as usize],
            index,
        }
    }

    pub fn last(&self) -> Position {
        self.position(self.terms.len() as u64 - 1)
    }

    pub fn holds(&self, entries: &Positions) -> bool {
        let term = |entry: Position| self.terms.get(entry.index as usize);
        entries.iter().all(|entry| term(entry) == Some(&entry.term))
    }

    pub fn has_the_entries_of(&self, recovered: &Recovered) -> bool {
        recovered.last() == self.last() && self.holds(&recovered.entries)
    }

    pub fn matches(&self, recovered: &Recovered) -> bool {
        let checkpoint_index = recovered
            .checkpoint
            .as_ref()
            .map_or(0, |saved| saved.position.index);
        self.has_the_entries_of(recovered)
            && recovered.metadata == self.metadata
            && checkpoint_index == self.checkpoint_index
    }
}

/// Does at random what a replica does. After a failure, the disk must equal `synced` or `intended`.
#[derive(Clone)]
pub struct Workload {
    random: fastrand::Rng,
    term: u64,
    pub synced: Model,
    pub intended: Model,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        let empty = Model {
            terms: vec![0],
            metadata: None,
            checkpoint_index: 0,
        };
        Workload {
            random: fastrand::Rng::with_seed(seed),
            term: 1,
            synced: empty.clone(),
            intended: empty,
        }
    }

    pub fn step<D: Disk>(&mut self, storage: &mut Storage<D>) -> Result<(), Error> {
        let mut jobs = match self.random.u32(..20) {
            0..=1 => self.checkpoint(),
            2 => self.install(storage)?,
            3..=4 => vec![Job::Prune {
                through: self.random.u64(..self.intended.last().index + 5),
            }],
            5..=6 => self.new_term(),
            _ => self.append(),
        };
        jobs.push(Job::Sync { token: 1 });
        assert!(run(storage, jobs)?.contains(&Done::Synced { token: 1 }));
        self.synced = self.intended.clone();
        Ok(())
    }

    /// Adopts whichever of the two allowed states the disk came back with.
    pub fn resume(&mut self, recovered: &Recovered) {
        assert_eq!(recovered.damage, [""; 0]);
        let found = [&self.synced, &self.intended]
            .into_iter()
            .find(|model| model.matches(recovered));
        let found = found.unwrap_or_else(|| {
            panic!(
                "{recovered:?} is neither {:?} nor {:?}",
                self.synced, self.intended
            )
        });
        self.intended = found.clone();
        self.synced = self.intended.clone();
    }

    fn uncommitted_index(&mut self) -> u64 {
        self.random
            .u64(self.intended.checkpoint_index..=self.intended.last().index)
    }

    fn append(&mut self) -> Vec<Job> {
        let first = self.intended.last().index + 1;
        let entries: Vec<_> = (first..first + self.random.u64(1..4))
            .map(|index| entry(self.term, index))
            .collect();
        self.intended
            .terms
            .extend(entries.iter().map(|_| self.term));
        vec![Job::Append(entries)]
    }

    fn new_term(&mut self) -> Vec<Job> {
        self.term += 1;
        let metadata = Bytes::from(format!("term {}", self.term));
        self.intended.metadata = Some(metadata.clone());
        let kept = self.uncommitted_index();
        self.intended.terms.truncate(kept as usize + 1);
        let mut jobs = if self.random.bool() {
            self.append()
        } else {
            vec![Job::EndAt(self.intended.last())]
        };
        jobs.push(Job::Metadata(metadata));
        jobs
    }

    fn checkpoint(&mut self) -> Vec<Job> {
        self.intended.checkpoint_index = self.uncommitted_index();
        checkpoint_jobs(self.intended.position(self.intended.checkpoint_index))
    }

    /// Takes a peer's checkpoint, which this log does not lead up to.
    fn install<D: Disk>(&mut self, storage: &mut Storage<D>) -> Result<Vec<Job>, Error> {
        self.term += 1;
        let position = Position {
            term: self.term,
            index: self.uncommitted_index() + self.random.u64(1..9),
        };
        self.intended.terms = vec![self.term; position.index as usize + 1];
        self.intended.checkpoint_index = position.index;
        run(storage, checkpoint_jobs(position))?;
        self.synced = self.intended.clone();
        Ok(vec![
            Job::EndAt(position),
            Job::Prune {
                through: position.index,
            },
        ])
    }
}
