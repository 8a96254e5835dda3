# Python missed the gateway's return

- **Found by:** an independent tester (a model)
- **How it showed:** After the gateway had been away for three minutes and was back, a call failed with `Unavailable` after 59 s.
- **Cause:** gRPC's pause between dials grows to 120 s, and a retry in that pause gets the last dial's error.
- **Fix:** That pause has the limit of the retries' own, 2 s.
- **Test:** `package_test.py`: `test_a_gateway_that_is_away_is_dialled_as_often_as_a_call_is_tried`.
- **Cost:** More dials while the gateway is away.
