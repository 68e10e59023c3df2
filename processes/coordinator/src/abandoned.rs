//! Deletes the temporary snapshots that no tool reads any more, before they fill the disks.
//!
//! Only the leader's memory has the tools' signs of life, so a new leader gives each its time anew.

use std::collections::BTreeMap;
use std::convert::Infallible;

use onecopy_cluster::messages::{ABANDONED_AFTER, STILL_READING};
use onecopy_map_rules::{Action, Order, SnapshotEdit};
use onecopy_wire::map::Volumes;
use onecopy_wire::{Time, VolumeId};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::node::Node;

/// When each temporary snapshot was first seen, or last asked for.
#[derive(Default)]
pub struct Readers(Mutex<BTreeMap<VolumeId, Time>>);

impl Readers {
    pub fn note(&self, snapshot: VolumeId, now: Time) {
        self.0.lock().entry(snapshot).and_modify(|it| *it = now);
    }

    fn deletions_due(&self, volumes: &Volumes, now: Time) -> Vec<Action> {
        let (mut heard, mut due) = (self.0.lock(), Vec::new());
        let before = std::mem::take(&mut *heard);
        for volume in volumes.by_id.values() {
            let needed = volumes.closure(volume.id).and_then(|it| it.snapshot);
            let all = volumes.snapshots_of(volume.id).iter();
            for it in all.filter(|it| it.is_temporary() && it.is_live() && Some(it.id) != needed) {
                let last = *heard.entry(it.id).or_insert(*before.get(&it.id).unwrap_or(&now));
                if now - last >= ABANDONED_AFTER {
                    let edit = SnapshotEdit::Delete(it.id);
                    due.push(Action::Snapshot { volume: volume.into(), edit });
                }
            }
        }
        due
    }
}

pub async fn delete_while_leading(node: &Node) -> Infallible {
    loop {
        sleep(STILL_READING).await;
        if node.reign.borrow().is_none() {
            node.readers.0.lock().clear();
            continue;
        }
        let due = {
            let ledger = node.machine.ledger.borrow();
            node.readers.deletions_due(&ledger.state.map().volumes, node.uptime())
        };
        for action in due {
            let basis = node.machine.ledger.borrow().state.basis(&action);
            let order = Order { id: onecopy_os::random::number(), basis, action };
            // If it fails, it is due again.
            node.proposals.execute(order).await;
        }
    }
}
