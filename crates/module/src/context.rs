//! A call's handle on its transaction: who, when, chance, and the link to the host.

use crate::abi::{Firing, Header, Level, Op, REPLY_OK, REPLY_TAGGED, Subject};
use crate::derived::Cache;
use std::cell::{Cell, RefCell};
use std::fmt;
use std::io::Write;
use worldkeep_schema::limits::TAG_BYTES_MAX;
use worldkeep_schema::short::append;
use worldkeep_schema::{Codec, Identity, Timestamp};

/// The world, as one call sees it.
pub struct Context<'a> {
    header: Header,
    random: RefCell<fastrand::Rng>,
    link: RefCell<Link<'a>>,
    /// Ends a job's step at once.
    pub(crate) has_cancelled_itself: Cell<bool>,
    /// How much of the reads behind derived data this entry has made again.
    pub(crate) checked_work: Cell<u64>,
    /// Those of a [`Login`](crate::abi::Login), encoded. Empty unless a session is signing in.
    pub(crate) claims: &'a [u8],
}

/// In WebAssembly there is one kind of host, and an indirect call is costly.
#[cfg(target_arch = "wasm32")]
pub(crate) type Linked<'a> = crate::guest::Imports;
#[cfg(not(target_arch = "wasm32"))]
pub(crate) type Linked<'a> = dyn crate::abi::Host + 'a;

struct Link<'a> {
    host: &'a mut Linked<'a>,
    buffers: &'a mut Buffers,
}

impl Link<'_> {
    #[inline(always)]
    fn send(&mut self, op: Op, subject: Subject) -> u32 {
        let Buffers { input, output, .. } = self.buffers;
        self.host.request(op, subject, input, output)
    }
}

/// Kept from call to call, so that a request allocates nothing.
#[derive(Default)]
pub(crate) struct Buffers {
    input: Vec<u8>,
    output: Vec<u8>,
    tag: Vec<u8>,
    derived: Cache,
}

impl Buffers {
    /// Ends an entry.
    #[inline(always)]
    pub(crate) fn add_tag(&self, reply: &mut Vec<u8>) {
        if !self.tag.is_empty() && reply[0] == REPLY_OK {
            reply[0] = REPLY_TAGGED;
            append(reply, &self.tag);
            reply.push(self.tag.len() as u8);
        }
    }
}

impl<'a> Context<'a> {
    #[inline]
    pub(crate) fn new(header: Header, host: &'a mut Linked<'a>, buffers: &'a mut Buffers) -> Self {
        buffers.tag.clear();
        Context {
            header,
            random: RefCell::new(fastrand::Rng::with_seed(u64::from_le_bytes(header.seed))),
            link: RefCell::new(Link { host, buffers }),
            has_cancelled_itself: Cell::new(false),
            checked_work: Cell::new(0),
            claims: &[],
        }
    }

    /// Makes one request. `read` gets the count and the output.
    #[inline]
    pub(crate) fn request<R>(
        &self,
        op: Op,
        subject: Subject,
        write: impl FnOnce(&mut Vec<u8>),
        read: impl FnOnce(u32, &[u8]) -> R,
    ) -> R {
        let link = &mut *self.link.borrow_mut();
        link.buffers.input.clear();
        write(&mut link.buffers.input);
        read(link.send(op, subject), &link.buffers.output)
    }

    /// Makes a request whose answer is yes or no.
    #[inline(never)]
    pub(crate) fn ask(&self, op: Op, subject: Subject, input: &impl Codec) -> bool {
        self.request(op, subject, |out| input.encode(out), |count, _| count > 0)
    }

    pub(crate) fn with_derived<R>(&self, work: impl FnOnce(&mut Cache) -> R) -> R {
        work(&mut self.link.borrow_mut().buffers.derived)
    }

    /// Who made the call, or who is connecting, disconnecting or publishing.
    #[inline]
    pub fn caller(&self) -> Identity {
        self.header.caller
    }

    #[inline]
    pub fn is_admin(&self) -> bool {
        self.header.admin
    }

    /// The primary's clock when the call began.
    #[inline]
    pub fn now(&self) -> Timestamp {
        self.header.now
    }

    /// The timer that started this call, if one did.
    #[inline]
    pub fn timer(&self) -> Option<Firing> {
        self.header.timer
    }

    /// Sets up to 15 bytes that every subscriber receives with this transaction.
    #[inline]
    pub fn set_tag(&self, tag: impl AsRef<[u8]>) {
        let tag = tag.as_ref();
        if tag.len() > TAG_BYTES_MAX {
            // The host fails the call, in its own words.
            let write = |out: &mut Vec<u8>| out.extend_from_slice(tag);
            return self.request(Op::SetTag, Subject::default(), write, |_, _| ());
        }
        let kept = &mut self.link.borrow_mut().buffers.tag;
        kept.clear();
        kept.extend_from_slice(tag);
    }

    /// What [`info!`](crate::info) and its kin call.
    pub fn log(&self, level: Level, message: fmt::Arguments<'_>) {
        // Formatted first, since a `Display` may use this context too.
        let mut line = level.to_bytes();
        let _ = line.write_fmt(message);
        let write = |out: &mut Vec<u8>| out.extend_from_slice(&line);
        self.request(Op::Log, Subject::default(), write, |_, _| ());
    }

    /// 64 random bits. The host seeds each call anew, but the generator is not cryptographic.
    #[inline]
    pub fn random(&self) -> u64 {
        self.random.borrow_mut().u64(..)
    }

    /// A number in `0..bound`, each equally likely. Panics if `bound` is 0.
    #[track_caller]
    pub fn random_below(&self, bound: u64) -> u64 {
        assert!(bound > 0, "there is no number below 0");
        self.random.borrow_mut().u64(..bound)
    }

    /// A number in `0.0..1.0`.
    #[inline]
    pub fn random_fraction(&self) -> f64 {
        self.random.borrow_mut().f64()
    }

    pub fn shuffle<T>(&self, items: &mut [T]) {
        // The generator's own shuffle draws `usize`s, so it differs between the two hosts.
        for last in 1..items.len() {
            items.swap(last, self.random_below(last as u64 + 1) as usize);
        }
    }
}
