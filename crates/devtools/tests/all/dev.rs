use crate::build::{MAP_SCRIPT, SWAPPING_SCRIPT, showing, unpack};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, vec};
use worldkeep_devtools::{DevWorld, PublishFailure, dev};

/// Takes any module but one that says it is destructive.
#[derive(Default)]
struct World {
    log: Vec<String>,
    polls: u32,
}

impl DevWorld for World {
    fn publish(&mut self, module: &[u8]) -> Result<String, PublishFailure> {
        if String::from_utf8_lossy(module).contains("destructive") {
            return Err(PublishFailure {
                reason: "it destroys data".into(),
                may_have_run: false,
            });
        }
        self.log.push("hello from the module".into());
        Ok("the report".into())
    }

    fn new_log_lines(&mut self) -> Result<Vec<String>, String> {
        self.polls += 1;
        assert!(self.polls < 100, "a save was not noticed");
        Ok(std::mem::take(&mut self.log))
    }
}

/// Saves the next version each time that `dev` says it is watching.
struct Programmer<'a> {
    source: PathBuf,
    versions: vec::IntoIter<String>,
    screen: String,
    stop: &'a AtomicBool,
}

impl Write for Programmer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.screen += &String::from_utf8_lossy(bytes);
        if self.screen.ends_with("for changes.\n") {
            match self.versions.next() {
                Some(version) => fs::write(&self.source, version)?,
                None => self.stop.store(true, Ordering::Relaxed),
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn each_save_is_published_and_a_bad_one_is_survived() {
    let game = tempfile::tempdir().unwrap();
    let exporting = |name: &str| format!("#[unsafe(no_mangle)] extern \"C\" fn {name}() {{}}");
    let manifest = "[package]\nname = \"game\"\nedition = \"2024\"\n[workspace]\n";
    fs::write(game.path().join("Cargo.toml"), manifest).unwrap();
    fs::create_dir(game.path().join("src")).unwrap();
    let source = game.path().join("src/lib.rs");
    fs::write(&source, exporting("first")).unwrap();

    let versions = vec![
        "not Rust".into(),
        exporting("destructive"),
        exporting("first"),
        exporting("second"),
    ];
    let stop = AtomicBool::new(false);
    let mut programmer = Programmer {
        source,
        versions: versions.into_iter(),
        screen: String::new(),
        stop: &stop,
    };
    dev(game.path(), &mut World::default(), &mut programmer, &stop).unwrap();

    let expected = [
        "Built and published",
        "the report",
        "hello from the module",
        "Not published: the module in",
        "Not published: it destroys data",
        "The module has not changed.",
        "Built and published",
        "the report",
        "hello from the module",
    ];
    let lines = Vec::from_iter(
        programmer
            .screen
            .lines()
            .filter(|line| !line.starts_with("Watching")),
    );
    assert_eq!(lines.len(), expected.len(), "{lines:#?}");
    assert!(
        lines
            .iter()
            .zip(expected)
            .all(|(line, start)| line.starts_with(start)),
        "{lines:#?}"
    );
}

#[test]
fn a_directory_that_is_no_crate_is_an_error() {
    let empty = tempfile::tempdir().unwrap();
    let stop = AtomicBool::new(false);
    let error = dev(empty.path(), &mut World::default(), &mut io::sink(), &stop).unwrap_err();
    assert!(error.to_string().contains("no Cargo.toml"), "{error}");
}

#[test]
fn a_save_in_a_path_dependency_or_in_a_build_scripts_input_is_published() {
    for (saved, version) in [
        ("rules/src/lib.rs", "pub const MAP: &str = \"other\";"),
        ("rules/map", "other"),
    ] {
        let game = tempfile::tempdir().unwrap();
        let manifest = |name| format!("[package]\nname = \"{name}\"\nedition = \"2024\"\n");
        let dependency = "[workspace]\n[dependencies]\nlaws = { path = \"rules\" }\n";
        let source =
            "#[unsafe(no_mangle)] extern \"C\" fn map() -> *const u8 { laws::MAP.as_ptr() }";
        for (file, text) in [
            ("Cargo.toml", &*(manifest("watched") + dependency)),
            ("src/lib.rs", source),
            ("rules/Cargo.toml", &manifest("laws")),
            ("rules/build.rs", MAP_SCRIPT),
            ("rules/map", "the first"),
            ("rules/src/lib.rs", "pub const MAP: &str = env!(\"MAP\");"),
        ] {
            unpack(&game.path().join(file), text);
        }
        let stop = AtomicBool::new(false);
        let mut programmer = Programmer {
            source: game.path().join(saved),
            versions: vec![version.into()].into_iter(),
            screen: String::new(),
            stop: &stop,
        };
        dev(game.path(), &mut World::default(), &mut programmer, &stop).unwrap();
        let screen = programmer.screen;
        assert_eq!(screen.matches("Built and").count(), 2, "{screen}");
    }
}

/// Makes the next save each time that `dev` has had enough polls to settle, and stops after the last.
struct Session<'a> {
    root: &'a Path,
    saves: std::slice::Iter<'a, (&'a str, &'a str)>,
    polls: u32,
    running: String,
    /// The module that ran before each save, and at the end.
    ran: Vec<String>,
    stop: &'a AtomicBool,
}

impl DevWorld for Session<'_> {
    fn publish(&mut self, module: &[u8]) -> Result<String, PublishFailure> {
        self.running = String::from_utf8_lossy(module).into();
        match self.running.contains("unanswered") {
            true => Err(PublishFailure {
                reason: "no answer".into(),
                may_have_run: true,
            }),
            false => Ok(String::new()),
        }
    }

    fn new_log_lines(&mut self) -> Result<Vec<String>, String> {
        self.polls += 1;
        if self.polls.is_multiple_of(12) {
            self.ran.push(self.running.clone());
            match self.saves.next() {
                Some((file, text)) => fs::write(self.root.join(file), text).unwrap(),
                None => self.stop.store(true, Ordering::Relaxed),
            }
        }
        Ok(Vec::new())
    }
}

