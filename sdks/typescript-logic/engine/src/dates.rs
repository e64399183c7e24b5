//! Reads a date from text as Node does. The standard gives only one form, and other services send many.

/// The furthest that a date may be from 1970.
const MILLISECONDS_MAX: u64 = 8_640_000_000_000_000;
const MONTHS: [&str; 12] = [
    "jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec",
];

#[derive(Clone, Copy, PartialEq)]
enum Token {
    /// Its value, and its digits as they were written.
    Number(i64, Digits),
    Month(i64),
    /// With the hours that it adds.
    HalfOfDay(i64),
    /// With its hours east of Greenwich.
    Zone(i64),
    T,
    Z,
    Word,
    Space,
    Sign(i64),
    Other(char),
    End,
}

#[derive(Clone, Copy, PartialEq)]
struct Digits {
    count: usize,
    /// What they mean after a decimal point.
    thousandths: i64,
}

struct Tokens<'a> {
    next: Token,
    rest: &'a str,
}

#[derive(Default)]
struct Parts {
    /// In the order of the text.
    date: Vec<i64>,
    named_month: Option<i64>,
    is_standard: bool,
    /// From the hour to the millisecond.
    time: Vec<i64>,
    half_of_day: Option<i64>,
    /// The sign, the hours and the minutes.
    zone: Option<(i64, i64, Option<i64>)>,
}

/// # Safety
///
/// `text` must have that many bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn worldkeep_parse_date(text: *const u8, length: usize) -> f64 {
    // SAFETY: the caller vouches for it.
    let text = String::from_utf8_lossy(unsafe { std::slice::from_raw_parts(text, length) });
    parse(&text).map_or(f64::NAN, |it| it as f64)
}

fn parse(text: &str) -> Option<i64> {
    let (next, rest) = (Token::End, text.split('\0').next()?);
    let (mut tokens, mut parts) = (Tokens { next, rest }, Parts::default());
    tokens.take();
    parts.is_standard =
        parts.read_standard_date(&mut tokens) && matches!(tokens.next, Token::T | Token::End);
    match parts.is_standard && tokens.skip(Token::T) {
        true => parts.read_standard_time(&mut tokens)?,
        false => parts.read_loosely(&mut tokens)?,
    }
    let (sign, hours, minutes) = parts.zone.unwrap_or((1, 0, None));
    let offset = sign * (hours * 60 + minutes.unwrap_or(0)) * 60_000;
    let time = parts
        .days()?
        .checked_mul(86_400_000)?
        .checked_add(parts.time_of_day()?)?;
    time.checked_sub(offset)
        .filter(|it| it.unsigned_abs() <= MILLISECONDS_MAX)
}

fn is_space(it: char) -> bool {
    it == '\u{feff}' || it.is_whitespace() && !matches!(it, '\u{85}' | '\u{2028}' | '\u{2029}')
}

impl<'a> Tokens<'a> {
    fn take(&mut self) -> Token {
        let following = self.scan();
        std::mem::replace(&mut self.next, following)
    }

    fn skip(&mut self, token: Token) -> bool {
        self.next == token && self.take() == token
    }

    /// A number of just that many digits, within the range.
    fn fixed(&mut self, count: usize, least: i64, most: i64) -> Option<i64> {
        match self.next {
            Token::Number(it, digits) if digits.count == count && (least..=most).contains(&it) => {
                self.take();
                Some(it)
            }
            _ => None,
        }
    }

    fn span(&mut self, mut belongs: impl FnMut(char) -> bool) -> &'a str {
        let end = self.rest.find(|it| !belongs(it)).unwrap_or(self.rest.len());
        let span;
        (span, self.rest) = self.rest.split_at(end);
        span
    }

    fn scan(&mut self) -> Token {
        let Some(first) = self.rest.chars().next() else {
            return Token::End;
        };
        match first {
            '0'..='9' => number(self.span(|it| it.is_ascii_digit())),
            _ if is_space(first) => (self.span(is_space), Token::Space).1,
            'A'.. => word(self.span(|it| it >= 'A' && !is_space(it))),
            '(' => {
                let (mut depth, mut has_ended) = (0, false);
                self.span(|it| {
                    depth += i32::from(it == '(') - i32::from(it == ')');
                    !std::mem::replace(&mut has_ended, depth == 0)
                });
                Token::Other('(')
            }
            _ => {
                self.rest = &self.rest[1..];
                match first {
                    '+' => Token::Sign(1),
                    '-' => Token::Sign(-1),
                    _ => Token::Other(first),
                }
            }
        }
    }
}

