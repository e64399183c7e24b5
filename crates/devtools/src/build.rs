//! Builds a module crate to WebAssembly.
//!
//! The build has a Cargo profile of its own, so it neither disturbs nor waits for the crate's
//! native builds, and it gives the same code whatever the crate's release profile says.
//!
//! Cargo goes by file times, and by a crate's name where two share a target directory. So source
//! that was unpacked from an archive, or copied with its times, counts as built already. That is
//! why every local package is compiled from nothing. What comes from a registry or git is kept.

use crate::lines::{Sources, with_line_map};
use crate::typescript;
use serde::Deserialize;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::env;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::SystemTime;
use xxhash_rust::xxh3::xxh3_64;

const TARGET: &str = "wasm32-unknown-unknown";
const PROFILE: &str = "worldkeep";
/// It lies in the target directory.
pub(crate) const LOCK_FILE: &str = ".worldkeep-lock";
const PROFILE_SETTINGS: [&str; 6] = [
    "inherits='release'",
    "lto='fat'",
    // A small map of the game's own lines then takes their place.
    "debug='line-tables-only'",
    "strip='none'",
    "panic='abort'",
    // Gold that wraps around is worse than a failed call, and tests already run with checks.
    "overflow-checks=true",
];
/// As much as a Rust test has, where the linker would give half.
const LOCALS_STACK_BYTES: usize = 2 << 20;

/// Why there is no module.
#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    #[error("{} holds no game: it has no Cargo.toml or package.json; start one with `worldkeep new`", .0.display())]
    NotACrate(PathBuf),
    #[error("cannot run node, of which logic in TypeScript needs version 20 or later: {0}")]
    Node(io::Error),
    #[error("the npm package worldkeep-logic is not installed in {}; run `npm install` there", .0.display())]
    NotInstalled(PathBuf),
    #[error(
        "no Rust compiler here builds for {TARGET}: run `rustup target add {TARGET}`, \
         or set WORLDKEEP_WASM_RUSTC to one that does"
    )]
    NoWasmCompiler,
    #[error("cannot run cargo: {0}")]
    Cargo(io::Error),
    #[error("the module in {} did not compile; see the messages above", .0.display())]
    Compilation(PathBuf),
    #[error("cargo built no .wasm file for {}", .0.display())]
    NoArtifact(PathBuf),
    #[error("cannot read the lines of the module that cargo built: {0}")]
    Lines(String),
    #[error("cannot use {}: {source}", path.display())]
    File { path: PathBuf, source: io::Error },
}

/// Fails unless `directory` holds a crate, or a game in TypeScript.
pub fn check_is_game(directory: &Path) -> Result<(), BuildError> {
    match directory.join("Cargo.toml").is_file() || typescript::is_game(directory) {
        true => Ok(()),
        false => Err(BuildError::NotACrate(directory.into())),
    }
}

/// Builds the game in `directory`, in either language, and returns the module, ready to publish.
///
/// Cargo's progress and the compiler's messages go to this process's standard error.
pub fn build_module(directory: impl AsRef<Path>) -> Result<Vec<u8>, BuildError> {
    build_crate(directory.as_ref(), Reuse::NoLocalPackage)
}

/// What a build keeps of earlier ones.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reuse {
    NoLocalPackage,
    /// Right only if each file that has changed since the last build began has a later time.
    ByFileTimes,
}

/// What a build shows besides its module, even if it fails.
#[derive(Default)]
pub(crate) struct Findings {
    /// The local files that went into it or, if it failed, those that its errors name. Any may be a
    /// directory, or nothing that exists.
    pub inputs: Vec<PathBuf>,
    /// The local packages that have build scripts, and the inputs that those name.
    pub script_inputs: BTreeSet<PathBuf>,
    /// When the last build script of a local package had ended, if there was one.
    pub scripts_ended: Option<SystemTime>,
    /// A hash of those scripts' code.
    pub scripts: u64,
}

pub(crate) fn build_crate(directory: &Path, reuse: Reuse) -> Result<Vec<u8>, BuildError> {
    if typescript::is_game(directory) {
        return typescript::build(directory, &mut Findings::default());
    }
    let cargo = Cargo::new(directory)?;
    let _lock = cargo.prepare(reuse)?;
    cargo.build(&mut Findings::default())
}

