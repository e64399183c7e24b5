//! The last lines of a report, which are short enough to quote.

use super::faults::shown_players;
use super::{FaultReport, PhaseReport, Report};
use crate::latency::{NEVER_MS, Summary};

const CHARACTERS_MAX: usize = 1450;

fn whole(ms: f64) -> String {
    match ms < NEVER_MS {
        true => format!("{ms:.0}"),
        false => "never".into(),
    }
}

fn spread(times: Summary) -> String {
    [times.p50, times.p99, times.max].map(whole).join("/")
}

fn worst(times: impl IntoIterator<Item = f64>) -> String {
    times.into_iter().reduce(f64::max).map_or("-".into(), whole)
}

impl Report {
    pub(super) fn summary(&self) -> String {
        let total = |count: fn(&PhaseReport) -> u64| self.phases.iter().map(count).sum::<u64>();
        let mut totals = vec![
            format!(
                "Summary of {} players, in ms (a/b/c is p50/p99/max). Logins {}, first second's p99 {}.",
                self.players,
                spread(self.login_ms),
                worst(self.phases[0].p99_by_second.first().copied()),
            ),
            format!(
                "Worst phase's p99 {}. {} elections, {} moves, {} dropped, {} refused; {:.2}% of players waited over 250.",
                super::shown(self.phases.iter().map(|it| it.score_ms).fold(0.0, f64::max)),
                total(|it| it.elections),
                total(|it| it.counts.moves),
                total(|it| it.counts.healthy_disconnects),
                total(|it| it.counts.calls_refused),
                100.0 * self.players_stalled_share,
            ),
        ];
        let faults = self.faults.as_deref().unwrap_or_default();
        if !faults.is_empty() {
            totals.push(self.worst_of(faults));
        }
        if let Some(restart) = &self.rolling_restart {
            let overrun = if restart.ended_in_play {
                ""
            } else {
                ", PAST THE END of the last phase"
            };
            totals.push(format!(
                "The rolling restart took {:.1} s{overrun}.",
                restart.seconds
            ));
        }
        let validity = match &self.invalid[..] {
            [] => "Valid: the bots kept up.".into(),
            [first, _, _, _, ..] => format!(
                "INVALID: the bots were the limit in {first} and {} more.",
                self.invalid.len() - 1
            ),
            few => format!("INVALID: the bots were the limit in {}.", few.join(", ")),
        };
        let verdict = format!(
            "{validity} Clock error {:.2}.\n{}",
            self.clock_error_ms, self.audit
        );
        let details = (self.phases.iter().map(phase_line)).chain(faults.iter().map(fault_line));
        fit(totals.join("\n"), details, &verdict)
    }

    fn worst_of(&self, faults: &[FaultReport]) -> String {
        let of = |time: fn(&FaultReport) -> f64| worst(faults.iter().map(time));
        let settled = faults.iter().flat_map(|it| &it.settled_p99_by_second);
        let settled = match settled
            .copied()
            .reduce(f64::max)
            .zip(self.p99_before_faults_ms)
        {
            Some((after, before)) => format!(
                "settled second {} ({:.2} times the {} before)",
                whole(after),
                after / before,
                whole(before)
            ),
            None => "too few seconds around them to see latency settle".into(),
        };
        format!(
            "Worst of {} faults: commits {}, hit p99 {}, last cache {}, others' p99 {}, {settled}.",
            faults.len(),
            of(|it| it.commits_resumed_ms),
            of(|it| it.hit_players_live_ms.p99),
            of(|it| it.caches_live_ms),
            worst(faults.iter().filter_map(|it| it.others_p99_ms)),
        )
    }
}

fn phase_line(phase: &PhaseReport) -> String {
    let mut line = format!(
        "{}: p99 {}, everyone {}, own {}, first second {}, worst {}, bots' lag {}",
        phase.name,
        whole(phase.score_ms),
        whole(phase.score_of_everyone_ms),
        whole(phase.latency_ms["own"].p99),
        worst(phase.p99_by_second.first().copied()),
        worst(phase.p99_by_second.iter().copied()),
        whole(phase.send_lag_ms.p99),
    );
    for (name, times) in [("logins", phase.login_ms), ("catch-ups", phase.catch_up_ms)] {
        if times.count > 0 {
            line += &format!(", {name} {}", spread(times));
        }
    }
    line
}

fn fault_line(fault: &FaultReport) -> String {
    format!(
        "{:.0} s {} {}: {} hit {}, others {}, settled {}, nodes {}",
        fault.at_seconds,
        fault.kind,
        fault.role,
        fault.hit_players_live_ms.count,
        spread(fault.hit_players_live_ms),
        worst(fault.others_p99_ms),
        worst(fault.settled_p99_by_second.iter().copied()),
        shown_players(&fault.players_by_node),
    )
}

/// Puts as many lines of detail between the totals and the verdict as there is room for.
fn fit(mut text: String, details: impl Iterator<Item = String>, verdict: &str) -> String {
    const CUT: &str = "\nThe rest is above.";
    for line in details {
        if text.len() + line.len() + CUT.len() + verdict.len() + 2 > CHARACTERS_MAX {
            text += CUT;
            break;
        }
        text = text + "\n" + &line;
    }
    text + "\n" + verdict
}

#[test]
fn a_long_run_has_a_short_summary_that_keeps_its_totals_and_its_verdict() {
    let text = fit(
        "totals".into(),
        (0..500).map(|it| format!("fault {it}")),
        "verdict",
    );
    assert!(text.len() <= CHARACTERS_MAX);
    assert!(text.starts_with("totals\nfault 0\n") && text.ends_with("above.\nverdict"));
}
