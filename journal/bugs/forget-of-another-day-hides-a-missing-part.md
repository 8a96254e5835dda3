# `forget` of one day hides another's missing part

**Found by** an independent tester (a model), reading the code.

**Showed as** a day that counted 500 of 1,000 users, after an unrelated day was deleted and forgotten. It came with the fix of expired-day-of-parts-blocks-the-rest.

**Cause.** `forget` of a folder that had gone buried the missing parts of loads beside it, with no evidence that they had lain there.

**Fix.** It buries a part only if `--id` names its load, or two or more other parts lie in folders that are numbered in step with them, and the path goes on with that row.

**Test.** `RestatingTest.aPartWhoseFolderHasExpiredCanBeForgotten`. It now has three parts, as two no longer do without `--id`.

**Cost.** Other layouts need `forget PATH --id ID`, which the reader's refusal names.
