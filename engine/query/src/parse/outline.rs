//! A query's text without its values, to show to operators.

use super::VIEWER;
use super::tokens::tokens;
use crate::{Catalog, Table};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

const OUTLINE_BYTES_MAX: usize = 400;
const VALUE: &str = "?";

impl Catalog {
    /// For a text that has been planned. Only signs, keywords and the schema's names stay, so nothing
    /// that its sender made up is shown, and texts that differ only in that have one outline.
    pub fn outline(&self, text: &str) -> String {
        let tokens = Vec::from_iter(tokens(text).into_iter().flatten().map(|it| it.token));
        let is_named = |table: &&Table| {
            let names_it = |word: &str| word.eq_ignore_ascii_case(table.name());
            (tokens.iter().take(OUTLINE_BYTES_MAX))
                .any(|it| matches!(it, Token::Word(word) if names_it(&word.value)))
        };
        let names = Vec::from_iter(self.tables().filter(is_named).flat_map(|table| {
            let columns = table.definition().columns.iter();
            columns.map(|it| it.name.as_str()).chain([table.name()])
        }));
        let (mut outline, mut aliases) = (String::new(), Vec::new());
        let mut follows_operand = false;
        for token in &tokens {
            // Its sign is part of a value.
            if *token == Token::Minus && !follows_operand {
                continue;
            }
            follows_operand = match token {
                Token::Word(word) => word.keyword == Keyword::NoKeyword,
                _ => matches!(
                    token,
                    Token::Number(..) | Token::Placeholder(_) | Token::RParen
                ),
            };
            let piece = match token {
                Token::Word(word) => match (word.keyword, &word.value) {
                    (Keyword::TRUE | Keyword::FALSE, _) => VALUE.to_owned(),
                    (Keyword::NoKeyword, name) => {
                        match names.iter().find(|it| it.eq_ignore_ascii_case(name)) {
                            Some(known) => known.to_string(),
                            None if outline == "SELECT"
                                && tokens.get(2) == Some(&Token::LParen) =>
                            {
                                "COUNT".to_owned()
                            }
                            // Planning has found a field of that name.
                            None if outline.ends_with('.') => name.to_lowercase(),
                            None => format!("t{}", number_of(name, &mut aliases)),
                        }
                    }
                    (_, keyword) => keyword.to_uppercase(),
                },
                Token::Placeholder(name) if name == VIEWER => format!(":{VIEWER}"),
                Token::Placeholder(_)
                | Token::Number(..)
                | Token::SingleQuotedString(_)
                | Token::HexStringLiteral(_) => VALUE.to_owned(),
                sign => sign.to_string(),
            };
            if piece == VALUE && outline.ends_with("?,") {
                outline.pop();
                continue;
            }
            if outline.len() + piece.len() > OUTLINE_BYTES_MAX {
                return outline + " …";
            }
            let clings = outline.ends_with(['(', '.']) || [")", ",", ".", ";"].contains(&&*piece);
            outline.extend((!clings && !outline.is_empty()).then_some(' '));
            outline += &piece;
        }
        outline
    }
}

fn number_of<'a>(alias: &'a str, aliases: &mut Vec<&'a str>) -> usize {
    let known = aliases.iter().position(|it| it.eq_ignore_ascii_case(alias));
    aliases.extend(known.is_none().then_some(alias));
    known.map_or(aliases.len(), |position| position + 1)
}
