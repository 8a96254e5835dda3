# A load committed without its crew

**Found by:** an independent tester (a model).

**How it showed:** After `sendAhead()` or `prepare()`, `commit(crew)` returned success, and none of a slow crew's strings had a code. A rerun in that order was
told success too, and `commit()` after `prepare(crew)` dropped the crew.

**Cause:** `commit` stopped withholding before it named the crew, so a heartbeat committed the writer's strings alone. A result that `prepare` had kept was
returned for any crew.

**Fix:** The crew is named first. `commit()` keeps the crew that was prepared. A kept result answers only for the contributions that it was checked with.

**Test:** `CrewTest`: `aCrewThatComesAfterAPrepareIsWaitedFor`, `aCommitKeepsTheCrewThatWasPrepared` and `aRerunChecksACrewThatComesAfterAPrepare`.

**Cost:** None.
