//! The waits that follow from the election timeout, so that a world which raises that raises them all.

use std::time::Duration;

use crate::Tuning;

/// Each number is in milliseconds at the default election timeout of 200.
macro_rules! periods {
    ($($(#[$doc:meta])+ $name:ident = $millis:literal;)+) => {
        impl Tuning {$(
            $(#[$doc])+
            pub(crate) fn $name(&self) -> Duration {
                self.election_timeout * ($millis / 100) / 2
            }
        )+}
    };
}

// Links and transfers.
periods! {
    /// A longer answer to a ping counts as this long.
    round_trip_max = 1_000;
    /// A queue on the way to the primary is believed for this long after it was seen.
    uplink_queue_lasts = 500;
    /// A transfer that gets no further is given up no sooner.
    transfer_stall_min = 1_000;
    /// A request of a transfer is repeated at least this often.
    transfer_retry_max = 2_000;
    /// The parts of one message may be this far apart.
    message_gap_max = 2_000;
    /// A source is avoided this much longer for each time that it has failed.
    source_failure_penalty = 500;
    /// A peer that asks for no chunk for this long has stopped fetching.
    upload_idle_max = 1_000;
}

// Feeds and edges.
periods! {
    /// A source forgets an edge that is silent for this long.
    child_silence_max = 1_000;
    /// A queue on a feed's link is believed for this long after it was seen.
    feed_queue_lasts = 1_000;
    /// A longer queue counts as this long.
    feed_queue_max = 500;
    /// An edge has this long to move to the source that it was sent to.
    redirect_time = 1_000;
    /// An edge that has just made its second source its main one is not sent on for this long.
    guest_time = 2_000;
    /// An edge keeps a source for this long after it has fallen silent.
    source_silence_grace = 500;
    /// An edge keeps a relay that has no route to a primary for this much longer than a voter.
    relay_failover_grace = 1_000;
    /// A relay that owes entries for this long is slow.
    relay_delay_max = 1_000;
    /// Edges bear with a late source for up to this much longer, so that they do not all leave at once.
    lateness_jitter = 500;
    /// An edge remembers no more of its source's lateness.
    lateness_memory = 1_000;
    /// An edge looks for a better source no more often.
    source_review_min = 500;
    /// And up to this much less often.
    source_review_jitter = 1_000;
    /// An edge sends no calls straight to a primary that is silent for this long.
    direct_silence_max = 2_000;
    /// How often an edge asks the voters for checksums.
    edge_checksum_period = 500;
}

// Applying the log.
periods! {
    /// A node that is this far behind counts as lagging.
    lag_noticed = 1_000;
    /// A node that does not serve must come this close, and have heard a primary this lately, before it does.
    lag_to_serve = 1_000;
    /// A node whose state has not moved for this long reports its progress less often.
    apply_standstill = 1_000;
    /// How often the writer is told which nodes have reported their progress, and how long a report counts.
    roll_call_period = 1_000;
}

// The disk.
periods! {
    /// How often a voter measures its free space.
    space_check_period = 1_000;
    /// How often a voter looks for damaged files.
    inspection_period = 1_000;
    /// The wait after a checkpoint has failed. It is ten times this for one of the voter's own.
    checkpoint_retry = 1_000;
}

// Elections and the primary.
periods! {
    /// A slow sync puts a deadline off as if it had taken no longer than this.
    sync_allowance_max = 1_000;
    /// After a longer gap, a standby believes heartbeats only once they echo a new challenge.
    heartbeat_gap_max = 1_000;
    /// A primary steps down if its successor has not taken over by then.
    hand_over_time = 1_000;
    /// A primary that gave up for its slow links does not stand for this long.
    slow_primary_hold_back = 1_000;
    /// A stalled primary that hears one standby hands over only if that one's commits would be quicker.
    heir_commit_time_max = 1_000;
}

// Hearing other machines.
periods! {
    /// How often machines that keep the log ask each other for their rosters.
    query_period = 500;
    /// A machine that is not heard for this long has missed two queries. It is dialled, and told of any promotion.
    missed_after = 1_000;
    /// One that is not heard for this long is gone, as far as an operator's commands go.
    silent_after = 2_000;
    /// A machine that has missed three queries is not shown as working.
    profile_lasts = 1_600;
    /// Two machines that have lost their seats are dialled for this long, to be told so.
    farewell_to_pair = 5_000;
}

// Restarts.
periods! {
    /// A seat's holder that is silent for this long loses it to another process that asks.
    holder_silence_max = 1_000;
    /// A holder has this long to show that it runs, if no round trip to it is known.
    echo_time_unmeasured = 1_000;
    /// A run that has just begun waits this long for a machine that may be down, if it can do without it.
    first_word_time = 1_000;
    /// And this long for a voter that is out, but is heard.
    heard_voter_answer_time = 3_000;
    /// Word of another live world holds up a founding for this long.
    stranger_lasts = 1_000;
    /// A voter counts as set aside for this long after its last question.
    set_aside_lasts = 1_000;
    /// Voters ask for consent to a loss only once it has lasted, since one may still be mending its log.
    loss_settles_after = 1_000;
    /// They try a deposed primary's log for this long before the best one.
    branch_trial_time = 1_000;
}

// Absences.
periods! {
    /// A partner's vote, a returning voter's answer and a finding of silence each count for this long.
    absence_word_lasts = 1_000;
    /// Takes the place of `silence_max` when a voter is about to stop, or an operator has said so.
    urgent_silence_max = 1_000;
    /// A link that breaks after a shorter silence shows that its process has ended.
    link_outlives_pause = 1_000;
    /// A voter that is about to stop takes a silent one to be paused for this long.
    pause_max = 4_000;
    /// And then has this long to put it out.
    putting_out_time = 2_000;
}

// Commands and changes of seats.
periods! {
    /// An operator's command, or each of its steps, fails after this long.
    command_time = 5_000;
    /// Calls are held this long for a change of seats, and longer on a slow disk.
    seat_change_time = 1_000;
    /// A machine's word that it could take a seat counts for this long.
    readiness_lasts = 1_000;
    /// The primary tries no more often to give the spare a seat.
    seat_offer_gap = 5_000;
}