/// Runs `dev` in `game`. Each module must hold its `expected` text. Returns the number of builds.
fn develop(files: &[(&str, &str)], saves: &[(&str, &str)], expected: &[&str]) -> usize {
    let (root, stop) = (tempfile::tempdir().unwrap(), AtomicBool::new(false));
    (files.iter()).for_each(|(file, text)| unpack(&root.path().join(file), text));
    let mut session = Session {
        root: root.path(),
        saves: saves.iter(),
        polls: 0,
        running: String::new(),
        ran: Vec::new(),
        stop: &stop,
    };
    let mut screen = Vec::new();
    dev(&root.path().join("game"), &mut session, &mut screen, &stop).unwrap();
    let screen = String::from_utf8_lossy(&screen);
    assert_eq!(session.ran.len(), expected.len());
    for (module, text) in session.ran.iter().zip(expected) {
        assert!(module.contains(text), "no {text}:\n{screen}");
    }
    screen.matches("Watching").count()
}

const ALONE: &str = "[package]\nname = 'developed'\nedition = '2024'\n[workspace]\n";

#[test]
fn a_build_script_that_writes_source_does_not_cause_builds_without_end() {
    let steady = r#"fn main() { std::fs::write("made.rs", "\"the-map\"").unwrap(); }"#;
    let changing = r#"fn main() {
        println!("cargo::rerun-if-changed=build.rs");
        let now = std::time::SystemTime::now();
        std::fs::write("made.rs", format!("\"the-map {now:?}\"")).unwrap();
    }"#;
    for script in [steady, changing] {
        let files = [
            ("game/Cargo.toml", ALONE),
            ("game/build.rs", script),
            ("game/src/lib.rs", &showing("include!(\"../made.rs\")")),
        ];
        // Three builds show whose the file is, and a save then takes one.
        let saved = showing("concat!(\"saved-\", include!(\"../made.rs\"))");
        let saves = [("game/src/lib.rs", &*saved)];
        assert_eq!(develop(&files, &saves, &["the-map", "saved-the-map"]), 4);
    }
}

