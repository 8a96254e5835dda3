# Retention of part of a day shrank its bitmaps

- **Found by:** It was a stated limit.
- **Showed as:** If retention cut into a partition within `--since`, its bitmaps were replaced with fewer users, with status 0.
- **Cause:** Only the emptying of a whole partition was told from a delete.
- **Fix:** Each run notes the source's earliest row. If that has gone, the oldest partition is refused by name, or kept. [The design](../kept-days.md) has the options.
- **Test:** `TableHistoryTest.retentionWithinADayIsRefusedAndADeleteThereIsNot`, `MirrorTest.aLateRowDoesNotHideRetention`, and the model.
- **Cost:** A delete of the source's very earliest row needs `--restate`, while that row is within `--since`. Retention that doesn't take the oldest rows first still passes for a delete within `--since`.
