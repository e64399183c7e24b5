//! Each clause of the design has a search that fails without it.
//!
//! The searches in `large` take minutes and gigabytes:
//! `cargo test --release -p worldkeep-members-model -- --ignored --show-output`.

use worldkeep_members_model::DiskLoss::{Damaged, Empty, Old};
use worldkeep_members_model::Flaw::*;
use worldkeep_members_model::Verdict::{GetsStuck, LosesCommit, ServesTwoWorlds, Sound};
use worldkeep_members_model::{
    Changes, Counting, Excess, Flaw, Group, Growth, Policy, Promotion, Targets, search,
};

macro_rules! searches {
    ($($(#[$mark:meta])* $name:ident: $model:expr => $verdict:expr;)*) => {$(
        #[test]
        $(#[$mark])*
        fn $name() {
            assert_eq!(search($model), $verdict);
        }
    )*};
}

fn fixed(voters: usize, restarts_max: usize, flaw: Option<Flaw>) -> Counting {
    Counting {
        voters,
        restarts_max,
        flaw,
    }
}

/// One change and one election, and any number of old disks in turn.
fn change(first: &str, targets: &str) -> Changes {
    let first_voters = Group::named(first);
    let targets = Vec::from_iter(targets.split(' ').map(Group::named));
    Changes {
        machines: targets.iter().fold(first_voters, |all, it| all | *it).len(),
        first_voters,
        targets: Targets::Any(targets),
        terms_max: 2,
        changes_max: 1,
        forced_changes_max: 0,
        disk_losses: &[Old],
        disk_losses_max: None,
        elects_last: false,
        has_power_cuts: false,
        excess: None,
        flaw: None,
    }
}

/// One forced change and one election.
fn forced(first: &str, targets: &str) -> Changes {
    change(first, targets).changes(0).forced_changes(1).terms(3)
}

fn loss_after_force(first: &str, targets: &str) -> Changes {
    forced(first, targets).beyond(Excess::LossAfterForce)
}

fn repaired(first: &str, zones: &[u8]) -> Changes {
    let (wanted, zones) = (first.len(), zones.to_vec());
    Changes {
        machines: zones.len(),
        targets: Targets::ChosenBy(Policy { wanted, zones }),
        ..change(first, first)
    }
}

const PAIRS: &str = "AB AC BC ABC";

mod design {
    use super::*;

    searches! {
        two_fixed_voters: fixed(2, 4, None) => Sound;
        three_fixed_voters: fixed(3, 3, None) => Sound;
        four_fixed_voters: fixed(4, 2, None) => Sound;
        five_fixed_voters: fixed(5, 1, None) => Sound;
        one_to_three: change("A", "ABC").all_faults() => Sound;
        three_to_one_or_two: change("ABC", "A AB").all_faults() => Sound;
        two_to_three_or_another_pair: change("AB", PAIRS).all_faults() => Sound;
        a_swap: change("ABC", "ABD").losses(1) => Sound;
        three_to_four: change("ABC", "ABCD").losses_before_election(2) => Sound;
        three_to_five: change("ABC", "ABCDE").losses(0) => Sound;
        three_to_five_with_two_old_disks: change("ABC", "ABCDE").losses_before_election(2) => Sound;
        one_to_five_with_two_old_disks: change("A", "ABCDE").losses_before_election(2) => Sound;
        a_forced_change: forced("AB", "AC").all_faults() => Sound;
        a_known_loss_after_a_forced_change: loss_after_force("AB", "AC").disks(&[Damaged, Empty]) => Sound;
        three_of_five_go_on: forced("ABCDE", "ABC").terms(2).changes(1).losses(0) => Sound;
        two_forced_changes: forced("AB", "AC BD").forced_changes(2).losses(0) => Sound;
        a_repair: repaired("ABC", &[0, 1, 2, 2]).losses(0) => Sound;
    }
}

mod shortcuts {
    use super::*;

    searches! {
        two_answers_of_five: fixed(5, 1, Some(MajorityOfAnswers)) => LosesCommit;
        any_three_answers_of_five: fixed(5, 2, Some(OneLossAllowed)) => LosesCommit;
        any_two_answers_of_four: change("ABCD", "ABCDE").losses_before_election(2).with(FourAllowOneLoss) => LosesCommit;
        old_promises_of_five: fixed(5, 1, Some(OldPromisesCount)) => LosesCommit;
        old_promises_in_a_change: change("AB", PAIRS).terms(3).changes(2).with(OldPromisesCount) => LosesCommit;
        one_voter_at_a_time: change("AB", PAIRS).with(NoJointList) => LosesCommit;
        a_restart_by_its_own_list: change("AB", PAIRS).with(RestartByOwnList) => LosesCommit;
        a_sole_voter_believes_its_disk: change("A", "ABC").with(SoleVoterBelievesDisk) => LosesCommit;
        a_copy_believes_that_disk: change("A", "ABCDE").losses_before_election(2).with(CopyBelievesSoleVoter) => LosesCommit;
        growth_leaves_a_voter_behind: change("ABC", "ABCDE").losses_before_election(2).with(GrowthLeavesVoterBehind) => LosesCommit;
        early_commit_among_five: fixed(5, 0, Some(AnyTwoCommitEarly)) => LosesCommit;
        early_commit_in_a_change: change("ABC", "ABD").losses(0).with(AnyTwoCommitEarly) => LosesCommit;
        early_commit_on_an_old_word: fixed(3, 2, Some(OldWordOfSyncCounts)) => LosesCommit;
        a_forced_list_at_once: forced("ABC", "ABD").losses(0).with(ForcedListIsNotJoint) => LosesCommit;
        three_of_five_drop_the_others: forced("ABCDE", "ABC").losses(0).with(ForceShrinksEveryList) => LosesCommit;
        force_ignores_absent_copies: forced("AB", "AC BD").forced_changes(2).losses(0).with(ForceIgnoresCopies) => LosesCommit;
        a_restart_trusts_an_unfinished_force: forced("AB", "AC").with(RestartTrustsUnfinishedForce) => LosesCommit;
        an_empty_disk_asks_only_its_partner: loss_after_force("AB", "AC").disks(&[Empty]).with(KnownLossAsksNoMore) => LosesCommit;
        a_damaged_disk_asks_only_its_partner: loss_after_force("AB", "AC").disks(&[Damaged]).with(KnownLossAsksNoMore) => LosesCommit;
        copies_do_not_vote: change("ABC", "ABD").losses(0).with(CopiesDoNotVote) => GetsStuck;
        a_copy_keeps_the_best_log: change("ABC", "ABD").losses(0).with(CopiesKeepTheirLogs) => GetsStuck;
    }
}

/// The whole design loses a commit here, so its promises must leave these out.
mod limits {
    use super::*;

    searches! {
        an_old_disk_after_a_forced_change: loss_after_force("AB", "AC") => LosesCommit;
        two_old_disks_that_were_once_the_whole_list: change("AB", "ABCDE").losses_before_election(2) => LosesCommit;
        an_old_disk_and_two_replaced_machines_of_which_one_is_emptied:
            change("ABC", "ADE").losses_before_election(2).beyond(Excess::EmptiedCopies) => LosesCommit;
    }
}

mod growth {
    use super::*;

    fn growth(calls_max: u8, flaw: Option<Flaw>) -> Growth {
        Growth { calls_max, flaw }
    }

    searches! {
        as_built: growth(2, None) => Sound;
        #[ignore] with_more_calls: growth(3, None) => Sound;
        the_voter_believes_its_disk: growth(2, Some(SoleVoterBelievesDisk)) => LosesCommit;
        the_voter_asks_one_newcomer: growth(2, Some(OneNewcomerAnswers)) => LosesCommit;
        the_newcomers_may_lag: growth(2, Some(NewcomersMayLag)) => LosesCommit;
        any_run_of_a_newcomer_asks_only_the_voter: growth(2, Some(AnyNewcomerAsksOne)) => LosesCommit;
    }
}

mod promotion {
    use super::*;

    fn promotion(calls_max: u8, choices_max: u8, flaw: Option<Flaw>) -> Promotion {
        Promotion {
            calls_max,
            choices_max,
            flaw,
        }
    }

    searches! {
        as_built: promotion(3, 3, None) => Sound;
        #[ignore] with_more_calls: promotion(5, 4, None) => Sound;
        the_later_promotion_wins: promotion(2, 0, Some(LaterPromotionWins)) => LosesCommit;
        siblings_are_strangers: promotion(2, 0, Some(SiblingsAreStrangers)) => ServesTwoWorlds;
        unread_entries_are_ignored: promotion(2, 0, Some(UnreadEntriesAreIgnored)) => LosesCommit;
        a_voter_ends_before_its_disk_knows: promotion(2, 0, Some(SuccessorIsForgotten)) => ServesTwoWorlds;
    }
}

mod large {
    use super::*;

    searches! {
        #[ignore] three_fixed_voters: fixed(3, 4, None) => Sound;
        #[ignore] four_fixed_voters: fixed(4, 3, None) => Sound;
        #[ignore] doubted_answers_are_kept: fixed(4, 3, Some(DoubtedAnswersAreKept)) => LosesCommit;
        #[ignore] two_old_disks_while_five_become_three:
            change("ABCDE", "ABC").losses(2).beyond(Excess::TwoLossesWhileShrinking) => LosesCommit;
        #[ignore] five_fixed_voters: fixed(5, 2, None) => Sound;
        #[ignore] one_to_three_and_back: change("A", "A ABC").terms(3).changes(2).all_faults() => Sound;
        #[ignore] three_to_two_and_back: change("ABC", PAIRS).terms(3).changes(2) => Sound;
        #[ignore] two_to_three_and_back: change("AB", PAIRS).terms(3).changes(2) => Sound;
        #[ignore] a_swap: change("ABC", "ABD BCD").all_faults() => Sound;
        #[ignore] one_to_five: change("A", "ABCDE").losses(2) => Sound;
        #[ignore] three_to_five: change("ABC", "ABCDE").losses(2) => Sound;
        #[ignore] three_to_five_with_all_faults: change("ABC", "ABCDE").losses(1).all_faults() => Sound;
        #[ignore] four_to_five: change("ABCD", "ABCDE").losses(2) => Sound;
        #[ignore] five_to_four: change("ABCDE", "ABCD").losses(2) => Sound;
        #[ignore] five_to_three: change("ABCDE", "ABC").losses(2) => Sound;
        #[ignore] five_to_one: change("ABCDE", "A").losses(2) => Sound;
        #[ignore] two_replaced_at_once: change("ABC", "ADE").losses(2) => Sound;
        #[ignore] two_replaced_in_turn: change("ABC", "ABD ADE").changes(2).losses(1) => Sound;
        #[ignore] changes_and_forced_changes: forced("ABC", PAIRS).changes(1).forced_changes(2).all_faults() => Sound;
        #[ignore] half_of_four_go_on: forced("ABCD", "AB ABE").losses(1) => Sound;
        #[ignore] known_losses_after_forced_changes: loss_after_force("AB", PAIRS).changes(1).disks(&[Damaged, Empty]) => Sound;
        #[ignore] two_repairs: repaired("ABC", &[0, 1, 2, 2]).changes(2).losses(1) => Sound;
        #[ignore] a_repair_of_five: repaired("ABCDE", &[0, 0, 1, 1, 2]).losses(1) => Sound;
    }
}
