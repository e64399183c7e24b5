//! The faults that take signals, which Windows lacks.

use std::process::ExitStatus;

use rustix::process::Signal;

use super::{LocalCluster, LocalError};

impl LocalCluster {
    /// Asks a node to stop, as a service manager would, and waits until it has.
    pub fn terminate(&mut self, node: usize) -> Result<ExitStatus, LocalError> {
        self.signal(node, Signal::TERM);
        self.wait_for_exit(node)
    }

    /// Freezes a node, with its sockets open.
    pub fn pause(&mut self, node: usize) {
        self.signal(node, Signal::STOP);
        self.nodes[node].paused = true;
    }

    /// Undoes [`LocalCluster::pause`].
    pub fn resume(&mut self, node: usize) {
        self.signal(node, Signal::CONT);
        self.nodes[node].paused = false;
    }

    fn signal(&mut self, node: usize, signal: Signal) {
        if let Some(process) = &mut self.nodes[node].process {
            process.signal(signal);
        }
    }
}
