# Code pages' names meant IBM's tables

**Found by:** an independent tester (a model).

**How it showed:** A file that Python wrote as `cp932`, loaded with `--encoding cp932`, gave second codes to ids such as `10～20代`.

**Cause:** Java gives IBM's tables for 874, 932, 949 and 950, where Python and iconv give Microsoft's.

**Fix:** Those names are refused, with both choices. Quietly switching to Microsoft's would have given second codes in dictionaries that were already loaded the other way.

**Test:** `cli.FramingTest.aCodePageThatTwoMakersNumberAlikeIsRefused`.

**Cost:** Such a job must change its option once.
