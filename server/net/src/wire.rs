//! An established, non-blocking connection, with or without TLS.
//!
//! Each `read` and each `send` is one system call. An idle wire holds no buffer of its own: a
//! thread's wires share one [`Scratch`].

mod outflow;

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use worldkeep_schema::Burst;

use outflow::Outflow;
pub use outflow::PendingWrite;

/// How much of a queued buffer is encrypted at a time. A full socket keeps a copy of that much.
const ENCRYPTED_AT_ONCE_BYTES: usize = 8 << 10;
const SLICES_PER_WRITE: usize = 512;

/// Buffers that are only needed during one call.
pub struct Scratch {
    raw: Box<[u8]>,
    converted: Vec<u8>,
}

impl Scratch {
    /// One [`Wire::read`] takes at most `read_bytes` from its socket.
    pub fn new(read_bytes: usize) -> Self {
        Self {
            raw: vec![0; read_bytes].into(),
            converted: Vec::new(),
        }
    }

    fn reset(&mut self) {
        self.converted.clear();
        self.converted.shrink_to(4 * self.raw.len());
    }

    #[inline]
    fn encrypt<'a>(
        &'a mut self,
        tls: Option<&mut rustls::Connection>,
        plain: &'a [u8],
    ) -> io::Result<&'a [u8]> {
        let Some(tls) = tls else { return Ok(plain) };
        self.reset();
        tls.writer().write_all(plain)?;
        while tls.wants_write() {
            tls.write_tls(&mut self.converted)?;
        }
        Ok(&self.converted)
    }
}

/// What the kernel knows of a connection.
#[derive(Clone, Copy, Default)]
pub(crate) struct TcpFigures {
    pub round_trip: Duration,
    /// Of the last five minutes.
    pub least_round_trip: Duration,
    pub sent_packets: u32,
    pub repeated_packets: u32,
    /// Those of them that were only late, and so arrived twice.
    pub needless_repeats: u32,
    /// Taken by the kernel, and not sent yet.
    pub waiting_bytes: u32,
}

/// The result of one read.
pub struct Received<'a> {
    pub bytes: &'a mut [u8],
    /// Whether to read again without waiting for an event.
    pub more: bool,
    /// Whether anything came. Under TLS, `bytes` has none of a record until all of it has.
    pub is_sign_of_life: bool,
}

/// One connection.
pub struct Wire {
    outflow: Arc<Outflow>,
    tls: Option<Box<rustls::Connection>>,
    /// What follows the outflow's bytes. `None` if it would be empty.
    queue: Option<Box<Queue>>,
    /// Unset if the outflow is surely empty, so that asking need not wait for its memory.
    may_be_full: bool,
    /// The end of the stream raises no further event, so a short read no longer means "drained".
    hung_up: bool,
    /// The peer has ended TLS, and may wait for this side before it closes the socket.
    tls_ended: bool,
}

/// Plain bytes, which stay where they are until the kernel has room.
#[derive(Default)]
struct Queue {
    buffers: VecDeque<Box<dyn Buf + Send>>,
    bytes: usize,
    /// Whether the TLS stream ends after them.
    ends_tls: bool,
}

impl Queue {
    fn push(&mut self, buffer: impl Buf + Send + 'static) {
        if buffer.has_remaining() {
            self.bytes += buffer.remaining();
            self.buffers.push_back(Box::new(buffer));
        }
    }
}

impl Wire {
    /// `socket` must be non-blocking, and `tls` past its handshake.
    pub fn new(socket: std::net::TcpStream, tls: Option<rustls::Connection>) -> Self {
        let mut tls = tls.map(Box::new);
        if let Some(tls) = &mut tls {
            tls.set_buffer_limit(None);
        }
        Self {
            outflow: Outflow::new(TcpStream::from_std(socket)),
            tls,
            queue: None,
            may_be_full: false,
            hung_up: false,
            tls_ended: false,
        }
    }

    fn socket(&self) -> &TcpStream {
        &self.outflow.socket
    }

