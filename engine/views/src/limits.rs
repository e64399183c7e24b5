//! Bounds on what one client can make a node hold, and on the work that is done in one go.

use worldkeep_protocol::QueryError;
use worldkeep_query::too_large;
use worldkeep_schema::Principal;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;

/// The copies of rows that one binding, one answer or one side of a comparison keeps.
pub(crate) const KEPT_BYTES_MAX: usize = 3 * SNAPSHOT_BYTES_MAX;
/// For the reads of administrators that cannot go in slices: edits, `EXPLAIN` and the engine's tables.
pub(crate) const UNSLICED_WORK_MAX: usize = 4_000_000;
const SLICES_PER_BRIEF_WORK: usize = 8;
/// A read that begins again makes up for the work that it has lost in so many slices, of at most 5 ms.
const SLICES_PER_LOST_WORK: usize = 16;
const HURRIED_SLICE_WORK_MAX: usize = 100_000;

/// Work is counted in rows: see [`TIME_PER_ROW`](crate::TIME_PER_ROW). No limit on work refuses anything.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The rows of one client's queries together, and of a player's one-off query.
    pub rows_max: usize,
    /// The same for a player's rows in which no rule has a say.
    pub player_rows_max: usize,
    /// The separate keys and ranges that one client watches or follows.
    pub topics_max: usize,
    /// One client's plans, parameters and topics, counted as if it shared none.
    pub held_bytes_max: usize,
    /// Those of all clients together, with what they share counted once.
    pub subscription_bytes_max: usize,
    /// A request that needs more is read in slices.
    pub brief_work: usize,
    /// And so is one that finds more bytes than this, if it is set.
    pub bytes_at_once_max: Option<usize>,
    /// For one search in a commit. Past it, those who need the search are left behind.
    pub commit_work_max: usize,
    /// The same for all of a commit's searches together, short ones included.
    pub searches_work_max: usize,
    /// The pairs of a row and a topic that one commit lists. Past it, those whose topics have most are left behind.
    pub hits_max: usize,
    /// Whether players are held to their shares of the time. Off only where time is not real.
    pub paced: bool,
    /// Operations that wait in one [`Deltas`](crate::Deltas). Past it, a view that moves is left behind.
    pub deltas_bytes_max: usize,
    /// A client that has missed more while it was away gets a snapshot.
    pub resumed_transactions_max: usize,
    /// The recent commits that are kept for resumes, whatever their age.
    pub history_bytes_max: usize,
    /// The cell tables of the router, all together. The rows of a cell that has none are read from the store.
    pub cell_table_bytes_max: usize,
    /// The rows that rankings keep in order for want of an index, all together.
    pub ordered_rows_max: usize,
    /// The joined values that are listed for the keys that rules open, all together.
    pub joined_values_max: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            rows_max: 500_000,
            player_rows_max: 300_000,
            topics_max: 8192,
            held_bytes_max: 4 << 20,
            subscription_bytes_max: usize::MAX,
            brief_work: 20_000,
            bytes_at_once_max: None,
            commit_work_max: 100_000,
            searches_work_max: usize::MAX,
            hits_max: 1 << 21,
            paced: true,
            deltas_bytes_max: 64 << 20,
            resumed_transactions_max: 10_000,
            history_bytes_max: 32 << 20,
            cell_table_bytes_max: 32 << 20,
            ordered_rows_max: 500_000,
            joined_values_max: 1 << 20,
        }
    }
}

impl Limits {
    /// What a snapshot, a change or an answer may take if it is to be made in one go.
    pub(crate) fn work_at_once(&self) -> usize {
        let for_bytes = |bytes| bytes / worldkeep_search::work::BYTES_PER_ROW;
        (self.brief_work).min(self.bytes_at_once_max.map_or(usize::MAX, for_bytes))
    }

    /// A slice ends with the step that passes this.
    pub(crate) fn slice_work(&self) -> usize {
        self.brief_work.div_ceil(SLICES_PER_BRIEF_WORK)
    }

    /// The same for a read that has `lost` so much work by outlasting the history. At its former pace,
    /// a steady stream of commits would overtake every try at the same point.
    pub(crate) fn slice_work_after(&self, lost: usize) -> usize {
        let hurried = HURRIED_SLICE_WORK_MAX.min(lost / SLICES_PER_LOST_WORK);
        self.slice_work().max(hurried)
    }

    /// What one search or one move may take in a step.
    pub(crate) fn step_work(&self) -> usize {
        self.commit_work_max.min(self.brief_work / 2)
    }

    pub(crate) fn is_under_a_second(&self, work: usize) -> bool {
        work / 1000 < self.brief_work
    }

    /// Whether a read that has outlasted the history begins again. It has had so much `work`, of which earlier tries
    /// have `lost` some. One that has had less than a second's was overtaken by a burst of commits, and is not too long
    /// itself. Its earlier tries count only once its slices can grow no more.
    pub(crate) fn allows_another_try(&self, work: usize, lost: usize) -> bool {
        let may_hurry = lost / SLICES_PER_LOST_WORK < HURRIED_SLICE_WORK_MAX;
        self.is_under_a_second(if may_hurry { work - lost } else { work })
    }

    /// The rows that long reads may have gathered before they wait for each other.
    pub(crate) fn read_bytes_max(&self) -> usize {
        self.subscription_bytes_max / 4
    }

    /// The transactions that one of so many unfinished resumes may hold. It goes by their number alone, since what
    /// the others hold would tell of rows that are hidden from its player.
    pub(crate) fn resume_bytes_max(&self, resuming: usize) -> usize {
        self.subscription_bytes_max / 4 / resuming
    }

    /// The rows that the rankings of all connections which are behind keep in order. Each takes up to 256 bytes.
    pub(crate) fn ordered_rows_behind_max(&self) -> usize {
        self.subscription_bytes_max / 4 / 256
    }

    /// A topic that was never counted is held to the limit on rows each time that it has gained more than this.
    pub(crate) fn uncounted_growth_max(&self) -> usize {
        (self.rows_max / 64).min(usize::from(u16::MAX) - 1)
    }

    pub(crate) fn rows_max_for(&self, principal: Principal) -> usize {
        match principal.admin {
            true => self.rows_max,
            false => self.rows_max.min(self.player_rows_max),
        }
    }
}

pub(crate) fn at_most(count: usize, limit: usize, unit: &str) -> Result<(), QueryError> {
    match count <= limit {
        true => Ok(()),
        false => Err(too_large(format!(
            "the client's queries come to over {limit} {unit}"
        ))),
    }
}

pub(crate) fn outlasted_history() -> QueryError {
    too_large("the query takes longer than the node keeps its history; narrow it or add an index")
}
