# Folders that look restored stop loads, though nothing is lost

**Found by** independent testers (models), once each. Both were later reproduced in the simulator.

**How it shows.** Loads wait for `resume --nothing-lost`, which the message names, and which works:

- Two of three voters are restored, and catch up from the third. Putting their newest folders back doesn't end the stop.
- Most voters' files get new times of birth with the same bytes, as when `chown` makes an overlay copy them up.

**Cause.** Once most logs [are copies](restored-cluster-gives-codes-again.md), an election records a warning of loss. The third voter keeps that entry, and its log is then the newest.

**No fix has been tried.** With no witness none is possible for the second: a restore of older copies leaves just such files. A witness might vouch for both, but it can have been copied with them, and a wrong guess gives codes twice.

**Test.** Two in `AfterRestoresTest`, which are expected to fail.
