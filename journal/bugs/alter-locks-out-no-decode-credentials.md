# Alter locks out `--no-decode` credentials

**Found by:** an independent tester (a model).

**How it showed:** After `alter --as uuid` on a dictionary that holds one id in upper case, no --no-decode credential can load or encode anything in it, for good. The manual takes from such a credential only decoding, exports, backups and loads that must survey. The gateway goes on serving the same credential.

**Cause:** ValueReader.strays (ValueReader) decodes the rule's strays with the caller's own credential before it reads any row, and LimitCheck refuses that.

**Fix:** `alter` also stores each stray's text, masked by a digest of its id (`LockedIds`). A reader that is denied the decode unmasks those of the ids in its own input, so it learns no more than a guess would tell it.
Letting it decode the strays would have given away up to 1,000 ids.
An independent tester (a model) then found that an admin with `--no-decode` could no longer `alter` a rule whose strays had no locks. Such an `alter` now leaves them unlocked.

**Test:** `KnownIssuesTest.staysFixed` runs [its script](../../verification/known-issues/cases/fixed/alter-locks-out-no-decode-credentials.sh). `SecurityTest.aRuleWithNoLockedStraysIsAlteredWithoutDecodingAndMendedByAnAdmin`.

**Cost:** For such a credential, one SHA-256 for each row. The rule grows by about 64 bytes for each stray. It needs format 5, and an `alter` from before that must be repeated.
