# A mark in a Flight command vouched for any code

**Found by:** an independent tester (a model), reading the fix for `mark-vouches-for-later-codes`.

**How it showed:** pandas read a folder of two hours with the first one's mark. The second was lost in a restore, and the manual's recipe decoded its
codes to other users.

**Cause:** Codes were held only against the marks in the column's metadata, and the recipe sends its mark in the command.

**Fix:** That mark counts as one of the column's.

**Test:** `test_a_mark_in_the_command_vouches_for_no_later_code`.

**Cost:** A Flight caller that sends an old mark with newer codes is refused.
