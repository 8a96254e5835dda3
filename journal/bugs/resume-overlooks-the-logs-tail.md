# With no leader, `resume --nothing-lost` overlooks the log's tail

It is open. No code or version is lost, and no answer is wrong.

- **Found by:** `bin/faults`, in the trials `five` and `large` at 6ae78358, on a very crowded machine. "A cold start gets a leader" was not met: "A node or the witness has seen codes of 'plain-103' up to 466369. Resume after that code, or a higher one."
- **Shows as:** The cluster stops in the middle of a load, and comes back on copied folders with one voter emptied. The voters wait for an operator. `resume --nothing-lost` is then refused every time, though the best log has the version that the refusal is about.
- **Cause:** With no leader, `CatalogService.check` holds what the nodes have seen (`Inquest`) against the catalog that the best survivor has applied. That ends at the commit index on its disk, which lags: a follower hears of a commit later, and `Saver` waits up to 100 ms to write it. The resume would go on from the whole log, tail included. By our reading, the checks against the witness and against what the client has seen have the same gap.
- **Age:** `f77c00bd` has the same check against the applied catalog. We have not tried these steps there.

The kept copies show this:

| Trial | Last version confirmed before the copy | Version in the refusal | Its entry | Best survivor's saved commit index | Who had seen it |
|---|---|---|---|---|---|
| `five` | 1881 | 1882 | 8771, on three of the four logs left | 8770 | n4, a voter |
| `large` | 483 | 484 | 8118, on one of the two logs left | 8116 | n3, which has no vote |

We started both copies at new addresses, where the nodes are not asked before the election, and ran `resume --nothing-lost --without` the emptied voter. It passed, and retired no code. All six dictionaries had every confirmed version, and 1882 and 484 were there too. `verify` found no fault but that the emptied node could not be checked.

- **Wrong guesses:** That the rig's copy was not of one moment, or that the version was on a minority of logs. Both versions were committed in the log. Their writers heard so only after the thaw.
- **Meanwhile:** Start the missing voter on its own folder. If that is gone, run `resume DICT --after` the code in the message, and then `resume --nothing-lost` for the rest. By our reading the first brings a leader, which applies the tail and checks the code again. We have not run that.
- **Test:** None expects it. A scripted test with three voters, on disks copied as a load reached the witness, did not show it. The check in `ColdStarts` is right and stays as it is, so a trial fails whenever its freeze falls in that gap.

| Option | Verdict |
|---|---|
| Check against a scratch catalog that has the tail applied | The likely fix, since it covers the nodes, the witness and the client at once. It may change what simulated seeds do, and came too late for the release's checks. |
| Leave the check to the leader whenever the log has a tail | A word that is really too low would then give up the missing voters for good before it is refused. |
| Save the commit index before a node hears of the version | It adds a sync to every load, and the log that has the index may be the one that is lost. |
| Have the rig follow the message's advice | It would hide the bug. |
