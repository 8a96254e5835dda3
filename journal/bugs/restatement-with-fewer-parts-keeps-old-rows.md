# A restatement with fewer parts left an old part to be counted

- **Found by:** An independent tester (a model).
- **Showed as:** Rows were doubled, and a user who had been removed was counted.
- **Cause:** The replaced parts are excused, so that one part's folder can be restated alone, and that excused the leftover too.
- **Fix:** `Parts` refuses what is left if the folder that excuses a part holds a higher revision in several parts, or one made from the
  input of a part that is left.
- **Test:** `WholeOutputsTest.aRestatementWithFewerPartsLeavesNoOldPartToBeCounted`.
- **Cost:** The old part's output must be deleted by hand.
