//! The first release's types of these names, with parts added, moved, widened, renamed and taken back.

use worldkeep_module::prelude::*;

#[data]
pub enum Temper {
    Fleeing {
        from: u32,
    },
    #[unknown]
    Unknown,
    #[was("Angry")]
    Cross {
        cause: Option<String>,
        level: u32,
    },
    Calm,
}

#[data]
pub enum Excuse {
    Hungry(String),
    Asleep,
    #[unknown]
    Unknown,
}

#[data]
pub struct Traits {
    pub temper: Temper,
    #[default(3)]
    pub speed: u8,
    #[was("frost")]
    pub cold: i64,
    pub fire: u16,
}

#[table(public)]
pub struct Pet {
    pub traits: Traits,
    #[key]
    #[default(0)]
    pub realm: u8,
    #[key]
    pub id: i64,
}

#[call]
pub fn train(
    cx: &Context,
    #[default(0)] realm: u8,
    mut traits: Traits,
    id: i64,
) -> Result<Traits, Excuse> {
    match traits.fire {
        0 => return Err(Excuse::Hungry("for coal".into())),
        100.. => traits.temper = Temper::Fleeing { from: 9 },
        _ => {}
    }
    let pet = Pet { traits, realm, id };
    cx.upsert(&pet);
    Ok(pet.traits)
}