pub(crate) fn hash_of(file: &Path) -> Option<u64> {
    fs::read(file).ok().map(|content| xxh3_64(&content))
}

pub(crate) fn file_error(path: &Path) -> impl Fn(io::Error) -> BuildError {
    move |source| BuildError::File {
        path: path.into(),
        source,
    }
}

/// A line of Cargo's, about something that it has built or a script that it has run.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Message {
    package_id: String,
    manifest_path: PathBuf,
    target: serde_json::Value,
    filenames: Vec<PathBuf>,
    out_dir: Option<PathBuf>,
    message: Diagnostic,
}

/// A message of the compiler's.
#[derive(Default, Deserialize)]
struct Diagnostic {
    message: String,
    spans: Vec<Span>,
    rendered: Option<String>,
}

#[derive(Deserialize)]
struct Span {
    file_name: String,
}

impl Diagnostic {
    /// They may be relative to the workspace's root. A file that is missing has no span.
    fn files(&self) -> impl Iterator<Item = &str> {
        let unread = self.message.strip_prefix("couldn't read `");
        let unread = unread.and_then(|rest| Some(rest.rsplit_once("`: ")?.0));
        self.spans.iter().map(|span| &*span.file_name).chain(unread)
    }
}

fn without_outputs(files: impl Iterator<Item = PathBuf>, messages: &[Message]) -> Vec<PathBuf> {
    let made = Vec::from_iter(messages.iter().flat_map(|message| &message.out_dir));
    (files.filter(|path| !made.iter().any(|it| path.starts_with(it)))).collect()
}

/// `complaints` has what the scripts that failed have printed. Cargo keeps that of the others in a file.
fn script_inputs(messages: &[Message], complaints: &str) -> BTreeSet<PathBuf> {
    let mut inputs = BTreeSet::new();
    let is_local_script = |it: &&Message| {
        it.package_id.starts_with("path+") && it.target["kind"][0] == "custom-build"
    };
    for script in messages.iter().filter(is_local_script) {
        let package = script.manifest_path.with_file_name("");
        let mut own = messages
            .iter()
            .filter(|it| it.package_id == script.package_id);
        let kept = own
            .find_map(|it| fs::read_to_string(it.out_dir.as_ref()?.with_file_name("output")).ok());
        let lines = kept.as_deref().unwrap_or(complaints).lines();
        let named = lines.filter_map(|line| Some(line.split_once(":rerun-if-changed=")?.1));
        inputs.extend(named.chain([""]).map(|name| package.join(name)));
    }
    inputs
}

/// The game's own packages are the local ones, but for the SDK.
fn sources_of(module: &PathBuf, messages: &[Message]) -> Sources {
    let directory = |message: &Message| Some(message.manifest_path.parent()?.to_owned());
    let is_own = |message: &Message| {
        let is_sdk =
            ["worldkeep_module", "worldkeep_schema"].map(|it| message.target["name"] == it);
        message.package_id.starts_with("path+") && !is_sdk.contains(&true)
    };
    let game = messages.iter().find(|it| it.filenames.contains(module));
    Sources {
        root: game.and_then(directory).unwrap_or_default(),
        packages: (messages
            .iter()
            .filter_map(|it| Some((directory(it)?, is_own(it)))))
        .collect(),
    }
}

pub(crate) struct Cargo<'a> {
    directory: &'a Path,
    rustc: OsString,
    /// Known once it has been locked.
    target_directory: RefCell<PathBuf>,
}

impl<'a> Cargo<'a> {
    pub fn new(directory: &'a Path) -> Result<Self, BuildError> {
        if !directory.join("Cargo.toml").is_file() {
            return Err(BuildError::NotACrate(directory.into()));
        }
        let rustc = wasm_compiler(directory)?;
        Ok(Cargo {
            directory,
            rustc,
            target_directory: RefCell::default(),
        })
    }

    /// Returns a lock to hold during the build. Cleaning also brings `Cargo.lock` up to date.
    pub fn prepare(&self, reuse: Reuse) -> Result<File, BuildError> {
        let lock = self.lock_target_directory()?;
        if reuse == Reuse::NoLocalPackage {
            self.clean_local_packages()?;
        }
        Ok(lock)
    }

