//! A connection without a client, on which a test sends and reads the bytes itself.

use crate::TestWorld;
use crate::stage::Stage;
use worldkeep_schema::Clock;
use worldkeep_sessions::ConnectionSlot;

/// A connection to the node with no client, for tests of other SDKs.
pub struct BareConnection<'a>(&'a TestWorld, ConnectionSlot);

impl BareConnection<'_> {
    pub fn send(&self, message: &[u8]) {
        let stage = &mut *self.0.stage.borrow_mut();
        let (now, wall) = (stage.node.network, stage.node.game.wall);
        if self.is_open(stage) {
            stage
                .node
                .group
                .received(Clock { now, wall }, self.1, message);
            stage.settle();
        }
    }

    /// The next frame, or `Some(None)` from when the node has closed the connection.
    pub fn receive(&self) -> Option<Option<Vec<u8>>> {
        let mut stage = self.0.stage.borrow_mut();
        let waiting = stage.bare.0.get_mut(&self.1)?;
        Some(
            waiting
                .first()?
                .is_some()
                .then(|| waiting.remove(0))
                .flatten(),
        )
    }

    fn is_open(&self, stage: &Stage) -> bool {
        stage.bare.0[&self.1].last() != Some(&None)
    }
}

impl Drop for BareConnection<'_> {
    fn drop(&mut self) {
        let stage = &mut *self.0.stage.borrow_mut();
        if self.is_open(stage) {
            stage.node.group.disconnected(self.1);
        }
        stage.bare.0.remove(&self.1);
    }
}

impl TestWorld {
    #[doc(hidden)]
    pub fn bare_connection(&self) -> BareConnection<'_> {
        let stage = &mut *self.stage.borrow_mut();
        let connection = stage.node.group.connected(stage.node.network);
        stage.bare.0.insert(connection, Vec::new());
        BareConnection(self, connection)
    }
}
