//! How much memory this node has, and what it tells the cluster and its operator of that.

pub(crate) mod exhausted_start;
pub(crate) mod watch;

pub(crate) use watch::keep_watching_use;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::time::sleep;
use worldkeep_api::TableSize;
use worldkeep_cluster::{Event, Role};
use worldkeep_config::NodeConfig;
use worldkeep_logic::WasmCompiler;
use worldkeep_parts::{MORE_MEMORY, NodeMemory, ToReplica};
use worldkeep_state::{
    EDGE_OTHER_USES_BYTES, Input, OTHER_USES_BYTES, World, drafted_table, memory_of,
};
use worldkeep_system::Limit;

use crate::node::Node;
use crate::threads::{Envelope, visit};
use crate::{HeldWorld, NodeError, process};

const MIB: u64 = 1 << 20;
const USABLE_BYTES_MIN: u64 = 64 * MIB;
const OTHER_THREADS: u64 = 10;
/// A limit on data counts a thread's whole stack, and the allocator's pages that it has only begun.
const THREAD_DATA_BYTES: u64 = WasmCompiler::THREAD_STACK_BYTES as u64 + 3 * MIB;
/// The C library reserves a heap for each thread.
const THREAD_ADDRESS_BYTES: u64 = 64 * MIB;
/// For the program, the heaps of small threads, and the instances of modules.
const OTHER_ADDRESS_BYTES: u64 = 1024 * MIB;
/// What a busy thread's half-used huge pages take.
const THREAD_HUGE_PAGE_BYTES: u64 = 5 * MIB;
/// No share of memory counts those, so they must fit in this part, which is half of the least reserve.
const HUGE_PAGES_PART: u64 = 16;
const CHECK_PERIOD: Duration = Duration::from_millis(200);
const TABLES_SHOWN_MAX: usize = 10;

/// Set at a node's start. It is the process's, as the limits are.
pub(crate) static BUDGET: OnceLock<MemoryBudget> = OnceLock::new();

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

/// What the machine has beyond what this process holds.
pub(crate) fn unused_bytes() -> u64 {
    machine_bytes().map_or(u64::MAX / 2, |all| {
        all.saturating_sub(process::resident_bytes())
    })
}

/// What limits on the process count for its threads, though little of it is ever touched.
#[derive(Clone, Copy, Default)]
struct Reserves {
    data_bytes: u64,
    address_bytes: u64,
    /// These are resident, and no limit is charged for them ahead.
    huge_page_bytes: u64,
}

impl Reserves {
    fn of(session_threads: usize) -> Self {
        // Each session thread has a second one for its tunnels.
        let threads = 2 * session_threads as u64 + OTHER_THREADS;
        let data_bytes = threads * THREAD_DATA_BYTES;
        Reserves {
            data_bytes,
            address_bytes: data_bytes + threads * THREAD_ADDRESS_BYTES + OTHER_ADDRESS_BYTES,
            huge_page_bytes: threads * THREAD_HUGE_PAGE_BYTES,
        }
    }
}

/// The memory that a node may use, and how it is shared out.
#[derive(Clone, Copy)]
pub(crate) struct MemoryBudget {
    reserves: Reserves,
    pub usable_bytes: u64,
}

impl MemoryBudget {
    pub fn new(setting_mib: Option<u64>, session_threads: usize) -> Result<Self, NodeError> {
        let reserves = Reserves::of(session_threads);
        if let Some(mib) = setting_mib {
            return Ok(MemoryBudget {
                reserves,
                usable_bytes: mib.saturating_mul(MIB),
            });
        }
        let mut usable_bytes = machine_bytes().unwrap_or(u64::MAX);
        for (name, resource, overhead) in [
            ("data (ulimit -d)", Limit::DataBytes, reserves.data_bytes),
            (
                "addresses (ulimit -v)",
                Limit::AddressBytes,
                reserves.address_bytes,
            ),
        ] {
            let Some(limit) = resource.get() else {
                continue;
            };
            let needed = overhead + USABLE_BYTES_MIN;
            if limit < needed {
                return Err(NodeError::MemoryLimit(name, session_threads, needed / MIB));
            }
            usable_bytes = usable_bytes.min(limit - overhead);
        }
        Ok(MemoryBudget {
            reserves,
            usable_bytes,
        })
    }

