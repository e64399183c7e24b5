//! Shares and overload. All times are simulated: a call costs what it says.

use crate::games::first;
use crate::rig::{ADMIN, Client, HOOK_TIME, NODE, Rig, millis, publish};
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_protocol::Action;
use worldkeep_schema::{Moment, Outcome, Refusal, RequestId};
use worldkeep_state::Input;
use worldkeep_writer::WriterConfig;

/// A client that calls at a steady rate, with at most 40 calls in flight.
struct Caller {
    client: Client,
    call: &'static str,
    cost_micros: u64,
    gap: Duration,
    due: Moment,
    in_flight: VecDeque<(RequestId, Moment)>,
    committed: usize,
    refusals: Vec<Refusal>,
    waits: Vec<Duration>,
}

impl Caller {
    fn new(client: Client, cost_micros: u64, per_second: u32) -> Self {
        let gap = Duration::from_secs(1) / per_second;
        let due = Moment(client.stream.0 * 997 % gap.as_micros() as u64);
        let (in_flight, refusals, waits) = Default::default();
        Caller {
            client,
            call: "work",
            cost_micros,
            gap,
            due,
            in_flight,
            committed: 0,
            refusals,
            waits,
        }
    }

    fn step(&mut self, rig: &mut Rig) {
        while let Some(&(request, sent)) = self.in_flight.front()
            && let Some(outcome) = rig.outcomes.remove(&request)
        {
            self.in_flight.pop_front();
            self.waits.push(rig.clock.now.since(sent));
            match outcome {
                Outcome::Refused(refusal) => self.refusals.push(refusal),
                _ => self.committed += 1,
            }
        }
        while self.due <= rig.clock.now {
            if self.in_flight.len() < 40 {
                let action = rig.call(self.call, self.cost_micros);
                self.in_flight
                    .push_back((rig.start(&mut self.client, action), rig.clock.now));
            }
            self.due = self.due + self.gap;
        }
    }
}

fn players(rig: &mut Rig, count: u16, cost_micros: u64, per_second: u32) -> Vec<Caller> {
    (1..=count)
        // The game bans player 13.
        .map(|player| {
            if player % 256 == 13 {
                1001 + player
            } else {
                player
            }
        })
        .map(|player| Caller::new(rig.open(player, false), cost_micros, per_second))
        .collect()
}

fn play(rig: &mut Rig, callers: &mut [Caller], seconds: u64) {
    let end = rig.clock.now + Duration::from_secs(seconds);
    while rig.clock.now < end {
        callers.iter_mut().for_each(|caller| caller.step(rig));
        if !rig.poll() {
            rig.pass(Duration::from_micros(500));
        }
    }
}

fn wait_at_percentile(callers: &[Caller], percent: usize) -> Duration {
    let mut waits: Vec<_> = callers.iter().flat_map(|caller| &caller.waits).collect();
    waits.sort();
    *waits[(waits.len() - 1) * percent / 100]
}

#[test]
fn a_heavy_client_is_not_refused_while_there_is_room() {
    let (mut rig, _) = Rig::new();
    let mut callers = players(&mut rig, 50, 10, 10);
    callers.push(Caller::new(rig.open(100, false), 25, 20_000));
    play(&mut rig, &mut callers, 3);
    assert!(callers.iter().all(|caller| caller.refusals.is_empty()));
    assert!(callers[50].committed > 59_000);
}

#[test]
fn a_hog_is_held_back_and_the_others_are_served() {
    // Its share of the time limits the first hog, and the reserve the second. Either may hold up
    // the others for a little over three of its calls.
    for (cost_micros, wait_max, committed_min) in [(1_500, millis(5), 301), (15_000, millis(50), 3)]
    {
        let (mut rig, _) = Rig::new();
        let mut callers = players(&mut rig, 50, 10, 10);
        callers.push(Caller::new(rig.open(100, false), cost_micros, 2000));
        play(&mut rig, &mut callers, 8);
        let (hog, others) = callers.split_last().unwrap();
        assert!(others.iter().all(|caller| caller.refusals.is_empty()));
        let wait = wait_at_percentile(others, 99);
        assert!(wait <= wait_max, "{wait:?}");
        let is_long = cost_micros > 5_000;
        assert_eq!(hog.refusals.contains(&Refusal::OverBudget), is_long);
        assert_eq!(hog.refusals.is_empty(), !is_long);
        assert!(hog.committed >= committed_min, "{}", hog.committed);
    }
}

