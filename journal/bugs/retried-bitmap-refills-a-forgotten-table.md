# A retried bitmap refilled a forgotten table

**Found by** an independent tester (a model). 0.5.0 has it too.

**How it showed.** A table was deleted and forgotten. A retry of `bitmap` filled it again, with no `--reopen`.

**Cause.** `Change` did not ask whether the folder was closed for `bitmap` and `export`. Nor does a raised floor stop them, as they take the next revision by themselves.
And while such a run had a note in a closed day, that passed for a folder of bitmaps, whose floor covers nothing below. So a late hour got in.

**Fix.** A closed folder takes no run but `forget`. A folder of `bitmap` or `export` is closed once all of its files are forgotten, even if it has kept its log. A note opens nothing.

A second tester (a model) found two holes in that, which are mended. A failed run's note kept such a folder open. And closing one that had only lost a stray bitmap closed the days below it.

**Test.** `ForgottenTablesTest`, and the tester's script.

**Cost.** Making such a table again needs `forget --reopen`. One that 0.5.0 wrote is not closed if its manifest was deleted and its log kept, since that log does not name the command.
