# An appended id's revision left a partition

**Found by** an independent tester (a model).

**How it showed.** Revision 2's rows outlived revision 3.

**Cause.** A rerun dropped the partition that it passed over from DIR's list.

**Fix.** It stays listed.

**Test.** `FloorsTest.anIdsRevisionReachesAPartitionThatItsRerunPassedOver`.

**Cost.** None.
