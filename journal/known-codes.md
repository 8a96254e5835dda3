# Nothing lowers what is known of an origin's codes

## The problem

Three scripts gave a confirmed code to a second string with no fault but a takeover, by [a drop](bugs/dropped-rival-frees-its-codes.md) or a new witness ([one](bugs/new-witness-confirms-a-former-originals-load.md), [two](bugs/new-witness-forgets-a-dropped-restore.md)).
Each rested on a guess that some codes were a rehearsal's, or were confirmed. The guesses were there because the other answer left an operator with no way on.

## An unconfirmed load whose codes a rival has

| Way on | Verdict |
|---|---|
| Drop the rival or move its record away, and resume | This was 0.7.0's. It gives the rival's codes again. |
| Drop the dictionary, and restore its last backup | It loses the versions since that backup. After a rehearsal on the real witness, those are production's. |
| Have `resume` take the version back, and retire its codes | The quickest for an operator. Not built: the catalog has never removed a version, and its load ids, shard digests, rules and sealed files would all have to follow, in a new format. |
| **`backup --stopped`, drop, restore, `resume --after`** | Chosen. It loses nothing, and needs no new request: the catalog already shows a stopped dictionary's versions only as far as they were confirmed. It costs a full backup and restore, which [took 31 s for 300 million strings](../docs/copies.md#costs). |

We thought of letting a plain `backup` do that. But a former original's scheduled backup would then add its own versions to the folder that its successor goes on in.

## Codes that no version stands behind

A stop knows the highest code of a lost history or a rival, and a drop keeps that number. A record could hold only versions.

| Option | Verdict |
|---|---|
| Make up a version with that code | It would be in no history, so it would stop any live copy. A drop's number may be an unconfirmed load's, which must not stop the standby. |
| **A floor for each origin** | Chosen. It stops nothing, and only `resume` heeds it. It is a field that 0.7.0 passes over, so it needs no new format. A leader of 0.7.0 drops it from the record, and the next of this release writes again what its catalog knows. |

One guess was wrong: we first held every `resume` to the floor, and `--nothing-lost` names the code 0. Only a floor above the dictionary's own size counts.

## Why the storms had missed all this

- `HistoriesDrill` has one cluster, so it has no rivals, and it never changed the witness. `TakeoverStormTest` dropped only the loser's copy.
- A restore below its lost original's codes takes seven steps in one order: a snapshot, `create`, a backup, a load, the snapshot's return, `restore` and `resume`. The drill draws 50 commands of twelve kinds for two names, and both names are usually taken.

Now a third of the drills begin with those steps, with a drop, a replacement or a change of witness drawn in between, and the witness also changes at random until something is first lost. The storm of takeovers drops and replaces the owner's copy, and gives its three clusters an empty witness halfway.

| Planted bug | Caught by | At seed |
|---|---|---|
| A rival's drop frees its codes | `TakeoverStormTest`, of 72 seeds | 2 |
| A new witness takes the head for confirmed | The same | 11 |
| A new witness forgets a dropped restore | `HistoriesTest`, of 80 | 16 |
| A restore is resumed below its lost original's codes | The same | 5, by its lost rule |

`claims.pml` has lost its limit on drops. With a drop and failing reads it has no violation in 8,437,779 states.
