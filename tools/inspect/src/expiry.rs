//! Credentials that are in use, and end soon or have ended.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use onecopy_cluster::messages::Expiry;

use crate::words::{name_some, printable};
use crate::{Status, Warning};

/// How long before its end a credential needs attention.
const NOTICE: Duration = Duration::from_hours(7 * 24);

/// Whether it ends within a week, or has ended.
pub fn expires_soon(expiry: &Expiry) -> bool {
    expiry.at < unix_seconds() + NOTICE.as_secs()
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

pub(crate) fn warning(status: &Status) -> Option<Warning> {
    let all = BTreeSet::from_iter(status.coordinators.iter().flat_map(|it| &it.expiring.0));
    let soon = all.into_iter().filter(|it| expires_soon(it)).map(|Expiry { at, serial, user }| {
        let verb = if *at < unix_seconds() { "expired" } else { "expires" };
        let date = SystemTime::UNIX_EPOCH + Duration::from_secs(*at);
        let (user, date) = (printable(&user.to_string()), humantime::format_rfc3339_seconds(date));
        format!("{serial} of {user} ({verb} at {date})")
    });
    Some(Warning {
        code: "credential-expiring",
        cause: format!("in use: {}", name_some("credential", soon)?),
        remedy: "repeat its `onecopy credential issue`, copy the file over the old one, and revoke \
                 the old serial",
    })
}
