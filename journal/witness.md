# The witness

This page describes the witness up to 0.6.0. [The fence](fence.md) has since replaced its entries with one record, and `witness.pml` with other models.

## The problem

Three known issues gave a confirmed code to a second string: [a snapshot of most voters](bugs/restored-snapshot-gives-codes-again.md), voters that a `resume` had gone on
without, and [`init` on emptied seeds](bugs/init-founds-a-second-cluster.md). Each has a harmless twin in which every running node reads and hears the same bytes, such as a
power cut. So no rule over the cluster's own disks can end them. Something outside must remember, or an operator must be asked at every cold start.

## Options

| Option | Why not |
|---|---|
| Ask the operator at every cold start | A power cut at night stops the hourly load. |
| A counter on every data node | In these stories no node that knows it runs. |
| The outputs' manifests, or backups | They give only a lower bound, and not every load has them. |
| An id in the configuration, against a second `init` | Emptied seeds still have it. |
| **Doubt every cold start, and let the witness clear the doubt.** Each log is marked as a copy at every start. The witness has an empty file `TERM-INDEX` for the newest entry that was told of, and a candidate whose log holds all of those drops the doubt. | It was prototyped, and passes the three cases. But it looks only at a cold start, so voters that were given up and *ran all along* behind a cut go on confirming. A witness that is mounted late halts the cluster for good. A place in the log says that something is lost after a restore that lost only an election. And it needs the heads anyway, to refuse a low `--after`. |
| **Hold the catalog against the witness at every write** | Chosen. |

## The design

The leader's `WitnessRound` lists the folder, judges each entry by its content, writes its own, lists again, and only then confirms. Raft is untouched.

- **Content, not places in the log.** An entry has each dictionary's name, head, rule and resumptions. A loss is then stated as nodes' evidence is, with the same `Halt`, `Close` and
  `RuleLost`, so the closure's highest code refuses a low `--after` with no new rule. Placement is left out: with every disk restored it is consistent, and otherwise nodes tell.
- **Write, then read.** Of two histories that both run, at least one sees the other's entry before it confirms. That needs only a listing that shows finished writes, so neither locks nor a
  conditional put. The first listing is not needed for that. It keeps a leader from writing into an unmounted folder, and an old history from writing at all.
