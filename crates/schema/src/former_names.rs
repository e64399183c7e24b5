//! What a schema says of the names that publishes have moved.
//!
//! Such facts are marks in a definition's `gone`, in a form that no name can have. A node of an earlier
//! release keeps those, where it would drop an attribute and then compute another checksum.

use crate::{CallDef, Field, Schema, TableDef, TableId, Visibility};
use std::collections::{BTreeMap, BTreeSet};

const RIVALS: &str = "rivals";
const RIVAL_OF: &str = "rival of";
const UNLISTED: &str = "unlisted";
const REORDERED: &str = "reordered:";

/// Each is a table, a column's name in lower case, and a [rival](TableDef::has_rival) for it.
pub type Rivalries = BTreeSet<(TableId, String, TableId)>;

/// What a file's heading must have in common with its column's name.
pub fn loose_name(name: &str) -> String {
    name.replace(['_', '-', ' '], "").to_lowercase()
}

impl Schema {
    pub fn rivalries(&self) -> Rivalries {
        let mut all = Rivalries::new();
        for table in &self.tables {
            for (kind, column) in table.gone.iter().filter_map(|it| as_list(it)) {
                let listed = table.listed_tables(kind, column).into_iter();
                all.extend(listed.map(|other| match kind {
                    RIVALS => (table.id, column.into(), other),
                    _ => (other, column.into(), table.id),
                }));
            }
        }
        all
    }

    /// Leaves out those of tables that are gone.
    pub fn set_rivalries(&mut self, rivalries: &Rivalries) {
        let privacy = (self.tables.iter()).map(|it| (it.id, it.visibility == Visibility::Private));
        let is_private = BTreeMap::from_iter(privacy);
        let mut lists = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for (table, column, rival) in rivalries {
            let (keeper, kind, listed) = match is_private.get(table).zip(is_private.get(rival)) {
                None => continue,
                Some((false, true)) => (rival, RIVAL_OF, table),
                Some(_) => (table, RIVALS, rival),
            };
            let list = lists.entry(*keeper).or_default().entry((kind, column));
            list.or_default().push(*listed);
        }
        for table in &mut self.tables {
            table.gone.retain(|it| as_list(it).is_none());
            for ((kind, column), listed) in lists.remove(&table.id).unwrap_or_default() {
                table.list_tables(kind, column, &listed);
            }
        }
    }

    /// The call that had this one's name before it, and still says so.
    pub fn former_bearer(&self, call: &CallDef) -> Option<&CallDef> {
        (self.calls.iter()).find(|it| it.was.as_ref() == Some(&call.name) && it.name != call.name)
    }
}

impl CallDef {
    /// Whether release 0.3.0 let it take the name of another call.
    pub fn has_reused_name(&self) -> bool {
        (self.gone.iter()).any(|it| it.strip_prefix("reused:") == Some(&self.name))
    }

    pub fn mark_name_as_reused(&mut self) {
        add_mark(&mut self.gone, format!("reused:{}", self.name));
    }

    /// Whether a publish took this name from it with no `was` to say so, as that of an older module does.
    pub fn was_renamed_from(&self, name: &str) -> bool {
        (self.gone.iter()).any(|it| it.strip_prefix("from:") == Some(name))
    }

    pub fn mark_as_renamed_from(&mut self, name: &str) {
        add_mark(&mut self.gone, format!("from:{name}"));
    }
}

impl TableDef {
    /// Whether a conversion came with the rename of this column, field or variant, so that values
    /// under the former name may mean something else.
    pub fn was_converted(&self, former_name: &str) -> bool {
        (self.gone.iter()).any(|it| it.strip_prefix("converted:") == Some(former_name))
    }

    pub fn mark_as_converted(&mut self, former_name: &str) {
        add_mark(&mut self.gone, format!("converted:{former_name}"));
    }

    /// The tables whose columns of this name a query may mean in place of this table's, or the other way
    /// round, since a publish has added or dropped this table's. As in a query, case does not matter.
    pub fn rivals_for(&self, column: &str) -> Vec<TableId> {
        self.listed_tables(RIVALS, column)
    }

    /// Players are sent a readable table's list, so a private rival keeps the entry in its place.
    pub fn has_rival(&self, column: &str, other: &TableDef) -> bool {
        self.rivals_for(column).contains(&other.id)
            || other.listed_tables(RIVAL_OF, column).contains(&self.id)
    }

    /// Whether a release that listed no rivals may have added this column.
    pub fn has_unlisted_rivals(&self, column: &str) -> bool {
        self.gone.contains(&list_prefix(UNLISTED, column))
    }

