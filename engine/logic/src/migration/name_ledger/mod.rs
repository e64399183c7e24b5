//! Keeps each name to one meaning for the life of a world.
//!
//! Clients, queries, JSON and saves go by names, and do not say which release they are from. So every
//! table, call, field and variant has an identity, and the ledger remembers each name that it has had.
//! A publish that would give a name another meaning is refused, whatever the publisher consents to.

mod earlier_releases;
mod entries;
mod marks;
mod members;
mod sequences;
mod survey;
mod types;
mod units;

pub(super) use entries::Entries;
pub(super) use types::check_conversion;

use super::{Plan, timers};
use crate::Description;
use entries::{Entry, Identity};
use std::collections::BTreeSet;
use survey::{Finding, Owner, Remedy, Survey};
use worldkeep_schema::{Schema, statements};
use worldkeep_state::World;

/// A refusal is a short text, and must have room for what to do.
const FINDINGS_SHOWN_MAX: usize = 3;

/// What a publish brings besides the module's description.
#[derive(Clone, Default)]
pub struct Submission {
    /// That of the module's file.
    pub digest: [u8; 16],
    /// Only the [`statements`] among these names count here.
    pub consent: BTreeSet<String>,
}

/// What a survey has to go by where the ledger is silent.
struct Evidence<'a> {
    stated: &'a BTreeSet<String>,
    has_earlier_facts: bool,
    /// The running module has a conversion for each of these that the new one lacks.
    tables_with_other_conversions: BTreeSet<&'a str>,
}

impl Evidence<'_> {
    fn is_previous_module(&self) -> bool {
        self.stated.contains(statements::PREVIOUS_MODULE)
    }

    fn states_rename(&self, path: &str, present_name: &str) -> bool {
        self.stated
            .contains(&statements::renamed(path, present_name))
    }
}

/// The running schema and a new module, compared with the ledger.
pub(super) struct NameLedger<'a> {
    world: &'a World,
    running: Survey,
    new: Survey,
    /// The new module, in which each `was` names the running member that has the same identity.
    pub module: Description,
    /// The world is a developer's own, and has no shipped clients.
    forgets: bool,
}

/// The module as a publish that the world has taken matched it with the `running` one.
pub fn as_matched(world: &World, running: &Description, module: &Description) -> Description {
    // Earlier releases followed only the module's own `was`, as `worldkeep dev` does.
    let submission = Submission {
        consent: [statements::DEVELOPMENT.into()].into(),
        ..Submission::default()
    };
    NameLedger::new(world, (&running.schema, running), module, &submission).module
}

fn has_begun(world: &World) -> bool {
    (Entry::Module.of(Identity::WORLD, "").stored(world)).is_some()
}

impl<'a> NameLedger<'a> {
    /// `schema` is the world's, with its Rust types.
    pub fn new(
        world: &'a World,
        (schema, running): (&Schema, &Description),
        module: &Description,
        submission: &Submission,
    ) -> Self {
        let mut described = Description {
            schema: schema.clone(),
            hints: running.hints.clone(),
            ..Description::default()
        };
        let others = (running.conversions.iter()).filter(|it| {
            module
                .conversions
                .iter()
                .all(|own| (&own.table, &own.function) != (&it.table, &it.function))
        });
        let evidence = Evidence {
            stated: &submission.consent,
            has_earlier_facts: earlier_releases::has_facts(world),
            tables_with_other_conversions: others.map(|it| &it.table[..]).collect(),
        };
        // What runs is accepted as it is, so its findings count for nothing.
        let running = Survey::of(world, None, &evidence, &mut described);
        let mut matched = module.clone();
        let new = Survey::of(world, Some(&running), &evidence, &mut matched);
        let is_developers = Entry::Development.of(Identity::WORLD, "").stored(world);
        let forgets = submission.consent.contains(statements::DEVELOPMENT)
            && (is_developers.is_some() || !has_begun(world));
        NameLedger {
            world,
            running,
            new,
            module: if forgets { module.clone() } else { matched },
            forgets,
        }
    }

