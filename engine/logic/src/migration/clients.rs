//! What a publish means for the clients that were built for the running release.
//!
//! They match the new types with their own by the rules of [`Crossing`], so the plan tries the same.
//! It also leaves in the schema what those clients cannot work out: which names are gone, and the
//! signatures under which their requests may be on their way.

use super::correspondence::{Correspondence, Kind, Level};
use super::earlier_publishes::Fact;
use super::gone::{GoneName, dropped_variants, merged};
use super::tables::KeptTables;
use super::{Plan, former_signatures};
use worldkeep_schema::{
    Access, CALL_PARTS, CallDef, Crossing, Field, KeyRecodes, Recode, TableDef, TableKind, Type,
    Visibility, position_known_as,
};
use worldkeep_state::World;

const ARGUMENTS: &str = CALL_PARTS[0];

pub(super) fn plan_tables(world: &World, kept: &KeptTables<'_>, plan: &mut Plan) {
    for old in &world.schema().tables {
        let found = plan.schema.tables.iter().position(|it| it.id == old.id);
        let owner = format!("table {}", old.id);
        if let Some(at) = found {
            let table = &kept[&old.id];
            let gone = names_gone(world, plan, &owner, &table.names, table.is_converted);
            let gone = merged(&old.gone, gone, &Vec::from_iter(&table.names.0));
            let new = &mut plan.schema.tables[at];
            new.gone = gone;
            new.set_dropped_variants(&dropped_variants(old, &table.names, table.is_converted));
            for (before, now) in table.names.0.iter().flat_map(Level::kept) {
                if table.is_converted && before.name != now.name {
                    new.mark_as_converted(&before.name);
                }
            }
        }
        if old.visibility == Visibility::Private {
            continue;
        }
        let (name, new) = (&old.name, found.map(|at| plan.schema.tables[at].clone()));
        let checked = match new.filter(|new| new.name == *name) {
            None => Err("it is gone or has another name".into()),
            Some(new) if new.visibility == Visibility::Private => Err("it is private".into()),
            Some(new) => {
                let names = &kept[&old.id].names;
                plan_for_still_older(world, plan, (&owner, name), names);
                note_dropped_variants(plan, &new, names);
                let rows = Crossing::Reading(&new.gone).recode(&new.row_type(), &old.row_type());
                rows.and_then(|rows| check_table([old, &new], &names.0[0], &rows, plan))
                    .and_then(|()| check_meanings(names))
            }
        };
        if let Err(problem) = checked {
            plan.stop_clients(
                name,
                format!("older clients cannot read `{name}`: {problem}"),
            );
        }
    }
}

fn note_dropped_variants(plan: &mut Plan, table: &TableDef, names: &Correspondence<'_>) {
    for level in (names.0.iter()).filter(|it| it.kind == Kind::Enum && !it.new.is_empty()) {
        for Field { name, .. } in level.lost() {
            let exception = match table.dropped_variants().any(|it| it == (&level.path, name)) {
                true => ", except with =, <> or IN",
                false => "",
            };
            plan.note(format!(
                "older clients' queries that name `{name}` in `{}{}` are refused{exception}",
                table.name, level.path
            ));
        }
    }
}

