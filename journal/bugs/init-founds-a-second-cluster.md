# `init` on emptied seeds founded a second cluster

**Found by** an independent tester (a model), reading the code. Cases: `init-founds-a-second-cluster`.

**How it showed.** The seeds were drained and emptied, and a start-up script ran `init` while the real cluster ran.

**Cause.** They founded before the real leader's next call, which came every 3 s.

**Fix.** The leader calls twice a second, and the first seed listens for 1.2 s after its start. **Still open** while the real voters are down or cut off (`FORM=down`): the seeds then see just what new ones do.

**Test.** `StrangersTest.initOnEmptiedSeedsFindsTheClusterThatRuns`; `norDoesItFoundOneWhileThatIsDown` is expected to fail.

**Cost.** `init` ends no sooner than 1.2 s after the first seed's start, except with one seed or under `cluster start`.
