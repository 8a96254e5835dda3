# spark-logs-hold-values

Found by an independent tester (a model), reading the code.

**How it showed.** An invalid value that `encode` met was in Spark's logs and event log.

**Cause.** The task's exception quoted it.

**Fix.** `Encoding` refuses such a row itself, by its partition alone, and says to find it with `find`.

**Test.** `SpellingChecks.invalidValuesGetNullsUpToTheShareOfTheWholeFrame`.

**Cost.** The rule is applied twice to each row of an `encode`.
