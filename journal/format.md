# The stored format: what it must leave room for

This is how 0.1.0 was judged. [records.md](records.md) tells how messages and records have been able to change since.

## The problem

Whatever the first release stores must open forever, and four things are likely to come later: importing a dictionary with its own codes,
splitting shards, backup, and new string codecs. None may need old data rewritten. Each was worked through on paper against the code.
None was built, so these are arguments and not results.

Two properties carry all four. Every frame has its own version, so a folder can mix old and new files, and a snapshot old and new
records. And a code depends only on the seed and the order of loads, never on shards, placement or packing.

## Importing codes

Imported codes are not in hash order, so "position plus first code" fails for them.

An import is a new version with a new `VersionRecord.Kind`: version 1 of a new dictionary, or a range above the size of an old one.
Its slabs get a new `Origin`, with a code for each ordinal and an index from codes to ordinals. `Spans` of length 1 could say the same
today, but at 16 bytes a string, on the heap. Decoding needs a map from code to shard for that range, which is one more new kind of
slab. The shard digest folds in a sum that covers the codes too. Later loads see only a parent's size and digest, so they don't change.
Codes that clash with ones already given can't be imported under any format.

Old data: untouched. No change.

## Splitting shards

Shard s of N is exactly shards ks to ks + k - 1 of kN, because a shard is the high word of hash times count. A segment is in hash
order, so each child's part of it is one run of ordinals and codes.

A split is a version of a new kind that adds no strings, and gives the new count and a starting digest for each child. Earlier records
keep the old shard numbers, and their digests stay valid. A child's holder keeps or copies the parent's slabs as they are. It can search
them because each pack's directory says which shard count its numbers and fingerprints belong to. Merges may cut them up later, or never.
An old code leads to its old shard, and any child's holder that still has the parent's slab can answer; after a cut, the split's
record or the new slabs must give the boundary.

Considered: putting the shard count in every `VersionRecord`. It follows from the split's place in the chain, so it would be 1 to 3
wasted bytes. One danger: this release takes a version 1 pack with another shard count for damage, and deletes it once its shards are
whole. So packs written after a split must have a newer version, which they need anyway for the folder's rule below.

Old data: untouched. No change.

## Backup

A copy of stopped nodes works today, at any addresses; the stored cluster is one. For a running cluster: pin a version, hard-link or copy
one holder's slabs for each shard, and save the spec and the version records up to the pin. Packs never change and have unique names,
so backups are incremental. A merged slab may reach past the pin, but it has whole segments with their codes, so it can be read up to
the pin and its digest worked out again. Staged slabs mean nothing without the records, and nothing can be looked up without the seed, so
the catalog is part of any backup. No slab names a node or a cluster, so a restore can go into another cluster.

The hard part is outside the cluster. After a restore, codes above the restored size go to other strings, while old outputs still hold
them. Options:

| Option | Verdict |
|---|---|
| Put the version's digest in every manifest | Catches it, but `count` has no cluster to ask which digests are of one history. |
| A restore gives the dictionary a new public identity, and remembers the old one and the version where they part | Chosen. It needs only an identity and a version for each column of codes, which manifests now have. |

Old data: untouched.

## New codecs

Hashes, order and digests are of plain bytes. Each block begins with its layout, of which 254 other values are free, so a slab can mix codecs
and merges convert at their own pace. The 256 first bytes of a key and the four alphabets are all taken, so a new alphabet is a new layout.
Repair copies slabs byte for byte, and writers' blocks may be stored as they come, so nobody may write a new layout until every node reads
it. Messages have no version of their own. An unknown request or layout is refused as too new, and a later release can ask with a new request.

Old data: untouched. No change.

## What the review did change

