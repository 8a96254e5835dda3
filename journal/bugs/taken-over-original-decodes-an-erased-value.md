# An original that was taken over decodes an erased value

- **Found by** an independent tester (a model).
- **How it showed.** The original lost its way to the witness, its standby was resumed, and a value was erased there. A minute later the original decoded it, and gave a "latest" that lacked a confirmed load. With a witness whose listings took 300 ms, it decoded the value 6 s after the erasure.
- **Cause.** A leader that heard all of its voters gave whole leases, however old its last listing of the witness was.
- **Fix.** An original acknowledges its standby, and from then on answers only by the witness. `erase` waits out its last lease. With no acknowledgement it exits with 3, until one comes or an operator adds `--old-side-stopped`. [Old sides](../old-sides.md) has the design and its cost.
- **Test.** Six tests of `OldSidesTest`, with four planted bugs. `LostErasuresTest.andDecodesNothingWhileItCannotReadTheLists` had pinned that the original decodes through an outage, and now expects a refusal.
