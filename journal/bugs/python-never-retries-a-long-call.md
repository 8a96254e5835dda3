# Python never retried a long call

- **Found by:** an independent tester (a model), at abc26198
- **How it showed:** A load that had run for over `retry_seconds` raised `Unavailable` at its first reset connection, with no second try. So it did in 0.5.0.
- **Cause:** The time was counted from the call's start.
- **Fix:** It is counted from the first failure.
- **Test:** `package_test.py`: `test_a_call_that_has_run_for_long_is_still_tried_again`.
- **Cost:** While the cluster is away, a call fails later, by the time of its first try.
