//! Asks for consent wherever a table may be shown to more players. An empty table needs it too,
//! since it will have rows.

use super::Plan;
use super::correspondence::Level;
use super::recode::changes_nothing;
use super::tables::KeptTables;
use worldkeep_schema::{Field, Schema, TableDef, Type, Visibility};
use worldkeep_state::RuleIndexes;

pub(super) fn plan(old_schema: &Schema, tables: &KeptTables<'_>, plan: &mut Plan) {
    let new_schema = plan.schema.clone();
    for new in &new_schema.tables {
        let Some(old) = old_schema.table(new.id) else {
            continue;
        };
        let name = &new.name;
        let (text, rule_consent) = (
            format!("make `{name}` {}", audience(&new.visibility)),
            format!("rule:{name}"),
        );
        match (&old.visibility, &new.visibility) {
            (Visibility::Rule(before), Visibility::Rule(rule)) if before == rule => {
                if let Some(word) = changed_word(rule, new, (old_schema, &new_schema), tables) {
                    let text = format!("change what `{word}` means in the rule of `{name}`");
                    plan.add_disclosure(rule_consent, text);
                }
            }
            (old, new) if old == new => {}
            (_, Visibility::Public) => plan.add_disclosure(format!("public:{name}"), text),
            (Visibility::Public, _) | (_, Visibility::Private) => plan.note(text),
            (_, Visibility::Rule(_)) => plan.add_disclosure(rule_consent, text),
        }
    }
}

/// Says what the rules add, scan and reveal, unless they did so before.
pub(super) fn note_searches(old_schema: &Schema, plan: &mut Plan) {
    let old = RuleIndexes::of(old_schema);
    for id in Vec::from_iter(plan.schema.tables.iter().map(|table| table.id)) {
        let (known, mut notes) = (old.notes_on(id), plan.rule_indexes.notes_on(id));
        notes.retain(|note| !known.contains(note));
        notes.into_iter().for_each(|note| plan.note(note));
    }
}

/// A word of `ruled`'s rule that may now stand for another table or column. The rule is not parsed,
/// so a word that only looks like such a name counts too.
fn changed_word<'a>(
    rule: &'a str,
    ruled: &TableDef,
    (old_schema, new_schema): (&Schema, &Schema),
    tables: &KeptTables<'_>,
) -> Option<&'a str> {
    let mut words = rule.split(|c: char| !c.is_alphanumeric() && c != '_');
    let is_named = |name: &str| words.clone().any(|word| word.eq_ignore_ascii_case(name));
    let mut changed = Vec::new();
    for old in &old_schema.tables {
        if (new_schema.table_named(&old.name)).is_some_and(|new| new.id != old.id) {
            changed.push(&old.name);
        }
        let Some(new) = new_schema.table(old.id) else {
            continue;
        };
        if new.id == ruled.id || is_named(&new.name) {
            let kept = tables[&new.id].names.0[0].kept();
            let kept = kept.filter(|(old, new)| means_the_same(old, new));
            let kept = Vec::from_iter(kept.map(|(_, column)| &column.name));
            // A column that comes or goes in a subquery's table hides or uncovers an outer one.
            let all = (old.columns.iter().chain(&new.columns)).map(|column| &column.name);
            changed.extend(all.filter(|name| !kept.contains(name)));
            changed.extend(
                tables[&new.id].names.0[1..]
                    .iter()
                    .flat_map(former_names_that_move),
            );
        }
    }
    words.find(|word| changed.iter().any(|name| name.eq_ignore_ascii_case(word)))
}

/// A rule may call a field or a variant by its former name, until another answers to that.
fn former_names_that_move<'a>(level: &'a Level<'_>) -> impl Iterator<Item = &'a String> {
    let answering = |fields: &[Field], word: &str| {
        let is_word = |name: &String| name.eq_ignore_ascii_case(word);
        let present = (0..fields.len()).filter(|&at| is_word(&fields[at].name));
        let former = (0..fields.len()).filter(|&at| fields[at].was.as_ref().is_some_and(is_word));
        Vec::from_iter(present.chain(former))
    };
    let former_names = level.old.iter().filter_map(|it| it.was.as_ref());
    former_names.filter(move |was| {
        let origins = answering(&level.new, was)
            .into_iter()
            .map(|at| level.matches[at]);
        level.old.iter().all(|it| it.name != **was)
            && origins.ne(answering(&level.old, was).into_iter().map(Some))
    })
}

/// An enum whose variants have moved, or whose numbers have changed their order, compares otherwise.
fn means_the_same(old: &Field, new: &Field) -> bool {
    let (before, now) = (&old.ty, &new.ty);
    old.name == new.name
        && (changes_nothing(before, now) && numbers_keep_their_order(before, now)
            || before.is_integer() && now.is_integer())
}

/// For a type that has only grown.
fn numbers_keep_their_order(old: &Type, new: &Type) -> bool {
    if let (Type::Enum(old), Type::Enum(new)) = (old, new) {
        let mut numbers = Vec::from_iter(old.numbers().zip(new.numbers()));
        numbers.sort_unstable();
        if !numbers.is_sorted_by_key(|&(_, new)| new) {
            return false;
        }
    }
    // An array has one child, and the tuple that it is or was has one for each element.
    let [before, now] = [old, new].map(Type::children);
    let count = if old.as_array().is_some() {
        now.len()
    } else {
        before.len()
    };
    let mut inner = before.iter().cycle().zip(now.iter().cycle()).take(count);
    inner.all(|(old, new)| numbers_keep_their_order(old, new))
}

fn audience(visibility: &Visibility) -> String {
    match visibility {
        Visibility::Private => "private".into(),
        Visibility::Public => "public".into(),
        Visibility::Rule(predicate) => format!("visible where {predicate}"),
    }
}
