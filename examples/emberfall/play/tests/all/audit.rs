//! One real run must pass the audit, and each falsified copy of it must fail for the right reason.

use emberfall::audit::{Audit, Change, Commit, Entry, Subject, Violation};
use emberfall::coordinator::Played;
use emberfall::evidence::{Deliveries, Evidence, Span, Table};
use emberfall::local::Layout;
use emberfall::{Report, Script};
use std::sync::LazyLock;
use std::time::SystemTime;
use worldkeep_schema::Timestamp;

struct Recorded {
    played: Played,
    history: Vec<Entry>,
    report: Report,
    ended_at: Timestamp,
}

static RUN: LazyLock<Recorded> = LazyLock::new(|| record(false));
/// A starved machine can pass a whole phase of [`RUN`] without a login or a healthy player. This one waits.
static STEPWISE_RUN: LazyLock<Recorded> = LazyLock::new(|| record(true));

fn record(stepwise: bool) -> Recorded {
    let layout = Layout {
        edges: Some(1),
        ..Layout::default()
    };
    let script = crate::script(include_str!("every-key.toml"), None);
    let (run, _directory) = crate::play(Script { stepwise, ..script }, layout);
    let mut history = Vec::new();
    run.played
        .read_history(|entry| history.push(entry))
        .unwrap();
    let report = Report::new(&run.played, &run.played.audit().unwrap(), false);
    Recorded {
        played: run.played,
        history,
        report,
        ended_at: SystemTime::now().into(),
    }
}

fn violations_after(falsify: impl FnOnce(&mut Evidence, &mut Vec<Entry>)) -> Vec<Violation> {
    let Played {
        plan,
        timeline,
        results,
        ..
    } = &RUN.played;
    let (mut evidence, mut history) = (results.evidence.clone(), RUN.history.clone());
    falsify(&mut evidence, &mut history);
    let mut audit = Audit::new(plan, timeline, &evidence);
    history.iter().for_each(|entry| audit.replay(entry));
    let end = commits(&mut history).map(|commit| commit.offset).max();
    audit.finish(end.unwrap()).first_violations
}

macro_rules! assert_found {
    ($violations:expr, $pattern:pat) => {
        let violations = &$violations;
        assert!(
            violations.iter().any(|found| matches!(found, $pattern)),
            "{violations:#?}"
        );
    };
}

fn commits(history: &mut [Entry]) -> impl DoubleEndedIterator<Item = &mut Commit> {
    history.iter_mut().filter_map(|entry| match entry {
        Entry::Commit(commit) => Some(commit),
        _ => None,
    })
}

fn touches(change: &Change, table: Table) -> bool {
    change.sides().any(|fact| fact.table == table)
}

fn is_trade(commit: &Commit) -> bool {
    [Table::Offer, Table::Character]
        .iter()
        .all(|table| commit.changes.iter().any(|change| touches(change, *table)))
}

fn longest_span(evidence: &mut Evidence) -> &mut Span {
    evidence
        .spans
        .iter_mut()
        .max_by_key(|span| span.deliveries.count)
        .unwrap()
}

/// As if the client had never been sent its tenth transaction.
fn drop_a_delta(span: &mut Span) {
    let steps = &mut span.trace.as_mut().unwrap().steps;
    steps.remove(10);
    span.deliveries = Deliveries::default();
    steps
        .iter()
        .for_each(|step| span.deliveries.add(step.offset));
}

#[test]
fn a_run_with_every_key_is_clean() {
    let audit = &RUN.report.audit;
    assert_eq!(audit.first_violations, [""; 0]);
    assert_eq!(
        (
            audit.violations,
            audit.clients_checked,
            audit.clients_traced
        ),
        (0, 120, 120)
    );
    assert!(
        audit.trades_checked > 0 && audit.deliveries_checked > 10_000,
        "{audit:?}"
    );
}

#[test]
fn links_and_slow_readers_show_in_the_latencies() {
    let [half, _, troubles, ..] = &RUN.report.phases[..] else {
        panic!()
    };
    assert!(half.unhealthy_latency_ms["own"].p50 >= 120.0);
    assert!(troubles.unhealthy_latency_ms["nearby"].max >= 900.0);
}

