# Directory bucket takes no output

**Found by:** an independent tester (a model).

**How it showed:** No output can be written to a directory bucket (S3 Express One Zone), and no page excludes them. THE PROXY IMITATES one rule of AWS's (the API reference of ListObjectsV2): such a bucket lists only prefixes that end in a slash.

**Cause,** from reading the code: S3Location lists other prefixes.

**Fix:** Once a bucket has refused such a prefix, its folders are listed whole. Buckets named `*--x-s3` get no `Content-MD5`, which they don't take either. Neither was tried against AWS, and the second has no test.

**Test:** [Its script](../../verification/known-issues/cases/fixed/directory-bucket-takes-no-output.sh).

**Cost:** There, each look at a folder's manifests lists all of its files.
