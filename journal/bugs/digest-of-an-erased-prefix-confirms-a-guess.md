# The digest of an erased prefix confirms a guess

**Found by** an independent reader (a model), in [a review](loosened-tests.md).

**How it shows.** `Margarethe_Oberholzer7` is erased from a dictionary with no kind. Whoever has a voter's files can confirm a guess of the name before the digit, with no need of the seed. The same goes for a domain.

**Cause.** The catalog keeps a digest of each of the first few prefixes and domains (`SealedText`), and an erasure doesn't touch them. It is what [a fix](erased-name-stays-in-the-catalog.md) left of a leak in plain text.

**Fix.** It is open. None has been tried. A key would lie in the same files.

**Test.** [Its script](../../verification/known-issues/cases/limits/digest-of-an-erased-prefix-confirms-a-guess.sh) expects the fault.
