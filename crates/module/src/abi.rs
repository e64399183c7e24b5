//! What a module and its host say to each other. Games do not use this directly.
//!
//! The host sends an [`Entry`] and its input, and gets a reply. Meanwhile the module makes
//! requests, each an [`Op`]. Both are plain bytes, so the WebAssembly and native hosts share all
//! but the copying. Tables, indexes, calls and conversions are named by their position in the
//! [`Description`].

mod usual_start;

pub(crate) use usual_start::UsualStart;
use worldkeep_schema::limits::{DECLARED_DEADLINE_MS_MAX, DECLARED_WRITES_MIB_MAX};
use worldkeep_schema::{Access, Codec, Field, Identity, Repeat, Schema, Timestamp, Typed, short};

/// The host, as a module sees it.
pub trait Host {
    /// Replaces `output` with the answer and returns a count, as each [`Op`] describes. If the
    /// request is one that fails the call, this does not return.
    fn request(&mut self, op: Op, subject: Subject, input: &[u8], output: &mut Vec<u8>) -> u32;
}

/// The first byte of a reply is one of these. The value or the error follows.
pub const REPLY_OK: u8 = 0;
pub const REPLY_ERROR: u8 = 1;
/// Takes the place of [`REPLY_OK`] if the reply ends with a tag and then the tag's length, in one
/// byte. That spares a request.
pub const REPLY_TAGGED: u8 = 2;

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum Entry {
    /// No input. Replies with a [`Description`].
    Describe,
    /// Takes a [`Header`] and the arguments.
    Call(u32),
    /// Takes a [`Header`], and a [`Login`] if a session is signing in. The error is a string.
    Hook(Hook),
    /// Takes an old row, and replies with the new one.
    Convert(u32),
    /// Takes a key, if the kind has them. Brings one value of derived data up to date.
    Derive(u32),
}

impl Entry {
    /// Appends it with a header and what follows that.
    #[inline(always)]
    pub fn write_input(self, header: &Header, rest: &[u8], out: &mut Vec<u8>) {
        match UsualStart::of(self, header) {
            Some(UsualStart(start)) => out.extend_from_slice(&start),
            None => (self, *header).encode(out),
        }
        short::append(out, rest);
    }
}

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum Hook {
    Init,
    Migrate,
    Connect,
    Disconnect,
    StartSession,
}

#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct Login {
    /// Whether [`Hook::StartSession`] is to run the connect hook first. The two stand or fall together.
    pub also_connects: bool,
    pub claims: Vec<(String, String)>,
}

/// Names one client's session, which outlasts a lost connection. Never reused for another client.
#[derive(Clone, Copy, Debug, Codec, Typed, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct SessionId(pub u64);

/// The circumstances of a call.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub struct Header {
    pub caller: Identity,
    pub admin: bool,
    pub now: Timestamp,
    pub seed: [u8; 8],
    pub timer: Option<Firing>,
}

/// Names a timer. Never reused.
#[derive(Clone, Copy, Debug, Codec, Typed, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct TimerId(pub u64);

/// The timer that a call is running for.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub struct Firing {
    pub id: TimerId,
    /// When this tick was meant to run.
    pub due: Timestamp,
}

#[derive(Clone, Copy, Debug, Codec, Eq, Ord, PartialEq, PartialOrd)]
pub enum Level {
    Debug,
    Info,
    Warn,
    Error,
}

/// Why a row was not written.
#[derive(Clone, Debug, Codec, Eq, PartialEq, thiserror::Error)]
pub enum Conflict {
    #[error("a row with this key exists already")]
    KeyTaken,
    #[error("there is no row with this key")]
    Missing,
    #[error("another row has the same value in the unique index `{0}`")]
    NotUnique(String),
}

impl From<Conflict> for String {
    fn from(conflict: Conflict) -> String {
        conflict.to_string()
    }
}