#[test]
fn every_key_has_its_effect() {
    let [half, logins, troubles, _raid, all_dropped, _logouts] = &STEPWISE_RUN.report.phases[..]
    else {
        panic!()
    };
    assert!(half.counts.calls_due < all_dropped.counts.calls_due && half.counts.calls_failing > 0);
    assert!(
        logins.counts.snapshots > 0
            && troubles.counts.resumes > 0
            && all_dropped.counts.resumes > 0
    );
    assert!(troubles.unhealthy_latency_ms["nearby"].max >= 900.0);

    let mut history = STEPWISE_RUN.history.clone();
    let rows = |commit: &Commit, table| {
        commit
            .changes
            .iter()
            .filter(|change| touches(change, table))
            .count()
    };
    let timers = commits(&mut history).filter(|commit| commit.request.is_none());
    let moved: Vec<_> = timers.map(|commit| rows(commit, Table::Monster)).collect();
    assert_eq!(
        [1, 20].map(|rows| moved.iter().filter(|moved| **moved == rows).count()),
        [100, 10]
    );
    let victims = |commit: &mut Commit| {
        commit
            .request
            .map(|_| rows(commit, Table::Monster) + rows(commit, Table::Avatar))
    };
    assert_eq!(commits(&mut history).filter_map(victims).max(), Some(12));
    let changes = commits(&mut history).flat_map(|commit| commit.changes.iter());
    let avatars = changes.filter(|change| touches(change, Table::Avatar));
    let (mut online, mut leaps) = (0, 0);
    for change in avatars {
        match (
            change.old.map(|fact| fact.subject),
            change.new.map(|fact| fact.subject),
        ) {
            (Some(Subject::Avatar { cell: from, .. }), Some(Subject::Avatar { cell: to, .. })) => {
                leaps += usize::from(from.0.abs_diff(to.0).max(from.1.abs_diff(to.1)) > 1);
            }
            (old, _) => online += if old.is_none() { 1 } else { -1 },
        }
    }
    assert_eq!(online, 96);
    assert!((15..=30).contains(&leaps), "{leaps}");
}

#[test]
fn a_dropped_delta_is_found() {
    let violations = violations_after(|evidence, _| drop_a_delta(longest_span(evidence)));
    assert_found!(violations, Violation::MissingDelivery { .. });
}

#[test]
fn a_dropped_delta_is_found_without_a_trace() {
    let violations = violations_after(|evidence, _| {
        let span = longest_span(evidence);
        drop_a_delta(span);
        span.trace = None;
    });
    assert_found!(violations, Violation::WrongDeliveries { .. });
}

#[test]
fn a_wrong_row_is_found_even_if_it_is_put_right_later() {
    let violations = violations_after(|evidence, _| {
        let steps = &mut longest_span(evidence).trace.as_mut().unwrap().steps;
        steps[5].difference = steps[5].difference.wrapping_add(1);
        steps[6].difference = steps[6].difference.wrapping_sub(1);
    });
    assert_found!(violations, Violation::WrongDelivery { .. });
}

#[test]
fn a_wrong_cache_is_found() {
    let violations =
        violations_after(|evidence, _| longest_span(evidence).tables[Table::Item as usize] ^= 1);
    assert_found!(
        violations,
        Violation::WrongCache {
            table: Table::Item,
            ..
        }
    );
}

#[test]
fn a_split_trade_is_found_though_each_half_conserves_its_totals() {
    let violations = violations_after(|_, history| {
        let mut from_the_trade = commits(history).skip_while(|commit| !is_trade(commit));
        let (trade, next) = (
            from_the_trade.next().unwrap(),
            from_the_trade.next().unwrap(),
        );
        next.changes.extend(
            trade
                .changes
                .extract_if(.., |change| touches(change, Table::Character)),
        );
    });
    assert_found!(violations, Violation::SplitTrade { .. });
    assert!(
        !violations
            .iter()
            .any(|found| matches!(found, Violation::NotConserved { .. }))
    );
}

#[test]
fn gold_from_nowhere_is_found() {
    let violations = violations_after(|_, history| {
        let trade = commits(history).find(|commit| is_trade(commit)).unwrap();
        trade
            .changes
            .iter_mut()
            .find_map(|change| change.new.as_mut())
            .unwrap()
            .wealth
            .gold += 1;
    });
    assert_found!(violations, Violation::NotConserved { .. });
}

/// Runs a player's call again at the end of the log, with no rows that would give it away.
fn double_a_call(history: &mut Vec<Entry>, further: u64) {
    let offset = commits(history).next_back().unwrap().offset.next();
    let call = commits(history)
        .find(|commit| commit.request.and(commit.stamp).is_some())
        .unwrap();
    let mut copy = Commit {
        offset,
        changes: Vec::new(),
        ..call.clone()
    };
    copy.request.as_mut().unwrap().sequence += further;
    history.push(Entry::Commit(copy));
}

#[test]
fn a_doubled_call_is_found_under_its_own_request_id_or_a_new_one() {
    assert_found!(
        violations_after(|_, history| double_a_call(history, 0)),
        Violation::RepeatedRequest { .. }
    );
    assert_found!(
        violations_after(|_, history| double_a_call(history, 1 << 20)),
        Violation::UnconfirmedCall { .. }
    );
}

