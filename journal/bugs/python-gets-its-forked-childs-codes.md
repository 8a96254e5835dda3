# Python got its forked child's codes

**Found by:** an independent tester (a model).

**How it showed:** A parent's `load` returned the version and codes of its child's load.

**Cause:** Both processes used one socket, under the same stream number.

**Fix:** The package notes the process that first connects. In any other, `connect` and every call are refused, and `close` does nothing.

**Test:** `package_test.py`: `test_a_forked_process_is_refused_and_leaves_the_connection_alone`.

**Cost:** None.
