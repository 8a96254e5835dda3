# Checking what a restart would read

## The problem

The first release promised that bit rot on one node costs only time, and told operators to take the next disk once `verify` passed. Random
faults never broke that. Reading the checks for what they skip did. Each of these was then shown with real processes:

| The check | Why it passed a damaged node |
|---|---|
| `verify` | It read through the objects that serve lookups. A slab's table of contents is cached there, so its pages were never read again. |
| Both | They read through the mapping made when the file was opened. A file that was replaced, as `rsync` does, was checked as it used to be. |
| Both | They read through the page cache. On a warm node they read nothing from the disk. |
| Both | The catalog's files were read only at a start. |
| The scrub | Its clock began again with the process. |

The common cause: each check asked whether the running process was well. What matters is whether the next one will be. With the first, second
or fourth, damage to one node at a time lost data at the next restart.

## One check

`PackCheck` opens a file by its name, around the cache, compares its directory with the one in memory, and checks every page in use, in the file's
order. `Scrub` adds the small records and the catalog, and keeps the times. The scrub, `verify`, a repair's output, the second look at a slab that
nobody else can supply, and the choice between two copies at a start all use it. That last one was not on the list: after a restart of the process
alone, the cache could make the rotten copy look as good as its replacement.

`verify` still checks strings against the catalog's digests through the cache. The pages' checksums are salted by slab and position, so a sound
page on the disk is the page that was cached.

| Getting past the cache | Verdict |
|---|---|
| `posix_fadvise(DONTNEED)`, then read | It skips mapped pages, which are the ones in use. Were it to work, the scrub would make a warm node cold. Not built. |
| Open a second copy of the dictionary, as a start does | It reads through the same cache, and redoes every rebase. Not built. |
| **`O_DIRECT`, a block at a time** | Chosen. It leaves the cache alone, so a scrub of a cold node no longer pushes lookups' pages out either. |

One `verify` and about five scrubs of a 33 MB file read 312 MB from the disk. Three verifies of 6 million strings on three nodes took 5.5 to 6.6 s,
beside 5.2 to 8.2 s for the first release running at the same time, on a machine with a load average of over 100. That shows no large cost when
the disk is fast, and nothing more. On a slow disk `verify` now takes as long as reading the dictionary does.

`verify` asks for one file at a time, and waits in proportion to its size. One request for a whole node would need a patience that the client can't
work out: it knows the count of strings, and not their length. It reads one dictionary's files and not the whole node's, or verifying a small
dictionary beside a large one would take hours.

## When a file is due

| Kept on disk | Verdict |
|---|---|
| When the last scrub ended | A node with 1.4 TB takes two hours. One that restarts more often than that would still never finish. |
| The same, and a place in the pass | `verify` could not count, so `status` would say "23 h ago" just after it. |
| **A time for each file** | Chosen. "Checked whole" is the oldest of them. |

Marks of damage live in memory. With times on disk, a restart between finding damage and repairing it would have hidden the damage for a day. So a
file with a damaged slab is saved as never checked. A time in the future counts as never, too.

The first release reread every directory and both small records each second, through the cache. Now only sizes are looked at that often.

## A file that is cut short under its mapping

A read past the end of a mapped file raises `SIGBUS`, as a bad sector does. The interpreter turns that into an `InternalError` at once, and the code
caught it. Compiled code carries on, and throws later, from wherever the thread then is. So on a warm node the repair, which first salvages what it
can from the damaged file, died at the same place every 200 ms: after 60 s the first release had repaired nothing.

Catching the error further out can't tell which file it was. Instead each mapping keeps its descriptor, and once any slab of a file is marked, the file
is read with `pread`, whose errors come at once. Sound files are read as before. An error that still arrives late fails one request, and makes every
file due.

## An aborted load on a full disk

A shard that was behind deleted nothing, because an attempt that is closed may have committed, and its file may be needed once the gap before it is
filled. On a full disk an aborted load's file then kept the gap from being filled. The shard now asks the catalog which of its closed attempts committed.
It walks back from the head only as far as the size that they were checked against, which is usually one request. It first makes sure that the catalog
still has the newest version that this node has seen: one that has lost history would call a committed load aborted.

A damaged file is still kept until its shards are whole, since its other pages may be the only copy. Repair needs room for one copy of what it replaces.

## A sound copy in a log's place

Pack files never change, so a sound copy put in one's place is harmless. The catalog's log is appended to. With a copy under its name, every check passed,
rightly, and the voter went on adding to the file that it had open, which no longer had a name. A test then lost a confirmed version at the next restart.
No check of files can prevent that, since the damage is done afterwards. So after each sync the voter looks at the size of whatever has the name, and
treats a difference as a failed write. That is one `stat` for each sync.