#[test]
fn an_old_file_that_is_swapped_in_during_a_build_is_published() {
    let files = [
        ("game/Cargo.toml", ALONE),
        ("game/.cargo/config.toml", "[build]\ndep-info-basedir = '.'"),
        ("game/build.rs", SWAPPING_SCRIPT),
        ("game/map", "the-first-map"),
        ("game/spare", "the-last-map"),
        ("game/src/lib.rs", &showing("env!(\"MAP\")")),
    ];
    let expected = ["the-first-map", "the-last-map"];
    develop(&files, &[("game/map", "spare")], &expected);
}

#[test]
fn the_mend_of_a_dependency_that_never_built_and_a_save_of_the_workspace_are_published() {
    let workspace = |word| {
        format!(
            "[workspace]\nresolver = '3'\nmembers = ['game']\npackage.description = '{word}'\n\
             dependencies.newcomer.path = 'rules'\n"
        )
    };
    let game =
        "[package]\nname = 'member'\nedition = '2024'\n[dependencies]\nnewcomer.workspace = true";
    let rules = "[package]\nname = 'newcomer'\nedition = '2024'\ndescription.workspace = true";
    let source = "pub const WORD: &str = env!(\"CARGO_PKG_DESCRIPTION\");";
    let files = [
        ("Cargo.toml", &*workspace("the-first")),
        ("game/Cargo.toml", game),
        ("game/src/lib.rs", &showing("newcomer::WORD")),
        ("rules/Cargo.toml", "typo"),
        ("rules/src/lib.rs", "typo"),
    ];
    let saves = [
        ("rules/Cargo.toml", rules),
        ("rules/src/lib.rs", source),
        ("Cargo.toml", &workspace("the-next")),
    ];
    assert_eq!(
        develop(&files, &saves, &["", "", "the-first", "the-next"]),
        4
    );
}

#[test]
fn a_save_that_undoes_a_publish_of_unknown_outcome_is_published() {
    let [first, lost] = ["\"the-first\"", "\"unanswered\""].map(showing);
    let files = [("game/Cargo.toml", ALONE), ("game/src/lib.rs", &first)];
    let saves = [("game/src/lib.rs", &*lost), ("game/src/lib.rs", &first)];
    develop(&files, &saves, &["the-first", "unanswered", "the-first"]);
}

#[test]
fn a_save_that_is_undone_and_made_again_during_its_build_is_published() {
    undo_and_save_again("game/unused");
}

#[test]
fn a_save_that_is_undone_and_made_again_during_two_builds_in_a_row_is_published() {
    undo_and_save_again("game/twice");
}

#[test]
fn a_save_during_the_build_script_is_published_though_four_builds_in_a_row_have_one() {
    // It stands for a programmer who saves just after the script has read the file.
    let script = r#"fn main() {
        let map = std::fs::read_to_string("map").unwrap();
        println!("cargo::rerun-if-changed=map\ncargo::rustc-env=MAP={map}");
        if map.ends_with('+') && !map.ends_with("+++++") { std::fs::write("map", map + "+").unwrap(); }
    }"#;
    let files = [
        ("game/Cargo.toml", ALONE),
        ("game/build.rs", script),
        ("game/map", "the-map"),
        ("game/src/lib.rs", &showing("env!(\"MAP\")")),
    ];
    develop(
        &files,
        &[("game/map", "the-map+")],
        &["the-map", "the-map+++++"],
    );
}

fn undo_and_save_again(file: &str) {
    // It stands for a programmer who has the old text back while the compiler reads it.
    let script = r#"fn main() {
        let map = std::fs::read_to_string("map").unwrap();
        let take = |file| std::fs::remove_file(file).is_ok();
        let is_undone = map == "the-other-map" && (take("once") || take("twice"));
        let read = if is_undone { "the-first-map" } else { &map };
        println!("cargo::rerun-if-changed=map\ncargo::rustc-env=MAP={read}");
        if is_undone { std::fs::write("map", map).unwrap(); }
    }"#;
    let files = [
        ("game/Cargo.toml", ALONE),
        ("game/build.rs", script),
        ("game/map", "the-first-map"),
        ("game/once", ""),
        (file, ""),
        ("game/src/lib.rs", &showing("env!(\"MAP\")")),
    ];
    let expected = ["the-first-map", "the-other-map"];
    develop(&files, &[("game/map", "the-other-map")], &expected);
}

