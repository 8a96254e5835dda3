# A stalled deletion, and loads on two mounts

**Found by** those who wrote the rules for output folders (models), by reasoning.

**A deletion can take a newer bitmap.** A `bitmap` run stalls just before it deletes a group's file, and a later run writes that group again and exits with 0. The deletion then takes the new file, and readers refuse the folder.
Tables are safe, since no revision uses a name again. A bitmap's name is its group, so it can't change. It was first fixed on a disk alone:

| Option | Why not |
|---|---|
| Look at the file or the log first | The stall can come after the look. |
| Move it aside, look, and put another's back, as 0.4.0 did | It needs renames and hard links, and a kill in between still loses it. |
| Delete only a given ETag | A group that comes back may have the same bytes, and a disk has no such call. |

On a disk a run now makes a folder of its own, checks that its entry is still the last, and deletes by moving files into that folder. Whoever carries out a later entry removes such folders first, so a stalled move fails.
That costs two renames for each deleted file. `BinsTest` stalls a run, or its helper, at every request. S3 has no such move, and a stalled run of 0.5.0 is not held back.

**Separate loads on two mounts of an object store** can write the same name, and both exit with 0. Nothing can tell them apart: a mount that keeps its listings shows each load just what a load that is alone would see, and has no
call that fails if the name is taken. Refusing every such mount would refuse the one machine that may use it. Readers refuse the folder, as the name is in two manifests. 

**Both are now [fenced](../retries-and-fences.md#every-change-to-a-name-is-fenced):** a vanished group becomes an empty bitmap, and a mount needs `--sole-writer`. The tests are `BinsTest.aRunThatStallsAtAnyStepInAnObjectStoreTakesNoNewerFile` and `SoleWriterTest`.

**A `count` beside a `bitmap` that is rewriting its folder is refused**, as a killed one's would be: the two look the same, and some files may be new and some old.

**An input of mode 0640 on an rclone mount** was once seen to fail after the commit. It doesn't now: a load, a restatement and a count of such files passed on a real mount.
