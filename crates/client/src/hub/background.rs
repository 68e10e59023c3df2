//! The background thread, which keeps a node alive: it follows the map, renews leases and answers
//! recalls whenever no caller happens to, and says goodbye to the servers at the end.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use onecopy_cluster::Control;
use onecopy_net::Poller;
use onecopy_os::clock;
use onecopy_wire::Time;
use onecopy_wire::map::MapUpdate;

use super::Hub;
use crate::runtime::Runtime;

/// How long servers get to read a closing node's last messages. A server that misses them frees
/// the node's grants when the lease runs out.
const GOODBYE: Duration = Duration::from_millis(500);

/// Runs until the runtime is closed.
pub(crate) fn run(hub: &Hub, mut poller: Poller, updates: Receiver<MapUpdate>) {
    if let Err(error) = serve(hub, &mut poller, updates).and_then(|()| linger(hub, &mut poller)) {
        hub.with_runtime(|runtime| runtime.fail(&error));
    }
}

fn serve(hub: &Hub, poller: &mut Poller, updates: Receiver<MapUpdate>) -> io::Result<()> {
    loop {
        let next_look = hub.attendance.look_in(clock::now(), hub.deadline());
        let alarm = Time(hub.alarm.load(Relaxed));
        let arrived = !poller.wait(next_look.min(alarm))?.is_empty();
        for update in updates.try_iter() {
            hub.with_runtime(|runtime| runtime.on_map(update));
        }
        let summoned = hub.attendance.take_summons();
        if arrived || summoned || clock::now() >= hub.deadline().min(alarm) {
            let mut runtime = hub.lock();
            if runtime.is_closed() {
                hub.unlock(runtime);
                return Ok(());
            }
            runtime.turn();
            hub.alarm.store(runtime.next_expiry().0, Relaxed);
            if hub.unlock(runtime) || summoned {
                poller.stay_awake(clock::now());
            }
        }
    }
}

/// Fetches the volumes whenever an operation lies past one's known end, until the runtime is closed.
/// That blocks, so it has a thread of its own.
pub(crate) fn confirm_sizes(hub: &Hub, control: &Control, bell: Receiver<()>) {
    for () in bell {
        if let Some(unconfirmed) = hub.with_runtime(|runtime| runtime.unconfirmed()) {
            let volumes = control.volumes().ok();
            hub.with_runtime(|runtime| runtime.confirm_sizes(unconfirmed, volumes));
            hub.send();
        }
    }
}

/// Waits for the servers to hang up, as closing a socket with unread bytes would reset it.
fn linger(hub: &Hub, poller: &mut Poller) -> io::Result<()> {
    let _dependant = hub.attendance.depend();
    let give_up = clock::now() + GOODBYE;
    while hub.with_runtime(|runtime| runtime.has_links()) && clock::now() < give_up {
        poller.wait(give_up.min(hub.deadline()))?;
        hub.with_runtime(Runtime::turn);
    }
    Ok(())
}
