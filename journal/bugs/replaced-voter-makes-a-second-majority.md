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

No code is given twice, since each confirmation is a compare-and-set of the record, by a leader that has all of the record's versions. But A's side is not shut out. Once A has read the fence's term, O elects it in a later one.
If the other side has confirmed nothing by then, A's side may confirm loads, on A and the old O, and it is B's side that stops. Such a load has only A's copies once O exits.

In three runs with loads on both sides, the tester saw no code given twice. But after the cut the side that had stopped won the election, and about 20 confirmed versions were left on one voter, which was told to move its `catalog/` away. That advice now warns of this case. Who wins is not fixed.

**Fix of "latest".** While a voter is absent, the leader reads the record before it answers, and refuses if a later leader has written that (`Succession`). It doesn't give up the lead for that, since a quicker election would let it overtake the other side more often.

**Test.** `ReplacedProcessTest.aLeaderThatStillCountsTheOldVoterCallsNothingTheLatest`. The tester's script then showed only the old name. It needs network namespaces and loop mounts, so the suite has `norDoesItOpenADictionaryByAnOldName` instead, which is expected to fail.

**Cost.** While a voter is absent, "latest" waits for one or two reads of the witness, which callers share, and at most 0.4 s for each. That was not timed.

## What is left

| Gap | Why |
|---|---|
| A can't read the witness in 0.4 s | It can't tell that from an outage of the witness and one voter, in which reads go on. While an overdue read hangs, it starts no other. |
| B has only just fallen silent | A voter is absent after 1 s, or up to 4 s in a cluster at rest. The other side needs about 2 s from its start to confirm anything. |
| A's side answers under old names | The same check was built for leases and names, and taken out. It held only until A was elected again. A's side is then a stopped catalog like a restored one, which must answer to its own names so that `resume` can be run. |

**The design for the rest.** The fence should write its voter's id and run into the record. A voter that reads the record then counts no other run of that id until one has come to its own gate, and a run that finds its own id there with another's run stops.
So O exits, and A's side elects nobody. Leases need the check that "latest" has. That changes the record's format, and `fence.pml` lacks that rule.

The first gap needs a choice as well: either reads stop while a voter and the witness are both away, or a fence is refused on a machine other than the one that last ran the voter.

## A smaller rule, tried and not merged

A outranks the other side only because it enters the fence's term from the record. So let a leader that knows of a fence only from the witness return to its gate. It then needs every voter's answer or a fence of its own,
and can make none once the other side's leader has moved the position. If the fence's writer calls, the gate is put back as it was. This changes no format. The code is at 46964134.

| Check | Result |
|---|---|
| `fence.pml` with `TWICE`: one of three voters runs twice, behind a lasting cut, with three entries and two elections | Without `doubts_fence`, which is today's code, there is a violation. With it there is none in 617,368 states. |
| The same with `HEALS`: the cut may end, and the old process then exits | None with two elections, in 2,200,716 states. **Three elections find one:** the old side fences too and confirms first, and the cut ends before the other side has had a leader. `check` has neither search. |
| Scripted tests | The old side elects nobody, loses after the cut, and refuses an old name once its leader has looked at the witness, within 30 s. |
| The first form, in which that leader fences at once | With five voters, one restart caused three fences. Seed 427 gave a code twice, through [a bug that the rule did not cause](old-record-keeps-a-dropped-dictionarys-code.md). |
| The second form, which first waits 3 s for the writer's call | One fence. Seeds 1 to 1000 pass but for 350, which also failed without the rule. |

It was not merged because seed 427 had not yet been traced.

Neither design covers an A that hears the fence's term from B while the old O reaches only A, since A then reads no record. That was reasoned out, and the model has no such cut.
The run would have to travel with the term, or every leap that a voter hears of from anyone but the fence's writer would have to return it to its gate.
