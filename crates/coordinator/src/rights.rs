//! What each holder of a credential may ask of a coordinator. Anyone may read the map.

use onecopy_auth::{AuthError, Holder};
use onecopy_cluster::messages::Purpose;

pub fn check_purpose(holder: &Holder, purpose: Purpose) -> Result<(), AuthError> {
    let may = purpose != Purpose::Peer || matches!(holder, Holder::Coordinator(_));
    require(may, holder, "being a coordinator")
}

fn require(may: bool, holder: &Holder, what: &str) -> Result<(), AuthError> {
    if may {
        Ok(())
    } else {
        Err(AuthError::Forbidden { holder: holder.clone(), what: what.into() })
    }
}
