//! Mistakes that do not compile. The first example shows that the rest fail for their mistake alone.

macro_rules! example {
    ($name:ident, $attributes:literal, $tables:literal, $calls:literal, $body:literal) => {
        #[doc = concat!(
            "```", $attributes, "\n",
            "use worldkeep_module::prelude::*;\n",
            "#[table] struct Item { #[key] id: u32, #[index] owner: u32, #[index(ordered)] price: u64 }\n",
            "#[event] struct Sold { price: u64 }\n",
            "#[call] fn act(cx: &Context) { ", $body, "; }\n",
            "module! { tables: [", $tables, "], calls: [", $calls, "] }\n",
            "fn main() {}\n",
            "```"
        )]
        struct $name;
    };
}

example!(
    NoMistake,
    "",
    "Item, Sold",
    "Act",
    "cx.scan(Item::PRICE).range(1..).first()"
);
example!(UnlistedTable, "compile_fail", "Sold", "Act", "");
example!(UnlistedCall, "compile_fail", "Item, Sold", "", "");
example!(
    KeyOfAnotherType,
    "compile_fail",
    "Item, Sold",
    "Act",
    "cx.get::<Item>(&1u64)"
);
example!(
    ScanOfAHashIndex,
    "compile_fail",
    "Item, Sold",
    "Act",
    "cx.scan(Item::OWNER).first()"
);
example!(
    FindWithoutUnique,
    "compile_fail",
    "Item, Sold",
    "Act",
    "cx.find(Item::OWNER, &1)"
);
example!(
    TooManyColumns,
    "compile_fail",
    "Item, Sold",
    "Act",
    "cx.scan(Item::PRICE).with(&1).range(1..).first()"
);
example!(
    StoredEvent,
    "compile_fail",
    "Item, Sold",
    "Act",
    "cx.insert(&Sold { price: 1 })"
);

macro_rules! enum_example {
    ($name:ident, $attributes:literal, $variants:literal) => {
        #[doc = concat!(
            "```", $attributes, "\n",
            "use worldkeep_module::prelude::*;\n",
            "#[data] #[repr(u8)] enum Rarity { ", $variants, " }\n",
            "#[data] enum Unordered { Second = 2, First = 1 }\n",
            "#[table] struct Item { #[key] id: u8, other: Unordered, #[index(ordered)] rarity: Option<Rarity> }\n",
            "module! { tables: [Item] }\n",
            "fn main() {}\n",
            "```"
        )]
        struct $name;
    };
}

enum_example!(
    AscendingDiscriminants,
    "",
    "Common = 10, Rare(u8), Epic = 30"
);
enum_example!(
    OtherDiscriminants,
    "compile_fail",
    "Common = 10, Rare(u8), Epic = 5"
);
