# Erasures as lists in the witness

These are the lists of format 6. [Later ones](erasure-by-value.md) go by value.

## The problem

Up to 0.6.0 an erasure was only a version in the catalog. The witness and the nodes kept the *time* of each copy's last erasure, and `restore` and `resume` compared times.
Testers (models) brought an erased value back in five ways: [a held restore](bugs/held-restore-decodes-a-value-known-to-be-erased.md), [a refusal of `alter`](bugs/alter-prints-a-value-whose-erasure-is-lost.md),
[a moved original](bugs/moved-original-wins-the-tie-and-undoes-an-erasure.md), [another copy's later erasure](bugs/later-erasure-hides-another-copys.md) and [a drop](bugs/drop-forgets-an-erasure-that-only-nodes-knew.md).
A time can't say *which* values, so a dictionary that had lost an erasure [refused every decode](bugs/lost-erasure-stops-pinned-decodes.md), which broke the promise of pinned reads.

## The design

An erasure is first a file in the witness, and nothing calls it off. `ErasureKeeper` keeps the catalog and those files the same, in both directions. Nodes hide what the witness has and their history lacks.

| Question | Options | Choice, and why |
|---|---|---|
| What names a string? | Its position; its code; the value's hash alone | The code, with a fingerprint. An import into a restore gives the same pair another position. The hash alone would also find a value that was loaded again under a new code, but every decoded string would have to be hashed, and the user did load it again. An imported code [needs no fingerprint](bugs/import-under-a-lost-rule-brings-an-erased-id-back.md). |
| Which fingerprint? | The dictionary's 64-bit hash; the tombstone's HMAC | 64 bits of the HMAC. The hash can be undone for values under 8 bytes. The HMAC is in each tombstone, so lists can be made of strings that are long gone. |
| Who works it out? | The client; the leader | The leader asks the replicas. A client has the seed, so an admin with `--no-decode` could have tried all short values against a fingerprint. The price is that `erase` needs a replica of each shard that it touches. |
| Who commits a lacked list? | `resume` in the client; the leader | Every leader, for any dictionary that may take a version. That also finishes an erasure whose leader died after the list. `resume` only waits for it. |
| Why not commit in a stopped or restored one? | | A stopped catalog may be put aside for newer folders, and a standby's head must stay a version of its backup. |
| How does a catalog know that it has a list? | A set in the catalog; an id in the version | The id is in the version's record, so it travels in backups. Otherwise a restore would hold years of lists in memory as lacked. |
| Where is a value hidden? | In storage's `Erased`; in the answer | In the answer. `Erased` goes by position and has files rewritten. The filter runs only while a list is lacked, so ordinary decodes don't pay. |
| Where are the files? | Beside the entries; a folder | `erasures/`. Each commit lists the entries twice, and five years of daily lists would double the pages of an S3 listing. |

## Wrong guesses

- **That hiding could apply to every read.** A lost `alter` must be repeated before `resume`, and its audit must read every string. With the erased one hidden, it is refused, and the only way on is `--old-rule`.
  So an admin's audit still sees hidden strings. If it refuses, it is run again on what anyone may see, and only that refusal is shown.
- **That the witness's listing was enough.** A dictionary that had been stopped, and then restarted while the witness was down, would have shown the value. So the catalog notes the ids of lacked lists, and of a dropped dictionary's.
  Nodes remember the last id too. A noted list that can't be read stops decodes, and that is the second use of `--erase-again`.
- **That a list's digest could be its id.** If a list is committed before all of its codes are given, the same erasure later would count as done. The id changes if the places differ.
- **That an id in a spelling of its own is never erased.** A history with another rule can erase it, and the id would then get a second code. The rule's locked copy of it is now used whenever it decodes to null.
- **That a value has one code in all copies.** After a loss it is loaded again under a second, and a backup of the lost history still has the first. A tester (a model) brought it back that way.
  So a list also names the ranges that its history had retired. A copy that has codes there holds each of those strings against the fingerprints, and every other copy pays nothing. Gaps of imports are left out, since they can span a whole dictionary.
- **That a value which is not found needs no erasing.** Only the lost versions may have had it, and their backup brought it back. Where codes are retired, the client now sends the fingerprints of such values. That tells it nothing, since it has the seed and the values.
  To refuse every restore of a backup with retired codes would have been less code, but it gives up the lists just where they are needed.
- **That a range can be walked code by code.** An import with a gap of 10^12 kept a `resume` busy for ever. The leader now walks the positions that have strings.
- **That every earlier erasure should be listed.** 0.6.0 could erase from a restore that was not resumed, and the upgrade then erased the value from the original. Such a restore now tells no other copy of them until its `resume`.
- **That a catalog can write any of its lists again.** A history that had lost the values wrote an empty list under the same id. The digest must now lead to the id, or the list is marked as lost.
  Only to leave it out was not enough: an entry names just the last list, so the next erasure would have covered the loss.
- **That every node can read the witness.** In seed 487 a zone was cut off from it, and a held restore's only replicas there decoded nothing. Such a node now gets lists through the leader.
- **That each step of a `resume` could wait for a listing of its own.** With a slow witness each retry used up one step's result and timed out at the next. Finished work is now kept for a minute.

## What is left of the times

`legacy/DatedErasures` compares them only for erasures of format 5 whose dictionary never ran on this release. A stopped dictionary that lacks one of those still decodes nothing.
The first version let it decode, to be rid of that stop altogether. A tester (a model) showed that the upgrade itself then uncovered a value that 0.6.0 had withheld. The same tester brought a value back
through a copy of the witness without `erasures/`, so the last list that any entry names now counts as lacked too.

## Tests

`LostErasuresTest`, `StoppedDecodesTest`, `RememberedErasuresTest`, `DatedErasuresTest` and `EarlierErasuresTest`. `HistoriesDrill` decodes every code before every command, and no longer excuses any erasure.
`Lifetime` imports erased pairs into an older restore. `ErasurePlants` has the planted bugs.

## Many lists after a restore

A list names the ranges that its history had retired, and a restore of the lost history must fingerprint every string in them. That took about 20 s for 3 million codes, and was done for each list. Lists now share one search, in batches of 262,144 values (`LostErasuresTest.manyErasuresShareOneSearchOfTheLostCodes`).
