# A replaced voter makes a second majority

**Found by** an independent tester (a model), with real processes. It is fixed, up to [a few limits](#what-is-left).

**How it showed.** The leader A and the voter O were cut off from B. O ran on, and was replaced under its name beside B, on a snapshot of its volume. The replacement fenced A, and with B confirmed a load, an erasure and a rename.
A's side gave a "latest" without that load, answered under the old name, and without the witness decoded the erased value. With loads on both sides, the side that had stopped won the election after the cut,
and about 20 confirmed versions were left on one voter. No code was given twice, since each confirmation is a compare-and-set of the record.

**Cause.** A fence stops an earlier leader's writes, and only a majority stops its reads. We took a restart to end the old process, and so that majority. Here O's vote counted on both sides.
Once A had read the fence's term, O also elected it in a later one. The release `f77c00bd` had no fence: its gate waited to hear from A, which then ignored O. So this was a regression.

## The choice

Let A and O run, with B and the witness out of their reach. They can't tell whether both are down, or have gone on with a replacement of O. So either A refuses reads then, or no voter may fence without proof that its old process has ended.

| Option | Verdict |
|---|---|
| Fence only on the same boot of the same kernel, with the same locked file | A reboot or a moved pod during the loss of a zone would need an operator, which is what the fence is for. Nor is it proof: a replaced machine that restarts its node passes that test while the replacement runs. Not built. |
| Read the witness only while a voter has been absent for a second, and wait 0.4 s at most | The first fix. It left the first seconds of a cut, a slow witness, names and leases. |
| A leader that knows of a fence only from the witness returns to its gate | At 46964134. The model lost a version with three elections, and it missed a term that is heard from another voter. |
| Let a fence end a timed lease | "Latest" would rest on clocks, and every fence would wait. Not built. |
| **A fence names its runs, and a read needs every voter or the witness** | Chosen. Reads are refused while a voter and the witness are both away. |

## The rules

Names in `this style` are the model's. A *run* is one start of a voter, or one return to its gate.

1. **A read needs every voter's answer, or a record with no later term** (`roll_call`, `Succession`). That covers "latest", names, lists, versions, backups and leases. Both must be from after the request, and no clock decides. The witness is asked only if the last voter is 3 ms behind the majority.
2. **A fence names one run of each voter, and travels with its terms** (`names_run`, `Fence`). Any other run that meets such a term returns to its gate (`OwnRun`). So does one that meets the term without the fence.
3. **So does a named run whose log is behind the fence's position** (`holds_position`), since its twin may have acknowledged that.
4. **Between fences, a voter counts the run that last came to it** (`latest_run`, `VoterBoots`), as before. One that restarts now takes that from the others' answers, and counts neither run if they differ.
5. **A fence lapses if a voter hears from another run before the gate has opened** (`fence_lapses`). That run may have heard from everyone meanwhile.
6. **With five voters, hearing everyone counts only if all count the runs that have answered.** Otherwise two old processes could count each other.

A run that is ignored never stops for good, since the run that has replaced it may be dead. If the others go on calling it for 5 s, it returns to its gate. That also ends a bug of `f77c00bd`:
a replaced machine that started its node for a moment silenced its replacement until that restarted.

## Wrong guesses

| We thought | What showed otherwise |
|---|---|
| A fence need only name the run that makes it | `TwiceStorm`, in a few of 1,500 seeds. A third voter restarts, forgets which twin is the later, and fences with the earlier. Both twins then enter its term. Hence rules 2 and 3. |
| Hearing from every voter's address is hearing from everyone | With two twins among five, one heard the other's replacement while that was still at its gate. Hence rule 6. |
| To name the run that it replaces keeps a late letter harmless | One seed of 10,000: that run had taken its place back, so the letter worked twice. A run now hands in a ticket that holds once. |
| A run that a fence replaces should exit | A dead run's fence can land late, after an ordinary restart. |
| Any fence with a higher number is a later one | `StrangersTest`: a voter that had slept through a restore of the others and the witness sent them to their gates. A fence now has traces of the eight before it, and one that contradicts a voter's own replaces no run. |
| Any caller that counts another run is a reason to return to the gate | A seed in which former voters, whom no gate asks, sent the voters back every 5 s. Only a voter that takes part is heeded now. |
| Whoever hears of a fence can count the runs that it names | The storms: a new voter then refused a leader that had restarted since. Only a voter that has run since before the fence does so. |
| One read of the witness at a time is enough | A tester (a model) silenced one connection to a bucket while a voter was down, and "latest" was refused for 30 s. Another read now starts beside one that has taken 0.2 s. |
| A run that the fence could not reach should stay unnamed | Reasoned out: across one cut link, two voters would fence each other for ever. A fence names a silent voter's run if any voter that answers knows it. |

## What was checked

| Check | Result |
|---|---|
| `fence.pml` with `TWICE`: one of three voters runs twice, and any message may reach either or be lost, which covers partial cuts and their ends. Three entries and two elections. | No violation in 2,917,554 states with one fence and both ways through the gate, nor in 855,717 with two fences and another voter restored. Without each of the five named rules there is one. |
| `TwiceStorm`: the real log, with one or two twins among three or five voters, restarts and late letters. One of each pair then ends. | 10,000 seeds lost nothing, and needed no operator. In 596 both sides had committed. |
| `HistoriesDrill` with `SecondMajority`: an operator's commands on either side, after which the other side must refuse or agree | It is part of the seeds, and `HistoriesTest` plays it alone. |
| The tester's scripts, on real processes: a snapshot, a moved volume, loads on both sides, and the machine that returns | No wrong answer. After the cut the old process exited, and loads went on with every confirmed version. |

The model keeps a voter's knowledge of runs through its restart, and has three voters. So the second half of rule 4, and rule 6, have only the storm.

## What is left

- **Most voters run twice.** The replacements are then a majority by themselves, and the originals all still answer their leader. That is a copy of the cluster, and [the promise](../../docs/promises.md#a-voter-that-is-replaced-and-runs-on) states it.
  `f77c00bd` had that limit only if every voter ran twice. To close it, no majority could go on after all of its voters had restarted, or every read would need the witness.
- **If the old side has gone on, both processes may run on after the cut.** A tester (a model) showed that: `status` is clean, loads and reads go on, and `verify` fails. The leader's open connection still leads to the old process, so by our reading it never admits the replacement (`Admissions.requireStillAsking`). It would have to dial the name afresh, which `Transport` can't be asked to do. `VoterStallsTest.oneOfAVotersTwoProcessesExitsAfterACut` is expected to fail.
- **With the third voter down, the two processes can fence each other without end.** The same tester counted 232 fences in a minute, with no loads. Each fence sends the other run back to its gate, and nothing backs off. It ends when one of them stops or the third voter returns. `f77c00bd` stops there too. `VoterStallsTest.itsOldMachineGivesWay` is expected to fail.
- **With a voter down, a slow witness slows "latest".** Each look is two requests. On busy cores the median was 91 ms with 30 ms a request, 1.15 s with 300 ms, and 4 to 6 s with 1 s. That was before a hung look got a second one beside it.
- **A new voter knows no runs yet,** as in `f77c00bd`. So a replaced process that outlives a change of voters could count there. That was reasoned out, and no storm has it. Reads and codes don't rest on it.
- **The side that is left behind can commit what it can't confirm.** If a node has heard of that, loads stop until `resume`, as after a restore.
