# A store that wants bare ETags is called a rival

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** Ceph's gateway and DigitalOcean Spaces are reported to refuse an `If-Match` with quotes. With a proxy that does so, no dictionary can be made, and the message blames another cluster.
- **Cause:** `ObjectSwap` tries the store only with wrong ETags, and `WitnessRound` takes every refused swap for a rival's.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/store-that-wants-bare-etags-is-called-a-rival.sh), which is expected to fail.