macro_rules! ops {
    ($($(#[$doc:meta])* $name:ident,)+) => {
        /// A request from a module: its input, then its output and count.
        #[derive(Clone, Copy, Debug, Eq, PartialEq)]
        pub enum Op { $($(#[$doc])* $name,)+ }

        impl Op {
            /// The reverse of `op as u32`.
            #[inline]
            pub fn from_code(code: u32) -> Option<Op> {
                [$(Op::$name),+].get(code as usize).copied()
            }
        }
    };
}

ops! {
    /// A key. The row and 1, or 0.
    Get,
    /// A row. 1, or a [`Conflict`] and 0.
    Insert,
    /// As `Insert`.
    Update,
    /// As `Insert`.
    Upsert,
    /// A key. 1 if there was a row.
    Delete,
    /// Nothing. The number of rows, as a `u64`.
    Count,
    /// Nothing. The counter's next value, as a `u64`.
    NextId,
    /// A `u64` that the counter must stay above.
    SkipIds,
    /// Nothing. Rows back to back, and their number.
    All,
    /// The values of an index's columns. Rows, as for `All`.
    Filter,
    /// A [`Range`]. Rows, as for `All`.
    Scan,
    /// An event.
    Emit,
    /// A [`Schedule`], then the arguments. A [`TimerId`].
    Schedule,
    /// A [`TimerId`]. 1 if it was pending.
    Cancel,
    /// The tag.
    SetTag,
    /// An identity. 1 if it has a session.
    IsOnline,
    /// A [`Level`], then text.
    Log,
    /// Text. Fails the call.
    Panic,
    /// A pass's [`TimerId`]. Its place, as in [`StepEnd`].
    StartStep,
    /// A [`StepEnd`], about the job's index. 1 unless the pass has been cancelled.
    EndStep,
    /// An identity, then a reason as text.
    EndSessions,
    /// As `Filter`, but in a unique index, values with a `None` find nothing.
    Find,
    /// A place in a job's index, as in [`StepEnd`]. The next row's place, that row and 1; or 0.
    NextRow,
    /// Nothing. Eight bytes that differ whenever the table's rows do.
    Checksum,
    /// The name of some derived data, whose position stands for the table, and then any key after a zero.
    /// If this returns, the module is to build it, and gets the cap on its memory as a `u64`. Otherwise the
    /// call starts again after an [`Entry::Derive`].
    Build,
    /// Nothing. An optional [`SessionId`].
    Session,
    /// An identity. A list of [`SessionId`]s.
    OtherSessions,
    /// A [`SessionId`], then a reason as text.
    EndSession,
    /// A [`Range`], then how many of its rows to pass over before its limit counts. Rows, as for `All`.
    ScanFrom,
    /// A [`Range`]. Its number of rows, whatever its limit, as a `u64`.
    CountRange,
    /// A [`Range`], then a key. How many of its rows come before that one, as an optional `u64`.
    Rank,
    /// A call's position, a [`Request`](crate::http::Request), then the call's arguments. A [`TimerId`]
    /// and 1, or text and 0.
    Fetch,
    /// Nothing. A [`Response`](crate::http::Response) and 1, or text and 0.
    Response,
    /// A name. The text of that claim of the calling session and 1, or 0.
    Claim,
    /// The code of a read, then its input. Two `u64`s and 1: a digest of its answer, and the work that it
    /// took, in bytes. Or 0, if that read would fail.
    Digest,
    /// An [`Area`], then the values of a grid's columns that are not axes. Rows, as for `All`.
    Within,
}

/// The table and index that a request is about, where it has one.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub struct Subject {
    pub table: u32,
    pub index: u32,
}

/// The points that are no further than `radius` from a box. A grid with two axes passes over the third.
#[derive(Clone, Copy, Debug, Codec, PartialEq)]
pub struct Area {
    pub low: [f64; 3],
    pub high: [f64; 3],
    pub radius: f64,
}

/// Part of an ordered index.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct Range {
    pub lower: Edge,
    pub upper: Edge,
    pub descending: bool,
    pub limit: u32,
}

/// One end of a [`Range`]: the values of some leading columns, perhaps none.
#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct Edge {
    pub values: Vec<u8>,
    /// Whether rows that start with these values are left out.
    pub exclusive: bool,
}

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub struct Schedule {
    pub call: u32,
    pub first: Timestamp,
    pub repeat: Option<Repeat>,
}

/// How far one step of a job has come.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct StepEnd {
    pub pass: TimerId,
    pub rows: u32,
    /// The last row's place in the job's index, or `None` if no row is left.
    pub place: Option<Vec<u8>>,
}

/// All that a module says about itself.
#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct Description {
    /// Its ids are positions.
    pub schema: Schema,
    pub hooks: Vec<Hook>,
    pub hints: Vec<Hint>,
    pub conversions: Vec<Conversion>,
}

