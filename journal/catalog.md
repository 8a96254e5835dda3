# The catalog's log

## The problem

A confirmed version must never be forgotten, or its codes are given out twice. Raft promises that only while disks never go back
in time, and ours may: a node can return with a restored copy or an empty folder. A and B commit X while C is cut off. B restarts
on an old disk, A is cut off, and B and C elect a leader without X.

A prototype on stock Ratis 3.3.0 lost 11 of 154 confirmed writes that way, and two wiped nodes founded a new cluster. With the
rejoin gate it lost 0 of 4,075.

Release 0.1.0 was that gate around Ratis, with our own replication, and fixed seats whose holders were gossiped outside the log. It could still lose
a confirmed version in four ways, each with one lost disk and each reproduced with real processes:

| | Cause |
|---|---|
| An entry whose write failed was acknowledged when it was sent again | Ratis answers from its cache |
| A term whose write failed was never written, and the next start set the sound log aside | Ratis writes a term only when it changes in memory |
| A bit that rotted in each running voter's log in turn was found only at the next full restart | the files were read only at a start |
| An offer of a seat that had timed out unseated the real voter | nothing ordered or fenced the offers, and ties went by address |

The gossip also gave one node two seats, lost the seat of a voter that moved, and let a copy of a cluster take the original's seats. 1,194 random
faults found none of this. The simulator couldn't, since it had a model in the log's place.

## The gate

Every start is treated as a possible rollback: the voter asks all the others, then acts as though it had voted in their
highest term and held their best log. Two earlier forms failed in the prototype:

- Forbidding every vote until the voter's own log had caught up deadlocked a cold restart in which one voter was ahead.
- With one round of questions, a small model lost a commit when two of five voters rolled back in turn.
  [model-check.md](model-check.md) has the larger model.

The price is that a restart needs every other voter to answer. We pay it because a wait can be mended and a reissued code cannot.

## Ratis or our own

The aim was Ratis as its makers intend, with its own replication and `setConfiguration`. Commit aec798a runs stock 3.3.0 so, with only the network
replaced (`StockRatisTest`):

| Test | Stock Ratis | Could we guard it from outside? |
|---|---|---|
| A write fails, default settings | not acknowledged | |
| An append overlaps a late one that is still being written, default settings | **acknowledged, and never written** | Turn composing off |
| A write fails, composing off | **acknowledged** | Yes: go silent at `notifyLogFailed` |
| The write of a term fails once | **never written, while that term's entries are taken; no callback** | Only by parsing its private file before replying |
| Late appends that overlap nothing | harmless | |
| A follower returns on an old disk | refilled by a busy leader, **not by an idle one** | Write something, or replace its replication, as 0.1.0 did |
| One old disk and a removed voter | **a second leader, without a confirmed entry** | A gate that reads and follows its configurations, and holds back its elections |
| Change the voters with no leader | refused | Only by writing its files ourselves |

So neither setting is safe as it is. No single row is beyond a patch, and commit 71bbba3 has those for the failed writes. But they come on top of
the eight that 0.1.0 needed (a stale linearizable read, no directory syncs, a torn tail that stops the start, and more). The last two rows need us
to write Raft's configuration and log behind its back, which is the mixture that had just failed. And the result could not be shown to be safe: Ratis
opens its own files and runs its own threads, so no seed can fail each of its writes in turn. Every fault above was found by reading it.

We wrote the core ourselves, on `Scheduler`, `Transport` and `Disk`. It is 4,600 lines against 3,200, 350 of them to read the old files, and it drops
ten jars of 20 MB. The risk is new code in the place that matters most; the evidence below is the answer to that.

Ratis's gRPC had been dropped earlier: it needed a second port, took 4 to 5 ms a commit against 1.5, and its back-off kept a returned voter out for 32 s.

## A voter is its log

| Option | Why not |
|---|---|
| Seats by address, and a wiped holder refills behind the gate (0.1.0) | An empty node then counts towards a majority. Two of them and one stale voter elected a leader, and codes were reused. |
| The same with a flag, "refilling", on disk | Every quorum and the operator's word need a special case for it. |
| **A random id in the log, as Kafka does** | A node without its log is simply not that voter. Plain Raft then refuses to go on without a majority of logs, and the missing disk can still return. |

The leader replaces a lost id by the node at its address, through an ordinary change. Addresses are hints: a survey finds a voter that has moved.

## Changing voters

Joint consensus was dropped on paper in 0.1.0 for two reasons. Both have answers.

**Whom does the gate ask, if its own roster may be old?** Everyone named by the newest roster that any answer knows to be committed, or by any later
one. `verification/model/voters.pml` has one replacement, late and repeated appends, and one voter going back to any earlier entry. Without each of these
rules it finds a lost entry or two leaders:

| Rule | Without it |
|---|---|
| A roster holds only as an entry | 0.1.0's late offer |
| The newcomer is named in a committed entry before it votes | It stands for election on a forgotten vote, and the gate has never heard of it. Hence three entries, not two. |
| The gate follows rosters in the answers | The same |
| It drops the leaver only once someone knows the last entry to be committed | The leaver leads on, with a forgotten acknowledgement |
| The leaver neither appends nor is sent that entry | It stands on a forgotten vote, while the old leader commits the entry and so takes it off the gate's list |
| A lost log is a lost id | Two wiped voters make a majority |

