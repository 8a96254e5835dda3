# A node that is cut off decodes by the replaced witness

- **Found by** an independent tester (a model).
- **How it showed.** A node was cut off together with the witness, and the voters were given a new one. That node decoded values 35 s after `erase` had exited with 0.
- **Cause.** It took its leases from the old witness, and `erase` looked for notes of leases only in the new one.
- **Fix.** Giving up the witness marks each node as left behind, until it shows that it reads the new one. Meanwhile `erase` exits with 3, unless an operator adds `--old-side-stopped`. [Old sides](../old-sides.md) has the design and its cost.
- **Test.** `OldSidesTest.aNodeThatHasNotTakenTheNewWitnessHoldsAnErasureBack`, with a planted bug, and `oneThatHasTakenItMayBeDownLater`.
