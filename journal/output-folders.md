# Output folders

**Problem.** No output may replace another load's or part's file, a clash should be refused before the commit, and nothing may pass for a whole output that isn't one.
And no retry, however late, may undo a restatement.

## Revisions

Up to 0.4.0 (c2d82069) a run worked out whether it was a retry, a replay, a late file or a restatement from paths, sizes, times and fingerprints. That took 6,024 lines in `output` and
`manifest`, and never converged: three known issues and seven limits were left, and many of the pages in [bugs/](bugs/) are regressions of the fix before. The cause is that a
retry of a failed export and the next export can be the same bytes under the same command. Only the caller knows which it is.

| Option | |
|---|---|
| More evidence: stamps, shapes, corrected options | What 0.4.0 did. [The rest of this page](#reserving-names) has how it got there. |
| Require an `--id` on every run | Orders nothing: the retry of a run that left no trace still looks new. |
| The dictionary's version as the order | A failed load commits when it is retried, after its successor. |
| A table log that readers must follow, as Iceberg has | Spark and DuckDB must be able to read the folder as it is. |
| **The command gives a number** | A revision is only added to, a higher one replaces it, and a lower one is refused. The default is 1, so a first load, its retry and a late file need no option. |

### The mechanism

A store has no locks, and a run may stall at any request for any time. So each folder has a log, whose next entry is created only if it is absent. A run judges the folder, writes drafts, and
creates the entry that lists what to delete and publish. Whoever comes next carries that entry out first. Three things make a stalled helper harmless:

- Publishing uses a draft up, so it can't happen twice.
- Deleted names are never used again. Revision 2 writes `a.r2.csv`, and a name that an appended id loses is retired. Bitmaps keep their names, so a stalled deletion can take a newer one; `count` then refuses the folder.
- Notes are only listed, and a run deletes only those that it had seen when it judged. Each survey leaves a fresh one, so a run that goes on after its rival has finished is still missed if it dies.

The design began as a Python model. The code departs from it here:

| The model | The code | Why |
|---|---|---|
| One manifest for each id, rewritten by each part, and emptied but never deleted | One for each id, revision and part, with all three in its name | 250 parts would rewrite a growing manifest 250 times. Parts that wrote on separate machines can still be gathered into one folder. An id's revision is known from a listing, and a name that is never reused can be deleted. |
| A file `last` says which entry was carried out | The last entry is done once its last draft has gone | One file, and the only unconditional write, less. The log is listed, which costs S3 a request for each 1,000 entries. |
| After a lost race, all folders again | DIR's entry fixes the set of folders, and each of those then retries alone | A run's codes can be read only once, so it can't write a used draft again. |
| A run whose drafts were discarded fails | It succeeds if the folder has its files from the same inputs | A stalled writer and its replacement both exit with 0, as before. |
| A refusal stands | It is judged again if the log has grown | A folder is in pieces while an entry is carried out. |
| Readers look only at and below their PATH | A first note also speaks for the folders below, until its run has said where it writes | `lake/hour=*` must not pass over a load into `lake` that met no cluster. |
| A deleted partition is simply gone | `forget` leaves a log there, one revision higher | Otherwise the same command writes the day back. |

Every file in `_permacode/` starts with `_`. Spark filters hidden names only below the paths that a glob gives it, so `out/*` would otherwise read `log/1` as rows. That is from reading Spark's listing code, and was not tried.

**Room for what is planned.** A worker needs only a draft's name, and hands back a size and a checksum: it touches no log. Each of `code_columns` has its own dictionary and mark, and an entry has a mark for each dictionary's
name, so a job of several dictionaries adds one optional list of marks and sizes to format 2.

**The output as a witness.** Each entry carries the latest mark for each dictionary's name, so a load checks a folder of any size with one read, and asks the cluster only if it finds one. It asks after it has read the folder.
A new folder for each hour gives no such evidence.

### What it gave up

- Two parts with a file of one name learn that after the commit, since a note has no names. The loser exits with 3, and passes once its input is renamed.
- A partition that was its own `--out`, and is deleted whole or left out of a copy, is not missed. [Any other is](bugs/copy-without-a-partition-passes-for-whole.md).
- A failed replay of a finished hour stops readers until it is run again. Excusing it would take the guess that it had no late file.
- Parts take turns at the log. A load on resident workers would have one entry for each folder.
- The aim was 1,000 lines. The rule itself (`Change`, `FolderOutput`, `LogWriter`, `Notes`, `Destinations`) has 1,200, and the two packages 3,600, with `adopt`, `forget` and the reading of earlier manifests.

### Tests

`OverlappingRunsTest` runs the real writer and reader, one request at a time under a seed, on an object store in memory and on a local folder. `Promises` has the rule for whole commands, and shares no code with them.
It also pauses one run of a pair, or a reader, at each request in turn, while the other finishes.

- **Found:** at seed 229 a reader took a DIR's files without its partitions'. It had paused while the folder had no log, and skipped its second look for that reason. Three planted bugs all "failing" at that one seed gave it away.
- **Found by an independent tester (a model):** a load whose id was used up elsewhere withdrew its note, so its hour counted as empty; `forget` took a partition that was yet to be published for a deleted one; and
  `lake/*/events.csv` passed over an hour that was restated as `events.r2.csv`. The last is now refused, but other programs' globs still pass over it. That is the price of names that are never reused.
  And a partition's refusal advised `--revision 2` for a late file, which replaced the rest of DIR. It now advises `--append` and a new id too.
- **Planted in the source, and caught:** an entry left undone (seed 137), an id's revision ignored (23), an input that lacks files (0), names compared without bytes (10), any name taken (10), names reused (25), publishing before
  deleting (0), and the folders below passed over (0). The test itself plants a store that creates a file twice, and one that publishes a draft twice.
- **Not shown:** that it catches an ignored floor, another id added without `--append`, or bugs in notes. Only 300 seeds have been run, where the model had 100,000.
- **Not measured:** the time of a load against 0.4.0, and of many parts in one folder. By count, an appended hour makes the same requests however many came before, and lists its folder once, where 0.4.0 did four times.
  Each partition now has its own entry, manifest and flushes, made eight folders at a time.

The case encode-brings-back-a-forgotten-day passes unchanged. Its form in which the day had a command of its own would need `--append --id`, and was not run.

The rest of this page is how the earlier releases worked. What it says of reading, of the manifest's name and of flushing still holds.

[Retries and fences](retries-and-fences.md) has since replaced what this page says of excusing a retry, of late notes and of deleting bitmaps.

## Three rules after 0.5.0

Testers (models) showed about forty cases in 0.5.0. One folder alone had held under random faults. The cases were where the model had nothing: `forget`, `adopt`, nested folders, parts and uploads that expire.
This section replaces the first and third points under "What it gave up".

### The log says what a folder holds

Publishing passes over a draft that has gone, so an entry could delete a revision, publish nothing, and count as done.

| Option | |
|---|---|
| The draft's name in the object's metadata | Nothing for a disk, or for drafts that 0.5.0 left. |
| Compare ETags | Encryption changes them. |
| Keep the manifest's text in the entry, so that it can't expire | A stalled helper could write it again after a later revision had deleted it. |
| Search the log for a failed run's files | Each retry in a shared folder would read a year of entries. |
| **Check the files, then publish the manifest; carry what is lost in the state** | A name that was free need only be there. One that was taken is read back against a checksum in the entry. The next writer finds out by looking, so no kill can lose the finding. |

The cost is that reruns, `bitmap` and `export` read what they replace once more.

A head is a number and a run, since `rm -r` starts the numbers again. An entry can still be on its way during the deletion. Its drafts went with the folder, but it lowered the floor that `forget` had set.
No other entry lowers one, so whoever sees that appends the earlier state again.

### Only a run that does a note's work ends it

A run lists its inputs in a note before it meets the cluster, and its files' names before it commits or publishes. Only runs that were in DIR before a run's first note count as earlier.

Requiring every name from the listing on would refuse the usual cure for a damaged file, which is to take it out. At first any run with the same PATHs, or one of the names, was let through. [That lost files](bugs/retry-passes-with-fewer-files.md), so now the failed run says which input it blames.
Looking whether an omitted input is still there would be more exact. But it needs paths in a file that anyone may read, and a retry may run on another machine.

### A floor covers every id and every folder below

Writers read the floors above them. An hour leaves its note and then reads the floor; a restatement raises the floor and then looks for notes. `forget` and `adopt` retire names or leave empty manifests where only one id is meant.

A refused run used to take its note back, so that its hour passed for empty. It now keeps it if it is new there. A first try that was queued while its day was restated looks just the same, and stops readers until its note is forgotten. We chose that over a short count.

### What leaves the same requests and files

| The slip | The good use |
|---|---|
| A run fails on a half-copied file, and its retry finds that file gone | The user has taken the damaged file out |
| A run fails before its commit, and its PATHs then have as many files, all of other names | Spark has exported the hour again |
| A run finds its PATH missing, and a late file from elsewhere is loaded in its place | The PATH was misspelt |
| `forget DIR`, after a folder below that was its own `--out` was deleted | That folder never was |

### Tests

`OverlappingRunsTest.whileTheStoreFailsAndUsersDeleteAndForget` adds requests that fail before or after they take effect, expiry, `rm -r` with `forget`, and `forget --id`. It fails on 0.5.0 at seed 13.
`PublishingTest`, `NotesTest` and `FloorsTest` place a kill or a rival before every request of given histories; 42 of their first 45 tests fail on 0.5.0. `whileAnEarlierReleasesOutputIsAdopted` adds `adopt`, and [found a bug](bugs/adopt-loses-manifests-to-expiry.md).
A store that garbles one field stands for a planted bug in each rule: the lost manifests, a note's names, its listing alone, DIR's floor, a closed folder, and a copy's rows. All are caught.

The wider model found these in the first draft of the fix:

- A run whose drafts had expired took a rival's manifest of the same name for its own, and exited with 0. So did one that a higher revision had followed.
- Another id took a name that a lost manifest had yet to fill, and lost it to that run's retry.
- A `forget --id` that was refused late left its own note.
- A run that went on after `forget NOTE` had only one note, which readers took for a late copy. It now names its files again after each survey.
- A killed restatement deleted the list by which an appended id finds its partitions. Revisions above 1 now look through the folders below.

## Before revisions

Release 0.1.0 kept writers apart with locks, but let a part pass for the whole. Its readers listed a folder and glanced at the manifests' sizes. Eleven
scripts against real processes each got a wrong answer or a false refusal: `count` beside a finishing writer printed 102 for 30,000; two days
copied into one folder passed, because dense bitmaps have equal sizes; a second `load` turned an incomplete folder into a complete one; a Parquet
file swapped for one of the same size and time gave all 1,000 rows another string's code.

## Reserving names

| Option | Why not |
|---|---|
| Refuse to replace a file when renaming | Safe, but finds the clash after the commit. Kept as the last defence against other programs. |
| Put the load's id in each file's name, as Iceberg does | Outputs must keep their inputs' names. |
| Write the manifest first, marked unfinished | Scripts take a manifest to mean that the part is done. |
| One lock for the folder | Parts must write at the same time. |
| A claim that stays locked while its run lives (0.1.0) | An object store has no locks, and a lock belongs to a process: a second load in one JVM makes the first look dead. |
| A claim with a lease | Clocks would decide what is safe, and a killed load's retry would have to wait. |

**Chosen.** Each run writes a hidden claim that lists its names, and then reads the others'. Of two runs that want one name, at least one sees the
other. Nobody asks whether a claim's run is alive. The lock had one use: a killed load with a random id must not block its own retry. A claim now
lists its inputs, and one for the same job or the same inputs is taken over, since two loads of one file into one dictionary write the same codes.

A run that was taken over may be alive, so it is fenced: the winner discards its drafts, the manifest's among them, and a discarded draft can't be
published. The first plan fenced before publishing. But a stalled writer and its replacement are released by the same commit, and would have
discarded each other's work. So a run fences only after its own manifest is there, and the loser succeeds if that manifest has its checksums.

`RacesTest` runs this on an object store in memory. It kills a run, or lets another overtake it, before every one of its requests, in all pairs,
and does the same to a reader. A read gives one run's files or a refusal, and one more run mends the folder.

## Reading

One reader serves every command. It lists the data, then the claims, then the manifests. A claim goes only after its manifest is there, so for any
file that was seen, one of the two is found, even though no listing is atomic. The files are then the manifests', and each is read once for its
CRC-32C, which S3 can also give for a whole object.

That check, and the one that an input did not change, meet in `Source`: it keeps a checksum for each block from its first read, and holds every
later read against it. So no format has a check of its own, and there is no gap between checking a file and using it. Comparing the inode's change
time was cheaper, but a hard link or a `chmod` changes it, and a store has none.

Medians of five runs in turns against 0.1.0, on 19 million rows in 32 Parquet files (692 MB). The 32 cores had a load average of 130 from other
work, so the times are rough. The worst run is in brackets.

| | 0.1.0 | Now |
|---|---|---|
| Write phase, `--codes-only` | 0.29 s (0.36) | 0.29 s (0.38) |
| Write phase, whole table | 0.34 s (0.50) | 0.42 s (0.45) |
| `bitmap`, user CPU | 1.9 s (2.1) | 2.2 s (2.4) |
| `count` of 1,000 files, user CPU | 1.1 s (1.3) | 1.3 s (1.4) |

A wrong guess: that a manifest is small. With a checksum for each of 100,000 bitmaps, parsing it into a tree kept a rerun under `--memory 256m`
in the collector for ten minutes. It is now bound straight from its bytes.

## Replays

A rerun of an id accepts any subset of its input. So it can neither keep the earlier files, which doubles a renamed one's rows, nor drop them.

| Fingerprint | |
|---|---|
| A sum over the column's values or codes | It survives a new order or split of the rows. But two days' snapshots of one table have the same ids and other facts, and one would replace the other. |
| The output's checksum | Free, but known only after the commit, and a Parquet file's mark changes with the version. |
| **The input's blocks** | Free too, since `Source` has them. A re-export with other bytes needs `--overwrite`, which is the safe error. |

With `--codes-only` only the column's blocks count, so that a wide table's other columns are still never read. Another job's file is a twin only if
its input is one of this run's or has gone: two hours may well have identical small files.

## A failed run

It used to leave an empty folder, which readers of the folder above passed over. Removing the folder has the same result. Keeping the claim, as a
killed run does, would let one mistyped command block a folder of good outputs. So a run that fails leaves a claim that says so only where there is
no output, and that claim holds no names.

## The manifest among the data

Tried in DuckDB 1.5.1 and Polars 1.44.2, with Parquet, CSV and JSON data.

| Manifest | `out/*.ENDING`, DuckDB's folder | `out/*` | Polars' folder |
|---|---|---|---|
| `_permacode-X.json` | right, but **a row** among JSON | an error, but **a row** among JSON | the same |
| Another ending, or a leading dot | right | the same | an error |
| In a subfolder, as `.json` | right, but **a row** among JSON by folder | right | an error, but **a row** among JSON |

Polars takes every file that isn't empty, so no manifest inside the folder suits it unless it is told to skip `_`. A subfolder would mend `out/*`, but
the manifest's name is released, and `cp out/* elsewhere` would leave it behind. So the name stays, except beside JSON, where the manifest has
another ending and a first line that makes every reader stop.

## Shared listings

Writers with `--split` could compare listings through their output folder, but they need not have one. Each report to the leader carries a digest
of the names and sizes, and the leader stages nothing until all agree. It needs no record in the catalog, since writers repeat everything to a new
leader. The manifests have the digest too, which catches a part that is run again after the commit on other files.

## What a killed command leaves

In 0.1.0, `load`, `encode`, `decode`, `export` and `bitmap` were sent SIGKILL at random moments and run again, on 2 million Parquet rows.

| Left after the rerun | How often | Cure |
|---|---|---|
| The copy of standard input | 13 of 24 kills of commands that read it | It loses its name before it is written, and is read through `/proc/self/fd` |
| A claim that was still being written | 5 of 138 kills | A run that ends well removes those that it saw at its start |
| A manifest that was still being written | Never seen; found by reading | Its draft is named after the run, and goes with the run's claim |

With these cures, 203 kills left nothing. Readers could have shared one open channel to the copy instead, but interrupting one of them would
close it for all. That was not built.

## Flushing, and folders inside inputs

Outputs are not flushed unless `--sync` is given. They can be made again from the load's id, and the manifest shows a file that a
power failure cut short.

The wrong guess was that claims and manifests could go unflushed too. A real power loss left them empty, and an unreadable one stops every
command in its folder ([fault-checks.md](fault-checks.md)). Each is now flushed before it takes its name, with or without `--sync`. Passing over
an empty one would cost nothing, but a rerun could then not tell its own files, and a reader would take short files for another program's.
Without `--sync` no folder is flushed, so this relies on a folder's renames reaching the disk in order, as they do with a journal.

An `--out` inside an input folder is refused rather than skipped. Skipping would protect that run, but a later one with another `--out`
would load the codes as strings, for ever.

## An independent review

It ran the command on outputs and bitmaps of 0.1.0, on a cluster restored from a copy, and through some 25 series of renames, reruns and failures.
The old outputs opened, merged and reran, and no command mixed two histories whose marks it could see. These ended with exit 0:

| Found | Cure |
|---|---|
| A load committed, and failed to write into a folder that other hours shared. The folder then read as whole. | It keeps its claim, as a killed run does. Before the commit a failure still leaves none, since it may be a mistyped command. |
| The partitions `c=sale~` and `c=f.crc`, a folder `_logs`, and a mistyped PATH that starts with `_` were passed over: 1 row of 5 was loaded. | The names of leftover files don't apply to folders, and a PATH must exist. |
| Rows doubled after a log was rotated, since the old name was still there, and when `encode` followed `load`. | An input has gone if its name has another size, and the two commands replace each other's files. |
| A replay after a rename deleted an output that someone had edited. | It is refused if the size has changed. |
| `zip_code` passed for codes, in a table whose codes were known. | It is a doubt. |
| pyarrow showed no mark on a Parquet output, and the command did not see the one on a saved Flight table. | Marks are written to Arrow's schema, and read from it. |

Left as they are: a load with no id doubles the rows of an input that was compressed under another name, as the fingerprint is of its bytes. A part
that is refused its `--out` does not end the load for the others, since it may be a second writer of a part that is running well.

## Plain rules in place of guesses

The sections above describe f10d56e. This one replaces what they say of who takes over a claim, of twins, and of failed runs.

**Problem.** A run guessed whose rerun it was from paths, sizes and fingerprints, and every guess had a counter-example that ended with exit 0.
A claim was taken over by any run with one of its inputs, so a committed load of 1,200,000 rows was counted from one of its three files. "The input
has gone, so it was renamed" deleted the previous hour's output whenever a landing folder was emptied and two small files were alike. A restated
hour with new file names kept its old rows, even with `--overwrite`. A reader took in only the jobs whose files it had found, so `out/*` passed
where `out` was refused; but it wanted all of those jobs' files, so deleting one day of a backfill blocked the rest.

**Chosen.** A rerun needs every input of its job, another job only adds, and where two readings are possible the run is refused. `Succession` gives
each claim and manifest one of five fates. The rules are shorter: the manual's section went from 911 words to 442. The code is not: it gained about
1,400 lines, for restating, forgetting, the early claim, reading heads, and refusals that name what would go. We had expected it to shrink.

### A claim in three steps

| Step | It holds | Why |
|---|---|---|
| Before reading or connecting | No names, so it covers the folder | A day whose cluster was down must not count as empty. |
| Once the input is listed | The names to write and to remove | From here on, readers of other days go on. |
| Before the commit | Each input's fingerprint | A rerun must have these bytes. They cost nothing, as the column has been read. |

Two steps would save a flush, but every load would then block all readers of the table while it read. For Parquet the third step has only the
column's blocks and the file's size, since the other columns are unread; the manifest has all of them. Claims of earlier releases have no
fingerprints, so their names must do. Manifests with none are refused. Comparing old and new outputs would spare some of those, but only after the
commit, and never for Parquet, whose mark differs.

Word of a failure is left only in a folder with no file at all. With "no manifest" as the test, `--out .` and one typo would block everything below.

### Restating part of another job

A restated day must leave a backfill's manifest, and a file system has no conditional replace. These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| The new manifest lists what it supersedes | Every later restatement must inherit the list, and a manifest no longer says what its job has. |
| Compare and swap, by discarding each other's drafts | Right, but 250 parts would each fence 250 others for each of 250 manifests. |
| **One id amends a manifest at a time, and all its parts amend it alike** | Two days of one backfill can't be restated at once: the second is refused before its commit. |

Parts agree because each replaces the folders of all of them. The emptied manifest stays and names its replacer, so a late retry can't bring the
old rows back. `--replace-partitions` doesn't let a job drop its own rows: schedulers will pass it always, and a retry may find half its input.

Nothing can fence a deletion. So a claim reserves the names that it removes, and no option takes those. A deletion also names the version that it
saw. S3 can check that in one step. On a local disk a gap remains between the look and the unlink, which needs a stall there, a rerun and a third
job; readers then refuse the folder. It has [since been closed](bugs/stalled-deletion-and-two-mounts.md).

### A year of jobs

One load of 32 small files into a flat folder of 8,760 jobs and 289,000 entries, in seconds. The 32 cores had a load average of 80 to 110, so only
the ratios mean much. One listing takes `ls -f` 0.14 s.

| | Into a new folder | Beside the year |
|---|---|---|
| f10d56e, in turns with the last row | 1.3, 1.3, 1.1 | 9.5, 7.6, 10.7 |
| Only the heads of manifests are read: job and names | 1.1, 1.2, 1.1 | 3.9, 3.9, 3.4 |
| And four listings for six, with no path taken apart | 1.3, 1.1, 1.1 | 2.4, 2.4, 2.6 |
| The same, in turns with the first row | 1.1, 1.0, 0.8 | 2.6, 2.0, 3.7 |

The wrong guess was that parsing would be all of it. After the heads, listings were most of the time, as a directory can't be listed by prefix. The
cost still grows with the jobs in one `--out`, and on an object store each head is a request. A load with no id reads every load's manifest whole,
to find its bytes under another name: 3.4 and 6.6 s in two runs. Reading no manifest when all names are free would miss one that lists a deleted
file of the same name. An index would have to be kept true by every writer, and the first load would still pay.

The crowding flattered those ratios. On a quiet machine a new folder took 0.60 s, and the first load beside a freshly made year 2.8, 3.0 and 2.4 s: four
to five times, where the aim was three. Later loads took 1.8 to 2.0 s. Half of the profile is the four listings, each at about what `ls -f` takes, so
only fewer or shorter ones would help. One listing for both claims and manifests can miss a run that finishes meanwhile. Claims and manifests in a
subfolder would make each listing 33 times shorter, and is the next thing to try; readers would then have two places to look for ever.

For readers, each manifest's file now finds its PATH through the folders above it. 800 folders took 4.1 s as one PATH and 4.5 s as 800.

### Shared file systems

Two parts on two rclone mounts saw neither each other's claim nor file. A part can't look for its siblings, which may have other folders, and a list
of file systems' names would be a guess. So it asks for a hard link, which mounts of object stores lack, and a new file takes its name by a link,
which the server decides. Separate loads on two such mounts are still not noticed until a reader refuses the folder.

### What the property tests found

`SequencesTest` holds random histories against a model, and kills each load before every request. `OverlapsTest` interleaves loads, parts and
readers, and `StallsTest` tries every pause of a few chosen pairs. After the command's own tests had passed, they found:

| Found | Cure |
|---|---|
| A run dropped a claim that it had judged before its load committed other bytes | It drops only the version that it judged. |
| A restating run, overtaken by a plain one with the same files, succeeded with the old rows there | It looks for what it was to remove. |
| Two loads with no id added the same bytes under two names at once | Claims are compared too, and such a load always takes a last look. |
| A refused run left word of failure beside one that was about to finish | It writes the word, and withdraws it if there is a claim with names. |

The first three took 500 to 2,900 seeds. 3,000 seeds of overlaps then passed. Of eight planted faults the two random tests caught four at their usual
seeds. The others spoil a finished job's files, which readers refuse, so "no wrong read" can't see them. `StallsTest` was written for those, and
catches all four.

### An independent trial

A reader of the new code ran what it suspected through the command.

| Found | Cure |
|---|---|
| A `bitmap` paused after it had read its input. A later hour was loaded, the same command ran and counted 4, and the first then put its own bitmaps in their place: 2, with exit 0. Its claim with no names had been dropped, and it never looked. | A run that finds that claim gone, or another run's claim with names, lists its input again and is refused if that has changed. Refusing on the lost claim alone would fail the newer run whenever the older finishes first. Always listing again would fail a day's `bitmap` whenever an hour lands. |
| An hour restated under new file names, in a folder with other hours. The refusals led to `--overwrite`, and then to "another id", which only adds files, so the old rows stayed. | Where `--replace-partitions` would take too much, the refusal says to delete the job's files, `forget` them, and use a new id. |
| The advice to restate named what would go, but not a partition that the new input lacks, which stays as it does in Spark. | It names that too. |
| `--replace-partitions` deleted a `notes.txt` and raw CSV files from `--out`, where the manual spoke of other ids' files. | That is as meant, and as in Spark. The manual and the help now say so. |

Suspicions that did not hold: a late retry of a restated id; a late file under the old id; deleting, forgetting and rerunning a backfill's day; an hour restated
to no rows; a PATH that is a link and has moved; reruns, restating and counts over f10d56e's outputs, and its killed part's claim.

Left as they are, since nothing in the folders tells: a new id, or none, with new file names adds its rows to the hour that it was meant to restate; and
a glob such as `day/*/*.csv` never touches the folder of an hour that failed before it had a file. `day` and `day/*` are refused.

## A retry with fewer files

Any later run of an id and revision used to end a dead run's notes. So a load of three files that died after its commit was made good by a run with one, and the folder counted a third of the rows.
A load now leaves one more note just before it commits, whose name has its number of files, and a run with fewer is refused. Notes stay empty, so names are not compared.
Putting the count in the survey's note would save that write, but would also refuse the rerun that leaves out a damaged file.
