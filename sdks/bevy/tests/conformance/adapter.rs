//! An app without a window as an adapter of the conformance suite.
//!
//! The plugin's messages have no offsets, and no order across their kinds. So the runner is told what
//! the connection's listener hears, and each frame's messages must be the same.

#[rustfmt::skip]
#[path = "../../../conformance/runner/src/bin/rust-adapter/bindings.rs"]
mod bindings;
#[path = "../../../conformance/runner/src/bin/rust-adapter/commands.rs"]
mod commands;
#[path = "../../../conformance/runner/src/bin/rust-adapter/game.rs"]
mod game;
#[path = "../../../conformance/runner/src/bin/rust-adapter/report.rs"]
mod report;

use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bevy_app::App;
use bevy_ecs::prelude::{Message, Messages, World};
use bindings::{Account, Receipt};
use game::{Game, catch_slip, read_commands};
use worldkeep_bevy::client::{Change, Event, Finished};
use worldkeep_bevy::{CallFinished, Emitted, Notice, RowChanged, Worldkeep, WorldkeepPlugin};

const FRAME: Duration = Duration::from_millis(5);

/// What one frame has brought.
#[derive(Debug, Default, PartialEq)]
struct News {
    changes: Vec<Change<Account>>,
    events: Vec<Receipt>,
    calls: Vec<Finished>,
    notices: Vec<String>,
}

fn main() -> anyhow::Result<()> {
    let (game, config) = Game::connect()?;
    let keep = Worldkeep::new(config, Default::default())?;
    let lines = read_commands(keep.lock().waker());
    let has_bindings = game.options["bindings"].is_null();
    let shared = Arc::new(Mutex::new((game, News::default())));
    let listeners_share = shared.clone();
    keep.lock().on_event(move |client, event| {
        let (game, heard) = &mut *listeners_share.lock().unwrap();
        heard.note(event, has_bindings);
        catch_slip(|| game.handle(client, event));
    });
    let mut app = App::new();
    app.insert_resource(keep).add_plugins(match has_bindings {
        true => WorldkeepPlugin::default()
            .table::<Account>()
            .table::<Receipt>(),
        false => WorldkeepPlugin::default(),
    });
    loop {
        let first = match lines.recv_timeout(FRAME) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            line => line.ok(),
        };
        for line in first.into_iter().chain(lines.try_iter()) {
            let mut keep = app.world_mut().resource_mut::<Worldkeep>();
            shared.lock().unwrap().0.obey(&line, None, keep.client())?;
        }
        app.update();
        let heard = std::mem::take(&mut shared.lock().unwrap().1);
        assert_eq!(News::take_messages(app.world_mut()), heard);
    }
}

impl News {
    fn note(&mut self, event: &Event<'_>, has_bindings: bool) {
        let notice = match *event {
            Event::Update(ref update) if has_bindings => {
                self.changes.extend_from_slice(update.changes.of());
                return self.events.extend_from_slice(update.changes.events());
            }
            Event::Finished(call) => return self.calls.push(call.clone()),
            Event::Connected { .. } => Notice::Connected,
            Event::Disconnected { reason, .. } => Notice::Disconnected(reason.clone()),
            Event::Stopped(reason) => Notice::Stopped(reason.clone()),
            Event::QueryRefused { ticket, error } => Notice::QueryRefused(ticket, error.clone()),
            Event::Rows { ticket, rows } => Notice::Rows(ticket, rows.clone()),
            _ => return,
        };
        self.notices.push(format!("{notice:?}"));
    }

    fn take_messages(world: &mut World) -> Self {
        News {
            changes: take(world, |RowChanged(change)| change),
            events: take(world, |Emitted(event)| event),
            calls: take(world, |CallFinished(call)| call.take().clone()),
            notices: take(world, |notice: Notice| format!("{notice:?}")),
        }
    }
}

fn take<M: Message, T>(world: &mut World, read: impl Fn(M) -> T) -> Vec<T> {
    let messages = world.get_resource_mut::<Messages<M>>();
    messages.map_or_else(Vec::new, |mut it| it.drain().map(read).collect())
}
