//! Keeps a tool's connections between its looks. A handshake costs a server far more than an answer.

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use onecopy_cluster::{ClusterFile, ServerEntry};
use onecopy_net::NetError;
use onecopy_net::admin::ServerClient;
use onecopy_wire::ServerId;

use crate::census::Census;
use crate::dialling::dial;
use crate::server_report::ServerReport;
use crate::status::ANSWER_TIMEOUT;

/// With those in use, that stays inside the usual `ulimit -n` of 1,024.
const MOST_IDLE: usize = 256;

/// For a tool that asks again and again.
#[derive(Default)]
pub struct Watch {
    idle: Mutex<Vec<(Dial, ServerClient)>>,
}

/// What a connection was made for: a server, its address, and the time for an answer.
type Dial = (ServerId, String, Duration);

/// A connection that goes back to its [`Watch`] after use.
pub(crate) struct Borrowed<'a> {
    owner: &'a Watch,
    kept: Option<(Dial, ServerClient)>,
}

impl Watch {
    /// What each of the file's servers says of itself. It asks no coordinator, so it is unverified.
    pub fn servers(&self, file: &ClusterFile) -> Vec<ServerReport> {
        let census = Census::take_by(self, file, ANSWER_TIMEOUT);
        file.servers.iter().map(|it| ServerReport::of(it, &census.servers[&it.id])).collect()
    }

    /// An idle connection if a dial would accept its other end now, or else a new one.
    pub(crate) fn connect(
        &self,
        file: &ClusterFile,
        server: &ServerEntry,
        patience: Duration,
    ) -> Result<Borrowed<'_>, NetError> {
        let wanted = (server.id, server.address.to_string(), patience);
        let idle = self.idle().extract_if(.., |it| it.0 == wanted).next();
        let client = match idle {
            Some((_, it))
                if it.is_open() && file.client_credential()?.check(&it.peer()).is_ok() =>
            {
                it
            }
            _ => dial(file, server, patience)?,
        };
        Ok(Borrowed { owner: self, kept: Some((wanted, client)) })
    }

    fn idle(&self) -> MutexGuard<'_, Vec<(Dial, ServerClient)>> {
        self.idle.lock().expect("nothing panics with the list")
    }
}

impl Deref for Borrowed<'_> {
    type Target = ServerClient;

    fn deref(&self) -> &ServerClient {
        &self.kept.as_ref().expect("only a drop takes it").1
    }
}

impl DerefMut for Borrowed<'_> {
    fn deref_mut(&mut self) -> &mut ServerClient {
        &mut self.kept.as_mut().expect("only a drop takes it").1
    }
}

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        let (kept, mut idle) = (self.kept.take().filter(|it| it.1.is_open()), self.owner.idle());
        if idle.len() < MOST_IDLE {
            idle.extend(kept);
        }
    }
}
