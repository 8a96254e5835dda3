# The deterministic simulator

## The problem

The promises break, if they break, when two rare things coincide: a command that is late and a move that is called off, or a
flipped bit and a restart. Real processes get through a few faults a second, and a failure there can't be replayed.

## Running blocking code under one seed

The protocol is plain blocking code that waits only through `Scheduler`. Only the last option was built.

| Option | Verdict |
|---|---|
| Write the product as state machines | The usual way, but every retry loop becomes a set of callbacks |
| Real threads that pass a baton | A switch costs a trip through the kernel, and killing a process means unwinding its threads |
| Virtual threads on a scheduler of our own | Needs JDK internals too, and a contended monitor is handed over by a thread that we don't control |
| `jdk.internal.vm.Continuation` | Chosen. A killed process's fibers are simply never resumed. The internals are confined to `Fiber` |

It runs about 230,000 events a second on a core, checks included, and a seed has about 18,500.

Fibers share a thread, so one that was suspended inside a monitor would keep nobody out. But if disk operations never let
others run, no race with an fsync is ever tried. So the simulator asks the JDK's live stack frames whether a monitor is
held, and switches only if none is. The first try never switched after a `synchronized` block: the interpreter leaves a
null in the frame's list of monitors.

## Choices

- **A model of the log, not Ratis,** which has its own threads, clocks and files. The model's first form was too polite:
  a commit was refused in 1 seed of 3,000, so R1 was hardly tested. Letting commands arrive seconds late, and callers stall
  into a later term, made that 167 of 4,000. The worst bug below needed such a late command. The count of cases reached is
  what showed the gap; every seed had passed.
- **Faults that wait for a step,** as well as faults at random times, since a commit takes milliseconds of a storm of seconds.
- **Durability is checked by starting on the synced bytes,** rather than by waiting for a power loss to expose it. An
  omitted fsync is caught at the first commit of the first seed.
- **Bugs are planted as edits of the source,** compiled by the test, so the product has no switches. The price is that an
  edit must move when its line is rewritten.

## Bugs found in the product

Within the faults that can be survived, no seed has given a wrong code. These were found in the first hour of the product's life; the first two were also found
by other means at about the same time.

| Bug | Effect | Seeds | Fix |
|---|---|---|---|
| A placement change timed out, its move was called off, the new node deleted its copy, and then the change reached the log. Calling a move off doesn't change the epoch, which was its condition | **A replica lost,** and with one replica, committed data | 1 of 8,000 | The change names the topology's revision |
| A slab was found damaged and copied again, but its file stayed for other shards. A restart forgets damage, so the node could choose the damaged slab and delete the sound one | A repaired replica silently damaged again | 9 of 25,000 | At a start, slabs that have a rival are read through |
| A late duplicate of an earlier process's `Join` took a running node's address | Loads stopped for good | 2 of 600 | A node joins again after 10 s without a pulse |
| A pack file that couldn't be read at a start was never tried again | With no other copy, loads stopped until a restart | 1 of 6,000 | Tried again at each pulse |
| A damaged `identity` or `witness` file was never rewritten | The next start lost the node's pin to its cluster | 24 of 146 | Checked every second |
| A delete that failed was forgotten; a failed write or open left a file or handles | Space lost until a restart | 12 of 350 | Deletes are retried; both clean up |
| A node that had moved to another's address got a read error on its `identity` file, took the other's id, and deleted its own shards | A replica lost, or two nodes with one id | 2 of 20,000 | A read error there stops the start. A file that fails its checksum is still treated as missing |
| A slab stayed marked as damaged after a passing read error | With no other copy, loads stopped until a restart | 3 of 40,000 | A repair that finds no source reads such slabs again |
| A node stepped round a damaged merged slab by using its staged original, and the next start would choose the damaged one again | A repaired replica silently damaged again | 2 of 100,000 | Compaction rewrites a file that holds a damaged slab |
| `create` counted members without a barrier | A final refusal from a leader that was behind | 1 of 25,000 | A barrier |

## Wrong alarms

- Slabs that overlap can hold every string and still not link up, which a node mends from its own disk. The durability check
  called that a loss until it did the same.
- It also called a file lost while a rename was replacing it with the same bytes.
- A stall of 10 s on a process slowed a hundredfold looked like a deadlock.
- A request to drain arrived a storm late, when another node had been lost, and left fewer nodes than replicas.
- A restart left over from an earlier storm gave the majority back in the middle of the drill that had taken it away.

## 100,000 seeds

