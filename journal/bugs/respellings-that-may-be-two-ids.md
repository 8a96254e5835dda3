# Respellings that get a second code with no kind

**Found by:** an independent tester (a model), reading the journal. The second release looked for most of these by sampled lookups, which
[refused 411 of 1,000 files of words](../values.md).

| What gets a second code | Verdict | Test |
|---|---|---|
| `%40` in an address, and `0x` before 8 hex digits or more | Fixed | `RulingTest.oneRowInASecondSpellingIsRefusedWhicheverCameFirst` |
| `a%20b` beside `a b`; `Ann` beside `ann`; `U17` or short hex in two cases; `0x` before short hex | No fix: each pair has the very bytes of two ids in an ordinary column of URLs, words or base 62 | `RulingTest.whatMayWellBeTwoIdsIsTakenForTwo` |
| `USER_17` among over 16 prefixes | No fix: so are user names like `ann_17` and `Ann_17` | `RulingTest.amongManyNamesACaseMakesAnotherName` |
| Two mixed cases before an address's `@` | No fix: a mail server may heed the case, and a column of aliases in base 62 has the very pair as two ids | `RulingTest.addressesInTwoMixedCasesMayBeTwoAliases` |
| Two mixed cases after it, as in `Ann@x.com` and `Ann@X.com` | Open. Noting capitals in the domain as a spelling would refuse a sound column of two firms' addresses ("addresses at two firms" in `RulingTest`), and still miss `GMail` beside `Gmail`. Only a lookup in any case would tell, and shards go by the hash of the exact bytes | `UnnoticedSpellingsTest`, expected to fail |
| Random UUIDs in Microsoft's byte order beside the standard one | [Fixed](guids-in-two-byte-orders.md) with no kind, from about 8 ids of each order | `RulingTest.randomUuidsInTwoByteOrdersAreRefusedWhicheverCameFirst` |
| The same with fewer ids, of another version, beside digests, or in a dictionary of UUIDs | Open. One id in 128 of any bits looks the same, and a dictionary with a kind notes no spellings. Only a second lookup of every new id would tell | `UnnoticedSpellingsTest`, expected to fail |
| Two byte orders of ids that count up | No fix: 256 in one order is 65,536 in the other | `RulingTest.twoByteOrdersOfIdsThatAreNotRandomMayBeTwoIds` |
| Any spelling, when `--exact` was given to settle a file's framing | [Fixed](advice-on-framing-lets-spellings-in.md) | `UnnoticedSpellingsTest` |

**Cost:** Such ids must be made uniform before they are loaded.
