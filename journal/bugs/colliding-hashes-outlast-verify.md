# With a hash of 2 bits, a simulated verify outlasts its timeout

This is a flaw of the simulator's scenario, and it is open. No data was lost, and no answer was wrong.

- **Found by:** Seed 1014 of `SimulationTest` at b4fa0962. At d2248610 that seed is another run, and passes.
- **Showed as:** `AllIsWell: verify says Verification[version=45, replicasChecked=2, stringsChecked=2926, problems=[Node n0:7000 could not be checked. Node n0:7000 did not answer in time.]]`. The node did answer, with the right count and no problem, but after 71 s. The client waits for 60.
- **Cause:** `ChainCheck` encodes each of the replica's 1,463 strings. The seed cuts the hash to 2 bits, so each lookup compares about a quarter of them. One pack has 4.7 MB, a simulated node's cache has 4 MiB, and the disk gives 30 MiB a second. In the 48 s that were left of the second `verify`, that node's lookups made 20,717 reads, of 528 MB in all.
- **Why the scenario allows it:** `DiskSpeed.choose` knows that no disk could keep up with such hashes, and so sets no limit on `cachePages`. But packs are read around the kernel's cache, and `Cluster.CACHE_BYTES` still limits the node's own.
- **Options:** Give nodes a cache that holds all when hashes collide, or load no large strings then. Either changes what the seeds with short hashes do, so neither was done after the release's seeds had run. A longer timeout would hide real stalls.
- **Not traced:** The other two replicas made under 900 reads each, of 82 and 93 MB, and answered in 5 s. Why their caches served them better is not known.
- **Wrong guess:** The fence's runs and the leases to decode were suspected, as the latest changes. The node spent its time in reads of that pack, and answered pulses meanwhile.
