//! A renewal must name a lease that a node's sessions have named themselves, or it renews nothing.

use std::collections::BTreeSet;

use worldkeep_schema::{Codec, Reader};
use worldkeep_state::{Attachment, Input};

use super::{Verdict, check};

#[derive(Default)]
pub(crate) struct Leases(BTreeSet<u64>);

fn decode(inputs: &[u8]) -> impl Iterator<Item = Input> {
    let mut reader = Reader::new(inputs);
    std::iter::from_fn(move || Input::decode(&mut reader).ok())
}

impl Leases {
    /// Takes inputs as they leave their node.
    pub fn sent(&mut self, inputs: &[u8]) {
        for input in decode(inputs) {
            if let Input::Alive { node_boot }
            | Input::Open {
                attachment: Attachment { node_boot, .. },
                ..
            } = input
            {
                self.0.insert(node_boot);
            }
        }
    }

    /// Takes inputs as they reach a writer.
    pub fn arrived(&self, inputs: &[u8]) -> Verdict {
        for input in decode(inputs) {
            if let Input::Alive { node_boot } = input {
                check!(
                    OnlyTimeIsLost,
                    self.0.contains(&node_boot),
                    "lease {node_boot} is renewed, which no node has taken"
                );
            }
        }
        Ok(())
    }
}
