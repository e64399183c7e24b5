//! What a schema says of the names that publishes have moved.
//!
//! Two such facts are marks in a definition's `gone`, in a form that no name can have. A node of an earlier
//! release keeps those, where it would drop an attribute and then compute another checksum.

use crate::{CallDef, Schema, TableDef};

impl Schema {
    /// The call that had this one's name before it, and still says so.
    pub fn former_bearer(&self, call: &CallDef) -> Option<&CallDef> {
        (self.calls.iter()).find(|it| it.was.as_ref() == Some(&call.name) && it.name != call.name)
    }
}

impl CallDef {
    /// Whether another call had its name before.
    pub fn has_reused_name(&self) -> bool {
        (self.gone.iter()).any(|it| it.strip_prefix("reused:") == Some(&self.name))
    }

    pub fn mark_name_as_reused(&mut self) {
        add_mark(&mut self.gone, format!("reused:{}", self.name));
    }
}

impl TableDef {
    /// Whether a conversion came with the rename of this column, field or variant, so that values
    /// under the former name may mean something else.
    pub fn was_converted(&self, former_name: &str) -> bool {
        (self.gone.iter()).any(|it| it.strip_prefix("converted:") == Some(former_name))
    }

    pub fn mark_as_converted(&mut self, former_name: &str) {
        add_mark(&mut self.gone, format!("converted:{former_name}"));
    }
}

fn add_mark(gone: &mut Vec<String>, mark: String) {
    if let Err(at) = gone.binary_search(&mark) {
        gone.insert(at, mark);
    }
}
