//! Consent to a publish's losses, from a script.

use crate::world::{World, fails, options};

#[test]
fn a_script_must_name_each_loss() {
    let module = worldkeep_devtools::test_game(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/empty"));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, module).unwrap();
    let empty = file.path().to_str().unwrap();
    let world = World::start(options());
    world.run(&["call", "buy", "[\"stall\"]"]);
    let plan = world.run(&["publish", empty, "--dry-run"]);
    let clients = "--allow-data-loss=clients:buy,clients:crash,clients:echo,clients:wallet";
    let first = format!("{clients},till");
    assert!(plan.ends_with(&format!("{first}\n")), "{plan}");

    world.run(&["call", "hide", "[1, 1, \"since the plan was read\"]"]);
    let words = &format!("{clients},secret,till");
    for consent in ["--allow-data-loss", &first] {
        fails(&mut world.command(&["publish", consent, empty]), words);
    }
    let report = world.run(&["publish", words, empty]);
    assert!(report.contains("! drop table `secret`"), "{report}");
}