    /// Refuses the module, or gives the plan the entries to store.
    pub fn admit(&self, submission: &Submission, plan: &mut Plan) -> Result<(), String> {
        let ran = |digest: &[u8]| Entry::Module.of(Identity::WORLD, digest);
        plan.names.0.insert(ran(&[]), 1);
        if self.forgets {
            (plan.names.0).insert(Entry::Development.of(Identity::WORLD, ""), 1);
            (self.new.findings.iter()).for_each(|it| self.warn_developer(it, plan));
            return Ok(());
        }
        let has_run = ran(&submission.digest).stored(self.world).is_some();
        let is_previous = submission.consent.contains(statements::PREVIOUS_MODULE);
        let is_stated = |it: &Finding| submission.consent.contains(&statements::same(&it.path));
        let open = self.new.findings.iter().filter(|it| match it.remedy {
            Remedy::OtherSource | Remedy::NamedFields => true,
            Remedy::StatementOrRollback => !(has_run || is_previous || is_stated(it)),
            Remedy::Statement => !(has_run || is_stated(it)),
        });
        refuse(open.collect())?;
        for path in &self.new.newly_reordered {
            plan.note(format!("JSON must give `{path}` as an object from now on, since an array could mean either order"));
        }

        let lost = (self.running.implied.0.iter())
            .filter(|&(key, value)| self.new.implied.0.get(key) != Some(value));
        let lasting = [&self.running, &self.new].map(|it| &it.lasting.0);
        (plan.names.0).extend(lost.chain(lasting.into_iter().flatten()));
        let running = self.world.module().map(|it| it.digest());
        let digests = running.into_iter().chain([submission.digest]);
        plan.names.0.extend(digests.map(|it| (ran(&it), 1)));
        Ok(())
    }

    fn warn_developer(&self, finding: &Finding, plan: &mut Plan) {
        let (world, Finding { path, problem, .. }) = (self.world, finding);
        let has_values = |name: &str| match finding.owner {
            Owner::Table(_) => Some(
                !world
                    .table(world.schema().table_named(name)?.id)?
                    .is_empty(),
            ),
            _ => Some(timers::exist(world, world.schema().call_named(name)?.id)),
        };
        let running = finding
            .owner
            .identity()
            .and_then(|it| self.running.name_of(it));
        match finding.remedy {
            Remedy::NamedFields if running.and_then(has_values) == Some(true) => {
                let text = format!("keep each value of the changed tuple `{path}` in its position");
                plan.add_loss(path.clone(), text);
            }
            Remedy::Statement | Remedy::StatementOrRollback => {}
            _ => plan.note(format!("only `worldkeep dev` allows this: {problem}")),
        }
    }
}

fn refuse(open: Vec<&Finding>) -> Result<(), String> {
    let is_firm = |it: &&Finding| matches!(it.remedy, Remedy::OtherSource | Remedy::NamedFields);
    let (firm, doubts): (Vec<_>, Vec<_>) = open.into_iter().partition(is_firm);
    let text = |findings: &[&Finding]| {
        let mut seen = BTreeSet::new();
        let distinct = findings.iter().filter(|it| seen.insert(&it.problem));
        let mut lines = Vec::from_iter(distinct.map(|it| it.problem.clone()));
        if let more @ 1.. = lines.len().saturating_sub(FINDINGS_SHOWN_MAX) {
            lines.truncate(FINDINGS_SHOWN_MAX);
            lines.push(format!("There are {more} more such problems."));
        }
        lines.join("\n")
    };
    let statements = BTreeSet::from_iter(doubts.iter().map(|it| statements::same(&it.path)));
    match (&firm[..], &doubts[..]) {
        ([], []) => Ok(()),
        ([], _) => Err(format!(
            "{}\nIf each means exactly what it did before, state that with --allow-data-loss={}",
            text(&doubts),
            Vec::from_iter(statements).join(",")
        )),
        _ => Err(text(&firm)),
    }
}
