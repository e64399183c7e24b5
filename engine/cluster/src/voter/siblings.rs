//! Two worlds that were promoted apart from one, and the operator's choice between them.
//!
//! Each may have confirmed calls that the other lacks, and the one that was promoted first may have
//! the newer ones. So no rule picks a winner. Every node that hears of a sibling [halts](super::halt),
//! keeps its disk, and tells its own world and the other.
//!
//! An operator chooses a world by raising its rank above the other's, and a world goes on only while it
//! outranks all its siblings. Ranks only rise, so word of them merges in any order. If both worlds are
//! chosen while they are apart, their ranks are equal when they meet, and they halt again.

use worldkeep_schema::{Codec, WorldId};

use super::Voter;
use super::commands::Awaited;
use crate::context::Context;

#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub(crate) struct Siblings(Vec<Sibling>);

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub(super) struct Sibling {
    world: WorldId,
    own_rank: u32,
    its_rank: u32,
}

impl Sibling {
    /// What a node waits for while this is a rival.
    pub fn describe(&self) -> String {
        let world = self.world;
        let advice = match self.its_rank > self.own_rank {
            true => format!(
                "its world {world} was chosen; this node may have the only copy of its own world's calls, so \
                 stop it, move its data directory aside, and start it again. To keep this world instead, run \
                 `worldkeep accept-loss` on its nodes"
            ),
            false => format!(
                "this world and world {world} may each have calls that the other lacks; run \
                 `worldkeep accept-loss` on the nodes of the world to keep"
            ),
        };
        format!("an operator: another copy was promoted too, and {advice}")
    }
}

impl Siblings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn include(&self, world: WorldId) -> bool {
        self.0.iter().any(|it| it.world == world)
    }

    /// One that this world does not outrank.
    pub(super) fn rival(&self) -> Option<Sibling> {
        (self.0.iter().copied()).find(|it| it.own_rank <= it.its_rank)
    }

    /// What these siblings of the world `speaker` mean for `hearer`, which is one of them, named or not.
    pub(super) fn seen_from(&self, speaker: WorldId, hearer: WorldId) -> Siblings {
        let named = self.0.iter().find(|it| it.world == hearer);
        Siblings(vec![Sibling {
            world: speaker,
            own_rank: named.map_or(0, |it| it.its_rank),
            its_rank: named.map_or(0, |it| it.own_rank),
        }])
    }

    pub(super) fn merged(&self, other: &Siblings) -> Siblings {
        let mut all = self.0.clone();
        for new in &other.0 {
            match all.iter_mut().find(|it| it.world == new.world) {
                Some(known) => {
                    known.own_rank = known.own_rank.max(new.own_rank);
                    known.its_rank = known.its_rank.max(new.its_rank);
                }
                None => all.push(*new),
            }
        }
        Siblings(all)
    }

    fn outranked(&self) -> Siblings {
        let outrank = |it: &Sibling| Sibling {
            own_rank: it.own_rank.max(it.its_rank.saturating_add(1)),
            ..*it
        };
        Siblings(self.0.iter().map(outrank).collect())
    }
}

impl Voter {
    pub(super) fn learn_of_siblings(&mut self, cx: &mut Context, siblings: &Siblings) {
        let had_rival = self.store.siblings().rival().is_some();
        if !self.store.learn_siblings(cx, siblings) {
            return;
        }
        self.queries.ask_now(cx);
        let rival = self.store.siblings().rival();
        match rival {
            Some(rival) => tracing::error!("this node waits for {}", rival.describe()),
            None => tracing::warn!("an operator has chosen this world over its sibling"),
        }
        if rival.is_some() != had_rival {
            self.recover_again(cx);
        }
    }

    pub(super) fn choose_own_world(&mut self, cx: &mut Context) -> Awaited {
        self.learn_of_siblings(cx, &self.store.siblings().outranked());
        Awaited::Synced(self.store.ticket())
    }
}
