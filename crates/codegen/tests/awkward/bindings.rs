// Written by `worldkeep generate`. Do not edit.

#![allow(dead_code, non_camel_case_types, non_snake_case, unused_imports, clippy::all)]

use worldkeep_client::schema;

/// Gives every table its row type.
#[rustfmt::skip]
pub fn with_tables(config: worldkeep_client::Config) -> worldkeep_client::Config {
    config
        .table::<Trade>()
        .table::<OptionRow>()
        .table::<Row3dPing>()
        .table::<Constructor>()
        .table::<Lobby>()
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "trade", orders = ["(36835d0a5c67dd99)", "(5a4db50a85e43b06)"])]
pub struct Trade {
    #[key]
    pub at: Point,
    #[key]
    pub r#match: u64,
    pub shape: Shape,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "option")]
pub struct OptionRow {
    #[key]
    pub id: Vec<u8>,
    pub maybe: Option<Option<u8>>,
    pub grid: Vec<Vec<Option<i64>>>,
    pub nine: Nine,
    pub loose: Loose,
    pub marker: VecData,
    pub __proto__: std::time::Duration,
    pub mood: Mood,
    pub deed: Deed,
    pub flag: Flag,
    pub debt: Debt,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "3d_ping")]
pub struct Row3dPing {
    pub who: schema::Identity,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "constructor")]
pub struct Constructor {
    #[key]
    pub constructor: u32,
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed, schema::Row)]
#[row(table = "lobby")]
pub struct Lobby {
    #[key]
    #[worldkeep(name = "self")]
    pub _self: u32,
    pub mode: Mode,
    pub to: To,
    pub loot: Loot,
    pub only: Only,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct TradeCall {
    pub r#in: i8,
}

impl schema::Call for TradeCall {
    const NAME: &'static str = "trade";
    const ORDERS: &'static [&'static str] = &["(a182898511ae35a8)", "(df136f28e258375b)"];
    type Value = Trade;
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
pub struct Point {
    pub x: i32,
    pub y: i32,
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
pub struct PointData {
    pub x: f32,
    pub y: f32,
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
#[repr(i32)]
pub enum Shape {
    None = 9,
    Dot(PointData),
    Pair(u8, String) = -1,
    Single((u64,)),
    Boxed {
        r#type: bool,
    },
    Number(u8),
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Nine(pub u8, pub u8, pub u8, pub u8, pub u8, pub u8, pub u8, pub u8, pub u8);

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Loose {
    pub since: schema::Timestamp,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct VecData {}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub enum Mood {
    #[worldkeep(was = "old")]
    Unknown,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub enum Deed {
    #[worldkeep(was = "old")]
    Unknown {
        #[worldkeep(encoded_default = b"\x03\"\\\xff", was = "old")]
        name: Vec<u8>,
    },
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
#[repr(u64)]
pub enum Flag {
    First = 18446744073709551615,
    Number = 1,
    __proto__,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
#[repr(i64)]
pub enum Debt {
    First,
    Number = -1099511627776,
    __proto__ = 5,
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
pub enum Mode {
    #[worldkeep(name = "1v1")]
    __1v1,
    _1v1,
    #[worldkeep(name = "self")]
    _self {
        x: f32,
        y: f32,
    },
}

#[derive(Clone, Debug, PartialEq, schema::Codec, schema::Typed)]
pub struct To {
    pub x: f32,
    pub y: f32,
}

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Loot(pub u32, #[worldkeep(encoded_default = b"\x00", was = "old")] pub Vec<u8>);

#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, schema::Codec, schema::Typed)]
pub struct Only {
    #[worldkeep(name = "0")]
    pub _0: u8,
}
