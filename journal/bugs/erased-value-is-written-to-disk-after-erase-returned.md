# An erased value was written after erase had returned

- **Found by:** An independent tester (a model).
- **Showed as:** Part 0 of a load had sent a value, which another load committed. `erase` exited with 0 at once, and when part 1 came the nodes wrote the value in plain text.
- **Cause:** That of [the open load](open-load-writes-erased-values-back.md), which another tester found at the same time.
- **Fix:** The same.
- **Test:** The same.
- **Cost:** The same.
