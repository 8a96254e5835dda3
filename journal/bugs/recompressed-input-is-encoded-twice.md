# `encode` doubles the rows of an input that was compressed

**Found by** an independent tester (a model), reading the code.

**Showed as** both `a.csv` and `a.csv.gz` in the output, with exit status 0, after `encode a.csv`, `gzip` and `encode a.csv.gz`. `decode` and `mark` did the same. With their folder as PATH, the second run was refused.

**Cause.** Another PATH makes another job, and only loads asked whether an earlier job's input [had gone from beside their own](restated-hour-is-added.md).

**Fix.** Every command that makes a file of each input asks that of earlier jobs of the same command, and is refused until `--replace-partitions` or `--append`.

**Test.** `RestatingTest.norIsItByAnotherCommand`.

**Cost.** Without `--append`, these commands read in full the manifests of the jobs that share their folders, as loads do.
