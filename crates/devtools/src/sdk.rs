//! Where a new game gets the SDK from: the place that this program was built from, so that the two
//! are the same version.

use std::fs;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Sdk {
    /// The registry, at this program's version.
    Registry,
    Git {
        url: String,
        revision: String,
    },
    /// A checkout of Worldkeep.
    Path(PathBuf),
}

const VERSION: &str = env!("CARGO_PKG_VERSION");

impl Sdk {
    pub fn locate() -> Sdk {
        Sdk::beside(Path::new(env!("CARGO_MANIFEST_DIR")))
    }

    /// `source` is where this crate's source was when it was compiled.
    fn beside(source: &Path) -> Sdk {
        // Packaging renames the manifest. A package's siblings come from wherever it came from.
        let is_packaged = source.join("Cargo.toml.orig").exists();
        match source
            .ancestors()
            .nth(2)
            .filter(|_| source.exists() && !is_packaged)
        {
            Some(root) => cargo_checkout(root).unwrap_or_else(|| Sdk::Path(root.into())),
            None => Sdk::Registry,
        }
    }

    /// The value to write in a manifest for the crate `worldkeep-{name}`.
    pub(crate) fn dependency(&self, name: &str) -> Result<String, PathBuf> {
        Ok(match self {
            Sdk::Registry => quoted(VERSION),
            Sdk::Git { url, revision } => {
                format!("{{ git = {}, rev = {} }}", quoted(url), quoted(revision))
            }
            Sdk::Path(root) => {
                // The standard library's way gives a form that Cargo cannot use on Windows.
                let path = dunce::canonicalize(root.join("crates").join(name))
                    .map_err(|_| root.clone())?;
                format!("{{ path = {} }}", quoted(&path.to_string_lossy()))
            }
        })
    }
}

/// `cargo install --git` builds in `git/checkouts/NAME/REVISION`, which Cargo may clean up later.
/// The repository's address is in what it last fetched into `git/db/NAME`.
fn cargo_checkout(root: &Path) -> Option<Sdk> {
    let repository = root.parent()?;
    let checkouts = repository
        .parent()
        .filter(|path| path.ends_with("git/checkouts"))?;
    let database = checkouts.with_file_name("db").join(repository.file_name()?);
    let fetched = fs::read_to_string(database.join("FETCH_HEAD")).ok()?;
    // Either `URL` or `branch 'main' of URL`.
    let origin = fetched.lines().next()?.rsplit('\t').next()?;
    let url = origin.split_once("' of ").map_or(origin, |(_, url)| url);
    Some(Sdk::Git {
        url: if url.starts_with('/') {
            format!("file://{url}")
        } else {
            url.into()
        },
        revision: root.file_name()?.to_str()?.into(),
    })
}

/// A JSON string is also a TOML one.
fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(path: PathBuf, text: &str) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }

    #[test]
    fn the_sdk_comes_from_where_the_program_did() {
        let home = tempfile::tempdir().unwrap();
        let root = home.path().join("git/checkouts/keep-0123/abc1234");
        let source = root.join("crates/devtools");
        assert_eq!(Sdk::beside(&source), Sdk::Registry);

        write(source.join("Cargo.toml"), "");
        assert_eq!(Sdk::beside(&source), Sdk::Path(root));

        for origin in [
            "https://example.com/keep",
            "branch 'main' of https://example.com/keep",
        ] {
            write(
                home.path().join("git/db/keep-0123/FETCH_HEAD"),
                &format!("abc1234\t\t{origin}\n"),
            );
            let expected = r#"{ git = "https://example.com/keep", rev = "abc1234" }"#;
            assert_eq!(Sdk::beside(&source).dependency("module").unwrap(), expected);
        }

        write(source.join("Cargo.toml.orig"), "");
        assert_eq!(Sdk::beside(&source), Sdk::Registry);
    }
}
