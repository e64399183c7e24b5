//! What one client is sent, made up for tests and benchmarks of packing.

use fastrand::Rng;
use worldkeep_protocol::{ServerMessage, TableShape, ops};
use worldkeep_schema::{Codec, Field, Identity, Offset, Outcome, TableId, TableKind, Type, Typed};

#[derive(Codec, Default)]
pub struct Traffic {
    pub shapes: Vec<TableShape>,
    pub frames: Vec<Vec<u8>>,
}

/// Writes traffic.
#[derive(Default)]
pub struct Script {
    pub traffic: Traffic,
    pub offset: u64,
}

impl Script {
    pub fn add_table(&mut self, id: u16, types: &[Type], key: &[u16]) {
        self.traffic.shapes.push(TableShape {
            table: TableId(id),
            name: String::new(),
            kind: TableKind::Rows,
            columns: types.iter().map(|ty| Field::new("", ty.clone())).collect(),
            key: key.to_vec(),
            gone: Vec::new(),
            order: Default::default(),
            source: String::new(),
            unselected: 0,
        });
    }

    pub fn start_frame(&mut self) {
        self.traffic.frames.push(self.offset.to_bytes());
    }

    fn frame(&mut self) -> &mut Vec<u8> {
        self.traffic.frames.last_mut().expect("one was started")
    }

    pub fn transaction(&mut self, advance: u64, elapsed_ms: u64, tag: &[u8]) {
        self.offset += advance;
        ops::write_transaction(self.frame(), advance, elapsed_ms, tag);
    }

    /// `table` is a position among the shapes.
    pub fn change(&mut self, table: usize, old: Option<&[u8]>, new: Option<&[u8]>) {
        let shape = &self.traffic.shapes[table];
        let (id, layout) = (shape.table, shape.layout());
        match (old, new) {
            (Some(old), Some(new)) => _ = ops::write_update(self.frame(), id, &layout, old, new),
            (Some(old), None) => ops::write_delete(self.frame(), id, &layout, old),
            (None, Some(new)) => ops::write_insert(self.frame(), id, new),
            (None, None) => {}
        }
    }
}

/// Of any size up to `bits`, and mostly small.
fn number(random: &mut Rng, bits: u32) -> u64 {
    let bits_max = if random.u8(..8) == 0 { bits } else { 9 };
    random.u64(..) >> (64 - random.u32(1..=bits_max))
}

type Maker = fn(&mut Rng) -> Vec<u8>;

fn column(random: &mut Rng) -> (Type, Maker) {
    match random.u8(..12) {
        0 => (Type::Bytes, |it| vec![it.u8(..); it.usize(..9)].to_bytes()),
        1 => (Identity::ty(), |it| it.u128(..).to_le_bytes().into()),
        2 => (Type::F64, |it| it.u64(..).to_le_bytes().into()),
        3 => (<(f32, bool)>::ty(), |it| (it.f32(), it.bool()).to_bytes()),
        4 => (<Option<u8>>::ty(), |it| {
            it.u8(..).checked_sub(99).to_bytes()
        }),
        5..8 => (Type::U8, |it| vec![number(it, 9) as u8]),
        _ => (Type::U64, |it| number(it, 64).to_bytes()),
    }
}

/// Every kind of item on random tables, with numbers of every size. It need not fit any cache.
pub fn random(seed: u64, frames: usize) -> Traffic {
    let (random, mut script) = (&mut Rng::with_seed(seed), Script::default());
    script.offset = number(random, 44);
    let mut tables = Vec::new();
    for id in [0, 3, 40_000] {
        let columns = (0..random.usize(1..11)).map(|_| column(random));
        let (types, makers): (Vec<_>, Vec<_>) = columns.unzip();
        let key = (0..types.len() as u16).filter(|&at| (at == 0) != (random.u8(..9) == 0));
        script.add_table(id, &types, &Vec::from_iter(key));
        let rows = 0..[2, 20, 500][random.usize(..3)];
        let rows = rows.map(|_| Vec::from_iter(makers.iter().map(|make| make(random))));
        tables.push((Vec::from_iter(rows), makers));
    }
    let (mut tag, mut tag_length) = (random.u128(..), 4);
    for _ in 0..frames {
        script.start_frame();
        let mut table = 0;
        for _ in 0..number(random, 9) / 2 {
            match random.u8(..40) {
                0 => ops::write_committed(script.frame(), &vec![1; random.usize(..70)]),
                1 => ops::write_outcome(script.frame(), 9, &Outcome::Rejected(vec![2])),
                2 => {
                    script.offset += random.u64(..3);
                    let progress = ServerMessage::Progress(Offset(script.offset));
                    ops::write_message(script.frame(), &progress);
                }
                3 => (table, tag_length) = (random.usize(..3), random.usize(..16)),
                4..16 => {
                    tag = tag.wrapping_add(u128::from(number(random, 64)).pow(2));
                    let (advance, elapsed_ms) = (number(random, 34), number(random, 18) / 4);
                    script.transaction(advance, elapsed_ms, &tag.to_le_bytes()[..tag_length]);
                }
                choice => {
                    let (rows, makers) = &mut tables[table];
                    let (row, at) = (random.usize(..rows.len()), random.usize(..makers.len()));
                    let old = rows[row].concat();
                    rows[row][at] = makers[at](random);
                    let (new, shape) = (rows[row].concat(), &script.traffic.shapes[table]);
                    let (id, layout) = (shape.table, shape.layout());
                    match choice {
                        16 => ops::write_splice(script.frame(), id, &layout, &old, &new),
                        17 => ops::write_event(script.frame(), id, &new),
                        18..21 => script.change(table, None, Some(&new)),
                        21..24 => script.change(table, Some(&old), None),
                        _ => script.change(table, Some(&old), Some(&new)),
                    }
                }
            }
        }
    }
    script.traffic
}

/// Cuts it short, changes a bit of it, or changes all of its end.
pub fn damage(message: &mut Vec<u8>, random: &mut Rng) {
    let at = random.usize(..message.len());
    match random.u8(..6) {
        0 => message.truncate(at),
        1 => message[at..].fill([0, 0xaa, 0xff][random.usize(..3)]),
        2 => random.fill(&mut message[at..]),
        _ => message[at] ^= 1 << random.u8(..8),
    }
}

/// Frames of one insert each.
pub fn inserts(frames: usize) -> Traffic {
    let mut script = Script::default();
    script.add_table(1, &[Type::U8], &[0]);
    for id in 0..frames {
        script.start_frame();
        script.transaction(5000, 0, &[]);
        script.change(0, None, Some(&[id as u8]));
    }
    script.traffic
}
