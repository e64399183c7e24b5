//! The feed on links that are narrow, long or lossy. All times are simulated.

use std::time::Duration;

use worldkeep_cluster::Tuning;

use crate::harness::{Cluster, FIRST_EDGE, Name, ms};

const VOTERS: [Name; 3] = [1, 2, 3];

fn narrow(cluster: &mut Cluster, bytes_per_second: u32) {
    cluster.network.uplinks = VOTERS.map(|voter| (voter, bytes_per_second)).into();
}

fn import(cluster: &mut Cluster, megabytes: u32) {
    for _ in 0..5 * megabytes {
        cluster.submit(cluster.roles()[0], 200_000);
        cluster.run(ms(5));
    }
}

fn voters_sent(cluster: &Cluster) -> u64 {
    let sent = VOTERS.map(|voter| cluster.status(voter).counters.bytes_sent);
    sent.iter().sum()
}

#[track_caller]
fn catch_up(cluster: &mut Cluster, limit: Duration) -> Duration {
    cluster.run_until(limit, "the edges catch up", |cluster| {
        let end = cluster.status(cluster.roles()[0]).durable;
        (cluster.edges().iter()).all(|edge| cluster.status(*edge).released == end)
    })
}

#[test]
fn edges_that_are_behind_catch_up_at_the_speed_of_any_link() {
    for bytes_per_second in [500_000, 5_000_000, 50_000_000] {
        let mut cluster = Cluster::new(1, Tuning::default(), 8);
        cluster.run(ms(4_000));
        narrow(&mut cluster, bytes_per_second);
        let resume_at = cluster.now + ms(2_000);
        (cluster.edges().into_iter()).for_each(|edge| cluster.pause(edge, resume_at));
        import(&mut cluster, 6);
        cluster.run(resume_at.since(cluster.now));
        let before = voters_sent(&cluster);
        let needed = Duration::from_secs(4 * 6_000_000) / bytes_per_second;
        catch_up(&mut cluster, 2 * needed + ms(500));
        let sent = voters_sent(&cluster) - before;
        assert!(sent < 8 * 6_600_000, "{sent} bytes at {bytes_per_second}");
    }
}

#[test]
fn a_far_edge_joins_through_a_narrow_link_and_fills_it() {
    let mut cluster = Cluster::new(2, Tuning::default(), 0);
    import(&mut cluster, 20);
    narrow(&mut cluster, 6_250_000);
    cluster.network.separate(&VOTERS, &[FIRST_EDGE], ms(150));
    let before = voters_sent(&cluster);
    cluster.start(FIRST_EDGE);
    catch_up(&mut cluster, ms(5_500));
    assert!(voters_sent(&cluster) - before < 22_000_000);
}

#[test]
fn edges_that_join_leave_a_narrow_link_to_those_that_serve() {
    let mut cluster = Cluster::new(3, Tuning::default(), 2);
    import(&mut cluster, 20);
    cluster.settle();
    narrow(&mut cluster, 10_000_000);
    (2..4).for_each(|edge| cluster.start(FIRST_EDGE + edge));
    for _ in 0..20 {
        cluster.run(ms(50));
        let queues = VOTERS.map(|voter| cluster.network.uplink_queue(voter, cluster.now));
        assert!(queues.iter().all(|queue| *queue < ms(100)), "{queues:?}");
        assert!(cluster.round_trip(FIRST_EDGE) < ms(100));
    }
    catch_up(&mut cluster, ms(5_000));
}
