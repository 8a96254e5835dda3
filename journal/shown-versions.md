# No answer is older than one already given

## The problem

A version is committed, written to the witness, noted in the catalog, and then confirmed. A voter with no leader shows it from the second step on. The leader called the version before it the latest until it had heard that the write had landed, and so [contradicted that voter](bugs/latest-misses-a-version-that-was-read.md).

| Option | Verdict |
|---|---|
| "Latest" waits whenever a write is unanswered | An outage of the witness nearly always begins with such a write, if loads are running. No "latest" would be given until it ended. |
| A voter shows only what its catalog has noted | The simplest, and we nearly took it. But a voter saves its commit index up to 100 ms late, so after a power cut a lone survivor would refuse the last confirmed version. `RecordTest` requires that read. |
| A restarted voter counts as ahead, since it can't know what it has shown | Built first. `HandOverTest` failed: with the witness down and a load unconfirmed, one restart ended "latest" for the whole outage. |
| **Each voter says in the roll call whether it is ahead** | Chosen. "Latest" already waits for every voter or a read of the witness, so it costs no request. |

## The rule

`Succession` now also bounds what can have been shown. If the witness answered first, that is the position of the record that it read. If every voter did, it is nothing, unless one is *ahead* (`ShownAhead`). The leader calls an earlier version the latest only if every write that is still unanswered has a later position, and otherwise waits for the head. We first compared with the last answered write, but two writes can have one position.

A voter is ahead from when it shows a version that its catalog has not noted, until that is noted. It syncs that in its log's head before it answers. After a start on such a log, or on a copy of a log, it is ahead for any version that was unconfirmed when it rejoined, until it finds that the witness lacks it.

## Two neighbours

- **Voters that a `resume` has gone on without** were thought to call their head the latest. They don't: the survivor never answers their roll call, and the record has the resume's term. `ShownVersionsTest` has the case, and it needed no change.
- **A restarted voter whose fellows are gone** was thought to show a version that a resume had given up. By reading, it took none to be overruled until its first look at the witness, and it now takes all to be. The test of that passes without the change too, so the bug was never shown.

## What is left

A voter whose whole device goes back to a snapshot forgets that it was ahead. That matters only if the write's answer was lost, and the witness has been down ever since.
A voter of 0.7.0 never says that it is ahead, so the bug lasts until every voter is upgraded. And a voter that leaves the roster is in no roll call. It would have to be cut off in the moment of its removal, with a version whose write is unanswered. That was reasoned out, and no test has it.
