//! Chooses the conversion that a table's rows go through, if any.
//!
//! A conversion stays in the source after its release, and a rollback can bring back the columns
//! that it takes. So the world remembers each function's name that was ever published for a table.
//! A new name runs or the publish is refused. A known name refuses the publish where it may be new
//! code under an old name. It runs again only in a rollback, whose module nobody can edit, and with consent.

use super::Plan;
use super::earlier_publishes::Fact;
use crate::Description;
use worldkeep_module::abi::Conversion;
use worldkeep_schema::{Codec, Field, Schema, TableDef, TableId, Type};
use worldkeep_state::{Transaction, TransactionError, World};

/// One more than the number of table ids that were given out before conversions were remembered by
/// name, if any of those tables may have had one that the world cannot name. 0 until a publish sets it.
const NAMED_FROM: &[u8] = b"conversions named from";
/// The same for the tables of 0.1.0 alone, as 0.1.0's successor left it.
const HASHED_FROM: &[u8] = b"conversions recorded from";
/// That release hashed the name together with the parameter's text, so the name cannot be had back.
const HASHED: &str = "conversion ";

pub(super) fn name(conversion: &Conversion) -> &str {
    conversion.function.rsplit("::").next().unwrap_or_default()
}

/// Attributes are left out: they change no value, and the world remembers parameters without them.
fn takes(conversion: &Conversion) -> Type {
    let mut parameter = Type::structure("", conversion.from.clone());
    parameter.clear_attributes();
    parameter
}

pub(super) fn by_name(table: TableId, conversion: &Conversion) -> Fact {
    let text = format!("{table} {}", name(conversion));
    Fact::new("converted by ", text.as_bytes())
}

fn by_name_and_parameter(table: TableId, conversion: &Conversion) -> Fact {
    let content = (table.0, name(conversion).to_owned(), takes(conversion));
    Fact::new("converted from ", &content.to_bytes())
}

fn hashed(table: TableId, conversion: &Conversion) -> Fact {
    let text = format!("{table} {} {}", name(conversion), takes(conversion));
    Fact::new(HASHED, text.as_bytes())
}

/// The conversions of `module`, each with the id that `schema` has for its table.
pub(super) fn with_tables<'a>(
    module: &'a Description,
    schema: &'a Schema,
) -> impl Iterator<Item = (TableId, &'a Conversion)> {
    let conversions = module.conversions.iter();
    conversions.filter_map(|it| Some((schema.table_named(&it.table)?.id, it)))
}

pub(super) fn facts(module: &Description, schema: &Schema) -> Vec<Fact> {
    // During a rolling upgrade, the next primary may know only the hash.
    let facts = |(table, it)| [by_name, by_name_and_parameter, hashed].map(|fact| fact(table, it));
    with_tables(module, schema).flat_map(facts).collect()
}

/// The tables with lower ids may have gone through conversions whose names the world lacks.
pub(super) fn first_named_table(world: &World, running: &Description, tables_numbered: u64) -> u64 {
    let from = |counter| world.counter(counter).checked_sub(1);
    from(NAMED_FROM).unwrap_or_else(|| {
        let all_named = has_all_that_were_hashed(world, running);
        (from(HASHED_FROM).filter(|_| all_named)).unwrap_or(tables_numbered)
    })
}

/// One for each conversion that was published after 0.1.0.
pub(super) fn hashes(world: &World) -> impl Iterator<Item = Vec<u8>> {
    (world.counter_names()).filter(|it| it.starts_with(HASHED.as_bytes()))
}

pub(super) fn has_all_that_were_hashed(world: &World, running: &Description) -> bool {
    let named = with_tables(running, world.schema()).map(|(table, it)| hashed(table, it));
    let named = Vec::from_iter(named);
    hashes(world).all(|counter| named.iter().any(|fact| fact.counter() == counter))
}

pub(super) fn keep_first_named_table(
    table: u64,
    transaction: &mut Transaction<'_>,
) -> Result<(), TransactionError> {
    transaction.raise_counter(NAMED_FROM, table + 1)
}

fn is_same(left: &Type, right: &Type) -> bool {
    left.reads(right) && right.reads(left)
}

