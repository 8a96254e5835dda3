# Who may stand in for a voter

This page describes the gate up to 0.6.0. [The fence](fence.md) has since replaced `give-up` and the rules for counting, and `rosters.pml` has gone with them.

## The problem

Raft's own rules held. But with one restored folder, real processes gave a confirmed code to a second string in three ways, and did other harm in five:

| Schedule | What a node inferred |
|---|---|
| A cluster grows from one seed to three, and the first folder is restored | that its old roster, which names nobody else, is the roster |
| Two dead voters are drained. One returns, the other's address has an empty node, and the third is restored. | that an empty node at an address means a lost disk |
| A `drain` from one outage arrives in the next | that the operator still means it |
| Drained and emptied seeds start together | that empty seeds are a new cluster |
| Drained machines start as another cluster | that a leader which calls is its own |
| A folder without `identity` starts at another member's address | that it is that member |
| A copy of a voter runs, and can't reach the original | that it has moved |
| A refused copy is restarted by systemd until the original restarts | the same |

Each time a node guessed what only a log or the operator can know.

## Why three voters can't get over a lost disk in a full restart

A and B start with logs that name A, B and C, and C's address has an empty node. Either C has lost its disk, and they should go on. Or A died and was
drained, C was drained and emptied, and B has been restored, while the real voters are down. Their disks and messages are the same in both, and the second
has one fault. So a design that can replace dead voters must wait in both, unless it knows something that is on no disk. We tried the three things that
could be: the seeds, a list of all nodes, and more voters.

## The designs

| | An empty node at a voter's address |
|---|---|
| Hint (f10d56e) | excuses that voter at the gate |
| Strict | excuses nobody |
| Seeds (commit 0f01ead) | excuses it if all seeds answer with the same list, and are the voters. Only seeds are given votes. |
| **Count** | excuses it if every majority keeps two other voters, which is one of five; or if every node that there is has answered |

In Seeds, voters change by a restart with another list, and the leader then moves the votes. A cluster whose voters are not its seeds is upgraded in the
same way, and is as strict as Strict until they are.

`verification/model/rosters.pml` tries every history of three changes or commits on five machines, or of two with five voters on six, each on a bare
majority. Then it starts every mix of own, empty, restored and absent folders. Seeds is in the model as of that commit.

| Search | Result | States |
|---|---|---|
| Count, 3 voters, one restored, any emptied | safe | 6.8 million |
| The same with a list of all nodes | safe, and heals | 6.8 million |
| Count, 5 voters, one restored, any emptied | safe, and heals | 4.1 million |
| Count, 5 voters, two restored, none emptied | safe | 0.7 million |
| The same with some emptied; or two restored of 3 | loses | |
| Hint | loses | |
| Seeds, if a restore leaves the list alone and no list is used twice | safe, and heals | 9.5 million |
| Seeds, with one image of a machine | **loses** | |
| Seeds, with one restored folder, and the first list used again | **loses** | |

We had expected the image. The last row we had not: past lists of seeds are past rosters even when no backup holds them.

`LifetimeStorm` runs the real log through one to three steps of upkeep, restores a folder or an image, and starts an earlier roster's machines first.
Of 5,000 seeds, 3,335 have three voters. Hint and Strict are Count's code with one condition changed.

| | Lose a commit | Need the operator: 3 voters | 5 voters |
|---|---|---|---|
| Hint | 44 | 0 | 0 |
| Strict | 0 | 1,135 | 303 |
| Seeds | 17 | 0 | 0 |
| Seeds, with no images | 0 | 0 | 0 |
| **Count** | 0 | 1,135 | 0 |

| Other storms, 2,000 seeds each | Hint | Seeds | Count |
|---|---|---|---|
| `UpkeepStorm`, which empties any node while one is restored: lose a commit | 19 | 20 | 0 |
| `LogStorm`, half of them with a list of all nodes: need the operator | | 0 | 374 |

Safety decides, so Count it is. Seeds has two more costs, which we reasoned and did not measure. `drain` could no longer move a vote. And to replace a dead
voter the others must restart, which needs `give-up` every time.

The price of Count at five is that two restored folders are survived only while no machine of their roster is empty. It does not spare a voter that is
merely silent, which would make rolling restarts easier, because two restored folders and one dead machine would then lose.

`cluster start` sees every folder, and passes the list of all nodes. It could have run `give-up` instead, but can't know whether each voter has heard each
node yet. The list is not offered to others, since one that is out of date is as unsafe as Hint.

## The smaller decisions

