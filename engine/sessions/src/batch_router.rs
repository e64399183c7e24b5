//! Finishes the delta batches that committed state has begun, so that connection groups can read them.

use crate::messages::{BatchEntry, DeltaBatch, ToConnection};
use std::sync::{Arc, OnceLock};
use worldkeep_views::DeltaRouter;

/// A node has one. It must be given every batch, in order.
#[derive(Default)]
pub struct BatchRouter(DeltaRouter);

pub struct UnfinishedBatch {
    batch: Box<DeltaBatch>,
    receipt: BatchReceipt,
}

/// Tells committed state when a batch has been finished and read, and gives its buffers back.
#[derive(Clone, Default)]
pub(crate) struct BatchReceipt(Arc<OnceLock<Arc<DeltaBatch>>>);

impl BatchRouter {
    pub fn finish(
        &mut self,
        UnfinishedBatch { mut batch, receipt }: UnfinishedBatch,
    ) -> Arc<DeltaBatch> {
        let DeltaBatch {
            entries, deltas, ..
        } = &mut *batch;
        self.0.finish(deltas);
        let mut kept = 0;
        for position in 0..entries.len() {
            let has_caller = matches!(
                entries.get(position + 1),
                Some(BatchEntry::Committed { .. })
            );
            match &mut entries[position] {
                BatchEntry::Transaction { steps, .. } => {
                    *steps = deltas.finished(*steps);
                    if steps.is_empty() && !has_caller {
                        continue;
                    }
                }
                BatchEntry::For(_, message) => {
                    if let ToConnection::Block { ops, .. } = &mut **message {
                        ops.finish(deltas);
                    }
                }
                _ => {}
            }
            entries.swap(kept, position);
            kept += 1;
        }
        entries.truncate(kept);
        receipt.0.get_or_init(|| batch.into()).clone()
    }
}

impl UnfinishedBatch {
    pub(crate) fn new(batch: DeltaBatch) -> (UnfinishedBatch, BatchReceipt) {
        let (batch, receipt) = (Box::new(batch), BatchReceipt::default());
        let kept = receipt.clone();
        (UnfinishedBatch { batch, receipt }, kept)
    }
}

impl BatchReceipt {
    /// A batch that was dropped on its way counts as read.
    pub fn is_read(&self) -> bool {
        Arc::strong_count(&self.0) == 1 && self.0.get().is_none_or(|it| Arc::strong_count(it) == 1)
    }

    pub fn into_batch(self) -> Option<DeltaBatch> {
        Arc::into_inner(Arc::into_inner(self.0)?.into_inner()?)
    }
}
