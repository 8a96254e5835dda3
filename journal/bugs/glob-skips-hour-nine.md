# A failed or restated hour goes unnoticed

Cases: glob-skips-hour-nine, other-dictionary-erases-failed-hour, restated-hour-behind-a-link-is-added.

**Found by** an independent tester (a model), reading the code.

**Showed as** counts that lacked a failed hour, or kept a restated hour's old rows, with exit status 0.

**Cause.** A glob's folders were ordered as text, so `hour=9` was not between `hour=8` and `hour=10`. A failed claim was cleared by any load of its id, to forgive a mistyped dictionary.
Manifests had only real paths, so a link that was pointed at a new export was another PATH.

**Fix.** Numbers in folders' names are compared as numbers. A load into another dictionary clears the claim only if it has listed the same files. A manifest keeps the links that its folders were given by.

**Test.** `BitmapFoldersTest`, `RestatingTest`.

**Cost.** A link that leads to each new hour in turn needs `--append`, as a landing folder does.
