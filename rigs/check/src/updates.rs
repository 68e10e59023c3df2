//! Each update was written directly after the bytes that its function was given.

use onecopy_wire::Version;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::{Chain, Contradiction};
use crate::record::{Outcome, Value};
use crate::{Event, Evidence};

/// `events` are those of the chain's block.
pub(crate) fn check<'a>(
    evidence: &Evidence,
    events: &[Event],
    chain: &Chain<'a>,
) -> Result<(), Contradiction<'a>> {
    let written = || chain.range(Version::ZERO.next()..).map(|(_, link)| link);
    let seen: FxHashSet<_> = written().filter_map(|link| Some(link.value?.0)).collect();
    let is_unknown = |value| {
        events
            .iter()
            .any(|it| matches!(it.outcome, Outcome::Unknown { value: of, .. } if of == value))
    };
    let (mut before, mut successors) = (Some(Value::ZEROS), FxHashMap::default());
    for link in written() {
        if let Some((value, witness)) = link.value
            && let Some(&read) = evidence.made_from.get(&value)
        {
            // Nobody need have seen a write that was never answered.
            let may_be_unseen = || {
                !seen.contains(&read)
                    && (evidence.cut_off.contains(&read.writer) || is_unknown(read))
            };
            let rival = successors.insert(read, witness);
            if rival.is_some() || before != Some(read) && !may_be_unseen() {
                let events = rival.into_iter().chain([witness]).collect();
                return Err(Contradiction {
                    what: "an update did not follow what it read",
                    events,
                });
            }
        }
        before = link.value.map(|(value, _)| value);
    }
    Ok(())
}
