use crate::rig::{ADMIN, Client, Rig, identity, millis, publish};
use crate::statics::LAST_ENTRY_STANDS;
use worldkeep_protocol::{Action, CloseReason, Edit, EditEffect, RowEdit, TableShape};
use worldkeep_schema::{Codec, Outcome, Refusal};
use worldkeep_state::Input;
use worldkeep_writer::WriterConfig;

const LIMIT: usize = 6 << 20;

pub mod game {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Upload {
        #[key]
        pub id: u64,
        pub data: Vec<u8>,
    }

    #[table]
    pub struct Visit {
        #[key]
        pub id: u64,
    }

    #[call]
    pub fn put(cx: &Context, id: u64, bytes: u32) {
        cx.upsert(&Upload {
            id,
            data: vec![0; bytes as usize],
        });
    }

    #[call]
    pub fn remove(cx: &Context, id: u64) {
        cx.delete::<Upload>(&id);
    }

    #[call]
    pub fn echo(_cx: &Context, bytes: u32) -> Result<Vec<u8>> {
        Ok(vec![0; bytes as usize])
    }

    #[call]
    pub fn put_soon(cx: &Context, id: u64, bytes: u32) {
        cx.after(Duration::from_millis(10), &Put { id, bytes });
    }

    #[call]
    pub fn breed(cx: &Context, repeats: bool) {
        for _ in 0..2 {
            match repeats {
                true => cx.every(Duration::from_millis(100), &Breed { repeats }),
                false => cx.after(Duration::from_millis(100), &Breed { repeats }),
            };
        }
    }

    /// Adds more than its timer takes.
    #[call(timer)]
    fn collect(cx: &Context) {
        let id = 1000 + cx.next_id::<Upload>();
        let data = vec![0; 200];
        cx.insert(&Upload { id, data });
    }

    #[call]
    pub fn start_collecting(cx: &Context, one_shots: u32, repeating: u32) {
        let (period, missed) = (Duration::from_secs(1), Missed::CatchUp);
        (0..one_shots).for_each(|_| _ = cx.after(period, &Collect {}));
        for _ in 0..repeating {
            cx.schedule(
                cx.now() + period,
                Some(Repeat { period, missed }),
                &Collect {},
            );
        }
    }

    #[call(admin, deadline_ms = 1000, writes_mib = 8)]
    pub fn put_many(cx: &Context, count: u64) {
        (0..count).for_each(|id| put(cx, 10_000 + id, 1000));
    }

    #[call]
    pub fn put_many_soon(cx: &Context, count: u64) {
        cx.after(Duration::from_millis(10), &PutMany { count });
    }

    #[call(admin, deadline_ms = 1000)]
    pub fn clear(cx: &Context) {
        cx.all::<Upload>().for_each(|it| remove(cx, it.id));
    }

    fn visit(cx: &Context) -> Result<()> {
        cx.insert(&Visit {
            id: cx.next_id::<Visit>(),
        });
        Ok(())
    }

    module! {
        tables: [Upload, Visit],
        calls: [Put, Remove, Echo, PutSoon, Breed, Collect, StartCollecting, PutMany, PutManySoon, Clear],
        connect: visit,
        disconnect: visit,
    }
}

pub fn set_limit(rig: &mut Rig, voter: u32, bytes: usize, voters: &[u32]) {
    rig.send_and_settle(&Input::MemoryLimit {
        voter,
        size_bytes_max: bytes as u64,
        voters: voters.into(),
    });
}

pub fn limited_to(bytes: usize) -> (Rig, Client) {
    let mut rig = Rig::without_module(WriterConfig::default());
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
    set_limit(&mut rig, 1, bytes, &[]);
    let player = rig.open(1, true);
    (rig, player)
}

pub fn put(rig: &mut Rig, client: &mut Client, id: u64, bytes: u32) -> Outcome {
    rig.ask(client, rig.call("put", (id, bytes)))
}

pub fn is_committed(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Committed { .. })
}

fn full(name: &str) -> Outcome {
    Outcome::Refused(Refusal::MemoryFull(name.into()))
}

/// Returns the id that was refused.
pub fn fill(rig: &mut Rig, client: &mut Client) -> u64 {
    let refused = (0..1000).find(|&id| !is_committed(&put(rig, client, id, 10_000)));
    refused.expect("there is a limit")
}

