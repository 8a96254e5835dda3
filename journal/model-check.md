# Model-checking the protocol

## The problem

The simulator runs the real code, but it samples schedules. Some ways to lose a
commit need five or six steps in one order. We wanted every order tried, on a model small enough for that, and we wanted to know that
each rule is needed.

`model/` has five Promela models. [catalog.md](catalog.md#changing-voters) has `voters` and the fence in `rejoin`, and [voters.md](voters.md) has `rosters`, all added later. `model/check` searches each with all of its rules, where it must find nothing, and then once without
each rule, where it must find a violated assertion. The first three took 34 s on four cores (two minutes of processor time), and `bin/test` runs it.

## What was searched

With spin 6.5.2, every search complete, and no partial-order reduction or lossy hashing:

| Model | Size | Must hold | States |
|---|---|---|---|
| `commit` | 3 replicas, 3 overlapping loads, one of them with two writers and a retry, 2 coordinators, 1 disk wiped or rolled back | no string gets two codes; every string of a committed load has one; a load commits once, and never after its abort; two disks have each version, or one after the loss | 12,560,281 |
| `placement` | 4 nodes, 2 commits, 4 revisions of the topology, proposals delayed without limit, 2 nodes with stale views, 1 disk wiped | two holders have each version, or one after the loss | 3,312,260 |
| `rejoin` | 3 voters, 3 terms, 2 restarts on any disk | one leader a term; no later leader lacks a committed entry | 16,590,323 |
| `rejoin` | 3 voters, 2 terms, 3 restarts | the same | 2,967,971 |
| `rejoin` | 5 voters, 2 terms, 2 restarts among the leader and one follower, one candidate, answers in one order | the same | 3,882,708 |

Without a rule, breadth first, spin finds a violation after this many states:

| `commit` | | `placement` | | `rejoin` | |
|---|---|---|---|---|---|
| `same_head` | 139,616 | `same_epoch` | 124,717 | `shut_at_start` | 97,595 |
| `open_attempt` | 1,300 | `holders_only` | 39,712 | `ask_everyone` | 69,038 |
| `one_commit_an_id` | 532,825 | `proof` | 124,435 | `two_rounds` (5 voters) | 3,311,445 |
| `proven_miss` | 461,187 | `proved_head` | 124,742 | `leader_floor` | 229,014 |
| `every_piece` | 805 | `same_revision` | 1,866,623 | `vote_floor` | 435,704 |
| `lowest_base` | 557,989 | `delete_last` | 1,324 | `log_floor` | 270,663 |
| `whole_parent` | 138,717 | `newest_join` | 2,308,961 | `minority_lost` | 1,115,668 |
| `majority` | 407 | | | | |
| `recorded_outcome` | 679 | | | | |
| `follow_first` | 689 | | | | |

Each model's first lines say what a name means or where the code keeps it. `minority_lost` is a limit and not a rule: it shows that
the gate can't save a commit when a majority of voters lose data at once.

## What it showed

The models found nothing new in the code. One of their rules came from a bug, though. A placement change was conditional on the epoch
and the proved head, as the design says. Calling a move off changes neither, and the new node then deletes its copy. So a hand-over from
a paused leader could still apply, and make a holder of a node with nothing. Reading the code found this; `placement` without
`same_revision` is the old rule, and spin finds the loss. `Place` is now conditional on the topology's revision.

## Getting the models small enough

The first drafts followed the code step for step, and none finished in 30 s.

| Model | Change | Result |
|---|---|---|
| `commit` | writers, pieces, staging and deletion as separate steps | over 7 million states with only 2 loads; stopped |
| | one step builds a segment from bases of any age; replicas write as late and delete as early as they may | over 13 million; stopped |
| | the first attempts start open, and two of the loads each go to one coordinator | 12.6 million, 29 s |
| `placement` | all four nodes may lag | over 7 million with 3 revisions; stopped |
| | only two may, and a round stops at a majority | 0.7 million with 3 revisions, 3.3 million with 4 |
| `rejoin` | from an empty cluster, 3 voters | over 24 million; stopped |
| | from the first election; forget a term floor once passed, and a leader's acknowledgements once committed | 16.6 million, 28 s |
| | 5 voters, answers in any order | no violation in 69 million states, when it reached a 6 GB limit: **incomplete** |
| | 5 voters, the old leader's answer last | 3.9 million; still fails without `two_rounds` |

Depth first was the wrong way to look for the planted violations. It took 8.9 million states to notice that one acknowledgement is too
few, and breadth first took 407.

## What the models leave out

- They are written from the code, not derived from it. Nothing checks that the two stay alike.
- Only safety. The simulator checks progress.
- One shard. A version is one record for all shards, so dense codes and atomic commits hold by construction here.
- Digests, checksums and merging: a version is assumed to join a chain only if it is the right one.
- In `rejoin`, each leader appends one entry and followers take its log whole. There are no snapshots or pre-votes. `voters` has one
  replacement among three, and one old disk.
- Commit and placement assume a correct log. The witness, which halts a catalog that lost history anyway, is not modelled.
