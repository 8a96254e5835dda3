# Spark loaded codes as text

**Found by:** an independent tester (a model).

**How it showed:** `coalesce(cast(user_code AS string), 'unknown')` was loaded, and the codes' digits got codes for good.

**Cause:** The search for marked codes followed arguments only between integers.

**Fix:** It follows text too, except into a decode. That still missed `to_json(struct(code))`, a division and bytes. `Suspects` now follows every number, text and binary, a struct or map that is spelled out, and
a struct's field by its position, so that `max(struct(code, name)).name` still loads. A map's single value, a variant and a typed function's result are not followed.

**Test:** `VouchChecks`: `codesAreNotLoadedAsValues`, `codesAreNotLoadedOutOfOtherTypes` and `textThatCodesOnlyChooseIsLoaded`.

**Cost:** Text that is rightly made from codes, such as a key of two of them, needs `exact`.
