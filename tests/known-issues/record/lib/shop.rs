//! A shop. Each release, which the feature `r1` to `r5` chooses, gives the receipt one more field with a default.
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Sale {
    #[key]
    pub id: u64,
    pub item: u32,
}

#[call]
pub fn buy(cx: &Context, item: u32) -> Result<Receipt> {
    cx.insert(&Sale {
        id: cx.next_id::<Sale>(),
        item,
    });
    Ok(receipt(item + 1000))
}
macro_rules! release { ($when:meta, $($more:ident)*) => {
    #[cfg($when)] #[data] pub struct Receipt { pub code: u32, $(#[default(0)] pub $more: u8),* }
    #[cfg($when)] fn receipt(code: u32) -> Receipt { Receipt { code, $($more: 1),* } }
} }
release!(feature = "r0",);
release!(feature = "r1", a);
release!(feature = "r2", a b);
release!(feature = "r3", a b c);
release!(feature = "r4", a b c d);
release!(feature = "r5", a b c d e);

module! { tables: [Sale], calls: [Buy] }
