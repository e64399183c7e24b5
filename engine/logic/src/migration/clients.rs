//! What a publish means for the clients that were built for the running release.
//!
//! They match the new types with their own by the rules of [`Crossing`], so the plan tries the same.
//! It also leaves in the schema what those clients cannot work out: which names are gone, and the
//! signatures under which their requests may be on their way.

use super::Plan;
use super::earlier_publishes::Fact;
use std::collections::{BTreeMap, BTreeSet};
use worldkeep_schema::{
    Access, CallDef, CallId, Crossing, Field, KeyRecodes, Recode, TableDef, TableKind, Type,
    Visibility,
};
use worldkeep_state::World;

/// Every client is sent these. A request outlives a signature only while it has no outcome, or is in a save.
const FORMER_SIGNATURES_MAX: usize = 4;

pub(super) fn plan_tables(world: &World, plan: &mut Plan) {
    for old in &world.schema().tables {
        let found = plan.schema.tables.iter().position(|it| it.id == old.id);
        if let Some(at) = found {
            let is_converted =
                (plan.rewrites.get(&old.id)).is_some_and(|it| it.source(0).is_none());
            let rows = [old.row_type(), plan.schema.tables[at].row_type()];
            let owner = format!("table {}", old.id);
            let gone = names_gone(world, plan, &owner, &rows, is_converted);
            plan.schema.tables[at].gone = merged(&old.gone, gone);
            if old.visibility != Visibility::Private {
                note_forgotten(world, plan, (&owner, &old.name), &rows);
            }
        }
        if old.visibility == Visibility::Private {
            continue;
        }
        let (name, new) = (&old.name, found.map(|at| plan.schema.tables[at].clone()));
        let checked = match new.filter(|new| new.name == *name) {
            None => Err("it is gone or has another name".into()),
            Some(new) if new.visibility == Visibility::Private => Err("it is private".into()),
            Some(new) => check_table(old, &new, plan),
        };
        if let Err(problem) = checked {
            plan.stop_clients(
                name,
                format!("older clients cannot read `{name}`: {problem}"),
            );
        }
    }
}

fn check_table(old: &TableDef, new: &TableDef, plan: &mut Plan) -> Result<(), String> {
    let rows = Crossing::Reading(&new.gone).recode(&new.row_type(), &old.row_type())?;
    let keys = KeyRecodes::new(
        (&new.columns, &new.key),
        (&old.columns, &old.key),
        &new.gone,
    )
    .map_err(|problem| format!("its key {problem}"))?;
    check_usual_values_fit(&rows)?;
    let name = &old.name;
    for (at, column) in (0..).zip(&old.columns) {
        let renamed = |it: &Field| it.was.as_ref() == Some(&column.name);
        if new.column_named(&column.name).is_none() && new.columns.iter().any(renamed) {
            let text = format!("queries that name `{name}.{}` are refused", column.name);
            // The world does not know the game's queries, but an index shows what they search by.
            match old.indexes.iter().any(|it| it.columns.contains(&at)) || old.key.contains(&at) {
                true => return Err(text),
                false => plan.note(format!("older clients' {text}")),
            }
        }
    }
    if rows.contains(&may_not_fit) {
        plan.note(format!(
            "older clients read `{name}` while its numbers fit their types"
        ));
    }
    if keys.to_client.is_lossy() {
        return Err("their types cannot hold all of its keys".into());
    }
    // An event that a client cannot read is reported as missing, and stops nothing.
    match unreadable_variant(&rows, &new.row_type()).filter(|_| new.kind == TableKind::Rows) {
        None => Ok(()),
        Some(variant) => Err(format!(
            "those in Rust stop at a row with `{variant}`, unless their enum has an #[unknown] variant"
        )),
    }
}

/// A variant that `recode` has no way for. A new `#[unknown]` is not meant for rows, so it does not count.
fn unreadable_variant<'a>(recode: &'a Recode, from: &Type) -> Option<&'a str> {
    if let Recode::Enum(variants) = recode
        && let Some((name, _)) =
            (variants.iter()).find(|(name, way)| way.is_none() && !marks_unknown(from, name))
    {
        return Some(name);
    }
    (recode.children().into_iter()).find_map(|inner| unreadable_variant(inner, from))
}

fn marks_unknown(ty: &Type, name: &str) -> bool {
    matches!(ty, Type::Enum(inner) if inner.fields.iter().any(|it| it.is_unknown && it.name == name))
        || (ty.children().into_iter()).any(|inner| marks_unknown(inner, name))
}

/// `successor` is the id of what the call becomes.
pub(super) fn plan_call(world: &World, old: &CallDef, successor: Option<CallId>, plan: &mut Plan) {
    let name = &old.name;
    if let Some(at) = (plan.schema.calls.iter()).position(|it| Some(it.id) == successor) {
        let whole = |call: &CallDef| {
            let parts = ["arguments", "value", "error"]
                .into_iter()
                .zip(call.signature());
            Type::enumeration("", parts.map(|(name, ty)| Field::new(name, ty)).collect())
        };
        let types = [old, &plan.schema.calls[at]].map(whole);
        let owner = format!("call {name}");
        let gone = names_gone(world, plan, &owner, &types, false);
        if old.access == Access::Anyone {
            note_forgotten(world, plan, (&owner, name), &types);
        }
        let new = &mut plan.schema.calls[at];
        new.gone = merged(&old.gone, gone);
        new.former = former_signatures(old, new);
    }
    if old.access != Access::Anyone {
        return;
    }
    let reached = plan.schema.call_known_as(name);
    let checked = match reached.filter(|new| Some(new.id) == successor) {
        None => Err("it is gone".into()),
        Some(new) if new.access != Access::Anyone => Err("it is not for players".into()),
        Some(new) => (new.recodes_for(&old.signature())).and_then(|recodes| {
            (recodes.iter().try_for_each(check_usual_values_fit)).map(|()| recodes)
        }),
    };
    match checked {
        Ok(_) if successor == Some(old.id) => {}
        Ok([arguments, ..]) => plan.note(match dropped_field(&arguments) {
            None => format!("older clients can still call `{name}`"),
            Some(Field { name: field, .. }) => {
                format!(
                    "older clients' calls of `{name}` are refused unless `{field}` has its default"
                )
            }
        }),
        Err(problem) => {
            plan.stop_clients(
                name,
                format!("older clients cannot call `{name}`: {problem}"),
            );
        }
    }
}

