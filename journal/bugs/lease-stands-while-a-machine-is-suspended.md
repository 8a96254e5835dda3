# A lease stands while its machine is suspended

- **Found by** an independent reviewer (a model), by reading. The manual assumed a clock that counts a suspension, and `System.nanoTime` on Linux does not.
- **How it showed.** In the simulator: a node with a fresh lease is cut off and suspended, `erase` waits the lease out and succeeds, and the node wakes with its steady clock where it was. It decoded the value. It was not tried on a real machine.
- **Cause.** Leases went by the steady clock alone. So did the age of the leader's listing of the witness, and of the voters' word.
- **Fix.** `LeaseClock` advances by whichever has gone further, the steady clock or the time of day. A time of day that is set back changes nothing, and one that is set forward ends leases early. For six pulses after a leap, the leader does not go by what its voters had said.
- **Test.** `LeasesTest.norAtANodeWhoseMachineWasSuspended`, with a planted bug. The leader's side has no test of its own.
- **Cost.** A use of a lease reads the clocks three times instead of once.

## What no fix can reach

A hypervisor may freeze a guest and restore *both* clocks, and correct the time of day only later. The node is then, bit for bit, in the state that it had before the freeze, when decoding was right. If it answers before it has exchanged a message, it answers the same.
`verification/model/leases.pml` finds that run once `one_clock_runs` is left out. There are just two ways round it:

| Way | What it costs |
|---|---|
| Each decode asks the leader or the witness after its request has arrived. | A round trip to every voter for each request, and reads no longer scale with the nodes. That is the end of leases. |
| `erase` never waits a lease out, but fails until its holder answers or an operator vouches for it. | Each node that dies within 5 s of a decode needs an operator before any erasure succeeds, and so does each election with a node down. That breaks "works with a node down". |

Neither was built. What is left is at most the rest of one lease after the thaw, on a node that also missed the erasure's message.
