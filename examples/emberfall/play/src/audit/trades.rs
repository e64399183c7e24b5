//! Checks that each transaction conserves gold and goods, and holds both sides of its trade.

use super::fact::{Change, Commit, Fact, Subject, Wealth};
use super::{Findings, Violation};

pub fn check_commit(commit: &Commit, findings: &mut Findings) {
    let offset = commit.offset;
    let gain = total_gain(commit.changes.iter());
    if gain != Wealth::default() {
        findings.report(Violation::NotConserved { offset, gain });
    }
    let closed_offers = commit.changes.iter().filter(|change| change.new.is_none());
    for offer in closed_offers.filter_map(|change| change.old) {
        if let Subject::Offer {
            seller,
            buyer,
            price,
        } = offer.subject
        {
            let (price, goods) = (i64::from(price), offer.wealth.goods);
            let gains = [seller, buyer].map(|party| gain_of(party, commit));
            let accepted = [
                Wealth {
                    gold: price,
                    goods: 0,
                },
                Wealth {
                    gold: -price,
                    goods,
                },
            ];
            let expired = [Wealth { gold: 0, goods }, Wealth::default()];
            findings.trades_checked += u64::from(gains == accepted);
            if gains != accepted && gains != expired {
                findings.report(Violation::SplitTrade { offset });
            }
        }
    }
}

fn gain_of(character: u32, commit: &Commit) -> Wealth {
    let theirs = |fact: &Fact| match fact.subject {
        Subject::Character { id: owner, .. } | Subject::Item { owner } => owner == character,
        _ => false,
    };
    total_gain(
        commit
            .changes
            .iter()
            .filter(|change| change.sides().any(theirs)),
    )
}

fn total_gain<'a>(changes: impl Iterator<Item = &'a Change>) -> Wealth {
    let mut total = Wealth::default();
    changes.for_each(|change| total += change.gain());
    total
}
