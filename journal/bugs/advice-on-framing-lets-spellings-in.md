# The advice on a file's framing let second spellings in

**Found by** an independent tester (a model), reading the manual.

**How it showed.** A file with a last row `Total` was refused with the advice `--exact`. That load then gave `007` a second code beside `7`, for good. In `bitmap` the same advice made
`mail` and `Mail` two groups.

**Cause.** One option answered two questions, and no other answered the first alone.

**Fix.** `--as-is` settles doubts about a file and nothing else, and those refusals name it. No refusal of a file advises `--exact` now. That still does both: to narrow it would stop
every script that uses it as it is documented, to let spellings in.

**Test.** `SubtleSpellingsTest`: `theOptionThatSettlesAFilesFramingLetsInNoSpelling` and `theOptionThatSettlesAFilesFramingSplitsNoGroup`. Both take whatever option the refusal names.

**Cost.** An option. A script that has `--exact` for its framing stays unguarded until that is changed to `--as-is`.