    fn clean_local_packages(&self) -> Result<(), BuildError> {
        let mut tree = self.command("tree");
        tree.args(["--target", TARGET, "--edges=normal,build"]);
        let tree = self.run(tree.args(["--prefix=none", "--color=never"]))?;
        // A line is `name v1.0.0 (proc-macro) (source) (*)`, and any of the brackets may be absent.
        let is_local = |line: &&str| line.split(" (").any(|part| Path::new(part).is_absolute());
        let local = tree.lines().filter(is_local);
        let names = BTreeSet::from_iter(local.filter_map(|line| line.split(' ').next()));
        let packages = names.into_iter().flat_map(|name| ["--package", name]);
        self.run(self.for_module("clean").arg("--quiet").args(packages))?;
        Ok(())
    }

    pub fn build(&self, findings: &mut Findings) -> Result<Vec<u8>, BuildError> {
        let format = match io::stderr().is_terminal() && env::var_os("NO_COLOR").is_none() {
            true => "--message-format=json-diagnostic-rendered-ansi",
            false => "--message-format=json",
        };
        let link_map = self.link_map()?;
        let mut build = self.for_module("rustc");
        build
            .args(["--lib", "--crate-type", "cdylib"])
            .arg(format)
            // No file lies below this, so all paths in the list of inputs are absolute.
            .args(["--config", "build.dep-info-basedir='Cargo.toml/none'"])
            .args([
                "--",
                &format!("-Clink-arg=-zstack-size={LOCALS_STACK_BYTES}"),
                &format!("-Clink-arg=--Map={}", link_map.display()),
            ]);
        let messages = self.follow(&mut build, findings)?;
        // Cargo reports a crate after its dependencies, so the last WebAssembly file is the module.
        let mut files = messages.iter().flat_map(|message| &message.filenames);
        let module = (files.rfind(|file| file.extension().is_some_and(|it| it == "wasm")))
            .ok_or_else(|| BuildError::NoArtifact(self.directory.into()))?;
        // Cargo lists the inputs as a rule for `make`, and with them what build scripts have made.
        let list = module.with_extension("d");
        let rule = fs::read_to_string(&list).map_err(file_error(&list))?;
        let rule = rule.trim_end().replace("\\ ", "\0");
        let listed = (rule.split(' ').skip(1)).map(|path| PathBuf::from(path.replace('\0', " ")));
        findings.inputs = without_outputs(listed, &messages);
        let bytes = fs::read(module).map_err(file_error(module))?;
        let mut bytes = with_line_map(&bytes, &sources_of(module, &messages))
            .map_err(|error| BuildError::Lines(error.to_string()))?;
        let link_map = fs::read_to_string(link_map).unwrap_or_default();
        crate::statics::mark_if_none(&mut bytes, &link_map);
        // So the file can be published as it is. It is a link to Cargo's own copy, which each build renews.
        (fs::remove_file(module).and_then(|()| fs::write(module, &bytes)))
            .map_err(file_error(module))?;
        Ok(bytes)
    }

    /// Each crate has its own, which lasts through builds that have nothing to link.
    fn link_map(&self) -> Result<PathBuf, BuildError> {
        let own = dunce::canonicalize(self.directory).map_err(file_error(self.directory))?;
        let name = format!(
            ".worldkeep-{:016x}.map",
            xxh3_64(own.as_os_str().as_encoded_bytes())
        );
        Ok(self.target_directory.borrow().join(name))
    }

