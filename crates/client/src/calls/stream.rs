//! Which stream a client has, whose it is, and where it stands.

use super::NO_STREAM;
use crate::token::player_hash;
use crate::{LeftStream, Reason, Saved};
use std::collections::VecDeque;
use worldkeep_protocol::{Gap, Welcome};
use worldkeep_schema::{Identity, StreamId, WorldId};

/// One eviction may be by a late copy of this client's own Hello. Two mean another client.
const EVICTIONS_MAX: u8 = 2;
/// Whoever leaves starts a session, and a game may then end the one left behind. So the client that
/// signed in first waits this long for the other to leave.
const OLDER_EVICTIONS_MAX: u8 = 8;
/// A client without presence cannot take a stream from one that is online. So many attempts outlast
/// a holder whose socket has closed. After them its calls can only be looked up, from another stream.
const SHUT_OUTS_MAX: u8 = 16;
/// A stream whose player never returns would otherwise stay in saves for good.
const LEFT_STREAMS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Stream {
    id: Option<(WorldId, StreamId)>,
    /// Known once a node has welcomed this process on the stream.
    next_sequence: Option<u64>,
    /// That of the latest Welcome.
    epoch: u64,
    /// Every outcome up to here has been reported.
    settled: u64,
    /// The outcome that this connection brings next.
    expected: u64,
    /// Those among the outcomes that it has yet to bring.
    gaps: VecDeque<Gap>,
    /// Whose the token is, if a node has said so. Until then calls get no number, so the stream
    /// holds only those of its owner.
    identity: Option<Identity>,
    /// Whether the token has become another player's since the latest Hello.
    has_switched: bool,
    /// Hashes of the latest Hello's player, and of the stream's if that is known.
    player_sent: u32,
    owner: u32,
    left_streams: Vec<LeftStream>,
    /// How often another connection has taken the stream over.
    evictions: u8,
    /// The evictions since the last Welcome.
    shut_outs: u8,
    /// The `signed_in_at` of this client's first Welcome since it was made, had stopped or switched players.
    sign_in: Option<u64>,
    /// For the Hello.
    pub sign_in_id: u32,
    /// Whether another client has signed in on the stream since.
    is_older: bool,
}

impl Stream {
    pub(super) fn restore(saved: &Saved) -> Self {
        Stream {
            id: (saved.stream != NO_STREAM).then_some((saved.world, saved.stream)),
            settled: saved.settled,
            owner: saved.owner,
            left_streams: saved.left_streams.clone(),
            ..Stream::default()
        }
    }

    /// A save without requests. The next number of a stream that is being left may be that of a call
    /// which ended as unknown, so such a stream is saved only if it `has_requests`.
    pub(super) fn save(&self, settled: u64, has_requests: bool) -> Saved {
        let kept = self.id.filter(|_| has_requests || !self.is_leaving());
        let (world, stream) = kept.unwrap_or((WorldId([0; 16]), NO_STREAM));
        Saved {
            world,
            stream,
            settled: kept.map_or(0, |_| settled),
            history: None,
            requests: Vec::new(),
            owner: kept.map_or(0, |_| self.owner),
            left_streams: self.left_streams.clone(),
        }
    }

    pub fn id(&self) -> Option<(WorldId, StreamId)> {
        self.id
    }

    pub(super) fn id_or_zero(&self) -> StreamId {
        self.id.map_or(NO_STREAM, |(_, stream)| stream)
    }

    pub(super) fn epoch(&self) -> u64 {
        self.epoch
    }

    pub(super) fn identity(&self) -> Option<Identity> {
        self.identity
    }

    pub fn settled(&self) -> u64 {
        self.settled
    }

    pub fn expected(&self) -> u64 {
        self.expected
    }

    pub fn may_number(&self) -> bool {
        self.identity.is_some() && !self.is_leaving()
    }

    pub(super) fn take_number(&mut self) -> Option<u64> {
        let number = self.next_sequence.filter(|_| self.may_number())?;
        self.next_sequence.replace(number + 1)
    }

    /// `None` if the next Hello is a sign-in.
    pub fn signed_in_at(&self) -> Option<u64> {
        self.sign_in
    }

    /// Only the program can start the client again, and that is a sign-in.
    pub fn sign_out(&mut self) {
        self.sign_in = None;
        self.sign_in_id = self.sign_in_id.wrapping_add(1).max(1);
    }

    pub(super) fn switch_player(&mut self) {
        self.sign_out();
        (self.identity, self.has_switched) = (None, true);
    }

    /// Whether it needs a connection that is made with the present token. Nothing more is then asked
    /// as the last player.
    pub fn is_switching(&self) -> bool {
        self.has_switched
    }