#[test]
fn overload_falls_on_the_heavier_callers_and_ends_with_the_load() {
    let (mut rig, _) = Rig::new();
    let mut callers = players(&mut rig, 100, 500, 60);
    let light = (101..121).map(|player| Caller::new(rig.open(player, false), 500, 2));
    callers.extend(light.collect::<Vec<_>>());
    play(&mut rig, &mut callers, 5);
    let longest = wait_at_percentile(&callers, 100);
    assert!(longest <= millis(260), "{longest:?}");
    assert!(
        callers.iter().map(|caller| caller.committed).sum::<usize>() > 9500,
        "the writer stays busy"
    );
    assert!(
        callers[..100]
            .iter()
            .all(|caller| caller.committed > 60 && caller.refusals.len() > 60)
    );
    assert!(
        callers[100..]
            .iter()
            .all(|caller| caller.refusals.is_empty())
    );

    let light = &mut callers[100..];
    play(&mut rig, light, 1);
    light.iter_mut().for_each(|caller| caller.waits.clear());
    play(&mut rig, light, 1);
    assert!(wait_at_percentile(light, 100) <= millis(5));
}

#[test]
fn overload_of_cheap_calls_falls_on_the_heavier_callers_and_spares_administrators() {
    // The first crowd soon waits in lines, and the second is sifted throughout.
    for (count, per_second) in [(250, 400), (4000, 25)] {
        let (mut rig, admin) = Rig::new();
        let mut callers = Vec::new();
        let mut open = |number: u16, per_second| {
            // The game bans player 13 of each 256.
            Caller::new(rig.open(2 * (number + 200), false), 20, per_second)
        };
        callers.extend((0..count).map(|number| open(number, per_second)));
        callers.push(open(count, 20_000));
        let mut light = Vec::from_iter((1..20).map(|number| open(count + number, 2)));
        light.push(Caller::new(admin, 20, 100));
        callers.extend(light);
        play(&mut rig, &mut callers, 3);

        let committed = |callers: &[Caller]| callers.iter().map(|it| it.committed).sum::<usize>();
        let (heavy, light) = callers.split_at(usize::from(count) + 1);
        let (hog, crowd) = heavy.split_last().unwrap();
        assert!(committed(&callers) > 145_000, "{}", committed(&callers));
        assert!(crowd.iter().all(|caller| !caller.refusals.is_empty()));
        assert!(hog.committed < 5000, "{}", hog.committed);
        assert!(light.iter().all(|caller| caller.refusals.is_empty()));
        let longest = wait_at_percentile(light, 100);
        assert!(longest <= millis(300), "{longest:?}");
    }
}

#[test]
fn a_call_that_is_alone_in_line_gets_its_outcome_while_cheap_calls_never_let_up() {
    let (mut rig, _) = Rig::new();
    let mut crowd = players(&mut rig, 3000, 20, 30);
    let heavy = Vec::from_iter((5000..5004).map(|player| rig.open(player, false)));
    play(&mut rig, &mut crowd, 1);
    // The first call overdraws its sender. Unless it ends a sifted group, the last is left in line.
    for mut sender in heavy {
        let costs = [4_000u64, 20, 20];
        let requests = costs.map(|cost| rig.start(&mut sender, rig.call("work", cost)));
        play(&mut rig, &mut crowd, 1);
        assert!(requests.iter().all(|it| rig.outcomes.contains_key(it)));
    }
}

#[test]
fn an_import_by_an_administrator_gets_nobody_refused() {
    let (mut rig, admin) = Rig::new();
    let mut callers = players(&mut rig, 10, 10, 10);
    callers.push(Caller::new(admin, 15_000, 1000));
    play(&mut rig, &mut callers, 4);
    assert!(
        callers
            .iter()
            .all(|caller| caller.refusals.is_empty() && caller.committed > 20)
    );
}

#[test]
fn a_timer_that_is_always_due_leaves_calls_their_half() {
    let (mut rig, mut admin) = Rig::new();
    let mut callers = players(&mut rig, 40, 100, 100);
    rig.start(&mut admin, rig.call("work_forever", 5000u64));
    play(&mut rig, &mut callers, 3);
    assert!(callers.iter().all(|caller| caller.refusals.is_empty()));
    assert!(wait_at_percentile(&callers, 100) <= millis(20));
    assert!(rig.primary.stats().timers_fired > 300);
}

