# A denied Python load said that it may have committed

- **Found by:** an independent tester (a model), at abc26198
- **How it showed:** With a credential for another dictionary, `load` raised `OutcomeUnknown` at every try.
- **Cause:** A credential can expire after the commit, so the package takes a denial for a refusal only if it knows it to come before. It knew only that of a missing role.
- **Fix:** At first it also matched the messages of `--dictionary` and `--no-decode`. Now [the gateway gives no denial after a commit](../unknown-outcomes.md), so every denial is a refusal.
- **Test:** `flight_tls_test.py`: `test_a_load_beyond_its_credentials_limits_is_denied`, and `package_test.py`: `test_a_denial_is_a_refusal_whatever_its_words`. `CallersRightsTest.aCredentialThatExpiresAfterTheCommitIsNoDenial`.
- **Cost:** None.
