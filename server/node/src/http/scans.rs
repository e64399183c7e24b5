//! Summaries of tables of any size, for administrators.
//!
//! Committed state only copies the rows out, as it does for a checkpoint. So the result is exact at
//! one offset however long it takes, and the work is done off the thread that players wait for.

use std::sync::Arc;

use worldkeep_parts::CommittedPart;
use worldkeep_protocol::{Query, Rows};
use worldkeep_query::{Summary, TableScan, contain_panic};
use worldkeep_schema::{Identity, Schema};
use worldkeep_state::{ImageId, World};

use super::HttpError;
use crate::node::Node;
use crate::threads::visit;

/// Committed state takes a fifth of a millisecond for this.
const SLICE_BYTES: usize = 256 << 10;

/// Each scan keeps its table's changed rows, and commits wait when those fill their room. So they take turns.
static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// Ends the image also when the caller hangs up.
struct OpenImage<'a>(&'a Node, ImageId);

impl Drop for OpenImage<'_> {
    fn drop(&mut self) {
        let id = self.1;
        drop(in_world(self.0, move |world| world.cancel_image(id)));
    }
}

/// As [`visit`].
fn in_world<T: Send + 'static, Work: FnOnce(&mut World) -> T + Send + 'static>(
    node: &Node,
    work: Work,
) -> impl Future<Output = Result<T, HttpError>> + use<T, Work> {
    let look = |part: &mut CommittedPart| part.world_for_images().map(work);
    let answer = visit(&node.router.committed, look);
    async { answer.await.ok_or_else(reloaded) }
}

fn reloaded() -> HttpError {
    HttpError::unavailable("this node is loading the world anew")
}

pub(super) struct Planned {
    scan: TableScan,
    schema: Arc<Schema>,
}

/// `None` if the summary cannot be made in this way.
pub(super) async fn plan(
    node: &Node,
    (query, summary): (&Query, &Summary),
    administrator: Identity,
) -> Result<Option<Planned>, HttpError> {
    let schema = in_world(node, |world| world.schema().clone()).await?;
    contain_panic(|| {
        let scan = TableScan::plan(summary, &schema, &query.parameters, administrator);
        Ok(scan.map(|scan| Planned { scan, schema }))
    })
}

impl Planned {
    /// `None` if a publish has changed the tables before its turn.
    pub async fn run(self, node: &Node) -> Result<Option<Rows>, HttpError> {
        let _turn = TURN.lock().await;
        let (Planned { mut scan, schema }, id) = (self, ImageId::unused());
        scan.reserve_from(&node.load_budget.http);
        let (table, _image) = (scan.table(), OpenImage(node, id));
        let share = node.load_budget.http.clone();
        let begin = move |part: &mut CommittedPart| {
            let (world, is_planned) = part
                .world()
                .map(|it| (it, it.schema().tables == schema.tables))?;
            let offset = is_planned.then(|| world.offset());
            Some(offset.inspect(|_| part.begin_table_scan(id, table, &share)))
        };
        let begun = visit(&node.router.committed, begin).await;
        let Some(offset) = begun.ok_or_else(reloaded)? else {
            return Ok(None);
        };
        let read = || in_world(node, move |world| world.table_image_slice(id, SLICE_BYTES));
        let mut next = Some(read());
        while let Some(slice) = next {
            let (rows, has_more) = slice.await?.ok_or_else(reloaded)?;
            next = has_more.then(read);
            let add = move || contain_panic(|| scan.add(&rows)).map(|()| scan);
            scan = (tokio::task::spawn_blocking(add).await).expect("a panic ends the process")?;
        }
        let finish = move || contain_panic(|| scan.finish(offset).map(Some));
        Ok((tokio::task::spawn_blocking(finish).await).expect("a panic ends the process")?)
    }
}