#[test]
fn a_stalled_log_bounds_the_run_ahead_and_the_queue() {
    let config = WriterConfig {
        run_ahead_bytes_max: 2000,
        queue_bytes_max: 2000,
        ..WriterConfig::default()
    };
    let (mut rig, _) = Rig::with_config(config);
    let mut client = rig.open(1, false);
    rig.log_runs = false;
    let requests: Vec<_> = (0..90)
        .map(|_| client.request(rig.say(&"x".repeat(100))))
        .collect();
    requests
        .iter()
        .for_each(|(_, input)| rig.send_and_settle(input));
    let stats = rig.primary.stats();
    assert!(
        stats.ahead_bytes < 2600 && stats.queued_bytes <= 2000 && stats.inputs_dropped > 0,
        "{stats:?}"
    );

    rig.pass(millis(500));
    rig.log_runs = true;
    rig.settle();
    requests
        .iter()
        .for_each(|(_, input)| rig.send_and_settle(input));
    assert_eq!(rig.notes().len(), 90, "a standstill gets no call refused");
}

#[test]
fn a_publish_that_the_log_is_slow_to_take_gets_nobody_refused() {
    let (mut rig, mut admin) = Rig::new();
    let mut client = rig.open(1, false);
    let before = rig.primary.world().offset();
    rig.log_runs = false;
    rig.start(&mut admin, Action::Publish(publish(&first::MODULE)));
    while rig.primary.world().offset() == before {
        rig.commit(rig.proposed.len());
        rig.poll();
    }

    rig.pass(millis(1500));
    let request = rig.start(&mut client, rig.say("during"));
    rig.settle();
    rig.pass(millis(1500));
    assert!(!rig.outcomes.contains_key(&request));
    rig.log_runs = true;
    rig.settle();
    assert!(matches!(rig.outcomes[&request], Outcome::Committed { .. }));
}

#[test]
fn inputs_larger_than_the_whole_queue_run_when_it_is_empty() {
    let config = WriterConfig {
        queue_bytes_max: 1000,
        ..WriterConfig::default()
    };
    let (mut rig, _) = Rig::with_config(config);
    let mut client = rig.open(1, false);
    let (request, input) = client.request(rig.say(&"x".repeat(2000)));
    rig.send_and_settle(&input);
    assert!(rig.outcomes.contains_key(&request));
}

/// Also renews the node's lease, without which its sessions end.
fn play_for_half_a_minute(rig: &mut Rig, callers: &mut [Caller]) {
    for _ in 0..30 {
        play(rig, callers, 1);
        rig.run_for(Duration::from_micros(1), Duration::from_micros(1));
    }
}

/// Fifty light players, and then one more.
fn crowd_and(rig: &mut Rig, cost_micros: u64, per_second: u32) -> Vec<Caller> {
    let mut callers = players(rig, 50, 10, 10);
    play(rig, &mut callers, 1);
    let mut last = Caller::new(rig.open(100, false), cost_micros, per_second);
    last.due = rig.clock.now;
    callers.push(last);
    callers
}

#[test]
fn long_calls_stay_out_of_the_others_99th_percentile() {
    for (cost_micros, per_second) in [(22_000, 2000), (15_000, 2000), (22_000, 1), (8_000, 10)] {
        let (mut rig, _) = Rig::new();
        let mut callers = crowd_and(&mut rig, cost_micros, per_second);
        play_for_half_a_minute(&mut rig, &mut callers);
        let (hog, others) = callers.split_last().unwrap();
        let held = Duration::from_micros(cost_micros - 5_000) * hog.committed as u32;
        assert!((millis(70)..millis(110)).contains(&held), "{held:?}");
        assert!(!hog.refusals.is_empty());
        assert!(hog.refusals.iter().all(|why| *why == Refusal::OverBudget));
        assert!(others.iter().all(|caller| caller.refusals.is_empty()));
        assert!(wait_at_percentile(others, 99) <= millis(1));
    }
}

#[test]
fn a_queue_of_brief_calls_delays_the_others_by_one_of_them() {
    for (cost_micros, per_second, wait_max) in [(1_900, 20_000, 4), (4_500, 50, 5)] {
        let (mut rig, _) = Rig::new();
        let mut callers = crowd_and(&mut rig, cost_micros, per_second);
        play(&mut rig, &mut callers, 5);
        let wait = wait_at_percentile(&callers[..50], 99);
        assert!(wait <= millis(wait_max), "{wait:?}");
    }
}

#[test]
fn calls_that_were_set_aside_all_run_in_order_even_if_the_others_never_let_up() {
    let (mut rig, _) = Rig::new();
    let mut others = players(&mut rig, 3, 500, 7000);
    let mut heavy = rig.open(100, false);
    let mut actions = vec![rig.call("work", 1_500u64); 6];
    actions.extend([Action::Refuse(Refusal::Cancelled), rig.say("last")]);
    let requests = Vec::from_iter(actions.into_iter().map(|a| rig.start(&mut heavy, a)));
    let end = rig.clock.now + millis(50);
    while rig.clock.now < end {
        others.iter_mut().for_each(|caller| caller.step(&mut rig));
        rig.poll();
    }
    let committed = |request| matches!(rig.outcomes[request], Outcome::Committed { .. });
    assert_eq!(requests.iter().filter(|r| committed(*r)).count(), 7);
}

