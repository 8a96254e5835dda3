# Limits that no change can lift

These were listed by independent testers (models), from the manual and the journal. In each, a good run gives Permacode the very same bytes as the bad one, so whatever refuses one
refuses the other. [Restores that leave no trace](restored-snapshot-gives-codes-again.md) and [respellings](respellings-that-may-be-two-ids.md) have pages of their own.

| What goes wrong | The good run with the same bytes |
|---|---|
| A text file is cut between two rows or two compressed frames, or a pipe's writer dies there | The export of fewer rows. A pipe gives its reader the same end of file whether its writer finished or died. |
| A file is cut inside a last value that looks like the others | A file that was typed with no last line break. |
| An unusual header stands above words in a `.txt` file, or `cat` has run two words together | A list that has that word as an id. |
| A JSON field is renamed, and the old one stays as a null | Events that have no user, and say so. In CSV it is a column that goes empty. `LostRowsTest.isRead` has the pair as "said nulls". |
| Spark mixes two runs of a random shuffle in a frame's earlier stages | A frame that has those rows. They reach the connector as one run of its last stage. |
| A member of a bitmap changes, away from its manifest | The bitmap of that other set. The format, which other programs read, has no field for a checksum. |
| Another program drops the marks of codes, or adds small codes of another dictionary under one | Codes of the right dictionary that went through that program. `permacode mark` checks them against their values, where the table has those. |
| Two histories fork under format 1, or from one image of a running leader's memory | One history. Format 1 stored no eras, and both images draw the same ones. |

One more follows from the promises themselves:

- **`resume` leaves a gap.** Codes that the lost versions gave may be in bitmaps, and their strings are gone. Giving them again makes one code two strings, so they stay unused.

This page once said that three voters must wait for an operator after a lost disk and a restart. That holds only among the voters alone, and [a fence in the witness](../fence.md) has lifted it.
