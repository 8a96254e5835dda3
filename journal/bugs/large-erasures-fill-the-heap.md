# Large erasures filled the heap

- **Found by:** An independent tester (a model).
- **Showed as:** A node of `256m` ran out of memory after 25 erasures of 250,000 values, and again at the next.
- **Cause:** It kept 16 bytes for each erased position for good (now 9), and nothing refused more.
- **Fix:** A node tells the leader when those lists take a third of its heap, and new erasures are then refused. The leader can't count them itself, since a list that is run daily repeats most of them.
- **Open:** The list only grows, so a cluster that keeps erasing is refused in the end. Keeping it on the disk would lift the limit, and was not tried. A node that takes over shards can still pass it.
- **Test:** `ImportAndEraseTest.anErasureIsRefusedOnceEarlierOnesFillTheirShareOfTheHeap`. The one after it expects the fault.
- **Cost:** Erasures are refused well before the heap is full, since a list is held twice while it grows, and loads need room.
