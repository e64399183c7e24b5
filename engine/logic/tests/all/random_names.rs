//! Random releases and rollbacks of one table with nested types. Every field and variant has an
//! identity that the world cannot see, and a number holds its field's. After each publish, the world
//! and each older client have the value of that identity, or an error.

use crate::random_releases::Built;
use crate::rig::Rig;
use fastrand::Rng;
use worldkeep_logic::{Description, Logic};
use worldkeep_module::abi::{Conversion, Hint};
use worldkeep_schema::{Codec, Crossing, Field, TableDef, TableId, TableKind, Type, Visibility};

#[derive(Clone, Debug)]
struct Part {
    identity: u32,
    name: String,
    was: Option<String>,
    shape: Shape,
    parts: Vec<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shape {
    Number,
    Struct,
    /// Of two structs.
    Array,
    /// With the identity of the row's variant.
    Enum(u32),
}

impl Part {
    fn random(rng: &mut Rng, depth: u32) -> Part {
        let count = if depth == 0 { 0 } else { rng.usize(..3) };
        let parts = Vec::from_iter((0..count).map(|_| Part::random(rng, depth - 1)));
        let shape = parts.first().map_or(Shape::Number, |first| {
            [Shape::Struct, Shape::Array, Shape::Enum(first.identity)][rng.usize(..3)]
        });
        Part {
            identity: rng.u32(..),
            name: format!("n{}", rng.u32(..)),
            was: None,
            shape,
            parts,
        }
    }

    fn fields(&self) -> Vec<Field> {
        let field = |part: &Part| Field {
            was: part.was.clone(),
            default: part
                .value()
                .filter(|_| !matches!(self.shape, Shape::Enum(_))),
            ..Field::new(&part.name, part.ty())
        };
        self.parts.iter().map(field).collect()
    }

    fn ty(&self) -> Type {
        match self.shape {
            Shape::Number => Type::U32,
            Shape::Struct => Type::structure("", self.fields()),
            Shape::Array => Type::array(&Type::structure("", self.fields()), 2),
            Shape::Enum(_) => Type::enumeration("", self.fields()),
        }
    }

    /// `None` if an enum lacks the row's variant.
    fn value(&self) -> Option<Vec<u8>> {
        let all =
            || Some(Option::<Vec<_>>::from_iter(self.parts.iter().map(Part::value))?.concat());
        match self.shape {
            Shape::Number => Some(self.identity.to_bytes()),
            Shape::Struct => all(),
            Shape::Array => Some(all()?.repeat(2)),
            Shape::Enum(held) => {
                let at = self.parts.iter().position(|it| it.identity == held)?;
                Some([vec![at as u8], self.parts[at].value()?].concat())
            }
        }
    }

    fn develop(&mut self, rng: &mut Rng) {
        let (at, mut added) = (rng.usize(..self.parts.len()), Part::random(rng, 1));
        let is_needed = self.parts.len() == 1 || self.shape == Shape::Enum(self.parts[at].identity);
        let part = &mut self.parts[at];
        if !part.parts.is_empty() && rng.u8(..4) > 0 {
            return part.develop(rng);
        }
        let change = rng.u8(..9);
        if change < 3 {
            part.was = Some(std::mem::replace(&mut part.name, added.name.clone()));
        }
        match change {
            // A former name goes to a new part, which takes its place too.
            1..5 => {
                if let Some(name) = part.was.clone() {
                    added = Part {
                        name,
                        was: None,
                        ..part.clone()
                    };
                    added.take_identities(None, rng);
                    if self.parts.iter().all(|it| it.name != added.name) {
                        let renamed = std::mem::replace(&mut self.parts[at], added);
                        self.parts.push(renamed);
                    }
                }
            }
            5 => self.parts.insert(at, added),
            // A `was` of the dropped name would ask for another rename, so it goes too.
            6 if !is_needed => {
                let dropped = self.parts.remove(at).name;
                (self.parts.iter_mut()).for_each(|it| _ = it.was.take_if(|was| *was == dropped));
            }
            7 => part.was = None,
            _ => rng.shuffle(&mut self.parts),
        }
    }

    /// For an older release that is published again. A name means what it does in the `running` one,
    /// and a `was` counts only if neither name is in both.
    fn take_identities(&mut self, running: Option<&Part>, rng: &mut Rng) {
        let names = Vec::from_iter(self.parts.iter().map(|it| it.name.clone()));
        for part in &mut self.parts {
            let named = |name: &String| running?.parts.iter().find(|it| it.name == *name);
            let former = || named(part.was.as_ref().filter(|was| !names.contains(was))?);
            part.take_identities(named(&part.name).or_else(former), rng);
        }
        self.identity = running.map_or(rng.u32(..), |it| it.identity);
        if let Shape::Enum(_) = self.shape {
            self.shape = running.map_or(Shape::Enum(self.parts[0].identity), |it| it.shape);
        }
    }

    /// Whether it has a name that the `running` release lacks, at any depth.
    fn brings_back_a_name(&self, running: &Part) -> bool {
        self.parts.iter().any(|part| {
            let same = running.parts.iter().find(|it| it.name == part.name);
            same.is_none_or(|same| part.brings_back_a_name(same))
        })
    }

