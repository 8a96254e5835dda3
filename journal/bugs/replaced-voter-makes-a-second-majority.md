# A replaced voter makes a second majority

**Found by** an independent tester (a model), with real processes. **It is only partly fixed.**

**How it showed.** The leader A and the voter O were cut off from B. O ran on, and was replaced under its name beside B, on a snapshot of its volume. The replacement fenced A, and with B confirmed a load and a rename.
A's side gave a "latest" without that load until its next look at the witness, up to 30 s later, and answered under the old name.

**Cause.** A fence stops an earlier leader's writes, and only a majority stops its reads. A restart ends the old process, so that majority is gone. Here O's vote counts on both sides, and only B knows that O has a later run (`VoterBoots`).
The release `f77c00bd` had no fence: its gate waited to hear from A, which then ignored O. So this is a regression.

| The replacement has | What happens | How we know |
|---|---|---|
| An empty folder | It is no voter until a leader takes it in, so nothing is fenced. | Simulated |
| Copied files | They are seen to be copies, and with A silent it doesn't fence. | Simulated |
| The volume, or a snapshot of it | It fences. Nothing tells it from a restart. | Real processes, and simulated |
| The same, and O reaches B | O hears of its successor and exits, so A loses its majority. | Simulated |

No code is given twice, since each confirmation is a compare-and-set of the record, by a leader that has all of the record's versions. But A's side was not shut out. Once A had read the fence's term, O elected it in a later one.

In three runs with loads on both sides, the tester saw no code given twice. But after the cut the side that had stopped won the election, and about 20 confirmed versions were left on one voter, which was told to move its `catalog/` away. That advice now warns of this case.

**Fix of "latest".** While a voter is absent, the leader reads the record before it answers, and refuses if a later leader has written that (`Succession`).

**Test.** `ReplacedProcessTest.aLeaderThatStillCountsTheOldVoterCallsNothingTheLatest`. The tester's script then showed only the old name. It needs network namespaces and loop mounts, so the suite has `norDoesItOpenADictionaryByAnOldName` instead, which is expected to fail.

**Cost.** While a voter is absent, "latest" waits for one or two reads of the witness, which callers share, and at most 0.4 s for each. That was not timed.

## A fence that is known only from the witness

The old side's terms came from the record: A read the fence's term there, entered it, and so outranked the side that had made it.
Now a leader that finds a fence in the record, of which no voter has told it, returns to its gate instead (`UnheardFence`). It needs every voter's answer, or a fence of its own, and it can make none once its side lacks the record's position.
The other side's leader moves that position as it takes office. So from then on the old side elects nobody, and its terms stay below the other's. The record's format is unchanged, and a run with no fence does nothing new.

An ordinary fence can also reach a busy leader through the record first. With five voters, that leader's own fence would then meet the next leader in the same way, perhaps without end.
So when the fence's writer calls, the gate is put back as it was. That alone was not enough: the writer calls only after a survey of up to a second, and a test saw three fences for one restart.
The leader therefore waits 3 s for the call before it fences, which also lets a far side write first. If the writer has died and another voter is silent, that wait may delay the election. It was not timed.

| Check | Result |
|---|---|
| `fence.pml` with `TWICE`: three voters, one of which runs twice, a lasting cut, three entries and two elections | Without `doubts_fence`, a leader lacks a confirmed entry. With it there is no violation in 617,368 states. |
| The same with `HEALS`, in which the cut may end and the old process then exits | No violation with two elections, in 2,200,716 states. **Three elections find one,** the last row below. `check` has neither search. |
| `ReplacedProcessTest.onceItHasReadTheFenceItsSideElectsNobodyAndLosesAfterTheCut`, `norDoesItThenAnswerToAnOldName`, and `FenceTest.aLeaderThatReadsOfAFenceJustBeforeItIsToldMakesNoOther` | Each catches a planted bug. |

The tester's scripts with real processes were not run again.

## What is left

| Gap | Why |
|---|---|
| A can't read the witness in 0.4 s | It can't tell that from an outage of the witness and one voter, in which reads go on. While an overdue read hangs, it starts no other. |
| B has only just fallen silent | A voter is absent after 1 s, or up to 4 s in a cluster at rest. The other side needs about 2 s from its start to confirm anything. |
| A's side answers under old names until A's next look at the witness, up to 30 s later | Leases and names lack the check that "latest" has. It was once built, and taken out since it held only until A was elected again. It would hold now. |
| A hears the fence's term from B, while the old O still reaches only A | A then enters it as in any election, and O may elect it. This was reasoned out, and the model has no such cut. |
| A fences too, before the other side's leader has written | A's side then goes on, and the other's leader returns to its gate. What it confirms has only A's copies once O exits. If the cut ends before the other side has had a leader, that side may win with a log that lacks it. Loads then stop. |

**The design for the rest.** The first design had the fence write its voter's id and run into the record, so that its readers count no other run of that id. That would close the last gap, since O could not be counted in A's own fence.
It would not close the one before, in which A reads no record. For that, the run must travel with the term, or every leap that a voter hears of from anyone but the fence's writer must return it to its gate.

The first gap needs a choice as well: either reads stop while a voter and the witness are both away, or a fence is refused on a machine other than the one that last ran the voter.