- **Written after the commit.** An entry ahead of the log would stop loads after a power cut. The price is that a version can be committed and not witnessed. "Latest" then gives the
  one before, and a follower passes a read of a version that it has not seen in the witness on to the leader. With no leader it [waits](bugs/leaderless-voter-shows-an-unwitnessed-version.md). A lone survivor, or a leader that has never reached the witness, goes by [the catalog's note](bugs/unconfirmed-version-is-shown-and-given-again.md) of what the witness had.
- **The catalog adopts a witness** by a random identity, which is also a file's name there. Zero means that it has none, which covers a new cluster, format 3 and `none` alike. A folder without
  that file is *missing*: loads wait, since a mount may only be late. Nodes that each have a folder of their own can't take turns unnoticed, and each voter reads the witness so that `status` says so before it has to lead.
- **Lost heads are carried** from entry to entry until they are given up. Otherwise the `resume` of one dictionary would erase what another has lost. A lost dictionary is kept by its name.
- **A leader that alone can't use it hands over** after 25 s. At first it didn't if any other voter was in trouble too, since a new leader that has never reached the witness can't even say what is latest. Now it [chooses an heir that isn't](stalls.md#the-lead-goes-to-a-voter-that-reaches-the-witness).
- **A move stays one history.** Entries name the catalog's origin, and a leader also judges those of its kin at other addresses. So a copy that is resumed on the same witness stops its original.
- **Other clusters' entries are read too,** for [a restored backup and its original](bugs/original-goes-on-beside-its-restore.md).
- **A stopped catalog writes nothing,** so the newest folders can be put back. The one exception is the drop of a dictionary that was open.
- **The witness never clears the doubt about a copied log.** It could, and a copy to new disks would need no command. But a backup that took the witness along would then pass, which today's rule catches.
- **The default on loopback** is never adopted, so it only adds doubt. Refusing `init` wherever it has an entry would break every script that makes a test cluster on fixed ports. All of the nodes are on one
  machine, so it links to their folders, and knows a cluster only while one exists.

A `resume` is still a choice between histories. One that holds a version which it never confirmed, with codes that the other did, [can't be chosen](bugs/resume-keeps-an-unwitnessed-version.md).

Entries also carry [eras](bugs/resume-keeps-an-unwitnessed-version.md), and [dropped dictionaries](dictionaries.md).

## It forgets nothing and infers nothing

Testers found a dozen ways in which the witness knew enough and still let a code be given again. Each came from a guess or from tidying up.

| It used to | Now | Options not taken |
|---|---|---|
| Set a relative apart for good once both had written | Every relative's entry counts, in both listings | Tying "apart" to a label mends the rehearsal, but not the stalled original: nothing tells a copy from a restore. |
| Forget a dictionary once its namesake was resumed | It is kept as dropped | |
| Go by a name only if the dictionary was lost whole | A name that the catalog doesn't know a dictionary to have had sets the least `--after` of whichever has it. It forks only versions that the witness never had. | Refusing `resume` until the rename is repeated needs another option to give it up. |
| Keep the rule with the highest number | It keeps each that no later alter or resume has replaced | Leaving out copies that were never resumed would drop a rule that their readers have used. |
| Pass over a damaged entry or an absent folder | Both are unknown, and refuse what rests on them | Stopping loads for any stranger's damage lets one cluster stop all that share the store. |

A hold is not a stop: one `resume` ends a hold or accepts a loss, never both. A repeated `resume --after` finds no stop, so a code that the last resume covers leaves the hold.
A flag in the hold would be exact, but would not work before `permacode upgrade`.

## Cost

A commit waits for two listings and one new file, which in a folder is two syncs, and then for one more entry in the catalog's log. They run beside the nodes' own writing down of the version, and the delete comes afterwards. Commits that wait together
share a round: in the simulator, twelve loads at once take at most six. An idle leader writes every 30 s and for each `status`, and each voter lists every 10 s, or every second while loads commit.
These are counts. [The hour](cost-of-the-fixes.md#the-witness-revisions-and-format-4) is no slower; small loads were not timed.

## Checks

`witness.pml` has two leaders, restores, a listing that is no picture of one moment, and three versions. It finds no violation in 30 million states, and one without each of twelve rules. Smaller searches add a copy at other addresses (1.7 million states) and a hold (2.5 million). It has no names or rules, and no pruning of late writes. Half of the
simulator's seeds have a witness that fails, hangs and is unmounted, and some end by restoring every disk. `WitnessPlants` has the bugs that they must catch.

## Wrong guesses

- An abort seemed harmless before the witness had vouched. But a snapshot from the middle of a load reopens it, though it was confirmed since, and the abort deleted the packs that the newest catalog needs. Timeouts and withdrawals now wait for the witness.
- The first `resume` after a whole dictionary was lost stopped everything again: the round that was to record the `resume` found the dictionary still missing. A leader now remembers that it has stopped for it.
- That fix still missed a restart between the new entry and the delete of the old, whose head differed from the carried one. Lost dictionaries are now matched by their identity alone.
- Other clusters' entries were first read only by a cluster with none of its own, and only for dictionaries that it knew. An independent tester gave a code twice in both gaps: by a restore elsewhere from before a `create`, and by a backup from before a move, at its old addresses.
- A writer hears of the head when its load opens. With the witness down, "latest" was then older than what that client had seen, which it takes for lost history. It now names what it has seen, and waits. This was found by reading.
- The first fix for a namesake passed in the simulator and failed on real nodes. One leader's era spans dictionaries, so two that each had one version looked like a fork within an era.
- A request that asked for a round, and then waited for one, cost two writes for each commit. Requests now only wake the task, which writes if the catalog is ahead.

## Every cluster has one

`--witness none` was the operator's word that no disk goes back unnoticed. Three wrong answers needed it: a snapshot gave a code again, [a lost empty load](bugs/empty-load-after-a-resume-is-not-missed.md) was not missed, and
[a drop forgot an erasure](bugs/drop-forgets-an-erasure-that-only-nodes-knew.md). [Lists](erasure-lists.md) and [leases](leases.md) need a witness too. A warning would have fixed none of them, so the option is gone.

A cluster that had none takes up the witness that it is given at its next start, as a new one does. Nothing can vouch for its past, and a `resume` would only have asked the operator to say so again.

The nodes' own evidence stays, since a default witness is made afresh when it is gone. The tests that ran with none exist to check that evidence, and a witness that lasts would have answered first and hidden its bugs.
Emptying the witness at each restore was the first idea, but pinned reads with no leader need it. So in those tests each *new leader* finds it empty. [The list of changed tests](bugs/loosened-tests.md#with-a-witness-in-every-cluster) has the rest.