impl Description {
    pub fn call_limits(&self) -> impl Iterator<Item = &CallLimits> {
        self.hints.iter().filter_map(|hint| match hint {
            Hint::Limits(limits) => Some(limits),
            _ => None,
        })
    }

    pub fn memory_mib(&self) -> Option<u32> {
        self.hints.iter().find_map(|hint| match hint {
            Hint::MemoryMib(mib) => Some(*mib),
            _ => None,
        })
    }

    pub fn call_hints(&self) -> impl Iterator<Item = &CallHints> {
        self.hints.iter().filter_map(|hint| match hint {
            Hint::Call(hints) => Some(hints),
            _ => None,
        })
    }
}

/// Tells the host what a schema does not.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub enum Hint {
    TableWas {
        table: String,
        name: String,
    },
    ColumnWas {
        table: String,
        column: String,
        name: String,
    },
    Default {
        table: String,
        column: String,
        value: Vec<u8>,
    },
    Call(CallHints),
    Limits(CallLimits),
    /// The cap on the module's memory, in place of the usual one.
    MemoryMib(u32),
}

/// The highest cap on a module's memory. One in which a call declares its writes has it unasked.
pub const MEMORY_MIB_MAX: u32 = 256;

/// A cap below the usual one would leave the world no more.
pub const fn check_memory_mib(mib: u32) -> Result<(), &'static str> {
    match mib {
        64..=MEMORY_MIB_MAX => Ok(()),
        _ => Err("`memory_mib` goes from 64 to 256"),
    }
}

/// What a timer or an administrator's call declares in place of the usual limits.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct CallLimits {
    pub call: String,
    pub deadline_ms: Option<u32>,
    pub writes_mib: Option<u32>,
}

impl CallLimits {
    pub const fn check(
        access: Access,
        deadline_ms: Option<u32>,
        writes_mib: Option<u32>,
    ) -> Result<(), &'static str> {
        match (access, deadline_ms, writes_mib) {
            (_, None, None) => Ok(()),
            (Access::Anyone, ..) => {
                Err("only a `timer` or an `admin` call can declare `deadline_ms` or `writes_mib`")
            }
            (
                _,
                None | Some(1..=DECLARED_DEADLINE_MS_MAX),
                None | Some(1..=DECLARED_WRITES_MIB_MAX),
            ) => Ok(()),
            _ => Err("`deadline_ms` goes from 1 to 1000, and `writes_mib` from 1 to 8"),
        }
    }
}

/// What lets one call's timers and passes outlive a change to it.
#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct CallHints {
    pub call: String,
    pub was: Option<String>,
    /// A parameter, and the name that it had.
    pub renamed: Vec<(String, String)>,
    /// A parameter, and its encoded value in timers that were set without it.
    pub defaults: Vec<(String, Vec<u8>)>,
    /// The index that it walks, if it is a job.
    pub job: Option<Subject>,
}

/// Code that turns rows with the columns `from` into rows of `table`.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct Conversion {
    pub function: String,
    pub table: String,
    pub from: Vec<Field>,
}

/// The names in a WebAssembly module. A change to this file that old modules cannot follow
/// changes the version in them.
pub mod names {
    pub const IMPORTS: &str = "worldkeep_v1";
    /// `(op, table, index, input, input_length, output, output_capacity) -> count << 32 | length`.
    /// Output that does not fit is held for [`TAKE_OUTPUT`].
    pub const REQUEST: &str = "request";
    /// `(output)`
    pub const TAKE_OUTPUT: &str = "take_output";
    /// `(length) -> address` of a buffer for input, valid until the next reservation.
    pub const RESERVE: &str = "worldkeep_v1_reserve";
    /// `(input_length) -> address << 32 | length` of the reply.
    pub const ENTER: &str = "worldkeep_v1_enter";
    pub const MEMORY: &str = "memory";
    /// A custom section, which says that no call leaves anything of the game's in the module's memory.
    pub const NO_STATICS: &str = "worldkeep_no_statics";
}
