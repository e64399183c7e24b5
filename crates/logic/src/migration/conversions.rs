//! Chooses the conversion that a table's rows go through, if any.
//!
//! A conversion stays in the source after its release, and a rollback can bring back the columns
//! that it takes. So the world remembers each one that was ever published for a table. A new one
//! runs or the publish is refused, and one that is remembered never runs. 0.1.0 kept no such
//! record, so on its tables a conversion that seems new runs only with consent.

use super::Plan;
use crate::Description;
use worldkeep_module::abi::Conversion;
use worldkeep_schema::{Field, TableDef, TableId, Type};
use worldkeep_state::World;
use xxhash_rust::xxh3::xxh3_128;

/// The name of the counter that is above 0 once `conversion` has been published for the table.
///
/// A function's name may be used again for a later version of the table, so the columns count too.
/// A struct or an enum counts by its name, since it goes on growing with the game.
fn counter(table: TableId, conversion: &Conversion) -> Vec<u8> {
    let function = name(conversion);
    let text = format!("{table} {function} {}", row_type(&conversion.from));
    [b"conversion ", &xxh3_128(text.as_bytes()).to_le_bytes()[..]].concat()
}

fn name(conversion: &Conversion) -> &str {
    conversion.function.rsplit("::").next().unwrap_or_default()
}

/// The counters for the conversions that `module` has for `table`.
pub(super) fn counters<'a>(
    module: &'a Description,
    table: &'a TableDef,
) -> impl Iterator<Item = Vec<u8>> + 'a {
    let own = (module.conversions.iter()).filter(|conversion| conversion.table == table.name);
    own.map(|conversion| counter(table.id, conversion))
}

fn row_type(columns: &[Field]) -> Type {
    Type::structure("", columns.to_vec())
}

fn is_same(left: &Type, right: &Type) -> bool {
    left.reads(right) && right.reads(left)
}

/// Returns the conversion's position in the module.
pub(super) fn choose(
    world: &World,
    module: &Description,
    (old, new): (&TableDef, &TableDef),
    plan: &mut Plan,
) -> Result<Option<u32>, String> {
    let (stored, wanted) = (old.row_type(), new.row_type());
    let own = (0..).zip(&module.conversions);
    let (published, fresh): (Vec<_>, Vec<_>) = (own.filter(|(_, it)| it.table == new.name))
        .partition(|(_, conversion)| {
            let counter = counter(old.id, conversion);
            world.counter(&counter) > 0 || plan.conversions_published.contains(&counter)
        });
    let takes = |conversion: &Conversion| row_type(&conversion.from);
    if is_same(&stored, &wanted) {
        for (_, conversion @ Conversion { function, .. }) in fresh {
            if is_same(&takes(conversion), &stored) {
                return Err(format!(
                    "the conversion `{function}` cannot run, since the columns do not change; \
                     change the values in the migrate hook"
                ));
            }
            plan.note(format!(
                "do not run `{function}`, since the columns of `{}` do not change",
                new.name
            ));
        }
        return Ok(None);
    }

    // The game's enums may have gained variants since the rows were stored.
    let is_written_for = |conversion: &Conversion| {
        let from = takes(conversion);
        from.reads(&stored) && (stored.reads(&from) || from.to_string() == stored.to_string())
    };
    let mut able = Vec::from_iter(fresh.iter().filter(|(_, it)| takes(it).reads(&stored)));
    if able.iter().any(|(_, it)| is_written_for(it)) {
        able.retain(|(_, it)| is_written_for(it));
    }
    let repeated = published.iter().find(|(_, it)| is_written_for(it));
    match (&able[..], repeated, fresh.first()) {
        ([(position, conversion)], ..) => {
            if u64::from(old.id.0) < plan.first_recorded_table {
                let (table, function) = (&new.name, name(conversion));
                // Consent is given in ASCII, and a function's name may have other characters.
                let is_plain = |c: &char| c.is_ascii_alphanumeric() || *c == '_';
                let plain = String::from_iter(function.chars().filter(is_plain));
                let text = format!(
                    "run `{function}` on `{table}`, although 0.1.0 kept no record of whether it \
                     has run; if it has, this converts the values twice"
                );
                plan.add_loss(format!("convert:{table}.{plain}"), text);
            }
            Ok(Some(*position))
        }
        ([(_, first), (_, second), ..], ..) => Err(format!(
            "both `{}` and `{}` take the stored columns; remove one",
            first.function, second.function
        )),
        ([], Some((_, Conversion { function, .. })), _) => Err(format!(
            "the conversion `{function}` was in an earlier publish, and the table has since gone \
             back to the columns that it takes; remove it to keep the values as they are, or \
             rename it to run it again"
        )),
        ([], None, Some((_, conversion))) => Err(format!(
            "the new conversion `{}` takes {}, but the stored columns are {stored}; make its \
             parameter match them, inner types included, or remove it",
            conversion.function,
            takes(conversion),
        )),
        ([], None, None) => Ok(None),
    }
}
