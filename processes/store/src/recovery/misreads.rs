//! Tells damage from a device that misreads, before a start gives anything up.
//!
//! Both give wrong bytes, so no read can tell them apart. But a head or a page has two copies, and
//! needs only one. So known bytes are written over the first, and must come back.

use onecopy_wire::block::mix;

use crate::device::{Buffer, Device, READ_ATTEMPTS, Slot, read_any};
use crate::error::Unusable;

/// Fails unless both `copies` truly hold nothing that `is_good`. The second is never changed.
pub fn confirm_lost(
    device: &dyn Device,
    copies: [Slot; 2],
    is_good: impl Fn(&Buffer) -> bool,
) -> Result<(), Unusable> {
    let check_wrong = |slots: &[Slot]| check_always(device, slots, |bytes| !is_good(bytes));
    check_wrong(&copies)?;
    let ([first, second], size) = (copies, device.slots()?);
    // A file that was cut short has no copy to spare.
    if first.max(second) >= size {
        return Ok(());
    }
    try_patterns(device, first, || check_wrong(&[second]))
}

/// Overwrites `slot`, and fails unless that reads back before and after `meanwhile`, as a fault may
/// come and go. A stuck bit agrees with one pattern, so its complement follows.
fn try_patterns(
    device: &dyn Device,
    slot: Slot,
    meanwhile: impl Fn() -> Result<(), Unusable>,
) -> Result<(), Unusable> {
    device.set_aside_urgently(slot..slot + 1)?;
    [0, u8::MAX].into_iter().try_for_each(|inversion| {
        let pattern = std::array::from_fn(|at| mix(at as u64) as u8 ^ inversion);
        device.write(&[(slot, Buffer(pattern).into())])?;
        device.sync()?;
        let check = || check_always(device, &[slot], |bytes| bytes.0 == pattern);
        check().and_then(|()| meanwhile()).and_then(|()| check())
    })
}

/// Fails if any of many reads of `slots` gives bytes that are not as expected.
fn check_always(
    device: &dyn Device,
    slots: &[Slot],
    is_expected: impl Fn(&Buffer) -> bool,
) -> Result<(), Unusable> {
    (0..READ_ATTEMPTS).try_for_each(|_| {
        let surprise = |bytes: Box<Buffer>| (!is_expected(&bytes)).then_some(Unusable::Misreads);
        read_any(device, slots, surprise)?.map_or(Ok(()), Err)
    })
}
