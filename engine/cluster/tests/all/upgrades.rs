//! Nodes whose programs know different format levels.

use worldkeep_cluster::{Event, Fatal, UpgradeObstacle, VoterId, level_of_log};
use worldkeep_log::Storage;
use worldkeep_schema::FIRST_FORMAT_LEVEL;

use crate::copies::with_copies;
use crate::harness::{Cluster, FIRST_EDGE, Name, ms, tiny};

const NEXT: u32 = FIRST_FORMAT_LEVEL + 1;

fn restart_with(cluster: &mut Cluster, name: Name, releases_ahead: u32) {
    cluster.kill(name);
    cluster.machine(name).releases_ahead = releases_ahead;
    cluster.start(name);
}

fn check(cluster: &mut Cluster) -> Result<(), UpgradeObstacle> {
    cluster.run(ms(5_000));
    cluster
        .status(cluster.leader().unwrap())
        .check_programs(NEXT)
}

fn upgraded(edges: u32) -> Cluster {
    let mut cluster = with_copies(1, tiny(), &[1, 2, 3]);
    (0..edges).for_each(|edge| cluster.start(FIRST_EDGE + edge));
    for name in cluster.up() {
        assert!(check(&mut cluster).is_err());
        restart_with(&mut cluster, name, 1);
    }
    assert_eq!(check(&mut cluster), Ok(()));
    cluster
}

#[test]
fn the_primary_knows_of_any_node_with_an_older_program_however_deep_in_the_tree() {
    let mut cluster = upgraded(9);
    let mut was_deep = false;
    for name in cluster.up() {
        restart_with(&mut cluster, name, 0);
        match check(&mut cluster).unwrap_err() {
            UpgradeObstacle::OldEdge(..) => was_deep |= cluster.source(name) >= Some(FIRST_EDGE),
            obstacle => assert_eq!(
                obstacle,
                UpgradeObstacle::OldProgram(VoterId(name), NEXT - 1)
            ),
        }
        restart_with(&mut cluster, name, 1);
        assert_eq!(check(&mut cluster), Ok(()));
    }
    assert!(was_deep);
    cluster.cut_power(6);
    assert_eq!(
        check(&mut cluster),
        Err(UpgradeObstacle::Unheard(VoterId(6)))
    );
}

#[test]
fn an_older_program_stops_at_the_first_word_of_the_new_level_and_each_disk_names_it() {
    let mut cluster = upgraded(1);
    let [_, standby, _] = cluster.roles();
    let late = [standby, 5, FIRST_EDGE];
    late.into_iter().for_each(|name| cluster.kill(name));
    for name in cluster.up() {
        cluster.inject(name, Event::FormatLevel(NEXT));
    }
    cluster.run_loaded(ms(300));
    for name in late {
        cluster.machine(name).may_stop = true;
        cluster.machine(name).releases_ahead = 0;
        cluster.start(name);
        cluster.run(ms(1_000));
        assert!(matches!(
            cluster.machine(name).fatal,
            Some(Fatal::NewerFormat(_))
        ));
    }
    cluster.settle();
    for name in cluster.up() {
        let disk = Storage::open(cluster.machine(name).disk.copy(), Default::default());
        assert_eq!(
            level_of_log(&disk.unwrap().recovered.metadata.unwrap()),
            NEXT
        );
    }
}