#[test]
fn calls_that_take_a_few_milliseconds_now_and_then_are_not_refused() {
    for (cost_micros, per_second) in [(3_000, 2), (5_000, 2), (6_000, 2), (2_000, 40)] {
        let (mut rig, _) = Rig::new();
        let mut callers = crowd_and(&mut rig, cost_micros, per_second);
        play_for_half_a_minute(&mut rig, &mut callers);
        assert_eq!(callers[50].refusals, []);
    }
}

#[test]
fn a_call_that_was_long_for_want_of_a_processor_costs_no_reserve() {
    let (mut rig, _) = Rig::new();
    let mut callers = crowd_and(&mut rig, 30_000, 2);
    callers[50].call = "be_starved";
    play_for_half_a_minute(&mut rig, &mut callers);
    assert_eq!(callers[50].refusals, []);
}

#[test]
fn stalls_of_the_machine_are_not_charged_to_the_calls_that_meet_them() {
    let (mut rig, _) = Rig::new();
    let mut callers = players(&mut rig, 100, 500, 60);
    let mut unlucky = Caller::new(rig.open(200, false), 4_000, 20);
    unlucky.call = "be_starved";
    callers.push(unlucky);
    play(&mut rig, &mut callers, 3);
    assert!(callers[..100].iter().all(|it| !it.refusals.is_empty()));
    assert_eq!(callers[100].refusals, []);
}

#[test]
fn long_calls_are_free_while_nobody_else_calls() {
    let (mut rig, _) = Rig::new();
    let mut callers = players(&mut rig, 1, 20_000, 10);
    play(&mut rig, &mut callers, 5);
    assert_eq!(callers[0].refusals, []);
}

#[test]
fn long_calls_cost_little_while_few_others_call() {
    let (mut rig, _) = Rig::new();
    let mut callers = players(&mut rig, 2, 18_000, 2);
    play_for_half_a_minute(&mut rig, &mut callers);
    assert!(callers.iter().all(|caller| caller.refusals.is_empty()));
}

#[test]
fn an_overdrawn_player_loses_only_the_long_call_and_only_for_a_while() {
    let (mut rig, _) = Rig::new();
    let mut others = players(&mut rig, 10, 10, 10);
    let (mut first, mut second) = (rig.open(100, false), rig.open(100, false));
    let (long, brief) = (rig.call("work", 500_000u64), rig.say("hello"));
    let mut is_refused_after = |seconds, client: &mut Client, action: &Action| {
        play(&mut rig, &mut others, seconds);
        rig.ask(client, action.clone()) == Outcome::Refused(Refusal::OverBudget)
    };
    assert!(!is_refused_after(1, &mut first, &long));
    assert!(!is_refused_after(1, &mut first, &long));
    assert!(is_refused_after(1, &mut second, &long));
    assert!(!is_refused_after(0, &mut first, &brief));
    assert!(!is_refused_after(5, &mut first, &long));
}

#[test]
fn one_pause_does_not_cost_a_player_its_place() {
    for pause in ["work", "be_starved"] {
        let (mut rig, _) = Rig::new();
        let mut callers = crowd_and(&mut rig, 0, 1);
        let [.., other, unlucky] = &mut callers[..] else {
            unreachable!("a crowd")
        };
        rig.start(&mut unlucky.client, rig.call(pause, 15_000u64));
        let requests = [unlucky, other].map(|c| rig.start(&mut c.client, rig.say("hello")));
        rig.settle();
        let [first, second] = requests.map(|request| match rig.outcomes[&request] {
            Outcome::Committed { offset, .. } => offset,
            _ => panic!("refused"),
        });
        assert!(first < second);
    }
}

#[test]
fn a_burst_of_calls_on_an_idle_writer_is_not_refused() {
    let (mut rig, _) = Rig::new();
    let mut callers = crowd_and(&mut rig, 0, 1);
    let burst = [(); 90].map(|()| rig.start(&mut callers[50].client, rig.call("work", 5_000u64)));
    play(&mut rig, &mut callers[..50], 1);
    assert!(
        burst
            .iter()
            .all(|request| matches!(rig.outcomes[request], Outcome::Committed { .. }))
    );
}

