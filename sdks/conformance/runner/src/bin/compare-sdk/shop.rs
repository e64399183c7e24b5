//! Releases of a game that has only the conformance game's `buy`. The bindings are those of `CURRENT`.

use serde_json::{Value, json};
use std::cell::RefCell;
use worldkeep_module::Module;
use worldkeep_module::prelude::*;

/// A purchase with this number is rejected.
pub const SOLD_OUT: u32 = 3;

pub struct Release {
    pub name: &'static str,
    pub module: &'static Module,
    pub takes_count: bool,
}

thread_local! {
    /// Each purchase that the logic has run, and what an adapter should report of it. A table
    /// would not show those that were rejected.
    pub static RUNS: RefCell<Vec<(u32, Value)>> = const { RefCell::new(Vec::new()) };
}

/// `loot` puts the gold in the release's type, with `gems` if that has the field.
fn sell<L>(id: u32, count: u8, gems: u32, loot: impl Fn(u32) -> L) -> Result<L, L> {
    let gold = 100 * u32::from(count) + id;
    let shown = json!({"gold": gold, "gems": gems});
    let (report, result) = match id {
        SOLD_OUT => (
            json!({"outcome": "rejected", "error": shown}),
            Err(loot(gold)),
        ),
        _ => (
            json!({"outcome": "committed", "value": shown}),
            Ok(loot(gold)),
        ),
    };
    RUNS.with_borrow_mut(|runs| runs.push((id, report)));
    result
}

/// A table's type can belong to only one module.
macro_rules! rest_of_module {
    () => {
        #[table(public)]
        pub struct Account {
            #[key]
            id: u32,
            gold: i64,
            zone: u16,
        }

        fn open_account(cx: &Context, id: u32) {
            cx.upsert(&Account {
                id,
                gold: 0,
                zone: 0,
            });
        }

        module! { tables: [Account], calls: [Buy] }
    };
}

/// It lacks both the parameter `count` and the result's `gems`.
pub static FIRST: Release = Release {
    name: "first",
    module: &first::MODULE,
    takes_count: false,
};

mod first {
    use super::*;

    #[data]
    pub struct Loot {
        gold: u32,
    }

    #[call]
    fn buy(cx: &Context, id: u32) -> Result<Loot, Loot> {
        open_account(cx, id);
        sell(id, 1, 0, |gold| Loot { gold })
    }

    rest_of_module!();
}

pub static WITHOUT_COUNT: Release = Release {
    name: "without count",
    module: &without_count::MODULE,
    takes_count: false,
};

mod without_count {
    use super::*;
    use worldkeep_conformance_module::Loot;

    #[call]
    fn buy(cx: &Context, id: u32) -> Result<Loot, Loot> {
        open_account(cx, id);
        sell(id, 1, 40, |gold| Loot { gold, gems: 40 })
    }

    rest_of_module!();
}

pub static CURRENT: Release = Release {
    name: "current",
    module: &current::MODULE,
    takes_count: true,
};

mod current {
    use super::*;
    use worldkeep_conformance_module::Loot;

    #[call]
    fn buy(cx: &Context, id: u32, #[default(1)] count: u8) -> Result<Loot, Loot> {
        open_account(cx, id);
        sell(id, count, 50, |gold| Loot { gold, gems: 50 })
    }

    rest_of_module!();
}

/// Its result has the same fields in another order, so bytes that are read in the wrong version still fit.
pub static REORDERED: Release = Release {
    name: "reordered",
    module: &reordered::MODULE,
    takes_count: true,
};

mod reordered {
    use super::*;

    #[data]
    pub struct Loot {
        #[default(0)]
        gems: u32,
        gold: u32,
    }

    #[call]
    fn buy(cx: &Context, #[default(1)] count: u8, id: u32) -> Result<Loot, Loot> {
        open_account(cx, id);
        sell(id, count, 60, |gold| Loot { gold, gems: 60 })
    }

    rest_of_module!();
}
