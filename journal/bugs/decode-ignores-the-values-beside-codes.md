# `decode` ignored the values beside the codes

- **Found by:** a developer (a model), while working on [codes that nothing tells apart](codes-that-nothing-tells-apart.md)
- **How it showed:** A CSV file with the row `phone,1`, from a dictionary of devices, decoded to the first user. So did Parquet that pyarrow had joined under our mark.
- **Cause:** Only marks were asked, and other programs drop or copy those.
- **Fix:** Where no manifest vouches for `C_code`, and the file has `C`, `ValuesBeside` looks each value up before anything is written. A code that stands for another id refuses the command.
  A blank or erased value shows nothing, and two spellings of one UUID or integer agree, since the load may have had its own `--as`.
- **Tried first:** A file was passed if `C` could not be read, so one overlong cell switched its check off. Now only a missing column passes.
- **Test:** `SameBytesTest`: `soAreThoseBesideValuesThatTheyDoNotStandFor`, `evenUnderOurMark`, `aValueThatCannotBeReadDoesNotSwitchThatCheckOff`, and for sound files `ourCodesPassBesideValuesThatAreRespelledBlankErasedOrAbsent`.
- **Cost:** Such files are read once more, and their values encoded, by the command itself. That was not timed. A `C` that has been masked or rewritten needs `--assume-same`.
