use worldkeep_module::prelude::*;
#[table(public)]
pub struct Stat {
    #[key]
    pub name: String,
    pub value: u64,
}
#[table(public)]
pub struct Blob {
    #[key]
    pub id: u64,
    pub data: Vec<u8>,
}
#[cfg(not(feature = "second"))]
#[table(public)]
pub struct Item {
    #[key]
    pub id: u64,
    #[index]
    pub owner: u32,
    pub count: u32,
}
#[cfg(feature = "second")]
#[table(public)]
pub struct Item {
    #[key]
    pub id: u64,
    #[index]
    pub owner: u32,
    #[index]
    pub count: u64,
}
#[call]
pub fn set(cx: &Context, name: String, value: u64) {
    cx.upsert(&Stat { name, value });
}
/// Adds one to a counter, and rewrites `blobs` rows of 60,000 bytes from `first` on.
#[call]
pub fn bump(cx: &Context, name: String, first: u64, blobs: u64) -> Result<u64> {
    let value = cx.get::<Stat>(&name).map_or(0, |it| it.value) + 1;
    let fill = cx.random() as u8;
    cx.upsert(&Stat { name, value });
    for id in first..first + blobs {
        cx.upsert(&Blob {
            id,
            data: vec![fill; 60_000],
        });
    }
    let items = cx.count::<Item>() as u64;
    if let Some(item) = cx.get::<Item>(&(1 + cx.random() % items.max(1))) {
        cx.update(&Item {
            count: item.count + 1,
            ..item
        })
    }
    Ok(value)
}
#[call]
pub fn grow(cx: &Context, rows: u32) {
    for _ in 0..rows {
        let id = cx.next_id::<Item>();
        cx.insert(&Item {
            id,
            owner: (id / 30) as u32,
            count: 0,
        });
    }
}
module! { tables: [Stat, Blob, Item], calls: [Set, Bump, Grow] }
