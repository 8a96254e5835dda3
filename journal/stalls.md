# Stalls of a healthy load: queues, heirs, racks and probes

Testers (models) found seven ways in which 0.6.0 held up loads or reads though enough of the cluster was sound. None gave a wrong code.

## No handler waits for its own queue

With 250 writers, a committed load sometimes never returned. After the commit each heartbeat waits until nodes have written the version down. Those nodes first fetch it from the
catalog, and that request shared its 64 threads with the heartbeats.

| | |
|---|---|
| Queue heartbeats with the held reports | A trial. It ends this case, but `Begin`, `Withdraw`, `Alter` and `Erase` wait for nodes on the same 64 threads, so 64 writers that rerun a committed load could do the same. Heartbeats would also wait behind held reports, and stale ones would no longer be dropped. |
| Handlers that hold no thread while they wait | Not built. It would turn the leader's blocking code into callbacks. |
| **A queue for what nodes ask of the catalog** | Kept. Its handlers wait for the log alone. Heartbeats have another, so that they can't hold up `status` or a new load. |

Reading every handler's waits showed two more such circles, which were never seen to close. A relay forwarded both the writers' reports and the nodes' fetches on one queue. And a request to stage
waits for copies, which shared its queue on the other node. Each now has its own. `ManyWritersTest` has the first case, with one voter, since a follower that is up to date answers in the leader's place.

## A search that still reads is not hung

A node reported the greater of the time since its last read and the time since a search began or ended, so reads never counted. With large shards on slow disks every node was struck in turn.
While a search runs, only its reads count now (`LongSearchTest`).

A first test slowed the disks to 1.3 KB a second, and still had a strike. That one was right: the node had gone 30 s without ending a read.

## A straggler is judged by its reads

The new queues only changed the order of events, but `SlowDisksTest` then failed on seeds 2, 6 and 8. The first guess was the change to the search's count above, and the same seeds failed without it.
Seeds 24 and 25 failed too, so the twenty had passed by luck. `Stragglers` took a node's pace from the strings of the steps that had ended. Steps that share a disk end in clumps, and the first ones
have few strings and read a whole shard. So a disk at half the speed was struck, and a hung one that was nearly done was struck seconds late.

Nodes now report the bytes that their disk has read while they had the load's work. The rest takes as many bytes as the finished nodes needed, at this node's recent rate.

| Four of that test's cases: late, ten times slower, hung, and a small load | Seeds that fail |
|---|---|
| By the steps that have ended | 3 of 20, and 2 of the next 25 |
| By reads, with running steps as half done | 1 of 20 |
| **By reads, which also tell how far the running steps are** | 0 of 45 |

The old estimate stays for loads that hardly read, and for a node that reads over four times more or less than the others. Without that, a node with everything cached would look hung.

## The lead goes to a voter that reaches the witness

A leader handed over only if it was the one voter in trouble, so a zone with two of five voters kept the lead.

| | |
|---|---|
| Hand over if fewer than half are in trouble | A trial. The log chose the heir, which could be in the same zone, and each such heir costs another 25 s. It also leaves two of three stuck. |
| **Hand over to a voter that tells of no trouble** | Kept (`Heirs`). One is enough, since votes need no witness. With none the leader stays. |

`HandOverTest` has up to four of five cut off. An eighth of the simulator's seeds with several voters cut some off, start a storm when the lead is due to move, and must finish their loads before the witness is back.

Silence about trouble was no proof, as a tester (a model) showed. A voter that has just restarted, or woken from a pause, has no trouble until a look has hung for 10 s. It was handed the lead,
and reads of the latest version stopped. Its health now says whether a look that began in the last 20 s reached the witness, and only such a voter is an heir. Reporting trouble until the first look
was not built: it misses the pause, and `status` would name every voter that starts.

## A vote leaves a crowded rack

Nodes that are numbered rack by rack put two of three voters in the first rack, and `status` counted only replicas. It now names such a rack, and the leader moves one vote at a time
to a rack that has at least two fewer, so no vote ever moves back. Nobody has asked for that change, so it waits until every voter is sound, the witness has vouched for the catalog and no dictionary is stopped. The leader keeps its own vote.

Choosing the first voters by rack was not built: `init` knows only the seeds, and a better rack may join later.

A fifth of the simulator's seeds have such racks, and fail if a vote that could move has not. `CrowdedRackTest` fails each node at 16 moments of the move.

Votes move, but seeds don't, and a client knows only its seeds. With all of them in one rack, `status` turned clean and that rack's loss still stopped every command. It now names
that rack too (`StatusReportTest`). Having clients remember other nodes was not built: one that starts afresh, as a scheduler's does, would still fail.

## One search for a leader serves many reads

A gateway asks who has a name at each pinned read. With no leader every call searched for a second.

| | |
|---|---|
| Trust a failed search for some seconds | Not built. A leader can be back, and a name can move, within that time. |
| Skip the question if the call has a mark | Not built. Calls without one would still crawl. |
| **One call searches every 2 s, and the others ask any voter** | Kept. A voter that follows a new leader has a later revision, which sends the call to that leader. Only if no voter answers at all do calls go by the last search, for at most 3.5 s. |

`LeaderlessReadsTest` has both halves.

## A worker whose disk hangs leaves

A job's count of activity includes the bytes of the whole process, so another job hid a hung disk. While it has jobs, a worker now makes and deletes a file in its spill folder every 2 s, and asks each root that a job uses for its free space.

- **Only a hang counts.** An error fails the batch, and another worker redoes it. Leaving for an error would stop jobs that need no spill on every worker with a full `/tmp`.
- **The probe doesn't sync.** On a sound disk a sync can wait long behind a job's own writes, and with `--own-files` one worker that leaves ends the load.
- **A root counts only for the jobs that use it.** One hung mount is usually hung on every worker.

A root that answers that question and hangs only on some file is found by the count alone, and at first not while another job ran there.
That includes every local disk, since ext4 answers from memory, as a tester (a model) showed by freezing one. Two better probes were weighed, and neither was built. Deleting a name that isn't there should wait on a frozen
file system, but a cache can answer it on a disk that really hangs. A synced write or a direct read does reach the disk, but needs a file in the users' root, and can wait long on a sound, busy one.
So the job [watches its own operations](bugs/hung-worker-holds-the-only-batch.md) instead, which needs no probe.

## The limit on open loads

The leader counted the loads in its catalog, and not those on their way into the log, and it checked before it took a place. Bursts of 100 opened 1,081 in place of 1,024 (`ManyWritersTest`).
A load now takes its place in the same step as the check, and keeps it until the log has answered.
