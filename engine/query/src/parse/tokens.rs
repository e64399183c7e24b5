//! Hands text to `sqlparser`, which sees only the words and signs of the supported subset.
//!
//! The parser knows many dialects. Any keyword outside the subset is refused here or turned into
//! a plain name, so no clause can be parsed and then overlooked, columns may be called `position`
//! or `value`, and the parser never starts on constructs that make it backtrack.

use super::NEAR;
use crate::error::{Result, invalid, too_large, unsupported};
use sqlparser::ast::Query;
use sqlparser::dialect::Dialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace, Word};
use worldkeep_schema::limits::QUERY_BYTES_MAX;

const NESTING_MAX: usize = 48;

#[rustfmt::skip]
const KEYWORDS: &[&str] = &[
    "AND", "AS", "ASC", "BETWEEN", "BY", "CROSS", "DESC", "DISTINCT", "EXISTS", "FALSE", "FROM",
    "IN", "INNER", "IS", "JOIN", "LIKE", "LIMIT", "NOT", "NULL", "ON", "OR", "ORDER", "SELECT",
    "TRUE", "WHERE",
];

/// Taken for names, these could give a query another meaning, or at best a puzzling error.
#[rustfmt::skip]
const REFUSED: &[&str] = &[
    "ALL", "ANTI", "ASOF", "CASE", "COLLATE", "DELETE", "EXCEPT", "FULL", "GROUP", "HAVING", "ILIKE",
    "INSERT", "INTERSECT", "LEFT", "NATURAL", "NULLS", "OFFSET", "OUTER", "RIGHT", "SEMI",
    "UNION", "UPDATE", "USING", "WITH",
];

#[derive(Debug)]
pub(super) struct Plain;

impl Dialect for Plain {
    fn is_identifier_start(&self, ch: char) -> bool {
        ch.is_ascii_alphabetic() || ch == '_'
    }

    fn is_identifier_part(&self, ch: char) -> bool {
        ch.is_ascii_alphanumeric() || ch == '_'
    }

    /// Else a `NOT` whose operand fails to parse is tried again as a name.
    fn is_reserved_for_identifier(&self, _: Keyword) -> bool {
        true
    }

    fn supports_in_empty_list(&self) -> bool {
        true
    }
}

type Parsed<T> = std::result::Result<T, ParserError>;

