//! The options that narrow what `changes` shows.

use clap::Args;
use worldkeep_schema::Timestamp;

#[derive(Args)]
#[command(next_help_heading = "What to search for")]
pub struct Filters {
    /// Only what this player did: an identity or a token's subject; id:IDENTITY also allows one that has no commit
    #[arg(long, value_name = "PLAYER")]
    pub caller: Option<String>,
    /// Only what this call or timer did
    #[arg(long, value_name = "NAME")]
    pub call: Option<String>,
    /// Only from this time on, such as 2027-01-05T14:30:00Z, or 2h for two hours ago
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub since: Option<Timestamp>,
    /// Only up to this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub until: Option<Timestamp>,
    /// Only rows that met this SQL condition before or after, such as "container = 7"
    #[arg(long = "where", value_name = "CONDITION", requires = "table")]
    pub condition: Option<String>,
}

fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    let ago = || {
        // A span may be written as a clock's time, which here is far more likely a time of day.
        let text = Some(text).filter(|it| !it.contains(':'))?;
        let span = text.parse::<jiff::Span>().ok()?.abs();
        let duration = span
            .to_duration(jiff::SpanRelativeTo::days_are_24_hours())
            .ok()?;
        jiff::Timestamp::now().checked_sub(duration).ok()
    };
    let time = text.parse::<jiff::Timestamp>().ok().or_else(ago);
    let form = "give a time with its zone, such as 2027-01-05T14:30:00Z, or how long ago, such as 90m, 2h or 3d";
    time.map(|it| Timestamp(it.as_microsecond())).ok_or(form)
}

impl Filters {
    pub fn is_empty(&self) -> bool {
        [&self.caller, &self.call, &self.condition]
            .iter()
            .all(|it| it.is_none())
            && self.since.or(self.until).is_none()
    }
}
