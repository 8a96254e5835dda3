# A Flight load outlived its credential

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** A value first sent 15 s after the expiry was committed.
- **Cause:** The caller was checked once, before its turn.
- **Fix:** `Exchange` checks at every message in or out, and before the commit. An HTTP caller is checked again once its body has come.
- **Test:** `CallersRightsTest.aFlightLoadEndsWithItsCredential`.
- **Cost:** A look at the certificate for each message, under TLS.
