# Codes are given again if nothing remembers them

**Found by** independent testers (models), and by reading.

**How it shows.** Disks go back, or seeds are emptied, and a confirmed code goes to another string. "Latest" is then an old version, and a lost `alter` is not missed either.

**Cause.** The witness, any node that runs, the client's state folder and a log's time of birth each stop this. In these stories none of them knows.

**No fix is possible.** Each has a twin with the same files and requests, which the promises require to go on.

| The story | Its harmless twin |
|---|---|
| Every disk goes back to a snapshot, with no witness | A power cut at the time of the snapshot |
| The witness goes back with them. On loopback, the default one is deleted. | The same |
| With no witness, the only node that knows better is down for over 5 s. It stops loads when it comes. | A power cut after which one node stays down |
| `resume --after` names too low a code, with no witness or another | The same word, if no load followed the snapshot or backup |
| An original takes loads beside its restore, on another witness | An original whose backup nobody has restored |
| `init` on emptied seeds, with no witness, or an empty folder in its place that `/etc/fstab` doesn't know | A first `init` |
| A client that remembers nothing reaches a resumed copy at an address of the original | A client that was given the copy's address |

The two histories' marks don't mix, so readers refuse to count them together. The exceptions are [format 1 and an image of a leader's memory](no-fix-is-possible.md).

**Test.** `UnseenRestoresTest` expects the fault. `RestoredDisksTest` shows that a witness catches such stories.
