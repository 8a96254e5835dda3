# Making one Iceberg table match another

`pipeline/iceberg` is a library that no command uses yet. It opens catalogs, and has the one rule that `load`, `encode`, `decode` and `bitmap`
will all follow for tables. This page has the design, what was run, and [what is left for a command to do](#wiring-a-command).

## The problem

Firms keep their events in Iceberg, and our output folders are a table format that only we honour. A table's rows change in many ways: appends, late rows,
restatements, three kinds of delete, compaction, rollback, published branches and retention. Runs get killed, and race each other. We want one command that is always safe to run again.

| Option | |
|---|---|
| Remember the last snapshot, and read the changes since | Snapshots expire, so it needs a second way for when that one has gone. Each kind of change needs code of its own. Not built. |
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

No Hadoop jar is on the class path, even in the tests. pyiceberg's variables were checked against its source, and not against a running pyiceberg.

## What was run

`MirrorModel` plays 60 events for each seed on real Iceberg tables, and about 40 more inside its runs. Odd seeds go through Iceberg's reference REST server, and even ones through JDBC.
Whenever a run waits for the outside, it may crash, a rival may overtake it, or the dictionary may be erased from, restored, imported or renamed. Commits are lost, repeated, or arrive late.
After every commit to `main`, each row is checked against the source that the run saw, and each code against the history that the table's mark names.

- **Seeds 0 to 399 passed:** 38,636 events, with 10,176 commits to `main`, 8,010 runs inside other runs, 2,582 crashes, 3,812 restores, 1,026 erasures, 387 renames and 188 imports.
  So did seeds 400 to 588, which had 18,142 events and planned on Iceberg's own threads, as a command will. With the guards in place, no seed has failed.
- **The suite** plays 8 seeds. With the module's other tests and its planted bugs, that took 66 core-seconds.
- **20 planted bugs** are all caught, each within the first 28 seeds. One, that compacted files are trusted, outlasted a search of several minutes until the model got an event that compacts a whole target and then loses history.
- **The other tests** use SQLite, PostgreSQL 15, and MinIO with keys that the REST server vends. Three runs also race on threads of their own, with SQLite and files on disk.

The model's files are Avro, its bitmaps are rows, and its dictionary is a list with real marks. **Not run:** a real cluster, Parquet files, Spark, Trino or pyiceberg as readers, several columns at once, large tables,
OAuth beyond a refused request, and any hosted catalog. The catalogs that forbid things are our own server, told to.

## Limits

- Others' compaction of a target is undone, within the bound. After lost history, compacted files outside the bound are refused even if their codes are old.
- What others write into a target outside the bound is left there, under our mark.
- A row whose time is null is outside every bound. Bounds are numbers, dates and timestamps, and not text.
- The guard on bitmaps sees only whole partitions. Retention that takes part of one is copied.
- A change of schema is committed before the rows, so it stays if the run is then refused. So does a branch that was opened.
- A catalog that forbids something with 409 or 500 is taken to be busy. The run gives up with its words, and leaves a table that it created empty.
- A run that is refused by the catalog looks at its own table and then drops it, in two requests. If it stalled between them while a smaller rival published, that rival's table would be dropped. Its files would remain, and the next run would make it again.
- Remote signing, SigV4 for REST, `.pyiceberg.yaml`, and pyiceberg's `auth.*` and `ssl.*` are not read. Settings for roles, profiles and server-side encryption are refused.

## Wiring a command

1. **Names and settings.** Use `TableName.isMeant` and `parse`, then `CatalogSettings.find` with the caller's file, environment and folder, then `TableCatalog.open`. Source and target may be in different catalogs. A resident worker can compare settings with `equals`.
   Other workers should load the table by name, with their own settings.
2. **The view.** Extend `FileForFileView`, as `ModelCommand.Copy` does. The supplier must load the source and each dictionary's whole mark afresh. Find the columns' ids by name once, and put every option that changes the output in `work`.
3. **`make`** gets all of a step's units, so that they can be one load. Write each to `((LocationFileIO) order.io()).locate(order.location(0, 1, mark.stamp()))`, durably, where the mark is that of the commit. Describe it with `order.spec()` and the source file's partition.
   Throw Iceberg's `NotFoundException` if a source file has gone, and the step starts again. **Refuse a task that has deletes or is not Parquet** until there is a path for it: the key covers deletes, but only `make` can apply them.
4. **Parquet.** Give each new column the id from `idOfAdded`, unless the file has no ids at all. Find the loaded column by id or by the name mapping. If the file lacks it, it is the identity partition's value, the initial default, or null. Drop columns with reserved ids, which hold the source's row lineage.
   Engines answer `min` and `count` from metrics, so copy the source file's and add the codes'. Plans have no metrics: read them from `manifestLocation()` for the files being made.
5. **A table of ours as the source.** `decode` and `bitmap` must call `MirroredTable.markOf` on the files that they read. `decode` needs the version of the dictionary's last erasure, and `bitmap` must say `mayBeTheOnlyCopy`.
6. **Messages.** `TableRefusal` names `--rebuild`, `--since`, `--empty` and `--catalogs`, which the command must have. Warn if `Result.filesOfOthers` is not 0. `--dry-run` can print a `FileDifference`. `--follow` makes a new `Mirror` for each round, and should compare summaries first.
7. **Jars.** Move the module above `cli` in `pom.xml`, and give it a folder of its own in the launcher, as S3 has. It needs SLF4J 2, and S3's folder has 1.7.
