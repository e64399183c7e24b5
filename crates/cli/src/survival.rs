//! The lines of `status` that say which losses the world would survive, and how far its copies lag.

use worldkeep_admin::{Role, Status, VoterStatus};

/// By the primary's word if there is one, since its links are the ones that commits need.
pub fn lines<'a>(statuses: impl Iterator<Item = &'a Status>) -> Vec<String> {
    let judges = statuses.filter_map(|status| Some((status, status.survives?)));
    let Some((status, survives)) = judges.max_by_key(|(it, _)| (it.term, it.role == Role::Primary))
    else {
        return Vec::new();
    };
    let losses = |is_survived: bool| {
        let names = survives.each().filter(|(_, it)| *it == is_survived);
        Vec::from_iter(names.map(|(loss, _)| loss)).join(" or ")
    };
    let mut lines = Vec::new();
    match (losses(true), losses(false)) {
        // The line about its one voter says so.
        _ if status.has_one_voter => {}
        (survived, _) if survived.is_empty() => {
            lines.push("The world would stop now if it lost another voter.".into());
        }
        (survived, fatal) if fatal.is_empty() => {
            lines.push(format!(
                "The world would now survive the loss of any one {survived}."
            ));
        }
        (survived, fatal) => lines.push(format!(
            "The world would now survive the loss of any one {survived}, but not of every {fatal}."
        )),
    }
    lines.extend(status.copies.iter().map(describe_copy));
    lines
}

fn describe_copy(copy: &VoterStatus) -> String {
    let place = place(&copy.region, &copy.zone).map(|it| format!(" in {it}"));
    let (id, place) = (copy.id, place.unwrap_or_default());
    let lag = copy.lag_seconds.unwrap_or_default();
    match copy.is_working {
        true => {
            format!("Copy {id}{place} is {lag:.2} s behind, which `worldkeep promote` would lose.")
        }
        false => format!("Copy {id}{place} is not working, and is at least {lag:.0} s behind."),
    }
}

pub fn place(region: &Option<String>, zone: &Option<String>) -> Option<String> {
    let names = Vec::from_iter(region.iter().chain(zone).cloned());
    (!names.is_empty()).then(|| names.join("/"))
}
