use std::fs;
use worldkeep_devtools::{NewError, Sdk, new_game};

#[test]
fn a_new_game_depends_on_the_sdk_that_made_it() {
    let parent = tempfile::tempdir().unwrap();
    let game = parent.path().join("deep-mines");
    new_game(&game, &Sdk::locate()).unwrap();
    let manifest = fs::read_to_string(game.join("Cargo.toml")).unwrap();
    assert!(manifest.contains("name = \"deep-mines\""), "{manifest}");
    assert!(
        manifest.contains("crates/module\" }") && manifest.contains("crates/testkit\" }"),
        "{manifest}"
    );
    assert!(game.join("src/tests.rs").is_file());
}

#[test]
fn nothing_is_written_over_or_under_a_bad_name() {
    let parent = tempfile::tempdir().unwrap();
    let new = |name, sdk| new_game(&parent.path().join(name), &sdk);
    assert!(matches!(
        new("my game", Sdk::Registry),
        Err(NewError::BadName(_))
    ));
    assert!(matches!(
        new("game", Sdk::Path(parent.path().into())),
        Err(NewError::NoSdk(_))
    ));
    assert_eq!(fs::read_dir(&parent).unwrap().count(), 0);
    new("game", Sdk::Registry).unwrap();
    assert!(matches!(
        new("game", Sdk::Registry),
        Err(NewError::NotEmpty(_))
    ));
}