#[test]
fn near_the_limit_the_large_table_stops_growing_and_the_game_goes_on() {
    let (mut rig, mut player) = limited_to(LIMIT);
    let next = fill(&mut rig, &mut player);
    assert!((LIMIT * 7 / 8..LIMIT * 8 / 9).contains(&rig.committed.memory_bytes()));
    let rows = rig.committed.store().checksum();
    assert_eq!(
        put(&mut rig, &mut player, next, 0),
        full("the table `upload`")
    );
    assert_eq!(
        put(&mut rig, &mut player, 0, 11_000),
        full("the table `upload`")
    );
    assert_eq!(rig.committed.store().checksum(), rows);

    assert!(is_committed(&put(&mut rig, &mut player, 0, 10_010)));
    let mut newcomer = rig.open(2, true);
    for id in 0..5 {
        assert!(is_committed(
            &rig.ask(&mut newcomer, rig.call("remove", id as u64))
        ));
    }
    assert!(is_committed(&put(&mut rig, &mut player, next, 10_000)));
    assert_eq!(rig.primary.memory_refusals(), (3, None));
}

#[test]
fn past_the_limit_nothing_grows_but_logouts_and_administrators_pass() {
    let (mut rig, mut player) = limited_to(LIMIT);
    fill(&mut rig, &mut player);
    let quiet = rig.open(2, false);
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size, &[]);
    assert_eq!(
        put(&mut rig, &mut player, 0, 10_010),
        full("the table `upload`")
    );
    assert!(is_committed(&put(&mut rig, &mut player, 0, 10_000)));
    for (stream, name) in [(None, "`visit`"), (Some(quiet.stream), "`visit`")] {
        let open = rig.open_input(2, true, stream);
        let refused = rig.try_open(&open).unwrap_err();
        assert!(
            matches!(&refused, CloseReason::OverLimit(text) if text.contains(name)),
            "{refused}"
        );
    }
    let rows = rig.committed.row_count();
    rig.send_and_settle(&player.detach(true));
    let mut admin = rig.open(ADMIN, true);
    assert_eq!(rig.committed.row_count(), rows + 2);
    assert!(is_committed(&rig.ask(&mut admin, rig.call("remove", 0u64))));
}

/// Also returns how many rows it has.
fn well_past_its_limit() -> (Rig, Client, usize) {
    let (mut rig, mut player) = limited_to(LIMIT);
    fill(&mut rig, &mut player);
    let (rows, size) = (rig.committed.row_count(), rig.committed.memory_bytes());
    set_limit(&mut rig, 1, size - size / 16, &[]);
    (rig, player, rows)
}

#[test]
fn a_logout_that_would_add_to_a_world_well_past_its_limit_waits_for_room() {
    let (mut rig, player, rows) = well_past_its_limit();
    let state = |rig: &Rig| {
        (
            rig.committed.presences(identity(1)),
            rig.committed.row_count(),
        )
    };
    rig.send_and_settle(&player.detach(true));
    assert_eq!(state(&rig), (1, rows));
    rig.run_seconds(25);
    rig.fail_over(0);
    rig.run_seconds(25);
    assert_eq!(state(&rig), (1, rows));
    set_limit(&mut rig, 1, LIMIT, &[]);
    rig.run_seconds(25);
    assert_eq!(state(&rig), (0, rows + 1));
}

#[test]
fn the_least_limit_holds_through_a_failover_until_its_voter_is_replaced() {
    let (mut rig, mut player) = limited_to(4 * LIMIT);
    set_limit(&mut rig, 2, LIMIT, &[]);
    rig.fail_over(0);
    set_limit(&mut rig, 3, 4 * LIMIT, &[1, 2, 3]);
    let next = fill(&mut rig, &mut player);
    assert!(rig.committed.memory_bytes() < LIMIT);
    set_limit(&mut rig, 3, 4 * LIMIT, &[1, 3, 4]);
    assert!(is_committed(&put(&mut rig, &mut player, next, 10_000)));
}

#[test]
fn a_timer_that_finds_no_memory_waits_for_it() {
    let (mut rig, mut player) = limited_to(LIMIT);
    let next = fill(&mut rig, &mut player);
    rig.ask(&mut player, rig.call("put_soon", (next, 10_000u32)));
    rig.run_seconds(30);
    let waiting = rig.committed.runs().next().unwrap();
    assert!(waiting.error.unwrap().contains("the table `upload`"));
    rig.ask(&mut player, rig.call("remove", 0u64));
    let rows = rig.committed.row_count();
    rig.ask(&mut player, rig.call("put", (1u64, 0u32)));
    rig.run_seconds(2);
    assert_eq!(rig.committed.row_count(), rows + 1);
    assert_eq!(
        rig.committed.timer_count() + rig.committed.failure_count(),
        0
    );
}

