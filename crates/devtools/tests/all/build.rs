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
