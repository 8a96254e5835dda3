# A passing denial switched off a reader's checks

- **Found by:** An independent tester (a model).
- **Showed as:** A third of a failed hour was counted, after the store had denied every request for a moment.
- **Cause:** Denials are passed over in the folders above an input. They were also passed over in the folder whose files were read.
- **Fix:** Such a folder must show that it has no records. Elsewhere `Denials` believes a denial only if it comes again after the store has
  answered for the input. A name that may not be listed is no longer taken for absent.
- **Test:** `OnePictureTest.aPassingDenialSwitchesOffNoCheck`.
- **Cost:** Each denial above an input takes three more requests. Reading one object with no right to list its folder needs `--allow-incomplete`.
