use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};
use worldkeep_devtools::build_module;

/// Gives the file an old time, as unpacking an archive does.
fn unpack(path: &Path, text: &str) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, text).unwrap();
    let file = File::open(path).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 30))
        .unwrap();
}

#[test]
fn what_is_built_is_the_source_that_is_there_whatever_its_times() {
    let parent = tempfile::tempdir().unwrap();
    let game = parent.path().join("my game");
    let manifest = |name| format!("[package]\nname = \"{name}\"\nedition = \"2024\"\n");
    let dependencies = "[workspace]\n[dependencies]\nrules = { path = \"rules\" }\n";
    unpack(&game.join("Cargo.toml"), &(manifest("game") + dependencies));
    unpack(&game.join("rules/Cargo.toml"), &manifest("rules"));
    for (own, rules) in [
        ("own-1", "rules-1"),
        ("own-2", "rules-1"),
        ("own-2", "rules-2"),
    ] {
        let source = format!(
            "#[unsafe(no_mangle)] extern \"C\" fn text(own: bool) -> *const u8 {{
                if own {{ {own:?} }} else {{ rules::TEXT }}.as_ptr()
            }}"
        );
        unpack(&game.join("src/lib.rs"), &source);
        let source = format!("pub const TEXT: &str = {rules:?};");
        unpack(&game.join("rules/src/lib.rs"), &source);
        let module = build_module(&game).unwrap();
        let module = String::from_utf8_lossy(&module);
        assert!(
            module.contains(own) && module.contains(rules),
            "{own} {rules}"
        );
    }
}

#[test]
fn a_file_that_a_build_script_reads_without_naming_it_counts_as_source() {
    let parent = tempfile::tempdir().unwrap();
    let game = parent.path().join("game");
    let manifest = "[package]\nname = \"scripted\"\nedition = \"2024\"\n[workspace]\n";
    unpack(&game.join("Cargo.toml"), manifest);
    let script = r#"fn main() {
        println!("cargo::rustc-env=MAP={}", std::fs::read_to_string("maps/first").unwrap());
    }"#;
    unpack(&game.join("build.rs"), script);
    let source =
        r#"#[unsafe(no_mangle)] extern "C" fn map() -> *const u8 { env!("MAP").as_ptr() }"#;
    unpack(&game.join("src/lib.rs"), source);
    for map in ["the-first-map", "the-other-map"] {
        unpack(&game.join("maps/first"), map);
        let module = build_module(&game).unwrap();
        assert!(String::from_utf8_lossy(&module).contains(map), "{map}");
    }
}

#[test]
fn a_build_scripts_input_that_is_edited_or_deleted_is_seen_beside_a_newer_file() {
    let parent = tempfile::tempdir().unwrap();
    let game = parent.path().join("game");
    let manifest = "[package]\nname = \"mapped\"\nedition = \"2024\"\n[workspace]\n";
    unpack(&game.join("Cargo.toml"), manifest);
    let script = r#"fn main() {
        let maps = std::fs::read_dir("maps").unwrap();
        let maps = maps.map(|map| std::fs::read_to_string(map.unwrap().path()).unwrap());
        println!("cargo::rustc-env=MAPS={}", String::from_iter(maps));
    }"#;
    unpack(&game.join("build.rs"), script);
    let source =
        r#"#[unsafe(no_mangle)] extern "C" fn maps() -> *const u8 { env!("MAPS").as_ptr() }"#;
    unpack(&game.join("src/lib.rs"), source);
    unpack(&game.join("maps/first"), "the-first-map");
    unpack(&game.join("maps/second"), "the-second-map");
    let notes = std::fs::File::create(game.join("notes")).unwrap();
    let tomorrow = std::time::SystemTime::now() + std::time::Duration::from_secs(86_400);
    notes.set_modified(tomorrow).unwrap();
    let has = |map| String::from_utf8_lossy(&build_module(&game).unwrap()).contains(map);
    assert!(has("the-second-map"));
    std::fs::write(game.join("maps/first"), "the-edited-map").unwrap();
    assert!(has("the-edited-map"));
    std::fs::remove_file(game.join("maps/second")).unwrap();
    assert!(!has("the-second-map"));
}
