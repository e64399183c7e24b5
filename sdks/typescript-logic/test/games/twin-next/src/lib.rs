//! The release after ../../twin, with each kind of migration. ../../twin-next.ts is the same.

use worldkeep_module::prelude::*;

#[table(public, was = "item")]
pub struct Ware {
    #[key]
    id: u32,
    #[was("shelf")]
    aisle: u16,
    price: i64,
    label: Option<String>,
    #[default(5)]
    stock: u8,
}

#[data]
pub struct OldNote {
    owner: Identity,
    number: u64,
    text: String,
}

#[table(rule = "owner = :viewer")]
pub struct Note {
    #[key]
    owner: Identity,
    #[key]
    number: u64,
    #[was("text")]
    words: Vec<String>,
}

fn split_notes(
    OldNote {
        owner,
        number,
        text,
    }: OldNote,
) -> Note {
    let words = text.split(' ').map(String::from).collect();
    Note {
        owner,
        number,
        words,
    }
}

#[call(timer, was = "tick")]
fn chime(cx: &Context, #[was("by")] owner: Identity, #[default("dong".into())] sound: String) {
    let (number, words) = (cx.next_id::<Note>(), vec![sound]);
    cx.insert(&Note {
        owner,
        number,
        words,
    });
}

fn migrate(cx: &Context) -> Result<()> {
    ensure!(!cx.contains::<Ware>(&666), "ware 666 is cursed");
    for ware in cx.all::<Ware>().filter(|it| it.price < 0) {
        cx.update(&Ware { stock: 0, ..ware });
    }
    Ok(())
}

module! {
    tables: [Ware, Note],
    calls: [Chime],
    conversions: [split_notes],
    migrate: migrate,
    memory_mib: 128,
}
