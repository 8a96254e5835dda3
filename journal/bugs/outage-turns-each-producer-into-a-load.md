# After an outage each producer makes a load of its own

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** After all nodes had been down, each waiting get-or-assign call committed a version of its own. On 250 machines, 100 such loads cost two leaders their place, and the stream stood for 50 s more.
- **Cause:** `JoinerChoice` gives up on the joiners at once, or after 5 s. `JoinerLink` then hands the calls to the client's own loads, and they never go back.
- **Test:** `StreamStallsTest.alsoAfterAnOutageOfEveryNode` is expected to fail.
