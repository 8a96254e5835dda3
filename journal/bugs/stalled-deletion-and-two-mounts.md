# A stalled deletion, and loads on two mounts

**Found by** those who wrote the rules for output folders (models), by reasoning.

**A deletion could take a newer file.** A run looked at a file and then unlinked it. If it stalled between the two, and a rerun and a third job came by, it deleted that job's file, and readers refused the folder.
It now moves the file aside, looks again, and puts another's file back by a hard link. `DeletionTest` shows it. That costs three more calls for each deletion, and a run that is killed among them leaves a hidden file.
Mounts with no hard links keep the gap.

**Separate loads on two mounts of an object store** can write the same name, and both exit with 0. There is no fix: a mount that keeps its listings shows each load just what a load that is alone would see, and has no
call that fails if the name is taken. Refusing every such mount would refuse the one machine that may use it. Readers refuse the folder, as the name is in two manifests. `TwinsTest` shows both.

**A `count` beside a `bitmap` that is rewriting its folder is refused**, as a killed one's would be: the two look the same, and some files may be new and some old.

**An input of mode 0640 on an rclone mount** was once seen to fail after the commit. It doesn't now: a load, a restatement and a count of such files passed on a real mount.
