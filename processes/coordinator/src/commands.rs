//! Lets a call in or refuses it, and gives the access log its line.

use onecopy_access_log::{Caller, Deed, Event, record};
use onecopy_auth::AuthError;
use onecopy_cluster::messages::{Answer, Call};
use onecopy_map_rules::Refusal;

use crate::framed::Framed;
use crate::rights::Demand;

/// A call that was allowed. A command's line is written when this is dropped, so also if its caller
/// has gone.
pub struct Admitted {
    line: Option<(Caller, Deed)>,
    outcome: String,
}

pub fn admit(framed: &Framed, call: &Call) -> Result<Admitted, AuthError> {
    let mut admitted = Admitted { line: None, outcome: "unknown".into() };
    let Some(demand) = Demand::of(call) else { return Ok(admitted) };
    if let Err(refusal) = demand.check(&framed.peer().holder) {
        record(Event::Refusal, framed.logged_caller(), demand.deed, &refusal.to_string());
        return Err(refusal);
    }
    admitted.line = demand.is_command.then(|| (framed.logged_caller(), demand.deed));
    Ok(admitted)
}

impl Admitted {
    /// Nothing was done about it.
    pub fn pass_over(mut self) {
        self.line = None;
    }

    pub fn end(mut self, answer: &Result<Answer, String>) {
        self.outcome = match answer {
            // Its sender looks again, and then repeats it.
            Ok(Answer::Executed(Err(Refusal::Stale))) => return self.pass_over(),
            Ok(Answer::Executed(Err(refusal))) => format!("failed: {refusal}"),
            Ok(Answer::VotersChanged(Err(cause))) => format!("failed: {cause}"),
            Ok(Answer::TryAgain(cause)) | Err(cause) => format!("unknown: {cause}"),
            Ok(_) => "done".into(),
        };
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        if let Some((caller, deed)) = self.line.take() {
            record(Event::Command, caller, deed, &self.outcome);
        }
    }
}
