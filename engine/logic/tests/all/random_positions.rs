//! Random releases and rollbacks of tuples, wrappers and structs. Each number holds an identity that the
//! world cannot see. It is optional, so that a value can be lost without an error. The publisher consents
//! to all but a change of positions, and the world and each client must then have the right values or an error.

use crate::random_releases::Built;
use crate::rig::Rig;
use fastrand::Rng;
use worldkeep_logic::{Description, Logic};
use worldkeep_schema::{Codec, Crossing, Field, TableDef, TableId, TableKind, Type, Visibility};

#[derive(Clone, Debug)]
struct Part {
    identity: u32,
    /// Of its wrapper, which counts in a tuple.
    wrapper: u32,
    /// Of its field, and the one before, which count in a struct.
    names: (u32, Option<u32>),
    shape: Shape,
    parts: Vec<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shape {
    Number,
    Struct,
    Tuple,
    /// Each of these holds tuples.
    Variant,
    Array,
}

impl Part {
    fn random(rng: &mut Rng, depth: u32) -> Part {
        use Shape::*;
        let shape = [Number, Struct, Struct, Tuple, Variant, Array]
            [rng.usize(..if depth == 0 { 1 } else { 6 })];
        let count = if shape == Number { 0 } else { rng.usize(2..4) };
        Part {
            identity: rng.u32(..),
            wrapper: rng.u32(..),
            names: (rng.u32(..), None),
            shape,
            parts: Vec::from_iter((0..count).map(|_| Part::random(rng, depth - 1))),
        }
    }

    fn ty(&self) -> Type {
        let field = |(at, part): (usize, &Part)| match self.shape {
            Shape::Struct => Field {
                was: part.names.1.map(|was| format!("n{was}")),
                ..Field::new(format!("n{}", part.names.0), part.ty())
            },
            _ => Field {
                rust_type: Some(format!("game::W{}", part.wrapper)),
                ..Field::new(at.to_string(), part.ty())
            },
        };
        let fields = Type::structure("Inner", self.parts.iter().enumerate().map(field).collect());
        match self.shape {
            Shape::Number => Type::Option(Type::U32.into()),
            Shape::Struct | Shape::Tuple => fields,
            Shape::Variant => Type::enumeration("Stall", vec![Field::new("Offer", fields)]),
            Shape::Array => Type::array(&fields, 2),
        }
    }

    fn numbers(&self) -> Vec<u32> {
        match self.shape {
            Shape::Number => vec![self.identity],
            _ => self.parts.iter().flat_map(Part::numbers).collect(),
        }
    }

    /// Only the numbers that are `stored` have values.
    fn value(&self, stored: &[u32]) -> Vec<u8> {
        let parts = Vec::from_iter(self.parts.iter().flat_map(|it| it.value(stored)));
        match self.shape {
            Shape::Number => Some(self.identity)
                .filter(|it| stored.contains(it))
                .to_bytes(),
            Shape::Struct | Shape::Tuple => parts,
            Shape::Variant => [vec![0], parts].concat(),
            Shape::Array => parts.repeat(2),
        }
    }

    /// Returns whether it has moved an unnamed field.
    fn develop(&mut self, rng: &mut Rng) -> bool {
        let [at, other] = [(); 2].map(|()| rng.usize(..self.parts.len()));
        let part = &mut self.parts[at];
        if !part.parts.is_empty() && rng.u8(..3) > 0 {
            return part.develop(rng);
        }
        let moves = match rng.u8(..6) {
            0 => {
                part.names = (rng.u32(..), Some(part.names.0));
                false
            }
            1 => {
                part.wrapper = rng.u32(..);
                self.parts.swap(at, other);
                at != other
            }
            2 if self.parts.len() > 2 => {
                self.parts.remove(at);
                at < self.parts.len()
            }
            2 | 3 => {
                self.parts.insert(at + 1, Part::random(rng, 0));
                at + 2 < self.parts.len()
            }
            _ => {
                self.parts.swap(at, other);
                at != other
            }
        };
        moves && self.shape != Shape::Struct
    }

