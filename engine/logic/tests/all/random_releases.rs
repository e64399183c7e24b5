//! Random releases and rollbacks of one table. Each conversion runs once, or a publish is refused.

use crate::rig::Rig;
use std::sync::{Arc, Mutex};
use worldkeep_logic::{Context, Description, Entry, Failure, LogLine, Logic, limits::Limits};
use worldkeep_module::abi::{Conversion, Subject};
use worldkeep_schema::{CallId, Field, Schema, TableDef, TableId, TableKind, Type, Visibility};
use worldkeep_state::Transaction;

/// Three columns, each a number or a variant, all 0.
const ROW: [u8; 3] = [0; 3];
const WIDTHS: [Type; 3] = [Type::U16, Type::U32, Type::U64];

/// The types that the table shares with conversions that are left in the source.
#[derive(Clone)]
struct Shared {
    id: Type,
    class_name: String,
    classes: usize,
}

impl Shared {
    fn columns(&self, purse_name: &str, gold: &Type) -> Vec<Field> {
        let classes = (0..self.classes).map(|it| Field::new(format!("V{it}"), Type::unit()));
        let purse = Type::structure(purse_name, vec![Field::new("gold", gold.clone())]);
        vec![
            Field::new("id", self.id.clone()),
            Field::new(
                "class",
                Type::enumeration(&self.class_name, classes.collect()),
            ),
            Field::new("purse", purse),
        ]
    }
}

#[derive(Clone)]
struct Function {
    /// Stands for its code, which the world cannot see.
    serial: usize,
    name: String,
    old_gold: Type,
}

#[derive(Clone)]
struct Source {
    shared: Shared,
    gold: Type,
    functions: Vec<Function>,
}

/// A module that has only conversions. They get their position and the old row.
pub struct Built<F> {
    pub description: Description,
    pub convert: F,
}

impl Source {
    fn build(&self, runs: &Arc<Mutex<Vec<usize>>>) -> Box<dyn Logic> {
        let mut description = Description::default();
        description.schema.tables.push(TableDef {
            id: TableId(0),
            name: "hero".into(),
            kind: TableKind::Rows,
            columns: self.shared.columns("Purse", &self.gold),
            key: vec![0],
            indexes: Vec::new(),
            visibility: Visibility::Private,
            gone: Vec::new(),
        });
        let conversions = self.functions.iter().map(|function| Conversion {
            function: function.name.clone(),
            table: "hero".into(),
            from: self.shared.columns("OldPurse", &function.old_gold),
        });
        description.conversions = conversions.collect();
        let (functions, runs) = (self.functions.clone(), runs.clone());
        Box::new(Built {
            description,
            convert: move |position: usize, _: &[u8]| {
                runs.lock().unwrap().push(functions[position].serial);
                ROW.to_vec()
            },
        })
    }
}

impl<F: Fn(usize, &[u8]) -> Vec<u8> + Send> Logic for Built<F> {
    fn description(&self) -> &Description {
        &self.description
    }

    fn convert(&mut self, conversion: u32, row: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        out.extend((self.convert)(conversion as usize, row));
        Ok(())
    }

    fn invoke(
        &mut self,
        _: Entry,
        _: &Context,
        _: &[u8],
        _: &mut Transaction<'_>,
        _: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        Ok(())
    }

    fn bind(&mut self, _: &Schema) {}
    fn limit_migrations(&mut self, _: Limits) {}
    fn reset(&mut self) {}
    fn set_apart(&mut self, _: bool) {}

    fn take_log(&mut self) -> Vec<LogLine> {
        Vec::new()
    }

    fn is_job(&self, _: CallId) -> bool {
        false
    }

    fn first_scan(&self) -> Option<Subject> {
        None
    }
}

/// Returns the next release, and the serial of its new conversion if it has one.
fn develop(running: &Source, serial: usize, rng: &mut fastrand::Rng) -> (Source, Option<usize>) {
    let mut next = running.clone();
    match rng.u8(..6) {
        0 => next.shared.id = rng.choice(WIDTHS).unwrap(),
        1 => next.shared.classes += 1,
        2 => next.shared.class_name = format!("Class{serial}"),
        3 => next.functions.retain(|_| rng.bool()),
        _ => {}
    }
    if rng.bool() {
        return (next, None);
    }
    let others = Vec::from_iter(WIDTHS.into_iter().filter(|it| *it != running.gold));
    next.gold = rng.choice(others).unwrap();
    let name = match rng.bool() {
        true => "upgrade".into(),
        false => format!("upgrade_{serial}"),
    };
    next.functions.retain(|it| it.name != name);
    next.functions.push(Function {
        serial,
        name,
        old_gold: running.gold.clone(),
    });
    (next, Some(serial))
}

/// Returns how many conversions ran.
fn play(seed: u64) -> usize {
    let (mut rng, runs) = (fastrand::Rng::with_seed(seed), Arc::default());
    let mut running = Source {
        shared: Shared {
            id: Type::U16,
            class_name: "Class".into(),
            classes: 1,
        },
        gold: Type::U32,
        functions: Vec::new(),
    };
    let mut rig = Rig::new(running.build(&runs));
    rig.stated = Vec::from_iter((0..20).map(|it| format!("same:hero.class.V{it}")));
    rig.insert_bytes("hero", [ROW.to_vec()]);
    let (mut releases, mut due) = (vec![running.clone()], Vec::new());
    for serial in 0..20 {
        let older = rng.choice(&releases).unwrap();
        let (next, new) = match rng.u8(..5) {
            0 => (older.clone(), None),
            1 => {
                let mut revived = older.clone();
                revived.shared.class_name = format!("Class{serial}");
                (revived, None)
            }
            _ => develop(&running, serial, &mut rng),
        };
        match rig.publish(next.build(&runs)) {
            Ok(_) => {
                due.extend(new);
                releases.push(next.clone());
                running = next;
            }
            Err(refusal) => assert!(refusal.contains("remove"), "seed {seed}: {refusal}"),
        }
        assert_eq!(*runs.lock().unwrap(), due, "seed {seed}");
    }
    due.len()
}

#[test]
fn each_conversion_runs_once_or_a_publish_is_refused() {
    let conversions: usize = (0..500).map(play).sum();
    assert!(conversions > 1500, "only {conversions} ran");
}
