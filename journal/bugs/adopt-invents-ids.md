# `adopt` gives ids to jobs that had none

**How it shows.** Where several jobs with no id shared a folder, each is adopted under a digest. A rerun with no id is refused, and told that id.

**No change.** Under one id they would be one job. Any run of it would need all of their inputs, and restating one hour would delete the others.

**Test.** `AdoptionTest.anHourThatHadNoIdIsRestatedUnderTheOneThatTheRefusalGives`.
