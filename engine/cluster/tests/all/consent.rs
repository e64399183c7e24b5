//! An operator's consent to a loss outlasts the voters' processes.

use worldkeep_cluster::Tuning;

use crate::harness::{Cluster, FIRST_EDGE, ms};
use crate::known_issues::commits_within;
use crate::losses::{accept_loss, assert_waits_for_operator, empty, restart_all, restart_from};
use crate::rollbacks::{restart_voters_on_new_links, snapshot_all};

/// An edge keeps a commit that a rollback has erased. One voter records that loss, and is cut off before it
/// hears of the consent, which the other two then forget.
#[test]
fn voters_ask_only_once_for_consent_to_a_loss() {
    for delay in (0..120).map(ms) {
        let mut cluster = Cluster::new(1, Tuning::default(), 1);
        let put_back = snapshot_all(&mut cluster);
        restart_all(&mut cluster, 3);
        cluster.round_trip(FIRST_EDGE);
        restart_voters_on_new_links(&mut cluster, put_back);
        assert_waits_for_operator(&mut cluster, &[1, 2, 3]);
        cluster.kill(FIRST_EDGE);
        cluster.machine(2).disk_latency = ms(200);
        accept_loss(&mut cluster, &[1, 3]);
        cluster.run(delay);
        cluster.cut_power(2);
        if !commits_within(&mut cluster, 1, ms(3_000)) {
            continue;
        }
        cluster.run(ms(500));
        cluster.cut_power(3);
        restart_from(&mut cluster, [empty(1)]);
        [2, 3].into_iter().for_each(|voter| cluster.start(voter));
        cluster.run(ms(10_000));
        let words = cluster.status(1).waiting_for.unwrap_or_default();
        assert!(!words.contains("accept-loss"), "they ask again");
    }
}