#[test]
fn a_large_tick_waits_until_every_voter_has_room_for_it() {
    let (mut rig, mut player) = limited_to(LIMIT);
    let rows = rig.committed.row_count();
    rig.ask(&mut player, rig.call("put_many_soon", 8000u64));
    rig.run_seconds(3);
    let world = &rig.committed;
    assert_eq!((world.row_count(), world.failure_count()), (rows, 0));
    // As on voters of 512 MiB.
    set_limit(&mut rig, 1, 256 << 20, &[]);
    rig.run_seconds(2);
    assert_eq!(rig.committed.row_count(), rows + 8000);
}

#[test]
fn one_call_does_not_take_the_reserve_and_one_can_empty_a_full_world() {
    let (mut rig, mut player) = limited_to(LIMIT);
    let mut admin = rig.open(ADMIN, false);
    fill(&mut rig, &mut player);
    rig.ask(&mut admin, rig.call("remove", 0u64));
    let outcome = rig.ask(&mut admin, rig.call("put_many", 200u64));
    assert_eq!(outcome, full("the table `upload`"));
    set_limit(&mut rig, 1, LIMIT / 2, &[]);
    assert!(is_committed(&rig.ask(&mut admin, rig.call("clear", ()))));
}

/// The world is nearly full for 10 s. In a world of this size 192 one-shot timers may wait as runs.
fn all_ticks_run_once_there_is_room(one_shots: u32, repeating: u32) {
    let (mut rig, mut player) = limited_to(LIMIT);
    let start = rig.call("start_collecting", (one_shots, repeating));
    assert!(is_committed(&rig.ask(&mut player, start)));
    fill(&mut rig, &mut player);
    let rows = rig.committed.row_count();
    rig.run_for(millis(10_000), millis(10));
    assert_eq!(rig.committed.row_count(), rows);
    set_limit(&mut rig, 1, 4 * LIMIT, &[]);
    rig.run_for(millis(5500), millis(10));
    let ticks = rig.committed.row_count() - rows;
    assert_eq!(ticks as u32, one_shots + 15 * repeating, "ticks were lost");
}

#[test]
fn timers_that_wait_for_memory_cost_those_that_catch_up_no_tick() {
    all_ticks_run_once_there_is_room(500, 100);
}

#[test]
fn any_number_of_timers_catch_up_after_a_full_world() {
    all_ticks_run_once_there_is_room(0, 500);
}

#[test]
fn timers_that_set_more_timers_are_stopped_and_named() {
    for repeats in [true, false] {
        let (mut rig, mut player) = limited_to(4 * LIMIT);
        rig.ask(&mut player, rig.call("breed", repeats));
        rig.run_for(millis(2500), millis(100));
        assert!(rig.committed.memory_bytes() < 4 * LIMIT);
        let timers = rig.committed.timer_count();
        rig.run_for(millis(1000), millis(100));
        assert_eq!(
            (rig.committed.timer_count(), rig.committed.failure_count()),
            (timers, 0)
        );
        let named = Refusal::MemoryFull("the timers of `breed`".into());
        assert_eq!(rig.primary.memory_refusals().1, Some(&named));
        assert!(is_committed(&put(&mut rig, &mut player, 0, 100)));
    }
}

#[test]
fn outcomes_that_nobody_acknowledges_count_too() {
    let (mut rig, _) = limited_to(LIMIT);
    let mut last = None;
    for player in 2..10 {
        let mut client = rig.open(player, false);
        let outcomes = (0..30).map(|_| rig.ask(&mut client, rig.call("echo", 16_000u32)));
        last = outcomes.last();
        if last == Some(full("the streams of requests")) {
            break;
        }
    }
    assert_eq!(last, Some(full("the streams of requests")));
    assert!(rig.committed.memory_bytes() < LIMIT);
}

