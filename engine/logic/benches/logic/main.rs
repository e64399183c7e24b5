//! `cargo bench -p worldkeep-logic [-- calls|grid|ranks|publish|migrate]` prints one JSON line for each figure.

mod calls;
mod grid;
mod migrate;
mod publish;
mod ranks;

use worldkeep_logic::{Context, Logic, migration};
use worldkeep_state::{Undo, World};

fn main() {
    let wanted = Vec::from_iter(
        std::env::args()
            .skip(1)
            .filter(|name| !name.starts_with('-')),
    );
    let all: [(&str, fn()); 5] = [
        ("calls", calls::run),
        ("grid", grid::run),
        ("ranks", ranks::run),
        ("publish", publish::run),
        ("migrate", migrate::run),
    ];
    for (name, run) in all {
        if wanted.is_empty() || wanted.iter().any(|wanted| wanted == name) {
            run();
        }
    }
}

fn report(name: &str, value: f64, unit: &str) {
    println!(r#"{{"name": "logic/{name}", "value": {value:.3}, "unit": "{unit}"}}"#);
}

/// Migrates a world that has no log.
fn install(world: &mut World, logic: &mut dyn Logic) {
    let plan = migration::plan(
        world,
        &Default::default(),
        logic.description(),
        0,
        &Default::default(),
    )
    .unwrap();
    plan.apply(world, &mut Undo::default(), logic, &Context::default())
        .unwrap();
}

fn native(module: &'static worldkeep_logic::Module) -> Box<dyn Logic> {
    use worldkeep_logic::{Compiler, NativeCompiler, native_module};
    NativeCompiler::new()
        .with(module)
        .compile(&native_module(module))
        .unwrap()
}
