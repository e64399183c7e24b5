//! Counts and simulated times for the documentation. Run them with
//! `cargo test -p worldkeep-cluster -- --ignored --nocapture --test-threads 1`.

use std::time::Duration;

use worldkeep_cluster::{Counters, Tuning};

use crate::edges::depth;
use crate::harness::{Cluster, FIRST_EDGE, Name, ms};
use crate::links::give_clients;
use crate::voters::failover_times;

const CALLS_PER_MILLISECOND: u32 = 60;

/// Makes a record of about 55 bytes.
const PADDING: u32 = 42;

fn percentile(sorted: &[Duration], share: f64) -> f64 {
    sorted[((sorted.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3
}

fn deepest(cluster: &Cluster) -> usize {
    cluster
        .edges()
        .iter()
        .map(|edge| depth(cluster, *edge))
        .max()
        .unwrap_or(0)
}

/// Prints one table row: what one second of calls, spread over the edges, costs each kind of node.
fn measure_feed(label: &str, tuning: Tuning, edges: u32) {
    let mut cluster = Cluster::new(1, tuning, edges);
    let edge_names = cluster.edges();
    give_clients(&mut cluster, &edge_names);
    cluster.run(ms(6_000));
    let before: Vec<_> = cluster
        .up()
        .into_iter()
        .map(|name| (name, cluster.status(name).counters))
        .collect();
    cluster.latencies.clear();
    for _ in 0..10_000 {
        for _ in 0..CALLS_PER_MILLISECOND / 10 {
            let edge = FIRST_EDGE + cluster.rng.u32(..edges);
            cluster.submit(edge, PADDING);
        }
        cluster.run(Duration::from_micros(100));
    }
    let primary = cluster.roles()[0];
    let most = |among: &dyn Fn(Name) -> bool, count: fn(&Counters) -> u64| {
        let chosen = before.iter().filter(|(name, _)| among(*name));
        chosen
            .map(|(name, old)| count(&cluster.status(*name).counters) - count(old))
            .max()
            .unwrap()
    };
    let cost = |among: &dyn Fn(Name) -> bool| {
        let (sent, received) = (
            most(among, |c| c.messages_sent),
            most(among, |c| c.messages_received),
        );
        format!(
            "{sent} / {received} / {:.1}",
            most(among, |c| c.bytes_sent) as f64 / 1e6
        )
    };
    let costs = [
        cost(&|name| name == primary),
        cost(&|name| name != primary && name < FIRST_EDGE),
        cost(&|name| name >= FIRST_EDGE),
    ];
    cluster.latencies.sort();
    let (median, p99) = (
        percentile(&cluster.latencies, 0.5),
        percentile(&cluster.latencies, 0.99),
    );
    println!(
        "| {label} | {edges} | {} | {} | {median:.1} / {p99:.1} |",
        costs.join(" | "),
        deepest(&cluster)
    );
}

#[test]
#[ignore = "prints a table"]
fn feed_costs() {
    println!(
        "\nmessages sent / received / MB sent by: primary, busiest standby, busiest edge; depth; round trip p50 / p99 ms"
    );
    for edges in [10, 30, 100, 250] {
        measure_feed("tree", Tuning::default(), edges);
    }
    for fanout in [3, 12, usize::MAX] {
        measure_feed(
            &format!("fanout {fanout}"),
            Tuning {
                voter_fanout: fanout,
                fanout,
                ..Tuning::default()
            },
            250,
        );
    }
}

#[test]
#[ignore = "prints a table"]
fn tree_depth_under_churn() {
    let mut cluster = Cluster::new(1, Tuning::default(), 250);
    let depths = (0..60).map(|round| {
        cluster.run(ms(5_000));
        let depth = deepest(&cluster);
        let relays = cluster
            .edges()
            .into_iter()
            .filter(|edge| cluster.status(*edge).children > 0)
            .collect();
        let victims: Vec<_> = if round % 2 == 0 {
            relays
        } else {
            cluster.voters.clone()
        };
        let victim = cluster.rng.choice(victims).unwrap();
        cluster.cut_power(victim);
        cluster.run(ms(3_000));
        cluster.start(victim);
        depth
    });
    println!(
        "\ndepth of 250 edges before each loss of a relay or a voter: {:?}",
        depths.collect::<Vec<_>>()
    );
}

#[test]
#[ignore = "prints a table"]
fn failover() {
    for (label, fault) in [
        ("killed", Cluster::kill as fn(&mut Cluster, Name)),
        ("cut off", Cluster::isolate),
        ("deaf", Cluster::deafen),
    ] {
        let times = failover_times(1_000, fault);
        let [median, p99, worst] = [0.5, 0.99, 1.0].map(|share| percentile(&times, share));
        println!("\nprimary {label}: p50 {median} ms, p99 {p99} ms, worst {worst} ms");
    }
}

#[test]
#[ignore = "needs about 3 GB of memory"]
fn a_migration_of_300_megabytes() {
    let mut cluster = Cluster::new(1, Tuning::default(), 1);
    cluster.network.bytes_per_second = Some(400_000_000);
    let ([primary, ..], records) = (cluster.roles(), cluster.referee.records());
    cluster.submit(primary, 300 << 20);
    let took = cluster.run_until(ms(990), "the batch", |cluster| {
        cluster.referee.records() > records
    });
    cluster.settle();
    assert_eq!(cluster.referee.terms_led(), 1);
    println!(
        "\ndurable after {took:?} at 400 MB/s; the edge loaded {} image",
        cluster.status(FIRST_EDGE).counters.restores
    );
}

#[test]
#[ignore = "prints a table"]
fn commit_latency_on_slow_hops() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    cluster.network.delay = ms(2);
    cluster.run(ms(200));
    let [primary, standby, _] = cluster.roles();
    for (label, voter) in [("primary", primary), ("standby", standby)] {
        cluster.latencies.clear();
        for _ in 0..10_000 {
            cluster.submit(voter, PADDING);
            cluster.run(Duration::from_micros(100));
        }
        cluster.latencies.sort();
        let [median, p99] = [0.5, 0.99].map(|share| percentile(&cluster.latencies, share));
        println!("\nround trip at a {label}, 2 ms hops: p50 {median:.1} ms, p99 {p99:.1} ms");
    }
}

#[test]
#[ignore = "prints a table"]
fn latency_through_edges() {
    println!("\n20 edges, links of 0.9 ms and syncs of 1 ms, so at least 3.7 ms");
    for calls_per_second in [1_000, 60_000] {
        let mut cluster = Cluster::new(1, Tuning::default(), 20);
        cluster.network.delay = Duration::from_micros(750);
        let edges = cluster.edges();
        give_clients(&mut cluster, &edges);
        cluster.run(ms(6_000));
        cluster.latencies.clear();
        let counters = |cluster: &Cluster| cluster.status(cluster.roles()[0]).counters;
        let before = counters(&cluster);
        for _ in 0..calls_per_second {
            let edge = *cluster.rng.choice(&edges).unwrap();
            cluster.submit(edge, PADDING);
            cluster.run(Duration::from_secs(1) / calls_per_second);
        }
        cluster.latencies.sort();
        let [median, p99] = [0.5, 0.99].map(|share| percentile(&cluster.latencies, share));
        let sent = counters(&cluster).messages_sent - before.messages_sent;
        let received = counters(&cluster).messages_received - before.messages_received;
        println!(
            "{calls_per_second} calls a second: p50 {median:.2} ms, p99 {p99:.2} ms; \
             the primary sends {sent} messages and gets {received}"
        );
    }
}
