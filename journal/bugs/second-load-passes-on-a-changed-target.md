# A second load passed on a changed target

- **Found by:** An independent tester (a model).
- **Showed as:** Another program deleted rows of a coded table. A load of a second column from that table took it with status 0, and the bitmaps were short.
- **Cause:** Only `decode` and `bitmap` checked a source that is ours.
- **Fix:** Every command checks a source that has a recipe. `load` and `encode` gained `--assume-same`, which the manual had promised for such readers.
- **Test:** `TableFieldsTest.aSecondLoadRefusesATargetThatAnotherProgramHasChanged`.
- **Cost:** None that was measured.
