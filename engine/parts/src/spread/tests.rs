//! The directory against a model of its nodes, in which each report and each move is a period late.

use super::*;
use worldkeep_cluster::EdgeId;

#[derive(Clone, Default)]
struct Node {
    report: Report,
    is_unlisted: bool,
    /// How many players fill one of its threads.
    players_per_thread: f32,
    /// With more players it falls behind the log, by a second a period at twice as many.
    keeps_up_with: f32,
    /// In seconds.
    backlog: f32,
    /// Since the last period.
    arrivals: u32,
}

struct Model {
    /// The first is the primary.
    nodes: Vec<Node>,
    directory: Directory,
    now: Moment,
    last_reports: Vec<Report>,
    /// Set behind a balancer that takes the nodes in turn.
    turn: Option<usize>,
    /// A player who arrives is as much work in that period as so many who play.
    arrival_cost: f32,
    asks: u32,
    moves: u32,
    moves_in_a_period_max: u32,
}

fn peer(at: usize) -> Peer {
    EdgeId(at as u64).into()
}

impl Model {
    fn new(players: &[u32]) -> Self {
        let node = |(at, &players): (usize, _)| Node {
            report: Report {
                names: vec![at.to_string()],
                is_open: true,
                threads: 2,
                players,
                round_trips: vec![(VoterId(1), Duration::from_millis(1))],
                ..Report::default()
            },
            is_unlisted: false,
            players_per_thread: 5000.0,
            keeps_up_with: 1e6,
            backlog: 0.0,
            arrivals: 0,
        };
        let mut directory = Directory::new(16);
        directory.lead(Moment(0), peer(0));
        Model {
            nodes: players.iter().enumerate().map(node).collect(),
            directory,
            now: Moment(0),
            last_reports: Vec::new(),
            turn: None,
            arrival_cost: 0.0,
            asks: 0,
            moves: 0,
            moves_in_a_period_max: 0,
        }
    }

    /// Returns each node's players.
    fn run(&mut self, periods: u32) -> Vec<u32> {
        (0..periods).for_each(|period| self.run_period(period));
        self.nodes.iter().map(|it| it.report.players).collect()
    }

    fn run_period(&mut self, period: u32) {
        self.now = self.now + PERIOD;
        for (at, node) in self.nodes.iter_mut().enumerate() {
            let noise = 1.0 + 0.15 * (period as f32 * 1.7 + at as f32).sin();
            let players = node.report.players as f32;
            let room = node.report.threads as f32 * node.players_per_thread;
            let arrivals = std::mem::take(&mut node.arrivals) as f32 * self.arrival_cost;
            let growth = ((players + arrivals + 1.0) / node.keeps_up_with - 1.0).min(1.0);
            let lasting_delay = Duration::from_secs_f32(node.backlog * f32::from(growth >= 0.0));
            node.backlog = (node.backlog + growth).max(0.0);
            node.report.load = Load {
                fullness: (noise * players / room).min(1.0),
                delay: Duration::from_secs_f32(node.backlog + 0.01 * noise),
                lasting_delay,
            };
            // A limit below that of its threads stays hidden from a node.
            node.report.players_max.0 = (room < node.keeps_up_with).then_some((0.9 * room) as u32);
            let slowness = Duration::from_millis(20) * u32::from(node.keeps_up_with < 1.0);
            node.report.symptoms.0.slowness = Some(Symptom {
                lasting: slowness,
                recent: slowness,
            });
        }
        let reports = self.nodes.iter().map(|it| it.report.clone()).collect();
        for (at, report) in (0..).zip(std::mem::replace(&mut self.last_reports, reports)) {
            self.directory.note(self.now, peer(at), report);
        }
        let (advice, moves) = (self.directory.advise_for_period(self.now), self.moves);
        for (from, (_, own)) in advice.iter().enumerate() {
            let roomy = Vec::from_iter(own.destinations.iter().filter(|it| it.room > 0));
            let excess = self.nodes[from].report.players.saturating_sub(own.share);
            for _ in 0..own.send.min(excess) {
                self.asks += 1;
                self.turn = self.turn.map(|turn| (turn + 1) % self.nodes.len());
                let named = roomy[self.asks as usize % roomy.len()].names[0].parse();
                let to = self.turn.unwrap_or(named.unwrap());
                let Node {
                    report,
                    is_unlisted,
                    ..
                } = &mut self.nodes[to];
                if !*is_unlisted && report.players < advice[to].1.share {
                    (report.players, report.arrivals) = (report.players + 1, report.arrivals + 1);
                    self.nodes[from].report.players -= 1;
                    self.nodes[to].arrivals += 1;
                    self.moves += 1;
                }
            }
        }
        self.moves_in_a_period_max = self.moves_in_a_period_max.max(self.moves - moves);
    }

