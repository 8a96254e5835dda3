# The journal

Each page records one design decision or measurement: the problem, the options that were tried with their numbers, what failed, and why one was chosen.
A page describes the product as it was when the page was written, so its names and figures may be out of date. [The manual](../README.md#documentation) describes it as it is.

[bugs/](bugs/) has a page for each bug, with its cause and its test. [Known issues](../docs/known-issues.md) lists those that are still open.

## The protocol and the catalog

- [The shape of the protocol](protocol.md)
- [Replication: copy the segment, or send candidates to every replica](replication.md)
- [Rebase: stage before the turn, or write inside it](rebase.md)
- [Loads that overlap](overlap.md)
- [The catalog's log](catalog.md)
- [Who may stand in for a voter](voters.md)
- [A node's identity](identity.md)
- [Records that can change](records.md)
- [Sealed versions](sealed-versions.md)
- [On whose word a file is deleted](deletions.md)
- [Who says that a string is new: another replica, or a second search](second-search.md)
- [Two seconds in the commit phase](commit-waits.md)

## Lost history, erasure and backups

- [Lost history, eras and marks](history.md)
- [The witness](witness.md)
- [A fence in the witness](fence.md)
- [Sick links and absent zones](zones.md)
- ["Latest" after a restore](latest.md)
- [Rules that a restore can't lose](lost-rules.md)
- [What may be counted together, and marks that stay short](marks.md)
- [Rename, drop, backup and restore](dictionaries.md)
- [Backups that cost what has changed](backups.md)
- [Copies that catch up, and more shards](copies.md)
- [Nothing lowers what is known of an origin's codes](known-codes.md)
- [No answer is older than one already given](shown-versions.md)
- [One routine for an operator's change](one-routine.md)
- [Erasure](erase.md)
- [An erasure belongs to the value](erasure-by-value.md)
- [Old sides: who may still decode after an erasure](old-sides.md)
- [Erasures as lists in the witness](erasure-lists.md)
- [Leases on decodes and names](leases.md)
- [Which side of a change a failure is on](unknown-outcomes.md)
- [Importing codes](import.md)

## Storage and the index

- [How strings are stored](storage.md)
- [The stored format: what it must leave room for](format.md)
- [Packing strings](packing.md)
- [The index: sorted runs with filters, or one table](index.md)
- [An index that is built from the strings](index-runs.md)
- [Filters for an index that has outgrown the cache](filters.md)
- [One old level for each shard, in slices](old-level.md)
- [The node's own cache](cache.md)
- [Reads that fill a quick disk](quick-disks.md)
- [Merging pack files in tiers](pack-tiers.md)
- [A dictionary larger than memory](beyond-memory.md)
- [Writing pack files around the page cache](direct-io.md)
- [Checking what a restart would read](disk-checks.md)
- [The read path](read-path.md)

## Large clusters and failures

- [Scaling out: what gives way first](scale-out.md)
- [No centre that grows with the cluster](tree.md)
- [Do writers reach every node, or go through a grid?](shuffle.md)
- [Placement: a stored ring, and moves that give way](placement.md)
- [Telling a busy node from a dead one](strikes.md)
- [Stalls of a healthy load: queues, heirs, racks and probes](stalls.md)
- [Moving work only when that finishes it sooner](moving-work.md)
- [Catching up under small loads](catching-up.md)
- [Copying a shard without reading its history](copy-by-peers.md)
- [Healing after disks and neighbours fail](failed-disks.md)
- [Starting 1,000 nodes at once](mass-start.md)
- [Nodes that go by names](names.md)
- [The transport](transport.md)
- [Quiet dictionaries](idle-cost.md)

## Values and files

- [One rule for values, kept in the catalog](values.md)
- [Invalid rows, and how the rule is checked](invalid-rows.md)
- [Files that can be read in two ways](framing.md)
- [Reading and writing text formats](text-formats.md)
- [Reading and writing Parquet](parquet.md)
- [Which files are input: tables, hidden things and patterns](inputs.md)
- [S3](s3.md)
- [Output folders](output-folders.md)
- [Retries, `forget` and fences](retries-and-fences.md)
- [Making one Iceberg table match another](iceberg.md)
- [Days that outlive their events](kept-days.md)
- [A run publishes only what agrees with the metadata](tables-agree-with-their-metadata.md)
- [Several columns, wrong columns and small files](several-columns.md)

## Writers, workers and clients

- [The writer: lanes, vectors and smaller outputs](writer.md)
- [Holding writers and readers to their memory](memory-budget.md)
- [Workers](workers.md)
- [Joined loads](joined-loads.md)
- [Streams](streams.md)
- [What a small load costs](small-loads.md)
- [The gateway](gateway.md)
- [The Spark connector](spark.md)
- [Bitmaps and counts](counts.md)
- [Tables of bitmaps, and SQL](bitmap-tables.md)
- [Each bitmap cell names its dictionary](tags-in-cells.md)
- [Questions that can only give 0](questions-that-give-zero.md)
- [A question is answered as it was asked, or refused](questions-as-they-were-asked.md)
- [What a table sums up](what-a-table-sums-up.md)

## Running and shipping

- [Kubernetes](kubernetes.md)
- [Operations: who answers what, and how a node stops](operations.md)
- [Security](security.md)
- [Signals, and the JVM's start](signals.md)
- [Limits on cores, memory and threads](process-limits.md)
- [A cold JVM](start-up.md)
- [Caches of classes in the archive](packaging.md)
- [The folders](layout.md)
- [Seams of the engine, and what is not built](seams.md)

## Measurements

- [The baseline](baseline.md)
- [The DuckDB plan that the benchmark runs](duckdb-plan.md)
- [Making the hour faster](hourly-load.md)
- [The nodes' share of the standard hour](node-hour.md)
- [What a node spends on each key](node-keys.md)
- [The first load](first-load.md)
- [Export, decode, text and small files](other-inputs.md)
- [What is left of the aged hours](aged-hours.md)
- [A year on six machines](dense-machines.md)
- [The hour's fixed cost on many machines, and small loads](hour-at-scale.md)
- [The hour on many warm workers](many-workers.md)
- [Where the hour's time goes](where-the-time-goes.md)
- [Halving the hour on a fleet](fleet-hour.md)
- [What the fixes after the third release cost the hour](cost-of-the-fixes.md)
- [Upgrading from each release](release-check.md)

## Tests and reviews

- [The deterministic simulator](simulator.md)
- [Model-checking the protocol](model-check.md)
- [Checking the promises on real processes](fault-checks.md)
- [The promises, checked against a record](promises-checked.md)
- [A second reading of the tests that changed after 0.7.0](second-reading.md)
- [A quick suite](suite.md)
- [What reading the code found](review.md)
- [An independent review of the catalog's log](catalog-review.md)
- [An independent review of lost history, identity and deletion](history-review.md)
