# After a fence, a folder of another history is set aside

**Found by** `ForkStorm`, in seeds that the suite doesn't run. It is open. It gives no wrong answer, and the log is kept.

**How it shows.** Every voter is restored, and the catalog goes on, so the witness's position moves to the new history. Later some voter fences. Then one folder of the abandoned history is put back.
That voter should wait, and have the operator move the folder away. Instead it copies its log and snapshot to `set-aside-*`, and catches up with the others.

**Cause.** `Fencing.successor` takes a log for a tail that was never confirmed if another log holds the witness's position and has gone on after a fence. A history that was abandoned before that fence looks the same,
since the record keeps only its last position. By our reading, a catalog whose dictionaries are all stopped leaves the position alone, so this takes a `resume`, or a dictionary that is open.

| Build | Failures of `ForkStorm` in seeds 1 to 2,500 |
|---|---|
| 7bd068d9, before fences named their runs | 123, 925 and 1302 |
| f9c01c1c | 1502, 1785 and 2238, from a run of a slightly earlier build |

In each of the last three, a fence followed the restore. Every abandoned command was in the files that were set aside, and every voter had all that was confirmed since. The rule came with the fence, in 8383ab52.

**Option.** The record could remember where its position left a history. That is a change of format, and was not built. The manual now says to keep such files.

**Test.** `StrangersTest.norIsItOverwrittenAfterAFence` is expected to fail, and does so at 7bd068d9 too. It requires the copy meanwhile.

## A seed that failed by the check's mistake

Seed 2300 of `FenceStorm` failed `OneLog`. A fence had rightly revoked some commands that were never confirmed. The new leader had applied three more when the first of them was confirmed.
`LogCluster` then cut its history back to that one, and took the leader's fourth for a gap. It now keeps all that the leader has applied, and so checks those too. Seeds 1 to 2,500 pass, as they did at 7bd068d9.
