//! Finds, opens and reads the topics that are rankings or counts.

use super::form::{Form, Role};
use super::ranking::{Ranking, RankingReader, RankingSpec, RankingState};
use super::{Subject, Topics};
use crate::deltas::TopicId;
use smallvec::SmallVec;
use worldkeep_query::Selection;
use worldkeep_search::{Search, WorldAt};

impl Topics {
    pub fn inputs<'t>(&'t self, spec: &'t RankingSpec) -> impl Iterator<Item = &'t Selection> {
        spec.inputs.iter().map(|&input| self[input].selection())
    }

    /// Lends `read` what a ranking is read from.
    pub fn with_ranking_reader<'a, T>(
        &self,
        world_at: WorldAt<'a, '_>,
        spec: &RankingSpec,
        read: impl FnOnce(&RankingReader<'a, '_, '_>) -> T,
    ) -> T {
        read(&RankingReader {
            world_at,
            spec,
            inputs: &SmallVec::<[_; 4]>::from_iter(self.inputs(spec)),
            room: self.ordered_room,
            found: None,
        })
    }

    /// Lends `change` where a ranking stands.
    pub fn with_ranking_state<'a, T>(
        &mut self,
        (world_at, id): (WorldAt<'a, '_>, TopicId),
        change: impl FnOnce(&mut RankingState, &RankingReader<'a, '_, '_>) -> T,
    ) -> T {
        let mut state = self.replace_ranking_state(id, RankingState::default());
        let spec = &self[id].ranking().expect("a ranking").spec;
        let result = self.with_ranking_reader(world_at, spec, |reader| change(&mut state, reader));
        self.replace_ranking_state(id, state);
        result
    }

    fn replace_ranking_state(&mut self, id: TopicId, state: RankingState) -> RankingState {
        let Subject::Ranking(ranking) = &mut self.topics[id.slot()].subject else {
            unreachable!("only a ranking stands anywhere")
        };
        self.ordered_room = self.ordered_room + ranking.state.capacity() - state.capacity();
        self.boundary_bytes =
            self.boundary_bytes + state.boundary.long_bytes() - ranking.state.boundary.long_bytes();
        std::mem::replace(&mut ranking.state, state)
    }

    /// How many rows its rankings may keep in order as they are.
    pub fn ordered_rows(&self) -> usize {
        self.ordered_rows_max - self.ordered_room
    }

    /// Its rankings let go of the rows that they keep in order, and will keep only `room` more.
    pub fn forget_orders(&mut self, room: usize) {
        for id in Vec::from_iter(self.ids()) {
            if let Subject::Ranking(ranking) = &mut self[id].subject {
                ranking.state.forget_order();
            }
        }
        (self.ordered_room, self.ordered_rows_max) = (room, room);
    }

    pub fn known_ranking(&self, role: Role, spec: &RankingSpec) -> Option<TopicId> {
        let same = |subject: &Subject| matches!(subject, Subject::Ranking(r) if r.spec == *spec);
        self.find(self.hash(role, spec), role, same)
    }

    /// The search whose rows suffice to open a ranking.
    pub fn search_for(&self, spec: &RankingSpec) -> Search {
        let count = spec.limit + RankingSpec::SPARE_ROWS_MAX;
        Search {
            selections: self.inputs(spec).cloned().collect(),
            first: Some((spec.order.clone(), count)),
        }
    }

    /// Opens one that is not [known](Topics::known_ranking). `None` if the budget runs out.
    pub fn ranking<'a>(
        &mut self,
        world_at: WorldAt<'a, '_>,
        (role, spec): (Role, RankingSpec),
        found: Option<&[&'a [u8]]>,
    ) -> Option<TopicId> {
        let open = |reader: &RankingReader<'a, '_, '_>| {
            RankingState::open(&RankingReader { found, ..*reader })
        };
        let (state, row_count) = self.with_ranking_reader(world_at, &spec, open);
        let ranking = Ranking { spec, state };
        let is_whole = !world_at.budget.is_exhausted();
        is_whole.then(|| self.add_ranking(world_at, role, ranking, row_count as u32))
    }

    /// The same for a count.
    pub fn count(&mut self, world_at: WorldAt, role: Role, spec: RankingSpec) -> Option<TopicId> {
        let count = world_at.count(&Vec::from_iter(self.inputs(&spec).cloned()))?;
        let ranking = Ranking {
            spec,
            state: RankingState::default(),
        };
        (!world_at.budget.is_exhausted())
            .then(|| self.add_ranking(world_at, role, ranking, count as u32))
    }

    pub(super) fn add_ranking(
        &mut self,
        world_at: WorldAt,
        role: Role,
        Ranking { spec, state }: Ranking,
        row_count: u32,
    ) -> TopicId {
        self.ordered_room -= state.capacity();
        self.boundary_bytes += state.boundary.long_bytes();
        let form = Form {
            table: spec.table,
            role,
            search: None,
        };
        let inputs = spec.inputs.clone();
        let subject = Subject::Ranking(Box::new(Ranking { spec, state }));
        let group = self.group_for(world_at.catalog, form);
        let topic = self.add(world_at, group, subject);
        match role.is_count() {
            true => self.set_count(topic, row_count),
            false => self.set_row_count(topic, row_count),
        }
        (inputs.iter()).for_each(|&input| self[input].dependents.push(topic.0));
        topic
    }
}