Seeds 1 to 100,000 ran once, at commit 7e3b533, on up to 12 cores of a busy machine, in 17 minutes: 834,110 commits, 948,155
faults and 1.9 billion events. Every case was reached by at least 1,586 seeds. **Three seeds failed.**

- 45169 and 73858 left a replica that would be damaged after a restart. Both pass on that commit with the compaction fix of
  0fff1b3 added. After the fix only 3,000 seeds were run.
- 74843: every voter forgot the last commit, which is beyond what can be survived, and the cluster committed
  again instead of halting. The only shard had one replica, whose node was restarted 3.5 s after the commit and then
  acknowledged a rebase on the version before. So the halt is not certain. It rests on some node remembering the
  version, which nodes write down on a timer. This one wrote nothing after its clock was stepped, probably 8 s backwards.

A node now writes a new version down as soon as it has followed it, and then rests for a second, so there are no more writes than
before. It also refuses to acknowledge a rebase on an older version: a replica that knew of the lost version but lacked its strings
used to stand exactly where the forgetful catalog did. `WitnessTest` has both cases. The seed was not replayed, since the code has moved on.

The window is narrower, not closed. A node that dies between its acknowledgement and the news of the commit holds just what it would
hold had the leader died before committing. Two ways to close it were considered and not built:

- Confirm a load only once a majority of every shard has synced the version. That is one more round and sync for every load.
- Halt when a staged file names an attempt that the catalog never began. Attempt numbers are given out again after a rollback, so
  the evidence is gone with the next load, and it would halt a cluster that had lost only the start of a load.

## A bug that it missed

A writer could follow a replaced leader back to an earlier attempt, withdraw from that one, and report a certain failure
while its load committed. `WholeLoads` checks for exactly this, but none of some 40,000 seeds reached it. It was found
otherwise, and fixed in a1e7de2. Passing seeds bound how common a bug is under these faults, and no more.

## Planted bugs

The first seed, counting from 1, that caught each when they were first planted.

| Bug | Seed | Caught by |
|---|---|---|
| R1 a commit doesn't check the head | 22 | `DenseCodes` |
| R2 a new string gets a code when it is offered | 1 | `OneCodeEach` |
| R3 a lookup trusts the hash | 1 | `OneCodeEach` |
| R4 a stale replica answers | 5 | `OneCodeEach` |
| R4 pages are read unchecked | 10 | `Recovery` |
| R5 a lost piece reads as empty | 1 | `DenseCodes` |
| R5 a run that lost doesn't look for its strings | 1 | `WholeLoads` |
| R6 the rebase starts from the highest base | 2 | `DenseCodes` |
| R7 a replica keeps the result of a rebase that lost | 47 | the product's own logged error |
| R7 one acknowledgement is enough | 1 | `DurableOnAMajority` |
| R8 staged files go before their outcome is recorded | 1 | `Recovery` |
| R9 a move doesn't wait for its copy | 23 | `DurableOnAMajority` |
| R10 a wiped node at an old address counts twice | 8 | `DurableOnAMajority` |
| R11 a replaced leader says what is latest | 32 | `PinnedReads` |
| A pack file is not synced | 1 | `DurableOnAMajority` |
| A pack file's name is not synced | 1 | `DurableOnAMajority` |

## What the first release's simulator could not see

Reading the code after the release found several ways to lose confirmed data, none of which some 100,000 seeds had shown. Each was
outside what the simulator could do or see, so more seeds would not have helped.

| It lacked | So it missed | Now |
|---|---|---|
| Delays beyond 8 s, and any old message meeting a new one | a late Join that gave a node another's id | `Latecomers` |
| A page cache, and a file replaced under its name | a `verify` that read no disk | `Inode`, `Damage` |
| A failed sync that loses pages | any code that tries a sync again | `Inode.failSync` |
| Doubt about `verify`: it waited for the disks to be whole, and only then asked | every false "all is well" | `AllIsWell` asks first |
| A node that runs longer than the scrub's period: that was always 4 s | damage that only `verify` should have found | half of the seeds never scrub |

**Late messages.** Giving some messages a delay of minutes was the obvious way, but most seeds end within seconds, and idle minutes cost more
than the storms. So a few of each kind are kept, ever fewer as a kind proves common, and delivered in later storms. One such seed in eight lets two
minutes pass before a storm, and a test requires that every kind was delivered that late. The late Join does harm only in the same batch of the
log as a fresh one, so kept messages are also let go beside a new one of their kind. Even so, with that bug planted, 1 seed of 400 changed a folder's
id. 19 others failed a check of drains or of healing.

