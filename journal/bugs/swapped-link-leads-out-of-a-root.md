# A swapped link led a worker out of its root

**Found by:** a review of the code (a model).

**How it showed:** A folder is replaced by a link just after a worker has judged a path in it. The worker then read, listed, wrote and deleted where the link led.

**Cause:** The check and the use each looked the path up.

**Fix:** A judged path is opened a folder at a time, following no link, and used through the last one's descriptor (`Linkless`, `HeldFolder`). `SecureDirectoryStream` can make neither folders nor hard links, and needs the right to list every folder above.

**Test:** `GuardTest.aLinkThatComesBetweenTheCheckAndTheUseIsNotFollowed`.

**Cost:** Two system calls for each folder of a path, at each use.
