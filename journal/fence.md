# A fence in the witness

This page has the design, the models that check it, and [where the code differs from them](#as-built). Up to that section, "today" means 0.6.0,
which [witness.md](witness.md) and [voters.md](voters.md) describe.

## The problem

A voter that restarts may be on an old copy of its disk, so it hears from every other voter before it takes part. If one zone is down and a voter of
another restarts, every load therefore stops until an operator runs `give-up`, though a majority is up with sound disks. Orchestrators restart nodes
routinely. The witness is costly too: a commit makes five requests of it, three of them in a row, and a small load took 1.3 s with a witness 200 ms away.

| Option | Why not |
|---|---|
| Trust a restarted voter's disk, as plain Raft does | One restored voter and one that is behind lose a confirmed version. `fence.pml` without `shut_at_start`. |
| More rules for counting who has answered | No count tells a restart from a restore, so one of the two must wait. |
| Let the gate only read the witness | The silent voter may lead, and confirm something with the restarted voter's forgotten acknowledgement. Without `fence_writes`. |
| Write each election's term to the witness | There would be no elections while the witness is down. |
| Numbered files, each created if absent | Once old ones are deleted, a stalled leader creates a freed number and confirms. Without `no_reuse`. |
| **One record, changed by compare-and-set** | Chosen. |

## The design

Names in `this style` at the end of a rule are the models' names for it. Spin finds a violation if that rule alone is left out.

### The record

The witness has one record for each cluster. It holds a term, a *position* in the catalog's log, what today's entry says of each dictionary, and for each
dictionary's origin the number of its newest owner. A write lands only on the record that its writer last read or wrote (`conditional`), and
leaves as it is whatever it does not mean to change (`carry`). An entry is *witnessed* once the position's log holds it.

1. **A leader writes** a position that a majority has synced in its own term (`commit_first`), if its log has every version that the record has (`holds_heads`)
   and the record's term is not above its own (`heeds_term`). It remembers the record, so a commit takes one request.
2. **A restarted voter hears from everyone, or it fences.** To fence, it needs answers from a majority at their own addresses (`at_home`), whose best log holds the
   position. It raises the record's term by 2^42 (`fence_leaps`), enters that term (`enters_term`), and votes for no log behind the position (`floor`).
3. **Nothing that can't be undone rests on an entry until it is witnessed** (`act_after`). [The acts](#the-acts-of-rule-3) are listed below.
4. **A log that has forked from a holder of the position makes way** (`set_aside`), if it lacks the position itself, or if it is the worse log and the record's
   term is above that of its last entry. The voter keeps what the two logs share (`cuts_only`) and its id, and returns to its gate. A fork that no fence
   has caused needs one more (`fork_fences`), which the code leaves to an operator.
5. **`resume` is the only write that takes the position back.** Its position is the resume's own entry (`names_itself`), which stops every dictionary. No dictionary goes
   on below the record's highest code (`least_code`), or with an unconfirmed version that has one of the record's codes (`no_fork`).

Each write extends the one before, so what is confirmed is one history whatever the disks do. An acknowledgement that a restored voter has forgotten was for a
write that either landed before the fence, and is then in the floor, or can never land. Its forgotten votes are in terms below the fence.

The price is that a restore can lose an entry that was committed and not yet witnessed. No design avoids that unless repair stops whenever the witness and one voter are
both down. With sound disks nothing committed is lost.

Two of today's rules stay. A catalog in which everything is stopped writes no position, so that the newest folders can still be put back. And the check for copied
logs stays, since only it notices a restore that took the witness along.

### Founding a record

`init`, the upgrade and a `resume` onto a new witness all found a record in the same way. A record names a *label*, an empty file with a random name, and counts only while that file is there.
A record that does not count allows no commit and no fence.

1. Write the record, with a new label's name, on condition that it is still absent or still the one that did not count.
2. Check that this catalog may go on. For a `resume`, that is the operator's word against the nodes' evidence. For the upgrade, hear from every voter, write an entry that stops
   0.6.0 (`stop_old`), and then judge the old entries as 0.6.0 would (`judge_old`).
3. Write the owner files and erasure lists. The record comes before these (`record_first`), so that a witness that is emptied meanwhile is seen to lack it.
4. Write the label (`label_last`).
5. At the upgrade, write the record once more (`write_then_end`), and delete the label of 0.6.0 (`only_once`). Only a write that is sent after that confirms anything (`end_then_write`).
   The old entries stay, for `restore` and `resume` to read.

So while the old label is there, nothing has been confirmed under a record, and any leader may begin the upgrade again. Once it has gone, a missing record is a lost witness, even
if every disk has gone back to before the upgrade.

### The stores

**S3** needs `If-Match`. MinIO 2025-01-20 lets that pass on a missing object ([fixed since](https://github.com/minio/minio/issues/21526)). The start tests for this, and on such a store every write,
a fence too, is followed by a read of the label (`label_again`). A commit there takes two requests.

**In a folder** the record is the file `NAME.record` whose empty `NAME.head` exists. Names are random, and a record's name also tells which one it was to replace.

- A writer syncs `NEW.record` and the folder (`record_first`), renames `OLD.head` to `NEW.head`, and syncs the folder again (`sync_after`).
- A reader syncs the folder too before it goes by a head (`reader_syncs`), since a power cut can still undo a rename that it has seen.
- A failed rename is an unknown outcome, because NFS may repeat the request. So the writer leaves its record (`keep_own`).
- A record is deleted only when it, or the one that it was to replace, has been replaced (`only_dead`). Any other may be about to become the head.
- A listing can miss a head that is being renamed, so it can't prove that there is none. The first head therefore comes inside a folder that is renamed into place, which only one founder can do (`one_first`).

### Owner files

These replace `Rivals`. They are numbered, never deleted, and named for the dictionary's origin (`by_origin`), which neither a rename nor a restore changes. `create` writes the first. To take a dictionary over, a cluster

1. creates the next owner file, if that number is free (`numbered`);
2. writes the number into the record of every earlier owner (`evict`, `every_owner`);
3. refuses, before and after that, if those records have codes or rules that it lacks, unless `--after` retires them (`after_highest`), and always if an unconfirmed version of its own has one of those codes (`no_fork`);
4. reads the erasure lists again (`lists_after`).

A cluster that finds a higher number in its record stops that dictionary (`heed_number`). Its record then keeps that dictionary's head as it was (`frozen_head`), and a drop keeps the
highest code (`keep_dropped`). A held restore takes over before it imports a code that no owner has (`import_owns`).

An erasure's list is in the witness before it is confirmed (`list_first`). The leader of a held or evicted copy renews no read lease without reading the lists (`held_reads`). A node that renews its lease at the
witness also reads the record's names (`names_too`), and believes a listing only if one label was there before and after it (`lists_labelled`).

## What broke

The first draft had rules 1 to 4, the rename and the owner files, and two models. Most of these faults came to light while its unchecked parts were being written down as steps, and spin then
showed each. Spin found the one marked * by itself, in a design that had already been mended once.

| The draft | The counterexample | Rule |
|---|---|---|
| A witnessed position confirms all that is before it | A commits a version, and B evicts it. A's write fails, and it stops the dictionary. Its next write, for another dictionary, has a position past that version. **One code has two strings.** | `frozen_head` |
| `resume` writes the survivor's last entry as the position | The survivor is behind, and dies before it appends the entry that stops loads. A majority that holds that position fences and goes on, with no stop. **The lost code is given again,** unless the record's heads are judged too. | `names_itself` |
| Only `resume` creates an owner file | A held restore imports a code, and the original gives the same one to another string. | `import_owns` |
| The taker compares only confirmed codes | An evicted original is resumed after its successor's codes, and so confirms its own unconfirmed version among them. | `no_fork` |
| A log that is left behind is emptied | C holds the position, and sets its log aside on B's word. A was restored, and B now dies. A and C wait for an operator, though C had all that was confirmed. | `cuts_only` |
| Only silence causes a fence | After two restores, two logs have forked and all voters answer. Nothing raises the record's term, so neither log makes way, and the gates stay shut. | `fork_fences` |
| The upgrade creates the record if there is none | The disks go back to before the upgrade, and the record is lost. The old entries are stale but look sound, so the upgrade runs again and a code is given twice. | `only_once` |
| The old label is deleted between the first write and its confirmation * | The write lands, the new label is lost, and a second leader upgrades from the old entries. The first then deletes the old label and confirms. | `end_then_write` |
| A new witness gets its other files first, and then the record | The witness is emptied between the two. The record counts, with no owner files or lists. | `record_first` in `record.pml` |
| A missing record stops loads | Where `If-Match` passes on a missing object, a leader that was fenced out refills the witness and confirms. | `label_again` |
| Sync the record, rename, and sync | Two founders make two heads. A reader goes by a head that a power cut undoes. Tidying up deletes the record of the next head. | `one_first`, `reader_syncs`, `keep_own`, `only_dead` |
| `resume` commits the erasure lists that the catalog lacks | An erasure's entry is lost with no `resume`, after nodes have rewritten their files. | `adopt_lists` |
| Rule 3 covers deleting, aborting, dropping, erasing and the joint roster | `status` shows a drained node as empty, the operator wipes it, and the move is lost. Or a lost admission gives two nodes one id. | `drain_after`, `admit_after` |

### Limits

| Limit | |
|---|---|
| Hearing from everyone saves a commit only while a minority has lost data | As today. Beyond that, nothing is given twice. `minority_lost` |
| Where `If-Match` passes on a missing object, the record must not vanish alone | A leader that remembers it can put back an old one under a label that is still there. That includes the moments in which a bucket is being emptied file by file. `all_or_calm` |
| An original that can't reach the witness doesn't know that it was evicted | It can't tell that from an outage, in which pinned reads go on. So it may show a value that its successor has erased, for as long as that lasts. `reads_record` |
| Voters that a `resume` went on without may still call their head the latest | As today, until their leader next reads the record. They confirm nothing. |
| Codes now rest on the store's compare-and-set | Today's round needs only a listing that shows finished writes. [A report against MinIO](https://github.com/minio/minio/issues/21603) says that it ignored conditions while it had no read quorum. No test at the start can show that. This is the largest risk that no model covers. |
| A term has room for 2^21 fences | That is 240 days of one every 10 s, so a voter in a crash loop should fence only once it could serve. |

## What was searched

`verification/model/check` runs the small searches and all planted bugs, and `check --deep` the large ones. All but three, which are named below, are complete, with spin 6.5.2 and no lossy hashing. Times are for one core, with compiling.

| Model | Has | Must hold |
|---|---|---|
| `fence` | Raft, restarts on any disk, late appends and writes, both ways through the gate, forks, `resume` | No code is confirmed twice. Nothing confirmed is lost, and "latest" is never stale. From every state, a majority that holds the position goes on. With `resume` only the first is checked, and with any number of restores the first and the last. |
| `acts` | A tree of entries, any of which may lead if it holds the position; nodes that act on any leader's word | Every leader's catalog has its files, and agrees with all that was told. |
| `record` | Two leaders that stall and go back, a leader of 0.6.0 that runs on, and the loss of the witness, the record or the label | No code is confirmed twice. A record that counts has its other files. No kill calls for an operator. |
| `folder` | Writers and readers that stall, a power cut, repeated renames | There is one head, it has its record, and it follows from all that anyone went by. |
| `owners` | Clusters that load, import, erase, rename, drop, restore and resume, each with a node and its lease | No code is confirmed twice. One lease after an erasure or rename, no node goes by what was there before. |

The suite's searches of these five models take 95 s together. Nine have every rule, with 50,000 to 800,000 states each. The other 62 each leave out one rule or limit, and find a violation within 540,000 states.
The sizes of those 62 were also searched once with every rule, and had none, so each violation comes from its planted bug.

The large searches found no violation. A restart in `fence` is on the voter's own disk or on one with any earlier log, except that a voter that *goes back* always gets the log that it had at the start. The first entry is there from the start.

| Model | Size | States | Seconds |
|---|---|---|---|
| `fence`, 3 voters | 3 entries, 2 elections, 2 restarts, both ways through the gate | 16,141,568 | 114 |
| | The same with sound disks, where even unwitnessed commits must last | 2,080,849 | 16 |
| | 3 entries, 3 restarts, a fence that lands late, fences only | 21,378,651 | 126 |
| | Rule 4: 4 entries, 1 restart, both ways | 8,055,904 | 51 |
| | Rule 4: 4 entries, 2 go back, fences only | 1,350,580 | 15 |
| | Rule 4: 3 entries, 1 election, 2 restarts beyond the limit on restores, both ways | 11,230,985 | 59 |
| | `resume` twice: 5 entries, 1 election, 1 goes back, fences only | 10,454,485 | 44 |
| | `resume` with rule 4: 4 entries, 1 election, 1 goes back, both ways. This was an earlier form of the model, and today's is [incomplete](#what-was-run). | 66,014,202 | 247 |
| | An image of a running voter has a vote. Only codes are checked. | 177,250 | 6 |
| `fence`, a change of voters | 5 entries, 1 restart, fences only | 15,024,066 | 111 |
| | 4 entries, 2 restarts among two of the voters, fences only. Going on is not checked. | 23,028,840 | 110 |
| | With rule 4: 5 entries, 1 election, 1 goes back, both ways | 3,242,676 | 32 |
| `fence`, 5 voters, 3 entries, one candidate | **2 of the leader and two followers go back, both ways** | 18,873,785 | 201 |
| | With rule 4: 2 of two followers go back, both ways | 9,422,636 | 106 |
| | 1 restart of the leader or a follower, both ways | 1,222,289 | 25 |
| | 2 restarts among the leader and two followers, fences only | 2,347,253 | 30 |
| `acts` | 7 entries | 3,921,137 | 12 |
| `record` | The upgrade, 2 losses, 2 restarts, 4 foundings, where `If-Match` passes on a missing object | 9,392,804 | 30 |
| | The same where it fails | 10,022,517 | 33 |
| | As the first, from an upgraded cluster | 802,842 | 5 |
| `folder` | 3 processes, 5 records | 28,692,319 | 85 |
| `owners` | 3 clusters, 3 codes, 3 resumes, a drop | 10,734,983 | 28 |
| | 3 clusters, 1 code, 2 resumes, an erasure | 9,822,649 | 38 |
| | 2 clusters, 2 codes, 2 resumes, an erasure, a rename and a drop | 22,195,056 | 78 |

Three searches of `check --deep` have **never finished,** and prove nothing yet: `resume` with rule 4 under `RESUMING=3`, `claims` with three resumes and failed reads, and `claims` with three clusters.
The last was stopped at 14 million states.

Four larger ones were stopped at 6 to 8 GB with no violation, and are **incomplete**: five voters with two restarts on any disk and both ways (55 million states), `resume` with rule 4 and two elections (55 million),
a change of voters with rule 4 and two elections (61 million), and `owners` with four resumes and a drop (111 million). Sending restored voters only to their first log is what made five voters fit. It hides some
faults: `cuts_only` shows only when a voter can lose its whole log.

### What the models leave out

- Whole nodes. `acts.pml` has one load and one shard, and takes the log's behaviour from `fence.pml`. It shows that each wait is needed and that together they are enough for those acts. It can't show that the list of acts is complete.
- Each model takes the others' results as given. No search has owner files, a lost witness and Raft together.
- Owner files at the upgrade. A first start must create a dictionary's first owner file or else stop that dictionary, since another cluster may have taken it over meanwhile.
- That a record names its cluster's identity, so that a copy at other addresses can't fence.
- Snapshots of the log, a witness that is restored, and all timing. No real store was tried for this page.

## The acts of rule 3

This list comes from reading the code of 0.6.0, and needs a second reader. Those marked **new** were not in the draft's list. "The pulse" means that the node goes by the leader's last pulse, once that leader has
heard the nodes' evidence (`Upkeep.notePulse`), which says nothing of the witness.

### Nodes

| Act | Where | Waits today for | Must wait for |
|---|---|---|---|
| Deleting a closed attempt's files | `Replica.keepUp`, `Shards.sweep`, `PackHoldings.sweep`, `ShardHolding.prune` and `forgetStaged` | The pulse. `Loads.abortAbandoned` and `Leader.withdraw` propose an abort only once the witness has vouched for the catalog. | A witnessed `Progress`. An alter, a hold, a drop and a resume close attempts too, so the wait can't be tied to `Command.Abort`. |
| Deleting unreadable files | `PackHoldings.retireUnused` | The pulse, and a placement that leaves nothing departed | The same, and a witnessed placement |
| Releasing a shard that has left, or whose move was called off | `Departures.settle` | The pulse, and a holder that has read its copy from disk | The same, and a witnessed placement |
| **New:** giving up files on a full disk | `Room.dropAWastefulFile`, `Room.dropRuinedFiles` | The pulse, and a majority of the other holders | The same, by a witnessed placement, since that says who the holders are |
| Deleting a dropped dictionary's files, and the evidence of its versions | `Drops.clear`, `SeenVersions.forgetAllOf` | The drop in the node's topology, which any voter may have given it | A witnessed topology. Gating the pulse's `Progress` does not cover this. |
| **New:** deleting lost versions' slabs, and forgetting the evidence of them | `Shards.discard`, `Replicas.abandon`, and `MilestoneKeeper.hear` for a forgiven milestone | A committed `Resume` (`Sightings.abandoned`, `Milestones.verdict`) | That `Resume` being witnessed |
| Rewriting files without erased values | `Erasures.fetch`, `Compaction.toErase`, `SlabMerger.merge` | The version in any voter's catalog | The list in the witness, which comes before the entry. Each new leader must commit the lists that it lacks. |
| **New:** writing down a new node's id and the cluster's, and deleting its ticket | `Membership.join`, after `Admissions.admit` | A committed `Admit` and `Found` | Those being witnessed. A node that has an id must still join while the witness is down. |
| **New:** taking a moved cluster's identity | `Membership.settleIn` | The pulse | A witnessed pulse |

### The leader

| Act | Where | Waits today for | Must wait for |
|---|---|---|---|
| Confirming a load, an erasure or a resume | `Leader.onceRecorded`, `Leader.begin`, `Leader.resume` | `WitnessKeeper.confirm` | The same. **It must go by the record's head of that dictionary, and never by the position alone.** |
| Showing a version to a reader | `Leader.latest`, `Leader.versions`, `CatalogService.mayBeUnwitnessed` | The witness's head, or the catalog's note of it | The same. So must a voter that serves pinned reads alone. |
| Confirming a create, alter, rename, drop, import plan or restore | `Creations.create`, `Leader.alter`, `NameChanges`, `Leader.planImport`, `Leader.continueRestore` | `requireRecordOf`, `requireRecordOfDrops` | The position. A drop of a stopped dictionary stays unwitnessed, as today. |
| Telling a writer that its load will not commit | `Loads.withdraw`, `Loads.outcome` | A barrier and a committed `Abort`. `Participation.knowsWholeRun` believes only a leader that has led since before the run could commit. | A witnessed position of this leader's, at or after the barrier and the abort. That holds even if the attempt was already gone (`own_term`). Otherwise the outcome is unknown. |
| **New:** showing that a drained node has no replicas | `StatusReport.build` and `hasLeft` | The committed placement | A witnessed one. `drain` tells the operator to stop the node on that word. |
| **New:** returning from `drain` of a voter | `Drains.drain`, `Seats.vacate` | The committed roster | The final roster being witnessed. If it is lost the roster is joint again, and the wiped voter counts as down. |
| **New:** giving a backup the rules | `Facts.records`, for `BackupRun.recordsAfter` | A barrier | `requireRecordOf`, or a backup may keep an alter that is then lost |
| Leaving a joint roster | `Reseating.finish` | The joint entry's commit | That entry being witnessed (`joint_first`) |

### Acts that need no wait

| Act | Why |
|---|---|
| Closing a load's spool (`Replica.noteOutcomes`) | A shard stages only with every piece (R5), so this loses only work. |
| Merging an unwitnessed version with earlier ones | The earlier strings can still be salvaged from that slab (`Shards.discard`), and such a loss needs `resume` anyway. |
| Writing down a version or a milestone (`SeenVersions.saw`) | It can only stop loads. This is why an operator must still run `resume` if a restore loses an entry that a node had heard of. |
| A snapshot of the log, and `ArchiveFiles.keepOnly` | They touch only this voter's copy. But they are why rule 4 replaces a whole log, and does not cut it. |
| Setting aside a moved or drained voter's log (`Voter.enlist`) | The files are kept, and `Reseating.awaitMajorityWithout` or the final roster has covered it. |
| Raising a folder's format level (`Membership.noteFormatLevel`) | Every node's release knows that level already. |
| The head in `Loads.queue` | A writer's codes leave only after its own commit, whose write covers that head. |

**One hazard is not an act.** Today a loss of history ends in a `resume`, which takes the topology's revision and the attempts' numbers past those that nodes may hold (`CommandEffects.resume`). Under the fence an entry can be lost with no
`resume`, so the same revision can come to mean two topologies, and `Membership.learn` would keep the lost one. A leader after a fence must take both counters to values made from its term. A fixed leap won't do, since the lost history may have leapt too.
For the same reason a node must never compare a position with the witness's by index alone (`same_history`).

## As built

The models came first, then rule 3 on whole nodes under the old witness, and then the record, the fence and the owner files. A second reader (a model) held the code against the list of acts and the models.

### Where the code differs from the first design

| First design | The code | Why, and what it costs |
|---|---|---|
| A leader writes only if its log holds the position. | It writes if it has every version, rule, name and hold that the record has, which is 0.6.0's test. | Within the limit on restores no leader lacks the position. Beyond it, every restore of a quiet cluster would have needed a `resume`. So a restore of most voters can still lose a move or an abort unnoticed, as in 0.6.0. `fence.pml` with `BOOKKEEPING` shows that no code is given twice. |
| A log that makes way first fetches a copy of the other. | It is cut back to what the two share, which includes the position. | No copying is needed. If its snapshot is past the fork it loses all, and the old file is kept. That is safe (`SNAPSHOTS`), but calls for an operator if the other holder then dies. |
| A voter that finds any fork fences. | It makes way only for a log that has gone on after a later fence. | Any other fork comes of restoring most voters, and an operator should choose. |
| `resume` writes its own entry as the position. | The catalog commits the resume, and the leader then writes as usual. | Until then the record keeps its heads, which every leader judges. The first row's rule therefore does the work of `names_itself`. |
| `create` writes the first owner file, and an eviction is a number. | Only a `resume` writes one. The taker writes a *claim* in its own record, reads the others, rewrites each that shares the dictionary with an eviction, and then confirms (`witness/Claims`). `Rivals` only judges what was read. | A dictionary from before the upgrade needs no file. Copies and moves of a whole cluster use the same steps. [`claims.pml`](#a-model-of-claims) has these steps. |
| The upgrade deletes the old label. | It writes a marker that stops 0.6.0, founds the record under the old label, deletes the old entries, and writes the record once more. | The catalog keeps its label. The entries play the part that `record.pml` gives the old label. |
| A stopped catalog is witnessed like any other. | If everything is stopped and its log lacks the position, it writes nothing, and counts as witnessed. | New nodes must be able to join it before the `resume`. No fence can rest on it, and nodes delete nothing of a stopped dictionary unless it is dropped. |

A voter that can't reach the witness asks another to raise the term for it. After a fence, the leader first takes the topology's revision and the attempts' numbers to a multiple of 2^40 (`Command.Renumber`).

### What got worse

- **One restored voter, with the witness restored too, can go unnoticed.** Let A and B hold a confirmed version, and C lack it. A falls silent, and B and the witness go back to snapshots that keep the files' times of birth.
  B then fenced. If no running node remembered the version, its codes were given again. 0.6.0 waited for A, as it did after every restart. [Most such restores are noticed now](#a-witness-that-has-gone-back), but not all.
- **A moved log is fetched entry by entry.** If it alone holds the position, and has a snapshot past the others' logs, an operator must run `resume --nothing-lost`.
- **Five voters on folders copied to new addresses, one of them emptied, elect no leader** until `resume --nothing-lost`. In 0.6.0 they elected one, which served reads and stopped loads until the same command. At their old addresses they serve pinned reads again. The fault check's cold starts now run it at every size.
- While the witness is down, deletions, new nodes, backups and the end of a drain wait.

### What the second reading found

| Fault | Mend |
|---|---|
| The end of a restore, and a new import plan on a held dictionary, change nothing that the record says of the dictionary. They were confirmed with no write, and a fence could lose them. | They wait for the position, and so do `alter` and `upgrade`. |
| The simulator excused any overwritten entry that was unwitnessed, once a run had had a harmed disk and a fence. That would have hidden most bugs in Raft. | A voter's log must have gone back after the command was proposed, and a fence must follow that. |
| The storms checked no barrier until the leader had written in its term. | Only a fence after a restore excuses one. |
| A voter that had just been restored could pass for one that had run throughout, so a new leader stopped waiting for the nodes' evidence. | It must have heard that the cluster's start was over. |
| A lone survivor refused a confirmed version that its catalog had yet to note. With the witness down, a new leader gave an emptied node no id. | Both work as in 0.6.0. |

A tester (a model) then copied a folder's witness over an earlier copy. That left two heads, a reader took either, and a confirmed code was given again. Such a record is now refused.

The tester also starved an eviction: a cluster 200 ms from the witness never won a race with one that committed 13 times a second, and all of its own loads waited behind that resume.
A dropped copy now needs no eviction, and a `resume` first tries to rewrite each rival's record, and is refused if it can't within 2 s. A rival that got busy just after that try still held up every load, until it paused.
Now the dictionary stops once a round's eight tries are used up, and the others go on. A flag that makes the rival evict itself was not built: a commit lists nothing, so it would take 30 s to be seen.

### A voter that runs twice

The design took a restart to end the old process. It need not, and the voter then [made a second majority](bugs/replaced-voter-makes-a-second-majority.md). A fence now names the runs that may go on, and a read needs every voter or the witness.
That page has the rules, and what `fence.pml` checks of them.

### A witness that has gone back

We first called the restore of B and the witness inherently unnoticeable. That was too quick. It is true of B, but C may know better.

| Evidence | Verdict |
|---|---|
| **A voter that answers has known the record to be further** | Built. The position never falls, so a record that is behind what any voter knew is an old copy, and counts as none. The voters then wait for A, as in 0.6.0, and A's return loses nothing. |
| C's log is longer than the record's position | That also happens whenever the witness is down, and would have brought back the wait that the fence removes. |
| The age of the record, or of its file | A quiet cluster's is old too, and a snapshot keeps the times. It would also make codes rest on clocks. |
| A running node's or a client's memory of a version | These already stop loads, or refuse that client. They come after the fence, so they need a `resume`. |
| A's node, when it returns | It stops every dictionary, and A's log is kept aside. Marks keep the two histories' codes apart. |

The leader's pulses carry the position of its last write, and a voter saves that along with its commit. So C remembers through a restart, and no load waits for another sync.

What is left can't be noticed by any design. Suppose that C has heard of no write since the snapshots, and that no other node that has is running. Then every disk and memory that answers, and the witness, are exactly as they
would be had A died at the moment of the snapshots and B restarted. In that history nothing is lost, and the first row of the goals says that loads must go on. The two histories differ only on machines that are silent.
So it takes three faults in order: C is away from before the snapshots, B and the witness both go back without a trace, and A is down when they return.

`RecordTest` has both cases, and `FenceMishap` mixes the first with an operator's commands.

### A model of claims

`claims.pml` follows `WitnessRound`, `Claims` and `Rivals` one request at a time, with resumes that no check precedes, and reads of other records that fail. It found two ways to give a code twice, which 100 storms of takeovers had not.
Both come of a resume that a rival stops before it has made its evictions.

| The code | The counterexample | Rule |
|---|---|---|
| Such a resume's head was written like any other | An evicted original has an unconfirmed code, and is resumed after it. That resume is stopped by a claim which then ends too. The next write confirms the code, while the owner, never evicted, gives it again. | `failed_resume` |
| It kept its owner file's number | The next resume took that for a takeover, and so passed over an original whose record could not be read. Both then gave codes. | `no_turn_unused` |

It also showed that no load may begin on a resume that the record lacks (`resume_first`), which the first draft of [beginning without the witness](zones.md#a-slow-witness) allowed. One guess was wrong: we thought that an unreadable
cluster with an *older* owner file must be waited for too, and built that. The model needs no such rule, since an eviction fails that cluster's claim, and it then takes a newer number. It was taken out.

The model has one backup, no relatives, and no restore of a cluster's disks, and so missed [a standby that lost its takeover](bugs/restored-standby-lets-the-original-go-on.md). It counts a code as given once the record has it. A stopped dictionary also shows readers an unconfirmed version if no rival is known to have its codes, which the model leaves out.

### What was run

| Check | Result |
|---|---|
| 3,368 seeds on the first build with the fence | 1,184 had a fence, 294 one after a restore amid an operator's commands, and 36 lost an unwitnessed entry. 76 ended early in a `resume`, since a moved voter left no majority. None gave a code twice. Eleven failed: nine were faults of the checks, and two a stall, in which only an emptied voter could reach the witness and nobody asked it to fence. |
| `TakeoverStormTest`, 100 seeds | 378 takeovers, and no code with two values |
| Real clusters of five earlier releases, killed at each of three first starts | Every code was kept, and a fence then worked. |

A search of `holds_heads` with four entries, one election and two restores found no violation in 20,820,088 states. The other 16 large searches of `fence.pml` were repeated after `holds_heads` and `cuts_only` replaced their first forms. Fifteen found no violation, in up to 23 million states. That of `resume` with rule 4 is now **incomplete**: it found none in 96 million states, cut at a depth of 9,999, and ran out of 10 GB. `check --deep` has a smaller form of it, which has not been run.

With `rosters.pml` and `witness.pml` gone, the rules on silent seeds and on holds have tests but no model.

`Room.areVerified`, the wait of a full disk, has no planted bug. `ActsOnlyOnceWitnessed` takes the catalog as it is when a record is sent, so it can't see a position that is too early.
