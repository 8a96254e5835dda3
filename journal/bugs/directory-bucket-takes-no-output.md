# Directory bucket takes no output

**Found by:** an independent tester (a model).

**How it showed:** No output can be written to a directory bucket (S3 Express One Zone), and no page excludes them. THE PROXY IMITATES one rule of AWS's (the API reference of ListObjectsV2): such a bucket lists only prefixes that end in a slash.

**Cause,** from reading the code: S3Location lists other prefixes.

**Fix:** None yet.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/directory-bucket-takes-no-output.sh), and expects the fault.
