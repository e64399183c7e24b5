//! Cuts a statement into its clauses, for the statements that are built around a plain query.
//!
//! A clause that is not understood here goes on as text to the query's parser, which refuses it.

use super::tokens::{Plain, check_comments};
use crate::error::{Result, invalid};
use sqlparser::ast::Ident;
use sqlparser::tokenizer::{Token, Tokenizer};
use worldkeep_schema::limits::QUERY_BYTES_MAX;

/// Tokens as they were written, comments aside.
#[derive(Clone, Copy)]
pub(crate) struct Clause<'t>(&'t [Token]);

/// `None` if the text is too long or has a malformed token or comment, which the query's parser reports.
pub(crate) fn tokens_of(text: &str) -> Option<Vec<Token>> {
    check_comments(text).ok()?;
    let text = (text.len() <= QUERY_BYTES_MAX).then(|| text.trim_start_matches('\u{feff}'))?;
    let mut tokens = (Tokenizer::new(&Plain, text).with_unescape(false).tokenize()).ok()?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    tokens.pop_if(|token| *token == Token::SemiColon);
    Some(tokens)
}

fn is_word(token: &Token, wanted: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted))
}

impl<'t> Clause<'t> {
    pub fn new(tokens: &'t [Token]) -> Self {
        Clause(tokens)
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// For people to read.
    pub fn text(self) -> String {
        self.join(|last, next| {
            matches!(last, Token::Colon | Token::Period | Token::LParen)
                || matches!(next, Token::Period | Token::Comma | Token::RParen)
        })
    }

    /// For the parser. It has no more spaces than it needs, since its length is limited.
    pub fn short_text(self) -> String {
        use Token::*;
        let is_sign = |it: &Token| {
            matches!(
                it,
                Eq | Neq | Lt | LtEq | Gt | GtEq | Plus | Minus | Mul | Div | Mod
            )
        };
        let is_value = |it: &Token| matches!(it, Word(_) | Number(..) | SingleQuotedString(_));
        self.join(|last, next| {
            matches!(last, Colon | Period | LParen | RParen | Comma)
                || matches!(next, Period | LParen | RParen | Comma)
                || is_value(last) && is_sign(next)
                || is_sign(last) && (is_value(next) || *next == Colon)
        })
    }

    fn join(self, is_close: impl Fn(&Token, &Token) -> bool) -> String {
        let mut text = String::new();
        for (position, token) in self.0.iter().enumerate() {
            let is_apart = position > 0 && !is_close(&self.0[position - 1], token);
            text.extend(is_apart.then_some(' '));
            text += &token.to_string();
        }
        text
    }

    pub fn parameter_names(self) -> impl Iterator<Item = &'t str> {
        self.0.windows(2).filter_map(|pair| match pair {
            [Token::Colon, Token::Word(name)] => Some(name.value.as_str()),
            _ => None,
        })
    }

    /// Whether it uses this function, at any depth.
    pub fn uses(self, function: &str) -> bool {
        (self.0.windows(2)).any(|pair| is_word(&pair[0], function) && pair[1] == Token::LParen)
    }

    /// Takes these words off its front, if it starts with them.
    pub fn take_words(&mut self, words: &[&str]) -> bool {
        let front = self.0.get(..words.len());
        let has = front.is_some_and(|front| front.iter().zip(words).all(|(t, w)| is_word(t, w)));
        self.0 = &self.0[if has { words.len() } else { 0 }..];
        has
    }

    /// The positions that are outside all parentheses, and do not name a parameter or a field.
    fn outer_positions(self) -> impl Iterator<Item = usize> {
        let mut depth = 0;
        (0..self.0.len()).filter(move |&position| {
            depth += i32::from(self.0[position] == Token::LParen);
            let is_outer = depth == 0;
            depth -= i32::from(self.0[position] == Token::RParen);
            is_outer && !matches!(self.0[..position], [.., Token::Colon | Token::Period])
        })
    }

    /// Takes these words off its end, and returns what followed them.
    pub fn take_from(&mut self, words: &[&str]) -> Option<Clause<'t>> {
        let whole = *self;
        whole.outer_positions().find_map(|position| {
            let mut rest = Clause(&whole.0[position..]);
            rest.take_words(words).then(|| {
                self.0 = &whole.0[..position];
                rest
            })
        })
    }

    /// The parts between the separators that are outside all parentheses.
    pub fn split(self, separator: &Token) -> Vec<Clause<'t>> {
        let ends = self
            .outer_positions()
            .filter(|&position| self.0[position] == *separator);
        let mut start = 0;
        let part = |end: usize| Clause(&self.0[std::mem::replace(&mut start, end + 1)..end]);
        ends.chain([self.0.len()]).map(part).collect()
    }

    pub fn items(self) -> Vec<Clause<'t>> {
        self.split(&Token::Comma)
    }

    /// What comes before the first parenthesis, and what is in it, if that ends the clause.
    pub fn call(self) -> Option<(Clause<'t>, Clause<'t>)> {
        let open = self.0.iter().position(|token| *token == Token::LParen)?;
        let [inside @ .., Token::RParen] = &self.0[open + 1..] else {
            return None;
        };
        Some((Clause(&self.0[..open]), Clause(inside)))
    }

    pub fn tokens(self) -> &'t [Token] {
        self.0
    }

    /// Every word in it, as a name.
    pub fn names(self) -> impl Iterator<Item = Ident> {
        self.0.iter().filter_map(|token| match token {
            Token::Word(word) => {
                let mut name = Ident::new(&word.value);
                name.quote_style = word.quote_style;
                Some(name)
            }
            _ => None,
        })
    }

    /// It must be one name.
    pub fn name(self) -> Result<Ident> {
        let name = self.names().next().filter(|_| self.0.len() == 1);
        name.ok_or_else(|| invalid(format!("expected a name, found `{}`", self.text())))
    }
}
