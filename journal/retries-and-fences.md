# Retries, `forget` and fences

**Problem.** In 0.6.0 an output folder could still pass for whole without some of its rows, with exit status 0. Each case came from a guess that let a good use through, where a slip leaves the same files.
Where a short count is at stake, we now refuse both, and name the way on.

## A retry has every input

A retry has all of the failed run's inputs, and its number of parts. Anything else takes the next revision.

| The guess that went | The slip that it let through |
|---|---|
| A file that an error's text names may be left out | A half-copied file is gone by the retry: 1 user of 501 |
| As many files in the same PATHs, all with new names, are a new export | The landing folder has the next hour: 1 user of 3 |
| A part with the same number of parts may have other PATHs | It has only some of them: 2 users of 3 |
| Parts of another number answer together, before and after the commit | None known, but it was most of `Listings`, which is deleted |
| A run that fails while listing owes nothing | The folder was still being written, and the retry names one file |

Our first version compared names alone, and a tester (a model) passed it with the next hour, whose files were also called `data_0.csv`, and with a file that a restarted copy had emptied. So the listing now has each file's real place too.
Our second version took only a file of 0 bytes for emptied, because comparing sizes refuses the usual repair of one bad line. That was the wrong trade. The tester passed it with a file that had only its header, with an empty `.gz`, and with a backfill, which had a comparison of its own.

| What an input must keep | |
|---|---|
| Some bytes, or some rows | A copy that has got halfway passes. |
| Its number of rows, or its checksum | The listing is written before anything is read, and a damaged file can't be counted. |
| Its exact size | It refuses a half-copied file that has since arrived whole, where no row is at stake. |
| **At least its size** | A repair that shortens a file takes the next revision. A rewrite with fewer rows and no fewer bytes passes, and the manual says so. |

`StandIn.shortfall` now judges both a retry and a backfill.

A command asks the cluster before it uses standard input up, so a run that can't connect has no size for it. `-` is now among its PATHs, and only a retry with bytes from there has that PATH.
Refusing every piped retry of such a run would also catch a pipe that was half used up, but would refuse the plain retry after a kill.

The first version also wrote the PATHs in a second note, and not at all for `--own-files` until a worker began to read. A run that failed sooner owed nothing. They are now in the first note, which saves a request.

Three exceptions stay:

- **A run whose only PATH does not exist has no input.** Without this, a first typing mistake would cost a revision. We first thought of excusing each absent PATH, but then `load a b` before `b` has landed is made good by `load a`.
- **A load of `--own-files` that fails before its workers read has no number of parts.** Its retry rightly has more, once the missing worker is back. A lower `--expect-workers` is the user's word.
- **A new hour that is refused for one input's name, or for a copy,** is made good by any run of its id, since the refusal advises renaming that input or leaving it out.

A run used to name its files just before its commit, or for `encode` just before it published. Since the listing is now as binding, it names them as soon as it has judged its folders.
Names, unlike the listing's digests, show which partitions have been restated since, so a failed `encode` can be made good without those. Adding a digest of each folder to the listing would cover a few more moments, at the cost of another format.

## `forget` records something, or fails

It closes an emptied folder without asking which command wrote it, or what its neighbours look like. It fails for each PATH for which it has appended no entry.

- *Emptied* means that the manifests have gone too. While they are there, they say exactly which names to retire, and a shared folder whose only hour has expired goes on taking hours.
- A folder that is not there still needs an output beside it. Otherwise a mistyped PATH would be created, closed and reported as done.
- A closed folder and a retired name pass, so that a scheduler can repeat the command. A folder from which only some files were forgotten fails the second time, because it looks like a deleted day in which a late hour has landed.
- `adopt` logs its files. That does nothing for folders that 0.5.0 and 0.6.0 adopted, so there `forget` retires the id's revision. Failing and asking for `--id` was the other way, but `adopt` makes some ids up, and nobody knows those.

## Every change to a name is fenced

Publishing is fenced, since it uses its draft up. A deletion in an object store is not, so no name may be used after it has been deleted.

| For a group that has vanished | |
|---|---|
| List the empty bitmap among the manifest's files | `count --by-name` would show it for ever, a corrected spelling would clash with the old one, and an hour restated to nothing would have files with no mark. |
| List it apart, as `vanished` | We built this first. Each run had to publish it again, so that a lost manifest's entry still named it: with 400 new groups a run, a tester (a model) saw 7 s grow to 29 s in seven runs. It also went by names, so a real bitmap that was put there counted 0, and was overwritten. |
| **List it nowhere** | Any empty bitmap that no manifest lists is one. Our readers pass over it, other programs read an empty set, and a user may delete it. It is written once. Its size tells that it is empty, so no file is opened. |

A table's files have no meaning in their names, and an empty one would need a schema. So in an object store a deleted one is retired, and comes back as `NAME.rN`. On a disk the bins already fence it, and names stay.
Bitmaps that `--overwrite` replaces by a table or by rows are still deleted, since empty bitmaps would break other programs' reads of that folder. In S3 that deletion is not fenced. Readers refuse the folder if it hits.

A mount shows two loads just what a load that is alone would see, so the user must say which it is, with `--sole-writer`. The same goes for a store that lets two of four simultaneous conditional writes succeed.
That test runs in the log's folder, once for each process and bucket, and costs two requests in turn. It can miss a gateway whose gap is short, and the manual says so.

## Finished runs

A request that is sent twice can bring a note back. Readers used to excuse one lone note whose run had a manifest.

| Option | |
|---|---|
| A last entry in the log | Every entry makes the other parts judge the folder again, so 250 parts would take twice the turns. |
| A file beside the entries | Every look at the head lists them all. |
| **`done/_RUN`** | One more request for a writer. A reader asks only about runs whose notes it has found. |

A late note of a run that failed or was refused needed [a record of its own](bugs/late-note-of-a-failed-run.md), since a run that lives leaves the same.

## Small refusals in S3

Asking with `Accept-Encoding: gzip` would make Google Cloud Storage send a packed object as it is stored. But it would also invite any proxy to pack the others, and we have no such store to test against. So an object that comes unpacked is refused, with the cause.

## Tests

The output model now gives bitmaps both kinds of names, holds them to KEPT like any other file, no longer excuses new names or other parts in MISSED, and brings back the notes of finished runs.
A partition's inputs lie below the whole table's, as real ones do, so that its backfills still make failed partitions good.
It takes the record in `done/` for the moment at which a run begins to leave, as it took the first deleted note.

The script that showed the stalled deletion waited for a DELETE of the group's file, which is no longer sent. It now holds the request that publishes the empty bitmap instead.
