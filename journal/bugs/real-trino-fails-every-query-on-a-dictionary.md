# A real Trino server failed every query on a dictionary

- **Found by:** an independent tester (a model)
- **How it showed:** With the released jar in `plugin/permacode/`, each read of a dictionary's table ended with `Expected response code ... to be 200, but was 500`. The functions on bitmaps worked.
- **Cause:** Trino reads a plugin's handles from JSON with Jackson's Blackbird, which defines code in the plugin's class loader that calls Blackbird's own classes. The jar lacked them. The tests installed the plugin from Trino's class path, where they are at hand.
- **Fix:** The jar has Blackbird and the Jackson that it needs, in Trino's own versions, as Trino's own plugins do.
- **Test:** All of the plugin's tests now have Trino's `PluginManager` load the finished jar from a folder (`InstalledPlugin`). Without the fix, seven of `DictionaryTablesTest`'s nine failed with that message.
- **Cost:** The jar grows by about 2 MB.

Spark's tests already submitted the finished jar. Flink's did not, so `SubmittedJarTest` now runs `flink run` on Java 17, with the jar as the job's own and in `lib/`. That found nothing.
