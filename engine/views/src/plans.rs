//! Plans each text once, however many clients send it.

use crate::query_costs::{QueryCosts, Tally};
use foldhash::quality::FixedState;
use hashbrown::HashMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use worldkeep_protocol::QueryError;
use worldkeep_query::{Catalog, Plan};
use worldkeep_schema::Visibility;
use worldkeep_search::Budget;

/// Plans that no subscription uses are dropped once about this much has been added.
const IDLE_BYTES_MAX: usize = 4 << 20;

pub(crate) struct Prepared {
    pub text: Arc<str>,
    pub plan: Plan,
    pub cost: Arc<Tally>,
    /// The hash of its text without the values.
    pub outline: u64,
    /// False only if it is bound alike for all viewers.
    pub is_personal: bool,
}

#[derive(Default)]
pub(crate) struct Plans {
    /// For players, and for administrators.
    by_text: [HashMap<Arc<str>, Arc<Prepared>>; 2],
    bytes_kept: usize,
    bytes_added: usize,
    pub costs: QueryCosts,
}

impl Prepared {
    pub fn bytes(&self) -> usize {
        self.plan.bytes() + self.text.len()
    }
}

impl Plans {
    pub fn get(
        &mut self,
        catalog: &Catalog,
        (text, admin): (&str, bool),
        budget: &Budget,
    ) -> Result<Arc<Prepared>, QueryError> {
        if let Some(known) = self.by_text[usize::from(admin)].get(text) {
            known.cost.count_read();
            return Ok(known.clone());
        }
        budget.check()?;
        let mut work = 0;
        let plan = catalog.plan_counting(text, admin, &mut work);
        budget.spend(work);
        let (plan, outline) = (plan?, catalog.outline(text));
        let rules = plan.tables_read().iter().filter_map(|&it| {
            match &catalog.table(it).definition().visibility {
                Visibility::Rule(rule) => Some(&rule[..]),
                _ => None,
            }
        });
        let is_personal = rules
            .chain([text])
            .any(|it| it.to_ascii_lowercase().contains("viewer"));
        let prepared = Arc::new(Prepared {
            is_personal,
            plan,
            text: text.into(),
            outline: FixedState::default().hash_one(&outline),
            cost: self.costs.tally_of(outline),
        });
        prepared.cost.count_read();
        prepared.cost.add(work);
        self.bytes_added += prepared.bytes();
        if self.bytes_added > IDLE_BYTES_MAX.max(self.bytes_kept) {
            self.drop_idle();
        }
        self.by_text[usize::from(admin)].insert(prepared.text.clone(), prepared.clone());
        Ok(prepared)
    }

    /// Adds to what operators are told of a query's cost.
    pub fn count_work(&self, (text, admin): (&str, bool), work: usize) {
        (self.by_text[usize::from(admin)].get(text)).inspect(|it| it.cost.add(work));
    }

    fn drop_idle(&mut self) {
        for plans in &mut self.by_text {
            plans.retain(|_, prepared| Arc::strong_count(prepared) > 1);
        }
        self.costs.drop_idle();
        let kept = self.by_text.iter().flat_map(HashMap::values);
        (self.bytes_kept, self.bytes_added) = (kept.map(|plan| plan.bytes()).sum(), 0);
    }
}
