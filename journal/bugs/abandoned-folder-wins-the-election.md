# A folder from another history was taken for the true one

**Found by** an independent tester (a model), reading the code. Cases: `abandoned-folder-wins-the-election`, `restore-without-loads-is-overruled`, `old-folder-stops-the-voters`, `one-folder-from-the-abandoned-history`.

**How it showed.** After a whole restore, one voter got a folder from the abandoned history. With a higher term it won, and the sound voters stopped and advised moving their catalogs away. With an equal one it kept another catalog for good.

**Cause.** Both histories counted terms and entries on from the backup, and logs were ranked by their last term alone.

**Fix.** Each election goes up to 2^20 terms ahead, at random. A survey carries the first entry of each term (`Terms`), which snapshots keep. No gate opens, no loss is declared and no log is replaced while the best log lacks another's committed entry. Running voters disregard a forked log that is shut. A majority does not win a fork: given-up voters could then overrule a `resume`. Copies now stop loads by themselves, so the cases were run with their folders linked instead of copied, which doesn't show.

**Test.** `StrangersTest` with `ForkStorm`, and `forks.pml`. Two of the log's `LostHistoryTest` now expect a late disk to wait untouched, where it used to be set aside or to stop. So only `forks.pml` now reaches a follower that stops rather than cut a committed entry.

**Cost.** A fork stops a full restart until an operator moves one side away; so does `old-folder-stops-the-voters` with `HOW=staging`. Up to 16 KB in each answer to a survey and in each snapshot. Earlier releases pass over both. Two histories that forked under an earlier release may still have equal terms.
