# Making one Iceberg table match another

`load`, `encode`, `decode`, `bitmap` and `export` follow one rule for tables, which is in `pipeline/iceberg`. This page has its design, what a tester found, what was run, and where the time goes. [The manual](../docs/iceberg.md) has the limits that users meet. What it says of bounds, catching up, emptying and dropping a refused table is how 0.7.0 did it, and [a later rule](kept-days.md) has replaced that.

## The problem

Firms keep their events in Iceberg, and our output folders are a table format that only we honour. A table's rows change in many ways: appends, late rows,
restatements, three kinds of delete, compaction, rollback, published branches and retention. Runs get killed, and race each other. We want one command that is always safe to run again.

| Option | |
|---|---|
| Remember the last snapshot, and read the changes since | Snapshots expire, so it needs a second way for when that one has gone. Each kind of change needs code of its own. It was later added [for appends alone](#only-the-new-manifests). |
| Keep a list of what was done, beside the table | It can't be committed together with the rows, and a rollback of the target makes it wrong. Not built. |
| **Name each target file for what it was made from, and compare two lists of files** | Chosen. It needs no history, so expiry, rollback and branches need no code. A source's compaction is copied again, and each run reads both tables' manifests. |

## The rule

A command gives `Mirror` a `View`: the target's shape, and its *units*. A unit is one or more target files that come and go together. Its key names all that it is made from: for `load`, a
source file's path, size and sequence number, and its delete files. The files are called `pc-KEY-I-of-N-STAMP-ATTEMPT.parquet`. `Mirror`'s header lists the steps. These are the reasons for them.

| What it does | Or else |
|---|---|
| It loads the target before the source. | A slow run publishes an older source over a newer one, and deleted rows come back. |
| It commits once, through `TableOperations`, and only if neither branch has moved. | The library's usual commit tries again on a newer table, and two runs both add one unit. |
| A large run goes to the branch `permacode_staging`, and the last step moves `main`. | Readers see half a backfill, or a kill wastes all of it. |
| It resumes a branch only if that forked from today's `main`, and then within the wider of the two bounds. | Others' commits are undone, or files that a staged step removed are never made. |
| If that wider bound is refused, or would empty a partition outside the run's own, it gives the branch up. | A run that was killed weeks ago takes today's run into the source's retention, or blocks it for ever. |
| After any failed commit it deletes nothing, reuses nothing, and looks again. It gives up after five in a row. | A "failed" commit may be the repeat of one that landed. |
| The schema and specs change in a commit of their own. | The catalog numbers specs, and manifests need those numbers. |

The table's property `permacode.recipe` fixes the source's UUID, the columns' ids and the dictionaries' identities. So a renamed or restored dictionary is the same one, and an imported copy is not.

### Stamps, in place of a salt

The first design kept only one mark for the table. If that was lost, `--rebuild` changed a salt in every key, and so made every file again. But a run with `--since` leaves old files alone, and its
clean mark then covered their lost codes. Each file had to record its version.

A version alone is not enough. A rollback of the target brings back files of the lost history under the new mark, in which the same number means other codes. A whole mark is too long for
a name, and Iceberg keeps nothing else of ours for each file. So a *stamp* has each dictionary's version, and one hash of the eras that those versions are in: `v731h8c1f…`. Any later mark can work that hash out
again. `TableMarkTest` checks that this agrees with `Mark.mixesWith` for 3,600 pairs of forked marks.

Stamps then made two things needless, and both were deleted: the salt, and the check of a staged branch's mark. A rebuild now makes only the files that have lost codes. That matters most for bitmaps, whose old
sources are gone.

### The three guards

Each was put in the model before the rule had it. Without them, 20 of the first 32 seeds failed.

| Guard | Seeds that failed | The rule |
|---|---|---|
| Bitmaps may be the only copy | 6, and 1 more by a staged run's bound | The last step refuses to leave a partition with no rows unless the user has named it. |
| Lost codes outside the bound | 8 | Every step refuses while a file that it would leave alone has a lost stamp. |
| Erasures and misses | 2 and 3 | A decoded file is stale if its stamp is from before the last erasure. A file with misses is stale if its stamp is from before the run began. |

- **Emptying goes by rows, and is judged on the result.** Asking whether a partition still has units would be earlier and cheaper, but retention by delete files leaves the coded table with files of no rows, and so with units.
  The price is that a refused run has made its last step's files for nothing.
- **Erasures and misses are in the stamp, and not in the key,** as was first planned. Nobody knows whether a unit has misses until it is made. And if its key held the newest version,
  every load of a busy dictionary would outdate the staged files, and a large `encode` would never end.
- **A decoded table takes no `--since`,** since its older files would keep erased values. Each erasure makes the whole table again.
- **A file that another program compacted has no stamp.** It is judged by the mark of our last snapshot before it. If that has expired, it is judged by the last mark that was ever found lost, `permacode.lost-mark`, or else by the table's.

### Catalogs that forbid branches or our field ids

A target has the source's field ids, and new columns count from the next million. Some catalogs may refuse that, or have no branches, or accept a change and not keep it. No single answer proves it, since REST also answers 400 when
a rival has just raised the format version. So a run asks for both before it loads a value or makes a file, and is refused if one is still missing after five answers. If the run created the table, it drops it again.

REST's staged creation would leave nothing to drop. It was not used, since it would not help with a catalog that renumbers in silence, and would be a second way to create.

## Catalogs and files

What the library's source (1.12.0) and the tests showed:

| Found | Remedy |
|---|---|
| A REST server's settings override the client's, `io-impl` among them. | `LocationFileIO` is given through the constructors, and not by that key. |
| The REST client keeps a table for five minutes, and reuses it with its old keys when the server answers 304. The test of renewed keys failed on that. | Each load first invalidates the table. |
| Java's client doesn't ask for vended keys. pyiceberg does. | The header is sent by default. |
| Each S3 client has threads for its time limits, and new keys mean a new client. | All share one timer, and only the last 16 clients are kept. |
| The JDBC catalog puts its address in errors and logs, password and all. Servers may quote a request. | Passwords are taken out of the address, messages are filtered, no cause is kept, and SLF4J goes nowhere. |
| My first pattern for addresses took `db:5433/lake?password=p@s` for a user and a password. | A port and a slash end that reading. |
| `Location` drops empty names in a key, so `s3://b/a//c` would be written where no other engine looks. | Such a path is refused. |
| The model renames the column of times, which the target takes only later. | A bound has a field id, and no name. |

Hadoop's jars are there only for Iceberg's generic reader, which fails without them. The jars for tables have a folder of their own, which is on the class path only of workers and of commands that name a table.

## What a tester found

The model had passed some 57,000 events, and Spark had read twelve awkward tables rightly. A tester with real processes then found ten faults in its first half hour, and none was in a race. Each was a way for a table's
meaning to change that no key named, or a state that the model never made. The model was strong on the order of events, and weak on their kinds.

| Found | Remedy | Not chosen |
|---|---|---|
| After `alter` changed the nulls, `load` said "up to date". A count was 2, and 4 from a new target. | The rule's kind and nulls end each key. A step checks that its version had that rule. | The recipe: an `alter` is the usual answer to a refused load, and must not end the table. |
| `bitmap` kept files that were merged under another `--as`. | That ends each key too. | The recipe, for the same reason: bitmaps may be the only copy. |
| On a restore that is not resumed, a table of values kept an erased one. Such a copy hides strings by the witness's lists, with no version. | It is refused. The leader now tells the last erasure, or that it can't. | Making the table again in every round. |
| The source dropped a partition field and then its column, between two runs. The old default spec then blocked the new schema for good. | A spec with no fields stands in for one commit. | |
| `REPLACE TABLE` keeps the UUID and the field ids, but not the types. The target took the new type, and nobody could read its older files. | A schema that can't read the last one's files is refused. | |
| A rollback to the parent of a large run showed half of it, and `count` took that as whole. | A snapshot that was only staged counts as another program's change. | Publishing with the old `main` as the parent. The staged files would then have been added by snapshots that are not ancestors, which an expiry may take for rolled back. |
| Format version 1 numbers no commits, so a file that was written again at the same path and size had its old key. | Such a file's key has the snapshot that added it. That costs a second reading of the manifests. | Each file's time in the store, which is a request for each. |
| `--rebuild` with `--since` left others' rows in older partitions, and ended the refusal. | It is refused while such rows lie outside the bound. | |
| A rewrite of the manifests and an expiry took away the time of the last update, so a run after an outage left a gap. | The time is a property too. | |
| A password inside a malformed address was printed. | Such addresses are refused without being quoted. | More patterns in the filter. |

The search for the last erasure had listed every version of the dictionary, in each round of `--follow`. That was found by reading, and went with the third remedy.

## Catching up

A second tester (a model) found that `--since 2d` lost rows in two ways and missed them in a third. After an outage it reached back to the last update, and made all of those partitions match the source.

| Found | Cause |
|---|---|
| After the source had been empty for one run, `load` removed every older partition. | An empty source has the time 1970. |
| A month's bitmaps shrank, though the retention obeyed the manual. | The wider bound reached into the retention, and only a wholly emptied partition was refused. |
| Rows that were minutes late were never taken in. | It reached back to the last update, and not to where the bound was then. |

The first two ask for a narrower bound and the third for a wider one, so one bound can't serve. A run now has two. From its `--since` on, the target matches the source. Back to where that was at the last update, it only gains units (`CatchUp`).

| Option for a partition there that has lost files and gained others | |
|---|---|
| Replace it if the source has no fewer rows | Late rows can hide what retention took. |
| Leave it alone | A nightly compaction would hide the late rows, in silence. |
| Take it for whole if the source has an older partition | One row with a wrong date defeats that. |
| **Keep the old and add the new, for bitmaps** | A union doesn't mind repeats. |
| **Refuse, for copies of rows** | The new files may be the old rows again, even under another spec. A person names the time. It also stops a sound run whose oldest partition is rewritten just as it leaves the duration. |

A run goes no further back than the last one did, so a partition that the user has left out stays out. The first draft used the last run's bound for that, and not its reach. Then a `bitmap` that ran while `load` was still behind would have ended the catching up. That was found by reading.

The model runs it in an eighth of its seeds, with two planted bugs, and passed 288 such seeds and 51 others.

A third tester (a model) found more faults, each with exit status 0:

| Found | Cause | Fix |
|---|---|---|
| A partition that was deleted and appended again, with a run between, was doubled as it left the duration. | The short way for a source that has only gained files skipped the refusal. It assumed that the target had matched the source back to the reach, but that was known only back to the bound. | It is taken only if the last run's bound holds the reach. |
| After a kill, a run with a later `--since` removed users that retention had cut from part of a day. | It took on the killed run's wider bound, and refused only to empty a whole partition. The model checked only that too. | The branch is given up if any file before the run's own bound would go. Giving up every wider branch was rejected, since a first run would then lose its work to each kill. |
| After a restore of a version from before an erasure, on a new witness, `export` and `decode` kept the erased value. | That restore has the tombstone, but no version that erased. | A resume counts as an erasure, at the cost of writing such tables again. |
| With no `--by`, delete files emptied the only bitmap unasked. | A unit of no rows wrote one empty bitmap, which passed for a survivor. | It writes no row. |

The second tester also found that `encode --missing error` kept an earlier run's nulls, and that a renamed column made `bitmap` take a partition for emptied. Such files are now stale, and partitions are compared by their fields' ids.
`count` read one file to check a condition's type, and gave 0 for a mistyped day if that file had only null times. It now reads one with a value. And no catalog's connection had a time limit, so a silent one stopped `--follow` for good.
Three more finds have pages of their own: [`--max-new` in a step with deletes](bugs/max-new-holds-for-part-of-a-step.md), [a promoted and dropped partition column](bugs/dropped-partition-column-loses-its-deletes.md), and [a partition of fixed bytes](bugs/fixed-partition-fails-with-deletes.md).

## Spark

The connector takes a table's mark only for the files that a scan has planned, each by the stamp in its name. Asking whether the current snapshot is ours would have been simpler, but the table can move between
the question and the scan, and time travel reads another snapshot. A write's columns get their marks just before Spark plans its scans, so a copy of the codes lost the mark at first. Such a query's scans are now planned early.

## What was run

`MirrorModel` plays 60 events for each seed on real Iceberg tables, and about 40 more inside its runs. Odd seeds go through Iceberg's reference REST server, and even ones through JDBC.
Whenever a run waits for the outside, it may crash, a rival may overtake it, or the dictionary may be erased from, restored, imported or renamed. Commits are lost, repeated, or arrive late.
After every commit to `main`, each row is checked against the source that the run saw, and each code against the history that the table's mark names.

- **Seeds 0 to 399 passed:** 38,636 events, with 10,176 commits to `main`, 8,010 runs inside other runs, 2,582 crashes, 3,812 restores, 1,026 erasures, 387 renames and 188 imports.
  So did seeds 400 to 588, which had 18,142 events and planned on Iceberg's own threads, as a command will. After the remedies above, so did seeds 2000 to 2079. With the guards in place, no seed has failed.
- **The suite** plays 8 seeds. With the module's other tests and its planted bugs, that took 66 core-seconds.
- **26 planted bugs** are all caught, each within the first 111 seeds. One, that compacted files are trusted, outlasted a search of several minutes until the model got an event that compacts a whole target and then loses history.
- **The other tests** use SQLite, PostgreSQL 15, and MinIO with keys that the REST server vends. Three runs also race on threads of their own, with SQLite and files on disk.

The model's files are Avro, its bitmaps are rows, and its dictionary is a list with real marks. [Real engines](../verification/tables/README.md) cover the rest.

- **Awkward tables:** 18 targets of 12 sources, before and after upkeep. Spark 4.1 and Trino 483 read all of them rightly, and pyiceberg 0.11 the 16 whose sources it can read. Those lack Avro files and variants.
- **Churn:** 8 rounds on format version 2 and 6 on version 3, each with three runs at once, of which two are sent a kill. The latter ended early, since the check itself had not resumed the dictionary after an import.
  In the former, the three engines read the target 32 times while runs were under way, and 24 times after kills. Each time it had just the rows of the snapshot that it named.

- **Other catalogs, with workers:** 8 rounds on format version 2 through the REST server on MinIO, whose keys were new at each load and opened one table, and twice 8 on version 3 in PostgreSQL. Half of the runs were `--on-workers`, and a worker was killed in each round.
  The engines made 70, 62 and 58 checked reads, and all were right. The awkward tables passed in PostgreSQL too. None of these runs has a duration as `--since`.
  The first REST run failed, since its keys could list nothing, and a worker lists a folder to see that it holds no keys or backup. The check's policy now allows that within the table, and the manual asks for it.

**Not run:** any hosted catalog, and OAuth beyond the reference server's exchange of a credential for a token. The catalogs that forbid things are our own server, told to.

## Where the time goes

[The manual](../docs/iceberg.md#speed) has today's figures. Unless it says otherwise, these were taken on three cores of a busy host, so the core-seconds are surer than the seconds.

A table costs an hour 0.11 s more than a folder does, at 3% of its size. The rows take the same path, so that is the metadata's. Spark took 3.4 times as long as the command there, where 5 was the aim.
It also wrote a column of places for the checker. Its rows are in Snappy, like the command's, and not in Iceberg's slower default.

On 100,000 files I expected the manifests to be the cost, and had a cache of them in mind. The profile gave Iceberg's threads a fifth of the samples. Nearly half went to our own pattern for the files' names, which ran three times on each, and to the streams round it.

| On 100,000 files | Before | After |
|---|---|---|
| Each name read once, and no list of partitions unless one is guarded: a run that adds 346,000 rows | 2.92 s, and 4.6 core-seconds in the worker | 2.37 s, and 3.9 |
| The same change: the first run, in 25 steps | 233 core-seconds | 256, on a busier host, so no gain shows |
| 160 MiB beside the heap in place of 128, and a larger old generation: the first run's memory with `--memory 512m`, without mapped files | 521 MiB | 472 MiB, for 264 core-seconds |

Each step still plans both tables afresh, so a first run's metadata grows with the square of its files. That is what makes a step safe after any kill or race. Keeping the parsed manifests between steps would be the next thing to try, if tables of a million files are met.

Commands that name no table start no later. On a cold JVM, `status`, and a `load` and an `encode` of 1,000 rows, took 0.46, 0.67 and 0.59 s, against 0.47, 0.70 and 0.60 s in 0.6.0 (medians of 11, in turns).

### Only the new manifests

Each round of `--follow` that found a change listed all files of both tables. The profile was flat: names, hashes and Avro.

| Option | |
|---|---|
| Keep the parsed manifests in the process | It holds 200,000 entries, still compares them all, and does nothing for a cold command. Not built. |
| Follow the source's snapshots, and trust those that say `append` | It needs each one in between, and the word of other writers. Not built. |
| **Compare the two snapshots' lists of manifests** | Chosen. If the delete manifests are the same, and every file that left a manifest is in a new one, the rest are the whole difference. Anything else takes the old way. |

It applies only where the target was already known to match without a look, so it needs no new record. The model has three planted bugs for it, and passed seeds 5000 to 5299.

| Five minutes' files on a table of 100,000, medians of five, one run after the other | Seconds | Core-seconds, with the node's 1.1 |
|---|---|---|
| Before | 2.37 | 4.7 |
| After | 1.01 | 2.6 |

The load's own phases are 0.8 s of that. The manual's earlier 4.8 s was on a busier host, with a dictionary five times as large.

### The noise in the full hour

This is one run on an idle 32-core EPYC, in seconds. Odd hours ran from the right to the left, with no rest. `dd` followed each folder. "Direct" is a table whose files were written around the page cache, at 160c0d00. 770078a5 removed that.

| Hour | Table | Folder (its write phase) | `dd` | Direct | Spark |
|---|---|---|---|---|---|
| 1 | 3.97 | 2.18 (0.97) | 1.12 | 3.22 | 7.30 |
| 2 | 4.06 | 2.18 (0.91) | 1.57 | 5.58 | 6.54 |
| 3 | 5.67 | 2.33 (0.99) | 1.68 | 8.22 | 6.76 |
| 4 | 2.70 | 2.82 (1.35) | 1.59 | 6.96 | 6.58 |
| 5 | 8.41 | 5.08 (3.41) | 2.63 | 2.29 | 8.24 |

- **The slow hours wait.** The table's took 42 to 55 core-seconds whatever their length. The folder's reading and joining stayed at 1.0 to 1.2 s, and only its writing varied, as `dd` did.
- **The wrong guess was fresh memory.** Direct writes halved the kernel's time, from about 9 core-seconds to 4, and were no quicker or steadier. So they were removed.
- **That leaves the disk,** which [takes about 10 GB quickly and then crawls](first-load.md#the-disk). Each turn wrote about 8 GB in 15 s. The five hours above that came just after `dd` took 4.0 to 8.4 s.
- **The order was unfair,** since no folder came just after `dd` or Spark. So the table's 1.74 times the folder may be the order's, and the table's phases were not yet reported. The benchmark now rests before each turn, has `dd` as a turn of its own, and shows those phases.

The corrected benchmark then ran once at full size, at d9cd9a5b, with every code checked.

| Hour | Table (its write phase) | Folder (its write phase) | `dd` | Spark |
|---|---|---|---|---|
| 1 | 3.36 (1.52) | 2.35 (1.07) | 0.77 | 8.55 |
| 2 | 2.26 (0.90) | 3.12 (1.87) | 0.74 | 7.34 |
| 3 | 5.06 (2.13) | 2.81 (0.97) | 0.79 | 7.02 |
| 4 | 2.31 (0.83) | 5.51 (4.01) | 0.81 | 7.60 |

The table takes 0.96 of the folder's median, and Spark 2.6 times the table's. Both ways' noise is in their writing. But `dd` was steady this time, so the disk's burst doesn't explain it.
In the table's hours 1 and 3, 0.6 and 1.7 s lie outside the phases, against 0.2 in the others. That is its planning and commit, with their flushes, and was not traced further.
With a steady `dd` of 0.8 s and 1.1 s for reading and joining before it, an hour that writes after its commit can't take under 1.9 s here, which is 3.9 times Spark's speed.

**The floor.** Five times Spark's speed is 1.35 s, and `dd` took 1.1 to 2.6 s for the output alone. The nodes flush 1.4 to 2.5 GB more on the same disk. So that goal is out of reach there while the values are copied. The best hours, of 2.2 s, were three times Spark's speed.
They are the sum of reading, joining and writing, since only each file's first row group is copied before the commit. Copying all of them early would need gaps for the codes, and could save about 0.6 s [E].

**Spark's job is fair, or kind to it.** It is warm, is told which hour to read, writes Snappy into a table with no partitions, and so shuffles nothing for that and flushes nothing. Against it, it writes one more column, of places for the checker. The hour has only the column of ids, and Spark would decode any others, which the command copies unread.

### Other shapes

Eight sources that nobody had tuned to showed two gaps. Each figure is one run.

| | Before | After | Cause |
|---|---|---|---|
| `bitmap` of 1,500 partitions | 23.5 s, 25 core-seconds | 3.5 s, 10 | Each unit was a task of its own, one after another, with its flushes and 3 MB of fresh arrays. Small ones now run side by side, and the arrays grow. The two were not timed apart. |
| `load` of 375 files that share 20 delete files | 19.2 s, 48 core-seconds | 7.8 s, 19 | Each delete file was read again for each data file. A task now keeps them, within a 32nd of the heap. |

What is left of the second is Iceberg's generic reader and writer, and a seventh of it is Hadoop parsing its default settings for each file. Equality deletes are kept too, but each data file still builds its own set of them. That was not timed.

## Limits

- Others' compaction of a target is undone, within the bound. After lost history, compacted files that can't be made again are refused even if their codes are old.
- A row whose time is null is outside every bound, so only `--since all` removes it. Bounds are numbers, dates and timestamps, and not text.
- A change of schema is committed before the rows, so it stays if the run is then refused. So does a branch that was opened.
- A catalog that forbids something with 409 or 500 is taken to be busy. The run gives up with its words.
- Remote signing, SigV4 for REST, `.pyiceberg.yaml`, and pyiceberg's `auth.*` and `ssl.*` are not read. Settings for roles, profiles and server-side encryption are refused.
