//! Commands for writing a game: `new`, `dev` and `generate`.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use worldkeep_admin::{Fleet, LocalCluster, consent};
use worldkeep_devtools::{DevWorld, PublishFailure, Sdk};
use worldkeep_logic::{Compiler, WasmCompiler};
use worldkeep_schema::{Codec, Schema, statements};

use crate::consent::Consent;
use crate::local::{Layout, restart_ended_node};
use crate::requests::read_module;
use crate::status::ModuleLogTail;
use crate::target::{Target, ready_node};
use crate::terminal::{progress, stop_flag};

#[derive(Args)]
pub struct New {
    /// The directory to create, which names the game
    directory: PathBuf,
    /// Depend on the Worldkeep checkout at this path
    #[arg(long, value_name = "DIR")]
    sdk: Option<PathBuf>,
    /// Write its logic in TypeScript instead of Rust
    #[arg(long)]
    typescript: bool,
    /// Depend on this packed copy of the npm package worldkeep-logic
    #[arg(
        long,
        value_name = "FILE",
        requires = "typescript",
        conflicts_with = "sdk"
    )]
    package: Option<PathBuf>,
}

impl New {
    pub fn run(self) -> Result<()> {
        let sdk = self
            .sdk
            .map(std::path::absolute)
            .transpose()?
            .map_or_else(Sdk::locate, Sdk::Path);
        let install = if self.typescript {
            worldkeep_devtools::new_typescript_game(
                &self.directory,
                &sdk,
                self.package.as_deref(),
            )?;
            " && npm install"
        } else {
            worldkeep_devtools::new_game(&self.directory, &sdk)?;
            ""
        };
        show!(
            "Created {0}. Next: cd {0}{install} && worldkeep dev",
            self.directory.display()
        );
        Ok(())
    }
}

#[derive(Args)]
pub struct Dev {
    /// The game's directory; its world is kept in .worldkeep inside it
    #[arg(default_value = ".")]
    directory: PathBuf,
    /// Throw the kept world away first
    #[arg(long)]
    fresh: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    layout: Layout,
}

struct DevCluster {
    cluster: LocalCluster,
    consent: Consent,
    logs: ModuleLogTail,
}

impl Dev {
    pub fn run(mut self) -> Result<()> {
        self.consent.state(statements::DEVELOPMENT);
        worldkeep_devtools::check_is_game(&self.directory)?;
        let world = self.directory.join(".worldkeep");
        if self.fresh {
            LocalCluster::erase(&world)?;
        }
        let stop = stop_flag()?;
        let cluster = self.layout.start(&world, 1, true)?;
        let logs = ModuleLogTail::new(Fleet {
            nodes: voters(&cluster).map(|voter| cluster.admin(voter)).collect(),
        });
        let mut world = DevCluster {
            cluster,
            consent: self.consent,
            logs,
        };
        Ok(worldkeep_devtools::dev(
            &self.directory,
            &mut world,
            &mut std::io::stdout(),
            &stop,
        )?)
    }
}

fn voters(cluster: &LocalCluster) -> Range<usize> {
    0..cluster.config(0).peers.voters.len()
}

impl DevWorld for DevCluster {
    fn publish(&mut self, module: &[u8]) -> Result<String, PublishFailure> {
        // A node may have ended during the build, and another cluster's may have its port.
        let check = |voter| self.cluster.check_port(voter).map(|()| voter);
        let others = voters(&self.cluster).skip(1);
        let voter = others.fold(check(0), |found, next| found.or_else(|_| check(next)));
        let voter = voter.map_err(|error| PublishFailure {
            reason: error.to_string(),
            may_have_run: false,
        })?;
        // This world is the developer's own, with no shipped clients and nobody to hide a table from.
        let agree = |_: &str, names: &[String]| {
            self.consent.is_bare() || names.iter().all(|name| consent::destroys_nothing(name))
        };
        (self.consent)
            .publish(
                |options| self.cluster.admin(voter).publish(module, options),
                false,
                agree,
            )
            .map_err(|error| PublishFailure {
                reason: error.to_string(),
                may_have_run: error.may_have_run(),
            })
    }

    fn new_log_lines(&mut self) -> Result<Vec<String>, String> {
        restart_ended_node(&mut self.cluster).map_err(|error| error.to_string())?;
        Ok(self.logs.new_lines())
    }
}

pub fn test_worlds() -> Result<()> {
    let thread = std::thread::Builder::new().stack_size(WasmCompiler::THREAD_STACK_BYTES);
    let drive = || worldkeep_testkit::drive(std::io::stdin().lock(), std::io::stdout().lock());
    Ok(thread.spawn(drive)?.join().expect("it catches panics")?)
}

#[derive(Args)]
pub struct Generate {
    language: Language,
    /// A .wasm file, or a game's directory to build [default: ask the running world]
    module: Option<PathBuf>,
    /// The file to write [default: standard output]
    #[arg(short, long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Include private tables and administrators' calls
    #[arg(long)]
    admin: bool,
    /// Give each Rust enum a variant `Unknown`, which stands for those of later releases
    #[arg(long)]
    unknown_variants: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, ValueEnum)]
enum Language {
    Rust,
    #[value(alias = "ts")]
    Typescript,
    #[value(alias = "cs")]
    Csharp,
    #[value(alias = "c", alias = "c++")]
    Cpp,
}

impl Generate {
    pub fn run(self) -> Result<()> {
        let schema = self.schema()?;
        let mut schema = if self.admin {
            schema
        } else {
            schema.for_players()
        };
        // The other languages need none in the schema.
        if self.unknown_variants && matches!(self.language, Language::Rust) {
            worldkeep_codegen::add_unknown_variants(&mut schema);
        }
        let source = match self.language {
            Language::Rust => worldkeep_codegen::rust(&schema),
            Language::Typescript => worldkeep_codegen::typescript(&schema),
            Language::Csharp => worldkeep_codegen::csharp(&schema),
            Language::Cpp => worldkeep_codegen::cpp(&schema),
        }?;
        let out = self.out.as_ref();
        let Some(out) = out.filter(|out| !crate::files::is_standard_output(out)) else {
            show!("{}", source.trim_end());
            return Ok(());
        };
        let write = || {
            std::fs::create_dir_all(out.parent().unwrap_or(out))
                .and_then(|()| std::fs::write(out, source))
        };
        write().with_context(|| format!("cannot write {}", out.display()))?;
        progress(&format!(
            "wrote {} tables and {} calls to {}",
            schema.tables.len(),
            schema.calls.len(),
            out.display()
        ));
        Ok(())
    }

    fn schema(&self) -> Result<Schema> {
        let Some(path) = &self.module else {
            let encoded = ready_node(self.target.fleet()?)?.get_bytes("/v1/schema?binary=true")?;
            return Schema::from_bytes(&encoded).context("the node sent an unreadable schema");
        };
        let logic = WasmCompiler::new()?
            .compile(&read_module(path)?)
            .context(path.display().to_string())?;
        let mut schema = logic.description().schema.clone();
        for call in &mut schema.calls {
            let hints = (logic.description().call_hints()).find(|it| it.call == call.name);
            call.was = hints.and_then(|it| it.was.clone());
        }
        Ok(schema)
    }
}
