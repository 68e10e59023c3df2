//! Real processes under faults. `nodes` and `mixed` are runs of `onecopy chaos` under each of its
//! loads. The others each stage one order of events with that rig's moves.

#[path = "../common/mod.rs"]
mod common;

mod cut_off;
mod deleted;
mod deposed;
mod detached;
mod lone;
mod majority;
mod mixed;
mod nodes;
mod one_way;
mod planted;
mod refusals;
mod rig;
mod scrub;
mod stranded;
mod timings;
