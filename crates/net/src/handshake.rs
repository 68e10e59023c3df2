//! Both sides of the exchange that opens a connection to a storage server, and the refusal that
//! may end it later.

use onecopy_wire::frame::{self, Caller, FrameError, Greeting, Hello, WIRE_VERSION};
use onecopy_wire::{ClusterId, Member};

use crate::NetError;

/// The longest hello or greeting, so that a stranger cannot make a server hold more.
pub const MAX_FRAME: usize = 4096;

/// Starts the last frame of an open link, which says why it is closed. Every message starts with
/// the number of its variant, and none has this many.
const DISMISSAL: u8 = 0x7f;

pub fn dismissal(reason: &str) -> (u8, &str) {
    (DISMISSAL, reason)
}

/// Fails if a frame on an open link is a dismissal instead of a message.
pub fn check_not_dismissed(body: &[u8]) -> Result<(), NetError> {
    match body {
        [DISMISSAL, reason @ ..] => Err(NetError::Dismissed(frame::decode(reason)?)),
        _ => Ok(()),
    }
}

pub fn hello(cluster: ClusterId, caller: Caller) -> Hello {
    Hello { version: WIRE_VERSION, cluster, caller }
}

/// Who calls, if it speaks our version and means our cluster.
pub fn read_hello(body: &[u8], cluster: ClusterId) -> Result<Caller, NetError> {
    // The rest of another version's hello may not decode.
    let (version, _) = postcard::take_from_bytes(body).map_err(FrameError::from)?;
    if version != WIRE_VERSION {
        return Err(NetError::WrongVersion(version));
    }
    let hello: Hello = frame::decode(body)?;
    if hello.cluster != cluster {
        return Err(NetError::WrongCluster { wanted: hello.cluster, actual: cluster });
    }
    Ok(hello.caller)
}

/// Who answered, if it let us in.
pub fn read_greeting(body: &[u8]) -> Result<Member, NetError> {
    match frame::decode(body)? {
        Greeting::Welcome(member) => Ok(member),
        Greeting::Refused(reason) => Err(NetError::Refused(reason)),
    }
}
