# A revision left a linked partition

**Found by** an independent tester (a model).

**How it showed.** Withdrawn rows were counted with the restated day.

**Cause.** Readers follow links, and restatements didn't.

**Fix.** A restatement that would leave a lower revision behind a link is refused.

**Test.** `FloorsTest.aRestatementDoesNotLeaveAnHourBehindALink`.

**Cost.** One more walk below DIR.
