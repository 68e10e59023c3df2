# 4335: on servers of 0.6.0, a promotion gave up a block that an absent server had

- **Found by.** An independent test of the upgrade. It is what was left of 2403.
- **How it showed.** With new coordinators and old servers, `promote` opened the volume with that block lost. Its bytes stayed readable in the last moment.
- **Cause.** Such a server answers that the block is lost, where a new one says that its holder is away.
- **Fix.** Before the finalize, the command asks the map whether a server that is out of sync may have it, as an export without a snapshot does.
- **Test.** `tests/cases/run --slow 4335`, which needs 0.6.0.
- **Cost.** One read of the map for each batch that has a lost block.
