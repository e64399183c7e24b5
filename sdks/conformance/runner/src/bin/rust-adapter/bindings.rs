// Written by `worldkeep generate`. Do not edit.

#![allow(dead_code, non_camel_case_types, non_snake_case, unused_imports, clippy::all)]

use worldkeep_client::schema;

/// Gives every table its row type.
#[rustfmt::skip]
pub fn with_tables(config: worldkeep_client::Config) -> worldkeep_client::Config {
    config
        .table::<Account>()
        .table::<Receipt>()
        .table::<Note>()
        .table::<Sample>()
        .table::<Pet>()
        .table::<Troop>()
        .table::<Bell>()
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "account")]
pub struct Account {
    #[key]
    pub id: u32,
    pub gold: i64,
    pub zone: u16,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "receipt")]
pub struct Receipt {
    pub account: u32,
    pub amount: i64,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "note")]
pub struct Note {
    #[key]
    pub id: u32,
    pub owner: schema::Identity,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "sample", orders = ["(044d37a7adb07273)", "(933202d46b7a4645)", "(964b8b872a89e186)"])]
pub struct Sample {
    #[key]
    pub name: String,
    pub values: Values,
    #[key]
    pub number: u64,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "pet")]
pub struct Pet {
    #[key]
    pub id: u32,
    pub traits: Traits,
    #[worldkeep(encoded_default = b"\x07")]
    pub luck: u8,
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "troop")]
pub struct Troop {
    #[key]
    pub id: u32,
    pub at: [f32; 3],
    pub gear: Option<Gear>,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "bell")]
pub struct Bell {}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Open {
    pub id: u32,
    pub gold: i64,
    pub zone: u16,
}

impl schema::Call for Open {
    const NAME: &'static str = "open";
    type Value = ();
    type Error = String;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Remove {
    pub id: u32,
}

impl schema::Call for Remove {
    const NAME: &'static str = "remove";
    type Value = ();
    type Error = String;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Relocate {
    pub id: u32,
    pub zone: u16,
}

impl schema::Call for Relocate {
    const NAME: &'static str = "relocate";
    type Value = ();
    type Error = String;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Transfer {
    pub from: u32,
    pub to: u32,
    pub amount: i64,
}

impl schema::Call for Transfer {
    const NAME: &'static str = "transfer";
    type Value = i64;
    type Error = Denial;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Crash {}

impl schema::Call for Crash {
    const NAME: &'static str = "crash";
    type Value = ();
    type Error = String;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct WriteNote {
    pub id: u32,
    pub owner: schema::Identity,
    pub text: String,
}

impl schema::Call for WriteNote {
    const NAME: &'static str = "write_note";
    type Value = ();
    type Error = String;
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
pub struct Keep {
    pub name: String,
    pub number: u64,
    pub values: Values,
}

impl schema::Call for Keep {
    const NAME: &'static str = "keep";
    const ORDERS: &'static [&'static str] = &["(0c57bd7dfb3c8a74)", "(4f2f4e96c970b948)", "(6b251505d37ff260)", "(c70ed04c0514f4db)", "(f4fd196eccd2bc83)", "(fda43649bcac46b9)"];
    type Value = Values;
    type Error = String;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Reset {}

impl schema::Call for Reset {
    const NAME: &'static str = "reset";
    type Value = ();
    type Error = String;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct ThrowOut {
    pub player: schema::Identity,
    pub reason: String,
}

impl schema::Call for ThrowOut {
    const NAME: &'static str = "throw_out";
    type Value = ();
    type Error = String;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Appraise {
    pub tier: Tier,
}

impl schema::Call for Appraise {
    const NAME: &'static str = "appraise";
    type Value = u32;
    type Error = String;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Train {
    pub id: u32,
    pub traits: Traits,
    #[worldkeep(encoded_default = b"\x07")]
    pub luck: u8,
}

impl schema::Call for Train {
    const NAME: &'static str = "train";
    type Value = Traits;
    type Error = Excuse;
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
pub struct Post {
    pub id: u32,
    pub at: [f32; 3],
    pub gear: Option<Gear>,
}

impl schema::Call for Post {
    const NAME: &'static str = "post";
    type Value = [f32; 3];
    type Error = String;
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
pub struct March {
    pub count: u32,
    pub at: [f32; 3],
}

impl schema::Call for March {
    const NAME: &'static str = "march";
    type Value = ();
    type Error = String;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Ring {
    pub times: u8,
}

impl schema::Call for Ring {
    const NAME: &'static str = "ring";
    type Value = ();
    type Error = String;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Buy {
    pub id: u32,
    #[worldkeep(encoded_default = b"\x01")]
    pub count: u8,
}

impl schema::Call for Buy {
    const NAME: &'static str = "buy";
    type Value = Loot;
    type Error = Loot;
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
#[repr(i32)]
pub enum Shape {
    Empty = -1,
    Label(String) = 300,
    Box {
        width: u32,
        height: u32,
    } = 7,
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
pub struct Values {
    pub flag: bool,
    pub unsigned: (u8, u16, u32, u64),
    pub signed: (i8, i16, i32, i64),
    pub floats: (f32, f64),
    pub text: String,
    pub bytes: Vec<u8>,
    pub at: schema::Timestamp,
    pub span: std::time::Duration,
    pub who: schema::Identity,
    pub maybe: Vec<Option<Option<u16>>>,
    pub shapes: Vec<Shape>,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub enum Temper {
    Calm,
    Angry {
        level: u8,
    },
    #[worldkeep(unknown)]
    Unknown,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Traits {
    pub fire: u16,
    pub frost: u16,
    pub temper: Temper,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct IVec2 {
    pub x: i32,
    pub y: i32,
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
pub struct Vec3 {
    pub x: f32,
    pub y: f32,
    pub z: f32,
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
pub struct Quat {
    pub x: f32,
    pub y: f32,
    pub z: f32,
    pub w: f32,
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
pub struct Gear {
    pub slots: [Option<u16>; 2],
    pub grid: [[u8; 2]; 3],
    pub path: Vec<[IVec2; 1]>,
    pub velocity: Vec3,
    pub facing: Quat,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub enum Denial {
    NoAccount,
    TooPoor {
        has: i64,
    },
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
#[repr(i32)]
pub enum Tier {
    Wood = 1,
    Iron,
    Gold = 10,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub enum Excuse {
    Asleep,
    #[worldkeep(unknown)]
    Unknown,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Loot {
    pub gold: u32,
    #[worldkeep(encoded_default = b"\x00")]
    pub gems: u32,
}
