//! Scripted scenarios and random seeds, on the simulator.

mod admission;
#[cfg(debug_assertions)]
mod attachments;
#[cfg(debug_assertions)]
mod bad_links;
mod caches;
#[cfg(debug_assertions)]
mod clocks;
#[cfg(debug_assertions)]
mod clones;
#[cfg(debug_assertions)]
mod compression;
#[cfg(debug_assertions)]
mod damage;
mod disks;
#[cfg(debug_assertions)]
mod early_notes;
mod early_verdicts;
#[cfg(debug_assertions)]
mod fast_fence;
#[cfg(debug_assertions)]
mod files;
mod flat_cost;
mod gatherers;
mod guards;
#[cfg(debug_assertions)]
mod healing;
#[cfg(debug_assertions)]
mod hot_rows;
#[cfg(debug_assertions)]
mod lanes;
#[cfg(debug_assertions)]
mod late_recall;
#[cfg(debug_assertions)]
mod late_writes;
#[cfg(debug_assertions)]
mod majority;
mod many_markers;
mod many_servers;
#[cfg(debug_assertions)]
mod merges;
mod moves;
#[cfg(debug_assertions)]
mod node_lanes;
#[cfg(debug_assertions)]
mod notes;
mod open_blocks;
mod outages;
#[cfg(debug_assertions)]
mod pacer;
mod queues;
#[cfg(debug_assertions)]
mod races;
#[cfg(debug_assertions)]
mod read_ahead;
mod relays;
mod reordering;
mod resets;
mod resync;
#[cfg(debug_assertions)]
mod resync_hints;
mod riders;
mod rollbacks;
mod script;
mod scrub;
mod seals;
mod seeds;
#[cfg(debug_assertions)]
mod snapshots;
mod thin_clones;
#[cfg(debug_assertions)]
mod versions;
#[cfg(debug_assertions)]
mod warming;
#[cfg(debug_assertions)]
mod witnesses;
