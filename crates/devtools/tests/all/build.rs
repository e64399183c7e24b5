use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};
use worldkeep_devtools::build_module;

/// Gives the file an old time, as unpacking an archive does.
pub fn unpack(path: &Path, text: &str) {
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

/// A game whose build script is given, and whose module holds what that puts in `MAP`.
fn scripted_game(game: &Path, name: &str, script: &str) -> &'static str {
    let manifest = format!("[package]\nname = \"{name}\"\nedition = \"2024\"\n[workspace]\n");
    unpack(&game.join("Cargo.toml"), &manifest);
    unpack(&game.join("build.rs"), script);
    let source =
        r#"#[unsafe(no_mangle)] extern "C" fn map() -> *const u8 { env!("MAP").as_ptr() }"#;
    unpack(&game.join("src/lib.rs"), source);
    source
}

pub const MAP_SCRIPT: &str = r#"fn main() {
    println!("cargo::rerun-if-changed=map");
    println!("cargo::rustc-env=MAP={}", std::fs::read_to_string("map").unwrap());
}"#;

#[test]
fn a_map_that_is_put_back_is_built_whether_or_not_the_build_between_failed() {
    for (name, ending) in [("tried", ""), ("mistyped", "typo")] {
        let parent = tempfile::tempdir().unwrap();
        let game = parent.path();
        let source = scripted_game(game, name, MAP_SCRIPT);
        let has = |map| String::from_utf8_lossy(&build_module(game).unwrap()).contains(map);
        let write = |file, text: &str| fs::write(game.join(file), text).unwrap();
        for map in ["the-first-map", "the-good-map"] {
            write("map", map);
            assert!(has(map));
        }
        fs::rename(game.join("map"), game.join("kept")).unwrap();
        write("map", "the-trial-map");
        write("src/lib.rs", &format!("{source}{ending}"));
        assert_eq!(build_module(game).is_ok(), ending.is_empty());
        fs::rename(game.join("kept"), game.join("map")).unwrap();
        write("src/lib.rs", &format!("{source}\n"));
        assert!(has("the-good-map"), "{name}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_file_whose_name_is_not_unicode_stops_no_build() {
    use std::os::unix::ffi::OsStrExt;
    let game = tempfile::tempdir().unwrap();
    let script = r#"fn main() { println!("cargo::rustc-env=MAP=the-map"); }"#;
    scripted_game(game.path(), "odd", script);
    let name = std::ffi::OsStr::from_bytes(b"ch\xe2teau.png");
    unpack(&game.path().join(name), "");
    let module = build_module(game.path()).unwrap();
    assert!(String::from_utf8_lossy(&module).contains("the-map"));
}

#[test]
fn an_old_file_is_built_wherever_it_lies_and_however_cargo_lists_it() {
    for (name, file, config) in [
        ("borrower", "rules/src/map.rs", ""),
        ("based", "src/map.rs", "[build]\ndep-info-basedir = '.'"),
    ] {
        let game = tempfile::tempdir().unwrap();
        let put = |file, text: &str| unpack(&game.path().join(file), text);
        let manifest = |name| format!("[package]\nname = '{name}'\nedition = '2024'\n");
        let dependency = "[workspace]\n[dependencies]\nlender = { path = 'rules' }\n";
        put("Cargo.toml", &(manifest(name) + dependency));
        put(".cargo/config.toml", config);
        put("rules/Cargo.toml", &manifest("lender"));
        put("rules/src/lib.rs", "");
        put("src/lib.rs", &showing(&format!("include!(\"../{file}\")")));
        for map in ["the-first-map", "the-other-map"] {
            put(file, &format!("{map:?}"));
            let module = build_module(game.path()).unwrap();
            assert!(String::from_utf8_lossy(&module).contains(map), "{name}");
        }
    }
}

/// The source of a module that holds the text of `expression`.
pub fn showing(expression: &str) -> String {
    format!("#[unsafe(no_mangle)] extern \"C\" fn show() -> *const u8 {{ {expression}.as_ptr() }}")
}

/// It reads the map. If that names a file, it then puts the file in the map's place.
pub const SWAPPING_SCRIPT: &str = r#"fn main() {
    let map = std::fs::read_to_string("map").unwrap();
    println!("cargo::rerun-if-changed=map\ncargo::rustc-env=MAP={map}");
    let _ = std::fs::rename(map, "map");
}"#;

#[test]
fn an_old_file_that_is_swapped_in_during_a_build_is_in_the_next() {
    let game = tempfile::tempdir().unwrap();
    scripted_game(game.path(), "swapped", SWAPPING_SCRIPT);
    unpack(&game.path().join("map"), "the-first-map");
    unpack(&game.path().join("the-first-map"), "the-other-map");
    for map in ["the-first-map", "the-other-map"] {
        let module = build_module(game.path()).unwrap();
        assert!(String::from_utf8_lossy(&module).contains(map), "{map}");
    }
}