    /// Returns whether the client has been shut out for so long that it must give the stream up.
    pub(super) fn evicted(&mut self) -> bool {
        self.evictions = self.evictions.saturating_add(1);
        self.shut_outs = (self.shut_outs + 1) % SHUT_OUTS_MAX;
        self.shut_outs == 0
    }

    /// Whether the stream is to be left to another client, so that new calls wait for a new one.
    pub(super) fn is_leaving(&self) -> bool {
        self.evictions
            >= if self.is_older {
                OLDER_EVICTIONS_MAX
            } else {
                EVICTIONS_MAX
            }
    }

    /// Whether to wait before taking the stream back, so that a newer client can finish its calls and leave.
    pub fn gives_way(&self) -> bool {
        self.is_older && self.evictions > EVICTIONS_MAX
    }

    /// The stream that a new connection asks for.
    pub(super) fn for_hello(&mut self, token: &str) -> Option<(WorldId, StreamId)> {
        (self.has_switched, self.player_sent) = (false, player_hash(token));
        let left = self.left_stream_of_hello().map(|at| self.left_streams[at]);
        self.id.or(left.map(|it| (it.world, it.stream)))
    }

    fn left_stream_of_hello(&self) -> Option<usize> {
        (self.left_streams.iter()).position(|it| it.owner == self.player_sent)
    }

    pub(super) fn check(&mut self, welcome: &Welcome) -> Result<(), Reason> {
        let id = (welcome.world, welcome.stream);
        let is_sound = |gap: &Gap| (gap.first..welcome.next_sequence).contains(&gap.last);
        if *self.id.get_or_insert(id) != id
            || welcome.next_sequence <= self.settled.max(welcome.acknowledged)
            || !welcome.gaps.iter().all(is_sound)
        {
            let problem = "the Welcome is for another stream, or has forgotten outcomes";
            return Err(Reason::Protocol(problem.into()));
        }
        Ok(())
    }

    /// No pending call has a number above `last_number`.
    pub(super) fn welcomed(&mut self, welcome: &Welcome, last_number: u64) {
        let is_this = |it: &LeftStream| Some((it.world, it.stream)) == self.id;
        if let Some(at) = self.left_streams.iter().position(is_this) {
            self.left_streams.remove(at);
            self.evictions = EVICTIONS_MAX;
        }
        self.shut_outs = 0;
        if !self.has_switched {
            self.sign_in.get_or_insert(welcome.signed_in_at);
        }
        self.is_older =
            !self.is_leaving() && self.sign_in.is_some_and(|it| it < welcome.signed_in_at);
        self.owner = (welcome.token.as_deref()).map_or(self.player_sent, player_hash);
        self.identity = (!self.has_switched).then_some(welcome.identity);
        self.settled = self.settled.max(welcome.acknowledged);
        (self.expected, self.gaps) = (welcome.acknowledged + 1, welcome.gaps.clone().into());
        self.next_sequence = Some(welcome.next_sequence.max(last_number + 1));
        self.epoch = welcome.mark;
    }

    /// Whether this request's outcome will not come.
    pub(super) fn has_forgotten(&self, sequence: u64) -> bool {
        sequence <= self.settled
            || (self.gaps.iter()).any(|it| (it.first..=it.last).contains(&sequence))
    }

    /// Passes an outcome, and any gap behind it. Returns the last number that it has passed.
    pub(super) fn advance(
        &mut self,
        sequence: u64,
        first_unsent: Option<u64>,
    ) -> Result<u64, Reason> {
        if sequence != self.expected || Some(sequence) >= first_unsent.or(self.next_sequence) {
            let problem = format!("outcome {sequence} is out of turn");
            return Err(Reason::Protocol(problem));
        }
        let gap = self.gaps.pop_front_if(|gap| gap.first == sequence + 1);
        let through = gap.map_or(sequence, |it| it.last);
        (self.expected, self.settled) = (through + 1, self.settled.max(through));
        Ok(through)
    }

    /// The Hello's stream cannot be had. Another player's is remembered if a call is on its way there.
    pub(super) fn refused(&mut self, has_call_on_its_way: bool) {
        let owner = self.owner;
        let is_anothers = owner != 0 && owner != self.player_sent;
        match (self.id, self.left_stream_of_hello()) {
            (Some((world, stream)), _) if has_call_on_its_way && is_anothers => {
                self.left_streams.push(LeftStream {
                    world,
                    stream,
                    owner,
                });
                if self.left_streams.len() > LEFT_STREAMS_MAX {
                    self.left_streams.remove(0);
                }
            }
            (None, Some(at)) => _ = self.left_streams.remove(at),
            _ => {}
        }
    }

    pub(super) fn lose(&mut self) {
        *self = Stream {
            identity: self.identity,
            sign_in: self.sign_in,
            sign_in_id: self.sign_in_id,
            has_switched: self.has_switched,
            left_streams: std::mem::take(&mut self.left_streams),
            ..Stream::default()
        };
    }
}
