//! How large a world this voter can hold, and what it tells the cluster and its operator of that.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::time::sleep;
use worldkeep_admin::TableSize;
use worldkeep_cluster::Role;
use worldkeep_state::{Input, World, drafted_table, memory_of};

use crate::node::Node;
use crate::threads::visit;

const MIB: u64 = 1 << 20;
/// For the program, the module, and the buffers of the log, the links and the clients. A large
/// machine leaves more, since the allocator's waste grows with the world.
const OTHER_USES_BYTES: u64 = 512 * MIB;
/// Each instance of a module reserves over 4 GiB of addresses, and there can be three.
const SANDBOX_ADDRESS_BYTES: u64 = 13 << 30;
const CHECK_PERIOD: Duration = Duration::from_millis(200);
const TABLES_SHOWN_MAX: usize = 10;

/// The machine's memory, or the cgroup's limit if that is less.
fn machine_bytes() -> Option<u64> {
    let mut system = System::new().ok()?;
    system.refresh_memory();
    let pid = sysinfo::Pid::from_u32(std::process::id());
    let only_this = ProcessesToUpdate::Some(&[pid]);
    system.refresh_processes_specifics(only_this, false, ProcessRefreshKind::nothing());
    let cgroup = system.process(pid).and_then(|it| it.cgroup_limits());
    let bytes = cgroup.map_or(system.total_memory(), |limits| limits.total_memory);
    Some(bytes).filter(|&bytes| bytes > 0)
}

fn usable_bytes() -> u64 {
    let addresses = getrlimit(Resource::As).current;
    let limits = [
        machine_bytes(),
        getrlimit(Resource::Data).current,
        addresses.map(|limit| limit.saturating_sub(SANDBOX_ADDRESS_BYTES).max(limit / 16)),
    ];
    limits.into_iter().flatten().min().unwrap_or(u64::MAX)
}

fn world_bytes_max(usable_bytes: u64) -> u64 {
    usable_bytes - OTHER_USES_BYTES.clamp(usable_bytes / 8, usable_bytes / 2)
}

/// The largest first.
pub(crate) fn largest_tables(world: &World) -> Vec<TableSize> {
    let mut tables = Vec::from_iter(world.store().tables().filter(|table| !table.is_empty()));
    tables.sort_by_key(|table| std::cmp::Reverse(memory_of(table)));
    let sizes = tables.iter().take(TABLES_SHOWN_MAX).map(|table| TableSize {
        name: match drafted_table(table.def().id) {
            Some(_) => format!("{} (draft)", table.def().name),
            None => table.def().name.clone(),
        },
        bytes: memory_of(table) as u64,
    });
    sizes.collect()
}

impl Node {
    /// Has the world record this voter's limit, and forget those of voters that were replaced.
    pub async fn keep_memory_limit_known(self: Arc<Self>) {
        let Some(voter) = self.config.id else { return };
        let setting = self.config.memory_mib.map(|mib| mib.saturating_mul(MIB));
        let usable = setting.unwrap_or_else(usable_bytes);
        let size_bytes_max = world_bytes_max(usable);
        tracing::info!(
            memory_mib = usable / MIB,
            world_mib_max = size_bytes_max / MIB,
            "found this voter's memory"
        );
        loop {
            let status = self.replica_status().await;
            let voters = status.voters.iter().map(|voter| voter.member.id.0);
            let voters = Vec::from_iter(voters.filter(|_| status.role == Role::Primary));
            let known = visit(&self.router.committed, |it| {
                it.world().map(World::voter_limits)
            });
            if let Some(known) = known.await.filter(|_| status.serving)
                && (known.get(&voter) != Some(&size_bytes_max)
                    || !voters.is_empty() && known.keys().any(|id| !voters.contains(id)))
            {
                self.router.send_to_writer(&Input::MemoryLimit {
                    voter,
                    size_bytes_max,
                    voters,
                });
            }
            sleep(CHECK_PERIOD).await;
        }
    }

    /// Logs when growth begins to be refused, and when there is room again.
    pub async fn keep_reporting_memory(self: Arc<Self>) {
        let mut reported = None;
        while self.config.id.is_some() {
            let writer = &self.router.voter.writer;
            let refusal = visit(writer, |writer| writer.memory_refusals().1).await;
            match &refusal {
                _ if refusal == reported => {}
                Some(refusal) => tracing::warn!("{refusal}"),
                None => tracing::info!("this voter no longer refuses growth"),
            }
            reported = refusal;
            sleep(5 * CHECK_PERIOD).await;
        }
    }
}
