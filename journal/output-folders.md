# Output folders

**Problem.** No output may replace another load's or part's file, and a clash should be refused before the commit, since a load can't be
undone. Parts run on different machines and often have inputs of the same name. Looking for existing files is not enough: before the
commit, nobody has written any.

| Option | Why not |
|---|---|
| Refuse to replace a file when renaming | Safe, but finds the clash after the commit. Kept as the last defence against other programs. |
| Put the load's id in each file's name | Outputs must keep their inputs' names. |
| Write the manifest first, marked unfinished | Scripts take a manifest to mean that the part is done. |
| One lock for the folder | Parts must write at the same time. |

**Chosen.** Each run writes a hidden claim that lists its names, and then reads the others'. Of two runs that want one name, at least one
sees the other. The claim's file stays locked while its run lives, so the claim of a run that was killed before it wrote anything can be
taken over. Without that, a killed load with a random id would block its own retry. These were reasoned, not timed.

## What a killed command leaves

`load`, `encode`, `decode`, `export` and `bitmap` were sent SIGKILL at random moments and run again, on 2 million Parquet rows.

| Left after the rerun | How often | Cure |
|---|---|---|
| The copy of standard input | 13 of 24 kills of commands that read it | It loses its name before it is written, and is read through `/proc/self/fd` |
| A claim that was still being written | 5 of 138 kills | A run that ends well removes those that it saw at its start, unless they are locked |
| A manifest that was still being written | Never seen; found by reading | Its draft is named after the run, and goes with the run's claim |

With these cures, 203 kills left nothing. Readers could have shared one open channel to the copy instead, but interrupting one of them would
close it for all. That was not built.

## Flushing, and folders inside inputs

Outputs are not flushed unless `--sync` is given. They can be made again from the load's id, and the manifest's sizes show a file that a
power failure cut short.

The wrong guess was that claims and manifests could go unflushed too. A real power loss left them empty, and an unreadable one stops every
command in its folder ([fault-checks.md](fault-checks.md)). Each is now flushed before it takes its name, with or without `--sync`. Passing over
an empty one would cost nothing, but a rerun could then not tell its own files, and a reader would take short files for another program's.
Without `--sync` no folder is flushed, so this relies on a folder's renames reaching the disk in order, as they do with a journal.

An `--out` inside an input folder is refused rather than skipped. Skipping would protect that run, but a later one with another `--out`
would load the codes as strings, for ever.
