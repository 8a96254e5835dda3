# On a new witness, `resume` took silence for the other cluster's word

**Found by** an independent tester (a model), on real processes, in three forms.

| How it showed | Cause | Fix |
|---|---|---|
| A standby took a new witness, and its original was lost before it had. A plain `resume`, which the old witness had refused, gave code 2 again. | A restore knows its original's codes only from that cluster's record, and took the lack of one for "no later code". | A record that is founded with a restore in it marks that origin's [floor](../known-codes.md) as open-ended. Until another cluster's record tells of the origin, `resume` needs `--after`. |
| A former original took the new witness first. The refusal of `--nothing-lost` named its stop's code, that `resume --after` passed, and a load gave the new main's code again. | The stop has the rival's code as it was then. | With no record of the rival, that code is refused, and the message names none that would pass. `--nothing-lost` leaves the dictionary stopped, and resumes the rest. |
| An original came back from an old snapshot, on a new witness that had its standby's record. It was resumed below the standby's codes. | Other clusters' records counted only for the resume of a restore, and a restore that is not resumed is no rival. | Every `resume` must cover every copy's codes, in any cluster. |

**Not chosen.** The catalog could copy other clusters' highest codes. They would be stale whenever it mattered, since the other cluster goes on loading until it has changed its witness too. Nor does every restore with no record of its original need `--after`: a restore on another witness is documented, and its operator vouches.

**Test.** `KnownCodesTest`, with a planted bug for each. The third script's control has a plain `resume` of a standby whose witness was lost, which is now refused, so it ran with `--after 2`.

**Cost.** After a witness is replaced, a standby's plain `resume` is refused until its original has written there.

## What a second tester found in these fixes

| How it showed | Cause | Fix |
|---|---|---|
| A plain `resume` passed if the backup ended in a resume. | Any last resume passed for this copy's own word on the highest code. | Only one that the present leader committed to this copy does. After an election it takes another `--after`. |
| It passed once a former original had written to the new witness. | Any record that was no fresh restore passed for the original's. | It must be live, as far as the restore, and from a cluster whose own floor is not open-ended. |
| A former original was dropped and restored on a new witness, and its plain `resume` passed. | Only restores made a floor open-ended. | So do a stop for a rival, and the drop of a stopped dictionary or of a restore. |
| Upgrading a cluster that had once rehearsed a restore stopped the original. | Its log was replayed without 0.7.0's forgetting, which revived the rehearsal. | A log keeps that effect until format 7. Until the upgrade a new witness gets only the floor of a dropped restore. |
| With the witness missing, the advised `backup --stopped` was refused. | A read of the unconfirmed version waited for the witness, before it looked for the fork. | It looks first. |

`KnownCodesTest` has all but the fourth, which was checked with the tester's script alone.
