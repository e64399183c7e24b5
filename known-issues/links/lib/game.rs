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
#[call]
pub fn set(cx: &Context, name: String, value: u64) {
    cx.upsert(&Stat { name, value });
}
/// Adds one to a counter, and rewrites `blobs` rows of 60,000 bytes from `first` on.
#[call]
pub fn bump(cx: &Context, name: String, first: u64, blobs: u64) -> Result<u64> {
    let value = cx.get::<Stat>(&name).map_or(0, |it| it.value) + 1;
    let fill = value
        .wrapping_mul(31)
        .wrapping_add(name.bytes().map(u64::from).sum::<u64>()) as u8;
    cx.upsert(&Stat { name, value });
    for id in first..first + blobs {
        cx.upsert(&Blob {
            id,
            data: vec![fill; 60_000],
        });
    }
    Ok(value)
}
module! { tables: [Stat, Blob], calls: [Set, Bump] }
