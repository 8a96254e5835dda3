# `forget --id` deleted a retry's files

**Found by** an independent tester (a model).

**How it showed.** A retry exited with 0 beside a slow `forget`, which then deleted its files.

**Cause.** `forget` looked for files once, and ran against a later head.

**Fix.** Each change that it makes is refused if a file that would go is there.

**Test.** `PublishingTest.forgettingAnIdSparesTheFilesOfARetryAtAnyMoment`.

**Cost.** None.