    #[track_caller]
    fn assert_at_rest(&mut self) {
        let asks = self.asks;
        let players = self.run(300);
        assert_eq!(self.asks, asks, "{players:?}");
    }
}

#[test]
fn players_leave_the_primary_and_each_moves_once() {
    let mut model = Model::new(&[3000, 0, 0, 0]);
    model.nodes[3].report.threads = 4;
    assert_eq!(model.run(45), [0, 750, 750, 1500]);
    assert!(model.moves == 3000 && model.moves_in_a_period_max <= 3000 / 8);
    model.assert_at_rest();
}

#[test]
fn a_handful_of_players_and_a_balanced_peak_are_left_alone() {
    Model::new(&[16, 0, 0]).assert_at_rest();
    Model::new(&[6200, 5900, 6000]).assert_at_rest();
    Model::new(&[12_000, 11_500, 12_500]).assert_at_rest();
    Model::new(&[0, 5000, 5200, 4900]).assert_at_rest();
}

#[test]
fn the_primary_takes_players_only_as_far_as_the_others_lack_room() {
    let mut model = Model::new(&[0, 9000, 9000]);
    let players = model.run(200);
    assert!((3000..=6000).contains(&players[0]), "{players:?}");
    model.assert_at_rest();
}

#[test]
fn an_added_edge_fills_even_behind_a_balancer() {
    for (turn, periods) in [(None, 30), (Some(0), 600)] {
        let mut players = [2000; 22];
        (players[0], players[21]) = (0, 0);
        let mut model = Model::new(&players);
        model.turn = turn;
        let players = model.run(periods);
        assert!(
            players[21] > 1800 && players[21] == model.moves,
            "{players:?}"
        );
        assert!(model.moves_in_a_period_max <= 2000 / 4);
        model.assert_at_rest();
    }
}

#[test]
fn nodes_that_players_cannot_reach_cost_few_attempts_and_keep_no_edge_empty() {
    let mut model = Model::new(&[0, 0, 0, 3000, 3000, 0]);
    model.nodes[..3]
        .iter_mut()
        .for_each(|it| it.is_unlisted = true);
    let players = model.run(60);
    assert!(players[5] > 1900, "{players:?}");
    let (asks, moves) = (model.asks, model.moves);
    model.run(600);
    assert!(model.asks - asks < 2 * 600 && model.moves - moves < 100);
}

#[test]
fn players_stay_in_their_region() {
    let mut model = Model::new(&[0, 100, 100, 3000, 0]);
    for far in &mut model.nodes[3..] {
        far.report.round_trips[0].1 = Duration::from_millis(80);
    }
    let players = model.run(60);
    assert!(
        players[..3] == [0, 100, 100] && players[4] > 1450,
        "{players:?}"
    );
    model.assert_at_rest();
}

#[test]
fn a_slow_node_gets_fewer() {
    let mut model = Model::new(&[0, 2000, 2000, 2000, 2000]);
    model.nodes[4].players_per_thread = 750.0;
    let players = model.run(200);
    assert!((800..1400).contains(&players[4]), "{players:?}");
    model.assert_at_rest();
}

#[test]
fn a_node_that_stays_behind_gives_players_to_all_others_until_it_keeps_up() {
    let mut model = Model::new(&[0, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000]);
    model.run(10);
    model.nodes[8].keeps_up_with = 1800.0;
    let players = model.run(12);
    assert_eq!(model.nodes[8].backlog, 0.0, "{players:?}");
    let players = model.run(50);
    let (least, most) = (players[1..8].iter().min(), players[1..8].iter().max());
    assert!(most.unwrap() - least.unwrap() < 100, "{players:?}");
    assert!(model.moves <= 2000 && model.moves_in_a_period_max <= 1100);

    // It is tried again ever more rarely, and filled once it is well.
    model.run(3600);
    assert!(model.moves < 7 * 4000, "{}", model.moves);
    model.nodes[8].keeps_up_with = 1e6;
    assert!(model.run(2000)[8] > 1900);
    model.assert_at_rest();
}

