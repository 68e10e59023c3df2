//! Serves `/metrics`, `/livez` and `/readyz` for a storage server or a coordinator.
//!
//! It has its own threads and port, and learns all that it shows by asking its process as a tool
//! would. So it shares no lock with the data path, and it sees a stuck process as callers do. It
//! shows counts, states and the names of volumes and credentials, but no block. The figures go only
//! to a caller with one of the cluster file's tokens, unless the file opens them to all.

mod coordinator;
mod http;
mod metrics;
mod server;

use std::io;
use std::time::{Duration, Instant};

use onecopy_auth::TokenDigest;
use onecopy_cluster::{Address, ClusterFile, Role};
use onecopy_net::socket::ClosedPort;
use parking_lot::Mutex;

use crate::http::{Request, Response};
use crate::metrics::Metrics;

/// However often it is asked, it asks its process no more often than this.
const FRESH: Duration = Duration::from_millis(100);

const WRONG_TOKEN: &str = "send metrics.token as a bearer token";
const NO_TOKEN: &str = "the cluster file lists no token; run `onecopy credential issue metrics`, \
                        or set open_metrics = true";

/// How a process is.
enum Health {
    Ready,
    /// It runs, and this is why it should not be relied on yet.
    Unready(String),
    /// It does not answer, and a restart may help.
    Stuck,
}

/// One look at a process.
type Reading = (Health, Metrics);

/// Serves for as long as the process lives, if its entry has a `metrics` address.
///
/// A failure is only logged. Storage must not stop for want of monitoring, which notices by itself.
pub fn start(file: &ClusterFile, role: Role) {
    let started = match role {
        Role::Server(id) => file.server(id).ok().and_then(|entry| {
            Some(serve(file, entry.metrics.as_ref()?, server::reader(file.clone(), entry.clone())))
        }),
        Role::Coordinator(id) => file.coordinator(id).ok().and_then(|entry| {
            let address = entry.metrics.as_ref()?;
            Some(serve(file, address, coordinator::reader(file.clone(), entry.clone())))
        }),
    };
    if let Some(Err(cause)) = started {
        tracing::warn!("{role} serves no metrics: {cause}; check `metrics` in the cluster file");
    }
}

fn serve(
    file: &ClusterFile,
    address: &Address,
    read: impl FnMut() -> Reading + Send + 'static,
) -> io::Result<()> {
    let listener = ClosedPort::claim(address.to_bind())?.listen()?;
    listener.set_nonblocking(false)?;
    let state = Mutex::new((read, None::<(Instant, Reading)>));
    let (tokens, is_open) = (file.metrics_tokens.clone(), file.open_metrics);
    http::serve(listener, move |Request { path, token }| {
        let is_known = |token: &String| tokens.contains(&TokenDigest::of(token.as_bytes()));
        if path == "/metrics" && !is_open && !token.as_ref().is_some_and(is_known) {
            let next_step = if tokens.is_empty() { NO_TOKEN } else { WRONG_TOKEN };
            return Response::text("403 Forbidden", next_step);
        }
        let (read, latest) = &mut *state.lock();
        latest.take_if(|(taken, _)| taken.elapsed() > FRESH);
        let (_, (health, metrics)) = latest.get_or_insert_with(|| {
            let (health, mut metrics) = read();
            let is_ready = matches!(health, Health::Ready);
            metrics.gauge("ready", "Whether /readyz succeeds", u64::from(is_ready));
            (Instant::now(), (health, metrics))
        });
        respond(path, health, metrics)
    })
}

fn respond(path: &str, health: &Health, metrics: &Metrics) -> Response {
    const UNAVAILABLE: &str = "503 Service Unavailable";
    match (path, health) {
        ("/metrics", _) => Response { status: "200 OK", kind: Metrics::KIND, body: metrics.text() },
        ("/livez" | "/readyz", Health::Stuck) => Response::text(UNAVAILABLE, "it does not answer"),
        ("/readyz", Health::Unready(why)) => Response::text(UNAVAILABLE, why),
        ("/livez" | "/readyz", _) => Response::text("200 OK", "ok"),
        _ => Response::text("404 Not Found", "try /metrics, /livez or /readyz"),
    }
}