| Found | Would have | Now |
|---|---|---|
| `voters` with a newer label counted as damaged | Been replaced, and the newer log set aside and refilled: a downgrade of every voter would leave no catalog in place | The checksum is checked first, and a newer label stops the start |
| `*.tmp` was deleted before `identity` was read | Changed a newer folder before refusing it | The order is reversed |
| `cluster.json`, manifests and claims had no version, and unknown fields are ignored | Been misread, and `cluster.json` saved again without what it didn't know | `"format": 1` |
| A manifest named only the last dictionary applied to a table | Made `decode` accept the wrong dictionary for an earlier column and refuse the right one, and passed the mistake to bitmaps | An entry for each file and column, carried from inputs to outputs |

Ratis's files have no version that we control, and our check of them takes an unknown header for damage. A separate `format` file for the
whole folder was considered. It would need its own rules for damage and absence, and `identity` and `voters` are small and read first
already. So they stand for `data/` and `catalog/`, and a later release raises them before it writes anything new.

For manifests, a list of columns for the whole job was simpler, but wrong when one job's inputs come from different dictionaries.
Bitmaps get no entries, as there can be a million of them and all share the job's dictionary.

Credentials are standard PEM, and a role that this release doesn't know is refused. Bitmap files are other projects' formats, and a
test pins their names. Neither needed a change.

## The stored cluster

It is made by real nodes with default settings, so that it is what a user has. A snapshot comes only at 4,096 entries, which would be
2,048 versions and megabytes. Loads that are begun and given up fill the log without adding to the snapshot, and a restart shortly before
ends the first segment, so that the snapshot removes it. That leaves 26 KB of log on each node.

A rebase with drops needs a real race. The first try used rivals whose strings could all be taken by others; two of four added nothing,
and their files were deleted. Now each has strings of its own, and the maker reads the packs to check that some were dropped.

The test holds the stored ports itself, without answering, so that it always shows that the nodes do without them. There is no credential
in the stored cluster: it would expire, and put a private key in the repository.

# Format 4

## One full stop

The next index lives outside the slabs, and `Copy` sends slabs byte for byte. A rolling upgrade would so have kept the old index's writer, merger and
check alive beside the new, and the old routing too, since 0.4.0's writers strike by their own timers.

| Option | Verdict |
|---|---|
| Roll, holding each new tag back with `since = 4` | Every new field would need a path for level 3, and tests of the mix. |
| Make 4 the oldest level as well as the newest, and raise the protocol's version | Chosen. New fields are plain tags. `FormatLevel` and `UpgradeTest` stay, for the release after. |

Nothing is converted. The first write of a first start is the label in `catalog/voters`, which every node has, and which every earlier release
checks before it opens the log. `identity` alone would not do: it is rewritten at the join, which needs a leader, so the log has frames of version 4 before that.

Operators have been taught to roll. The first node that they restarted would have relabelled its folder, and sat alone with no way back. So a folder of an earlier format
first calls its seeds, and the node exits if one has the old protocol. It is not asked at later starts, or one forgotten node could keep all others down.

A wrong guess: that 0.4.0's stored cluster would open like the others. Its logs know when their files were made, so a checkout shows as a copy. The test
runs `resume --nothing-lost` as a user would, and that adds an empty version.

## What is planned, and whether there is room

