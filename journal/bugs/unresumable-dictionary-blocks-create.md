# `create` waited for a `resume` that could never come

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The only dictionary was stopped after a restore, and had lost strings. `create` said to resume it, and `resume` was refused for ever.

**Cause.** `create` was refused while no dictionary was open, since the new one would be lost if the newest folders were put back.

**Fix.** If no dictionary can be resumed, `create` makes one that is stopped, and its own `resume` is the operator's word. An open one would take loads on a catalog whose shards only seem lost,
because it has forgotten their moves. The case passes with `resume e --after 0` added.

**Test.** `OldCatalogTest.aDictionaryThatCannotBeResumedKeepsNoOtherFromBeingCreated` and `oneThatCanBeResumedMustBeFirst`.

**Cost.** One more command. The stop is a second entry of the log, sent with the first: if the leader dies between them, the new dictionary is open unless a node tells of a loss.
