//! Each test is expected to fail, as docs/known-issues.md says.

use crate::rig::{NOTES, Rig, hello};
use crate::stalls::{calling, milliseconds_to_outcome_beside};
use worldkeep_protocol::CloseReason;

/// A reader at 100 Mbit/s watches so many ticks of 6 MB, a tenth of a second apart.
fn close_reason_after_large_ticks(ticks: usize) -> Option<CloseReason> {
    const BYTES_PER_MILLISECOND: usize = 12_500;
    let mut rig = Rig::new(Default::default());
    let (author, reader) = (rig.join(hello(0, &[])), rig.join(hello(2, &[NOTES])));
    rig.wire(reader).stalled = true;
    for ms in 0..ticks * 600 {
        if ms % 100 == 0 && ms / 100 < ticks {
            rig.request(author, calling(&rig, "tick", Vec::new()));
        }
        rig.run_ms(1);
        let wire = rig.wire(reader);
        let written: usize = wire.frames.iter().map(|(_, frame)| frame.len()).sum();
        if written <= ms * BYTES_PER_MILLISECOND && !wire.closed {
            rig.unstall(reader);
            rig.wire(reader).stalled = true;
        }
    }
    let heard = rig.heard(reader);
    assert!(heard.transactions.len() == ticks || heard.close_reason().is_some());
    heard.close_reason().cloned()
}

#[test]
#[should_panic(expected = "the reader is closed: Some(Lagging)")]
fn a_few_large_ticks_in_a_row_close_no_reader() {
    assert_eq!(close_reason_after_large_ticks(2), None);
    let reason = close_reason_after_large_ticks(4);
    assert!(reason.is_none(), "the reader is closed: {reason:?}");
}

#[test]
#[should_panic(expected = "a move takes seconds to show")]
fn a_slow_view_keeps_up_on_a_busy_node() {
    let [alone, beside_crowd] = [0, 24].map(milliseconds_to_outcome_beside);
    assert!(alone < 1000, "{alone}");
    assert!(
        beside_crowd < 2000,
        "a move takes seconds to show: {beside_crowd} ms"
    );
}