/// What one publish has to go by for one table.
pub(super) struct Choice<'a> {
    world: &'a World,
    running: &'a Description,
    module: &'a Description,
    old: &'a TableDef,
    stored: Type,
    /// The table's conversions, with their positions in the module.
    own: Vec<(u32, &'a Conversion)>,
    columns_change: bool,
    is_rollback: bool,
}

impl<'a> Choice<'a> {
    pub fn new(
        world: &'a World,
        (running, module): (&'a Description, &'a Description),
        (old, new): (&'a TableDef, &TableDef),
        is_rollback: bool,
    ) -> Self {
        let (stored, row) = (old.row_type(), new.row_type());
        Choice {
            world,
            running,
            module,
            old,
            own: Vec::from_iter(
                ((0..).zip(&module.conversions)).filter(|it| it.1.table == new.name),
            ),
            columns_change: !is_same(&stored, &row),
            stored,
            is_rollback,
        }
    }

    pub fn has_one_to_run(&self) -> bool {
        matches!(self.one_to_run(), Ok(Some(_)))
    }

    /// Returns the conversion's position in the module.
    pub fn make(&self, plan: &mut Plan) -> Result<Option<u32>, String> {
        let chosen = self.one_to_run()?;
        for &(position, conversion) in &self.own {
            let (table, function) = (&conversion.table, &conversion.function);
            match chosen {
                Some(chosen) if chosen == position => match self.is_new(conversion) {
                    true => ask_if_it_may_have_run(self.old, conversion, plan),
                    false => ask_to_run_again(self.old, conversion, plan),
                },
                Some(_) => plan.note(format!(
                    "do not run `{function}`, since another conversion of `{table}` runs"
                )),
                None if self.columns_change => {
                    self.may_skip_in_a_change(conversion)?;
                    plan.note(format!(
                        "do not run `{function}`, since it was in an earlier publish"
                    ));
                }
                None if self.is_unchanged(conversion) => {}
                None if takes(conversion).reads(&self.stored) => {
                    return Err(format!(
                        "the conversion `{function}` cannot run, since the columns do not change; \
                     remove it, and change the values in the migrate hook"
                    ));
                }
                None => plan.note(format!(
                    "do not run `{function}`, since the columns of `{table}` do not change"
                )),
            }
        }
        Ok(chosen)
    }

    fn namesakes_running(&self, conversion: &Conversion) -> impl Iterator<Item = &Conversion> {
        let conversions = self.running.conversions.iter();
        conversions.filter(move |it| it.table == self.old.name && name(it) == name(conversion))
    }

    fn is_new(&self, conversion: &Conversion) -> bool {
        let facts = [by_name, hashed].map(|fact| fact(self.old.id, conversion));
        self.namesakes_running(conversion).next().is_none()
            && !facts.iter().any(|fact| fact.is_remembered(self.world))
    }

    /// Whether it was published before with the parameter that it has now.
    fn is_unchanged(&self, conversion: &Conversion) -> bool {
        let is_remembered = |fact: fn(TableId, &Conversion) -> Fact| {
            fact(self.old.id, conversion).is_remembered(self.world)
        };
        let mut running = self.namesakes_running(conversion).peekable();
        let is_only_hashed =
            running.peek().is_none() && !is_remembered(by_name) && is_remembered(hashed);
        is_only_hashed
            || is_remembered(by_name_and_parameter)
            || running.any(|it| takes(it) == takes(conversion))
    }

    fn one_to_run(&self) -> Result<Option<u32>, String> {
        match self.narrowest(|it| self.is_new(it))? {
            // Only what the rollback brings back: the running module's own have made the stored rows.
            None if self.is_rollback => {
                self.narrowest(|it| self.namesakes_running(it).next().is_none())
            }
            new => Ok(new),
        }
    }

    /// Of those that may run and read the stored rows, the one that all the others would read too.
    fn narrowest(&self, may_run: impl Fn(&Conversion) -> bool) -> Result<Option<u32>, String> {
        if !self.columns_change {
            return Ok(None);
        }
        let is_able = |it: &Conversion| may_run(it) && takes(it).reads(&self.stored);
        let able = Vec::from_iter(self.own.iter().filter(|(_, it)| is_able(it)));
        let is_narrowest = |it| able.iter().all(|(_, other)| takes(other).reads(&takes(it)));
        let narrowest = Vec::from_iter(able.iter().filter(|(_, it)| is_narrowest(it)));
        match (&narrowest[..], &able[..]) {
            ([(position, _)], _) => Ok(Some(*position)),
            (_, [(_, first), (_, second), ..]) => Err(format!(
                "both `{}` and `{}` take the stored columns; remove one",
                first.function, second.function
            )),
            _ => Ok(None),
        }
    }

    /// The columns change and no conversion runs, which is right only if none can be meant to.
    fn may_skip_in_a_change(&self, conversion: &Conversion) -> Result<(), String> {
        let (function, stored) = (&conversion.function, &self.stored);
        if self.is_new(conversion) {
            // A named type is printed as its name, so the two lists may look the same.
            let differs = |it: &&Field| {
                let column = self
                    .old
                    .columns
                    .iter()
                    .find(|column| column.name == it.name);
                column.is_some_and(|column| !it.ty.reads(&column.ty))
            };
            let column = conversion.from.iter().find(differs);
            let column = column.map(|it| format!(" (they differ within `{}`)", it.name));
            let column = column.unwrap_or_default();
            return Err(format!(
                "the new conversion `{function}` takes {}, but the stored columns are {stored}{column}; \
                 make its parameter match them, inner types included, or remove it",
                takes(conversion),
            ));
        }
        let is_left_as_it_was = |running: &Conversion| {
            !takes(running).reads(stored) && self.fields_correspond(&running.from, &conversion.from)
        };
        let doubt = if takes(conversion).reads(stored) {
            "it could take the stored columns"
        } else if self.is_unchanged(conversion)
            || self.namesakes_running(conversion).any(is_left_as_it_was)
        {
            return Ok(());
        } else {
            "its parameter has changed since"
        };
        Err(format!(
            "the conversion `{function}` was in an earlier publish, so it does not run, but \
             {doubt}; remove it to keep the values as they are, or rename it to run it"
        ))
    }

    /// Whether they differ only in structs and enums that the tables use too. Those go on changing
    /// with the game, and take along a parameter that nobody has touched.
    fn fields_correspond(&self, old: &[Field], new: &[Field]) -> bool {
        let corresponds = |(old, new): (&Field, &Field)| {
            old.name == new.name && self.corresponds(&old.ty, &new.ty)
        };
        old.len() == new.len() && old.iter().zip(new).all(corresponds)
    }

    fn corresponds(&self, old: &Type, new: &Type) -> bool {
        let is_in = |schema: &Schema, ty: &Type| {
            let mut columns = schema.tables.iter().flat_map(|table| &table.columns);
            columns.any(|column| column.ty.contains(&|inner| inner == ty))
        };
        match (old, new) {
            (Type::Option(old), Type::Option(new)) | (Type::List(old), Type::List(new)) => {
                self.corresponds(old, new)
            }
            (Type::Struct(before), Type::Struct(now)) | (Type::Enum(before), Type::Enum(now)) => {
                let is_shared = !before.name.is_empty()
                    && is_in(self.world.schema(), old)
                    && is_in(&self.module.schema, new);
                is_shared || self.fields_correspond(&before.fields, &now.fields)
            }
            (Type::Array(old, before), Type::Array(new, length)) => {
                before == length && self.corresponds(old, new)
            }
            _ => old == new,
        }
    }
}

fn ask_if_it_may_have_run(old: &TableDef, conversion: &Conversion, plan: &mut Plan) {
    if u64::from(old.id.0) < plan.first_named_table {
        let doubt = "an earlier version of Worldkeep kept no sure record of whether it has run; \
                     if it has, this converts the values twice";
        ask(conversion, doubt, plan);
    }
}

fn ask_to_run_again(old: &TableDef, conversion: &Conversion, plan: &mut Plan) {
    let doubt = "it was in an earlier publish; values that it converted then, and that no \
                 rollback has converted back, are converted twice";
    ask(conversion, doubt, plan);
    (plan.conversions_run_again).push((old.id, name(conversion).into()));
}

fn ask(conversion: &Conversion, doubt: &str, plan: &mut Plan) {
    let (table, function) = (&conversion.table, name(conversion));
    // Consent is given in ASCII, and a function's name may have other characters.
    let is_plain = |c: &char| c.is_ascii_alphanumeric() || *c == '_';
    let plain = String::from_iter(function.chars().filter(is_plain));
    let text = format!("run `{function}` on `{table}`, although {doubt}");
    plan.add_loss(format!("convert:{table}.{plain}"), text);
}
