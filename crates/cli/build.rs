//! Finds the commit that the program is built from, and sizes its stack.

use std::path::Path;
use std::process::Command;

/// `git archive` fills this in.
const ARCHIVED: &str = "$Format:%H$";
const DIGITS: usize = 8;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let commit = of_archive().or_else(of_package).or_else(of_checkout);
    let commit = commit.as_deref().unwrap_or("unknown");
    println!("cargo::rustc-env=WORLDKEEP_COMMIT={commit:.DIGITS$}");
    // Modules and queries run on the main thread too, to which Windows would give only 1 MiB.
    let target = std::env::var("TARGET").expect("Cargo sets it");
    if target.contains("windows") {
        let option = if target.ends_with("msvc") {
            "/STACK:"
        } else {
            "-Wl,--stack,"
        };
        println!("cargo::rustc-link-arg-bins={option}{}", 8 << 20);
    }
}

fn of_archive() -> Option<String> {
    (!ARCHIVED.starts_with('$')).then(|| ARCHIVED.to_owned())
}

fn of_package() -> Option<String> {
    let text = std::fs::read_to_string(".cargo_vcs_info.json").ok()?;
    let value = text.split('"').skip_while(|word| *word != "sha1").nth(2);
    value.map(str::to_owned)
}

fn of_checkout() -> Option<String> {
    // The sources may only have been unpacked inside some other repository.
    git(&["ls-files", "--error-unmatch", "Cargo.toml"])?;
    let branch = git(&["rev-parse", "--symbolic-full-name", "HEAD"])?;
    // A packed branch has no file, but its next commit shows in the log.
    for name in ["HEAD", &branch, "logs/HEAD", "reftable"] {
        let path = git(&["rev-parse", "--git-path", name])?;
        // Cargo takes a missing file to have changed, at every run.
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["rev-parse", "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    let text = String::from_utf8(output.stdout).ok()?;
    output.status.success().then(|| text.trim().to_owned())
}