    pub fn mark_rivals_as_unlisted(&mut self, column: &str) {
        add_mark(&mut self.gone, list_prefix(UNLISTED, column));
    }

    pub fn set_rivals_for(&mut self, column: &str, rivals: &[TableId]) {
        self.list_tables(RIVALS, column, rivals);
    }

    fn listed_tables(&self, kind: &str, column: &str) -> Vec<TableId> {
        let prefix = list_prefix(kind, column);
        let lists = self.gone.iter().filter_map(|it| it.strip_prefix(&prefix));
        let ids = lists.flat_map(|list| list.split(','));
        ids.filter_map(|id| id.parse().ok().map(TableId)).collect()
    }

    fn list_tables(&mut self, kind: &str, column: &str, tables: &[TableId]) {
        let prefix = list_prefix(kind, column);
        self.gone.retain(|it| !it.starts_with(&prefix));
        let ids = Vec::from_iter(tables.iter().map(|id| id.0.to_string()));
        if !ids.is_empty() {
            add_mark(&mut self.gone, prefix + &ids.join(","));
        }
    }

    /// Each is the path of an enum, as in `.item.kind`, and a variant that it had.
    pub fn dropped_variants(&self) -> impl Iterator<Item = (&str, &str)> {
        (self.gone.iter()).filter_map(|it| it.strip_prefix("variant:")?.split_once(':'))
    }

    pub fn set_dropped_variants(&mut self, variants: &[(&str, &str)]) {
        self.gone.retain(|it| !it.starts_with("variant:"));
        for (path, name) in variants {
            add_mark(&mut self.gone, format!("variant:{path}:{name}"));
        }
    }
}

/// Whether this entry of a dropped table's or call's `gone` holds again when that comes back. The other
/// marks name table ids or paths, and are made anew.
pub fn outlasts_a_drop(entry: &str) -> bool {
    !entry.contains(':') || entry.starts_with("reused:") || entry.starts_with("converted:")
}

/// Lists the structs in which a position has passed to another field. A path is like `.stall.Offer`,
/// and is empty for the columns or parameters themselves.
pub fn set_reordered(gone: &mut Vec<String>, paths: &[String]) {
    gone.retain(|it| !it.starts_with(REORDERED));
    (paths.iter()).for_each(|path| add_mark(gone, reordered_mark(path)));
}

/// It ends in a colon, since an entry that ends in `.name` is taken for the place of a name.
pub(crate) fn reordered_mark(path: &str) -> String {
    format!("{REORDERED}{path}:")
}

#[cfg(feature = "json")]
pub(crate) fn has_reordered(gone: &[String]) -> bool {
    gone.iter().any(|it| it.starts_with(REORDERED))
}

fn list_prefix(kind: &str, column: &str) -> String {
    format!("{kind}:{}:", column.to_ascii_lowercase())
}

/// The kind and the column of a mark that lists tables.
fn as_list(mark: &str) -> Option<(&str, &str)> {
    let (kind, rest) = mark.split_once(':')?;
    [RIVALS, RIVAL_OF]
        .contains(&kind)
        .then_some((kind, rest.split_once(':')?.0))
}

impl Field {
    /// Whether it has or had a name that is gone from its struct. A name in `gone` counts at every depth,
    /// unless the list has its places too, as in `.pet.name`.
    pub fn is_gone(&self, gone: &[String]) -> bool {
        gone.iter().any(|it| match it.strip_prefix('.') {
            Some(place) => self.answers_to(place),
            None => self.answers_to(it) && !has_place(gone, it),
        })
    }
}

/// The list as it applies inside the world's `field`. A place leaves out the numbers of unnamed fields.
pub fn gone_inside(gone: &[String], field: &str) -> Vec<String> {
    if field.starts_with(|it: char| it.is_ascii_digit()) {
        return gone.to_vec();
    }
    let inner = gone.iter().filter_map(|it| match it.strip_prefix('.') {
        Some(place) => (place.strip_prefix(field)).filter(|rest| rest.starts_with('.')),
        None => (!it.contains(':') && !has_place(gone, it)).then_some(&it[..]),
    });
    inner.map(String::from).collect()
}

fn has_place(gone: &[String], name: &str) -> bool {
    (gone.iter()).any(|it| {
        it.strip_suffix(name)
            .is_some_and(|path| path.ends_with('.'))
    })
}

pub(crate) fn add_mark(gone: &mut Vec<String>, mark: String) {
    if let Err(at) = gone.binary_search(&mark) {
        gone.insert(at, mark);
    }
}