    /// Reads the messages as they come, to see when scripts end.
    fn follow(
        &self,
        build: &mut Command,
        findings: &mut Findings,
    ) -> Result<Vec<Message>, BuildError> {
        let mut cargo = build
            .stdout(Stdio::piped())
            .spawn()
            .map_err(BuildError::Cargo)?;
        let lines = BufReader::new(cargo.stdout.take().expect("it is piped")).split(b'\n');
        let (mut messages, mut unfinished) = (Vec::new(), BTreeSet::new());
        for message in
            (lines.map_while(Result::ok)).flat_map(|line| serde_json::from_slice::<Message>(&line))
        {
            if let Some(text) = &message.message.rendered {
                _ = io::stderr().write_all(text.as_bytes());
            }
            if message.package_id.starts_with("path+") {
                if message.target["kind"][0] == "custom-build" {
                    unfinished.insert(message.package_id.clone());
                    let program = message.filenames.first().and_then(|it| hash_of(it));
                    findings.scripts ^= program.unwrap_or_default();
                } else if message.out_dir.is_some() {
                    unfinished.remove(&message.package_id);
                    findings.scripts_ended = Some(SystemTime::now());
                }
            }
            messages.push(message);
        }
        let status = cargo.wait().map_err(BuildError::Cargo)?;
        // Cargo does not report a script that failed.
        if !unfinished.is_empty() {
            findings.scripts_ended = Some(SystemTime::now());
        }
        // Cargo shows what a failed script printed only on standard error, which went to the user.
        let again = (!unfinished.is_empty()).then(|| build.stderr(Stdio::piped()).output().ok());
        let complaints = again.flatten().map(|it| it.stderr).unwrap_or_default();
        findings.script_inputs = script_inputs(&messages, &String::from_utf8_lossy(&complaints));
        if status.success() {
            return Ok(messages);
        }
        let directory = dunce::canonicalize(self.directory).map_err(file_error(self.directory))?;
        let named = messages.iter().flat_map(|it| it.message.files());
        let files = named.flat_map(|file| directory.ancestors().map(move |root| root.join(file)));
        // A directory that is included by mistake may hold anything, even the world's own files.
        findings.inputs = without_outputs(files.filter(|it| !it.is_dir()), &messages);
        Err(BuildError::Compilation(self.directory.into()))
    }

    /// Crates of one name share a file there, so no other build may come between this one and
    /// the reading of its result.
    fn lock_target_directory(&self) -> Result<File, BuildError> {
        #[derive(Deserialize)]
        struct Metadata {
            target_directory: PathBuf,
        }
        let mut ask = self.command("metadata");
        let metadata = self.run(ask.args(["--no-deps", "--format-version=1"]))?;
        let Metadata { target_directory } =
            serde_json::from_str(&metadata).map_err(|error| BuildError::Cargo(error.into()))?;
        let path = target_directory.join(LOCK_FILE);
        self.target_directory.replace(target_directory.clone());
        let lock = || {
            fs::create_dir_all(&target_directory)?;
            let file = File::create(&path)?;
            file.lock().map(|()| file)
        };
        lock().map_err(file_error(&path))
    }

    fn command(&self, subcommand: &str) -> Command {
        let mut cargo = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
        cargo
            .arg(subcommand)
            .current_dir(self.directory)
            .env("RUSTC", &self.rustc)
            .stdin(Stdio::null())
            .stderr(Stdio::inherit());
        cargo
    }

    fn for_module(&self, subcommand: &str) -> Command {
        let mut cargo = self.command(subcommand);
        cargo.args(["--target", TARGET, "--profile", PROFILE]);
        for setting in PROFILE_SETTINGS {
            cargo.args(["--config", &format!("profile.{PROFILE}.{setting}")]);
        }
        cargo
    }

    /// Returns what it printed.
    fn run(&self, command: &mut Command) -> Result<String, BuildError> {
        let output = command.output().map_err(BuildError::Cargo)?;
        match output.status.success() {
            true => Ok(String::from_utf8_lossy(&output.stdout).into()),
            false => Err(BuildError::Compilation(self.directory.into())),
        }
    }
}

/// The first compiler that has the target's standard library. The last candidate is where
/// `scripts/wasm-env.sh` installs one if rustup cannot.
fn wasm_compiler(directory: &Path) -> Result<OsString, BuildError> {
    let cache = env::var_os("XDG_CACHE_HOME")
        .map(PathBuf::from)
        .or_else(|| Some(env::home_dir()?.join(".cache")));
    let candidates = [
        env::var_os("WORLDKEEP_WASM_RUSTC"),
        Some("rustc".into()),
        cache.map(|cache| cache.join("worldkeep/wasm-toolchain/bin/rustc").into()),
    ];
    let builds_wasm = |rustc: &OsString| {
        Command::new(rustc)
            .current_dir(directory)
            .args(["--print", "target-libdir", "--target", TARGET])
            .output()
            .is_ok_and(|found| Path::new(String::from_utf8_lossy(&found.stdout).trim()).is_dir())
    };
    let mut candidates = candidates.into_iter().flatten();
    candidates
        .find(builds_wasm)
        .ok_or(BuildError::NoWasmCompiler)
}
