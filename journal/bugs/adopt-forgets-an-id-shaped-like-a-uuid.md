# `adopt` forgot an id that is shaped like a UUID

**Found by** an independent tester (a model).

**How it showed.** The id's restatement was added to its old rows.

**Cause.** The first releases did not record whether an id was given.

**Fix.** Such an id's first revision above 1 replaces the manifests of the load that committed under it.

**Test.** `AdoptionTest.anIdThatLooksRandomStillHasItsFiles`.

**Cost.** That run reads the folder's manifests.
