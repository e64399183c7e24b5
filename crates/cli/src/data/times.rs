//! Times and durations as other programs spell them.

use anyhow::{Context, Result, ensure};
use jiff::civil::{DateTime, Time};
use jiff::fmt::temporal::Pieces;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Span, SpanRelativeTo};

use super::spelling::may_count_thousands;

const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

/// Whether this is more likely another way to write a time than its microseconds. Years, spreadsheets'
/// days, `20270131`, seconds, milliseconds and `20270131180000` would all fall before 1980, even if they
/// stand for "never" with the year 9999, and nanoseconds after the year 10000.
pub fn is_doubtful(number: i128) -> bool {
    const NANOSECONDS: std::ops::Range<i128> = 300_000_000_000_000_000..4_000_000_000_000_000_000;
    (-30_000_000_000_000..300_000_000_000_000).contains(&number) && number.abs() >= 1000
        || NANOSECONDS.contains(&number)
}

/// In microseconds since 1970. `zone` is for a time that names neither an offset nor a zone.
pub fn time(text: &str, zone: Option<&TimeZone>) -> Result<i128> {
    let tidied = (text.replace(" UTC", "Z").replace(" +", "+")).replace(" -", "-");
    // `Pieces` reaches the last day of 9999, which stands for "never" in many tables. `Timestamp` does not.
    let pieces = Pieces::parse(&tidied).ok().with_context(|| {
        format!("expected a time such as 2027-01-31T18:00:00Z, or microseconds since 1970; found \"{text:.80}\"")
    })?;
    let local = (pieces.date()).to_datetime(pieces.time().unwrap_or(Time::midnight()));
    let offset = match pieces.to_numeric_offset() {
        Some(offset) if is_possible(offset, local.year()) => {
            ensure!(
                !may_be_span(&tidied),
                "{text} may be a span of hours, or a time and its offset; write one time, with a T before it or with its seconds, such as 2027-01-31T18:00-05:00"
            );
            offset
        }
        Some(offset) => anyhow::bail!(
            "no time zone has the offset {offset} that {text} ends with; write one time, such as 2027-01-31T18:00:00Z"
        ),
        None => {
            let own_zone = pieces.to_time_zone()?;
            let zone = own_zone.as_ref().or(zone).with_context(|| {
                format!("{text} names no time zone; give one with --time-zone, such as UTC or Europe/Paris")
            })?;
            match zone.to_ambiguous_timestamp(local).offset() {
                AmbiguousOffset::Unambiguous { offset } => offset,
                _ => anyhow::bail!("the clocks change at {text}, so add an offset to it"),
            }
        }
    };
    Ok((local.duration_since(EPOCH) - SignedDuration::from(offset)).as_micros())
}

/// Whether a time with an offset also reads as `09:00-11:00` does. Programs write a T or seconds, and
/// give an offset seconds only if it has some.
fn may_be_span(text: &str) -> bool {
    let Some((start, end)) = text.split_once(' ').and_then(|(_, it)| it.split_once('-')) else {
        return false;
    };
    let digits = |part: &str| part.bytes().filter(u8::is_ascii_digit).count();
    match (digits(start), digits(end)) {
        _ if end.contains('[') => false,
        (_, 6..) => end.ends_with("00"),
        (6.., _) => false,
        // Only an offset would lack the colon that the time has.
        (_, 4) => end.contains(':') || !start.contains(':'),
        _ => true,
    }
}

/// Whether any zone could have it. The odd offsets of local mean time, which databases write for old
/// dates, had all ended by 1980.
fn is_possible(offset: Offset, year: i16) -> bool {
    const HOUR: i32 = 3600;
    let seconds = offset.seconds();
    match year {
        ..1980 => seconds.abs() < 16 * HOUR,
        _ => (-12 * HOUR..=14 * HOUR).contains(&seconds) && seconds % (HOUR / 4) == 0,
    }
}

/// In microseconds. `None` if the text is no duration with units. A day has 24 hours, as in PostgreSQL.
pub fn duration(text: &str, thousands_mark: char) -> Result<Option<i128>> {
    let duration = match (text.parse::<SignedDuration>(), text.parse::<Span>()) {
        (Ok(duration), _) => duration,
        (_, Ok(span)) => (span.to_duration(SpanRelativeTo::days_are_24_hours()).ok())
            .with_context(|| format!("{text} has no fixed length; write it in days"))?,
        _ => return Ok(None),
    };
    // The forms of ISO 8601 and of a clock have no marks of thousands.
    let is_iso = text.trim_start_matches(['+', '-']).starts_with(['P', 'p']);
    let is_doubtful = |number: &str| {
        number.contains(thousands_mark) && may_count_thousands(&number.replace(',', "."))
    };
    ensure!(
        is_iso || !(text.split(|c: char| c.is_alphabetic() || c.is_whitespace())).any(is_doubtful),
        "the mark in {text} may part thousands or decimals; write the number without it"
    );
    Ok(Some(duration.as_micros()))
}

#[cfg(test)]
mod tests {
    use jiff::tz::TimeZoneDatabase;

    use super::*;

    #[test]
    fn a_span_of_hours_is_refused_and_what_programs_write_is_not() {
        for hours in [
            "09:00-11:00",
            "22:00-02:00",
            "22:00-00:00",
            "09:00 -11:00",
            "09-11",
            "09:30-11",
            "0900-1100",
            "09:00:00-11:00:00",
        ] {
            let problem = time(&format!("2027-01-31 {hours}"), Some(&TimeZone::UTC)).unwrap_err();
            assert!(
                problem.to_string().contains("a span of hours"),
                "{hours}: {problem}"
            );
        }
        let expected = time("2027-01-31T20:00Z", None).unwrap();
        for rest in [
            "T09:00-11:00",
            " 09:00:00-11",
            " 09:00:00.000-11:00",
            " 09:00:00 -1100",
            " 09:00 -1100",
            " 21:00+01:00",
            " 09:00-11:00[Pacific/Niue]",
        ] {
            assert_eq!(time(&format!("2027-01-31{rest}"), None).unwrap(), expected);
        }
    }

    #[test]
    fn zones_are_bundled_and_every_offset_that_one_has_had_is_taken() {
        let zones = TimeZoneDatabase::bundled();
        assert!(zones.available().count() > 400);
        for name in zones.available() {
            let zone = zones.get(name.as_str()).unwrap();
            for change in zone.following(jiff::Timestamp::MIN).take(300) {
                for at in [-1, 0].map(|it| change.timestamp() + SignedDuration::from_secs(it)) {
                    let text = format!("{}{}", zone.to_datetime(at), zone.to_offset(at));
                    assert_eq!(time(&text, None).unwrap(), i128::from(at.as_microsecond()));
                }
            }
        }
    }
}
