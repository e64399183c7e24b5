//! How a plan asks for consent. A publish's outcome is text, and its last line names all that the
//! plan would lose or reveal, in the words that agree to it.

const REQUEST: &str = "To consent, publish with --allow-data-loss=";
const ONLY_AFTER: &str = "after:";

/// The line that asks for consent to `names`.
pub fn request(names: &[&str]) -> String {
    format!("{REQUEST}{}", names.join(","))
}

/// The names that a plan or a publish's refusal asks consent to, if it asks for any.
pub fn requested_in(text: &str) -> Option<Vec<String>> {
    let names = text.lines().next_back()?.strip_prefix(REQUEST)?;
    Some(names.split(',').map(String::from).collect())
}

/// Whether the name stands for showing a table to more players, which destroys nothing.
pub fn only_reveals(name: &str) -> bool {
    name.starts_with("public:") || name.starts_with("rule:")
}

/// The name that limits consent to a world whose last publish still has this number. It is no action
/// of its own, since a primary of an earlier release would drop that without an answer.
pub fn only_after(last_publish: u64) -> String {
    format!("{ONLY_AFTER}{last_publish}")
}

/// Whether one of the `names` is an [`only_after`] of another publish than this one.
pub fn is_overtaken(names: &[String], last_publish: u64) -> bool {
    let current = only_after(last_publish);
    (names.iter()).any(|name| name.starts_with(ONLY_AFTER) && *name != current)
}
