# Respellings that get a second code with no kind

**Found by:** an independent tester (a model), reading the journal. The second release looked for most of these by sampled lookups, which
[refused 411 of 1,000 files of words](../values.md).

| What gets a second code | Verdict | Test |
|---|---|---|
| `%40` in an address, and `0x` before 8 hex digits or more | Fixed | `RulingTest.oneRowInASecondSpellingIsRefusedWhicheverCameFirst` |
| `a%20b` beside `a b`; `Ann` beside `ann`; `U17` or short hex in two cases; `0x` before short hex | No fix: each pair has the very bytes of two ids in an ordinary column of URLs, words or base 62 | `RulingTest.whatMayWellBeTwoIdsIsTakenForTwo` |
| `USER_17` among over 16 prefixes | No fix: so are user names like `ann_17` and `Ann_17` | `RulingTest.amongManyNamesACaseMakesAnotherName` |
| Two mixed cases before an address's `@` | No fix: a mail server may heed the case, and a column of aliases in base 62 has the very pair as two ids | `RulingTest.addressesInTwoMixedCasesMayBeTwoAliases` |
| Two mixed cases after it, as in `Ann@x.com` and `Ann@X.com` | Fixed for up to 32 domains. Each domain of an address in mixed case is a spelling, and two that differ only in case are rivals. So `Ann@x.com` beside `Bob@X.com` needs `--exact` once, as `ann@x.com` beside it does. Two firms' addresses pass | `RulingTest.oneRowInASecondSpellingIsRefusedWhicheverCameFirst`, `manyDomainsAreOneSpellingHoweverTheyCame` |
| The same among more domains, if no address is in one case | Not checked. The catalog can't keep every domain, and past the bound the fix above drops them all. A lookup can't stand in: shards go by the hash of the exact bytes, and a domain of 20 letters has a million cases |  |
| Random UUIDs in Microsoft's byte order beside the standard one | [Fixed](guids-in-two-byte-orders.md) with no kind and in a dictionary of UUIDs: from about 8 ids of each order, and by lookups below that | `RulingTest.randomUuidsInTwoByteOrdersAreRefusedWhicheverCameFirst` |
| The same of another version than 4, or beside digests; or a few in both orders in one load; or a few whose own order the dictionary shows | Not checked. Sequential GUIDs stand beside random UUIDs in sound columns, and one digest in 128 looks like either order, so no spelling tells. The lookups that were built see only what is held, and stop once an order shows. Without that limit they are a second lookup of every row, for ever |  |
| Two byte orders of ids that count up | No fix: 256 in one order is 65,536 in the other | `RulingTest.twoByteOrdersOfIdsThatAreNotRandomMayBeTwoIds` |
| Any spelling, when `--exact` was given to settle a file's framing | [Fixed](advice-on-framing-lets-spellings-in.md) | `SubtleSpellingsTest` |

**None of these is a fault.** Each distinct string gets a code, and these are distinct strings. The checks are a courtesy whose extent the manual states. Each further one refused some sound
input, so the list is closed.

**Cost:** Such ids must be made uniform before they are loaded.
