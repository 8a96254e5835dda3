# Spark took names that a count chose for codes

- **Found by:** an independent tester (a model)
- **How it showed:** A load of `max_by(campaign, count(DISTINCT user_code))` was refused as codes already.
- **Cause:** Since a load looks for codes in text, the tracer followed every argument of an expression that gives text, also one that only chooses.
- **Fix:** Of `max_by`, `min_by` and an element of an array or a map, text is followed only to the first argument.
- **Test:** `VouchChecks.textThatCodesOnlyChooseIsLoaded`.
- **Cost:** None.