The fifth was not in the design. Raft's thesis lets such a voter stand, and the model broke that after 16.6 million states. So a leader that is drained
hands over the lead before the last step. With all rules there is no violation in 2.6 million states, for two terms. A search of three terms was stopped
after 87 million states and 12 GB, with none.

**What if there is no leader?** One voter dead and another restarted is the case that matters. It needs no change of voters at all: the rest are a
majority, and only the gate holds them. So `drain` without a leader only excuses that voter at the gate, and the leader that follows replaces it. A voter
that is said to be gone may still lead behind a cut, and count an acknowledgement that someone has forgotten; `rejoin.pml` loses an entry that way with five
voters. So all the rest first leap 2^32 terms, which shuts it out by Raft's own rule. A stored list of shunned voters would have needed a rule for when to
lift it. Fencing at every restart would cost an election each time.

If the rest are no majority, nothing moves until `resume`. Then the node with the best log appends one entry with both the closing command and a roster
of fresh ids. No other log names those ids, so no leader can lack the command. Forcing a roster of one, as etcd does, was simpler, but would confirm
loads on one disk until the others were added.

## Copies and moves

A voter at a new address, whose seeds share nothing with its old seeds and voters, takes a hash of the old identity and the new seeds as its cluster's.
A random one would need agreement before the voters may dial anyone. They find each other through the seeds, which pass on who has called. Nothing is
written until a leader is heard, so a mistaken start leaves no trace. The first leader's first entry has the new addresses, and makes the catalog forget
the old ones.

## Failed writes

After a failed sync, Linux may mark the pages clean, so reading the file back shows what the disk lacks. Reopening the log is therefore not enough. The
log since the snapshot is in memory, and one routine writes all of it to a new file. That serves a start, a snapshot, a failed write and damage that a
check finds. It needs no other voter and no second pass of the gate, and it heals a catalog of one. It costs up to 1/16 of the heap, and more frequent
snapshots on a small one.

## Wrong guesses

- "Set a damaged folder aside and rejoin empty" would found a new, empty catalog if all voters were damaged at once. So a torn tail is only dropped, and
  nodes that have been in a cluster never found one.
- A voter counted as lost only if a node that is no voter had its address. The simulator wiped one twice, so that its old and new ids were both in the
  roster at one address, and the gate waited for ever.
- A seed that had no vote was thought to need no attention. After a swap of folders it told every new client that the catalog was gone. The leader now
  calls such seeds.
- A copy of one voter was to wait while the original ran. It took the vote at the original's next restart. It now stops for good once it has seen the other.
- A fence was sent once. If the letter to one voter was lost, the one that had restarted waited for ever: 3 seeds in 4,000 of the whole simulator, and 3
  in 600 once the log's own storms gave voters up in bad weather.
- A change of voters was done when it was committed. For 100 ms more, a survivor's disk did not show that, and a cold start waited for the voter that had
  left. `status` now has a problem until every disk shows it.
- The first test of a failed write on Ratis put a folder in the file's place. That tripped an assertion, not a write, and seemed to show Ratis safe.

## Evidence

| | |
|---|---|
| Storms on the log alone | 5,000 seeds, 581,752 commands, no violation |
| Each disk operation in turn, in four ways | no violation |
| Planted bugs | 14 of 14 caught |
| The whole cluster's simulator | runs this log in every seed |
| [An independent review](catalog-review.md) | three ways to lose a commit that none of these had found |

`CatalogBenchmark`, 0.1.0 and this log in turns, three times each, on a 32-core machine with a load of 70 to 180. The load makes every figure worse than
0.1.0's own of 1.5 ms a commit, so they show only that nothing was given up. Ranges are over all runs.

| | 0.1.0 | Now |
|---|---|---|
| 4 KB commit: median; worst | 3.6 to 7.6 ms; 263 ms | 2.5 to 3.8 ms; 98 ms |
| 2 MB commit: median | 20 to 54 ms | 18 to 33 ms |
| Barrier: median | 0.23 to 0.34 ms | 0.09 to 0.11 ms |
| Failover: median; worst | 0.64 to 0.80 s; 1.28 s | 0.46 to 0.57 s; 1.03 s |
| Cold restart | 3.4 to 6.8 s | 1.2 to 1.6 s |
| Threads | 23 to 25 | 16 |

## Speed of the log

Three voters, each a JVM of its own, on loopback and one disk of a 32-core machine whose cores were all busy with other work. Three runs:

| | Median | Worst |
|---|---|---|
| Commit of 4 KB | 2.5 to 3.8 ms | 98 ms |
| Commit of 2 MB | 18 to 33 ms | 69 ms |
| Check that the leader is current, before a read of "latest" | 0.1 ms | 17 ms |
| From killing the leader to the next one serving (45 times) | 0.46 to 0.57 s | 1.03 s |
| From launching the JVMs to a leader | 1.3 s | 1.9 s |

To measure it:

```sh
mvn -q -pl server/consensus -am -DskipTests package dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp "server/consensus/target/classes:server/consensus/target/test-classes:$(cat server/consensus/target/classpath)" \
  dev.permacode.consensus.CatalogBenchmark "$(mktemp -d)"
```
