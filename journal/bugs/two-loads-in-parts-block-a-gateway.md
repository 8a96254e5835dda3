# Two loads in parts block a gateway

**Open. Found by** an independent tester (a model), at 40c2edec, in two runs of two.

**How it shows.** Two Flight loads of 8 parts each, at a gateway with `--calls 8`, wait for each other until `--timeout`, and fail. So they do in 0.5.0.

**Cause.** `Turns.deal` gives turns to single parts, and each keeps its turn while it waits for the others.

**Test.** `verification/known-issues/cases/two-loads-in-parts-block-a-gateway.sh` is expected to fail.
