# Two seconds in the commit phase

## The problem

At f10d56e, 2 of 9 hours of `hourly --dictionary 100000000 --hours 3` spent 2.1 and 2.4 s in the writer's phase `commit`. None of 9 did at fb46cde, in turns with them,
and none of 8 on another machine. The nodes' logs were gone, and would have said little. That phase runs from the last piece's delivery to the word of the commit, so it holds
the end of staging, the sync of a majority's pack files, the rebase and the sync of the log.

## Timers

| Timer near 2 s | Could it be the cause? |
|---|---|
| A vote's timeout | Only after an election has begun, and only if a voter's disk takes that long |
| A report's timeout; a queued request going stale | No. The first is for heartbeats beside the held report, and reports are not in those queues |
| A relay's longest wait | No. Three nodes have no relays |
| The leader's 15 missed rounds; an append's timeout of 1 s, then 2 | The first needs both followers silent for 1.5 s. The second adds 0.1 s to a sync that is slow anyway |

Heartbeats wait for no disk, so a slow one starts no election.

## What each fault costs

In the simulator, three nodes met one fault just as the writer reported its delivery. These are the milliseconds of the phase, as the median and the worst of 30 seeds.

| The fault lasts | 400 ms | 700 | 1,200 | 2,000 |
|---|---|---|---|---|
| The leader is paused (an election in 23 to 29 seeds) | 421; 557 | 719; 747 | 1,212; 1,270 | 1,627; 1,722 |
| A follower is paused | 97; 494 | 97; 750 | 97; 1,117 | 97; 1,117 |
| All three are paused | 430; 511 | 731; 869 | 1,230; 1,524 | 2,041; 2,577 |
| No disk syncs | 414; 455 | 711; 735 | 1,213; 1,234 | 2,012; 2,045 |
| The leader's disk alone does not sync | 43; 97 | 43; 97 | 43; 97 | 43; 97 |

We had guessed that a short pause of the leader grew into 2 s, through an election and the timers after it. It does not: an election adds next to nothing, and no fault of one node
reached 2 s. Two seconds with a small load take a disk, or a whole machine, that stands still for about that long. The benchmark's three nodes share one disk.

## Trying again

At d693583, 14 such hours on a quiet machine of 32 cores spent 19 to 37 ms in the phase, with no slow operation, pause or election in the logs.

Later, f10d56e and 71181ca7 ran in turns on a new machine, nine hours each. The waits came back, at 1.6 and 2.8 s, both in f10d56e's first run, which was the
machine's first. Those two hours also took twice as long to write their output files, which no node takes part in. With the order reversed on another new machine, the
first run (ff888cc4) had that slow writing in the same two hours, but no wait and no slow disk in its logs. That points to a disk that is slow when first written, and
doesn't prove it. The 18 hours of the newer commits spent 18 to 36 ms in the phase.

**So the cause is not known, and no fault of ours was found.** Nodes now log [slow disks, pauses and slow loads](../docs/operations.md#why-a-load-was-slow), and `bench hourly`
prints their lines under each hour, so the next such wait will name its cause.
