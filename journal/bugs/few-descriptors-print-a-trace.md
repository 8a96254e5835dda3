# Few descriptors printed a trace

**Found by:** an independent tester (a model), reading the code.

**How it showed:** With a limit of 16 to 64 open files, a command printed a Java stack trace.

**Cause:** The jars take some 60 descriptors, so the JDK failed before any of the command's code could speak. Above that, the cause was buried in a library's
exception.

**Fix:** The launcher refuses a hard limit under 100, and the command looks for the system's words among a failure's causes.

**Test:** `PlainMessagesTest`.

**Cost:** None.
