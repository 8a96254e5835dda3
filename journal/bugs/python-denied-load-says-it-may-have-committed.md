# A denied Python load said that it may have committed

- **Found by:** an independent tester (a model), at abc26198
- **How it showed:** With a credential for another dictionary, `load` raised `OutcomeUnknown` at every try.
- **Cause:** A credential can expire after the commit, so the package takes a denial for a refusal only if it knows it to come before. It knew only that of a missing role.
- **Fix:** It also knows those of `--dictionary` and `--no-decode`. An expired or withdrawn credential still gives `OutcomeUnknown` once the rows are sent, with that cause in its message.
- **Test:** `flight_tls_test.py`: `test_a_load_beyond_its_credentials_limits_is_denied`.
- **Cost:** None.
