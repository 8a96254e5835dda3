# A part that stalled on its input held the others for ever

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** `--timeout` and `--abandon-after` never ended the wait, and nothing named the part.
- **Cause:** Every heartbeat counted as work.
- **Fix:** A report carries a count of batches read and frames sent. While a part is reading, only a change in it counts. Waiting parts name
  the stalled one, and a load in which nobody has worked for `--abandon-after` is aborted. A writer that then gets rows again joins a new
  attempt and sends its strings again. A writer that has handed out a ticket, or is of an earlier release, sends no count and is judged as
  before.
- **Test:** `SteadyLoadsTest`.
- **Cost:** A field that earlier releases skip. A source that gives no rows for `--timeout` now fails the other parts.
