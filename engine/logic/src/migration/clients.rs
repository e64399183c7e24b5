//! What a publish means for the clients that were built for the running release.
//!
//! They match the new types with their own by the rules of [`Crossing`], so the plan tries the same.
//! It also leaves in the schema what those clients cannot work out: which names are gone, and the
//! signatures under which their requests may be on their way.

use super::Plan;
use super::remembered::Fact;
use std::collections::{BTreeMap, BTreeSet};
use worldkeep_schema::{
    Access, CallDef, CallId, Crossing, Field, KeyRecodes, Recode, TableDef, Type, Visibility,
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
            let gone = names_gone(
                world,
                plan,
                &format!("table {}", old.id),
                &rows,
                is_converted,
            );
            plan.schema.tables[at].gone = merged(&old.gone, gone);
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
    if keys.to_client.is_lossy() || keys.to_client.lacks_a_variant() {
        plan.note(format!(
            "older clients get only the rows of `{name}` whose keys their types can hold"
        ));
    }
    Ok(())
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
        let gone = names_gone(world, plan, &format!("call {name}"), &types, false);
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
        Some(new) => (new.recodes_for(&old.signature()))
            .and_then(|recodes| recodes.iter().try_for_each(check_usual_values_fit)),
    };
    match checked {
        Ok(()) if successor == Some(old.id) => {}
        Ok(()) => plan.note(format!("older clients can still call `{name}`")),
        Err(problem) => {
            plan.stop_clients(
                name,
                format!("older clients cannot call `{name}`: {problem}"),
            );
        }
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
    let [old, new] = types.each_ref().map(|ty| {
        let mut fields = BTreeMap::new();
        list_fields(ty, owner, &mut fields);
        fields
    });
    let added = |path: &String| Fact::new("added ", path.as_bytes());
    let additions = new.keys().filter(|path| !old.contains_key(*path));
    plan.to_remember.extend(additions.map(added));
    let lost = old.iter().filter(|(path, field)| {
        let is_renamed = || (new.values()).any(|it| it.was.as_ref() == Some(&field.name));
        let is_original = || field.default.is_none() && !added(path).is_remembered(world);
        !new.contains_key(*path) && (is_converted || is_renamed() || is_original())
    });
    lost.map(|(_, field)| field.name.clone()).collect()
}

/// The fields of structs at any depth, by their paths.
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
