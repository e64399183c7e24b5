//! Prints figures, one JSON line each.

use std::time::Duration;

pub fn report(name: &str, value: f64, unit: &str) {
    println!(r#"{{"name": "{name}", "value": {value:.3}, "unit": "{unit}"}}"#);
}

pub fn report_time(name: &str, time: Duration) {
    report(name, time.as_secs_f64() * 1e3, "ms");
}

pub fn report_percentiles(name: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    for percent in [50, 99] {
        report_time(
            &format!("{name}/p{percent}"),
            times[times.len() * percent / 100],
        );
    }
}
