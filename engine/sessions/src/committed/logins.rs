//! Ties this node's connections to streams, through the log.
//!
//! An `Open` or a `Detach` is sent until committed state shows its effect. If the node dies first,
//! its lease runs out and the primary ends its sessions, so none is ever left behind.

use super::late_hellos::PROMPT;
use super::unissued_streams::UnissuedStreams;
use crate::messages::Greeting;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use worldkeep_protocol::Features;
use worldkeep_schema::{Codec, Identity, Moment, Principal, StreamId};
use worldkeep_state::{Attachment, Input, Purpose, Seen, SessionStatus, World};
use worldkeep_views::{ConnectionId, FlatMap};

const LEASE_RENEWAL: Duration = Duration::from_secs(1);
/// An `Open` may be lost, so nothing else bounds these. One that is forgotten gets the grace period.
const GIVEN_UP_MAX: usize = 4096;

pub(super) struct Logins {
    node_boot: u64,
    last_serial: u64,
    logins: BTreeMap<ConnectionId, Login>,
    opening: BTreeMap<u64, Opening>,
    /// Connections that have gone before their `Open` committed, and whose sessions end at once.
    given_up: BTreeSet<u64>,
    by_stream: FlatMap<ConnectionId>,
    /// Keyed by stream and epoch. The value says whether the client said goodbye.
    detaching: BTreeMap<(StreamId, u64), bool>,
    unissued_streams: UnissuedStreams,
    inputs: Vec<u8>,
    resend_after: Duration,
    resend_at: Moment,
    /// Set when even the newest `Open` must be sent again.
    route_changed: bool,
}

pub(super) struct Login {
    pub principal: Principal,
    pub grant: Option<std::sync::Arc<crate::Grant>>,
    /// Encoded.
    claims: Box<[u8]>,
    pub stage: LoginStage,
    pub has_queries: bool,
    pub takes_kept_tables: bool,
    /// A while after it last failed to catch up.
    pub doubted_until: Moment,
}

#[derive(Clone, Copy)]
pub(super) enum LoginStage {
    Opening { serial: u64 },
    Attached { stream: StreamId, epoch: u64 },
}

struct Opening {
    connection: ConnectionId,
    greeting: Box<Greeting>,
    purpose: Purpose,
    since: Moment,
    /// Whether its Hello was held up, and starts a session. If its connection has gone too, the
    /// client gave up long ago, and a grace period would keep a player online who has left.
    may_be_given_up: bool,
}

impl Opening {
    fn input(&self, node_boot: u64, serial: u64, world: &World, idle: Duration) -> Input {
        let Greeting {
            hello, principal, ..
        } = &*self.greeting;
        let stream = hello.resume.as_ref().map(|resume| resume.stream);
        let mut seen = Seen::of(world, stream).after_idling(idle);
        seen.purpose = self.purpose;
        seen.sign_in_id = hello.sign_in_id;
        Input::Open {
            attachment: Attachment {
                node_boot,
                connection: serial,
            },
            identity: principal.identity,
            admin: principal.admin,
            presence: hello.presence,
            stream,
            seen,
            claims: self.greeting.claims.clone(),
        }
    }
}

impl Logins {
    pub fn new(node_boot: u64, resend_after: Duration) -> Self {
        Logins {
            node_boot,
            last_serial: 0,
            logins: BTreeMap::new(),
            opening: BTreeMap::new(),
            given_up: BTreeSet::new(),
            by_stream: FlatMap::default(),
            detaching: BTreeMap::new(),
            unissued_streams: UnissuedStreams::default(),
            inputs: Vec::new(),
            resend_after,
            resend_at: Moment(0),
            route_changed: false,
        }
    }

    pub fn len(&self) -> usize {
        self.logins.len()
    }

    pub fn is_empty(&self) -> bool {
        self.logins.is_empty()
    }

    pub fn connections(&self) -> Vec<ConnectionId> {
        self.logins.keys().copied().collect()
    }

    pub fn get(&mut self, connection: ConnectionId) -> Option<&mut Login> {
        self.logins.get_mut(&connection)
    }

    pub fn principal_of(&self, connection: ConnectionId) -> Option<Principal> {
        Some(self.logins.get(&connection)?.principal)
    }

    /// A hint that [`Logins::attached_to`] is about to be asked.
    #[inline]
    pub fn foresee(&self, stream: StreamId) {
        self.by_stream.prefetch(stream.0);
    }

    #[inline]
    pub fn attached_to(&self, stream: StreamId) -> Option<ConnectionId> {
        self.by_stream.get(stream.0)
    }

    pub fn lease(&self) -> (u64, Moment) {
        (self.node_boot, self.resend_at)
    }

    pub fn take_new_lease(&mut self) {
        assert!(self.logins.is_empty());
        self.node_boot = xxhash_rust::xxh3::xxh3_64(&self.node_boot.to_le_bytes());
    }

    pub fn open(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        greeting: Box<Greeting>,
        world: &World,
        idle: Duration,
    ) {
        self.last_serial += 1;
        let serial = self.last_serial;
        let stage = LoginStage::Opening { serial };
        let login = Login {
            principal: greeting.principal,
            grant: greeting.grant.clone(),
            claims: greeting.claims.to_bytes().into(),
            stage,
            has_queries: false,
            takes_kept_tables: greeting.hello.features.has(Features::KEPT_TABLES),
            doubted_until: Moment(0),
        };
        assert!(
            self.logins.insert(connection, login).is_none(),
            "a connection's id was reused early"
        );
        let opening = Opening {
            may_be_given_up: greeting.came_after >= PROMPT && !greeting.resumes_session(world),
            purpose: greeting.purpose(now, world, idle),
            connection,
            greeting,
            since: now,
        };
        opening
            .input(self.node_boot, serial, world, idle)
            .encode(&mut self.inputs);
        self.opening.insert(serial, opening);
    }

