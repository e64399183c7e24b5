//! A scripted adapter's connection to the node in this process.

use std::collections::VecDeque;
use worldkeep_testkit::BareConnection;

#[derive(Default)]
pub struct Link<'a> {
    /// It is dropped once the node has closed it, since the next connection may get its slot.
    pub connection: Option<BareConnection<'a>>,
    /// `None` stands for the end.
    unread: VecDeque<Option<Vec<u8>>>,
}

impl Link<'_> {
    pub fn fill(&mut self) {
        while let Some(frame) = self.connection.as_ref().and_then(BareConnection::receive) {
            self.connection.take_if(|_| frame.is_none());
            self.unread.push_back(frame);
        }
    }

    pub fn next_frame(&mut self) -> Option<Option<Vec<u8>>> {
        self.fill();
        self.unread.pop_front()
    }
}
