//! What a server's link to the coordinators decides. The process adds the threads and the sockets.

mod hearing;
mod lists;
mod proposals;
mod reports;
mod space;
mod stranded;

use std::time::Duration;

pub use self::hearing::LastAnswers;
pub use self::lists::{Basis, Lists, OtherBasis};
pub use self::proposals::Proposals;
pub use self::reports::ReportPace;
pub use self::space::SpaceReporter;
pub use self::stranded::Stranded;

/// How often a coordinator shows an idle link that it is still there.
pub const KEEPALIVE: Duration = Duration::from_secs(1);
/// For so many servers a coordinator has one thread that serves links, and one that witnesses writes.
pub const SERVERS_PER_LANE: usize = 192;
