# A commit that ended during the listing passed for whole

- **Found by:** An independent tester (a model).
- **Showed as:** One file of Spark's three was loaded as the hour.
- **Cause:** `Search` asked afresh about `_SUCCESS` and the staging folder, but kept its older listing.
- **Fix:** It judges by that listing. Where any job has left a sign, `Look` lists again, and starts over if a file has come. Doing that
  everywhere would refuse folders in which unrelated files keep landing. A local listing is made again if an entry goes during it.
- **Test:** `OnePictureTest.aCommitThatEndsAfterTheListingIsRefusedOrReadWhole`.
- **Cost:** One more listing of each folder of Spark's or Hadoop's.
