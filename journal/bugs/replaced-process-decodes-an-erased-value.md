# A replaced process decodes an erased value

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A machine was cut off along with a gateway, and still read the witness. An empty folder was started at its address. For up to 2 s after `erase` or `rename` had returned, the old process decoded the value, or went by the old name.

**Cause.** Those commands waited out leases only if a member was silent, and the replacement answered for that member.

**Fix.** The leader goes by [who has a lease](../leases.md#ending-a-lease), and not by who is a member.

**Test.** `LeasesTest.norAtAProcessWhosePlaceAnotherHasTaken` and `norUnderAnEarlierLeadersLease`.
