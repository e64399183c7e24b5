//! The two workers of a voter's disk. Jobs that wait together are performed together, which is
//! what makes group commit need no timer.

use crate::{Mail, MailOut, Part};
use worldkeep_cluster::{Event, commit_of_log, level_of_log, world_of_checkpoint, world_of_log};
use worldkeep_log::{
    Background, Checks, Config, Disk, Error, ImageCheck, Job, Log, Output, Storage,
};
use worldkeep_schema::{Clock, Moment};
use worldkeep_state::ImageChecker;

/// Opens a voter's directory. Its files must be of one world, at a format level up to `level_max`. An
/// image counts as a checkpoint only if it matches its own checksum.
pub fn open_storage<D: Disk>(disk: D, config: Config, level_max: u32) -> Result<Storage<D>, Error> {
    let checks = Checks {
        world_of_log,
        world_of_checkpoint,
        commit_of_log,
        level_of_log,
        level_max,
        image: check_image,
    };
    Storage::open_checked(disk, config, checks)
}

fn check_image() -> ImageCheck {
    let mut checker = ImageChecker::default();
    Box::new(move |chunk| {
        let checked = match chunk {
            Some(chunk) => checker.push(chunk),
            None => checker.finish(),
        };
        checked.map_err(|error| error.to_string())
    })
}

/// Appends and syncs.
pub type LogPart<D> = DiskPart<Log<D>>;
/// Writes checkpoints and prepares segments.
pub type BackgroundPart<D> = DiskPart<Background<D>>;

pub struct DiskPart<Worker> {
    worker: Worker,
    jobs: Vec<Job>,
}

impl<Worker> DiskPart<Worker> {
    pub(crate) fn new(worker: Worker) -> Self {
        DiskPart {
            worker,
            jobs: Vec::new(),
        }
    }
}

macro_rules! disk_part {
    ($part:ident) => {
        impl<D: Disk> Part for $part<D> {
            type Message = Job;

            fn handle(&mut self, _: Clock, job: Job, _: &mut MailOut) {
                self.jobs.push(job);
            }

            fn poll(&mut self, _: Clock, mail_out: &mut MailOut) -> Option<Moment> {
                let mut output = Output::default();
                match self.worker.perform(self.jobs.drain(..), &mut output) {
                    Ok(()) => {
                        mail_out
                            .extend(output.done.into_iter().map(|done| Event::Disk(done).into()));
                        mail_out.extend(output.jobs.into_iter().map(Mail::Disk));
                    }
                    Err(error) => mail_out.push(Mail::Fatal(error.to_string())),
                }
                None
            }
        }
    };
}

disk_part!(LogPart);
disk_part!(BackgroundPart);

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_log::{MemoryDisk, Position};

    #[test]
    fn an_image_that_differs_from_its_checksum_never_becomes_a_checkpoint() {
        let save = |flipped_bits: u8| {
            let mut image = crate::empty_image();
            let mut checksum = image.pop().unwrap().to_vec();
            checksum[1] ^= flipped_bits;
            image.push(checksum.into());
            let begin = Job::BeginCheckpoint {
                position: Position { term: 1, index: 1 },
                metadata: Default::default(),
            };
            let chunks = image.into_iter().map(Job::WriteChunk);
            let jobs = [begin]
                .into_iter()
                .chain(chunks)
                .chain([Job::FinishCheckpoint]);
            let mut storage = open_storage(MemoryDisk::default(), Config::default(), 0).unwrap();
            storage.background.perform(jobs, &mut Output::default())
        };
        save(0).unwrap();
        assert!(matches!(save(4), Err(Error::WrongImage { .. })));
    }
}
