//! A stall that all disks share, as on common storage.

use crate::harness::{Cluster, ms, tiny};

#[test]
fn a_primary_whose_disk_alone_stays_hung_is_replaced_soon_after_the_others_recover() {
    for (seed, stall) in (0..).zip([5_000, 20_000, 45_000]) {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let [primary, standby, other] = cluster.roles();
        for (voter, length) in [(primary, 3_600_000), (standby, stall), (other, stall)] {
            cluster.machine(voter).disk_stalled_until = cluster.now + ms(length);
        }
        let input = cluster.submit(standby, 10);
        cluster.run(ms(stall));
        cluster.run_until(ms(4_000), "a commit", |cluster| {
            !cluster.process(standby).unconfirmed.contains_key(&input)
        });
    }
}
