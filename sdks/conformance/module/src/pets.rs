//! Types that the next release changes in every way that stops no client.

use worldkeep_module::prelude::*;

#[data]
pub enum Temper {
    Calm,
    Angry {
        level: u8,
    },
    #[unknown]
    Unknown,
}

#[data]
pub enum Excuse {
    Asleep,
    #[unknown]
    Unknown,
}

#[data]
pub struct Traits {
    pub fire: u16,
    pub frost: u16,
    pub temper: Temper,
}

#[table(public)]
pub struct Pet {
    #[key]
    pub id: u32,
    pub traits: Traits,
    #[default(7)]
    pub luck: u8,
}

#[call]
pub fn train(
    cx: &Context,
    id: u32,
    traits: Traits,
    #[default(7)] luck: u8,
) -> Result<Traits, Excuse> {
    let pet = Pet { id, traits, luck };
    cx.upsert(&pet);
    Ok(pet.traits)
}