    /// Whether it cannot spare what an allocator keeps for each thread: half-used huge pages, and freed memory.
    pub fn is_small(self) -> bool {
        self.usable_bytes < HUGE_PAGES_PART * self.reserves.huge_page_bytes
    }

    pub fn edge_bytes_max(self) -> u64 {
        let usable = self.usable_bytes;
        usable - (EDGE_OTHER_USES_BYTES as u64).clamp(usable / 8, usable / 2)
    }

    fn kept_back_bytes(self) -> u64 {
        (OTHER_USES_BYTES as u64).clamp(self.usable_bytes / 8, self.usable_bytes / 2)
    }

    pub fn world_bytes_max(self) -> u64 {
        self.usable_bytes - self.kept_back_bytes()
    }

    /// Whether a world of this size would have less than half of the last eighth left.
    pub fn is_outgrown(self, world_bytes: usize) -> bool {
        world_bytes as u64 > self.world_bytes_max() / 16 * 15
    }

    /// Logouts and outcomes can each take a world 1/16 past its limit, and its backup must fit the
    /// voters that held it.
    pub fn restore_bytes_max(self) -> u64 {
        self.world_bytes_max()
            .saturating_add(self.world_bytes_max() / 8)
    }

    /// For a new module. It must still compile when the world has grown to its limit.
    pub fn compiler_bytes_max(self) -> u64 {
        self.kept_back_bytes().clamp(256 * MIB, 2048 * MIB)
    }
}

/// The size of a world at which this node gives it up, rather than run out of memory.
pub(crate) fn of_node(
    config: &NodeConfig,
    budget: MemoryBudget,
    session_threads: usize,
) -> NodeMemory {
    let size = |bytes: u64| usize::try_from(bytes).unwrap_or(usize::MAX);
    if config.id.is_some() {
        // A world that keeps to its limit may need this voter, so it then goes by what it really has,
        // and not by its setting. Where the limits seem to leave it nothing, only the setting has let it start.
        let real = MemoryBudget::new(None, session_threads).unwrap_or(budget);
        return NodeMemory::Voter {
            limit: size(budget.world_bytes_max()),
            bytes_max: size(real.usable_bytes - real.kept_back_bytes() / 2),
        };
    }
    NodeMemory::Edge {
        bytes_max: size(budget.edge_bytes_max()),
        name: edge_name(config),
    }
}

fn edge_name(config: &NodeConfig) -> String {
    let address = config.clients.listen;
    match System::host_name() {
        Ok(host) if address.ip().is_unspecified() => format!("{host}:{}", address.port()),
        _ => address.to_string(),
    }
}

/// The largest first.
pub(crate) fn largest_tables(world: &World) -> Vec<TableSize> {
    let tables = table_sizes(world).into_iter().filter(|it| it.rows > 0);
    tables.take(TABLES_SHOWN_MAX).collect()
}

/// The largest comes first.
pub(crate) fn table_sizes(world: &World) -> Vec<TableSize> {
    let mut tables = Vec::from_iter(world.store().tables());
    tables.sort_by_key(|table| std::cmp::Reverse(memory_of(table)));
    let sizes = tables.iter().map(|table| TableSize {
        name: match drafted_table(table.def().id) {
            Some(_) => format!("{} (draft)", table.def().name),
            None => table.def().name.clone(),
        },
        rows: table.len() as u64,
        bytes: memory_of(table) as u64,
    });
    sizes.collect()
}

impl Node {
    pub async fn held_world(&self) -> Option<HeldWorld> {
        let is_voter = self.config.id.is_some();
        let held = visit(&self.router.committed, move |committed| {
            let world = committed.world()?;
            let bytes = match is_voter {
                true => world.least_voter_bytes(),
                false => world.edge_bytes(),
            };
            Some((world.format_level(), bytes as u64))
        });
        held.await.map(|(format_level, bytes)| HeldWorld {
            format_level,
            bytes,
            memory_bytes: BUDGET.get().expect("the node has started").usable_bytes,
        })
    }

