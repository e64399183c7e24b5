//! How a plan asks for consent. A publish's outcome is text, and its last line names all that the
//! plan would lose or reveal, in the words that agree to it.

const REQUEST: &str = "To consent, publish with --allow-data-loss=";

/// The line that asks for consent to `names`.
pub fn request(names: &[&str]) -> String {
    format!("{REQUEST}{}", names.join(","))
}

/// The names that a plan or a publish's refusal asks consent to, if it asks for any.
pub fn requested_in(text: &str) -> Option<Vec<String>> {
    let names = text.lines().next_back()?.strip_prefix(REQUEST)?;
    Some(names.split(',').map(String::from).collect())
}

/// Whether the name stands for showing a table to more players, or for stopping older clients.
pub fn destroys_nothing(name: &str) -> bool {
    (["public:", "rule:", "clients:"].iter()).any(|kind| name.starts_with(kind))
}
