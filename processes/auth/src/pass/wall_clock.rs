//! Tests expiry under a wall clock that is set while the process runs.

use std::cell::Cell;

use super::*;

const DAY: i64 = 86_400;

thread_local!(static SECONDS_AHEAD: Cell<i64> = const { Cell::new(0) });

/// Takes the place of the C library's, in this test program alone.
#[unsafe(no_mangle)]
extern "C" fn clock_gettime(clock: libc::clockid_t, time: &mut libc::timespec) -> libc::c_int {
    // SAFETY: the kernel writes one `timespec`.
    let result = unsafe { libc::syscall(libc::SYS_clock_gettime, clock, &raw mut *time) };
    if clock == libc::CLOCK_REALTIME {
        time.tv_sec += SECONDS_AHEAD.get();
    }
    result as libc::c_int
}

#[test]
fn a_wrong_date_misjudges_a_credential_only_until_it_is_set_right() {
    for (ahead, has_expired) in [(-2 * DAY, true), (2 * DAY, false)] {
        SECONDS_AHEAD.set(ahead);
        let expires = now().as_secs().checked_add_signed(-ahead / 2);
        let holder = Holder::Coordinator(0);
        let pass = Pass { cluster: ClusterId(1), serial: Serial(1), holder, expires, root: None };
        assert_ne!(pass.has_expired(), has_expired);
        SECONDS_AHEAD.set(0);
        assert_eq!(pass.has_expired(), has_expired);
    }
}