    /// Has the world record this voter's limit, and forget those of voters that were replaced.
    pub async fn keep_memory_limit_known(self: Arc<Self>) {
        let budget = BUDGET.get().expect("the node has started");
        let Some(voter) = self.config.id else {
            return self.keep_lowered_edge_limit_known(budget).await;
        };
        let usual = budget.world_bytes_max();
        tracing::info!(
            memory_mib = budget.usable_bytes / MIB,
            world_mib_max = usual / MIB,
            "found this voter's memory"
        );
        let event = ToReplica::Event(Event::WorldBytesMax(usual));
        self.router.replica.send(Envelope::Mail(event));
        loop {
            let status = self.replica_status().await;
            let machines = (status.voters.iter())
                .chain(&status.spares)
                .chain(&status.copies);
            let voters = machines.clone().map(|voter| voter.member.id.0);
            let voters = Vec::from_iter(voters.filter(|_| status.role == Role::Primary));
            // A spare or a copy that the world has outgrown would make it full at once, and keep all players out.
            let has_seat = status.role.is_voter();
            let known = visit(&self.router.committed, move |it| {
                // The replica serves once it has handed the log over, which may not be applied yet.
                let world = it.world().filter(|_| it.status().serving)?;
                let own = watch::world_limit(usual, world.memory_bytes() as u64);
                (has_seat || !budget.is_outgrown(world.memory_bytes()))
                    .then(|| (own, world.voter_limits(), world.are_limits_binding()))
            });
            let known = known.await;
            // A process that was short of memory has lowered its limit, and cannot raise it once it has ended.
            for machine in machines.filter(|_| status.role == Role::Primary) {
                let voter = machine.member.id.0;
                if let Some(size_bytes_max) = machine.world_bytes_max_when_back
                    && let Some((_, known, _)) = &known
                    && known.get(&voter).is_some_and(|it| *it < size_bytes_max)
                {
                    self.router.send_to_writer(&Input::MemoryLimit {
                        voter,
                        size_bytes_max,
                        voters: Vec::new(),
                    });
                }
            }
            if let Some((size_bytes_max, known, are_binding)) = known
                && (!are_binding
                    || known.get(&voter) != Some(&size_bytes_max)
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

    /// The committed state reports an edge's usual limit. Of two under one name, the writer takes the lower.
    async fn keep_lowered_edge_limit_known(&self, budget: &MemoryBudget) {
        let (name, usual) = (edge_name(&self.config), budget.edge_bytes_max());
        loop {
            let size = visit(&self.router.committed, |it| {
                it.world().map(World::edge_bytes)
            });
            let limit = size.await.map(|it| watch::world_limit(usual, it as u64));
            if let Some(bytes_max) = limit.filter(|&it| it < usual) {
                let name = name.clone();
                (self.router).send_to_writer(&Input::EdgeLimit { name, bytes_max });
            }
            sleep(CHECK_PERIOD).await;
        }
    }

    /// Logs when growth begins to be refused or the node gives up its world, and when there is room again.
    pub async fn keep_reporting_memory(self: Arc<Self>) {
        let mut reported = None;
        loop {
            let lack = self.lack_of_memory().await;
            match &lack {
                _ if lack == reported => {}
                Some(lack) => tracing::warn!("{lack}"),
                None => tracing::info!("this node is no longer short of memory"),
            }
            reported = lack;
            sleep(5 * CHECK_PERIOD).await;
        }
    }

    async fn lack_of_memory(&self) -> Option<String> {
        let awaited = self.replica_status().await.waiting_for;
        if let Some(awaited) = awaited.filter(|it| it.starts_with(MORE_MEMORY)) {
            return Some(format!("this node does not serve, and waits for {awaited}"));
        }
        self.config.id?;
        let refusal = visit(&self.router.voter.writer, |it| it.memory_refusals().1).await?;
        let nodes = visit(&self.router.committed, |it| {
            it.world()?.nodes_that_limit_growth()
        });
        Some(
            nodes
                .await
                .map_or(refusal.clone(), |it| format!("{refusal}; {it}")),
        )
    }
}
