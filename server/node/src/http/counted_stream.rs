//! Counts the buffer into which hyper reads a connection, which grows with a long request and never shrinks.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use worldkeep_budget::Reservation;
use worldkeep_net::SetupStream;

use super::HEADERS_BYTES_MAX;
use crate::admission::AdmissionTicket;

/// hyper's first buffer, which the connection's own size includes. It doubles from there.
const FIRST_BUFFER_BYTES: usize = 8 << 10;

pub(super) struct CountedStream {
    pub stream: SetupStream,
    pub memory: Reservation,
    /// Set from when a request's headers have come until its answer is ready.
    pub is_answering: Arc<AtomicBool>,
    ticket: Arc<AdmissionTicket>,
    buffer_bytes: usize,
    /// Set once the buffer has found no room. hyper enlarges it for a body only if a read fills it.
    reads_little: bool,
    /// Since the last write.
    read_bytes: usize,
}

impl CountedStream {
    pub fn new(stream: SetupStream, memory: Reservation, ticket: Arc<AdmissionTicket>) -> Self {
        CountedStream {
            stream,
            memory,
            is_answering: Arc::default(),
            ticket,
            buffer_bytes: FIRST_BUFFER_BYTES,
            reads_little: false,
            read_bytes: 0,
        }
    }

    /// A body is never cut off, since it may be the publish that makes room.
    fn count(&mut self, bytes: usize) -> io::Result<()> {
        self.read_bytes = HEADERS_BYTES_MAX.min(self.read_bytes + bytes);
        let more = (self.read_bytes.next_power_of_two()).saturating_sub(self.buffer_bytes);
        let all = self.memory.bytes() + more;
        if more == 0 || self.ticket.try_resize(&mut self.memory, all) {
            self.buffer_bytes += more;
        } else if self.is_answering.load(Relaxed) {
            self.reads_little = true;
        } else {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        Ok(())
    }
}

impl AsyncRead for CountedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        if self.reads_little {
            let mut bytes = [0; FIRST_BUFFER_BYTES / 2];
            let length = bytes.len().min(buffer.remaining());
            let mut little = ReadBuf::new(&mut bytes[..length]);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut little))?;
            buffer.put_slice(little.filled());
        } else {
            ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        }
        Poll::Ready(self.count(buffer.filled().len() - before))
    }
}

impl AsyncWrite for CountedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.read_bytes = 0;
        Pin::new(&mut self.stream).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
