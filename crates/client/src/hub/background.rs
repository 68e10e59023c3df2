//! The background thread, which keeps a node alive: it follows the map, renews leases and answers
//! recalls whenever no caller happens to, and says goodbye to the servers at the end. It also does
//! what takes every lane, and [relieves](super::relief) callers that are busy.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use onecopy_cluster::Control;
use onecopy_net::Poller;
use onecopy_node_rules::Node;
use onecopy_os::clock;
use onecopy_os::spin;
use onecopy_protocol::slices::Slices;
use onecopy_wire::Time;
use onecopy_wire::map::MapUpdate;
use onecopy_wire::session::ToServer;

use super::Hub;
use super::relief::Relief;
use crate::admission::Admission;
use crate::runtime::{Chore, Question, Runtime};

/// How long servers get to read a closing node's last messages. A server that misses them frees
/// the node's grants when the lease runs out.
const GOODBYE: Duration = Duration::from_millis(500);

/// Runs until the node is closed.
pub(crate) fn run(hub: &Hub, mut poller: Poller, updates: Receiver<MapUpdate>) {
    let served = serve(hub, &mut poller, updates);
    served.iter().for_each(|()| hub.close());
    if let Err(error) = served.and_then(|()| linger(hub, &mut poller)) {
        hub.common.fail(&error);
        hub.close();
    }
}

fn serve(hub: &Hub, poller: &mut Poller, updates: Receiver<MapUpdate>) -> io::Result<()> {
    let mut relief = Relief::default();
    while !hub.common.is_closed() {
        let is_relieving = relieve(hub, &mut relief);
        let next_look = hub.socket_owner.look_in(clock::now(), || hub.next_due.get());
        let next_look = if is_relieving { Time::ZERO } else { next_look };
        let arrived = !poller.wait(next_look.min(hub.alarm.get()))?.is_empty();
        updates.try_iter().for_each(|update| hub.on_map(&update));
        hub.common.take_chores().into_iter().for_each(|chore| do_chore(hub, chore));
        let (now, summoned) = (clock::now(), hub.socket_owner.take_summons());
        hub.heed_alarm(now);
        if arrived || summoned || now >= hub.next_due.get() {
            let has_woken = hub.take_turn(now);
            if (has_woken || summoned) && hub.socket_owner.background_listens() {
                poller.stay_awake(clock::now());
            }
        }
    }
    Ok(())
}

/// Takes one short stint if the callers want it, and tells whether they did.
fn relieve(hub: &Hub, relief: &mut Relief) -> bool {
    let began = clock::now();
    let may_poll = !hub.declines_relief.load(Relaxed) && spin::pays(began);
    let is_wanted = relief.is_wanted(began, &hub.divisible_work) && may_poll;
    if is_wanted {
        let lost = hub.relieve_callers(began);
        relief.note_stint((began, clock::now()), lost);
    }
    is_wanted
}

fn do_chore(hub: &Hub, chore: Chore) {
    match chore {
        Chore::FailWaiting => hub.admit(Admission::fail_all),
        Chore::EndLeases => {
            if let Some(jump) = hub.common.lease_clock.jump(clock::now()) {
                hub.each_lane(|runtime| runtime.drive(Node::on_clock_jump)).for_each(drop);
                hub.common.lease_clock.accept(jump);
            }
        }
        Chore::CheckOriginal(refused) => {
            let lower = hub.each_lane(|it| it.drive(|node, _| node.has_link_below(refused)));
            if lower.filter(|&has_one| has_one == Some(true)).count() == 0 {
                hub.common.note_copy();
            }
        }
        Chore::TellLanes(server, table) => {
            hub.each_lane(|it| it.drive(|node, io| node.note_lanes(io, server, &table)))
                .for_each(drop);
        }
        Chore::Answer(asker, question) => {
            let answer = answer(hub, question);
            hub.with_lane(asker.lane, |runtime| runtime.answer(asker, &answer));
        }
    }
}

fn answer(hub: &Hub, question: Question) -> ToServer<'static> {
    match question {
        Question::Inspect(id, scope) => {
            let page = Slices::frames(scope, |slice| {
                // Or this thread would have the lane again before its callers.
                spin::let_others_work();
                hub.shares.inspect(&slice, |lane, scope| {
                    let inspect =
                        |it: &mut Runtime| it.drive(|node, io| node.inspect(io.now, scope));
                    hub.with_lane(lane, inspect).unwrap_or_default()
                })
            });
            ToServer::Inspected(id, page)
        }
        Question::LastHeard(id, server) => {
            let lanes = hub.each_lane(|it| it.drive(|node, io| node.last_heard(io.now, server)));
            ToServer::LastHeard(id, lanes.flatten().flatten().min())
        }
    }
}

/// Fetches the volumes whenever an operation lies past one's known end, until the node is closed.
/// That blocks, so it has a thread of its own.
pub(crate) fn confirm_sizes(hub: &Hub, control: &Control, bell: Receiver<()>) {
    for () in bell {
        let unconfirmed = hub.admission.lock().unconfirmed();
        if let Some(unconfirmed) = unconfirmed {
            hub.on_map(&MapUpdate { volumes: control.volumes().ok(), ..MapUpdate::default() });
            hub.admit(|admission| admission.confirm_sizes(unconfirmed));
        }
    }
}

/// Waits for the servers to hang up, as closing a socket with unread bytes would reset it.
fn linger(hub: &Hub, poller: &mut Poller) -> io::Result<()> {
    let _dependant = hub.socket_owner.depend();
    let give_up = clock::now() + GOODBYE;
    while hub.each_lane(|runtime| runtime.has_links()).any(|it| it) && clock::now() < give_up {
        poller.wait(give_up.min(hub.next_due.get()))?;
        hub.take_turn(clock::now());
    }
    Ok(())
}