fn send_logins(rig: &mut Rig, presence: bool) -> usize {
    let players = Vec::from_iter((1000..4000).filter(|player| player % 256 != 13));
    for &player in &players {
        let open = rig.open_input(player, presence, None);
        rig.send(&open);
    }
    players.len()
}

#[test]
fn a_wave_of_logins_or_logouts_leaves_players_their_share() {
    // Without presence, the connect hook runs as a check.
    for presence in [true, false] {
        let (mut rig, _) = Rig::new();
        let mut callers = players(&mut rig, 50, 500, 20);
        let before = rig.committed.stream_count();
        HOOK_TIME.set(Duration::from_micros(250));
        let wave = send_logins(&mut rig, presence);
        play(&mut rig, &mut callers, 2);
        assert_eq!(rig.committed.stream_count(), before + wave);
        for stream in before..before + wave {
            let stream = rig
                .committed
                .stream_at(stream as u32)
                .unwrap()
                .session()
                .stream;
            let (epoch, clean) = (1, true);
            rig.send(&Input::Detach {
                stream,
                epoch,
                clean,
            });
        }
        play(&mut rig, &mut callers, 2);
        assert_eq!(rig.committed.online_count(), 0);
        assert!(callers.iter().all(|caller| caller.refusals.is_empty()));
        assert!(wait_at_percentile(&callers, 100) <= millis(30));
    }
}

#[test]
fn a_timer_that_is_always_due_lets_players_in_and_out() {
    let (mut rig, mut admin) = Rig::new();
    HOOK_TIME.set(Duration::from_micros(50));
    rig.start(&mut admin, rig.call("work_forever", 5000u64));
    let wave = send_logins(&mut rig, true);
    rig.work_for(millis(500));
    assert_eq!(rig.committed.online_count(), wave);
    rig.work_for(millis(11_500));
    assert_eq!(rig.committed.online_count(), 0);
    assert_eq!(rig.primary.stats().hooks_run, 2 * wave as u64);
}

#[test]
fn an_import_holds_up_no_lease_no_player_and_no_other_command() {
    let (mut rig, mut admin) = Rig::new();
    rig.open(100, true);
    let mut callers = players(&mut rig, 10, 10, 10);
    for mut importer in [(); 15].map(|()| rig.open(ADMIN, false)) {
        (0..90).for_each(|_| _ = rig.start(&mut importer, rig.call("work", 11_000u64)));
    }
    for _ in 0..14 {
        rig.send(&Input::Alive { node_boot: NODE });
        let command = rig.start(&mut admin, rig.say("meanwhile"));
        play(&mut rig, &mut callers, 1);
        assert!(rig.outcomes.contains_key(&command));
    }
    assert_eq!(rig.committed.online_count(), 1);
    assert!(wait_at_percentile(&callers, 99) <= millis(25));
}

#[test]
fn a_wave_of_logins_does_not_hold_up_the_check_of_an_open_session() {
    let (mut rig, _) = Rig::new();
    HOOK_TIME.set(millis(1));
    let client = rig.open(1, false);
    send_logins(&mut rig, true);
    let check = rig.open_input(1, false, Some(client.stream));
    rig.send(&check);
    rig.work_for(millis(10));
    assert_eq!(rig.committed.stream(client.stream).unwrap().epoch(), 2);
}

#[test]
fn many_brief_timers_get_their_share_beside_an_import() {
    let (mut rig, mut admin) = Rig::new();
    rig.start(&mut admin, rig.call("work_forever", 2u64));
    (0..20).for_each(|_| _ = rig.start(&mut admin, rig.call("work", 11_000u64)));
    rig.work_for(millis(110));
    let fired = rig.primary.stats().timers_fired;
    assert!(fired > 35_000, "{fired}");
}

#[test]
fn the_calls_that_a_backlog_held_are_refused_only_if_there_is_no_room() {
    for (cost_micros, has_room) in [(2_000, true), (6_000, false)] {
        let (mut rig, mut admin) = Rig::new();
        let mut callers = players(&mut rig, 60, cost_micros, 5);
        for _ in 0..800 {
            let timer = ("slow".to_owned(), millis(100), None::<Duration>, false);
            rig.ask(&mut admin, rig.call("remind", timer));
        }
        rig.pass(Duration::from_secs(2));
        for _ in 0..20 {
            rig.send(&Input::Alive { node_boot: NODE });
            play(&mut rig, &mut callers, 1);
        }
        assert!(wait_at_percentile(&callers, 100) > Duration::from_secs(4));
        assert_eq!(callers.iter().all(|it| it.refusals.is_empty()), has_room);
    }
}
