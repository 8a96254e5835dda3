# A pattern passed over a staged hour, or read its files

**Found by** a developer (a model), by reading, and in its other forms by an independent tester (a model).

**How it showed.** In S3, `t/hour=*/part-*` left out an hour whose files were all in `_temporary`, or still being copied. With `--allow-empty` it could pass for empty. And `t/*/*` loaded the files inside `t/_temporary/0`.

**Cause.** Signs of a job were looked for only around the matches, and only a PATH's last name was judged.

**Fix.** In each folder on the pattern's way, the staged partitions are matched against the rest of the pattern. A PATH inside a staging folder is refused.

The first fix refused any folder that had staged files and no match. That missed an hour which had no folder yet, and stopped `day=*/hour=23` for a job at hour 7.

Another tester (a model) found two faults in the second. `--allow-incomplete` dropped a file that was named below a staging folder: now it passes over such a folder only if a wildcard reached it. And a job that had closed no file yet was not seen: now a `_temporary` with no `_SUCCESS` beside it stops a pattern that finds nothing there.

**Test.** `OnePictureTest.aPatternDoesNotPassOverAnHourThatIsAllInStaging`, and the five after it.

**Cost.** The pattern's folders are listed again. Files in `_temporary` are loaded only with `--allow-incomplete`, which also takes those that a shell's glob names. [A shell's glob](shells-glob-cannot-be-known.md) still passes over such an hour.
