//! A plan in words.

use super::Plan;
use std::collections::BTreeSet;
use std::fmt;

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct MigrationStep {
    pub text: String,
    pub destroys_data: bool,
    pub stops_clients: bool,
    /// The name by which the publisher must consent to it, if it does any of these or reveals data.
    pub consent: Option<String>,
}

impl Plan {
    /// The names that the publisher must consent to.
    pub fn consent_needed(&self) -> Vec<&str> {
        let names = self.steps.iter().filter_map(|step| step.consent.as_deref());
        Vec::from_iter(BTreeSet::from_iter(names))
    }

    pub fn destroys_data(&self) -> bool {
        self.steps.iter().any(|step| step.destroys_data)
    }

    /// The steps, in about `bytes_max` at most. Only those that need no consent are ever left out,
    /// so this is `None` if the others are too many.
    pub fn report(&self, bytes_max: usize) -> Option<String> {
        if self.steps.is_empty() {
            return Some("- replace the code; the schema stays the same".into());
        }
        let size = |step: &MigrationStep| step.to_string().len() + 1;
        let needed = self.steps.iter().filter(|step| step.consent.is_some());
        let mut room = Some(bytes_max.checked_sub(needed.map(size).sum())?);
        let shown = self.steps.iter().filter(|step| {
            step.consent.is_some() || {
                room = room.and_then(|room| room.checked_sub(size(step)));
                room.is_some()
            }
        });
        let mut lines = Vec::from_iter(shown.map(MigrationStep::to_string));
        if let left_out @ 1.. = self.steps.len() - lines.len() {
            lines.push(format!("- take {left_out} more steps that need no consent"));
        }
        Some(lines.join("\n"))
    }

    pub(super) fn note(&mut self, text: String) {
        self.add_step(text, false, None);
    }

    pub(super) fn add_loss(&mut self, name: String, text: String) {
        // A column and a conversion's parameter may raise the same question.
        if !self.steps.iter().any(|step| step.text == text) {
            self.add_step(text, true, Some(name));
        }
    }

    pub(super) fn add_disclosure(&mut self, name: String, text: String) {
        self.add_step(text, false, Some(name));
    }

    /// For a table or a call. Whoever agrees to destroy its data need not name it a second time.
    pub(super) fn stop_clients(&mut self, subject: &str, text: String) {
        let losses = self.steps.iter().filter(|step| step.destroys_data);
        let is_of_subject = |name: &&String| {
            let path = name.rsplit(':').next().unwrap_or_default();
            path.split('.').next() == Some(subject)
        };
        let named = losses.flat_map(|step| &step.consent).find(is_of_subject);
        self.steps.push(MigrationStep {
            text,
            destroys_data: false,
            stops_clients: true,
            consent: named.cloned().or(Some(format!("clients:{subject}"))),
        });
    }

    /// Dropping what holds no rows loses nothing.
    pub(super) fn add_drop(&mut self, rows: usize, name: String, text: String) {
        match rows {
            0 => self.note(text),
            _ => self.add_loss(name, text),
        }
    }

    fn add_step(&mut self, text: String, destroys_data: bool, consent: Option<String>) {
        self.steps.push(MigrationStep {
            text,
            destroys_data,
            stops_clients: false,
            consent,
        });
    }
}

impl fmt::Display for MigrationStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.consent, self.destroys_data) {
            (None, _) => write!(f, "- {}", self.text),
            (Some(_), true) => write!(f, "! {} (destroys data)", self.text),
            _ if self.stops_clients => write!(f, "! {} (stops clients)", self.text),
            (Some(_), false) => write!(f, "! {} (reveals data)", self.text),
        }
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.report(usize::MAX).expect("there is no limit"))
    }
}
