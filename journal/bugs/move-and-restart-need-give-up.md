# A voter's move and a second fault needed an operator

**Found by** an independent tester (a model), reading the code. Cases: `move-and-restart-need-give-up`, `lost-leader-during-a-move-needs-resume`.

[The fence](../fence.md) has since replaced `give-up`, and ended the two limits under "Those two". The move beside a dead leader still needs `resume`. The rest of this page is about 0.6.0.

**How it showed.** A voter started at a new address, and the power failed or the leader died before it was taken back in. The catalog waited for `give-up`, or for `resume`. Nothing was lost.

**Cause.** A moved voter starts a new log under a new id before any roster drops the old one.

**Fix.** The new log names the id that it gave up, which then counts as lost, and five voters can spare that. [A move in a full stop](move-in-a-full-stop-needs-give-up.md) is fixed too.

**A limit:** of three voters, one moves and the leader dies for good before the move is over. Until the moved voter sets its log aside that needs `give-up`, and from then on `resume`.

**No design can go on unaided from every such moment.** Let L lead, F follow, and M's folder start at a new address just as L falls silent. F and the moved log hear the same if that folder is an image of M's machine,
and M and L run on behind a cut. Those two are a majority, and confirm loads. If F and the image did too, one code would go to two strings.

**`give-up` could be enough in principle.** These were tried, and each forks the log:

| Design | Tried in | What breaks it |
|---|---|---|
| A moved log votes if its file's time of birth shows no copy | The real log, under `MoveStorm` | An image keeps that time. 1 seed of 600 applied two commands in one place. |
| The leader names the new id in one entry, and the moved voter keeps its log until it sees that entry on F | A variant of `voters.pml` | Safe with crashes and cuts (3 terms), but not with one old disk. L appends the entry, is restored, and passes its gate before the append reaches F. L then votes for the original M, and F and the new voter elect F. |

The second needs the new id to be announced in a committed entry first. But a leader that finds an announcement goes on to the joint roster, in which F is no majority of the new voters, and that
is the same wait again. What is left is a voter that holds both ids through the change, which voters of the third release would not count. It was not built.

**Test.** `UnfinishedMovesTest`, of which `threeWaitForAnOperatorWhenTheLeaderDies` pins the limit. `ThreeVotersTest` has it as an expected failure, with two more of its kind.

**Those two.** Of three voters, [one loses its disk and another restarts](no-fix-is-possible.md). And a voter that restarts and finds no majority serves no reads, since it can't tell that the others have not left its history behind.

**Cost.** A field in the log's first page and in the answer to a survey.
