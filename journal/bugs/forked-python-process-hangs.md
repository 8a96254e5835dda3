# A forked Python process hung

**Found by:** an independent tester (a model).

**How it showed:** After any call in the parent, a forked child's first call never returned, even on a connection of its own.

**Cause:** gRPC's threads don't survive a fork.

**Fix:** It is refused, with advice to use `spawn`. See [python-gets-its-forked-childs-codes](python-gets-its-forked-childs-codes.md).

**Test:** `package_test.py`: `test_a_forked_process_is_refused_and_leaves_the_connection_alone`.

**Cost:** A child is refused even if its parent had made no call, or had closed its connections.