fn check_table(
    [old, new]: [&TableDef; 2],
    columns: &Level<'_>,
    rows: &Recode,
    plan: &mut Plan,
) -> Result<(), String> {
    let keys = KeyRecodes::new(
        (&new.columns, &new.key),
        (&old.columns, &old.key),
        &new.gone,
    )
    .map_err(|problem| format!("its key {problem}"))?;
    check_usual_values_fit(rows)?;
    let name = &old.name;
    for (at, column) in (0..).zip(&old.columns) {
        // A rollback undoes a rename with no `was` for queries to follow.
        let is_kept = columns.matches.contains(&Some(usize::from(at)));
        if is_kept && position_known_as(&new.columns, &column.name).is_none() {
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
    match unreadable_variant(rows, &new.row_type()).filter(|_| new.kind == TableKind::Rows) {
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

/// What a call becomes.
pub(super) struct KeptCall<'a> {
    /// In the new schema.
    position: usize,
    parts: [(&'static str, Correspondence<'a>); 3],
}

impl<'a> KeptCall<'a> {
    pub fn new(
        position: usize,
        arguments: Correspondence<'a>,
        old: &'a CallDef,
        new: &'a CallDef,
    ) -> Self {
        let parts = [
            (ARGUMENTS, arguments),
            (
                CALL_PARTS[1],
                Correspondence::of_types(&old.value, &new.value),
            ),
            (
                CALL_PARTS[2],
                Correspondence::of_types(&old.error, &new.error),
            ),
        ];
        KeptCall { position, parts }
    }
}

pub(super) fn plan_call(
    world: &World,
    old: &CallDef,
    kept: Option<&KeptCall<'_>>,
    plan: &mut Plan,
) {
    let name = &old.name;
    let parts = (kept.iter().flat_map(|it| &it.parts))
        .map(|(part, names)| (format!("call {name}{part}"), names));
    let parts = Vec::from_iter(parts);
    let successor = kept.map(|kept| {
        let gone =
            (parts.iter()).flat_map(|(owner, names)| names_gone(world, plan, owner, names, false));
        let levels = Vec::from_iter(parts.iter().flat_map(|(_, names)| &names.0));
        let gone = merged(&old.gone, gone.collect(), &levels);
        let new = &mut plan.schema.calls[kept.position];
        new.gone = gone;
        if new.name != *name && new.was.as_ref() != Some(name) {
            new.mark_as_renamed_from(name);
        }
        new.former = former_signatures::of(old, new, world);
        new.id
    });
    if old.access != Access::Anyone {
        return;
    }
    for (owner, names) in &parts {
        plan_for_still_older(world, plan, (owner, name), names);
    }
    let has_reached_it =
        |was: &&String| (world.schema().call_known_as(was)).is_some_and(|it| it.id == old.id);
    if let Some(was) = old.was.as_ref().filter(has_reached_it)
        && plan.schema.call_known_as(was).is_none()
    {
        note_forgotten(plan, name, name, "renamed");
    }
    let reached = plan.schema.call_known_as(name);
    let checked = match reached.filter(|new| Some(new.id) == successor) {
        None => Err("it is gone".into()),
        Some(new) if new.access != Access::Anyone => Err("it is not for players".into()),
        Some(new) => (new.recodes_for(&old.signature())).and_then(|recodes| {
            recodes.iter().try_for_each(check_usual_values_fit)?;
            (parts.iter()).try_for_each(|(_, names)| check_meanings(names))?;
            check_option_stays(&old.value, &new.value)?;
            check_option_stays(&old.error, &new.error).map(|()| recodes)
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

/// Finds what a client would match without a complaint, and then misunderstand.
fn check_meanings(names: &Correspondence<'_>) -> Result<(), String> {
    let mut kept = names.0.iter().flat_map(Level::kept);
    kept.try_for_each(|(old, new)| check_option_stays(&old.ty, &new.ty))
}

fn check_option_stays(old: &Type, new: &Type) -> Result<(), String> {
    match matches!(old, Type::Option(_)) && new.is_empty() {
        true => Err(format!("their {old} would always be `None`")),
        false => Ok(()),
    }
}

/// Clients of the releases before the running one go by the former names and the defaults that it has.
fn plan_for_still_older(
    world: &World,
    plan: &mut Plan,
    (owner, subject): (&str, &str),
    names: &Correspondence<'_>,
) {
    for level in &names.0 {
        for field in &*level.old {
            let is_forgotten = |was: &String| {
                level.old.iter().all(|it| it.name != *was)
                    && position_known_as(&level.new, was).is_none()
            };
            if field.was.as_ref().is_some_and(is_forgotten) {
                note_forgotten(plan, subject, &field.name, "renamed");
            }
        }
        for (field, heir) in level.kept().filter(|_| owner.ends_with(ARGUMENTS)) {
            let has_lost_default = field.stand_in().is_some() && heir.stand_in().is_none();
            if has_lost_default && added(owner, &level.old_path, field).is_remembered(world) {
                note_forgotten(plan, subject, &field.name, "added");
            }
        }
    }
}

/// Such clients get an error, and the world cannot tell whether any still play. So this needs no consent.
fn note_forgotten(plan: &mut Plan, subject: &str, name: &str, event: &str) {
    plan.note(format!(
        "clients from before `{name}` was {event} can no longer use `{subject}`"
    ));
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
    names: &Correspondence<'_>,
    is_converted: bool,
) -> Vec<GoneName> {
    let mut gone = Vec::new();
    for level in names.0.iter().filter(|it| it.kind != Kind::Enum) {
        let was_added = |old: &Field| added(owner, &level.old_path, old).is_remembered(world);
        let still_added = level.kept().filter(|(old, _)| was_added(old));
        let additions = still_added.map(|(_, new)| new).chain(level.added());
        (plan.to_remember).extend(additions.map(|new| added(owner, &level.path, new)));

        let has_moved = level.changes_depth();
        let is_lost = level.path.is_empty() && !level.old_path.is_empty();
        let lost = (level.lost().into_iter())
            .filter(|old| is_converted || has_moved || old.default.is_none() && !was_added(old));
        let renamed = level.kept().filter(|(old, new)| old.name != new.name);
        let freed = (lost.chain(renamed.map(|(old, _)| old)))
            .filter(|old| level.new.iter().all(|new| new.name != old.name));
        gone.extend(freed.map(|old| GoneName {
            name: old.name.clone(),
            path: (!has_moved && !is_lost).then(|| level.path.clone()),
        }));
        // It tells a client that has this field from one that is two renames ahead.
        let has_was_and_default = |old: &&Field| old.was.is_some() && old.stand_in().is_some();
        gone.extend(
            level
                .lost()
                .into_iter()
                .filter(has_was_and_default)
                .map(|old| GoneName {
                    name: format!("{}?", old.name),
                    path: None,
                }),
        );
    }
    gone
}

pub(super) fn added(owner: &str, path: &str, field: &Field) -> Fact {
    Fact::new("added ", format!("{owner}{path}.{}", field.name).as_bytes())
}
