//! What an attempt's result means for its request.

use super::{AttemptError, AttemptResult, deadline_of};
use std::time::{Duration, UNIX_EPOCH};
use worldkeep_logic::outgoing::{RESPONSE_BYTES_MAX, Response};
use worldkeep_schema::{Codec, Timestamp};
use worldkeep_state::Outgoing;

/// It doubles with each failure of a request.
const FIRST_DELAY: Duration = Duration::from_secs(1);
const DELAY_MAX: Duration = Duration::from_secs(60);
const ERROR_BYTES_MAX: usize = 500;
/// For a response that is kept in case the next attempt comes too late.
const INTERIM_BYTES_MAX: usize = 1024;

pub(super) struct AttemptEnding {
    response: Option<Response>,
    error: Option<String>,
    /// The least wait before another attempt, if one may do better.
    repeat_after: Option<Duration>,
}

impl AttemptEnding {
    pub(super) fn of(result: AttemptResult, now: Timestamp) -> AttemptEnding {
        let (mut error, repeat_after) = match result {
            Ok(response) if response.to_bytes().len() <= RESPONSE_BYTES_MAX => {
                return AttemptEnding {
                    error: (response.status >= 400).then(|| format!("status {}", response.status)),
                    repeat_after: repeat_after(&response, now),
                    response: Some(response),
                };
            }
            Ok(response) | Err(AttemptError::TooLarge(response)) => {
                let (status, limit) = (response.status, RESPONSE_BYTES_MAX >> 10);
                let error =
                    format!("the answer, with status {status}, is over the limit of {limit} KiB");
                (error, repeat_after(&response, now))
            }
            Err(AttemptError::Unreadable(response, problem)) => {
                let error = format!("the answer, with status {}, {problem}", response.status);
                (error, repeat_after(&response, now))
            }
            Err(AttemptError::Passing(error)) => (error, Some(Duration::ZERO)),
            Err(AttemptError::Final(error)) => (error, None),
        };
        error.truncate(error.floor_char_boundary(ERROR_BYTES_MAX));
        AttemptEnding {
            response: None,
            error: Some(error),
            repeat_after,
        }
    }

    /// Whether it is a failure after which another attempt may do better.
    pub(super) fn may_pass(&self) -> bool {
        self.repeat_after.is_some()
    }

    pub(super) fn apply_to(self, outgoing: &mut Outgoing, now: Timestamp, has_room: bool) {
        let delay = (FIRST_DELAY * (1 << outgoing.summary.attempts.min(16))).min(DELAY_MAX);
        let left = deadline_of(outgoing).since(now);
        let least = self.repeat_after.filter(|&least| least < left);
        outgoing.next_attempt = least.map(|least| now + delay.clamp(least, left));
        // An outage would otherwise store an error page for each request of the backlog.
        outgoing.response = self.response.map(|it| it.to_bytes()).filter(|it| {
            outgoing.next_attempt.is_none() || (has_room && it.len() <= INTERIM_BYTES_MAX)
        });
        outgoing.summary.attempts += 1;
        outgoing.summary.error = self.error;
    }
}

fn repeat_after(response: &Response, now: Timestamp) -> Option<Duration> {
    matches!(response.status, 408 | 429 | 500..)
        .then(|| retry_after(response, now).unwrap_or_default())
}

/// A date is compared with the service's own clock, if the response shows that.
fn retry_after(response: &Response, now: Timestamp) -> Option<Duration> {
    // HTTP allows only digits, but some services send `2.0`.
    if let Ok(seconds @ 0.0..) = response.header("retry-after")?.parse::<f64>() {
        return Some(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX));
    }
    let time_in = |header| {
        let time = httpdate::parse_http_date(response.header(header)?).ok()?;
        time.duration_since(UNIX_EPOCH).ok()
    };
    let now = time_in("date").unwrap_or(now.since(Timestamp(0)));
    time_in("retry-after")?.checked_sub(now)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn head(status: u16, wait: &str) -> Response {
        Response {
            status,
            headers: vec![("retry-after".into(), wait.into())],
            body: Vec::new(),
        }
    }

    #[test]
    fn a_wait_may_be_any_number_of_seconds() {
        for (text, expected) in [
            ("5", Duration::from_secs(5)),
            ("5.0", Duration::from_secs(5)),
            ("2.5", Duration::from_millis(2500)),
            ("99999999999999999999999", Duration::MAX),
            ("-1", Duration::ZERO),
            ("-0", Duration::ZERO),
            ("NaN", Duration::ZERO),
        ] {
            let ending = AttemptEnding::of(Ok(head(429, text)), Timestamp(0));
            assert_eq!(ending.repeat_after, Some(expected), "{text}");
        }
    }

    #[test]
    fn an_unreadable_answer_is_repeated_only_if_its_status_asks_for_that() {
        for (status, may_pass) in [(200, false), (404, false), (503, true)] {
            let error = AttemptError::Unreadable(head(status, "1"), "is odd".into());
            let ending = AttemptEnding::of(Err(error), Timestamp(0));
            assert_eq!(ending.may_pass(), may_pass);
            assert!(ending.error.unwrap().contains(&status.to_string()));
        }
    }
}
