# 610: a superseded agent named no cause

**Found by** `a_superseded_instance_answers_nothing_from_its_buffers_and_stops`, which failed once in CI.

If a write of WAL was on its way, the agent logged only that its outcome was unknown. It now also logs why its lease has ended, at no cost.