| | Chosen | Not chosen |
|---|---|---|
| A log at another address | It answers for its voter, but has no vote until the leader has made it a new one | Waiting for the operator: a voter that gets a new address in a full stop is common, and a stale copy is just a restored folder. Letting it vote: that is the copied voter. |
| Voters that swap addresses | They vote, once every address has one of the logs: no copy can then run at any | |
| A roster that is shorter than the seeds | It hears every seed, and an empty one counts | Not counting it. That stops one more schedule, in which both new seeds were drained and emptied. But its twin, in which they rejoined as members, can't be stopped, and growing onto new machines would need `give-up`. |
| The operator's word | It carries a token from each waiting process, and is never passed on | `drain` as the word: it also drained the replacement |
| `init` | One attempt for each request | A flag in memory, which could found a cluster long after the command had failed |
| The node's id | Kept again as the name of an empty file | A second record: the simulator damaged both in at least 2 seeds of the first 1,000. The id in every pack: the safest, but it changes their format. A folder that loses both is refused. |
| A refused copy | Exits with 2, which installed units already don't retry | A mark in its folder, which would hold under any supervisor, but also against an operator who means it |

What went: the contest between a voter's copies, the rule that those who stay must witness a change, the test for a displaced voter, the relayed word and
its partial fences, `drain` without a leader, founding by default, trust in any leader after 10 s, and an id taken from an address by a folder with strings.

## Wrong guesses

- A moved voter that is enlisted afresh has set its log aside. If the leader then fell, nobody took its seat again: 3 seeds in the first 1,000. `Seats`
  now refills a seat at which no member has been for 10 s, or sooner than that of a voter that is draining (1 seed in 4,000).
- When a voter moved to another's address, both seats went to it, and the roster shrank to two while `status` was clean: 5 seeds in 1,500.
- `give-up` did not reach a moved voter that had the best log, since the others named only its old address.
- The fence was first sent by any node that had not passed its gate. Reading showed that a retired voter never passes, and would have ended each term.
- `cluster start --no-wait` skipped `init` along with the wait.

## What is left

`LimitsTest` loses a commit in each of these. All but the last look exactly like a legal run.

- Most of an earlier roster is restored, drained voters included.
- The only other holder of a commit is given up while a folder is restored.
- A former only voter is restored with its one seed, or while its later seeds are empty.
- Voters that a `resume` went on without return with their logs, beside one restored folder or, of five, one emptied.
- A clone answers at the address of a running voter. Closing that means binding each id to one run.

A voter that moves gives up its log a moment before it is a voter again. If the leader is lost for good just then, the catalog needs `resume`, though
the third voter has every commit. [Two designs](bugs/move-and-restart-need-give-up.md) that avoid this fork the log.

A voter's folder from before two moves of its cluster works out another identity than the rest, and waits until it is emptied.

## What holds with no witness

With `--witness none`, copies made by `cp`, `rsync` or `tar` still show, since the log's file is a new one. These restores don't:

- A snapshot of the device or the file system, a machine's image, or an old folder that is moved or linked back.
- A copy of a running node that is written back into the very same file, before the node has rewritten its log.
- A copy of a log that an earlier release wrote, or on a file system that keeps no time of birth.

A folder counts as *restored* until it has caught up, and one whose log is damaged as *emptied*. Even with no witness, the catalog never goes on without a confirmed version so long as:

- **At most one voter's folder is restored at a time,** counting former voters. Any number may be emptied: at worst, loads wait.
- Or two of five are, while no present or former voter has been emptied or moved.
- Under `cluster start`, which must hold all of the cluster's nodes, the emptied and the restored together are a minority of the voters.
- Nobody runs `give-up` while a restored folder runs, or `init` on the emptied seeds of a cluster that is down or cut off.
- No folder is restored from when its node was the only voter. That is caught only while the later seeds have their logs, or the later leader reaches it.
- No voter that [`resume`](../docs/history.md#going-on-without-the-lost-versions) went on without returns with its log.
- A restore comes with a restart. If an address leads to two processes, no other voter restarts before the first has heard of the second.

## The rules in brief

1. **A voter is one log at one address.** An empty node at that address is not that voter, and nor is a copy of the log elsewhere. The leader makes either a new voter.
2. **A voter that starts first hears from the others,** since it can't tell whether its disk is current.
3. **No node guesses what only you can know.** Only `init` founds a cluster, and only `give-up` ends the wait for a voter. Neither is stored or passed on.
4. **Logs that have forked are never taken for one.** Each election takes a random step, so two runs from one backup have other terms. No vote counts and no log is replaced, if that would lose a committed entry.
5. **A log that is a copy proves nothing.** It names the time at which its own file was made. If a commit may have been only on logs that are copies or
   are missing, the next leader [stops every dictionary](../docs/history.md#when-loads-stop). [The witness](../docs/history.md#the-witness) covers the restores that don't show.
