//! Tells which topics must be asked about a row that a commit has reached, but not written.
//!
//! Such a row enters or leaves only topics whose join or boundary has reached it. But their connections
//! must know whether another topic in the same shape has it. To ask any others would charge their holders
//! for a row that something hidden from them has picked.

use super::TopicIds;
use super::subscription::distinct;
use crate::deltas::TopicId;
use crate::topics::Topics;
use crate::work_cause::WorkCause;
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use smallvec::SmallVec;

/// Copying a set of this many is quicker than asking it about every topic.
const COPIED_MAX: usize = 8;

/// The topics that a connection watches in one shape, if some have joins or are rankings. Sorted.
type Union = SmallVec<[TopicId; 4]>;
type Numbers = HashSet<u64, FixedState>;

#[derive(Default)]
pub(super) struct Unions {
    /// With its number, and how often it is held.
    held: HashMap<Union, (u64, u32), FixedState>,
    /// The unions with a topic that has this cause, or with a ranking whose input has.
    by_cause: HashMap<WorkCause, Numbers, FixedState>,
    last_number: u64,
}

/// The unions for which a row has been reached.
pub(super) struct Audience<'u> {
    unions: &'u Unions,
    copied: Numbers,
    large: Vec<&'u Numbers>,
}

fn unions_of(topics: &Topics, held: &[TopicId]) -> SmallVec<[Union; 2]> {
    let forms = held.iter().map(|&id| &topics.group_of(id).form);
    let reaching = forms.filter(|it| {
        it.search
            .as_ref()
            .is_none_or(|it| !it.semi_joins.is_empty())
    });
    let shapes = distinct(SmallVec::<[_; 4]>::from_iter(
        reaching.filter_map(|it| it.role.shape()),
    ));
    let mut unions = smallvec::smallvec![Union::new(); shapes.len()];
    for &id in held.iter().filter(|_| !shapes.is_empty()) {
        if let Some(Ok(position)) = topics.role(id).shape().map(|it| shapes.binary_search(&it)) {
            let union: &mut Union = &mut unions[position];
            union.push(id);
        }
    }
    unions
}

/// May visit one twice.
fn for_each_cause(topics: &Topics, union: &Union, mut visit: impl FnMut(WorkCause)) {
    let inputs =
        (union.iter().filter_map(|&id| topics[id].ranking())).flat_map(|it| &it.spec.inputs);
    for &id in union.iter().chain(inputs) {
        visit(WorkCause::Topic(id));
        topics.for_each_cause(id, &mut visit);
    }
}

impl Unions {
    /// Takes all of a connection's topics, before and after. Both are sorted.
    pub fn rehold(&mut self, topics: &Topics, old: &[TopicId], new: &[TopicId]) {
        for union in unions_of(topics, new) {
            let (_, count) = self.held.entry(union).or_insert_with_key(|union| {
                self.last_number += 1;
                for_each_cause(topics, union, |cause| {
                    self.by_cause
                        .entry(cause)
                        .or_default()
                        .insert(self.last_number);
                });
                (self.last_number, 0)
            });
            *count += 1;
        }
        for union in unions_of(topics, old) {
            let (number, count) = self.held.get_mut(&union).expect("it was held");
            *count -= 1;
            if *count == 0 {
                for_each_cause(topics, &union, |cause| {
                    self.by_cause
                        .entry(cause)
                        .and_replace_entry_with(|_, mut numbers| {
                            numbers.remove(number);
                            (!numbers.is_empty()).then_some(numbers)
                        });
                });
                self.held.remove(&union);
            }
        }
    }

    /// What a view that moves must hold during its commit, since its operations come from both sides.
    pub fn both_sides(old: &[TopicId], new: &[TopicId]) -> TopicIds {
        distinct(old.iter().chain(new).copied().collect())
    }

    pub fn has(&self, cause: WorkCause) -> bool {
        self.by_cause.contains_key(&cause)
    }

    pub fn audience(&self, causes: impl Iterator<Item = WorkCause>) -> Audience<'_> {
        let (mut copied, mut large) = (Numbers::default(), Vec::new());
        for numbers in causes.filter_map(|it| self.by_cause.get(&it)) {
            match numbers.len() <= COPIED_MAX {
                true => copied.extend(numbers),
                false => large.push(numbers),
            }
        }
        Audience {
            unions: self,
            copied,
            large,
        }
    }
}

impl Audience<'_> {
    /// Whether any of its topics has this cause.
    pub fn has(&self, cause: WorkCause) -> bool {
        self.unions.by_cause.get(&cause).is_some_and(|theirs| {
            let mut own = std::iter::once(&self.copied).chain(self.large.iter().copied());
            own.any(|it| it.intersection(theirs).next().is_some())
        })
    }
}
