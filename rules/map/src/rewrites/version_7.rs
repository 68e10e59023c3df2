//! The steps of a tool of version 7, which serve until the upgrade from it has been finalized.
//!
//! They name only a node, and that attaches by an order of its own, so a woken tool's steps pass.

use onecopy_protocol::guard::Guard;
use onecopy_wire::NodeId;
use onecopy_wire::map::{Volume, Volumes};
use onecopy_wire::rewrite::{Closure, Pairing, Rewrite};
use onecopy_wire::snapshot::SnapshotState;

use super::RewriteEdit;
use crate::{Refusal, volumes};

pub(super) fn step(
    volumes: &Volumes,
    volume: &mut Volume,
    (node, edit): (NodeId, &RewriteEdit),
    Rewrite { closure, mut pairing, rollbacks }: Rewrite,
) -> Result<Rewrite, Refusal> {
    let (id, name) = (volume.id, volume.name.clone());
    let is_attached = volume.attachment.is_some_and(|it| it.node == node);
    let is_own = is_attached && closure.is_some_and(|it| it.node == node);
    let closed = |is_replica, snapshot| Closure { node, is_replica, snapshot };
    let checked = |snapshot, or_doubtful| {
        let found = volumes.snapshots_of(id).iter().find(|it| it.id == snapshot);
        let found =
            found.filter(|it| it.state == SnapshotState::Named || or_doubtful && it.is_readable());
        found.map(|it| it.id).ok_or_else(|| Refusal::SnapshotGivenUp(name.clone()))
    };
    let source = |it: &Pairing| (it.cluster, it.volume);
    let closure = match (edit, closure) {
        (RewriteEdit::RollBack(_), Some(Closure { is_replica: true, .. })) => {
            return Err(Refusal::Replica(name));
        }
        (&RewriteEdit::RollBack(to), _) if is_attached || closure.is_some() => {
            closed(false, Some(checked(to, true)?))
        }
        (RewriteEdit::Promote, Some(Closure { snapshot: None, .. })) => {
            return Err(Refusal::NoWholeMoment(name));
        }
        (RewriteEdit::Promote, Some(it)) => {
            pairing.iter_mut().for_each(|pair| pair.promotions += u64::from(it.is_replica));
            closed(false, it.snapshot)
        }
        (RewriteEdit::Promote, None) => return Err(Refusal::NoReplica(name)),
        (RewriteEdit::Follow(..), Some(Closure { is_replica: false, .. })) => {
            return Err(Refusal::RollingBack(name));
        }
        (RewriteEdit::Follow(new, _), Some(it)) => {
            let own = pairing.as_mut().filter(|own| source(own) == source(new));
            own.ok_or(Refusal::Replica(name))?.interval = new.interval;
            closed(true, it.snapshot)
        }
        (RewriteEdit::Follow(new, None), None) if volume.importing => {
            (volume.importing, pairing) = (false, Some(*new.clone()));
            closed(true, None)
        }
        (&RewriteEdit::Follow(ref new, Some(present)), None) if is_attached => {
            let own = pairing.filter(|own| source(own) == source(new));
            if new.promotions <= own.map_or(0, |it| it.promotions)
                && Guard::OnlyLatestPromotedOverwrites.holds()
            {
                return Err(Refusal::NoReplica(name));
            }
            pairing = Some(*new.clone());
            closed(true, Some(checked(present, false)?))
        }
        (&RewriteEdit::Refit(blocks), Some(it)) if is_own => {
            let resized = volumes::resized(Volume { attachment: None, ..volume.clone() }, blocks)?;
            *volume = Volume { attachment: volume.attachment, ..resized };
            it
        }
        (&RewriteEdit::Receive(ref new, moment), Some(it)) if is_own && it.is_replica => {
            pairing = Some(*new.clone());
            closed(true, Some(checked(moment, false)?))
        }
        _ => return Err(Refusal::Attached(name)),
    };
    let is_new = !matches!(edit, RewriteEdit::Refit(_) | RewriteEdit::Receive(..));
    Ok(Rewrite { closure: Some(closure), pairing, rollbacks: rollbacks + u64::from(is_new) })
}
