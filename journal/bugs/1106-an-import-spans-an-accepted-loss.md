# 1106: an import that spanned an accepted loss passed for whole

**Found by** a test of the store and the tools at 77e02035. 0.4.0 has it too.

**How it showed.** An import's pipe paused while its lone server's disk was lost, and the loss was accepted. The import then exited 0, and 512 of 2,048 blocks differed from the backup.

**Cause.** It took each acknowledged write for kept.

**Fix.** Before it lifts its mark, it asks the coordinators whether any shard has had a loss accepted since it began. If so it fails, and deletes its volume.
A test of that had the loss accepted while the import's last read waited. So it asks again at the very end, and then fails but leaves the volume, which may be open by then.

**Test.** loss/import_spans_an_accepted_loss.py.

**Cost.** Three more calls to the coordinators. It also fails after a loss that took none of its blocks.
