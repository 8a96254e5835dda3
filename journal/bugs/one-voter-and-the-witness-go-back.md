# One voter and the witness went back, and a code was given again

**Found by** an independent reader (a model), from [the admission](../fence.md#what-got-worse), and shown on real processes. 0.6.0 did not have it.

**How it showed.** Of three voters C was down. A and B confirmed a load. A died, B's disk and the witness's folder were restored, and C returned. B fenced, and the code went to another string.

**Cause.** A log shows that it is a copy, by its file's time of birth. The witness did not.

**Fix.**

- In a folder, the record's head is made once and only renamed. Each leader writes that file's time of birth in the record. A record whose head has another is a copy, and no fence rests on it until a leader has written it again. So B and C wait for A.
- Off loopback, `init` refuses a witness on the first seed's file system, and `status` names any voter that has it on its own.

We thought of the inode's number, which NFS does pass on. But ext4 gives a freed number to the next file, and some file systems give each client other numbers.

**Test.** `RestoredWitnessTest.norDoesAWitnessWhoseFilesWereCopiedBack`, with a planted bug, `FolderSwapTest` and `WitnessOptionTest`.

**Cost.** A read of a folder's record takes one more `stat`. After the witness has been moved, the first start needs every voter.

## No fix is possible for whole devices

If both go back by snapshots of their block devices, every byte and time on B, on C and in the witness is as it would be had A died at the snapshot and B restarted. In that history nothing is lost. `RestoredWitnessTest` pins this. A bucket shows no copy either, nor does a copy that keeps times of change on a file system with no times of birth.

The only other rule is 0.6.0's: a restarted voter waits for every other. Then, whenever one voter is down, any restart of a second stops all loads until the first returns or an operator gives it up. With a fence that takes about 2 s. Losing a zone and restarting a pod is two ordinary faults, and this bug takes three, of which one is the restore that the manual forbids.
