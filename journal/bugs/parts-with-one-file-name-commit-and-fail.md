# Parts with one file name committed and failed

**Found by** an independent tester (a model).

**How it showed.** Exit status 3, with advice that could not work.

**Cause.** A part saw another's names only once they were published.

**Fix.** It reads them in the other parts' notes, before the commit.

**Test.** `PartsTest.noPartReplacesAnothersFile`.

**Cost.** Without `--split`, each part reads a note of every other in its DIR.