Each of these was checked against the code on paper, before any was built. [Labels](import.md), [tombstones](erase.md), the offset of every 256th key and
[paged spans](#paged-spans) came later, and have left the table.

| Part | Where it goes | What must change with it |
|---|---|---|
| Slabs with no index | `Contents` already has a count of index blocks, which would be 0. | `SlabCheck` takes that for a wrong index, and `SecondSearch` reads the first block. |
| Runs | Files of their own, whose frame states the shift, the fingerprint's width, the ranks and the shard's digest at each end. | They must not end in `.pack`: such a file that can't be read counts as an only copy. `Ranks` gives their strings. |
| An incarnation | A tag of `StoredSpec`, `PackDirectory` and the seen versions; zero is today's. In a file's name it follows the dictionary's id. | Files are chosen by the start of their names, and one whose directory names another dictionary counts as damaged, and is deleted once the shards are whole. Choose by incarnation first. |
| Sealed version records | Files in `catalog/` that a snapshot names. | A snapshot is sent to other voters as one stream. This would also end the catalog's reads of its spool inside its monitor. |

A new tag of `StoredSlab` must enter the seal only when it is not zero, or copies of earlier slabs would fail theirs.

## Paged spans

A load each second leaves a shard 604,801 segments in a week, at 24 bytes of heap each. Above 4,096 segments a slab now keeps them as deltas, in groups that are read through the cache.

| Spans | Bytes a segment, on disk | On the heap | A random `codeOf` |
|---|---|---|---|
| Flat | about 13 | 24 | 330 to 380 ns |
| **Groups of 32** | 4.3 | about 1 | 720 to 1,080 ns |
| Groups of 128 | 3.3 | less | 1,740 to 3,390 ns |

The times are of one thread on a busy machine. Hourly loads reach 4,096 segments in one slab only after half a year.

## Storage's front

`Holdings` is the only way to a dictionary's files. It hands out what a node then works with: a `ShardHolding`, a `Chain`, a `Finder`, a `StagingFile`. Folding those into the one interface would have made it eighty methods long.
`ArchitectureTest` lets the node use only what the public methods reachable from `Holdings` name, and three classes for its folder. Pack files, slabs, runs and labels are behind that. About as many of the node's files import something of storage as before.

## Earlier layouts

Frames of versions 2 and 3 hold today's records, with [fewer tags](../protocol/records/src/test/resources/). Both formats label `voters` `PCVOTER2`.

In format 1, pages, slabs, blocks, hashes and digests are as above. Frames have version 1, and hold the records in
[Format1.java](../protocol/records/src/main/java/dev/permacode/records/Format1.java). Each is its components in order, with no tags:

| Type | Encoding |
|---|---|
| `int` | varint; a negative one takes 5 bytes |
| `long` | 8 bytes |
| `boolean`, enum | a varint: 0 or 1, or the constant's position |
| `String` | a varint length, and UTF-8 |
| array, `List` | a varint length, and the elements |
| sealed interface | the record's name as a `String`, and then the record |

A component becomes today's field with the same tag, and newer fields are zero. Its versions are in era 0.

Format 1 kept the voters in `voters`, labelled `PCVOTER1`, and the log as Apache Ratis 3.3.0 does, under `raft/`. A node's first start copies the
entries and the snapshot's content unchanged, then replaces `voters`, and then deletes `raft/`. `FirstFormat` and `RatisSegments` have the layouts.

Up to 0.4.0 a manifest had format 1 and no revision, lay in `DIR`, and named the files below that too. The first release's has no field of the second table, so its files are known by their sizes, and its codes are in era 0.
One with `replaced_by` or `removed_by` is a tombstone, and `withdrawn` and `withdrawn_empty` name the files that it lost; with `version` 0 it vouches for no part. `standing` has the `name`, which is the id if one was given, and the `manner`, with its `options`.
An unfinished run left `.permacode-RUN.claim`, with its `job`, the `files` that it writes and `removes`, and whether it `failed`. If it `sought` PATHs and was `passed_over`, it counts only once an `absent` one holds something.

Format 2 kept only a kind of value, in `StoredSpec`. It reads as the rule of every version, with bytes as a kind that was never given, and no string surveyed. Formats 1 and 2 have no `checkedCount` and no `seal`.

## Commands

| Command | Condition | Effect |
|---|---|---|
| `Found` | the cluster has no id | gives it one, and its first format level |
| `Upgrade` | the level is higher | raises the format level |
| `Admit` | the members with that id or address are those of its `premise`, if it has one | puts a node at an address; node -1 takes the id of the member there, or else a new one |
| `Drain` | | marks a member as leaving |
| `Create` | the name and id are free; with `unlessDraining`, no holder is draining | adds a dictionary, with its first rule for values |
| `Rename` | the name is free, and the dictionary has had just `renames` | renames it |
| `Drop` | | removes a dictionary, and gives up its lost versions up to the code `highestLost` |
| `BeginRestore`, `AddVersions`, `FinishRestore` | each record follows the head | add a dictionary that can't be used yet; add its versions; open it, with loads held |
| `NoteBackup` | | records a dictionary's last backup |
| `Witness` | | adopts the witness of this identity, or with 0 none |
| `ListWorker`, `UnlistWorker` | | change the list of workers |
| `SetRule` | the rule is at `revision`, and the head is `checked` if that is given | takes the rule to revision `next`, and if `numbered` adds one to its `number`. A rule with another id holds for the versions after the head, and closes the dictionary's attempts |
| `Survey` | `version` is in this history | adds spellings. If `from` is at most `surveyed`, that rises to the version's count of strings |
| `Alter`, of format 2 | the head is `checked` | gives all versions a rule with that kind, and closes the dictionary's attempts |
| `Begin` | the load id is neither open nor committed | opens attempt `lastAttempt + 1` |
| `Abort` | | closes the attempt |
| `Commit` | the attempt is open, the head is the parent, the epoch is `epoch`, the rule has the id in `values`, and the dictionary is not closed | closes the attempt, and appends a `VersionRecord` in `era` for the shards that gained strings. If its values were `spelled`, it is also a `Survey` of them |
| `Place` | the topology is at `revision`, and the head is the one proved if any holder changes | replaces a layout |
| `HoldLoads` | any `plan` is for the head | closes the dictionary's attempts, and lets none open but the plan's, until a `Resume` that `endsHold`. That one commits only with the plan's parent, count and digest |
| `Erase` | `at` is in this history, the dictionary is not closed, and no version has just these `places` | appends a version with them, whose `rebase` is their digest |
| `Halt` | | closes every dictionary |
| `Close` | the dictionary has not been resumed after `highestCode` | closes it |
| `RuleLost` | the rule's `number` is above that of the closure's `lostRule`; or with none, at least that of the dictionary's rule, from which it differs | closes the dictionary, with that `lostRule` |
| `Resume` | `after` is at least the closure's `highestCode`, and unless `oldRule`, the rule has the `options` of any `lostRule`; or, for an open dictionary, it has not been resumed after that | opens it with a version that retires the codes up to `after`, closes its attempts, moves attempt ids and the revision far ahead, and the rule's `number` past the `lostRule`'s. Its `at` becomes the snapshot's `lastResumeAt` |

A release that finds spellings differently raises `Spelling.SCAN_EDITION`, and the next load then reads the strings again.

## Adding a stored cluster

Each `cli/src/test/stored/format-*` is three stopped nodes. It has merged and staged slabs, rebases with drops,
colliding hashes, codes above 2^32, a snapshot and a log tail; a table with codes from both dictionaries, and its bitmaps; and
`answers.json`, whose codes come from the tests' model. From format 2 on, there are also altered dictionaries with retired codes.
`format-3-0.4.0` adds `outputs/jobs`: finished, restated, appended, partitioned, shared and unfinished folders, with their inputs.
`format-4` adds an import, an erasure, a backup, a table of bitmaps and sealed versions. `format-4-0.5.0`, which 78d2137f wrote, adds its witness, and two imports that are still held. `format-5` has the same, from 0.6.0.
`format-6` adds the witness's record and lists, old levels, a stream's versions, erasures whose bytes wait, backups that keep earlier runs' files, and copies with more shards. `StoredCopiesTest` reads those. It has no Iceberg table, since a table's files name their own absolute paths.
`StoredClusterTest` copies every `format-*` there, starts it on free ports, reads
each version both ways, verifies every replica, and loads more. Never change one. To add one, with ports 64210 to 64212 free:

```sh
./mvnw -pl cli -am package -Dtest=MakeStoredCluster -Dsurefire.failIfNoSpecifiedTests=false -Dformat=7
```