/// Only nine digits count.
fn number(text: &str) -> Token {
    let value = |digits: &mut dyn Iterator<Item = u8>| {
        digits.fold(0, |sum, it| sum * 10 + i64::from(it - b'0'))
    };
    let digits = Digits {
        count: text.len(),
        thousandths: value(&mut text.bytes().chain([b'0'; 2]).take(3)),
    };
    let significant = text.trim_start_matches('0');
    Token::Number(value(&mut significant.bytes().take(9)), digits)
}

fn word(text: &str) -> Token {
    let text = text.to_ascii_lowercase();
    if let Some(at) = MONTHS.iter().position(|it| text.starts_with(it)) {
        return Token::Month(at as i64 + 1);
    }
    match &*text {
        "am" => Token::HalfOfDay(0),
        "pm" => Token::HalfOfDay(12),
        "ut" | "utc" | "gmt" => Token::Zone(0),
        "edt" => Token::Zone(-4),
        "est" | "cdt" => Token::Zone(-5),
        "cst" | "mdt" => Token::Zone(-6),
        "mst" | "pdt" => Token::Zone(-7),
        "pst" => Token::Zone(-8),
        "t" => Token::T,
        "z" => Token::Z,
        _ => Token::Word,
    }
}

impl Parts {
    /// Takes as much of `YYYY-MM-DD` as there is, and returns whether that ended with a number.
    fn read_standard_date(&mut self, tokens: &mut Tokens<'_>) -> bool {
        let year = match tokens.next {
            Token::Sign(sign) => (tokens.take(), tokens.fixed(6, 0, 999_999))
                .1
                .and_then(|it| (it > 0 || sign > 0).then_some(sign * it)),
            _ => tokens.fixed(4, 0, 9999),
        };
        self.date.extend(year);
        for most in [12, 31] {
            if year.is_none() || !tokens.skip(Token::Sign(-1)) {
                break;
            }
            let Some(part) = tokens.fixed(2, 1, most) else {
                return false;
            };
            self.date.push(part);
        }
        year.is_some()
    }

    fn read_standard_time(&mut self, tokens: &mut Tokens<'_>) -> Option<()> {
        let colon = Token::Other(':');
        self.time.push(tokens.fixed(2, 0, 24)?);
        tokens.skip(colon).then_some(())?;
        self.time.push(tokens.fixed(2, 0, 59)?);
        if tokens.skip(colon) {
            self.time.push(tokens.fixed(2, 0, 59)?);
            if tokens.skip(Token::Other('.')) {
                self.read_fraction(tokens)?;
            }
        }
        if let Token::Sign(sign) = tokens.next {
            tokens.take();
            let (hours, minutes) = match tokens.fixed(4, 0, 2359) {
                Some(both) => (both / 100, both % 100),
                None => {
                    let hours = tokens.fixed(2, 0, 23)?;
                    tokens.skip(colon).then_some(())?;
                    (hours, tokens.fixed(2, 0, 59)?)
                }
            };
            (minutes < 60).then_some(())?;
            self.zone = Some((sign, hours, Some(minutes)));
        } else {
            tokens.skip(Token::Z);
        }
        (tokens.next == Token::End).then_some(())
    }

    fn read_fraction(&mut self, tokens: &mut Tokens<'_>) -> Option<()> {
        let Token::Number(_, digits) = tokens.take() else {
            return None;
        };
        self.end_time(digits.thousandths);
        Some(())
    }

    fn end_time(&mut self, part: i64) {
        self.time.push(part);
        self.time.resize(4, 0);
    }

