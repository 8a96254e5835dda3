# A refused load advises a kind that `alter` refuses

It is open.

- **Found by:** The project's developers (models).
- **Shows as:** A dictionary has the null `0` and holds `00`. A load of `007` is refused with the advice `alter --as integer`, which is refused too, and names the way on.
- **Cause:** The advice goes by the spellings of the ids, and doesn't consider the nulls.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/refused-load-advises-a-kind-that-alter-refuses.sh), which is expected to fail.