#[test]
fn a_file_that_an_earlier_build_included_stays_watched() {
    let [included, plain] = ["include!(\"../map\")", "\"the-plain\""].map(showing);
    let files = [
        ("game/Cargo.toml", ALONE),
        ("game/map", "\"the-first\""),
        ("game/src/lib.rs", &included),
    ];
    let saves = [
        ("game/src/lib.rs", &*plain),
        ("game/map", "typo"),
        ("game/src/lib.rs", &included),
        ("game/map", "\"the-mended\""),
    ];
    let expected = [
        "the-first",
        "the-plain",
        "the-plain",
        "the-plain",
        "the-mended",
    ];
    develop(&files, &saves, &expected);
}

#[test]
fn an_included_file_is_watched_though_no_build_has_succeeded_with_it() {
    let files = [
        ("game/Cargo.toml", ALONE),
        ("game/src/lib.rs", &showing("include!(\"../map\")")),
    ];
    let saves = [("game/map", "\"unclosed"), ("game/map", "\"the-mended\"")];
    assert_eq!(develop(&files, &saves, &["", "", "the-mended"]), 3);
    let files = [files[0], files[1], saves[0]];
    assert_eq!(develop(&files, &saves[1..], &["", "the-mended"]), 2);
}

#[test]
fn the_input_of_a_build_script_that_has_never_succeeded_is_watched() {
    let unnamed = MAP_SCRIPT.replace("cargo::rerun-if-changed=map", "");
    let outside = MAP_SCRIPT.replace("map\"", "../map\"");
    for (script, input) in [
        (MAP_SCRIPT, "game/map"),
        (&unnamed, "game/map"),
        (&outside, "map"),
    ] {
        let files = [
            ("game/Cargo.toml", ALONE),
            ("game/build.rs", script),
            ("game/src/lib.rs", &showing("env!(\"MAP\")")),
        ];
        let saves = [(input, "the-missing-map")];
        assert_eq!(develop(&files, &saves, &["", "the-missing-map"]), 2);
    }
}

#[test]
fn a_file_that_a_build_script_reads_is_published_whatever_else_the_script_names() {
    for named in ["cargo::rerun-if-changed=build.rs", ""] {
        let script = MAP_SCRIPT.replace("cargo::rerun-if-changed=map", named);
        let files = [
            ("game/Cargo.toml", ALONE),
            ("game/build.rs", &script),
            ("game/map", "the-first-map"),
            ("game/src/lib.rs", &showing("env!(\"MAP\")")),
        ];
        let saves = [("game/map", "the-second-map")];
        let builds = develop(&files, &saves, &["the-first-map", "the-second-map"]);
        assert_eq!(builds, 2);
    }
}

#[test]
fn the_input_of_a_build_script_whose_code_has_never_compiled_is_watched() {
    let script = r#"fn main() {
        println!("cargo::rerun-if-changed=../map");
        std::fs::copy("../map", std::env::var("OUT_DIR").unwrap() + "/map.rs").unwrap();
    }"#;
    let files = [
        ("game/Cargo.toml", ALONE),
        ("game/build.rs", script),
        ("map", "a typo"),
        (
            "game/src/lib.rs",
            &showing("include!(concat!(env!(\"OUT_DIR\"), \"/map.rs\"))"),
        ),
    ];
    develop(&files, &[("map", "\"the-mended\"")], &["", "the-mended"]);
}

#[test]
fn a_log_beside_a_build_script_that_fails_does_not_cause_builds_without_end() {
    let script = r#"fn main() { std::fs::write("log", "failed").unwrap(); panic!() }"#;
    let files = [
        ("game/Cargo.toml", ALONE),
        ("game/build.rs", script),
        ("game/src/lib.rs", ""),
    ];
    assert_eq!(develop(&files, &[], &[""]), 3);
}

