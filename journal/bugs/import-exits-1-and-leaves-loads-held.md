# `import` exited with 1 and left loads held

**Found by** an independent reader (a model), and shown on real processes.

**How it showed.** The leader froze just after it had taken an import's plan. The command said only that the catalog could not be reached, and every load was refused until somebody ran `resume`.

**Cause.** A list in `CatalogRequest` said which requests were changes, and lacked the plan. It also lacked `upgrade` and the later steps of a restore.

**Fix.** Changes go through [one routine](../one-routine.md), which takes only a `ChangeRequest`, and the client goes by that type. An import that fails after its plan also says that loads may stay held.

**Test.** `UnknownOutcomesTest.anImportWhosePlanGetsNoAnswerIsInDoubt` and `oneThatFailsAfterItsPlanTellsOfTheHold`.

**Cost.** An `upgrade` or a `restore` that loses the cluster now exits with 3, and not 1.
