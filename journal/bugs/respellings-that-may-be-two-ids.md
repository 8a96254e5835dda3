# Respellings that get a second code with no kind

**Found by:** an independent tester (a model), reading the journal. The second release looked for most of these by sampled lookups, which
[refused 411 of 1,000 files of words](../values.md).

| What gets a second code | Verdict | Test |
|---|---|---|
| `%40` in an address, and `0x` before 8 hex digits or more | Fixed | `RulingTest.oneRowInASecondSpellingIsRefusedWhicheverCameFirst` |
| `a%20b` beside `a b`; `Ann` beside `ann`; `U17` or short hex in two cases; `0x` before short hex | No fix: each pair has the very bytes of two ids in an ordinary column of URLs, words or base 62 | `RulingTest.whatMayWellBeTwoIdsIsTakenForTwo` |
| `USER_17` among over 16 prefixes | No fix: so are user names like `ann_17` and `Ann_17` | `RulingTest.amongManyNamesACaseMakesAnotherName` |
| Two mixed cases of one address; a GUID in Microsoft's byte order beside the standard one | Open. Neither has a trait that other ids lack, so only a lookup of each new string's variants would show it | `UnnoticedSpellingsTest`, expected to fail |
| Any spelling, when `--exact` was given to settle a file's framing | Open. The same command is the promised way to let a spelling in, so it would take a second option. A dictionary with a kind keeps its rule | `UnnoticedSpellingsTest`, expected to fail |

**Cost:** Such ids must be made uniform before they are loaded.