#[test]
fn a_confirmed_call_that_the_log_has_lost_is_found() {
    let violations = violations_after(|evidence, history| {
        let last = evidence
            .confirmed
            .iter()
            .map(|call| call.offset)
            .max()
            .unwrap();
        history.retain(|entry| !matches!(entry, Entry::Commit(commit) if commit.offset >= last));
    });
    assert_found!(violations, Violation::LostCall { .. });
    assert_found!(violations, Violation::AheadOfLog { .. });
}

#[test]
fn deliveries_that_never_came_are_infinitely_late() {
    let Played {
        plan,
        timeline,
        results,
        ..
    } = &RUN.played;
    let mut evidence = results.evidence.clone();
    let player = longest_span(&mut evidence).player;
    let mut first = evidence
        .spans
        .iter()
        .find(|span| span.player == player)
        .unwrap()
        .clone();
    // The client stopped hearing anything right after its snapshot, with a cache that is correct.
    first = Span {
        to: first.from,
        owed_more: true,
        tables: Vec::new(),
        deliveries: Deliveries::default(),
        trace: None,
        ..first
    };
    evidence.spans.retain(|span| span.player != player);
    evidence.spans.push(first);
    let mut audit = Audit::new(plan, timeline, &evidence);
    RUN.history.iter().for_each(|entry| audit.replay(entry));
    let report = Report::new(&RUN.played, &audit.finish(RUN.played.end().offset), false);
    assert_eq!(report.phases[3].latency_ms["nearby"].max, 1e9);
}

#[test]
fn a_call_without_an_outcome_and_a_client_left_behind_are_found() {
    let violations = violations_after(|evidence, _| {
        let forgotten = evidence.confirmed.pop().unwrap();
        evidence.unsettled.push(forgotten.stamp);
        evidence.left_behind.push(7);
    });
    let left_behind = Violation::LeftBehind {
        clients: 1,
        first: 7,
    };
    assert_eq!(violations, [Violation::NoOutcome { calls: 1 }, left_behind]);
}

#[test]
fn a_short_record_fails_the_run_without_blaming_the_world() {
    let played = &RUN.played;
    let mut audit = Audit::new(&played.plan, &played.timeline, &played.results.evidence);
    let recorded = &RUN.history[..RUN.history.len() - 200];
    recorded.iter().for_each(|entry| audit.replay(entry));
    let violations = audit.finish(played.end().offset).first_violations;
    assert!(
        matches!(violations[..], [Violation::ShortRecord { .. }]),
        "{violations:#?}"
    );
}

#[test]
fn each_phase_counts_just_its_own_commits_and_outcomes() {
    let mut history = RUN.history.clone();
    for (index, phase) in RUN.report.phases.iter().enumerate() {
        let (start, end) = RUN.played.timeline.span(index);
        let made = commits(&mut history).filter(|it| (start..end).contains(&it.made_at));
        let counts = &phase.counts;
        assert_eq!(counts.commits_made, made.count() as u64, "{phase}");
        let results = phase.latency_ms["own"].count;
        let fewest = results.saturating_sub(counts.calls_refused + counts.healthy_disconnects);
        assert!(
            (fewest..=results).contains(&phase.outcome_ms.count),
            "{phase}"
        );
    }
}

#[test]
fn each_phase_reports_its_commits_outcomes_and_calm_players() {
    let (played, mut history) = (&STEPWISE_RUN.played, STEPWISE_RUN.history.clone());
    // The primary's clock did not stop with the bots', so each call is dated by theirs.
    let clock_error = played.primary_skew.error + played.machines[0].skew.error;
    for commit in commits(&mut history) {
        if let Some(due) = commit.stamp.map(|stamp| stamp.due(played.timeline.start())) {
            let possible = due - clock_error..STEPWISE_RUN.ended_at + clock_error;
            assert!(possible.contains(&commit.made_at), "{}", commit.offset);
            commit.made_at = due;
        }
    }
    let mut audit = Audit::new(&played.plan, &played.timeline, &played.results.evidence);
    history.iter().for_each(|entry| audit.replay(entry));
    let report = Report::new(played, &audit.finish(played.end().offset), false);
    for phase in &report.phases {
        assert!(
            phase.counts.commits_made > 0 && phase.outcome_ms.count > 0,
            "{phase}"
        );
        assert!(phase.counts.calls_committed > 0, "{phase}");
        assert_eq!(phase.p99_by_second.len(), phase.seconds.ceil() as usize);
    }
    // Aligned due times may round into the phases on either side of the raid.
    let [half, logins, _, raid, _, logouts] = &report.phases[..] else {
        panic!()
    };
    assert_eq!(
        [half, logins, logouts].map(|phase| phase.counts.calm_calls_due),
        [0; 3]
    );
    assert!((1..raid.counts.calls_due / 2).contains(&raid.counts.calm_calls_due));
}
