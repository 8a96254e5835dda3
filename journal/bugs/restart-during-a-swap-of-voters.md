# A voter says that history may be lost, just after two others swapped folders

**Open, and not traced. Found by** the simulator, at seed 8402376 of 40c2edec.

**How it shows.** Two of three voters swap their disks. Within a second one has set its log aside, joined again and crashed, and the third, which leads, loses power.
Once that is back, it answers HALTED: "the voters [n1, n0] are without their logs". The run ends there, with no wrong code, so it is not known whether the stop lasts.

**Test.** None. A scripted swap, with the third voter's power cut at twelve moments from 2 to 288 ms after a log was set aside, went on each time. It lacked the crash.
