# 929: `holds` stayed true past a shrunk volume's end

**Found by** an independent review of 0.4.0, case untrue/engine_holds_a_block_past_the_end.py, which is now its test.

**Cause.** A shrink recalls no block of zeros, and `holds` did not look at the volume's size.

**Fix.** It does. Nothing else was tried. That costs a few atomic loads, which were not measured.
