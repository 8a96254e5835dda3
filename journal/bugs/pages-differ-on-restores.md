# Where one page on restores promises more than another

**Found by** an independent reader (a model). In each, the narrower page says what the product does.

| The wider reading | Why it can't be kept |
|---|---|
| A cluster at new addresses needs no `resume` | With a named witness, an image beside its running original has the same files and entries. If it went on by itself, merely starting a copy would stop production. |
| "Latest" goes on while the witness is down | A new leader can't tell a power cut from a restore of every disk without it, and would call an old version the latest. |
| A rerun `--id` gets the same codes after lost versions | The strings of those codes are gone. The rerun gives no code twice. |
| Loads stop at every loss, and marks always tell | Not if [nothing remembers](nothing-remembers-the-lost-codes.md), or [the histories share their eras](no-fix-is-possible.md). |
| A restarted survivor serves reads before `give-up` | It can't tell that it was not [abandoned](abandoned-voter-answers-pinned-reads.md), and would answer from a history that was given up. |
