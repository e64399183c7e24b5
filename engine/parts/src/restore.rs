//! Builds the world from an image. Committed state does so, and sends the writer a copy.

use crate::node_memory::no_room;
use crate::{Mail, MailOut, ToWriter};
use bytes::Bytes;
use std::collections::VecDeque;
use worldkeep_cluster::{DurableBatch, Effect, Event, Restore};
use worldkeep_schema::{FIRST_FORMAT_LEVEL, WorldId};
use worldkeep_state::{Capacity, ImageError, ImageLoader, RecordError, World};

/// The image that a new world is founded from.
pub fn empty_image() -> Vec<Bytes> {
    World::new().image().collect()
}

pub(crate) struct Restorer {
    has_writer: bool,
    loading: Option<(WorldId, ImageLoader)>,
    failed: bool,
    capacity: Option<Capacity>,
    format_level_max: u32,
    /// As the replica was last told it.
    format_level: u32,
}

impl Restorer {
    pub fn new(has_writer: bool, capacity: Option<Capacity>, format_level_max: u32) -> Self {
        Restorer {
            has_writer,
            loading: None,
            failed: false,
            capacity,
            format_level_max,
            format_level: FIRST_FORMAT_LEVEL,
        }
    }

    /// Returns the world at the last step.
    pub fn step(&mut self, step: Restore, mail_out: &mut MailOut) -> Option<(WorldId, World)> {
        self.try_step(step, mail_out).unwrap_or_else(|error| {
            if let ImageError::TooLarge(lack) = error {
                self.loading = None;
                mail_out.push(no_room(lack));
                return None;
            }
            self.failed = true;
            mail_out.push(fatal(&format!(
                "the world's image cannot be loaded: {error}"
            )));
            None
        })
    }

    fn try_step(
        &mut self,
        step: Restore,
        mail_out: &mut MailOut,
    ) -> Result<Option<(WorldId, World)>, ImageError> {
        match step {
            Restore::Begin { world } => {
                self.loading = Some((world, ImageLoader::with_capacity(self.capacity)))
            }
            // The rest of an image that was too large.
            _ if self.loading.is_none() => {}
            Restore::Chunk(chunk) => {
                let (_, loader) = self.loading.as_mut().expect("a chunk follows Begin");
                let is_awaited = self.has_writer && !loader.has_module();
                loader.push(&chunk)?;
                if is_awaited && let Some(outline) = loader.outline() {
                    mail_out.push(Mail::Writer(ToWriter::Outline(Box::new(outline))));
                }
            }
            Restore::End => {
                let (id, loader) = self.loading.take().expect("End follows Begin");
                let mut world = loader.finish()?;
                if let Err(refusal) = world.limit_format_level(self.format_level_max) {
                    self.failed = true;
                    mail_out.push(Mail::Fatal(refusal.to_string()));
                    return Ok(None);
                }
                if self.has_writer {
                    mail_out.push(Mail::Writer(ToWriter::LoadedWorld(Box::new(world.clone()))));
                }
                return Ok(Some((id, world)));
            }
        }
        Ok(None)
    }

    /// Comes ahead of any image of that level, so that the replica's disk names the level first.
    pub fn report_format_level(&mut self, world: Option<&World>, mail_out: &mut MailOut) {
        if let Some(level) = world
            .map(World::format_level)
            .filter(|it| *it > self.format_level)
        {
            self.format_level = level;
            mail_out.push(Event::FormatLevel(level).into());
        }
    }

    pub fn fail_to_replay(
        &mut self,
        batch: &DurableBatch,
        error: &RecordError,
        mail_out: &mut MailOut,
    ) {
        self.failed = true;
        mail_out.push(failure_to_replay(batch, error));
    }

    /// Once true, the copy is unusable, and its part does nothing while the process ends.
    pub fn has_failed(&self) -> bool {
        self.failed
    }
}

/// Puts each loaded world in the place of its [`Restore::End`], which it may come before or after.
#[derive(Default)]
pub(crate) struct WriterInbox {
    worlds: VecDeque<Box<World>>,
    waiting: VecDeque<ToWriter>,
}

impl WriterInbox {
    /// Returns the message if it need not wait. Otherwise see what is [next](Self::next).
    #[inline]
    pub fn admit(&mut self, message: ToWriter) -> Option<ToWriter> {
        match message {
            ToWriter::LoadedWorld(world) => self.worlds.push_back(world),
            ToWriter::Outline(_) | ToWriter::Compiled { .. } => return Some(message),
            ToWriter::Effect(Effect::Restore(Restore::End)) => self.waiting.push_back(message),
            _ if self.waiting.is_empty() => return Some(message),
            _ => self.waiting.push_back(message),
        }
        None
    }

    #[inline]
    pub fn next(&mut self) -> Option<ToWriter> {
        if let front @ ToWriter::Effect(Effect::Restore(Restore::End)) = self.waiting.front_mut()? {
            *front = ToWriter::LoadedWorld(self.worlds.pop_front()?);
        }
        self.waiting.pop_front()
    }
}

pub(crate) fn failure_to_replay(batch: &DurableBatch, error: &RecordError) -> Mail {
    let index = batch.position().index;
    match error {
        RecordError::TooLarge(lack) => no_room(*lack),
        RecordError::NewerFormat(refusal) => Mail::Fatal(refusal.to_string()),
        _ => fatal(&format!("log entry {index} cannot be applied: {error}")),
    }
}

fn fatal(problem: &str) -> Mail {
    Mail::Fatal(format!(
        "{problem}. If the other voters are healthy, start this node with an empty data \
         directory and it will copy their state; otherwise restore from a backup"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_writer_gets_a_world_at_the_same_place_whenever_it_arrives() {
        for arrival in 0..=3 {
            let begin = Restore::Begin {
                world: WorldId::default(),
            };
            let effects = [
                Effect::Restore(begin),
                Effect::Restore(Restore::End),
                Effect::Follow,
            ];
            let mut mail = Vec::from(effects.map(ToWriter::Effect));
            mail.insert(arrival, ToWriter::LoadedWorld(Box::default()));
            let (mut inbox, mut taken) = (WriterInbox::default(), Vec::new());
            for message in mail {
                taken.extend(inbox.admit(message));
                taken.extend(std::iter::from_fn(|| inbox.next()));
            }
            let is_in_order = matches!(
                taken[..],
                [
                    ToWriter::Effect(Effect::Restore(Restore::Begin { .. })),
                    ToWriter::LoadedWorld(_),
                    ToWriter::Effect(Effect::Follow)
                ]
            );
            assert!(is_in_order, "after {arrival}");
        }
    }
}
