# A lack of memory passed for damage

**Found by** the suite, in `LongBackupTest`.

**How it showed.** With a small heap, `restore --check-only` said that a sound manifest was malformed.

**Cause.** Whatever a record's constructor threw was taken for a bad field, an `OutOfMemoryError` too.

**Fix.** `RecordCodec` passes errors on.

**Test.** `CodecTest.aLackOfMemoryIsNotTakenForDamage`.
