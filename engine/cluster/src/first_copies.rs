//! Gives the primary's writer each of an edge's bundles once, by whichever way it comes first.
//!
//! Only the main way may skip a bundle. If that loses one, the edge hears of a new route and its
//! sessions send again, but the other way may begin or break without that.

use std::collections::BTreeMap;

use bytes::Bytes;
use worldkeep_schema::Moment;

use crate::context::Context;
use crate::wire::BundleLabel;
use crate::{EdgeId, Effect};

#[derive(Default)]
pub(crate) struct FirstCopies(BTreeMap<EdgeId, FromEdge>);

#[derive(Default)]
struct FromEdge {
    /// The number of the last bundle taken, and when that was.
    taken: u64,
    taken_at: Moment,
    /// Copies that came after a gap, by number. If they were dropped, a quicker way would stay
    /// ahead of the gap for as long as the edge is busy, and none of its copies would count again.
    early: BTreeMap<u64, Bytes>,
    early_bytes: usize,
}

impl FirstCopies {
    pub fn take(&mut self, cx: &mut Context, label: BundleLabel, inputs: Bytes) {
        if !self.0.contains_key(&label.edge) {
            if label.is_copy {
                return;
            }
            (self.0).retain(|_, edge| cx.is_recent(Some(edge.taken_at), cx.tuning.lag_max));
        }
        let edge = self.0.entry(label.edge).or_default();
        match label.number.saturating_sub(edge.taken) {
            0 => {}
            2.. if label.is_copy => edge.keep(cx, label.number, &inputs),
            _ => edge.deliver(cx, label.number, inputs),
        }
    }
}

impl FromEdge {
    fn keep(&mut self, cx: &Context, number: u64, inputs: &[u8]) {
        if self.early_bytes < cx.tuning.entry_bytes_max && !self.early.contains_key(&number) {
            self.early_bytes += inputs.len();
            // A slice would keep the whole of a standby's message.
            self.early.insert(number, Bytes::copy_from_slice(inputs));
        }
    }

    fn deliver(&mut self, cx: &mut Context, number: u64, inputs: Bytes) {
        (self.taken, self.taken_at) = (number, cx.now);
        cx.emit(Effect::Inputs(inputs));
        while let Some(first) = (self.early.first_entry()).filter(|it| it.key() - 1 <= self.taken) {
            let (number, inputs) = first.remove_entry();
            self.early_bytes -= inputs.len();
            if number > self.taken {
                self.taken = number;
                cx.emit(Effect::Inputs(inputs));
            }
        }
    }
}

#[test]
fn copies_that_follow_a_gap_count_as_soon_as_the_main_way_fills_it() {
    let cx = &mut Context::new(&crate::Config::new(0, Vec::new()));
    let (mut copies, edge) = (FirstCopies::default(), EdgeId(1));
    let steps: [(u64, bool, &[u8]); 9] = [
        (1, true, &[]),
        (1, false, &[1]),
        (3, true, &[]),
        (4, true, &[]),
        (2, false, &[2, 3, 4]),
        (5, true, &[5]),
        (3, false, &[]),
        (7, true, &[]),
        (8, false, &[8]),
    ];
    for (number, is_copy, expected) in steps {
        let label = BundleLabel {
            edge,
            number,
            is_copy,
        };
        copies.take(cx, label, vec![number as u8].into());
        let mut delivered = Vec::new();
        while let Some(Effect::Inputs(inputs)) = cx.poll_effect() {
            delivered.extend(inputs);
        }
        assert_eq!(delivered, expected, "after {label:?}");
    }
}