    /// Who is waiting for the answer to this `Open`.
    pub fn opener(&self, attachment: Attachment) -> Option<(ConnectionId, &Greeting)> {
        let opening = self.opening.get(&attachment.connection);
        opening
            .filter(|_| attachment.node_boot == self.node_boot)
            .map(|opening| (opening.connection, &*opening.greeting))
    }

    /// The writer took this `Open` for a late copy. If its connection still waits, it was none.
    pub fn open_again(&mut self, attachment: Attachment, world: &World) {
        if let Some(opening) = self.opening.get(&attachment.connection)
            && attachment.node_boot == self.node_boot
        {
            let Attachment {
                node_boot,
                connection: serial,
            } = attachment;
            let input = opening.input(node_boot, serial, world, Duration::ZERO);
            input.encode(&mut self.inputs);
        }
    }

    /// An `Open` has committed. Returns the connection that asked, if it is still here.
    pub fn opened(
        &mut self,
        attachment: Attachment,
        stream: StreamId,
        epoch: u64,
    ) -> Option<(ConnectionId, Box<Greeting>)> {
        if attachment.node_boot != self.node_boot {
            return None;
        }
        let Some(Opening {
            connection,
            greeting,
            ..
        }) = self.opening.remove(&attachment.connection)
        else {
            let clean = self.given_up.remove(&attachment.connection);
            self.detach(stream, epoch, clean);
            return None;
        };
        self.logins
            .get_mut(&connection)
            .expect("an opener is a login")
            .stage = LoginStage::Attached { stream, epoch };
        self.by_stream.insert(stream.0, connection);
        Some((connection, greeting))
    }

    pub fn remove(&mut self, connection: ConnectionId, clean: bool) -> Option<Login> {
        let login = self.logins.remove(&connection)?;
        match login.stage {
            LoginStage::Opening { serial } => {
                let opening = self.opening.remove(&serial);
                if clean || opening.is_some_and(|opening| opening.may_be_given_up) {
                    self.given_up.insert(serial);
                }
                if self.given_up.len() > GIVEN_UP_MAX {
                    self.given_up.pop_first();
                }
            }
            LoginStage::Attached { stream, epoch } => {
                self.by_stream.remove(stream.0);
                self.detach(stream, epoch, clean);
            }
        }
        Some(login)
    }

    fn detach(&mut self, stream: StreamId, epoch: u64, clean: bool) {
        self.detaching.insert((stream, epoch), clean);
        Input::Detach {
            stream,
            epoch,
            clean,
        }
        .encode(&mut self.inputs);
    }

    /// Returns the connection, if it is this node's and still has the stream.
    pub fn send_claims(&mut self, attachment: Attachment, world: &World) -> Option<ConnectionId> {
        let connection =
            self.attached_to(world.stream_attached_as(attachment)?.session().stream)?;
        let claims = Codec::from_bytes(&self.logins[&connection].claims).expect("it encoded them");
        Input::Claims(attachment, claims).encode(&mut self.inputs);
        Some(connection)
    }

    /// Whether a stream above all that this node knows is surely not the world's. If not, it finds out.
    pub fn is_unissued(&mut self, now: Moment, asker: Identity, stream: StreamId) -> bool {
        let is_proved = self
            .unissued_streams
            .is_proved((asker, stream), self.last_serial);
        if !is_proved
            && self
                .unissued_streams
                .begin_barrier(now, self.last_serial + 1)
        {
            self.last_serial += 1;
            let (node_boot, connection) = (self.node_boot, self.last_serial);
            Input::Barrier(Attachment {
                node_boot,
                connection,
            })
            .encode(&mut self.inputs);
        }
        is_proved
    }

    pub fn note_refusal(&mut self, attachment: Attachment) {
        if attachment.node_boot == self.node_boot {
            self.unissued_streams.note_refusal(attachment.connection);
        }
    }

    pub fn resend_all(&mut self) {
        self.route_changed = true;
    }

    /// Renews the lease and repeats what has had no effect. Returns when to do so again.
    pub fn poll(&mut self, now: Moment, world: Option<&World>) -> Option<Moment> {
        let world = world?;
        if self.logins.is_empty() && self.detaching.is_empty() {
            return None;
        }
        if now < self.resend_at && !self.route_changed {
            return Some(self.resend_at);
        }
        Input::Alive {
            node_boot: self.node_boot,
        }
        .encode(&mut self.inputs);
        for (&serial, opening) in &self.opening {
            if self.route_changed || now.since(opening.since) >= self.resend_after {
                opening
                    .input(self.node_boot, serial, world, Duration::ZERO)
                    .encode(&mut self.inputs);
            }
        }
        self.detaching.retain(|&(stream, epoch), &mut clean| {
            let attached = world.stream(stream).is_some_and(|s| {
                s.epoch() == epoch && s.session().status == SessionStatus::Attached
            });
            if attached {
                Input::Detach {
                    stream,
                    epoch,
                    clean,
                }
                .encode(&mut self.inputs);
            }
            attached
        });
        self.route_changed = false;
        self.resend_at = now + self.resend_after.min(LEASE_RENEWAL);
        Some(self.resend_at)
    }

    pub fn take_inputs(&mut self) -> Option<Bytes> {
        (!self.inputs.is_empty()).then(|| std::mem::take(&mut self.inputs).into())
    }
}
