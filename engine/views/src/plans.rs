//! Plans each text once, however many clients send it.

use hashbrown::HashMap;
use std::sync::Arc;
use worldkeep_protocol::QueryError;
use worldkeep_query::{Catalog, Plan};
use worldkeep_search::Budget;

/// Plans that no subscription uses are dropped once about this much has been added.
const IDLE_BYTES_MAX: usize = 4 << 20;

pub(crate) struct Prepared {
    pub text: Arc<str>,
    pub plan: Plan,
}

#[derive(Default)]
pub(crate) struct Plans {
    /// For players, and for administrators.
    by_text: [HashMap<Arc<str>, Arc<Prepared>>; 2],
    bytes_kept: usize,
    bytes_added: usize,
}

impl Prepared {
    pub fn bytes(&self) -> usize {
        self.plan.bytes(self.text.len())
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
            return Ok(known.clone());
        }
        budget.check()?;
        let mut work = 0;
        let plan = catalog.plan_counting(text, admin, &mut work);
        budget.spend(work);
        let prepared = Arc::new(Prepared {
            plan: plan?,
            text: text.into(),
        });
        self.bytes_added += prepared.bytes();
        if self.bytes_added > IDLE_BYTES_MAX.max(self.bytes_kept) {
            self.drop_idle();
        }
        self.by_text[usize::from(admin)].insert(prepared.text.clone(), prepared.clone());
        Ok(prepared)
    }

    fn drop_idle(&mut self) {
        for plans in &mut self.by_text {
            plans.retain(|_, prepared| Arc::strong_count(prepared) > 1);
        }
        let kept = self.by_text.iter().flat_map(HashMap::values);
        (self.bytes_kept, self.bytes_added) = (kept.map(|plan| plan.bytes()).sum(), 0);
    }
}