**A cold start is too weak a check by itself.** With three replicas, one that rotted unseen and one wiped still leave a third. So `AllIsWell` also reads every
replica from its own disk, and the sweep of bytes damages all three nodes one after another. The cold start runs in a second `World`. Doing it in place would have allowed
only one wiped disk for each healing, and changed the rest of the seed.

**Sweeps.** A run is the same as the calm one up to its mishap, so an operation's number names it. Failing one operation for each call site would
have been cheaper, but the whole list is only about 350 runs. The node under test is one of a bare majority for most of the script, since a
false acknowledgement shows only when it was needed.

**Wrong guesses in the checks.** `DeletesOnlyTheNeedless` first failed 5 seeds in 2,000. In those that were traced, a node deleted a spare copy while its other one
had rotted, before it could know. It now excuses harmed disks, as `DurableOnAMajority` does. It also excuses a file that its own writer gave up after an error. Until then the first false alarm was also what "caught" three
planted bugs, which showed only because they named a check that had nothing to do with them.

**What the new faults found in the system.**

| Seeds | Fault | Cure |
|---|---|---|
| 11 of 2,000 | `verify` passed over a node with no shard and no vote, whose damaged identity then stayed until the daily scrub | It checks every running node |
| 1 of 4,000 | A pinned read waited for a topology that it didn't need, when the catalog stopped just after a change | An open replica answers at once |
| 2 of 500 | Of a voter and its copy, one got the vote and the other the id | Either refusal ends the node ([identity.md](identity.md)) |
| 1 of 1,000 | Just after a change of voters `status` was clean, but a cold start with a wiped disk waited for the voter that had left | `status` names a problem until every voter has the change on disk |
| 3 of 4,000 | After a lost voter was drained with no leader, the other two never elected one | A fence that reached only some voters is repeated ([catalog.md](catalog.md)) |

Two planted bugs, against R1's check of the head and the unreadable file, were not caught in 300 seeds once the real log ran here. Each got a drill,
which catches it within 30.

## Reads that take time

Reads took no time, so no thread ever ran in the middle of a search, a rebase or a merge, and the code for a cold disk never ran at all.
Now a drive has one queue, with caps on operations and bytes, under a cache of pages. A page that is read again comes from the device, rot included.

Four places read a pack file in a monitor: a rebase, an adoption, a slab's first check, and taking in slabs that had been unreadable or had left. The first three now hold
a `Permits`. The last reads first, and then takes the slabs in only if nothing has changed. A run that listed all such reads found one more, the catalog's spilled
version records. Those reads still take no time, and any other in a monitor fails the run.

| Tried | Outcome |
|---|---|
| A small cache in any seed | 92,000 events a seed, and one of 300 failed: with 2 bits of hash each lookup reads most of its shard, and `verify` of 444 strings took over a minute. No real hash does that. |
| A small cache only with the whole hash | 64,000 to 69,000 events a seed, against about 47,000 in 16 seeds with no such disk. Chosen. |

The guess was that these schedules would expose an old bug in storage. In 800 seeds they did not. Ten failed, in two ways that were both the snapshot drill's own.

## What each drill must show

| Drill | What must hold |
|---|---|
| Neighbours die, or their disks fill or die, and stay so | Loads into every dictionary go on, and the nodes lose their replicas. |
| A shard loses its majority | A load waits, and a pinned read works. |
| One replica acknowledges wrong content | The others commit in the same turn. |
| A bit of an index flips under a sound checksum: as it is built, in a search, or in every stored copy | The string keeps its code, with a node down too, and the index is rebuilt. |
| A page rots on a node that restarts more often than it scrubs | It is repaired. |
| A load is aborted while a node has no room to repair | Its file goes. |
| A node restarts unable to read its newest file, and hears only old pulses | The file stays. |
| A coordinator stalls at its commit until a rival has committed and it leads again | The commit is refused. |
| A dictionary is altered between integers and bytes under open loads. Alters fail and arrive late, and every folder is restored. | The last confirmed alter stands. No number has two codes, and reruns and pinned reads give the first run's codes. |
| Every disk goes back to a snapshot, and the witness may be out of reach at first. | As in the next row, by the witness alone. |
| Every voter forgets the last commits, which may share merged files with earlier ones. Or one node misses a commit, and all others lose their disks. | Loads stop, pinned reads work (for a lone survivor after `give-up`), and `resume` below a code that a node has seen is refused. After `resume`, with old messages repeated, surviving strings keep their codes, no code is used again, and a lost version can't be read. |
