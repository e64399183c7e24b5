//! Discards the rest of a body that was answered before its end.
//!
//! Closing a socket with unread bytes resets it, and a client that is still sending would lose the
//! answer that says why it was refused.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming};

pub(super) struct DrainOnDrop {
    /// `None` once it has ended.
    rest: Option<Incoming>,
    patience: Duration,
}

impl DrainOnDrop {
    pub fn new(body: Incoming, patience: Duration) -> Self {
        let rest = Some(body);
        Self { rest, patience }
    }
}

impl Body for DrainOnDrop {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let polled = (self.rest.as_mut())
            .map_or(Poll::Ready(None), |rest| Pin::new(rest).poll_frame(context));
        if matches!(polled, Poll::Ready(None | Some(Err(_)))) {
            self.rest = None;
        }
        polled
    }
}

impl Drop for DrainOnDrop {
    fn drop(&mut self) {
        if let Some(mut rest) = self.rest.take().filter(|rest| !rest.is_end_stream()) {
            let draining = async move { while let Some(Ok(_)) = rest.frame().await {} };
            let patience = self.patience;
            tokio::spawn(async move { tokio::time::timeout(patience, draining).await });
        }
    }
}
