# A shrink with no terminal emptied a volume

`volume resize db --size 200`, with the unit forgotten and run through `ssh`, cut the volume to one block and exited 0. A shrink and a
delete asked only at a terminal, and took its absence for a yes.

Both now go through the question that the other commands use, which fails without a terminal or `--yes`. So does an export that would
overwrite a block device. A resize that nobody agreed to is ordered against the revision of the volumes that it saw, so a growth
that another has overtaken cannot turn into a shrink.

The other commands were read for the same fault. `volume detach --take-over` stays as it is: the flag is the consent, and no saved write goes.

Tests: `without_a_terminal_only_a_yes_destroys_data` and `a_growth_that_another_has_overtaken_shrinks_nothing`. The question about a
block device has `without_a_terminal_only_a_yes_overwrites_a_device`, which needs root.

Cost: scripts that delete or shrink must add `--yes`.

Found by: the review of 317d1f6.
