# A pattern in S3 passed over an hour that was all in staging

**Found by** a developer (a model), by reading.

**How it showed.** With `--allow-empty`, `t/hour=*/part-*` was loaded as empty while its only files lay in `t/hour=7/_temporary`. Beside a finished hour, that one was left out with no option.

**Cause.** Signs of a job were looked for only around the matches, and a pattern with none was taken for the name of a folder.

**Fix.** They are also looked for in each folder in which the pattern has found nothing.

**Test.** `OnePictureTest.aPatternDoesNotPassOverAnHourThatIsAllInStaging`.

**Cost.** The pattern's folders are listed again. One that reaches an hour which is being written is refused until that is done. [A shell's glob](shells-glob-cannot-be-known.md) still passes over such an hour.
