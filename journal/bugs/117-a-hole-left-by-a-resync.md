# A newcomer joined without a block

## How it showed

In the simulator, a resync undid a write that only the newcomer had, and the newcomer lost power just then. After the next resync it was in sync, but could not
read that block's acknowledged version. It would have fetched it a little later, and the primary's disk had the only copy until then.

## Cause

The copy first became a hole, and replaced that once its bytes were read back. The hole outlasted the power cut, and a resync compares only versions.

## Fix

The block keeps its old version until the read back ends. It becomes a hole only if that fails.

## Test

`a_newcomer_that_loses_power_while_a_write_is_undone_is_whole_when_it_rejoins`, in the simulator.

## Cost

None.

Found by: the simulator.
