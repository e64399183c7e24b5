//! `worldkeep restore`, and `worldkeep open` for a world that it left held.

use std::collections::VecDeque;
use std::io::{self, BufReader, Read};
use std::path::PathBuf;
use std::sync::mpsc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use serde_json::json;
use worldkeep_admin::{ApiError, Fleet, FleetError, Founding};
use worldkeep_backup::{Image, Point, Restored, utc};
use worldkeep_schema::{Offset, Timestamp, write_bytes, write_varint};

use crate::archive::lacks;
use crate::files::{self, Origin};
use crate::outcome::{self, show_done};
use crate::target::{Target, ready_node};
use crate::terminal::progress;

/// That is 16 MiB, which a voter gathers before it stops reading to load them.
const CHUNKS_AHEAD: usize = 64;
const STILL_WRITTEN: &str = "the file has no end mark yet, since it is still being written";
const CUT_SHORT: &str = "the file has no end mark, so it may lack the latest commits: its \
                         recording did not finish, or this copy of it was cut short";

#[derive(Args)]
pub struct Restore {
    /// A backup or an archive: a file, a folder, a name in S3, a pipe, or - for standard input
    file: PathBuf,
    /// Restore the world as it was just after this commit [default: the backup's last]
    #[arg(long)]
    offset: Option<u64>,
    /// Restore the world as it was at this time, such as 2027-01-05T14:30:00Z
    #[arg(long, conflicts_with = "offset")]
    time: Option<jiff::Timestamp>,
    // Gives time to mend rows or logic before timers and players run; there is no gain to measure. Off by
    // default, since the world then serves no player until `worldkeep open`. Use it if the game's own logic
    // may be the fault. See journal/backup-ends.md.
    /// Start held, as a restore to a point before the backup's end always does
    #[arg(long, conflicts_with = "check")]
    hold: bool,
    /// Only read and verify the backup
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    target: Target,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let name = files::input_name(&self.file);
        let (input, origin) = files::open_backup(&self.file, self.point(), false)
            .with_context(|| format!("cannot read {name}"))?;
        let fleet = (!self.check).then(|| self.target.fleet()).transpose()?;
        let is_growing = origin.may_grow();
        progress(&format!("reading {name}"));
        let restored = worldkeep_backup::restore(BufReader::new(input), self.point());
        let restored = restored.map_err(|it| self.with_other_faults(it.into(), &origin));
        let restored = restored.context(name.clone())?;
        origin.finish_reading().context(name.clone())?;
        let summary = format!(
            "offset {}, {} rows, checksum {:016x}, as of {}",
            restored.offset,
            restored.rows,
            restored.checksum,
            utc(restored.time)
        );
        if restored.outgoing_requests > 0 {
            progress(&format!(
                "{} HTTP requests are pending in it; voters that allow their hosts will send them, with the keys that they had",
                restored.outgoing_requests
            ));
        }
        if restored.ended_early && is_growing {
            progress(&format!("warning: {STILL_WRITTEN}"));
        }
        let is_cut_short = restored.ended_early && !is_growing;
        let Some(fleet) = fleet else {
            return self.judge(&restored, &origin, is_cut_short, &summary);
        };
        // A transfer or a copy may have broken off, while the backup itself is whole.
        ensure!(
            !is_cut_short,
            "nothing was restored: {name} was cut short after offset {0}; \
             use a whole copy if there is one, or give up any later commits with --offset {0}",
            restored.offset
        );
        check_room(&fleet, restored.memory_bytes as u64)?;
        let founding = Founding {
            image_bytes: restored.image.lengths().iter().map(framed_length).sum(),
            image: Box::new(Framed::new(restored.image)?),
            held: self.hold || restored.is_before_end,
        };
        // Every node that loads the image checks its checksum before it serves.
        let status = match fleet.found(founding, &mut progress) {
            Err(
                error @ (FleetError::Api(ApiError::Refused { status: 409, .. })
                | FleetError::NoSuchNode(_)),
            ) => Err(error).context("a restore needs running voters with empty data directories"),
            founded => outcome::of_fleet(founded),
        }?;
        let world = status.world.unwrap_or_default();
        show_done(format_args!("restored as world {world} at {summary}"))?;
        if status.held {
            show_done(
                "The world is held: no timer fires and no player gets in until you run `worldkeep open`.",
            )?;
        }
        Ok(())
    }

    fn point(&self) -> Point {
        match (self.offset, self.time) {
            (Some(offset), _) => Point::Offset(Offset(offset)),
            (_, Some(time)) => Point::Time(Timestamp(time.as_microsecond())),
            _ => Point::End,
        }
    }

    /// A restore stops at the first file that it cannot read, and a check is to name them all.
    fn with_other_faults(&self, error: anyhow::Error, origin: &Origin) -> anyhow::Error {
        let (Origin::Archive(archive), true, Point::End) = (origin, self.check, self.point())
        else {
            return error;
        };
        progress("checking every file of the archive");
        let told = format!("{error:#}");
        let faults = archive.check_files().unwrap_or_default();
        let others = faults
            .iter()
            .map(ToString::to_string)
            .filter(|it| !told.contains(it));
        anyhow!(others.fold(told.clone(), |all, fault| format!("{all}; {fault}")))
    }

    /// One point may be sound in a backup that is not whole.
    fn judge(
        &self,
        restored: &Restored,
        origin: &Origin,
        is_cut_short: bool,
        summary: &str,
    ) -> Result<()> {
        let gaps = restored.gaps.iter().filter(|_| self.point() == Point::End);
        let mut faults: Vec<_> = gaps.map(ToString::to_string).collect();
        faults.extend(is_cut_short.then(|| CUT_SHORT.to_owned()));
        let mut first = restored.first;
        if let Origin::Archive(archive) = origin {
            first = archive.start().offset;
            if self.point() == Point::End {
                progress("checking every file of the archive");
                faults = archive
                    .manifest()
                    .gaps()
                    .map(|(gap, _)| lacks(gap))
                    .collect();
                faults.extend(archive.check_files()?.iter().map(ToString::to_string));
            }
        }
        let verdict = if faults.is_empty() {
            "is intact"
        } else {
            "can be restored"
        };
        show!("world {} {verdict} at {summary}", restored.source);
        show!("the backup starts at offset {first}");
        if !faults.is_empty() {
            bail!(
                "{} is not whole: {}",
                files::input_name(&self.file),
                faults.join("; ")
            );
        }
        Ok(())
    }
}

