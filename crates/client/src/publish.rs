//! What an administrator's program gives to publish a module.

#[derive(Clone, Debug, PartialEq)]
pub struct Publish {
    pub module: Vec<u8>,
    /// Counts for nothing, since it names no loss. See [`Client::publish_with_consent`](crate::Client::publish_with_consent).
    pub allow_data_loss: bool,
    /// Only plans the migration; the outcome is `Refusal::DryRun`.
    pub dry_run: bool,
}
