# A Python call hung on a silent gateway

**Found by:** an independent tester (a model).

**How it showed:** With the gateway paused, a call with `retry_seconds=5` had not ended after 150 s.

**Cause:** The connection had no keepalive, and the clock was read only after a failure.

**Fix:** A call pings after 20 s of silence, and fails 20 s later, to be tried again like any other. A deadline would have ended long loads.

**Test:** `package_test.py`: `test_a_call_on_a_silent_connection_is_made_again`.

**Cost:** A call is repeated if its gateway stands still for over 20 s.
