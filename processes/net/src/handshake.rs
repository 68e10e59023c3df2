//! Both sides of the exchange that opens a connection, and the refusal that
//! may end it later.

use onecopy_auth::{AuthError, Credential, Holder};
use onecopy_protocol::guard::Guard;
use onecopy_wire::frame::{self, Ballast, Caller, Greeting, Hello};
use onecopy_wire::version::{Build, ClusterVersion, Mismatch};
use onecopy_wire::{BLOCK_SIZE, Member, ServerId};
use serde::de::DeserializeOwned;

use crate::NetError;

/// The longest hello or greeting, so that a stranger cannot make a server hold more.
pub const MAX_FRAME: usize = 4096;
/// The same for the two frames of a probe that carry a block.
pub(crate) const MAX_BALLAST_FRAME: usize = MAX_FRAME + BLOCK_SIZE;

/// Starts the last frame of an open link, which says why it is closed. Every message starts with
/// the number of its variant, and none has this many.
const DISMISSAL: u8 = 0x7f;

pub(crate) fn dismissal(reason: &str) -> (u8, &str) {
    (DISMISSAL, reason)
}

/// Fails if a frame on an open link is a dismissal instead of a message.
pub(crate) fn check_not_dismissed(body: &[u8]) -> Result<(), NetError> {
    match body {
        [DISMISSAL, reason @ ..] => Err(NetError::Dismissed(frame::decode(reason)?)),
        _ => Ok(()),
    }
}

/// It fills even a jumbo packet.
pub(crate) fn ballast() -> Ballast {
    vec![0; BLOCK_SIZE + 1024]
}

/// Who has answered a probe, if this greeting is such an answer.
pub(crate) fn read_echo(body: &[u8]) -> Option<Member> {
    match frame::decode(body) {
        Ok(Greeting::Echo(member, _)) => Some(member),
        _ => None,
    }
}

/// The hello of a caller that names no epoch.
pub fn plain_hello<C>(own: &Credential, caller: C) -> Hello<C> {
    Hello { build: Build::THIS, cluster: own.cluster(), epoch: None, caller }
}

/// The hello in `body`, if it shares a version with us and means our cluster.
pub fn decode_hello<C: DeserializeOwned>(
    body: &[u8],
    own: &Credential,
) -> Result<Hello<C>, NetError> {
    // The rest of an earlier release's may not decode.
    let newest = frame::decode_start(body)?;
    if newest < ClusterVersion::OLDEST {
        return Err(Mismatch::Apart(Build::THIS, newest).into());
    }
    Build::THIS.agree_with(frame::decode_start(body)?)?;
    let hello: Hello<C> = frame::decode_start(body)?;
    if hello.cluster != own.cluster() {
        return Err(NetError::WrongCluster { wanted: hello.cluster, actual: own.cluster() });
    }
    Ok(hello)
}

pub(crate) fn hello(own: &Credential, caller: Caller) -> Hello {
    let epoch = own.epoch().filter(|_| matches!(caller, Caller::Node { .. } | Caller::Server(_)));
    Hello { epoch, ..plain_hello(own, caller) }
}

/// Who calls, if it follows our epoch and is what `holder` may be.
pub(crate) fn caller_of(
    hello: Hello,
    own: &Credential,
    holder: &Holder,
) -> Result<Caller, NetError> {
    let is_itself = *holder == own.holder();
    if hello.epoch.is_some_and(|epoch| Some(epoch) != own.epoch())
        && !is_itself
        && Guard::CallerOfOwnEpoch.holds()
    {
        return Err(NetError::OtherEpoch);
    }
    match (hello.caller, holder) {
        (Caller::Node { node, dial, label, route }, Holder::Node(..) | Holder::Admin(_)) => {
            Ok(Caller::Node { node: holder.node_id(node), dial, label, route })
        }
        (Caller::Node { .. }, _) => Err(holder.may_not("being a database node").into()),
        (Caller::Server(it), Holder::Server(id)) if it.member.server == *id => {
            Ok(Caller::Server(it))
        }
        (Caller::Server(it), _) => {
            Err(holder.may_not(format!("being server {}", it.member.server)).into())
        }
        (caller @ (Caller::Relay(_) | Caller::Probe(_)), Holder::Node(..)) => Ok(caller),
        (Caller::Relay(to), Holder::Server(_)) if own.holder() == Holder::Server(to) => {
            Ok(Caller::Relay(to))
        }
        // The server lets it only list its own volumes.
        (Caller::Admin, Holder::Node(..)) => Ok(Caller::Admin),
        // A server asks itself for its metrics.
        (Caller::Admin, _) if is_itself => Ok(Caller::Admin),
        (tool, _) => Ok(holder.check_inspector().map(|()| tool)?),
    }
}

/// Who answered, if it let us in.
pub(crate) fn read_greeting(body: &[u8], wanted: ServerId) -> Result<(Member, Build), NetError> {
    match frame::decode(body)? {
        Greeting::Welcome(member, build) if member.server == wanted => Ok((member, build)),
        Greeting::Welcome(member, _) => {
            let [wanted, actual] = [wanted, member.server].map(Holder::Server);
            Err(AuthError::WrongPeer { wanted, actual }.into())
        }
        Greeting::Echo(..) => Err(NetError::Refused("it took the hello for a probe".into())),
        Greeting::Lanes(table) => Err(NetError::OtherLanes(table)),
        Greeting::OtherEpoch => Err(NetError::OtherEpoch),
        Greeting::Copy => Err(NetError::Copy),
        Greeting::Refused(reason) => Err(NetError::Refused(reason)),
    }
}