/// Parses the whole of `text` with `rule`.
pub fn parse<T>(text: &str, rule: impl FnOnce(&mut Parser<'static>) -> Parsed<T>) -> Result<T> {
    parse_edited(text, Ok, rule)
}

/// A query for `COUNT(*)` comes as one for `*`, with the name of its column.
pub fn parse_query(text: &str) -> Result<(Box<Query>, Option<String>)> {
    let mut name = None;
    let take_count = |mut tokens: Vec<TokenWithSpan>| {
        use Token::{LParen, Mul, RParen};
        let start = Vec::from_iter(tokens.iter().take(8).map(|it| &it.token));
        let [_, function, LParen, rest @ ..] = &start[..] else {
            return Ok(tokens);
        };
        let is = |token: &Token, wanted| matches!(token, Token::Word(it) if it.keyword == wanted);
        let (column, end) = match rest {
            _ if !is_count(function) => return Ok(tokens),
            [Mul, RParen, from, ..] if is(from, Keyword::FROM) => ("count(*)", 5),
            [Mul, RParen, word, Token::Word(alias), from]
                if is(word, Keyword::AS) && is(from, Keyword::FROM) && alias.value != "#" =>
            {
                (&alias.value[..], 7)
            }
            _ => {
                return Err(unsupported(
                    "outside a summary over HTTP, COUNT must be `SELECT COUNT(*) FROM`, with nothing else selected",
                ));
            }
        };
        name = Some(column.to_owned());
        tokens.splice(1..end, [TokenWithSpan::wrap(Mul)]);
        Ok(tokens)
    };
    let query = parse_edited(text, take_count, Parser::parse_query)?;
    Ok((query, name))
}

fn parse_edited<T>(
    text: &str,
    edit: impl FnOnce(Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>>,
    rule: impl FnOnce(&mut Parser<'static>) -> Parsed<T>,
) -> Result<T> {
    if text.len() > QUERY_BYTES_MAX {
        let length = text.len();
        return Err(too_large(format!(
            "the query has {length} bytes, over the limit of {QUERY_BYTES_MAX}"
        )));
    }
    let mut parser = Parser::new(&Plain)
        .with_recursion_limit(NESTING_MAX)
        .with_tokens_with_locations(edit(tokens(text)?)?);
    let parsed = rule(&mut parser).and_then(|parsed| {
        let _ = parser.consume_token(&Token::SemiColon);
        match parser.next_token() {
            end if end.token == Token::EOF => Ok(parsed),
            other => parser.expected("the end of the query", other),
        }
    });
    parsed.map_err(|error| match error {
        ParserError::RecursionLimitExceeded => too_large("the query is nested too deeply"),
        ParserError::ParserError(reason) | ParserError::TokenizerError(reason) => {
            invalid(format!("syntax error: {reason}"))
        }
    })
}

/// Only a line feed ends a `--` comment, so what an editor shows after another line break would be
/// left out. Ending it there would change the meaning of rules that are already published.
pub(crate) fn check_comments(text: &str) -> Result<()> {
    const LINE_BREAKS: [char; 6] = ['\r', '\u{b}', '\u{c}', '\u{85}', '\u{2028}', '\u{2029}'];
    if text.len() > QUERY_BYTES_MAX || !text.contains("--") {
        return Ok(());
    }
    let hides_a_line = |token: &Token| {
        matches!(token, Token::Whitespace(Whitespace::SingleLineComment { comment, .. })
            if comment.trim_end().contains(LINE_BREAKS))
    };
    match Tokenizer::new(&Plain, text).tokenize() {
        Ok(tokens) if tokens.iter().any(hides_a_line) => Err(invalid(
            "a `--` comment goes on past a line break that is not a line feed; end lines with LF or CRLF",
        )),
        // The parser reports any other fault.
        _ => Ok(()),
    }
}

/// Whether it has a name that starts with `$`, as the engine's own tables do.
pub fn has_engine_name(text: &str) -> bool {
    let is_such = |token: &Token| match token {
        Token::Word(Word { value: name, .. }) | Token::Placeholder(name) => name.starts_with('$'),
        _ => false,
    };
    let tokens = || Tokenizer::new(&Plain, text).tokenize();
    text.contains('$')
        && text.len() <= QUERY_BYTES_MAX
        && tokens().is_ok_and(|tokens| tokens.iter().any(is_such))
}

/// The names that stand where a table does, so among them is any event table that the query reads.
pub fn possible_event_sources(text: &str) -> Vec<String> {
    names_of_tables(tokens(text).unwrap_or_default()).0
}

/// All the tables that the query could read under any schema. `None` if its text does not tell.
pub fn named_tables(text: &str) -> Option<Vec<String>> {
    let (names, has_all) = names_of_tables(
        (text.len() <= QUERY_BYTES_MAX)
            .then(|| tokens(text))?
            .ok()?,
    );
    has_all.then_some(names)
}

/// With whether nothing but a plain name stands where a table does.
fn names_of_tables(tokens: Vec<TokenWithSpan>) -> (Vec<String>, bool) {
    // Each pair of parentheses has clauses of its own, and a comma precedes a table only in `FROM`.
    let (mut is_in_from, mut outer) = (false, Vec::new());
    let (mut names, mut is_table, mut last_keyword) = (Vec::new(), false, Keyword::NoKeyword);
    let (mut has_all, mut follows_table) = (true, false);
    for next in tokens {
        let keyword = match &next.token {
            Token::Word(word) => word.keyword,
            _ => Keyword::NoKeyword,
        };
        let before = std::mem::replace(&mut last_keyword, keyword);
        let was_table = std::mem::take(&mut is_table);
        has_all &=
            !(std::mem::replace(&mut follows_table, was_table) && next.token == Token::Period);
        match (next.token, keyword) {
            (Token::Word(Word { value, .. }) | Token::SingleQuotedString(value), _)
                if was_table =>
            {
                names.push(value);
                continue;
            }
            (Token::LParen, _) => outer.push(std::mem::take(&mut is_in_from)),
            (Token::RParen, _) => is_in_from = outer.pop().unwrap_or_default(),
            (Token::Comma, _) => is_table = is_in_from,
            (_, Keyword::FROM) if before != Keyword::DISTINCT => {
                (is_table, is_in_from) = (true, true)
            }
            (_, Keyword::JOIN) => is_table = true,
            (_, Keyword::BY) if before == Keyword::ORDER => is_in_from = false,
            _ => {}
        }
        has_all &= !was_table;
    }
    (names, has_all)
}

pub(super) fn tokens(text: &str) -> Result<Vec<TokenWithSpan>> {
    let text = text.trim_start_matches('\u{feff}');
    let all = Tokenizer::new(&Plain, text).tokenize_with_location();
    let mut kept: Vec<TokenWithSpan> = Vec::new();
    for mut next in all.map_err(|error| invalid(format!("syntax error: {error}")))? {
        let is_first_item = kept.len() == 2;
        match (kept.last_mut().map(|last| &mut last.token), &mut next.token) {
            (_, Token::Whitespace(_)) => continue,
            (Some(last @ Token::Colon), Token::Word(word)) => {
                *last = Token::Placeholder(word.value.clone());
                continue;
            }
            (Some(Token::Colon), _) => return Err(invalid("`:` must be followed by a name")),
            (Some(Token::Period), Token::Word(word)) => word.keyword = Keyword::NoKeyword,
            // The names of the engine's own tables start with `$`.
            (Some(Token::Word(before)), Token::Placeholder(name))
                if matches!(before.keyword, Keyword::FROM | Keyword::JOIN) =>
            {
                next.token = Token::make_word(name, None);
            }
            // Elsewhere it is a name.
            (
                Some(Token::SingleQuotedString(_) | Token::Placeholder(_) | Token::RParen),
                Token::Word(word),
            ) if word.keyword == Keyword::ESCAPE => {}
            (_, Token::Word(word)) => screen_word(word)?,
            (Some(last), Token::LParen) if is_first_item && is_count(last) => {}
            (Some(last), Token::LParen) if is_word(last, NEAR) => {}
            (Some(Token::Word(name)), Token::LParen) if name.keyword == Keyword::NoKeyword => {
                return Err(unsupported(format!(
                    "`{name}` is not supported here. The only functions are `COUNT(*)`, `NEAR` and, in a summary over HTTP, `SUM`, `MIN` and `MAX`; keep any other computed value in a column"
                )));
            }
            (_, sign) => screen_sign(sign)?,
        }
        kept.push(next);
    }
    Ok(kept)
}

fn is_count(token: &Token) -> bool {
    is_word(token, "count")
}

fn is_word(token: &Token, word: &str) -> bool {
    matches!(token, Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case(word))
}

fn screen_word(word: &mut Word) -> Result<()> {
    let is_in = |list: &[&str]| list.iter().any(|k| k.eq_ignore_ascii_case(&word.value));
    if word.quote_style.is_none() && is_in(REFUSED) {
        let instead = match word.value.eq_ignore_ascii_case("offset") {
            true => {
                "; ask for the rows after the last one that you got, as in `WHERE (price, id) > (:price, :id) ORDER BY price LIMIT 20`"
            }
            false => "",
        };
        return Err(unsupported(format!(
            "{} is not supported{instead} (to use it as a name, write \"{word}\")",
            word.value.to_uppercase()
        )));
    }
    if !is_in(KEYWORDS) {
        word.keyword = Keyword::NoKeyword;
    }
    Ok(())
}

fn screen_sign(sign: &Token) -> Result<()> {
    use Token::*;
    match sign {
        Number(_, false) | SingleQuotedString(_) | HexStringLiteral(_) => Ok(()),
        Eq | Neq | Lt | LtEq | Gt | GtEq | Plus | Minus | Mul | Div | Mod | StringConcat => Ok(()),
        LParen | RParen | Comma | Period | Colon | SemiColon => Ok(()),
        Placeholder(_) | AtSign => Err(unsupported("parameters are written as `:name`")),
        _ => Err(unsupported(format!("`{sign}` is not supported"))),
    }
}
