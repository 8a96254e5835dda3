# A rerun after an upgrade stops the job's next step

**Found by** an independent tester (a model), who ran a job on 0.6.0 and again after the upgrade.

**Showed as** a `decode` or `mark` that was refused until it got `--revision 2`. The step before it, `load --out`, had been run again, and had replaced a Parquet file of 304 bytes by one of 333.

**Cause.** A rerun writes its files again, and this release writes Parquet differently, with a seal for one thing. The next step's manifest has a fingerprint of the old bytes, and a revision must keep its inputs.

**Options.** None was built.

- A rerun could leave a file alone that has its checksum, inputs, rows and marks. But those don't show that the cells are the same. A `decode` that is run again after an erasure must write nulls, and a release that fixes a reader or a writer must be able to mend a file. The rerun would exit with 0 and keep the wrong cells.
- The fingerprint could be of the cells. But the manifests that exist have one of the bytes, which have gone by then.
- A rerun could decode the old file and its draft, and compare them. That is safe, but needs a comparison of every type and of the footers, for one refusal that names its remedy.

**No fix.** The refusal loses nothing. The changelog has the step: give the later command the next `--revision`, or don't run the earlier one again.
