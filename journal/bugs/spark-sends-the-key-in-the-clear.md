# spark-sends-the-key-in-the-clear, spark-timeout-rounds-to-zero

Found by an independent tester (a model), reading the code.

**How it showed.** With Spark's defaults, the credential's private key crossed from the driver to executors in plain text.

**Cause.** The key travels inside tasks, and nothing looked at whether Spark encrypts them.

**Fix.** Outside local mode, `Target` refuses a credential unless Spark encrypts its traffic, or `spark.permacode.sendKeyUnencrypted` is set.

**Test.** `SettingChecks`. It also covers `spark.permacode.timeout`, which was rounded down to whole seconds.

**Cost.** Such jobs need one of those settings.
