use crate::build::{MAP_SCRIPT, unpack};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, vec};
use worldkeep_devtools::{DevWorld, dev};

/// Takes any module but one that says it is destructive.
#[derive(Default)]
struct World {
    log: Vec<String>,
    polls: u32,
}

impl DevWorld for World {
    fn publish(&mut self, module: &[u8]) -> Result<String, String> {
        if String::from_utf8_lossy(module).contains("destructive") {
            return Err("it destroys data".into());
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
