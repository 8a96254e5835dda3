# Operations: who answers what, and how a node stops

## Scraping 1,000 nodes

Gathering the status of 1,000 nodes and 8,192 shards takes the leader 10 ms and makes 40 kB. If each node's `/metrics` or `/ready`
asked for it every 15 s, that would be two thirds of a core, and every health check would fail whenever the leader did.

So a node reports only itself, from memory, and the leader adds the cluster's series. `MonitorTest` checks that polling sends the leader
no request. Only the page and `/restartable` ask. A node keeps its page for 2 s and the leader keeps the page's status for 1 s, so the
leader gathers once a second however many people watch. The price is that the cluster's series move to another instance at each
election, and its counters start again.

The page is a template with no script, since escaping is then the library's job in one place. Rendering 1,000 nodes takes 11 ms. A table
of 1,000 rows is unreadable, so each node is a square in its rack, where a dead rack is a red block. The table below lists five nodes of
each condition: sorted by severity alone, the 40 dead ones would hide the one with a full disk.

## Two kinds of readiness

"No replica is behind" is false many times a second under load, since the third copy of each load trails the commit. `/ready` therefore
asks only that the node has caught up once.

That is not enough to stop the next node. If a third voter is down, a restarted one waits at [the gate](catalog.md) and loads stop.
`/restartable` asks the leader about every voter and every shard. It first requires the node's own readiness, because the leader's view
of a node that has just restarted may be a pulse old.

## Stopping

A killed node costs no answer, only time. To see how much, three nodes were restarted in turn under back-to-back loads of 1,000 rows,
on a busy shared machine, with SIGTERM and SIGKILL alternately. No load failed.

| Slowest load of each rolling restart | SIGKILL | SIGTERM |
|---|---|---|
| With the handover | 732, 915 ms | 781, 661 ms |
| Also routing around a node that has not caught up | 904, 720, 1,222 ms | 243, 193, 182 ms |

**The wrong guess was that the cost lay in stopping.** With the handover, the slow loads all came just before a node was ready again.
The leader made it a server as soon as it answered a pulse, and loads waited for its shards. Pulses now say whether a node is ready,
and one that is not starts each load with a strike. (The first row's nodes may have run without the JVM's cache of classes, so the rows
are not strictly comparable. The columns are.)

The handover has two parts. The node refuses the strings of new loads, which sends writers to other holders as any failure does, and
waits for the loads that it has begun. Then Ratis transfers the lead, so a follower stands at once and not after 300 to 600 ms of silence.
That follower's votes pass the same gate as any others.

This can't live in a shutdown hook. There the JVM exits with 143 whatever happens, and closes the log's handlers meanwhile.
Halting with 0 from the hook would cut off a profiler's own hook. So servers take the signal itself ([signals.md](signals.md)).

A node that had closed could still write its witness, after it had let go of its folder's lock. On two cores that made a test fail to delete the
folder. `NodeDisk` now waits for the changes that have begun, and refuses later ones.

## A leader that can't do its job

The same transfer mends two faults that used to need a person.

- **Its disk hangs.** It kept the lead, since heartbeats need no disk. It now gives it up when its sync has stood still for 3 s while a
  majority of the voters have synced further. A plain timeout would also fire when every disk is slow, when an election does harm.
  With one of three voters down, the fault still blocks commits, as it must.
- **Its temporary file of version records is damaged.** It reopens its log, which rebuilds the file. That means passing the gate again,
  so it waits until every other voter is up. The first version let the error escape from a snapshot; the simulator found that.

## Measured

On one shared 32-core machine that was running other work. Each restart is [the manual's script](../docs/operations.md#rolling-restart), under loads one after another. None failed.

| Rolling restart | Takes | A load at rest | Slowest load meanwhile |
|---|---|---|---|
| 3 nodes, loads of 1,000 rows (three runs) | 15 to 17 s | about 30 ms | 182 to 243 ms |
| The same with `kill -9` | 10 to 12 s | | 720 to 1,222 ms |
| 4 nodes on 8 cores, 45 million UUIDs, loads of 1.66 million rows (one run) | 14 s | 0.9 to 1.2 s | 1.8 s |

`./mvnw -pl cli -am -Dtest=dev.permacode.cli.RestartTest test` prints such figures for loads of 2,000 rows.

| Median, by `curl -w '%{time_total}'` on 4 nodes | |
|---|---|
| `/ready` | 0.9 ms |
| `/metrics` | 2.5 ms, 12 kB |
| `/restartable` | 3.1 ms |

For 1,000 made-up nodes, the leader gathers the status in 10 ms, and a node renders the page in 11 ms.

## Details that the manual leaves out

- `/ready` asks nobody. `/restartable` asks the leader, whose news may be a second old, and also fails while a running node has yet to take an empty voter's seat, or a holder is stopping. The page asks at most every 2 s.
- A replica that trails steady loads must have the newest version once they, or its own progress, have paused for 5 s. What it lacks meanwhile is on a majority of the others.
- Past 16 nodes, the page lists only the voters and up to five nodes with each kind of trouble.
- A check covers every page in use, the node's identity and seen versions, and a voter's catalog. A file that was found at a start is also checked before any that it makes needless is deleted.
- Among the kinds of request, `encode` and `decode` are pinned reads, `offer` is a load's join, and `salvage` is a repair or a backup.
