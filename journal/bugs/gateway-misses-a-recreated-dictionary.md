# A gateway never found a dictionary that was made again

**Found by:** an independent tester (a model), reading the code.

**How it showed:** After a restore and a `create`, it answered 404 for good.

**Cause:** It kept the first dictionary of each name.

**Fix:** On `NOT_FOUND` it asks for the name again, and repeats the call if that is another dictionary. Marks still keep the two apart.

**Test:** `RemadeClusterTest.aGatewayFindsADictionaryThatIsMadeAgainAfterARestore`.

**Cost:** One more request for each such error.
