# Old bitmaps were merged with any grouping

**Found by** an independent tester (a model), from the manual's limits.

**Showed as** 3 users for 2: `count --by-name` merged site 7 with campaign 7, when the second release had written one of them.

**Cause.** `Groupings` passed over a manifest with no `by`.

**Fix.** Such a job's groups are merged with another job's only under `--assume-same`. Nothing stored tells two old groupings apart, so it asks there too.

**Test.** `StoredClusterTest.readOutputs`, on formats 1 and 2. **Cost:** that option, for counts by name over old days.