#[test]
fn whatever_is_refused_for_memory_leaves_nothing_in_statics() {
    let (mut rig, mut player) = limited_to(LIMIT);
    let next = fill(&mut rig, &mut player);
    assert!(!LAST_ENTRY_STANDS.get(), "after a call");
    rig.ask(&mut player, rig.call("put_soon", (next, 10_000u32)));
    let quiet = rig.open(2, false);
    assert!(LAST_ENTRY_STANDS.get());
    rig.run_for(millis(20), millis(10));
    assert!(!LAST_ENTRY_STANDS.get(), "after a timer");
    set_limit(&mut rig, 1, LIMIT / 2, &[]);
    assert!(rig.reopen(2, true, &quiet).is_err());
    assert!(!LAST_ENTRY_STANDS.get(), "after a login");
    rig.send_and_settle(&player.detach(true));
    assert!(!LAST_ENTRY_STANDS.get(), "after a logout");
}

#[test]
fn a_world_whose_tables_are_past_its_limit_still_gives_streams_until_they_are_large() {
    let (mut rig, ..) = well_past_its_limit();
    let mut newcomer = rig.open(2, false);
    assert!(is_committed(
        &rig.ask(&mut newcomer, rig.call("echo", 0u32))
    ));
    let refused = (100..20_000).find(|&number| {
        let input = rig.open_input(number, false, None);
        rig.try_open(&input).is_err()
    });
    assert!(refused > Some(400), "{refused:?}");
    assert!(rig.committed.stream_memory_bytes() < LIMIT / 15);
}

/// Opens streams for one player, until it gets no more.
fn hoard(rig: &mut Rig, player: u16) -> Vec<Client> {
    let open = |_| {
        let input = rig.open_input(player, false, None);
        rig.try_open(&input).ok()
    };
    (0..10_000).map_while(open).collect()
}

#[test]
fn a_player_with_many_streams_cannot_fill_the_world_with_outcomes() {
    const LIMIT: usize = 32 << 20;
    let (mut rig, mut bystander) = limited_to(LIMIT);
    let mut hoarded = hoard(&mut rig, 2);
    assert!((500..600).contains(&hoarded.len()), "{}", hoarded.len());
    for client in &mut hoarded {
        rig.ask(client, rig.call("echo", 16_000u32));
    }
    for client in &mut hoarded {
        (0..99).for_each(|_| _ = rig.start(client, rig.call("echo", 60u32)));
        rig.settle();
    }
    let size = rig.committed.memory_bytes();
    assert!((LIMIT / 8..LIMIT / 4).contains(&size), "{size}");
    let long = rig.ask(&mut bystander, rig.call("echo", 1000u32));
    assert!(is_committed(&long), "{long:?}");
    rig.open(3, true);
    fill(&mut rig, &mut bystander);
    assert!(rig.committed.memory_bytes() > LIMIT * 7 / 8);
    assert!(rig.committed.memory_bytes() < LIMIT);
    let mut newcomer = rig.open(4, true);
    let long = rig.ask(&mut newcomer, rig.call("echo", 1000u32));
    assert!(is_committed(&long), "{long:?}");
}

#[test]
fn no_crowd_that_leaves_its_outcomes_unread_keeps_out_rows_or_players() {
    const LIMIT: usize = 32 << 20;
    for (players, streams, calls, bytes) in [
        (40, 1, 40, 8000u32),
        (500, 1, 2, 16_000),
        (1, 16, 40, 16_000),
        (1, 300, 200, 100),
        (3, 100, 200, 100),
    ] {
        let (mut rig, mut bystander) = limited_to(LIMIT);
        let mut requests = Vec::new();
        for number in 0..players * streams {
            let mut client = rig.open(100 + number % players, false);
            for _ in 0..calls {
                let (request, mut input) = client.request(rig.call("echo", bytes));
                if let Input::Request { acknowledged, .. } = &mut input {
                    *acknowledged = 0;
                }
                rig.send(&input);
                requests.push(request);
            }
            rig.settle();
        }
        for id in 0..50 {
            let outcome = put(&mut rig, &mut bystander, id, 10_000);
            assert!(is_committed(&outcome), "{players} x {streams}: {outcome:?}");
            rig.open(1000 + id as u16, true);
        }
        for request in requests {
            let stream = rig.committed.stream(request.stream).unwrap();
            let kept = stream.outcome(request.sequence);
            assert_eq!(kept.as_ref(), rig.outcomes.get(&request));
        }
    }
}

#[test]
fn outcomes_that_others_left_refuse_no_lone_reply_while_the_world_has_room() {
    const LIMIT: usize = 32 << 20;
    let (mut rig, _) = limited_to(LIMIT);
    for player in 100.. {
        let mut leaver = rig.open(player, false);
        let outcome = rig.ask(&mut leaver, rig.call("echo", 16_000u32));
        if !is_committed(&outcome) {
            break;
        }
    }
    assert!(rig.committed.memory_bytes() > LIMIT * 7 / 8);
    let mut newcomer = rig.open(3, true);
    let shorter = rig.ask(&mut newcomer, rig.call("echo", 5000u32));
    assert!(is_committed(&shorter), "{shorter:?}");
}

