# 1661: Free cells at a volume's end hid the room before them

- **Found by.** Reading the code of [cells](../postgresql-cells.md), in which it never was released.
- **How it showed.** Small relations were made on a full volume, most were dropped, and so was the table that had filled it. After a crash the start was refused with `the volume is full`, while 380 of 512 MiB were free. Nothing was lost.
- **Cause.** An extent was split only while too few cells were free. That count had the cells in the volume's last sixteenth, which a fork of over 1 MiB may not take. A start gives a fork its whole length at once.
- **Fix.** Only the cells that the fork may take count.
- **Test.** `space::free_cells_at_the_volumes_end…`.
- **Read again,** independently and with no finding. The loop ends, as each split gives cells that count.
