# Python raised a bare `TypeError` for `version=np.int64(1)`

- **Found by:** an independent tester (a model)
- **How it showed:** The error was no `permacode.Error`.
- **Cause:** The request went to `json.dumps` as it was.
- **Fix:** Anything that is an integer to Python is sent as one. Other types are `Refused`.
- **Test:** `package_test.py`: `test_a_version_may_be_one_of_numpys_integers`.
