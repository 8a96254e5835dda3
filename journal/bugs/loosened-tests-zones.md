# Changed tests and checks of the witness, leases and zones

A second reader (a model), which wrote none of them, judged the changes after 36f693cd, through 33baaf32. It only read: nothing was built or run, so no schedule below has been reproduced.
[Earlier verdicts](loosened-tests.md) are apart.

## Tests, checks and promises

| Change | Verdict |
|---|---|
| `ZonesTest.norDoesADistantNode` has steady disks (7f74c418) | The test was wrong: it took the loss of the quicker follower for the cost of distance. **The replacement is less strict.** Nothing now bounds a distant node on uneven disks, and no planted bug shows that this test can fail. The control, a dead follower, was run on two seeds and is in no test. It should keep uneven disks, and allow 1.1 times the median with that follower dead. That is the promise: the pace of the other two. |
| `LogTap.onceWitnessed` looks whether all is witnessed already | The check was wrong, but **the excuse is too wide.** It asks only living voters for their commits. If a leader applies further entries and dies, and its write then lands, those pass for witnessed. It should go by the highest index that any process has applied. |
| `ActsOnlyOnceWitnessed` dates a copy by its folder's sync | The check was wrong: a copy counts only after that sync. As strict. |
| It excuses a file that is being read back | Right, but **too wide:** for 100 ms it excuses any file that a repairing node has renamed, even a load's or a merge's. It should excuse only a repair's. The plants in `Departures` should then be run again. |
| `SimWitness.writes` leaves out lease notes | As strict. Its callers count or await writes of the record and of owner files. |
| `NamesTest` allows one more lookup | The test was wrong, since a slow first answer now causes one. Repeated lookups still fail it. |
| `RivalsTest.anOriginalThatIsBusy...` loads once more | The test was wrong: an original finds out at its next write, as the manual says. As strict. |
| `AfterRestoresTest.aCopyThatLacksAVoter...` removes the packs | As strict. It makes sure of what the test had assumed. |
| `LeasesTest.norUnderAnEarlierLeadersLease` | New, and it has a plant. It misses the repeated drop below. |
| `TakeoverStormTest` has 8 seeds; `ReadersMemoryTest`; `FenceMishap` has another setback | Stricter. |
| `check --deep` searches `resume` with rule 4 under `RESUMING=3` | A smaller search, which has never been run, in place of one that ran out of memory. It proves nothing yet. Its new search of claims with three clusters has never finished. |
| "Beyond recovery" is narrower | A stronger promise, and slightly more than the code gives. A voter that was only behind, and had saved no word of a later write, can't tell either. "Have been away" should be "have heard of no write". |

## The product

| Change | Verdict |
|---|---|
| `LeaseEnds` | **A repeated `drop` waits for no earlier leader's lease.** A leader commits a drop and dies. The next one's `inherited` has only dictionaries that exist, so the client's retry returns once the notes are listed, and cancels its `EndLease` calls. A node that this leader has heard, and that is then cut off, decodes and resolves the old name for the rest of its 5 s. 36f693cd waited. `inherited` should have the dropped ones too. |
| `LeaseNotes` | No fault seen. A lease runs from before its note, which stays for as long. |
| `Member.process` and `Admissions` | No fault seen. A late `Join` must equal the one that the address gives now. |
| `Log.recorded` | No fault seen. It can only refuse a fence. |
| A load begins without waiting for the witness | Its codes are safe, since they leave only after its own commit is confirmed. But **`Load.base()` can now show an unconfirmed version.** It asks as a reader does, and so passes once the dictionary stops. It used to need `WitnessKeeper.confirm`. |

## A stopped dictionary shows an unconfirmed version

**This can give a wrong code within the promises, and could at f77c00bd.** `WitnessKeeper.requireFitToRead` passes any version of a stopped dictionary, unless a fork is known. Both builds have that rule, and both schedules.
In each, a load commits "x" as code c in version v, and the witness never gets v.

| Schedule | What the reader gets |
|---|---|
| A standby has taken over, and given c to "y". The original's `WitnessRound.judge` commits the stop, and only then notes the fork. A reader asks for v between the two. The gap is short, unless the thread pauses, or the proposal times out and commits while the witness goes down. | c for "x", where the manual says of such an original that "the codes that it gives are right" |
| Every dictionary is stopped for another reason, so the witness gets nothing new. A reader asks for v. A standby is then resumed after the witness's highest code, or all disks go back to before v. | c for "x", which then goes to "y" |

"Latest" is refused while stopped, so at f77c00bd the reader had to name v. Now `Load.base()` leads there too. Marks keep the two histories apart, so only codes that are kept without their mark can give a wrong count.
It is [the same fault](unconfirmed-version-is-shown-and-given-again.md) as one that was fixed for dictionaries that are open.

A stopped dictionary should show only what the record has or the catalog has noted as witnessed, and `judge` should note forks before it proposes stops. Each schedule needs a test.

Both faults have since been fixed: [this one](stopped-dictionary-shows-an-unconfirmed-version.md), and [the repeated drop](repeated-drop-skips-earlier-leases.md).
