//! What a storm that deletes servers' files leaves for an operator.

use onecopy_protocol::timing::LEASE;
use onecopy_wire::map::ShardEntry;

use crate::check::{Promise, Verdict, ensure};
use crate::dice::ms;
use crate::{Fault, Host, Sim};

/// Writes off each server that was stopped while its deleted files were a shard's last disk in
/// sync. Every other shard must heal by itself, and keep every write.
pub fn write_off(sim: &mut Sim) -> Verdict {
    sim.repair()?;
    let has_left = sim.run_until(ms(60_000), |sim| sim.servers.iter().all(|it| !it.is_fileless))?;
    ensure(has_left, Promise::Progress, || "a server runs on without its files".into())?;
    sim.set_load(None);
    sim.await_idle()?;
    // Until their leases end, nodes rightly answer with the writes that are about to be given up.
    sim.run_for(LEASE * 2)?;
    for at in std::mem::take(&mut sim.stopped_without_files) {
        let is_gone = |entry: &ShardEntry| {
            entry.in_sync().any(|it| it.server.0 as usize == at)
                && !entry.in_sync().any(|it| sim.has_its_disk(it))
        };
        if sim.map().shards.iter().any(is_gone) {
            sim.inject(&[Fault::WriteOff(at), Fault::Start(Host::Server(at))])?;
        }
    }
    Ok(())
}