fn dropped_field(recode: &Recode) -> Option<&Field> {
    let inner = || recode.children().into_iter().find_map(dropped_field);
    recode.dropped_fields().pop().or_else(inner)
}

/// Clients of the releases before the running one go by the former names and the defaults that it has.
/// The world cannot tell whether any of them still play, so this needs no consent.
fn note_forgotten(world: &World, plan: &mut Plan, (owner, name): (&str, &str), types: &[Type; 2]) {
    let [old, new] = types.each_ref().map(|ty| fields_by_path(ty, owner));
    for (path, field) in &old {
        let parent = path.strip_suffix(&field.name).unwrap_or_default();
        let is_heir = |(at, it): &(&String, &&Field)| {
            at.strip_suffix(&it.name) == Some(parent) && it.answers_to(&field.name)
        };
        let Some((_, heir)) = new.get_key_value(path).or_else(|| new.iter().find(is_heir)) else {
            continue;
        };
        let is_sent = path.starts_with(&format!("call {name}.arguments."));
        let has_lost_default = field.stand_in().is_some() && heir.stand_in().is_none();
        let event = if field.was.as_ref().is_some_and(|was| !heir.answers_to(was)) {
            "renamed"
        } else if is_sent && has_lost_default && added(path).is_remembered(world) {
            "added"
        } else {
            continue;
        };
        plan.note(format!(
            "clients from before `{}` was {event} can no longer use `{name}`",
            field.name
        ));
    }
}

fn former_signatures(old: &CallDef, new: &CallDef) -> Vec<CallDef> {
    let retired = (old.versions()).filter(|it| it.id != new.id && new.access != Access::Timer);
    let former = retired.map(|it| {
        let (mut value, mut error) = (it.value.clone(), it.error.clone());
        value.grow_towards(&new.value);
        error.grow_towards(&new.error);
        CallDef {
            access: new.access,
            ..CallDef::new(it.id, &it.name, it.parameters.clone(), value, error)
        }
    });
    (former.filter(|it| new.recodes_for(&it.signature()).is_ok()))
        .take(FORMER_SIGNATURES_MAX)
        .collect()
}

/// A wider number may be only room for later, but an option is there to be `None`.
fn check_usual_values_fit(recode: &Recode) -> Result<(), String> {
    match recode {
        Recode::Unwrap(_) => Err("`None` would come where a value is required".into()),
        Recode::Number { from, to, .. } if !from.is_integer() && to.is_integer() => {
            Err(format!("an {from} would come where {to} is required"))
        }
        _ => (recode.children().into_iter()).try_for_each(check_usual_values_fit),
    }
}

fn may_not_fit(recode: &Recode) -> bool {
    matches!(recode, Recode::Number { rounds: false, .. })
}

/// The names of the fields that the second type has lost, and for which no default may stand. One may
/// if the field declares it, or if a publish had added the field: a rollback then stops no client.
fn names_gone(
    world: &World,
    plan: &mut Plan,
    owner: &str,
    types: &[Type; 2],
    is_converted: bool,
) -> Vec<String> {
    let [old, new] = types.each_ref().map(|ty| fields_by_path(ty, owner));
    let additions = new.keys().filter(|path| !old.contains_key(*path));
    plan.to_remember.extend(additions.map(|path| added(path)));
    let lost = old.iter().filter(|(path, field)| {
        let is_renamed = || (new.values()).any(|it| it.was.as_ref() == Some(&field.name));
        let is_original = || field.default.is_none() && !added(path).is_remembered(world);
        !new.contains_key(*path) && (is_converted || is_renamed() || is_original())
    });
    lost.map(|(_, field)| field.name.clone()).collect()
}

fn added(path: &str) -> Fact {
    Fact::new("added ", path.as_bytes())
}

/// The fields of structs at any depth.
fn fields_by_path<'a>(ty: &'a Type, owner: &str) -> BTreeMap<String, &'a Field> {
    let mut fields = BTreeMap::new();
    list_fields(ty, owner, &mut fields);
    fields
}

fn list_fields<'a>(ty: &'a Type, path: &str, fields: &mut BTreeMap<String, &'a Field>) {
    let (Type::Struct(inner) | Type::Enum(inner)) = ty else {
        return (ty.children().into_iter()).for_each(|child| list_fields(child, path, fields));
    };
    for field in &inner.fields {
        let path = format!("{path}.{}", field.name);
        list_fields(&field.ty, &path, fields);
        if matches!(ty, Type::Struct(_)) {
            fields.insert(path, field);
        }
    }
}

fn merged(earlier: &[String], names: Vec<String>) -> Vec<String> {
    Vec::from_iter(BTreeSet::from_iter(earlier.iter().cloned().chain(names)))
}
