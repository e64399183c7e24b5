//! An operator chooses the history of a disk that has come back, over the one that two voters run.

use worldkeep_cluster::{Command, Tuning};
use worldkeep_log::{Disk, MemoryDisk};

use crate::harness::{Cluster, Name, Referee, ms};
use crate::losses::{assert_waits_for_operator, copies, empty, restart_from};
use crate::rollbacks::{
    assert_nobody_serves, consent, pass_terms, restart_voters_on_new_links, snapshot_all,
};

/// Whether the history of voter 3 has had more terms, and for how many seconds it has been back.
const CASES: [(bool, u64); 4] = [(true, 0), (true, 60), (false, 0), (false, 60)];

/// Also returns the disks that voters 1 and 2 had in the history of voter 3, and its referee.
fn with_two_histories(
    (has_more_terms, seconds): (bool, u64),
) -> (Cluster, [(Name, MemoryDisk); 2], Referee) {
    println!("more terms: {has_more_terms}, back for {seconds} s");
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    let put_back = snapshot_all(&mut cluster);
    pass_terms(&mut cluster, if has_more_terms { 5 } else { 0 });
    cluster.run(ms(1_000));
    let [first, second, third] = copies(&mut cluster, [1, 2, 3]);
    let referee = cluster.referee.clone();
    restart_voters_on_new_links(&mut cluster, put_back);
    pass_terms(&mut cluster, if has_more_terms { 0 } else { 5 });
    cluster.kill(3);
    cluster.round_trip(1);
    restart_from(&mut cluster, [third]);
    assert_waits_for_operator(&mut cluster, &[3]);
    cluster.run(ms(1_000 * seconds));
    (cluster, [first, second], referee)
}

pub fn start_with_unreadable(cluster: &mut Cluster, voter: Name, prefix: &str) {
    let disk = cluster.machine(voter).disk.clone();
    let names = disk.list().unwrap().into_iter();
    (names.filter(|it| it.starts_with(prefix))).for_each(|it| disk.make_unreadable(&it, 0));
    if prefix.is_empty() {
        disk.fail_reads();
    }
    cluster.start(voter);
    disk.heal_reads();
}

#[test]
fn the_chosen_history_serves_whether_the_other_is_given_up_at_once_or_voter_by_voter() {
    for case in CASES {
        for (are_emptied, pause) in [true, false]
            .into_iter()
            .flat_map(|it| [(it, 0), (it, 5), (it, 60)])
        {
            let (mut cluster, right_disks, referee) = with_two_histories(case);
            println!("emptied: {are_emptied}, {pause} s apart");
            let [first, second] = match are_emptied {
                true => [empty(1), empty(2)],
                false => right_disks,
            };
            restart_from(&mut cluster, [first]);
            cluster.run(ms(1_000 * pause));
            cluster.referee = referee;
            restart_from(&mut cluster, [second]);
            let records = cluster.referee.records();
            (1..=3).for_each(|voter| cluster.process(voter).records_at_start = records);
            if are_emptied {
                consent(&mut cluster);
            }
            cluster.settle();
        }
    }
}

#[test]
fn voters_that_cannot_read_their_files_do_not_pass_for_emptied_ones() {
    for case in CASES {
        for (prefix, restarts_third) in ["", "log-", "checkpoint-"]
            .into_iter()
            .flat_map(|it| [(it, false), (it, true)])
        {
            let (mut cluster, ..) = with_two_histories(case);
            println!("files {prefix}*, voter 3 restarts: {restarts_third}");
            (1..=2).for_each(|voter| cluster.kill(voter));
            if restarts_third {
                cluster.kill(3);
                cluster.start(3);
            }
            (1..=2).for_each(|voter| start_with_unreadable(&mut cluster, voter, prefix));
            assert_nobody_serves(&mut cluster);
            let [first, second] = copies(&mut cluster, [1, 2]);
            restart_from(&mut cluster, [first, second, empty(3)]);
            cluster.run(ms(4_000));
            // That start could not tell how far the logs went. The referee requires every record.
            (1..=3).for_each(|voter| _ = cluster.command(voter, Command::AcceptLoss));
            cluster.settle();
        }
    }
}

#[test]
fn the_running_history_goes_on_once_the_other_is_emptied_too() {
    for case in CASES {
        let (mut cluster, ..) = with_two_histories(case);
        restart_from(&mut cluster, [empty(1)]);
        assert_waits_for_operator(&mut cluster, &[1]);
        restart_from(&mut cluster, [empty(3)]);
        cluster.run(ms(4_000));
        (1..=3).for_each(|voter| _ = cluster.command(voter, Command::AcceptLoss));
        cluster.settle();
    }
}

#[test]
fn both_voters_restart_beside_a_disk_that_is_set_aside_and_out() {
    let (mut cluster, ..) = with_two_histories((true, 60));
    let disks = copies(&mut cluster, [1, 2]);
    restart_from(&mut cluster, disks);
    cluster.round_trip(1);
}

#[test]
fn an_emptied_voter_does_not_forget_the_other_history_while_its_voter_pauses() {
    let (mut cluster, ..) = with_two_histories((true, 60));
    restart_from(&mut cluster, [empty(1)]);
    cluster.run(ms(1_000));
    cluster.pause(3, cluster.now + ms(3_000));
    assert_waits_for_operator(&mut cluster, &[1]);
}

#[test]
fn the_spare_does_not_get_the_seat_of_a_history_that_may_yet_be_chosen() {
    let (mut cluster, ..) = with_two_histories((true, 0));
    cluster.spare = Some(4);
    let disks = copies(&mut cluster, [1, 2, 3, 4]);
    restart_from(&mut cluster, disks);
    cluster.round_trip(4);
    cluster.run(ms(40_000));
    assert!(!cluster.status(4).role.is_voter());
}
