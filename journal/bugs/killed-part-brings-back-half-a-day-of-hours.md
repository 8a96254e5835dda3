# A killed part brings back half of a forgotten day that has folders for its hours

**Found by** an independent tester (a model), reading the fix for a day with no such folders.

**Showed as** 1,000 of a day's 2,000 users, with exit status 0. Two parts write one hour each, and one is killed. The day is deleted and forgotten, and the killed part is run again.

**Cause.** A part may still write if its load has lost only other folders, and only the files' own folders were compared.

**Fix.** A part's tombstone names the folders that had gone whole, at or below the path that `forget` was given. No other part writes below those.

**Test.** `UnfinishedTest.norOfADayOfHoursUnlessOnlyTheOtherHourWasForgotten`.

**Cost.** An optional field in tombstones, `gone_folders`.