    fn row_type(&self) -> Type {
        Type::structure("", self.columns())
    }

    fn columns(&self) -> Vec<Field> {
        vec![Field::new("id", Type::U8), Field::new("stall", self.ty())]
    }

    fn build(&self) -> Box<dyn Logic> {
        let mut description = Description::default();
        description.schema.tables.push(TableDef {
            id: TableId(0),
            name: "shop".into(),
            kind: TableKind::Rows,
            columns: self.columns(),
            key: vec![0],
            indexes: Vec::new(),
            visibility: Visibility::Public,
            gone: Vec::new(),
        });
        Box::new(Built {
            description,
            convert: |_, row: &[u8]| row.to_vec(),
        })
    }
}

#[derive(Debug, Default)]
struct Counts {
    questions: usize,
    rollbacks: usize,
    reads: usize,
    stopped: usize,
}

fn play(seed: u64, counts: &mut Counts) {
    let rng = &mut Rng::with_seed(seed);
    let mut running = Part {
        shape: Shape::Tuple,
        parts: vec![Part::random(rng, 2), Part::random(rng, 2)],
        ..Part::random(rng, 0)
    };
    let (first, mut stored) = (running.numbers(), running.numbers());
    let mut rig = Rig::new(running.build());
    rig.insert_bytes("shop", [[vec![0], running.value(&stored)].concat()]);
    let (mut releases, mut clients) = (vec![running.clone()], vec![(running.clone(), first)]);
    for _ in 0..20 {
        let is_rollback = rng.u8(..5) == 0;
        let mut next = if is_rollback {
            rng.choice(&releases).unwrap()
        } else {
            &running
        }
        .clone();
        let moves = !is_rollback && next.develop(rng);
        let plan = match rig.plan(&*next.build()) {
            Ok(plan) => plan,
            Err(_) if moves || is_rollback => continue,
            Err(problem) => panic!("seed {seed}: a plain change was refused: {problem}"),
        };
        let asks = plan
            .consent_needed()
            .iter()
            .any(|it| it.starts_with("positions:"));
        assert_eq!(asks, moves, "seed {seed}:\n{plan}");
        if asks {
            counts.questions += 1;
            continue;
        }
        // The older release lacks the `was` that would undo a rename, so it drops the field.
        if is_rollback && plan.destroys_data() {
            continue;
        }
        rig.publish(next.build()).unwrap();
        stored.retain(|it| next.numbers().contains(it));
        let table = rig.world.table(TableId(0)).unwrap();
        let row = table.rows().next().unwrap();
        assert_eq!(row[1..], next.value(&stored), "seed {seed}:\n{plan}");

        clients.retain(|(client, known)| {
            let recode =
                Crossing::Reading(&table.def().gone).recode(&next.row_type(), &client.row_type());
            let Some(read) = recode.ok().and_then(|it| it.convert(row).ok()) else {
                counts.stopped += 1;
                return true;
            };
            counts.reads += 1;
            let is_right = read[1..] == client.value(known);
            // The client was stopped with consent, and its name or position has come into use again.
            let is_back = next
                .numbers()
                .iter()
                .any(|it| !running.numbers().contains(it));
            assert!(
                is_right || is_back && read[1..] == client.value(&stored),
                "seed {seed}:\n{plan}"
            );
            is_right
        });
        counts.rollbacks += usize::from(is_rollback);
        releases.push(next.clone());
        clients.push((next.clone(), stored.clone()));
        running = next;
    }
}

#[test]
fn each_value_keeps_its_wrapper_or_the_publisher_is_asked() {
    let mut counts = Counts::default();
    crate::random_names::seeds(500).for_each(|seed| play(seed, &mut counts));
    assert!(
        counts.questions > 500
            && counts.rollbacks > 300
            && counts.reads > 10_000
            && counts.stopped > 1000,
        "{counts:?}"
    );
}
