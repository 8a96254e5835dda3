# A node's own user was refused on a socket that is bound to a device

**Found by** an independent tester (a model), reading the fix of any-local-user-reads-and-loads.

**Showed as** HTTP 403 for `curl --interface lo`, even as root.

**Cause.** `SocketDiag` asked for a socket on no device, which the kernel doesn't match with a bound one.

**Fix.** It names the loopback device, which matches both. **Test:** `OwnUserAndRootTest.aSocketThatIsBoundToTheDeviceHasItsOwnerToo`. **Cost:** none.