#[test]
fn a_lock_file_that_is_saved_during_a_build_is_published() {
    // It stands for `cargo update`.
    let script = r#"fn main() {
        let lock = std::fs::read_to_string("Cargo.lock").unwrap();
        if lock.contains("1.0.0") {
            std::fs::write("Cargo.lock", lock.replace("1.0.0", "1.0.1")).unwrap();
        }
    }"#;
    let sources = "source.crates-io.replace-with = 'vendor'\nsource.vendor.directory = '../vendor'";
    let lock = "version = 4\n[[package]]\nname = 'rules'\nversion = '1.0.0'\n\
                source = 'registry+https://github.com/rust-lang/crates.io-index'";
    let rules = |version| format!("[package]\nname = 'rules'\nversion = '{version}'");
    let manifest = format!("{ALONE}[dependencies]\nrules = '1'");
    let files = [
        ("game/Cargo.toml", &*manifest),
        ("game/Cargo.lock", lock),
        ("game/.cargo/config.toml", sources),
        ("game/src/lib.rs", &showing("rules::WORD")),
        ("vendor/a/.cargo-checksum.json", "{\"files\": {}}"),
        ("vendor/a/Cargo.toml", &rules("1.0.0")),
        (
            "vendor/a/src/lib.rs",
            "pub const WORD: &str = \"the-first\";",
        ),
        ("vendor/b/.cargo-checksum.json", "{\"files\": {}}"),
        ("vendor/b/Cargo.toml", &rules("1.0.1")),
        (
            "vendor/b/src/lib.rs",
            "pub const WORD: &str = \"the-updated\";",
        ),
    ];
    let saves = [("game/build.rs", script)];
    develop(&files, &saves, &["the-first", "the-updated"]);
}

/// It names no input, so Cargo runs it again for the file that it wrote.
const STAMPING_SCRIPT: &str = r#"fn main() {
    let now = std::time::SystemTime::now();
    std::fs::write("stamp", format!("the-stamp {now:?}")).unwrap();
}"#;

#[test]
fn a_build_script_that_names_no_input_and_writes_the_time_has_a_last_build() {
    let files = [
        ("game/Cargo.toml", ALONE),
        ("game/build.rs", STAMPING_SCRIPT),
        ("game/src/lib.rs", &showing("include_str!(\"../stamp\")")),
    ];
    let builds = develop(&files, &[], &["the-stamp"]);
    assert!(builds <= 3, "builds do not end: {builds}");
}

#[test]
fn a_build_script_that_an_input_sets_writing_the_time_has_a_last_build() {
    let script = r#"fn main() {
        println!("cargo::rerun-if-changed=mode");
        if std::fs::read_to_string("mode").unwrap() == "stamped" {
            std::fs::write("stamp", format!("the-stamp {:?}", std::time::SystemTime::now())).unwrap();
        }
    }"#;
    let files = [
        ("game/Cargo.toml", ALONE),
        ("game/build.rs", script),
        ("game/mode", "plain"),
        ("game/stamp", "the-first"),
        ("game/src/lib.rs", &showing("include_str!(\"../stamp\")")),
    ];
    // The second save only lets time pass.
    let saves = [("game/mode", "stamped"), ("unwatched", "")];
    let builds = develop(&files, &saves, &["the-first", "the-stamp", "the-stamp"]);
    assert!(builds <= 11, "builds do not end: {builds}");
}

#[test]
fn a_build_script_may_write_a_file_that_is_no_longer_included() {
    let [included, plain] = ["include_str!(\"../stamp\")", "\"the-plain\""].map(showing);
    let files = [
        ("game/Cargo.toml", ALONE),
        ("game/stamp", "the-first"),
        ("game/src/lib.rs", &included),
    ];
    let saves = [
        ("game/src/lib.rs", &*plain),
        ("game/build.rs", STAMPING_SCRIPT),
    ];
    let builds = develop(&files, &saves, &["the-first", "the-plain", "the-plain"]);
    assert!(builds <= 5, "builds do not end: {builds}");
}
