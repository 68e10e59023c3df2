# 1009: a failing disk passes for sound

**Found by** the test of [801's fix](801-a-dead-disk-puts-its-partners-out.md). **Open.**

A disk that failed every block but read its bookkeeping acknowledged 32 of 32 writes alone, in 2 of 2 runs. None could be read afterwards. Good probes seem to clear `fails_now`.
Test: loss/failing_disk_passes_for_sound.py.