    /// Its parts are the columns after the key. A conversion passes them through, and the key's type
    /// is all that it changes.
    fn build(&self, key: &Type, conversion: Option<(String, &Type)>) -> Box<dyn Logic> {
        let columns = |key: &Type| [vec![Field::new("id", key.clone())], self.fields()].concat();
        let mut description = Description::default();
        description.schema.tables.push(TableDef {
            id: TableId(0),
            name: "hero".into(),
            kind: TableKind::Rows,
            columns: columns(key),
            key: vec![0],
            indexes: Vec::new(),
            visibility: Visibility::Public,
            gone: Vec::new(),
        });
        description
            .hints
            .extend(self.parts.iter().filter_map(|part| {
                Some(Hint::ColumnWas {
                    table: "hero".into(),
                    column: part.name.clone(),
                    name: part.was.clone()?,
                })
            }));
        description
            .conversions
            .extend(conversion.map(|(function, old_key)| Conversion {
                function,
                table: "hero".into(),
                from: columns(old_key),
            }));
        Box::new(Built {
            description,
            convert: |_, row: &[u8]| row.to_vec(),
        })
    }
}

#[derive(Debug, Default)]
struct Counts {
    rollbacks: usize,
    conversions: usize,
    older_reads: usize,
}

fn play(seed: u64, counts: &mut Counts) {
    let rng = &mut Rng::with_seed(seed);
    let mut running = Part {
        shape: Shape::Struct,
        parts: vec![Part::random(rng, 2), Part::random(rng, 2)],
        ..Part::random(rng, 0)
    };
    let [mut key, mut other_key] = [Type::U32, Type::I32];
    let [mut rig, mut empty] = [(); 2].map(|()| Rig::new(running.build(&key, None)));
    rig.insert_bytes("hero", [[vec![0], running.value().unwrap()].concat()]);
    let (mut releases, mut clients) = (vec![running.clone()], vec![running.clone()]);
    for serial in 0..25 {
        let (mut next, is_rollback) = (running.clone(), rng.u8(..4) == 0);
        if is_rollback {
            next = rng.choice(&releases).unwrap().clone();
            next.take_identities(Some(&running), rng);
        } else {
            next.develop(rng);
        }
        let converts = !is_rollback && rng.u8(..3) == 0;
        let build = || match converts {
            true => next.build(&other_key, Some((format!("convert_{serial}"), &key))),
            false => next.build(&key, None),
        };
        let published = rig.plan(&*build()).and_then(|plan| {
            match plan
                .consent_needed()
                .iter()
                .any(|it| it.starts_with("rename:"))
            {
                true => Err(plan.to_string()),
                false => rig.publish(build()),
            }
        });
        let plan = match published {
            Ok(plan) => plan,
            Err(_) if is_rollback || converts => continue,
            Err(problem) => panic!("seed {seed}: a plain change was held up: {problem}"),
        };
        assert_eq!(
            empty.publish(build()).unwrap().schema,
            plan.schema,
            "seed {seed}"
        );
        let table = rig.world.table(TableId(0)).unwrap();
        let stored = &table.rows().next().unwrap()[1..];
        assert_eq!(
            Some(stored),
            next.value().as_deref(),
            "seed {seed}:\n{plan}"
        );

        let reading = Crossing::Reading(&table.def().gone);
        clients.retain(|client| {
            let recode = reading.recode(&next.ty(), &client.ty()).ok();
            let read = recode.and_then(|recode| recode.convert(stored).ok());
            let is_right = read == client.value();
            let is_told = (plan.steps.iter())
                .any(|it| it.text.contains("clients") && !it.text.contains("clients' queries"));
            // A rollback brings back a dropped field as a new one, with the name that clients know.
            assert!(
                is_right || is_told || is_rollback,
                "seed {seed}: {read:?} after\n{plan}"
            );
            // An error needs only a mention, but another field's value needs consent.
            let is_asked = plan.to_string().contains("(stops clients)");
            let is_name_back = is_rollback && next.brings_back_a_name(&running);
            assert!(
                is_right || read.is_none() || is_asked || is_name_back,
                "seed {seed}: {:#} misreads {:#} after\n{plan}",
                client.ty(),
                next.ty()
            );
            is_right
        });
        counts.older_reads += clients.len();
        counts.rollbacks += usize::from(is_rollback);
        if converts {
            counts.conversions += 1;
            std::mem::swap(&mut key, &mut other_key);
        }
        releases.push(next.clone());
        clients.push(next.clone());
        running = next;
    }
}

/// `RELEASE_SEEDS` asks for more of them.
pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("RELEASE_SEEDS").map_or(usual, |it| it.parse().unwrap())
}

#[test]
fn each_value_stays_with_its_field_or_the_publisher_is_asked() {
    let mut counts = Counts::default();
    seeds(500).for_each(|seed| play(seed, &mut counts));
    assert!(
        counts.rollbacks > 1000 && counts.conversions > 300 && counts.older_reads > 10_000,
        "{counts:?}"
    );
}

#[test]
fn a_field_between_two_renames_is_not_read_from_the_new_bearer_of_its_first_name() {
    for seed in [1316, 1671] {
        play(seed, &mut Counts::default());
    }
}
