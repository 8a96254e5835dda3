# Steady loads made sound replicas look behind

- **Found by:** An independent tester (a model).
- **Showed as:** Under steady loads `status` said that shards lacked a majority, and `/restartable` refused, while every load committed.
- **Cause:** A shard's last indexed version advanced only when a look found nothing left to index. Under steady loads there was always one more version.
- **Fix:** It also advances when the runs that the upkeep has built are taken in.
- **Test:** `IndexTest.aShardThatIsOnlyEverOneLoadShortIsNotFarBehind`.
- **Cost:** None.
