#!/bin/bash
# Must hold: no call takes over 5 s while a third of a server's connections and dials stall. Needs the tests of `cargo test` built.
tests=$(find "$(dirname "$1")/deps" -name 'promises-*' -type f -executable -printf '%T@ %p\n' | sort -n | tail -1 | cut -d' ' -f2-)
[ -n "$tests" ] || { echo "set-up failed: tests/promises is not built"; exit 1; }
PROMISES_BUSY=1 "$tests" --ignored --exact promises_hold_while_some_links_stall || exit 1
