//! What a publish means for the clients that were built for the running release.
//!
//! They match the new types with their own by the rules of [`Crossing`], so the plan tries the same.
//! It also leaves in the schema what those clients cannot work out: which names are gone, and the
//! signatures under which their requests may be on their way.

use super::Plan;
use super::correspondence::{Correspondence, Kind, Level};
use super::earlier_publishes::Fact;
use super::former_orders::{self, Part, Tuple};
use super::gone::{GoneName, dropped_variants, merged};
use super::http_callers::ask_about_texts;
use super::positions::Positions;
use super::recode::reorders;
use super::tables::KeptTables;
use worldkeep_schema::{
    Access, CALL_PARTS, CallDef, Crossing, Field, KeyRecodes, Recode, TableDef, TableKind, Type,
    Visibility, position_known_as,
};
use worldkeep_state::World;

/// Every client is sent these. A request outlives a signature only while it has no outcome, or is in a save.
const FORMER_SIGNATURES_MAX: usize = 4;
const ARGUMENTS: &str = CALL_PARTS[0];

pub(super) fn plan_tables(world: &World, kept: &KeptTables<'_>, plan: &mut Plan) {
    ask_about_returning_table_names(world, plan);
    for old in &world.schema().tables {
        let found = plan.schema.tables.iter().position(|it| it.id == old.id);
        let owner = format!("table {}", old.id);
        if let Some(at) = found {
            let table = &kept[&old.id];
            let gone = names_gone(world, plan, &owner, &table.names, table.is_converted);
            let gone = merged(&old.gone, gone, &Vec::from_iter(&table.names.0));
            let columns = Part {
                places: [old, &plan.schema.tables[at]].map(|it| it.name.clone()),
                levels: &table.names.0,
            };
            let gone = former_orders::marked(world, plan, gone, &[columns]);
            let new = &mut plan.schema.tables[at];
            new.gone = gone;
            new.set_dropped_variants(&match table.is_converted {
                true => Vec::new(),
                false => dropped_variants(old, &table.names),
            });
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
                ask_about_texts(plan, name, [names], &[]);
                let rows = Crossing::Reading(&new.gone).recode(&new.row_type(), &old.row_type());
                if rows.is_ok() {
                    ask_about_positions(plan, name, names.positions());
                }
                rows.and_then(|rows| check_table(old, &new, &rows, plan))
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

/// Carries the tuples' orders from a table that is dropped to one that is added later. The
/// definitions are the two modules'.
pub(super) fn plan_dropped_and_added_tables(
    world: &World,
    [old, new]: [&[TableDef]; 2],
    kept: &KeptTables<'_>,
    plan: &mut Plan,
) {
    for table in old.iter().filter(|it| !kept.contains_key(&it.id)) {
        former_orders::remember_dropped(world, plan, Tuple::all_in_table(table));
    }
    for (at, table) in new.iter().enumerate() {
        if plan.added_tables.contains(&plan.schema.tables[at].id) {
            let (gone, positions) = former_orders::recalled(world, Tuple::all_in_table(table));
            plan.schema.tables[at].gone.splice(..0, gone);
            if table.visibility != Visibility::Private {
                ask_about_positions(plan, &table.name, positions);
            }
        }
    }
}

/// It may have been dropped, and older clients then reach it again.
pub(super) fn plan_added_call(world: &World, position: usize, call: &CallDef, plan: &mut Plan) {
    let (gone, positions) = former_orders::recalled(world, Tuple::all_in_call(call));
    plan.schema.calls[position].gone.splice(..0, gone);
    if call.access == Access::Anyone {
        ask_about_positions(plan, &call.name, positions);
    }
}

/// The clients that a table's rename has stopped would read the one that takes its name.
fn ask_about_returning_table_names(world: &World, plan: &mut Plan) {
    let had = |table: &TableDef, name: &str| {
        Fact::new(
            "former table name ",
            format!("{} {name}", table.id).as_bytes(),
        )
    };
    let is_readable = |table: &&TableDef| table.visibility != Visibility::Private;
    let mut kept = Vec::new();
    for old in &world.schema().tables {
        let Some(new) = plan.schema.table(old.id) else {
            continue;
        };
        kept.push(old);
        if new.name != old.name && is_readable(&old) {
            plan.to_remember.insert(had(old, &old.name));
        }
    }
    let is_returning = |new: &&TableDef| {
        world
            .schema()
            .table_named(&new.name)
            .filter(is_readable)
            .is_none()
            && kept
                .iter()
                .any(|it| it.id != new.id && had(it, &new.name).is_remembered(world))
    };
    let returning = plan
        .schema
        .tables
        .iter()
        .filter(is_readable)
        .filter(is_returning);
    for name in Vec::from_iter(returning.map(|it| it.name.clone())) {
        let text =
            format!("clients from before the table `{name}` was renamed may read the new `{name}`");
        plan.mislead_clients(&name, text);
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
    old: &TableDef,
    new: &TableDef,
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
        let call_names = [name, &plan.schema.calls[kept.position].name];
        let placed = kept.parts.each_ref().map(|(part, names)| Part {
            places: call_names.map(|name| format!("{name}{part}")),
            levels: &names.0,
        });
        let gone = former_orders::marked(world, plan, gone, &placed);
        let new = &mut plan.schema.calls[kept.position];
        new.gone = gone;
        // The world's signatures have no wrappers to show this.
        if (parts.iter()).all(|(_, names)| names.positions() != Positions::Changed) {
            new.former = former_signatures(old, new);
        }
        new.id
    });
    if let Some(kept) = kept.filter(|_| old.access != Access::Timer) {
        let [_, value, error] = plan.schema.calls[kept.position].signature();
        let results = [(&old.value, &value), (&old.error, &error)];
        ask_about_texts(plan, name, parts.iter().map(|it| it.1), &results);
    }
    if old.access != Access::Anyone {
        return;
    }
    for (owner, names) in &parts {
        plan_for_still_older(world, plan, (owner, name), names);
    }
    let has_reached_it =
        |was: &&String| (world.schema().call_known_as(was)).is_some_and(|it| it.id == old.id);
    if let Some(was) = old.was.as_ref().filter(has_reached_it) {
        match plan.schema.call_known_as(was).map(|it| it.id) {
            reached if reached == successor => {}
            None => note_forgotten(plan, name, name, "renamed"),
            Some(_) => ask_about_reuse(plan, name, name, was),
        }
    }
    // Like generated bindings, the world's own definition has no wrappers.
    let generated = world.schema().calls.iter().find(|it| it.id == old.id);
    let (generated, mut positions) = (generated.unwrap_or(old), None);
    let reached = plan.schema.call_known_as(name);
    let checked = match reached.filter(|new| Some(new.id) == successor) {
        None => Err("it is gone".into()),
        Some(new) if new.access != Access::Anyone => Err("it is not for players".into()),
        Some(new) => (new.recodes_for(&generated.signature())).and_then(|recodes| {
            positions = parts.iter().map(|(_, names)| names.positions()).max();
            recodes.iter().try_for_each(check_usual_values_fit)?;
            (parts.iter()).try_for_each(|(_, names)| check_meanings(names))?;
            check_option_stays(&old.value, &new.value)?;
            check_option_stays(&old.error, &new.error).map(|()| recodes)
        }),
    };
    let positions = positions.unwrap_or(Positions::Kept);
    ask_about_positions(plan, name, positions);
    match checked {
        Ok(_) if successor == Some(old.id) || positions != Positions::Kept => {}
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

/// For a table or call whose types older clients still match. Not all of them know their order.
fn ask_about_positions(plan: &mut Plan, subject: &str, positions: Positions) {
    if let Some(doubt) = positions.doubt() {
        let text = format!(
            "older clients may be stopped, but HTTP callers and clients built with an earlier version of \
             Worldkeep may go on using `{subject}` by position, with no error, and mix up its \
             values: {doubt}. To reorder fields safely, give them names, each with its former \
             position, as in #[was(\"1\")]"
        );
        plan.mislead_clients(subject, text);
    }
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
        ask_about_returning_names(world, plan, (owner, subject), level);
        ask_about_dropped_names(world, plan, (owner, subject), level);
        for (at, field) in level.old.iter().enumerate() {
            let heir = level.matches.iter().position(|&it| it == Some(at));
            let is_freed = heir.is_none_or(|it| level.new[it].name != field.name);
            if is_freed && in_former_rename(owner, &field.name).is_remembered(world) {
                plan_freed_name(world, plan, (owner, subject), level, &field.name);
            }
            let Some(was) = &field.was else { continue };
            if heir.is_none_or(|it| level.new[it].was != field.was) {
                let names = [&field.name, was, &format!("{was} {}", field.name)];
                (plan.to_remember).extend(names.map(|it| in_former_rename(owner, it)));
                plan.to_remember.insert(forgotten_name(owner, level, was));
            }
            let is_taken = |fields: &[Field]| fields.iter().any(|it| it.name == *was);
            let still_answers = heir.is_some_and(|it| level.new[it].answers_to(was));
            if is_taken(&level.old) || still_answers && !is_taken(&level.new) {
                continue;
            }
            match position_known_as(&level.new, was) {
                reached @ Some(_) if reached == heir => {}
                None => note_forgotten(plan, subject, &field.name, "renamed"),
                Some(_) => ask_about_reuse(plan, subject, &field.name, was),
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

/// Of a `was` that only shipped clients still have: either name, or the former and the later one.
fn in_former_rename(owner: &str, names: &str) -> Fact {
    Fact::new("in a former rename ", format!("{owner} {names}").as_bytes())
}

/// A `was` that has been removed. The way to its struct or enum may be renamed, but keeps its length.
fn forgotten_name(owner: &str, level: &Level<'_>, was: &str) -> Fact {
    let depth = level.old_path.matches('.').count();
    Fact::new(
        "forgotten name ",
        format!("{owner} {depth} {was}").as_bytes(),
    )
}

/// Nothing in the schema stops a client that knows such a name as another field's.
fn ask_about_returning_names(
    world: &World,
    plan: &mut Plan,
    (owner, subject): (&str, &str),
    level: &Level<'_>,
) {
    let is_renamed_back = |old: &Field, new: &Field| {
        in_former_rename(owner, &format!("{} {}", new.name, old.name)).is_remembered(world)
    };
    let renamed =
        (level.kept()).filter(|(old, new)| old.name != new.name && !is_renamed_back(old, new));
    for Field { name, .. } in renamed.map(|(_, new)| new).chain(level.added()) {
        if !level.old.is_empty() && forgotten_name(owner, level, name).is_remembered(world) {
            let text = format!(
                "clients that have an earlier `{name}` of `{subject}`, which was renamed, may take \
                 the new `{name}` for it, with no error"
            );
            plan.mislead_clients(subject, text);
        }
    }
}

/// The clients that a field's drop has stopped would take a new field of its name for it. One that has
/// the type and the default of an earlier release counts as a rollback.
fn ask_about_dropped_names(
    world: &World,
    plan: &mut Plan,
    (owner, subject): (&str, &str),
    level: &Level<'_>,
) {
    // A struct that comes or goes as a whole has a path on one side only.
    if level.kind != Kind::Struct || level.old_path.is_empty() != level.path.is_empty() {
        return;
    }
    let dropped = |path: &str, name: &str| {
        Fact::new("dropped name ", format!("{owner}{path}.{name}").as_bytes())
    };
    let declared = |field: &Field| {
        let text = format!("{owner} {} {} {:?}", field.name, field.ty, field.default);
        Fact::new("former field ", text.as_bytes())
    };
    let changed = (level.kept()).filter(|(old, new)| declared(old) != declared(new));
    (plan.to_remember).extend(changed.map(|(old, _)| declared(old)));
    for old in level.lost() {
        plan.to_remember.insert(declared(old));
        if old.default.is_none() && !added(owner, &level.old_path, old).is_remembered(world) {
            plan.to_remember.insert(dropped(&level.path, &old.name));
        }
    }
    let renamed = (level.kept()).filter_map(|(old, new)| (old.name != new.name).then_some(new));
    for new @ Field { name, .. } in level.added().into_iter().chain(renamed) {
        if dropped(&level.old_path, name).is_remembered(world)
            && !declared(new).is_remembered(world)
        {
            let text = format!(
                "clients that have an earlier `{name}` of `{subject}`, which was dropped, may take \
                 the new `{name}` for it, with no error"
            );
            plan.mislead_clients(subject, text);
        }
    }
}

/// A client that misses a name falls back on its own `was`, which is gone or is another field's by now.
fn plan_freed_name(
    world: &World,
    plan: &mut Plan,
    (owner, subject): (&str, &str),
    level: &Level<'_>,
    name: &str,
) {
    let was_it =
        |it: &&Field| in_former_rename(owner, &format!("{} {name}", it.name)).is_remembered(world);
    match level.kept().map(|(_, new)| new).find(was_it) {
        Some(Field { name: was, .. }) => plan.stop_clients(
            subject,
            format!("clients in which `{name}` was `{was}` may take the new `{was}` of `{subject}` for it"),
        ),
        None => plan.note(format!(
            "clients that have an earlier rename to or from `{name}` may be unable to use `{subject}`"
        )),
    }
}

/// Such clients get an error, and the world cannot tell whether any still play. So this needs no consent.
fn note_forgotten(plan: &mut Plan, subject: &str, name: &str, event: &str) {
    plan.note(format!(
        "clients from before `{name}` was {event} can no longer use `{subject}`"
    ));
}

/// A client prefers a present name to a former one, so it may get no error.
fn ask_about_reuse(plan: &mut Plan, subject: &str, name: &str, was: &str) {
    let text = format!(
        "clients from before `{was}` was renamed to `{name}` cannot use `{subject}`, and may take \
         the new `{was}` for it"
    );
    plan.stop_clients(subject, text);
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
    let means_the_same = |it: &CallDef| {
        let mut types = it.signature().into_iter().zip(new.signature());
        types.all(|(old, new)| !reorders(&old, &new))
    };
    (former.filter(|it| new.recodes_for(&it.signature()).is_ok() && means_the_same(it)))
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
    names: &Correspondence<'_>,
    is_converted: bool,
) -> Vec<GoneName> {
    let mut gone = Vec::new();
    for level in names.0.iter().filter(|it| it.kind != Kind::Enum) {
        let was_added = |old: &Field| added(owner, &level.old_path, old).is_remembered(world);
        let still_added = level.kept().filter(|(old, _)| was_added(old));
        let additions = still_added.map(|(_, new)| new).chain(level.added());
        (plan.to_remember).extend(additions.map(|new| added(owner, &level.path, new)));

        let has_moved = is_converted || level.changes_depth();
        let is_lost = level.path.is_empty() && !level.old_path.is_empty();
        let lost = (level.lost().into_iter())
            .filter(|old| has_moved || old.default.is_none() && !was_added(old));
        let renamed = level.kept().filter(|(old, new)| old.name != new.name);
        let freed = (lost.chain(renamed.map(|(old, _)| old)))
            .filter(|old| level.new.iter().all(|new| new.name != old.name));
        gone.extend(freed.map(|old| GoneName {
            name: old.name.clone(),
            path: (!has_moved && !is_lost).then(|| level.path.clone()),
        }));
    }
    gone
}

fn added(owner: &str, path: &str, field: &Field) -> Fact {
    Fact::new("added ", format!("{owner}{path}.{}", field.name).as_bytes())
}