#[test]
fn a_node_that_is_behind_even_without_players_stays_empty_though_the_others_are_busy() {
    let mut model = Model::new(&[9500; 12]);
    model.nodes[11].keeps_up_with = 0.5;
    assert!(model.run(3)[11] < 7000);
    assert_eq!(model.run(10)[11], 0);
    model.assert_at_rest();
}

#[test]
fn a_late_node_is_relieved_as_soon_as_moves_succeed_again() {
    let mut model = Model::new(&[0, 2000, 2000, 2000, 2000]);
    model.nodes[4].keeps_up_with = 0.5;
    for (moves_fail, players_left) in [(true, 2000), (false, 0)] {
        (model.nodes.iter_mut()).for_each(|it| it.is_unlisted = moves_fail);
        assert_eq!(model.run(12)[4], players_left);
    }
}

#[test]
fn a_node_that_took_all_of_a_late_ones_players_is_relieved_in_its_turn() {
    let mut model = Model::new(&[0, 300, 300]);
    model.nodes[1].keeps_up_with = 0.5;
    assert_eq!(model.run(12), [0, 0, 600]);
    (model.nodes[1].keeps_up_with, model.nodes[1].backlog) = (1e6, 0.0);
    model.nodes[2].keeps_up_with = 0.5;
    assert_eq!(model.run(20)[2], 0);
}

#[test]
fn a_late_node_keeps_those_for_whom_there_is_no_room() {
    let mut model = Model::new(&[9500; 3]);
    model.nodes[2].keeps_up_with = 1000.0;
    let players = model.run(100);
    assert!((6500..6800).contains(&players[2]), "{players:?}");
    model.assert_at_rest();
}

#[test]
fn a_node_that_was_late_before_any_player_came_keeps_those_who_come() {
    let mut model = Model::new(&[0; 4]);
    model.nodes[3].keeps_up_with = 0.5;
    model.run(5);
    model.nodes[3].keeps_up_with = 1e6;
    model.run(10);
    (model.nodes[1..].iter_mut()).for_each(|it| it.report.players = 1000);
    assert_eq!(model.run(30), [0, 1000, 1000, 1000]);
}

#[test]
fn many_late_nodes_do_not_overload_those_that_look_roomy() {
    // The primary may take more if it really has room.
    for first_limited in [0, 1] {
        let mut model = Model::new(&[1000; 13]);
        model.nodes[0].report.players = 0;
        for (at, node) in model.nodes.iter_mut().enumerate().skip(first_limited) {
            node.keeps_up_with = if at % 3 == 0 && at > 0 { 200.0 } else { 1300.0 };
        }
        for _ in 0..50 {
            let players = model.run(1);
            let limited = &players[first_limited..];
            assert!(limited.iter().all(|&it| it < 1300), "{players:?}");
        }
    }
}

/// As in a run with 200,000 players: the edges' networks are nearly full, while their threads look idle.
#[test]
fn relieving_a_quarter_of_many_full_nodes_makes_no_other_late() {
    let mut model = Model::new(&[3400; 61]);
    (model.nodes[0].report.players, model.arrival_cost) = (0, 3.0);
    for (at, node) in model.nodes.iter_mut().enumerate() {
        node.players_per_thread = 8500.0;
        node.keeps_up_with = if at % 4 == 1 { 1500.0 } else { 3900.0 };
    }
    for period in 0..120 {
        model.run(1);
        let sound = model.nodes.iter().filter(|it| it.keeps_up_with > 3400.0);
        let late = sound.filter(|it| it.backlog > 0.0).count();
        assert_eq!(late, 0, "so many more nodes are late in period {period}");
    }
    assert!(model.moves > 3000 && model.moves_in_a_period_max <= 3000);
}

#[test]
fn nobody_moves_while_most_nodes_refuse_calls() {
    let mut model = Model::new(&[0, 6000, 6000, 6000, 0]);
    model.nodes[3].keeps_up_with = 3000.0;
    (model.nodes[1..3].iter_mut()).for_each(|it| it.report.is_refusing.0 = true);
    model.run(20);
    assert_eq!(model.asks, 0);
    model.nodes[2].report.is_refusing.0 = false;
    assert!(model.run(20)[3] <= 3000);
}

