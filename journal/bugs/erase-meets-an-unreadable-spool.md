# A read error during a repeated erasure stopped a voter

**Found by** the simulator, at seed 8402195 of 40c2edec.

**How it showed.** One read of a temporary file failed, and the voter stopped "rather than skip a command that it could not apply". It advised a restart with another release.

**Cause.** `Erase` looks up its own id, so that a repeat changes nothing. That reads a version record from the spool, and not through `Catalog.read`, which alone
noted damage. So the applier took a disk's fault for a command that it does not know.

**Fix.** `Catalog.apply` notes damage that any command meets, and the voter rebuilds its state from its log. A command that can't be decoded still stops it.

**Test.** `CatalogTest.damageThatACommandMeetsIsReportedToo`, which fails without the fix.
