//! Bounds on what one client can make a node read and hold.

use crate::accounts::BRIEF_WORK;

/// Work is counted in rows: see [`TIME_PER_ROW`](crate::TIME_PER_ROW).
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The rows of one client's queries together. A row counts once for each topic that has it.
    pub rows_max: usize,
    /// The same for a player, whose snapshot must fit in one request.
    pub player_rows_max: usize,
    /// The separate keys and ranges that one client watches or follows.
    pub topics_max: usize,
    /// One client's plans, parameters and topics, counted as if it shared none.
    pub held_bytes_max: usize,
    /// For a player's query change, snapshot or one-off query. Administrators get 10 times this.
    pub request_work_max: usize,
    /// A request that needs more is read in slices.
    pub brief_work: usize,
    /// For moving one view or one `LIMIT` in a commit. Past it, the viewers are evicted.
    pub commit_work_max: usize,
    /// Whether players are held to their shares of the time. Off only where time is not real.
    pub paced: bool,
    /// How far a player's standing queries may run ahead of their share of the thread.
    pub standing_reserve: usize,
    /// Operations that wait in one [`Deltas`](crate::Deltas). Past it, a view that moves is evicted.
    pub deltas_bytes_max: usize,
    /// For one resume. Past it, the client gets a snapshot.
    pub resume_work_max: usize,
    /// The recent commits that are kept for resumes.
    pub history_bytes_max: usize,
    /// The small topics' rows that are kept encoded, for the next view that moves there.
    pub encoded_bytes_max: usize,
    /// The rows that rankings keep in order for want of an index, all together.
    pub ordered_rows_max: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            rows_max: 500_000,
            player_rows_max: 300_000,
            topics_max: 8192,
            held_bytes_max: 4 << 20,
            request_work_max: 400_000,
            brief_work: BRIEF_WORK,
            commit_work_max: 100_000,
            paced: true,
            standing_reserve: 250_000,
            deltas_bytes_max: 64 << 20,
            resume_work_max: 100_000,
            history_bytes_max: 32 << 20,
            encoded_bytes_max: 32 << 20,
            ordered_rows_max: 500_000,
        }
    }
}
