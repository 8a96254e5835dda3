# Alter locks out `--no-decode` credentials

**Found by:** an independent tester (a model).

**How it showed:** After `alter --as uuid` on a dictionary that holds one id in upper case, no --no-decode credential can load or encode anything in it, for good. The manual takes from such a credential only decoding, exports, backups and loads that must survey. The gateway goes on serving the same credential.

**Cause,** from reading the code: ValueReader.strays (ValueReader) decodes the rule's strays with the caller's own credential before it reads any row, and LimitCheck refuses that.

**Fix:** None yet.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/alter-locks-out-no-decode-credentials.sh), and expects the fault.
