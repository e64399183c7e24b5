//! The limits that clients, modules and nodes all rely on. `docs/reference/limits.md` explains them.

/// How deeply structs, enums, options and lists may nest.
pub const TYPE_DEPTH_MAX: usize = 16;
/// An encoded schema lists each element.
pub const ARRAY_LENGTH_MAX: usize = 1024;
pub const COLUMNS_MAX: usize = 128;
/// A table that has a grid must have no more columns than this, since its cells have the positions from here on.
pub const FIRST_CELL_COLUMN: usize = COLUMNS_MAX - crate::Grid::AXES_MAX;
pub const INDEXES_MAX: usize = 16;
/// A module's table ids stay below this; the engine's own tables start here.
pub const TABLE_IDS_MAX: usize = 4096;
pub const NAME_BYTES_MAX: usize = 64;
pub const ROW_BYTES_MAX: usize = 64 << 10;
/// The changes and events of one transaction, as the log holds them. A quarter of an outbox.
pub const TRANSACTION_BYTES_MAX: usize = 256 << 10;
/// The most that a call may declare instead. Half of what may wait for a client in a burst.
pub const DECLARED_WRITES_MIB_MAX: u32 = 8;
/// The longest deadline that a call may declare.
pub const DECLARED_DEADLINE_MS_MAX: u32 = 1000;

/// The limit on the rows that a transaction changes, counted whole, given that on its changes. Every
/// node keeps such rows for a while, before and after.
pub const fn whole_rows_bytes_max(changes_bytes_max: usize) -> usize {
    match changes_bytes_max.saturating_mul(4) {
        ..0x40_0000 => 4 << 20,
        bytes => bytes,
    }
}

pub const ARGUMENT_BYTES_MAX: usize = 64 << 10;
/// A call's value or error.
pub const RESULT_BYTES_MAX: usize = 16 << 10;
/// The steps of a publish's plan, in words.
pub const PLAN_BYTES_MAX: usize = 128 << 10;
pub const TAG_BYTES_MAX: usize = 15;
pub const MODULE_BYTES_MAX: usize = 32 << 20;
/// Requests of one stream whose outcome the client has neither acknowledged nor discarded.
pub const REQUESTS_IN_FLIGHT_MAX: u64 = 256;
/// A request of this size crosses the links between nodes in parts, and others may overtake it.
pub const LARGE_REQUEST_BYTES_MIN: usize = 2 * ARGUMENT_BYTES_MAX;
/// Live traffic waiting for one client, kernel buffer included.
pub const OUTBOX_BYTES_MAX: usize = 1 << 20;
/// A stream's unacknowledged outcomes, which must fit in an outbox when they are sent again.
pub const KEPT_OUTCOME_BYTES_MAX: usize = OUTBOX_BYTES_MAX / 2;
/// One snapshot, query change or one-off result.
pub const SNAPSHOT_BYTES_MAX: usize = 16 << 20;
/// Encoded, as every client is sent it in one frame.
pub const SCHEMA_BYTES_MAX: usize = SNAPSHOT_BYTES_MAX;
pub const QUERIES_MAX: usize = 512;
pub const QUERY_BYTES_MAX: usize = 8 << 10;

/// The indexes that the engine adds to a table for searches under rules have positions from here on.
pub const FIRST_ADDED_INDEX: usize = 1 << 16;
