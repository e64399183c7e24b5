//! Refuses an `EXISTS` whose only link to the outer query a publish under Worldkeep 0.2.0 may have cut.
//!
//! That release listed no rivals for a column that it added. In `guild WHERE EXISTS (SELECT 1 FROM member
//! WHERE home = id)`, a new `member.id` has then taken the place of `guild.id`. The world cannot tell when a
//! query was written. But one that links its tables in some other way is as likely to be sound, and stays.

use super::scope::{Author, Scope};
use crate::error::{Result, invalid};
use crate::tree::Predicate;
use sqlparser::ast::{self, Expr};

/// `scope` and `predicate` are those of the subquery.
pub(super) fn check(select: &ast::Select, scope: &Scope<'_>, predicate: &Predicate) -> Result<()> {
    let (Some(outer), Some(first)) = (&scope.outer, scope.sources.first()) else {
        return Ok(());
    };
    if scope.author == Author::Rule || sources(predicate).trailing_zeros() < first.position as u32 {
        return Ok(());
    }
    let mut conditions = Vec::from_iter(&select.selection);
    while let Some(condition) = conditions.pop() {
        let (left, right) = match condition {
            Expr::BinaryOp { left, right, .. } => (&**left, &**right),
            Expr::Nested(inner) | Expr::UnaryOp { expr: inner, .. } => {
                conditions.push(inner);
                continue;
            }
            _ => continue,
        };
        conditions.extend([left, right]);
        for (side, other) in [(left, right), (right, left)] {
            if let Expr::Identifier(name) = side
                && let Ok(Some(column)) = scope.column(side)
                && let own = scope.table_of(column)
                && own.definition().has_unlisted_rivals(&name.value)
                && let Ok(Some(_)) = scope.named(other)
                && let Ok(Some(rival)) = outer.column(side)
                && outer.table_of(rival).id() != own.id()
            {
                return Err(invalid(format!(
                    "a publish may have changed which table `{name}` belongs to here; write its table \
                     before it, as in `alias.{name}`"
                )));
            }
        }
    }
    Ok(())
}

fn sources(predicate: &Predicate) -> u32 {
    match predicate {
        Predicate::Atom(atom) => atom.sources(),
        Predicate::Joined(_) => 0,
        Predicate::All(parts) | Predicate::Any(parts) => {
            parts.iter().fold(0, |all, part| all | sources(part))
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::Catalog;
    use worldkeep_schema::{Field, Schema, TableDef, TableId, TableKind, Type, Visibility};

    fn table(id: u16, name: &str, columns: &[&str]) -> TableDef {
        TableDef {
            id: TableId(id),
            name: name.into(),
            kind: TableKind::Rows,
            columns: columns
                .iter()
                .map(|&it| Field::new(it, Type::U32))
                .collect(),
            key: vec![0],
            indexes: Vec::new(),
            visibility: Visibility::Public,
            gone: Vec::new(),
        }
    }

    #[test]
    fn a_subquery_is_refused_if_0_2_0_may_have_cut_its_only_link() {
        let mut schema = Schema {
            tables: vec![
                table(0, "guild", &["id"]),
                table(1, "member", &["who", "home", "id"]),
            ],
            calls: Vec::new(),
        };
        let is_refused = |schema: &Schema, condition: &str| {
            let text = format!(
                "SELECT * FROM guild WHERE EXISTS (SELECT 1 FROM member WHERE {condition})"
            );
            Catalog::new(schema).plan(&text, false).is_err()
        };
        assert!(!is_refused(&schema, "home = id"));
        schema.tables[1].mark_rivals_as_unlisted("id");
        for condition in ["home = id", "who > 0 AND NOT (ID <> home)"] {
            assert!(is_refused(&schema, condition), "{condition}");
        }
        for condition in [
            "home = guild.id",
            "home = member.id",
            "home = guild.id AND id < who",
            "id = 0",
        ] {
            assert!(!is_refused(&schema, condition), "{condition}");
        }
    }
}