/// A known issue: nothing tells a player who will read a reply from one who will leave it.
#[test]
#[should_panic = "a lone reply is refused"]
fn outcomes_that_others_left_refuse_no_lone_reply_in_a_nearly_full_world() {
    let (mut rig, _) = limited_to(LIMIT);
    for player in 100..1000 {
        let mut leaver = rig.open(player, false);
        if !is_committed(&rig.ask(&mut leaver, rig.call("echo", 5000u32))) {
            break;
        }
    }
    assert!(rig.committed.memory_bytes() < LIMIT);
    let mut newcomer = rig.open(3, true);
    let lone = rig.ask(&mut newcomer, rig.call("echo", 5000u32));
    assert!(is_committed(&lone), "a lone reply is refused: {lone:?}");
}

#[test]
fn a_request_with_no_room_for_its_outcome_runs_once_the_earlier_ones_are_acknowledged() {
    let (mut rig, mut player) = limited_to(LIMIT);
    for _ in 0..20 {
        rig.ask(&mut player, rig.call("echo", 16_000u32));
    }
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size / 2, &[]);
    let (request, input) = player.request(rig.call("echo", 0u32));
    rig.send_and_settle(&input);
    assert_eq!(rig.outcomes.get(&request), None);
    rig.send(&Input::Acknowledge {
        stream: player.stream,
        epoch: player.epoch,
        acknowledged: 20,
    });
    rig.send_and_settle(&input);
    assert!(is_committed(&rig.outcomes[&request]));
}

#[test]
fn a_flood_of_guests_leaves_a_small_world_room_for_rows_and_other_players() {
    let (mut rig, mut player) = limited_to(LIMIT);
    let refused = (100..20_000).find(|&number| {
        let mut input = rig.open_input(number, false, None);
        if let Input::Open { identity, .. } = &mut input {
            *identity = identity.into_guest(0);
        }
        rig.try_open(&input).is_err()
    });
    assert!(refused > Some(2000), "{refused:?}");
    rig.open(2, true);
    assert!(fill(&mut rig, &mut player) > 50);
}

pub mod chores {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Note {
        #[key]
        #[unique(ordered)]
        pub title: String,
        pub is_old: bool,
    }

    #[table]
    pub struct Mark {
        #[key]
        pub id: u64,
    }

    #[job(Note::TITLE, rows = 2)]
    fn tidy(cx: &Context, note: Note) -> Result<()> {
        if note.is_old {
            cx.delete::<Note>(&note.title);
        }
        Ok(())
    }

    #[job(Note::TITLE, rows = 1)]
    fn scribble(cx: &Context, note: Note) -> Result<()> {
        cx.upsert(&Note {
            title: note.title,
            is_old: true,
        });
        cx.insert(&Mark {
            id: cx.next_id::<Mark>(),
        });
        Ok(())
    }

    /// The last four notes are old.
    #[call]
    pub fn write(cx: &Context, title_bytes: u32) {
        for n in 0..10 {
            let title = n.to_string().repeat(title_bytes as usize);
            let is_old = n > 5;
            cx.insert(&Note { title, is_old });
        }
        cx.insert(&Mark {
            id: cx.next_id::<Mark>(),
        });
    }

    #[call]
    pub fn plan(cx: &Context, tidies: bool, count: u32) {
        for _ in 0..count {
            match tidies {
                true => cx.every(Duration::from_secs(5), &Tidy::start()),
                false => cx.every(Duration::from_secs(5), &Scribble::start()),
            };
        }
    }

    module! {
        tables: [Note, Mark],
        calls: [Tidy, Scribble, Write, Plan],
    }
}

/// A world with jobs that are about to start.
fn with_chores(title_bytes: u32, tidies: bool, jobs: u32) -> Rig {
    let mut rig = Rig::without_module(WriterConfig::default());
    let mut admin = rig.open(ADMIN, false);
    let published = rig.ask(&mut admin, Action::Publish(publish(&chores::MODULE)));
    assert!(is_committed(&published), "{published:?}");
    rig.ask(&mut admin, rig.call("write", title_bytes));
    for _ in 0..jobs.div_ceil(100) {
        let planned = rig.ask(&mut admin, rig.call("plan", (tidies, jobs.min(100))));
        assert!(is_committed(&planned));
    }
    rig
}