    /// A hint that it is about to be written to.
    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        burst.add_whole(&*self.outflow);
        if let Some(tls) = self.tls.as_deref() {
            burst.add_whole(tls);
        }
    }

    /// Read once after this, since TLS may hold data that will raise no event.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let outflow = Arc::get_mut(&mut self.outflow).expect("no write is pending before this");
        registry.register(
            &mut outflow.socket,
            token,
            Interest::READABLE | Interest::WRITABLE,
        )
    }

    /// Bounds what the kernel holds for a peer that does not read. On Linux, bytes that are on their
    /// way do not count, so a long link can still be filled.
    pub fn limit_send_buffer(&self, bytes: usize) -> io::Result<()> {
        let socket = socket2::SockRef::from(self.socket());
        #[cfg(target_os = "linux")]
        return socket.set_tcp_notsent_lowat(bytes as u32);
        #[cfg(not(target_os = "linux"))]
        socket.set_send_buffer_size(bytes)
    }

    /// Chooses TCP's congestion control by name. A change also starts it afresh.
    #[cfg(target_os = "linux")]
    pub fn control_congestion(&self, name: &str) -> io::Result<()> {
        socket2::SockRef::from(self.socket()).set_tcp_congestion(name.as_bytes())
    }

    #[cfg(not(target_os = "linux"))]
    pub fn control_congestion(&self, _: &str) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    /// Has TCP repeat a few lost packets at even intervals. It otherwise doubles each, and so turns a
    /// stall of 0.7 s into 1.4 s of silence.
    pub fn repeat_evenly(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(self.socket()).set_tcp_thin_linear_timeouts(true)?;
        // Linux does that only after slow start, which BBR never leaves on a quiet connection.
        self.control_congestion("reno")
    }

    /// TCP's own estimate, and the share of its packets that it has had to repeat. Only Linux tells.
    pub fn round_trip_and_loss(&self) -> Option<(Duration, f32)> {
        let tcp = self.tcp_figures()?;
        let loss = tcp.repeated_packets as f32 / tcp.sent_packets.max(1) as f32;
        Some((tcp.round_trip, loss.min(1.0)))
    }

    /// By how much TCP's estimate of the round trip is longer than the least. Only Linux tells.
    pub fn queue_time(&self) -> Option<Duration> {
        let tcp = self.tcp_figures()?;
        Some(tcp.round_trip.saturating_sub(tcp.least_round_trip))
    }

    #[cfg(target_os = "linux")]
    pub(crate) fn tcp_figures(&self) -> Option<TcpFigures> {
        use std::os::fd::AsRawFd;
        let (socket, mut length) = (self.socket().as_raw_fd(), size_of::<libc::tcp_info>() as _);
        // SAFETY: the struct has only integers, and the kernel writes no more than `length` of it.
        let (result, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let into = (&raw mut info).cast();
            let result = libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, into, &mut length);
            (result, info)
        };
        (result == 0).then(|| TcpFigures {
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            least_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            sent_packets: info.tcpi_data_segs_out,
            repeated_packets: info.tcpi_total_retrans,
            needless_repeats: info.tcpi_dsack_dups,
            waiting_bytes: info.tcpi_notsent_bytes,
        })
    }

    #[cfg(not(target_os = "linux"))]
    pub(crate) fn tcp_figures(&self) -> Option<TcpFigures> {
        None
    }

    /// This end's address, and the other's.
    pub fn addresses(&self) -> io::Result<(SocketAddr, SocketAddr)> {
        Ok((self.socket().local_addr()?, self.socket().peer_addr()?))
    }

    /// The most that TCP puts in one packet, by what it has learnt of the route.
    pub fn segment_bytes(&self) -> io::Result<usize> {
        #[cfg(unix)]
        return Ok(socket2::SockRef::from(self.socket()).tcp_mss()? as usize);
        #[cfg(not(unix))]
        Err(ErrorKind::Unsupported.into())
    }

    /// Takes note of an event, and says whether it calls for a read.
    pub fn is_readable(&mut self, event: &mio::event::Event) -> bool {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.hung_up || event.is_readable()
    }

    /// The end of the stream is an error.
    pub fn read<'a>(&mut self, scratch: &'a mut Scratch) -> io::Result<Received<'a>> {
        if self.tls_ended {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        scratch.reset();
        let length = match self.socket().read(&mut scratch.raw) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            result => unless_blocked(result)?,
        };
        // On Windows, only a read that would block asks for the next event.
        let more = length == scratch.raw.len() || ((self.hung_up || cfg!(windows)) && length > 0);
        let Some(tls) = &mut self.tls else {
            return Ok(Received {
                bytes: &mut scratch.raw[..length],
                more,
                is_sign_of_life: length > 0,
            });
        };
        self.tls_ended = decrypt(tls, &scratch.raw[..length], &mut scratch.converted)?;
        if length > 0 {
            // rustls frees the room that a long record took only as it begins its next read.
            _ = tls.read_tls(&mut NothingYet);
        }
        Ok(Received {
            // The session may hold text that was read with its handshake.
            is_sign_of_life: length > 0 || !scratch.converted.is_empty(),
            bytes: &mut scratch.converted,
            more: more || self.tls_ended,
        })
    }

    /// Takes all of `bytes`. What the kernel has no room for waits for [`Wire::flush`].
    pub fn send(&mut self, plain: &[u8], scratch: &mut Scratch) -> io::Result<()> {
        if let Some(queue) = &mut self.queue {
            queue.push(Bytes::copy_from_slice(plain));
            return Ok(());
        }
        let bytes = scratch.encrypt(self.tls.as_deref_mut(), plain)?;
        let mut unsent = self.outflow.unsent();
        let sent = unsent.write_with(bytes, &self.outflow.socket);
        self.may_be_full = !unsent.bytes.is_empty();
        sent
    }

    /// Like [`Wire::send`], but may leave the system call for later, and to any thread.
    #[inline]
    pub fn send_later(
        &mut self,
        plain: &[u8],
        scratch: &mut Scratch,
    ) -> io::Result<Option<PendingWrite>> {
        self.may_be_full = true;
        if self.queue.is_some() || !self.outflow.unsent().bytes.is_empty() {
            return self.send(plain, scratch).map(|()| None);
        }
        let bytes = scratch.encrypt(self.tls.as_deref_mut(), plain)?;
        self.outflow.unsent().bytes.extend_from_slice(bytes);
        Ok(Some(PendingWrite(Arc::clone(&self.outflow))))
    }

    /// Like [`Wire::send`], but copies from `plain` only as the kernel takes it. So many wires can
    /// share large buffers.
    pub fn send_shared(&mut self, plain: impl Buf + Send + 'static) -> io::Result<()> {
        self.queue.get_or_insert_default().push(plain);
        self.flush()
    }

    /// Call it when the socket is writable.
    pub fn flush(&mut self) -> io::Result<()> {
        self.may_be_full = true;
        while self.outflow.unsent().write_to(&self.outflow.socket)? {
            if self.queue.is_none() || !self.advance_queue()? {
                self.may_be_full = false;
                break;
            }
        }
        Ok(())
    }

    /// Writes some of the queue, or encrypts it into the outflow. Returns false if the socket is full.
    fn advance_queue(&mut self) -> io::Result<bool> {
        let queue = self.queue.as_mut().expect("the caller looked");
        if let Some(buffer) = queue.buffers.front_mut() {
            let before = buffer.remaining();
            if let Some(tls) = &mut self.tls {
                let piece = buffer.copy_to_bytes(before.min(ENCRYPTED_AT_ONCE_BYTES));
                tls.writer().write_all(&piece)?;
            } else {
                let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
                let count = buffer.chunks_vectored(&mut slices);
                match unless_blocked((&self.outflow.socket).write_vectored(&slices[..count]))? {
                    0 => return Ok(false),
                    written => buffer.advance(written),
                }
            }
            queue.bytes -= before - buffer.remaining();
            (queue.buffers).pop_front_if(|buffer| !buffer.has_remaining());
        }
        let finished = self.queue.take_if(|queue| queue.buffers.is_empty());
        if let Some(tls) = &mut self.tls {
            if finished.is_some_and(|queue| queue.ends_tls) {
                tls.send_close_notify();
            }
            while tls.wants_write() {
                tls.write_tls(&mut (&mut self.outflow.unsent().bytes).writer())?;
            }
        }
        Ok(true)
    }

    /// How much waits for [`Wire::flush`].
    #[inline]
    pub fn unsent_bytes(&self) -> usize {
        let queued = self.queue.as_ref().map_or(0, |queue| queue.bytes);
        match self.may_be_full {
            true => queued + self.outflow.unsent().refused_bytes(),
            false => queued,
        }
    }

    /// Sends the record that ends a TLS stream, if this is one.
    pub fn end_tls(&mut self, scratch: &mut Scratch) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            return Ok(());
        };
        match &mut self.queue {
            Some(queue) => queue.ends_tls = true,
            None => tls.send_close_notify(),
        }
        self.send(&[], scratch)
    }

    /// Tells the peer that nothing follows what the kernel already has.
    pub fn finish_writing(&self) -> io::Result<()> {
        self.socket().shutdown(Shutdown::Write)
    }
}

struct NothingYet;

impl Read for NothingYet {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}

/// A non-blocking socket is never interrupted, so `WouldBlock` is the only harmless error.
fn unless_blocked(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        other => other,
    }
}

/// Returns whether the peer has ended the session.
fn decrypt(
    tls: &mut rustls::Connection,
    mut cipher: &[u8],
    plain: &mut Vec<u8>,
) -> io::Result<bool> {
    loop {
        let ended = tls
            .process_new_packets()
            .map_err(io::Error::other)?
            .peer_has_closed();
        let mut reader = tls.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            plain.extend_from_slice(chunk);
            let length = chunk.len();
            reader.consume(length);
        }
        if ended || cipher.is_empty() || tls.read_tls(&mut cipher)? == 0 {
            return Ok(ended);
        }
    }
}
