//! Writes what a node would send.

use worldkeep_client::protocol::{
    Block, Features, Millis, ServerMessage, TableShape, Welcome, ops,
};
use worldkeep_client::schema::{
    Codec, Identity, Offset, Row, StreamId, TableId, TableKind, Timestamp, WorldId,
};

pub fn shape<R: Row>(table: u16) -> TableShape {
    TableShape {
        table: TableId(table),
        name: R::TABLE.into(),
        order: Vec::new(),
        source: String::new(),
        unselected: 0,
        kind: TableKind::Rows,
        columns: R::columns(),
        key: R::KEY.into(),
        gone: Vec::new(),
    }
}

pub fn welcome(stream: u64, next_sequence: u64, acknowledged: u64) -> ServerMessage {
    ServerMessage::Welcome(Welcome {
        build: 0,
        features: Features::default(),
        world: WorldId([1; 16]),
        identity: Identity([2; 16]),
        stream: StreamId(stream),
        next_sequence,
        acknowledged,
        token: None,
        mark: 0,
        marks: Vec::new(),
        gaps: Vec::new(),
        signed_in_at: 0,
        term: 0,
        time: Timestamp(0),
    })
}

/// A frame, or with `default` a block's operations.
#[derive(Clone, Default)]
pub struct Frame(pub Vec<u8>);

impl Frame {
    pub fn from(offset: u64) -> Self {
        Frame(offset.to_bytes())
    }

    pub fn transaction(mut self, advance: u64, tag: &[u8]) -> Self {
        ops::write_transaction(&mut self.0, advance, 16, tag);
        self
    }

    pub fn insert(mut self, shape: &TableShape, row: &impl Row) -> Self {
        ops::write_insert(&mut self.0, shape.table, &row.to_bytes());
        self
    }

    pub fn update<R: Row>(mut self, shape: &TableShape, old: &R, new: &R) -> Self {
        let (old, new) = (old.to_bytes(), new.to_bytes());
        ops::write_update(&mut self.0, shape.table, &shape.layout(), &old, &new);
        self
    }

    pub fn delete(mut self, shape: &TableShape, row: &impl Row) -> Self {
        ops::write_delete(&mut self.0, shape.table, &shape.layout(), &row.to_bytes());
        self
    }

    pub fn message(mut self, message: ServerMessage) -> Self {
        ops::write_message(&mut self.0, &message);
        self
    }

    pub fn block(self, offset: u64, reset: bool, shapes: &[TableShape], rows: Frame) -> Self {
        let (offset, shapes) = (Offset(offset), shapes.to_vec());
        let block = Block {
            offset,
            reset,
            time: Millis(0),
            has_all_events: false,
            shapes,
        };
        self.message(ServerMessage::Block(block, rows.0))
    }
}
