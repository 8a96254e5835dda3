# An old sighting in a lost file stopped every dictionary

**Found by** an independent tester (a model). Case: `old-sighting-in-a-lost-file-stops-every-dictionary`.

**How it showed.** The only voter had lost a sealed file, and a node had last seen a version in it. The leader left office at every pulse.

**Cause.** Judging the sighting read the file.

**Fix.** What a node or the witness tells of a sealed version is judged by its era, which is in memory. Commands still compare digests, since voters seal at different times.

**Test.** `LostSealedFileTest.aNodeThatLastSawOneOfThoseVersionsStopsNoOtherDictionary`.

**Cost.** A fork within one era, from an image of a leader's memory, no longer shows at a sealed version.
