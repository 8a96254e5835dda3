# A store that ignores `If-Match` for a time lets two clusters confirm one code

**Found by** reading [a report against MinIO](https://github.com/minio/minio/issues/21603), when [the fence](../fence.md#limits) was designed. It has not been shown on a real store. **It is not fixed.**

**Cause.** An original learns of a takeover because its next conditional write fails. If the store lets that write pass, it wipes out the eviction, and the load is confirmed.

| Tried | Result |
|---|---|
| Test the store at each start | It is done, and can't see a later fault. |
| Read the record just before each write | `claims.pml` without `store_heeds` has this, and gives a code twice within 7,620 states: the eviction lands between the two. It would narrow the fault to one round trip, and add a request to every commit. |
| After each write, look for a newer owner file | By reasoning, that keeps the original from confirming, since a takeover makes that file before it reads the record. But the unconfirmed head is then in the record, where lone voters and the next `resume` take it for confirmed, and it does nothing for a leader that was fenced out. Not built. |
| 0.6.0's entries, which need no condition | Five requests a commit, and no fence. They rest on complete listings, which a store with no read quorum has no more reason to give. |

So no rule that we found is safe on a store that answers wrongly, though we have not proved that there is none. The manual now lists this with disks that report a sync they have not done.
