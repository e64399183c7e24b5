//! Worldkeep's client as a Bevy resource. `docs/reference/bevy.md` is the manual.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bevy_app::{App, Last, Plugin, PreUpdate};
use bevy_ecs::prelude::{Message, Mut, Resource, World};
pub use worldkeep_client as client;
use worldkeep_client::schema::Row;
use worldkeep_client::{
    Change, Changes, Client, Config, Connection, Error, Event, QueryError, QueryRows,
    QueuedOutcome, Reason, SocketOptions, Ticket,
};

/// Insert it to connect, and remove it to log out. The cache moves only in `PreUpdate` and `Last`.
#[derive(Resource)]
pub struct Worldkeep(Mutex<Connection>);

impl Worldkeep {
    /// It does not wait for a node. Subscribe and call at once.
    pub fn new(config: Config, options: SocketOptions) -> Result<Self, Error> {
        Connection::start(Client::new(config), options, Duration::from_secs(10)).map(Self::from)
    }

    /// For a system that has a `ResMut`.
    pub fn client(&mut self) -> &mut Client {
        self.connection().client_mut()
    }

    /// For a system that has a `Res`. Such systems take turns.
    pub fn lock(&self) -> MutexGuard<'_, Connection> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn connection(&mut self) -> &mut Connection {
        self.0.get_mut().unwrap_or_else(PoisonError::into_inner)
    }
}

impl From<Connection> for Worldkeep {
    fn from(mut connection: Connection) -> Self {
        // A system may save before the first frame's poll.
        connection.expect_polls();
        Self(Mutex::new(connection))
    }
}

/// For each row type that was given to [`WorldkeepPlugin::table`], in the order of the commits.
#[derive(Message)]
pub struct RowChanged<R: Send + Sync + 'static>(pub Change<R>);

/// The same for a table of events.
#[derive(Message)]
pub struct Emitted<R: Send + Sync + 'static>(pub R);

/// Comes once for each call, in their order. The call stays in saves until a system [takes](QueuedOutcome::take) it.
#[derive(Message)]
pub struct CallFinished(pub QueuedOutcome);

/// As the [`Event`]s of the same names. [`Connection::on_event`] gives all the others.
#[derive(Debug, Message)]
pub enum Notice {
    Connected,
    Disconnected(Reason),
    Stopped(Reason),
    QueryRefused(Option<Ticket>, QueryError),
    Rows(Ticket, Result<QueryRows, QueryError>),
}

/// Polls the [`Worldkeep`] resource before `Update`, and sends its calls at the end of the frame.
#[derive(Clone)]
pub struct WorldkeepPlugin {
    /// How long a frame may apply transactions. The rest wait for the next.
    pub budget: Duration,
    tables: Vec<Table>,
}

#[derive(Clone)]
struct Table {
    register: fn(&mut App),
    report: fn(&Changes, &mut World),
}

impl Default for WorldkeepPlugin {
    fn default() -> Self {
        Self {
            budget: Duration::from_millis(2),
            tables: Vec::new(),
        }
    }
}

impl WorldkeepPlugin {
    /// Writes messages for a row type that the client's [`Config::table`] has too.
    #[must_use]
    pub fn table<R: Row + Send + Sync>(mut self) -> Self {
        self.tables.push(Table {
            register: |app| {
                _ = app
                    .add_message::<RowChanged<R>>()
                    .add_message::<Emitted<R>>()
            },
            report: |changes, world| {
                for change in changes.of::<R>() {
                    world.write_message(RowChanged(change.clone()));
                }
                for event in changes.events::<R>() {
                    world.write_message(Emitted(event.clone()));
                }
            },
        });
        self
    }

    /// Without a budget it only sends.
    fn drive(&self, world: &mut World, budget: Option<Duration>) {
        world.try_resource_scope(|world, mut keep: Mut<Worldkeep>| {
            let report = |client: &mut Client, event: Event<'_>| self.report(client, event, world);
            // Either fails once the client has stopped, which a notice has said.
            _ = match budget {
                Some(budget) => keep.connection().poll_within(budget, report).map(drop),
                None => keep.connection().flush(report),
            };
        });
    }

    fn report(&self, client: &mut Client, event: Event<'_>, world: &mut World) {
        let notice = match event {
            Event::Update(update) => {
                return (self.tables.iter())
                    .for_each(|table| (table.report)(update.changes, world));
            }
            Event::Finished(call) => {
                world.write_message(CallFinished(client.queue_outcome(call)));
                return;
            }
            Event::Connected { .. } => Notice::Connected,
            Event::Disconnected { reason, .. } => Notice::Disconnected(reason.clone()),
            Event::Stopped(reason) => Notice::Stopped(reason.clone()),
            Event::QueryRefused { ticket, error } => Notice::QueryRefused(ticket, error.clone()),
            Event::Rows { ticket, rows } => Notice::Rows(ticket, rows.clone()),
            _ => return,
        };
        world.write_message(notice);
    }
}

impl Plugin for WorldkeepPlugin {
    fn build(&self, app: &mut App) {
        self.tables.iter().for_each(|table| (table.register)(app));
        let (polling, sending) = (self.clone(), self.clone());
        app.add_message::<CallFinished>()
            .add_message::<Notice>()
            .add_systems(PreUpdate, move |world: &mut World| {
                polling.drive(world, Some(polling.budget))
            })
            .add_systems(Last, move |world: &mut World| sending.drive(world, None));
    }
}
