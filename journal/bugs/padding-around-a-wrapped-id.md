# Padding around quotes, braces or a prefix gave a second code

Also padded-prefixed-hex-gets-second-codes, prefixed-hex-misses-other-padding and padding-of-one-width-gets-second-codes.

**Found by** one who wrote the checks and an independent tester (both models), reading the code.

**How it showed.** With no kind, `"1000"` before a CR got a second code beside `"1000"`. So did `{UUID}` and `0x` hex with padding.

**Cause.** The scan noted one wrapping for each value: the innermost.

**Fix.** That wrapping's detail also tells what is around it, with the width for hex and UUIDs, and two details are rivals. Noting both wrappings would have made a column's one spelling its own rival.
Another tester (a model) found that the width was not enough: a space gave way to a CR, or changed sides. The detail now has the sort of padding on each side, for quoted text too (quoted-text-takes-invisible-padding). Quotes are found
inside invisible padding, and an id inside spaces between quotes. That changed stored details, so the scan's edition rose to 4: without that, a dictionary that an earlier
build had scanned refused its own file (padded-ids-refused-after-an-earlier-build; `stringsThatAnEarlierEditionScannedAreReadAgain`).

Two more cases came from an independent tester (a model), reading that fix:

| Case | Cause | Fix |
|---|---|---|
| numbered-ids-take-another-padding | `user_17` had no detail of its padding or quotes, so `CHAR(20)` gave way to `CHAR(32)`. | It has those that an integer has, for as long as there are few prefixes. |
| advised-alter-recodes-padded-ids | `'17   '` was refused beside `17` with the advice `alter --as integer`. No kind reads padding that is inside quotes or invisible, so the `alter` passed over those ids, and each got a second code. | The scan notes such padding, and the advice is then to correct the input. `alter` refuses a held id that has it, unless `--null` names it. To have kinds read it would store forms that the third release can't read. |

**Test.** `SubtleSpellingsTest.aKindThatWouldNotReadAHeldIdIsRefused`, `RulingTest.oneRowInASecondSpellingIsRefusedWhicheverCameFirst`, and the ordinary column "in quotes, before a CR".

**Cost.** A column that has such ids both with padding and without is refused. One held id after a byte order mark stops an `alter --as`.
