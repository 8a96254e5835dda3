# An erasure belongs to the value

## The problem

[A list](erasure-lists.md) named codes, with 64 bits of each value to check them. Testers (models) brought an erased value back in four ways:
[a reloaded hour](bugs/reloaded-hour-revives-an-erased-value.md), [another spelling](bugs/respelled-id-under-a-retired-code-decodes.md), [an import's gap](bugs/erasure-misses-a-code-that-an-import-skipped.md) and
[a wide import](bugs/resume-brings-back-erased-values-of-a-wide-import.md). The rule that had patched an earlier way [erased a value that nobody had erased](bugs/import-loses-a-value-that-nobody-erased.md).
Each earlier fix had added one more range of codes to look in. The options below were weighed by reasoning, and only the chosen ones were built.

## The design

| Question | Options | Choice, and why |
|---|---|---|
| What names a value? | 64 bits; 128 bits; the whole tombstone | 128 bits of the HMAC. With 3 billion strings and 25 million erased ones, 64 bits would hit a wrong one with a chance of 1 in 250. A tombstone has the hash, which is no cipher. |
| How does a node avoid an HMAC for each string? | It doesn't; a hint | 32 bits of the ordinary hash, under a mask that needs the seed. |
| Which spellings? | Every form that a rule could store; the standard text | The standard text, since forms have any prefix and padding. So a string can't be found by the index, and is found by reading. |
| Whose kind joins them? | Any that the origin ever had; the kinds in force | The erasing history's at that time, and the reading one's now. Under a kind in force an id has one code, so the versions that two histories share need no search. And a dictionary that is bytes again keeps `7` when `007` is erased. Two histories that have both dropped their kind are not joined. |
| Where does a commit search? | Everything; the retired ranges; what the histories don't share | The last, by the eras in the list. A standby that is only behind searches nothing. |
| What of a value that this history lacks? | Give its tombstone a code now; turn it into a tombstone as it is staged; await it | Await it. A code for it would change counts and spoil an import. Staging is the hottest path, and a load may be staged before the list commits. So the version's record keeps the value, nodes hide it in answers, and the leader searches each new string once (`Sweeps`). |
| Where is the search's progress? | In the leader's memory; in the catalog | The catalog, or each election would search everything since the failover. |
| A command of the catalog holds 8 MiB, and a list of 750,000 values doesn't fit. | Parts of a version; several lists | Several lists of 65,536 values, each with its version. No new state is needed, and any list can then be written again whole. |

Hiding and purging share `ErasedValues.Entry.hits`, and the leader's search is the nodes' own test for hiding.

## Costs

One node, 3 million UUIDs in 16 shards, one run of each release, on four cores that many other programs shared. The figures are the node's processor seconds, which wandered by a factor of two between like steps.

| | 0.7.0 | Now |
|---|---|---|
| An erasure of 10,000, twice | 1.4, 0.8 | 2.1, 0.9 |
| An erasure of 250,000 | 2.0 | 4.0 |
| An erasure of 100,000 values that are not found | 0.5 | 1.7 |
| An export before that, four times | 1.3 to 2.9 | 1.5 to 3.1 |
| An export after it, with 100,000 values awaited | 1.2 to 1.5 | 2.2 to 2.5 |
| A load of 3 million more, and the 20 s after it | 2.3 | 3.8, with the search and its erasure |
| The lists of all 370,000 values | 5.0 MB | 10.5 MB |

The leader erased that load's awaited values 4 s after its commit. A dictionary that awaits nothing decodes by the same path as before.

## What is not done

- Awaited values never expire, and every node of the dictionary keeps all of them. Daily requests of which many are not found fill the heap sooner than before, once codes have been retired.
- Lists of format 6 keep their weaker reach, since nothing can learn more of a value that is gone.

## Tests

`ValueErasuresTest`, and the planted bugs in `ErasurePlants`. `HistoriesDrill` loads lost and erased values again, and judges each decode by its value.