    /// Words before the first number are passed over.
    fn read_loosely(&mut self, tokens: &mut Tokens<'_>) -> Option<()> {
        let mut has_number = !self.date.is_empty();
        loop {
            let is_at_utc = matches!(self.zone, Some((_, 0, Some(0))));
            match tokens.take() {
                Token::End => return Some(()),
                Token::Number(number, _) => {
                    has_number = true;
                    self.read_after_number(number, tokens)?;
                }
                Token::HalfOfDay(hours) if !self.time.is_empty() => self.half_of_day = Some(hours),
                Token::Month(month) => {
                    self.named_month = Some(month);
                    tokens.skip(Token::Sign(-1));
                }
                Token::Zone(hours) if has_number => self.zone = Some((-1, -hours, Some(0))),
                Token::Z if has_number => self.zone = Some((1, 0, Some(0))),
                Token::HalfOfDay(_) | Token::Zone(_) | Token::Z | Token::T | Token::Word
                    if has_number || matches!(tokens.next, Token::Number(..)) =>
                {
                    return None;
                }
                Token::Sign(sign) if is_at_utc || !self.time.is_empty() => {
                    self.read_offset(sign, tokens)?;
                }
                Token::Sign(_) | Token::Other(')') if has_number => return None,
                _ => {}
            }
        }
    }

    fn read_after_number(&mut self, number: i64, tokens: &mut Tokens<'_>) -> Option<()> {
        let (colon, point) = (Token::Other(':'), Token::Other('.'));
        let continues_time = match self.time.len() {
            1 | 2 => number < 60,
            3 => number < 1000,
            _ => false,
        };
        if tokens.skip(colon) {
            self.time.push(number);
            if tokens.skip(colon) {
                (self.time.len() == 1).then(|| self.time.push(0))?;
            } else {
                tokens.skip(point);
            }
            return (self.time.len() <= 4).then_some(());
        }
        if tokens.skip(point) && continues_time {
            self.time.push(number);
            return self.read_fraction(tokens);
        }
        match &mut self.zone {
            Some((_, _, minutes @ None)) if number < 60 => *minutes = Some(number),
            _ if continues_time => {
                self.end_time(number);
                matches!(
                    tokens.next,
                    Token::End | Token::Space | Token::Z | Token::Sign(_)
                )
                .then_some(())?;
            }
            _ => {
                (self.date.len() < 3).then(|| self.date.push(number))?;
                tokens.skip(Token::Sign(-1));
            }
        }
        Some(())
    }

    fn read_offset(&mut self, sign: i64, tokens: &mut Tokens<'_>) -> Option<()> {
        let (number, count) = match tokens.next {
            Token::Number(number, digits) => (tokens.take(), (number, digits.count)).1,
            _ => (0, 0),
        };
        self.zone = Some(match count {
            _ if tokens.next == Token::Other(':') => (sign, number, None),
            1 | 2 => (sign, number, Some(0)),
            3 | 4 => (sign, number / 100, Some(number % 100)),
            _ => return None,
        });
        Some(())
    }

    /// Since 1970. A day past its month's end runs on into the next.
    fn days(&self) -> Option<i64> {
        let is_day = |it| (1..=31).contains(&it);
        let part = |at: usize| self.date.get(at).copied().unwrap_or(1);
        let (year, month, day) = match (self.named_month, *self.date.first()?) {
            (None, first) if self.is_standard || !is_day(first) => (first, part(1), part(2)),
            (None, first) => (part(2), first, part(1)),
            (Some(month), first) if is_day(first) => (part(1), month, first),
            (Some(month), first) => (first, month, part(1)),
        };
        ((1..=12).contains(&month) && is_day(day)).then_some(())?;
        let year = match year {
            0..50 if !self.is_standard => year + 2000,
            50..100 if !self.is_standard => year + 1900,
            _ => year,
        };
        // Years begin in March here, which puts a leap day last.
        let (year, month) = (year - i64::from(month < 3), (month + 9) % 12);
        let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
        Some(year * 365 + leap_days + (153 * month + 2) / 5 + day - 719_469)
    }

    fn time_of_day(&self) -> Option<i64> {
        let [mut hour, minute, second, millisecond] =
            std::array::from_fn(|at| self.time.get(at).copied().unwrap_or(0));
        if let Some(added) = self.half_of_day {
            hour = (hour <= 12).then_some(hour % 12 + added)?;
        }
        let time = ((hour * 60 + minute) * 60 + second) * 1000 + millisecond;
        (minute < 60 && second < 60 && millisecond < 1000 && time <= 86_400_000).then_some(time)
    }
}
