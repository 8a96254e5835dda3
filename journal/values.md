# One rule for values, kept in the catalog

## The problem

The first design, [below](#the-first-design-sampled-doubts), judged a sample of each file in the client. It failed both ways. On two weeks of hourly
files with ordinary dirt, the defaults stopped 117 of 336 hours; with every option, 49 still stopped and 68 of 880 counts were wrong. Of 20 like hours with
0.1% of their ids in the other case, 17 passed. And since only clients applied a dictionary's kind, each by what it had last heard, a rerun, a
restored cluster, a crew that missed two alters and a late `alter` each gave an id a wrong or a second code.

## Spellings in place of samples

A sample asks "is this very id held in another form?", which needs lookups, and statistics to tell chance from cause. A *spelling* asks less: "does the
dictionary hold any id of this sort in another form?" That depends on each value's bytes alone, and the spellings of a union are the union of the
spellings. So the verdict can't depend on files, parts or order, one row is enough, and the state is a few dozen words in the catalog.

| What is classified | |
|---|---|
| Only new strings, on the nodes | Not built. It is a third of the work, but nodes hold packed keys and no row numbers, and replicas would have to agree on one more thing. |
| The packer's shapes | Not built. They are learnt from a sample and may have free bytes, so they can only spare work for some rows, and they would tie the rule to the writer's inner loop. |
| **Every row, in the writer** | Kept. `SpellingScan` and `Canonizer` are functions of a batch. A held string adds nothing, so the result is the same as for new strings alone. |

The work is again in not refusing ordinary columns, now without counts, since a share of the rows would bring back the dependence on how hours are cut.
Each exception is itself a spelling, which once seen stays:

- **`USER_17` beside `user_17`.** "A prefix in capitals" as one spelling would refuse `US-1` beside `user_1`, and any list of user names. So each prefix is
  a spelling, and past 16 they are all dropped for one that says "many". 16 is below 26, so a counter in base 62 has too many before it has two cases.
- **Ids in base 62** are now and then hex in either case, numbers with leading zeros, and `NULL`. An id with a digit before a letter past `f` shows that its
  length is such a code's. From 8 characters it must also have both cases, or one damaged hex id would end the guard.
- **Raw bytes** start with a space or a quote by chance, so they end the questions about text.

Two wrong guesses were caught by tests. A UUID's version and variant seemed to prove 16 raw bytes, but `José.Müller123` has both, and so do many
Chinese and Russian names; only bytes that are no text now count. And random digests of 20 bytes turned out to be e-mail addresses in two cases.

**What got worse.** A first load in one odd spelling, such as `7.0`, now passes, and the plain one after it is refused; `alter` then keeps the
codes. A column that truly has two spellings, such as a stray space, meets one refusal, where a sample let it by. Percent-encoding is no longer seen,
nor case in words and short ids. Floats that have lost digits make several users one with no second spelling, so they are refused by themselves.

## Where the verdict is made

Each writer sends a *tally* with its report: rows, invalid rows, the commonest invalid cells, and the first row of each spelling. The leader sums them,
and judges in the load's turn, at the head that it is about to commit on. So rivals are seen, and `--max-new` counts what the rebase has left.

Judging inside the replicated state machine was the first plan. It would freeze the classifier for ever: a release that judged differently would replay
an old log to another history. It is also needless. Only a version adds a spelling, and an alter closes attempts, so R1 already makes the leader's verdict
hold. The log has the outcome: the rule's id, which the catalog checks, and the new spellings.

A crew's receipts first had to carry tallies from the start. But Spark promises a contribution while other tasks still fill it. So a load may be staged
without its tally, and only the commit waits for it.

A load is refused only after its strings are staged. That wastes a second of a refused hour, and buys one place for every condition.

## Which rule

A rule has a random id, and the dictionary a random *revision*. A counter would repeat after a restore, and comparing contents misses a change and its
undoing. They differ because an alter that changes nothing must still shut out a late one, and should not end the open loads.

For a pinned read, "today's rule" would change the answers for a version whenever someone alters, and a cached snapshot would disagree with a new one. So
a version has the rule that it was committed under. The price: after an alter and before the next load, `latest` and `at` read one version differently.

The simulator's drill alters under open loads, holds alters back, and restores every folder. Four planted bugs are each caught within the first 25 seeds. One,
a commit that forgets its spellings, first passed 400 seeds: each odd load also had two spellings of its own, and was refused for those.

## A kind for a dictionary that holds other spellings

`alter` reads the strings and learns a *form* from them, such as upper case or five digits, which becomes the canonical text. Taking the commonest form
literally is wrong for postal codes, where nine in ten need no zero: it takes the form that writes most ids. Further forms cost each row a lookup for ever,
which five odd ids are not worth, so up to 1,000 are kept by their codes and matched in memory. Codes and not strings, so that the catalog holds no values.

Finding ids that are held twice then needs no code of its own: under the new rule every string must read as itself.

A command's own `--as` can't do that for each run. It is refused if the dictionary has any other spelling of the kind, even with `--exact`. A property test holds
the two parsers together: whatever a kind would respell has a spelling that says so. A dictionary of bytes skips the scan, so it has a count of the strings
whose spellings are known, and the next load that needs them reads the rest. An upgraded dictionary is the same case, with a count of 0.

## A kind never changes what held values mean

Two faults had one cause: a kind was judged by the spellings of the ids alone. A dictionary of 100 campaign names and `007` was advised `alter --as integer` when
`7` came, and that alter made the 100 names invalid. And a run's own `--as` trusted a survey that had passed over an erased `00042`.

| For strings that the new kind can't read | |
|---|---|
| Refuse if they are most of the dictionary | Not built. 49 names of 100 would still lose their codes, unasked. |
| Refuse any, unless `--null` names it | Too strict alone. A rule has at most 1,000 nulls, and 3 billion ids may have more junk than that. |
| **Refuse any, unless `--null` names it or `--max-invalid` covers their share** | Kept. Both are the user's word that such rows get null codes. The refusal offers the share only up to 10%. |

The leader can't read strings, so it advises a kind only if the spellings show no value of another sort (`Spelling.showsOtherThan`). Spellings have no counts, so one
`guest` among the UUIDs ends the advice, though `alter --as uuid --null guest` would work. Raw UUIDs are the exception, since a few in a million are text by chance: the first form of this rule gave them no advice.

A check of held strings misses the way back. Every string fits `bytes`, but a tester (a model) loaded 100 UUIDs in capitals under `--as uuid`, altered to bytes, and
counted 201 users of 101: only the lower case is held. So a dictionary that holds anything keeps `uuid` or `integer`. Refusing outright would trap one that an earlier
release had wrongly given a kind, or a lost alter that must be repeated, so `alter --exact` is the way out. Recording which spellings a kind has read would let more alters pass,
but costs every row of the hour a scan, and says nothing of earlier releases' loads. Two earlier reproductions, `one-version-read-under-two-rules` and `rerun-with-old-kind`, alter from integers to bytes as a step, and now add `--exact`.

The first audit also trusted the rule that the dictionary had. A tester (a model) found that an earlier `--max-invalid 100%` gave up every name, and that an earlier
`--null 0` took a held `000`. Now only the alter's own share counts, and a null takes only the held string that it spells exactly. Comparing the old share with the new would have refused
one that is typed again, so the change is applied once more, to a rule with no share. Spellings can't show such a null, so a message may still advise a kind that is then refused for it.

After an erasure no survey is trusted, and a run's own `--as` needs `--exact`. `erase` still surveys first, since a spelling that is known refuses even an exact run.

## Sixteen bytes, judged alone

A cell of 16 bytes may be a raw id or junk, and the batch used to decide the doubtful ones. That made a value's code [depend on how its rows were cut](bugs/one-row-call-takes-a-digest-for-text.md).
No rule of the bytes alone is right for every cell, so the choice is which cells to call text. The shares are exact counts of all cells.

| Text is | Random digests that are then invalid | |
|---|---|---|
| Whatever is printable ASCII | 1 in 8 million | Three in each standard hour. |
| Letters, digits and six signs, as among digests before | 1 in 1.3 billion | `[ADVERTISING_ID]`, a macro that an ad server failed to fill, would be a user. So would any word with an accent. |
| Letters of one case, digits and separators, with any three other characters | 1 in 500 million | |
| **The same, if a capital among small letters starts a word** | 1 in 700 million | Kept. With four other characters it is 1 in 180 million. |

A second reader (a model) saw that this gives `NotAvailable(12)` a code even in a CSV file, where it had been invalid. A column's type doesn't depend on the batch either, so `Strings` now says whether it is text. In text, all readable UTF-8 is invalid, and the table is only for columns of bytes.
A tester (a model) then found three more holes. The type was one verdict for a whole list, so it is now kept for each value. Text with a UUID's version, such as `client étranger`, passed.
And junk that an `alter` had given up got a second code from a column of bytes, as did held text under a run's own `--as uuid`. So a readable cell is now also looked up as it is.
The tester's last find was that macros in mixed case, such as `{{AdvertiserID}}`, got codes in a column of bytes, where 0.6.0 had refused them among text UUIDs. Words between one or two signs on each side are now text too. By our count that makes it 1 digest in 600 million.

Whether the dictionary already has digests was not used, since the order of calls would then decide. In a column of bytes, a cell with a UUID's version is never text, so no real UUID is lost, and `José.Müller123` gets a code.
A cell whose UUID is held is always that UUID, so no id that an earlier release let in loses its code. That holds in [the load's own version](bugs/rerun-gives-a-code-for-a-null.md) too.

### Why 0.7.0 kept two changes from 0.6.0

In a column of bytes, some junk in mixed case now gets a code. In a column of text, 1 raw digest in 200,000 is now invalid. Neither gives an id a second code, and no rule was found that ends either.

0.6.0 called one cell, in one type of column, invalid among UUIDs in text and a UUID among digests. Both changes are that pair of answers becoming one, so a rule of the cell and its type can only move the loss from one user to the other.

| Rule | What it costs |
|---|---|
| In bytes, all printable ASCII is invalid | 1 digest in 8 million, where 0.6.0 took nearly all: three in each standard hour, and by default one refuses the load. Junk beyond ASCII would still get codes. |
| In bytes, all readable UTF-8 is invalid | 1 digest in 200,000, so the second change would reach the column that is its remedy. |
| Text is judged as bytes are | `NotAvailable(12)` gets a code from CSV and JSON, which is far commoner than raw ids in strings. |
| A better model of words, with capitals inside them | At 1 digest in 600 million, only about 1 printable cell in 80 can be text. A model could choose those better, but some junk always passes. Not built. |
| The other rows decide | That is 0.6.0's rule, under which a call of one row lost 1 digest in 3,000. |
| The dictionary's ids decide | The order of loads then decides, a first load has nothing to go by, and a rerun may differ. |
| The rule says whether raw digests are expected | It would end both, but only for those who set it. Either default keeps one of the two changes. |

### The rule says whether digests are expected

The last row won in the end, once a tester (a model) had shown [junk that became a user](bugs/junk-of-sixteen-bytes-becomes-a-user.md). The two defaults are not equally bad. Junk that gets a code is silent and permanent. A digest that is taken for junk refuses its load, and the message names the option. UUIDs with a version are touched by neither.

With the option, plain words stay invalid. Taking every cell would end the last 1 in 600 million, but `unknown_user_id_` would then be a user for those who set it.

In messages the field is one that 0.7.0's clients pass over. They read a column of bytes as the option does, so it can be set before the clients are replaced, and no load is refused in between.

## Cost

The standard hour against a dictionary of 30 million, at e7607ab on an idle 32-core EPYC, in turns. A dictionary of bytes does none of this work. Each figure
is the median of one run's five hours, and the machine was still settling during the first pair.

    bin/bench hourly --dictionary 30000000 --hours 5 [--create-arg=--as=bytes]

| | Wall, s | Core-seconds | Read phase, s |
|---|---|---|---|
| **No kind, so every row is scanned** | 3.27, 2.98, 3.01, 2.98 | 69.7, 62.5, 64.8, 62.8 | 0.87, 0.76, 0.79, 0.78 |
| `--as bytes` | 3.83, 3.11, 2.93, 3.04 | 75.4, 64.3, 61.8, 64.6 | 0.82, 0.77, 0.73, 0.77 |

The totals don't differ by as much as runs of one kind do. The read phase, where all of the work is, grows by about 0.02 s: that is 0.7 core-seconds, or
1% of the hour. The sampled checks cost 6%.

A batch in cache, by the thread's own clock, on cores that other work kept oversubscribed, so that repeats differ by up to half:

| Nanoseconds a row | |
|---|---|
| Scanning UUIDs with hyphens, a word at a time | 7 to 12 |
| Scanning other ids, a byte at a time: integers, `user_17`, MD5 in hex, e-mail addresses, 136 bytes of URL | 22 to 63 |
| `--as uuid` or `--as integer` with two nulls, on canonical rows | 12 to 20 |
| `--as uuid` on rows in upper case: through a string; a word at a time | 320; 40 |

So other ids than UUIDs pay more than 2%, unless their dictionary has a kind. Once the writer is faster, a shape with no free bytes can vouch for its rows.

# The first design: sampled doubts

It is the code of f10d56e, in `client/values`. What follows was written then.

## The problem

The dictionary was right, and the counts were wrong. PostgreSQL writes a null as `\N`, pandas turns integers with a null into `447907287.0`, Polars
drops a column's UUID type and leaves 16 raw bytes, and some phones report ids in upper case. Each loaded with exit 0, and gave known users second
codes, which are for ever. With 19 digits, pandas' floats also made eight users one.

Mending such values silently is no answer: `007` and `7` are different ids somewhere. So a load refuses, names the option, and changes nothing by
itself. The work is in refusing the odd file without refusing real columns, for under 2% of the hour.

## What the checks may look at

| | |
|---|---|
| A list of patterns on every row | Not built. The budget is 17 ns a row, which is less than one pattern. |
| Only the first rows | Not built. A null may first come in the last row, and a source may change its spelling halfway. |
| The load's pieces, which know what is new | Not built. They are deduplicated across files, so one odd file of 32 is diluted and has no name, and they exist only once staging has begun. |
| **A sample of each file, and a scan for the few rows that matter alone** | Kept. The scan reads a row's length and up to four bytes. The sample skips ahead by geometric steps, and the samples of a file's sections join exactly. |

A value's look means little without its column. `1.0` is doubted only if nine tenths of the sample are whole numbers, `NA` only if the column is
not of words, and `NULL` not among short counters in base 36 or 62, which spell every word in their turn. An empty string is doubted only in CSV
and TSV: the other formats have a null, and their writers use it.

## Another spelling

Up to 128 new values of the sample are respelled in each of 46 ways, and looked up at the load's base version. Only if some are known are up to 2,048
controls looked up too. The doubt needs three times the controls' rate, and a binomial tail under one in a million.

**Where the control changes the value matters.** The first plan changed the last character. Worked through on paper, that misses `USER_17` against a
dictionary of `user_1`, `user_2` and so on, since `user_18` is there as well. So a control changes just the places that the respelling changed:
`qhzb_17` is unknown, while in base 62 `b3x` is as likely as `a3x`. For a respelling that only deletes, the control first put back one character. A test with
rows such as `000100` then passed against counters up to 2,000, because `1100` is a counter too. It now puts back as many as were taken out.

**Numbers alone can't judge a small file, and length is a poor stand-in.** The first rule let one hit of 16 bytes or more decide, if it was a quarter of the new
values. It refused 2 of 1,000 files of `https://example.com/u/` plus four base-62 digits, whose length is all prefix. Now such hits must be most of the new
values (1 of 1,000), and a single hit decides only for a UUID or 128 bits of hex. That also took upper-case UUIDs with 2% returning rows from 12% caught to 90%.

## Rates

The dictionary is a set in memory, and all columns are generated. Each real column had 50 hours of 20 files, of 5, 50, 500 and 5,000 rows, 60% of them returning.

| Real column | Files refused, of 1,000 |
|---|---|
| UUIDs, in one case or both; decimal counters, padded or not; cookies; hex; base 36; base 64 | 0 each |
| Base 62: counters in both alphabets, and random ids of 3, 4 and 5 digits | 0 each |
| Four random base-62 digits after a long prefix | 1, of 5 rows |
| Random digits of 4 to 8 places, where `0123` and `123` differ | 3 |
| The words of this project's source, where `Of` and `of` differ | 411 |

The last can't be told from ids in two cases, and needs `--exact`.

Percent caught, of 200 files of 3,000 rows, against 200,000 strings:

| Rows respelled; rows returning | All; 60% | All; 20% | All; 5% | All; 2% | 10%; 60% | 1%; 60% |
|---|---|---|---|---|---|---|
| UUIDs in upper case, or without hyphens | 100 | 100 | 100 | 90 | 100 | 74 |
| `USER_17` | 100 | 100 | 78 | 10 | 100 | 20 |
| Leading zeros lost | 100 | 100 | 80 | 13 | 100 | 20 |
| Eight hex digits in upper case | 100 | 100 | 76 | 10 | 100 | 20 |
| Integers as floats | 100 | 100 | 100 | 100 | 100 | 89 |

The first catch outside the tests was the launcher's own training run, whose "mixed" ids were its loaded UUIDs without hyphens.

## Cost

All on 32 cores that other work kept oversubscribed four to six times, so wall times say nothing.

| | Core-seconds |
|---|---|
| The scan and the sample of 83 million rows in cache, warm | 0.09 to 0.20 |
| The same in a cold command, at a tenth of the hour, by the threads' own clocks | 0.09 to 0.34 |
| The verdicts on 32 files of UUIDs, about 1,000 lookups each, in that command | 0.32 to 0.42 |
| The whole writer at a tenth of the hour: median of 9 hours (range), with the checks | 10.3 (9.3 to 12.6) |
| The same with `--exact`, in turns with it | 9.9 (8.3 to 11.2) |
| `--as uuid` on 83 million canonical rows: a byte at a time; a word at a time | 2.2 to 2.5; 0.8 |

    bin/bench hourly --scale 0.1 --dictionary 20000000 --hours 3 --node-memory 1g --dir D --keep [--load-arg=--exact]

The verdicts don't grow with the rows, so the sum promised 0.5 to 1 core-second of the standard hour's 73. The full hour, below, costs more. A load of 1,000 rows pays 25 to 35 ms.
A wrong guess: that the respellings were most of a verdict. Working out each form of a value once changed nothing that could be measured. Half is the first
use of the read path, and the rest is spread thin over cold code.

### The full hour misses the 2%

On an idle 32-core machine, in turns. Each figure is the median of one run's five hours, and each block is one sitting.

    bin/bench hourly --dictionary 30000000 --hours 5 [--load-arg=--exact]

| | Wall, s | Writer, core-s | Nodes, core-s | Read phase, s |
|---|---|---|---|---|
| **The checks as they are (4aa092b)** | 2.68, 2.99, 2.96 | 40.5, 42.3, 45.1 | 18.7, 20.0, 20.1 | 0.77, 0.81, 0.84 |
| With `--exact` | 2.70, 2.84, 2.74 | 38.3, 42.3, 40.3 | 17.1, 18.1, 18.6 | 0.68, 0.75, 0.71 |
| 0.1.0 | 2.90, 2.70, 2.56 | 46.0, 40.4, 37.8 | 18.3, 17.5, 16.9 | 0.71, 0.73, 0.68 |
| **Verdicts while sending (not kept)** | 2.73, 2.86, 2.67 | 40.6, 42.3, 40.1 | 16.9, 16.9, 16.0 | 0.72, 0.75, 0.68 |
| With `--exact`, run after it | 2.59, 2.89, 2.69 | 38.1, 42.7, 40.2 | 16.8, 18.0, 16.7 | 0.69, 0.73, 0.72 |
| 0.1.0 | 3.16, 2.60, 2.58 | 46.2, 39.1, 40.0 | 18.6, 19.1, 17.8 | 0.70, 0.71, 0.68 |
| **The same, generating fewer classes (not kept)** | 2.79, 2.95, 2.94 | 40.8, 43.3, 41.5 | 17.6, 18.0, 18.4 | 0.72, 0.79, 0.73 |
| With `--exact`, run before it | 2.80, 2.72, 2.69 | 40.9, 39.4, 40.2 | 17.2, 17.3, 17.0 | 0.74, 0.70, 0.72 |
| 0.1.0 | 3.38, 2.60, 2.67 | 49.1, 38.1, 40.7 | 19.7, 18.6, 19.4 | 0.80, 0.67, 0.69 |

So the checks cost about 4% of the wall time and 6% of the core-seconds, though runs of one build differ by more than that. All 32 files end together, and each
core then waits for two lookups in cold code. The nodes also recompile their search loops when scattered lookups first come between a load's dense ones.

**Verdicts while sending.** One thread judged up to 64 files with two lookups in all, while the last wave was sent, and the writer waited for it before it
reported its pieces delivered. Over all 15 hours it cost 0.3% of the wall time in one sitting, and 5% in the next. **It was also wrong: refused loads were
committed**, which `ValuesTest` caught. A part can be committed from when it says that it is *sending*, as soon as its last pieces are staged. "Delivered" is
no gate. A sound version must hold back the word "sending" until the verdict. That delays staging, and was neither built nor measured.

**Fewer generated classes.** The prepare phase takes 0.28 to 0.34 s, against 0.23 to 0.26 s in 0.1.0. The training run never meets Parquet's encoding statistics, so all threads
generate the classes of the same lambdas there. A plain loop in their place, and a made-up claim written early on a spare core, changed nothing that could be measured.

## One part refuses

The other parts used to wait out their timeout. Aborting the attempt doesn't help, since writers then begin the next, and a late part would never hear of it.
The leader keeps the reason in memory for a minute, by load id. The difficulty is a rerun under the same id, whose first writer must not be told of the old refusal.
So the refusal falls as soon as a part that has met it comes back as another run, and each writer is told only 2 s after it first reports. A new leader
forgets it, which costs only time.

## A dictionary's kind

`alter --as uuid` on a dictionary that holds `6513270E-...` would give that user a second code at the next load, and make encode and decode disagree. So `alter`
reads every string first, and applies only at the head that it checked. It aborts the open attempts, and a writer that read its rows under another kind joins no
later one. The kind is applied in `RowStream` and `Snapshot`, through which every interface passes.

## An independent review

It wrote 88 more files: 59 odd ones, and 29 real columns. Of the odd ones 37 loaded with exit 0, many of them far-fetched. These are now doubted:

- one id with separate accents, of which the dictionary has the composed form. Unicode calls the two the same, so one hit needs no controls;
- known ids in Base64, with the other sign of 64 bits, a decimal comma, a leading apostrophe or an unbreakable space;
- `<nil>`, `n/a`, `[object Object]` and a spreadsheet's errors, and `None` among e-mail addresses, which had counted as words;
- a second header in another case, a word or pandas' `0` above ids of one width, and two UUIDs that `cat` ran together.

`nil`, `none` and `NaT` still pass, since each may be a user's name. So do a few odd rows that the sample misses, and an empty string in Parquet.

Five of the real columns need an option. Two are lists in which every id holds a `|` or a comma, two are CSV files of one column of words under an
unusual header, and one has a user called `user` in the column `user`. Each looks just like a file that must be refused.

## Percent-encoding

`ann%40x.com` beside `ann@x.com` got a second code in a trial. A value that is wholly such an address is now a spelling. Other escapes are not: `%20` is in ordinary URLs, beside
URLs without. `USER_17` among over 16 prefixes is also left, as any bound only moves the line between numbered ids and names. So is `0x` before hex of under 22 digits.

## The checks in full

A cell of 16 bytes that could be a raw UUID or text is a UUID if the dictionary holds it. Otherwise plain words and digits are invalid, and the rest are
UUIDs only among raw ids like them, such as MD5 digests. Among those, junk of 16 bytes with accents or other signs passes too.

With no kind, one row refuses a load if it brings:

- a second spelling of UUIDs, integers, hex or ids like `user_17`: case, hyphens, zeros, sign, `.0`, exponent, raw bytes, or another prefix or padding;
- UUIDs in a second byte order;
- a domain in a second case, where every address is in mixed case and they have up to 32 domains;
- e-mail addresses in another case or with `%40`, quotes, padding, another encoding or separate accents, beside values without;
- a float that may have lost digits, such as `1.23457E+11`, or a first integer with an exponent like `e+07`;
- a first integer where ids are held as 16 raw bytes, or the reverse;
- a null marker, such as `\N`, `NULL`, `NaN` or, in CSV, `""`. `None`, `NA`, `nil` and `Null` pass among words.

The message gives the `alter` that settles it. Make ids uniform before they are loaded, since all else passes, such as:

- `Ann` beside `ann`, `a%20b` beside `a b`, and short hex in two cases or with `0x`;
- `USER_17` beside `user_17` among over 16 prefixes;
- two mixed cases before an address's `@`, or after it among over 32 domains;
- whatever ids in base 62 or raw bytes spell by chance, once such ids or junk like them are about 3% of the dictionary, and more than a few.

.NET and SQL Server store a GUID with the bytes of its first three fields reversed. With no kind or with `--as uuid`, a `load` or `encode` of random UUIDs (version 4) is refused if:

- there are about 8 ids of each order, in the input or the dictionary; or
- the dictionary has fewer of an id's order, and holds that very id in the other. Each file's first 64 such ids are looked up.

Correct the input, or give `--exact` once if they are different ids. UUIDs of other versions are not checked. About 8 ids with no version, such as MD5 digests, end both checks. A dictionary of UUIDs counts only the ids
that this release has loaded or scanned. An `encode` scans the rest before it refuses, and a load that adds no id passes.

## Why reads and loads may still survey

A design review proposed that only `alter` should survey, so that no read ever scans a dictionary. That would delete about 250 lines. It was not done, for two reasons.

A dictionary with no kind records its spellings with each load. So it is surveyed only once, for the strings that a release before 0.6.0 loaded. Without that survey two fixed bugs return, both with wrong answers:
[misses of held ids](bugs/upgraded-encode-misses-held-ids.md), and [a second spelling that loads](bugs/partial-survey-passes-for-whole.md). A refusal would be as safe, but would stop an upgraded cluster's hourly load until an admin came.

A dictionary with a kind records no spellings, which keeps its loads cheap. It is surveyed only for a run whose own `--as` is another kind. A refusal there would come back after every load, and so would end that option.

The cost stays: such a run reads every string that was added since the last survey. A large dictionary should be given its kind with `alter`, once.