/// The voter that takes the image knows only its own memory.
fn check_room(fleet: &Fleet, world_bytes: u64) -> Result<()> {
    for status in fleet.statuses().into_iter().flatten() {
        if let Some((id, room)) = status.id.zip(status.restore_bytes_max)
            && world_bytes > room
        {
            bail!(
                "nothing was restored: the world takes {} MiB of a voter's memory, and voter {id} \
                 has room for {} MiB; give the voters more memory",
                world_bytes.div_ceil(1 << 20),
                room >> 20
            );
        }
    }
    Ok(())
}

/// An image's chunks, each behind its length.
struct Framed {
    chunks: mpsc::Receiver<Vec<u8>>,
    unread: VecDeque<u8>,
}

impl Framed {
    /// A thread makes the next chunks while earlier ones are sent.
    fn new(mut image: Image) -> io::Result<Self> {
        let (sender, chunks) = mpsc::sync_channel(CHUNKS_AHEAD);
        std::thread::Builder::new().spawn(move || {
            _ = image.try_for_each(|chunk| {
                let mut framed = Vec::new();
                write_bytes(&mut framed, &chunk);
                sender.send(framed)
            });
            // The upload's end must not wait until the world is freed.
            drop(sender);
        })?;
        let unread = VecDeque::new();
        Ok(Self { chunks, unread })
    }
}

impl Read for Framed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            self.unread = self.chunks.recv().unwrap_or_default().into();
        }
        self.unread.read(buffer)
    }
}

fn framed_length(&length: &usize) -> u64 {
    let mut prefix = Vec::new();
    write_varint(&mut prefix, length as u64);
    (prefix.len() + length) as u64
}

pub fn open(target: &Target) -> Result<()> {
    let answer = ready_node(target.fleet()?)?.change("/v1/admin/open", &json!({}), "held");
    outcome::of(answer, "repeat it, which is safe")?;
    show_done("the world is open")
}