#[test]
fn a_node_that_comes_back_is_refilled_in_seconds_and_more_slowly_once_that_makes_it_late() {
    for (arrival_cost, seconds, backlog_max) in [(3.0, 10, 0.0), (12.0, 60, 0.75)] {
        let mut model = Model::new(&[13_300, 13_300, 13_300]);
        model.arrival_cost = arrival_cost;
        model.run(5);
        let mut back = model.nodes[2].clone();
        (back.report.players, back.report.names) = (0, vec!["3".into()]);
        back.keeps_up_with = 16_000.0;
        model.nodes.push(back);
        for _ in 0..seconds {
            model.run(1);
            assert!(
                model.nodes[3].backlog <= backlog_max,
                "{}",
                model.nodes[3].backlog
            );
        }
        assert!(model.run(0)[3] > 9000, "{:?}", model.run(0));
        model.run(30);
        model.assert_at_rest();
    }
}

/// The first node is to be emptied, or the last filled. Each keeps up with so many times the players that it ends with.
fn assert_a_refill_delays_nobody(room: f32) {
    let mut added_edge = vec![2000; 22];
    (added_edge[0], added_edge[21]) = (0, 0);
    for players in [
        vec![3000, 0, 0, 0],
        added_edge,
        vec![0, 8000, 8000, 8000, 0],
    ] {
        let mut model = Model::new(&players);
        let each = players.iter().sum::<u32>() / (players.len() as u32 - 1);
        model.arrival_cost = 3.0;
        for node in &mut model.nodes {
            node.keeps_up_with = (room * each as f32).max(node.report.players as f32 + 1.0);
        }
        for period in 0..60 {
            let now = model.run(1);
            let late = model.nodes.iter().map(|it| it.backlog).fold(0.0, f32::max);
            assert!(
                late == 0.0,
                "players wait {late} s in period {period}: {now:?}"
            );
        }
        let now = model.run(0);
        assert!(now[now.len() - 1] > each / 10 * 9, "{now:?}");
    }
}

#[test]
fn a_refill_delays_no_player_of_a_node_that_ends_half_full() {
    assert_a_refill_delays_nobody(1.8);
}

/// An open bug: see journal/bugs/a-refill-delays-the-players-who-came-first.md.
#[test]
#[should_panic(expected = "players wait")]
fn a_refill_delays_no_player_of_a_node_that_ends_two_thirds_full() {
    assert_a_refill_delays_nobody(1.5);
}

#[test]
fn a_lost_nodes_players_are_to_go_to_open_nodes_and_mostly_where_the_room_is() {
    let mut model = Model::new(&[4000, 12_000, 19_000, 5000, 0]);
    model.nodes[4].report.is_open = false;
    model.run(2);
    let advice = model.directory.advise_for_drain(model.now);
    let mut survivors = advice[1].1.survivors.0.clone().unwrap();
    survivors.sort_by_key(|it| it.room);
    let [full, half_full, empty] = &survivors[..] else {
        panic!("{survivors:?}");
    };
    assert_eq!([&full.names[0], &empty.names[0]], ["2", "0"]);
    assert!(10 * full.room < half_full.room && empty.room < 2 * half_full.room);
}

#[test]
fn notes_of_0_3_0_and_0_4_0_are_understood() {
    let advice = Note::Advice(Advice::default()).to_bytes();
    let report = Note::Report(Report::default()).to_bytes();
    let added_to_advice = (0u32, None::<Finding>).to_bytes().len();
    let added_to_report = (None::<u32>, Symptoms::default()).to_bytes().len();
    for (note, added) in [(advice, added_to_advice), (report, added_to_report)] {
        for missing in [added, added + 1] {
            Note::from_bytes(&note[..note.len() - missing])
                .map(drop)
                .unwrap();
        }
    }
}