#[test]
fn a_dry_edit_tells_what_it_would_add_with_its_index_keys() {
    let mut rig = with_chores(200, true, 0);
    let mut admin = rig.open(ADMIN, false);
    let table = rig.committed.schema().table_named("note").unwrap().clone();
    let mut edit = Edit::of(TableShape::whole(&table));
    edit.rows = vec![RowEdit::Upsert(("y".repeat(900), false).to_bytes())];
    let dry = Edit {
        dry_run: true,
        ..edit.clone()
    };
    let Outcome::Refused(Refusal::DryRun(effect)) = rig.ask(&mut admin, Action::Edit(dry.into()))
    else {
        panic!("it is not a dry run's outcome");
    };
    let size =
        |rig: &Rig| worldkeep_state::memory_of(rig.committed.table(table.id).unwrap()) as i64;
    let before = size(&rig);
    assert!(is_committed(
        &rig.ask(&mut admin, Action::Edit(edit.into()))
    ));
    assert_eq!(
        EditEffect::parse(&effect).unwrap().added_bytes,
        size(&rig) - before
    );
}

#[test]
fn in_a_full_world_a_job_gets_to_the_rows_that_it_deletes() {
    let mut rig = with_chores(200, true, 1);
    let (rows, size) = (rig.committed.row_count(), rig.committed.memory_bytes());
    set_limit(&mut rig, 1, size / 2, &[]);
    rig.run_for(millis(9000), millis(100));
    assert_eq!(rig.committed.row_count(), rows - 4);
    assert_eq!(rig.committed.run_count(), 0);
}

#[test]
fn in_a_full_world_a_job_adds_nothing_however_long_it_waits() {
    let mut rig = with_chores(1, false, 1);
    let (rows, size) = (rig.committed.row_count(), rig.committed.memory_bytes());
    set_limit(&mut rig, 1, size / 2, &[]);
    rig.run_for(millis(20_000), millis(100));
    assert_eq!(rig.committed.row_count(), rows);
    set_limit(&mut rig, 1, LIMIT, &[]);
    rig.run_for(millis(3000), millis(100));
    assert!(rig.committed.row_count() >= rows + 10);
}

#[test]
fn many_passes_that_are_under_way_stay_near_the_limit() {
    let mut rig = with_chores(1, false, 3000);
    rig.run_for(millis(5100), millis(100));
    assert!(rig.committed.run_count() > 1000);
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size, &[]);
    rig.run_for(millis(10_000), millis(100));
    let after = rig.committed.memory_bytes();
    assert!(after < size + size / 16, "{size} bytes became {after}");
}

#[test]
fn passes_that_wait_for_memory_do_not_keep_another_job_from_making_room() {
    let mut rig = with_chores(1, false, 3000);
    rig.run_for(millis(5100), millis(100));
    let mut admin = rig.open(ADMIN, false);
    assert!(is_committed(
        &rig.ask(&mut admin, rig.call("plan", (true, 1u32)))
    ));
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size / 2, &[]);
    let rows = rig.committed.row_count();
    rig.run_for(millis(20_000), millis(100));
    assert!(rig.committed.run_count() > 1000);
    assert!(rig.committed.row_count() <= rows - 4);
}

#[test]
fn many_jobs_that_start_together_stay_near_the_limit() {
    let mut rig = with_chores(1, false, 3000);
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size, &[]);
    rig.run_for(millis(15_000), millis(100));
    let after = rig.committed.memory_bytes();
    assert!(after < size + size / 16, "{size} bytes became {after}");
}

#[test]
fn the_primarys_index_of_streams_counts_against_the_limit() {
    let (mut rig, mut admin) = limited_to(1 << 30);
    for sign_in_id in 1..=4000 {
        let mut open = rig.open_input(1, false, None);
        if let Input::Open { seen, .. } = &mut open {
            seen.sign_in_id = sign_in_id;
        }
        rig.try_open(&open).unwrap();
    }
    // It has room for the row, or for the index.
    let limit = rig.committed.memory_bytes() + 4000 * 20;
    set_limit(&mut rig, 1, limit, &[]);
    assert!(!is_committed(&put(&mut rig, &mut admin, 1, 10)));
    rig.fail_over(0);
    assert!(is_committed(&put(&mut rig, &mut admin, 1, 10)));
}
