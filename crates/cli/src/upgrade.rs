//! `worldkeep finish-upgrade`, and what other commands say of an upgrade that is under way.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use worldkeep_admin::Status;
use worldkeep_schema::format_level_max;

use crate::outcome::{self, show_done};
use crate::target::Target;

pub fn finish(target: &Target) -> Result<()> {
    let fleet = target.fleet()?;
    let primary = fleet.primary()?;
    // The primary checks too, but it cannot know of an edge that is cut off.
    let mut statuses = Vec::new();
    for (node, status) in fleet.nodes.iter().zip(fleet.statuses()) {
        statuses.push((node.url(), status.context("nothing was changed")?));
    }
    let newest = statuses.iter().map(|(_, it)| it.format_level_max).max();
    // This command's own counts, or an upgrade that reached no node would pass for a finished one.
    let level = format_level_max().max(newest.unwrap_or_default());
    for (url, status) in &statuses {
        ensure!(
            status.format_level_max == level,
            "nothing was changed: {url} runs {} ({}), which goes only to format level {}, and not to {level}",
            status.version,
            status.commit,
            status.format_level_max
        );
        ensure!(
            !status.leaving,
            "nothing was changed: {url} is about to stop or restart"
        );
    }
    let was_finished = statuses
        .iter()
        .any(|(_, it)| it.format_level == Some(level));
    let answer = primary.change(
        "/v1/admin/finish-upgrade",
        &json!({ "level": level }),
        "format_level",
    );
    outcome::of(answer, "repeat it, which is safe")?;
    show_done(match was_finished {
        true => format!("the world is at format level {level} already, so nothing was changed"),
        false => format!(
            "the world is at format level {level}, and programs of lower levels can no longer run it"
        ),
    })
}

/// What is left to do, if some of these nodes could run a higher format level than the world's.
pub fn describe<'a>(statuses: impl Iterator<Item = &'a Status> + Clone) -> Option<String> {
    let level = statuses.clone().filter_map(|it| it.format_level).max()?;
    let programs = statuses.map(|it| it.format_level_max);
    let newest = programs.clone().max().filter(|it| *it > level)?;
    let next = match programs.filter(|it| *it < newest).count() {
        0 => {
            "You can still go back. Once you trust the new program, run `worldkeep finish-upgrade`."
        }
        _ => "Some nodes run an older program, so upgrade those too, or go back.",
    };
    Some(format!(
        "An upgrade from format level {level} to {newest} is under way. {next}"
    ))
}