#[test]
fn a_passing_stall_and_a_world_that_is_too_busy_move_nobody() {
    let mut model = Model::new(&[0, 2000, 2000, 2000, 2000]);
    for stall in [0.3, 1.0, 2.0, 3.0] {
        (model.nodes[4].keeps_up_with, model.nodes[4].backlog) = (6000.0, stall);
        model.run(10);
    }
    (model.nodes.iter_mut().zip([1500, 1600, 1700, 1750, 1500]))
        .for_each(|(node, players)| node.keeps_up_with = players as f32);
    model.run(60);
    assert_eq!(model.asks, 0);
}

#[test]
fn the_slack_is_that_of_the_middle_player() {
    for (players, middle_ms) in [([0, 0, 0], 0), ([0, 9, 5], 2), ([5, 4, 10], 3)] {
        let mut model = Model::new(&players);
        for (ms, node) in (1..).zip(&mut model.nodes) {
            node.report.slack = Duration::from_millis(ms);
        }
        model.run(2);
        assert_eq!(model.directory.players_slack().as_millis(), middle_ms);
    }
}

#[test]
fn nobody_moves_while_a_crowd_logs_in() {
    let mut model = Model::new(&[500, 0, 0]);
    for _ in 0..15 {
        model.nodes[0].report.players += 200;
        model.run(1);
    }
    assert_eq!(model.asks, 0);
}

#[test]
fn the_primary_takes_its_part_of_a_drain_unless_the_others_have_much_room() {
    for (each, primarys_share) in [(3000, 4000), (1500, 0)] {
        let mut model = Model::new(&[each; 4]);
        model.run(2);
        let report = Report {
            is_open: false,
            ..model.last_reports[3].clone()
        };
        model.directory.note(model.now, peer(3), report);
        let advice = model.directory.advise_for_drain(model.now);
        assert_eq!(advice[0].1.share, primarys_share);
    }
}

#[test]
fn a_drain_makes_room_at_once_and_the_last_node_hears_that_there_is_none() {
    let mut model = Model::new(&[0, 300, 300]);
    model.run(5);
    let mut drain = |at: usize| {
        let report = Report {
            is_open: false,
            players: 300,
            ..model.last_reports[at].clone()
        };
        assert!(model.directory.note(model.now, peer(at), report));
        let all = model.directory.advise_for_drain(model.now);
        let shares = Vec::from_iter(all.iter().map(|(_, it)| it.share));
        (shares, all[at].1.destinations.len())
    };
    assert_eq!(drain(1), (vec![0, 0, 600], 2));
    assert_eq!(drain(2), (vec![600, 0, 0], 1));
    assert_eq!(drain(0), (vec![0, 0, 0], 0));
}

#[test]
fn a_starved_nodes_players_leave_before_they_have_waited_two_seconds() {
    let mut model = Model::new(&[0, 750, 750, 750, 750]);
    model.run(10);
    model.nodes[4].keeps_up_with = 0.5;
    let waiting = model.run(2)[4];
    assert_eq!(model.run(10)[4], 0);
    assert!(waiting == 0, "{waiting} players still wait");
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "the other nodes fall behind")]
fn a_drain_beside_nearly_full_nodes_stalls_nobody() {
    let [roomy, nearly_full] = [6000, 8000].map(|each| {
        let mut model = Model::new(&[each; 4]);
        (model.nodes.iter_mut()).for_each(|it| it.keeps_up_with = 10_000.0);
        model.nodes[3].report.is_open = false;
        model.run(2);
        let advice = model.directory.advise_for_drain(model.now);
        for (node, (_, advice)) in model.nodes.iter_mut().zip(advice) {
            node.report.players = advice.share;
        }
        model.run(5);
        model.nodes.iter().map(|it| it.backlog).fold(0.0, f32::max)
    });
    assert_eq!(roomy, 0.0);
    assert!(
        nearly_full < 0.25,
        "the other nodes fall behind by {nearly_full} s"
    );
}

#[test]
fn three_late_nodes_are_relieved_if_the_others_have_room() {
    let [of_two, of_three] = [2, 3].map(|late| {
        let mut model = Model::new(&[1000; 13]);
        model.nodes[0].report.players = 0;
        model.run(10);
        (model.nodes[1..=late].iter_mut()).for_each(|it| it.keeps_up_with = 0.5);
        model.run(50)[1..=late].iter().sum::<u32>()
    });
    assert_eq!(of_two, 0);
    assert!(
        of_three == 0,
        "the third late node keeps {of_three} players"
    );
}
