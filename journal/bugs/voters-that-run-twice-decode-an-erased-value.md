# Voters that run twice decode an erased value

- **Found by** an independent tester (a model).
- **How it showed.** Copies of two of three voters were resumed `--without` the third. The originals ran on with no witness, and decoded a value 40 s after `erase` had returned.
- **Cause.** The originals heard each other, and so gave leases. The new side forgot that it had gone on without one of them.
- **Fix.** Giving up voters marks each node as left behind, until it follows the new catalog. Meanwhile `erase` exits with 3, unless an operator adds `--old-side-stopped`. That changes the tester's steps, so a copy of the script was run, which expects status 3, stops the originals, and then gives the word. [Old sides](../old-sides.md) has the design and its cost.
- **Test.** `OldSidesTest.soDoVotersThatWereGivenUp`, with a planted bug.
