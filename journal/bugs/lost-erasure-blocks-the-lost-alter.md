# A lost erasure blocked the repeat of a lost alter

**Found by:** an independent tester (a model). It was a regression of [the refusal to decode](stopped-dictionary-decodes-erased-values.md).

**How it showed:** One restore of the disks lost an `alter --as uuid` and a later erasure. `resume` said to repeat the alter first, and `alter` said to resume first. Only `--old-rule` went on, under which an id got a second code.
Pinned encodes failed too, if the rule had strays.

**Cause:** An alter's audit, a survey and the search for strays read strings by decoding them.

**Fix:** Those decodes are marked as being for a rule, and neither the reader nor the nodes refuse them. Their strings are not handed to the caller.

**Test:** `LostErasuresTest.aLostAlterCanBeRepeatedWhileAnErasureIsLostToo`, and the one after it.

**Cost:** A refused `alter` may quote to its admin a padded id whose erasure is lost. 0.5.0 marks no decode, so this release must repeat the alter.
