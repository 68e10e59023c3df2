//! Clears a suspect disk, on an operator's word.

use onecopy_cluster::{ClusterFile, ServerEntry};
use onecopy_wire::inspect::{Answer, Query};

use crate::census::{Silence, dial};
use crate::status::ANSWER_TIMEOUT;

/// Says whether the server's disk was suspect, or why the server did not answer.
pub fn clear_suspect(file: &ClusterFile, server: &ServerEntry) -> Result<bool, String> {
    let ask = || match dial(file, server, ANSWER_TIMEOUT)?.ask(&Query::ClearSuspect)? {
        Answer::Cleared { was_suspect } => Ok(was_suspect),
        other => Err(Silence::from(other)),
    };
    ask().map_err(|why| why.to_string())
}
