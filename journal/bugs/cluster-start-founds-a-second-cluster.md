# Cluster start founded a second cluster

**Found by** an independent tester (a model). Case: `cluster-start-founds-a-second-cluster`.

**How it showed.** With its folder lost, `cluster start --witness` made a new cluster, which gave the same codes.

**Cause.** For a new folder it confirmed `init` by itself.

**Fix.** It does so only with the default witness. Comparing seeds would not do, since ports are chosen afresh.

**Test.** `WitnessOptionTest.aNamedOneIsRememberedAndOnlyResumeChangesIt`.

**Cost.** A second local cluster on one named witness needs `init --confirm`.
