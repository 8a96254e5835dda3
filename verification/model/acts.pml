/*
 * Acts that can't be undone, when a committed entry can be lost: whatever catalog leads, the
 * files are there for it, and all that anyone was told is true of it.
 *
 * The log is what fence.pml shows it to be. Its entries form a tree, and a new leader may start on
 * any that holds the witness's position, even one that was lost before. Each entry has the whole
 * catalog: one load, and one dictionary with one shard, whose only replica is on node 0 or 1.
 * A node may act on the word of any leader, however late. A set of entries is a bit mask.
 */
mtype = {
  nothing,
  sweep_after,   /* a load's files are deleted only once the witness has its abort */
  tell_after,    /* a writer hears that its load failed only then too */
  own_term,      /* and only once the witness has an entry of that leader's, even with no abort */
  release_after, /* a node lets go of a shard only once the witness has the move */
  drain_after,   /* and status shows the node as empty, and so fit to wipe, only then */
  drop_after,    /* a dictionary's files are deleted only once the witness has the drop */
  list_first,    /* files are rewritten at once for an erasure, so its list is in the witness before */
  adopt_lists,   /* each new leader commits the lists that its catalog lacks, with no resume */
  admit_after,   /* a new node writes down its id only once the witness has its admission */
  same_history   /* a node compares the witness's position with an entry by more than their indexes */
}
#define RULE(name) (WITHOUT != name)

#ifndef ENTRIES         /* the first is witnessed at the start */
#define ENTRIES 5
#endif
#define HAS(set, member) (((set) >> (member)) & 1)
#define HOLDS(a, b) HAS(entry[a].log, b)

#define NOT_BEGUN 0
#define OPEN 1
#define COMMITTED 2
#define ABORTED 3

typedef Entry {
  byte log; unsigned index : 3; unsigned load : 2; bit holder; bit dropped; bit erased;
  /* 1 or 2 for the new node that got the next id, or 0. */
  unsigned admitted : 2
}
Entry entry[ENTRIES + 1];
byte entries, head, witnessAt;
byte firstOfTerm;

/* Outside the log. */
bit staged, hasShard[2], hasFiles, rewritten, listed, toldOfFailure, hasBegun;
byte hasNewId;

#define NOW entry[head]
#define SAFE entry[witnessAt]
#define MAY_APPEND (entries < ENTRIES)
#define IS_WITNESSED(n) (RULE(same_history) -> HOLDS(witnessAt, n) : entry[n].index <= SAFE.index)
#define MAY_GO_BY(n, rule) (n <= entries && (IS_WITNESSED(n) || !RULE(rule)))

inline append() {
  entries++;
  entry[entries].log = NOW.log | 1 << entries; entry[entries].index = NOW.index + 1;
  entry[entries].load = NOW.load; entry[entries].holder = NOW.holder;
  entry[entries].dropped = NOW.dropped; entry[entries].erased = NOW.erased;
  entry[entries].admitted = NOW.admitted;
  head = entries
}

inline noteId(node) {
  hasNewId = hasNewId | 1 << node
}

active proctype Cluster() {
  d_step {
    entries = 1; head = 1; witnessAt = 1; firstOfTerm = 1;
    entry[1].log = 1 << 1; entry[1].index = 1; hasShard[0] = 1; hasFiles = 1
  }
  do
  /* The leader. The shard moves once at most in any history, since placement.pml has the rest. */
  :: d_step { MAY_APPEND && !hasBegun -> append(); NOW.load = OPEN; staged = 1; hasBegun = 1 }
  :: d_step { MAY_APPEND && NOW.load == OPEN -> append(); NOW.load = COMMITTED }
  :: d_step { MAY_APPEND && NOW.load == OPEN -> append(); NOW.load = ABORTED }
  :: d_step { MAY_APPEND && !NOW.holder && hasShard[0] -> hasShard[1] = 1; append(); NOW.holder = 1 }
  :: d_step { MAY_APPEND && !NOW.dropped -> append(); NOW.dropped = 1 }
  :: d_step { MAY_APPEND && !NOW.erased -> listed = RULE(list_first); append(); NOW.erased = 1 }
  :: d_step { MAY_APPEND && !NOW.admitted && !HAS(hasNewId, 1) -> append(); NOW.admitted = 1 }
  :: d_step { MAY_APPEND && !NOW.admitted && !HAS(hasNewId, 2) -> append(); NOW.admitted = 2 }
  :: d_step {
       hasBegun && !toldOfFailure && (NOW.load == NOT_BEGUN || NOW.load == ABORTED)
           && (SAFE.load == NOW.load || !RULE(tell_after))
           && (HOLDS(witnessAt, firstOfTerm) || !RULE(own_term)) ->
       toldOfFailure = 1
     }
  :: d_step { NOW.holder == 1 && (SAFE.holder == 1 || !RULE(drain_after)) -> hasShard[0] = 0 }
#define ENTRY(n) \
  /* The leader writes a position of its own term. */ \
  :: d_step { \
       n <= entries && n != witnessAt && HOLDS(head, n) && HOLDS(n, firstOfTerm) && HOLDS(n, witnessAt) -> \
       witnessAt = n \
     } \
  /* A new leader starts on this entry. */ \
  :: d_step { \
       MAY_APPEND && n <= entries && HOLDS(n, witnessAt) -> \
       head = n; append(); firstOfTerm = head; \
       NOW.erased = NOW.erased || (listed && RULE(adopt_lists)) \
     } \
  /* Nodes. */ \
  :: d_step { MAY_GO_BY(n, sweep_after) && entry[n].load == ABORTED -> staged = 0 } \
  :: d_step { MAY_GO_BY(n, release_after) && entry[n].holder == 1 -> hasShard[0] = 0 } \
  :: d_step { MAY_GO_BY(n, drop_after) && entry[n].dropped -> hasFiles = 0 } \
  :: d_step { n <= entries && entry[n].erased -> rewritten = 1 } \
  :: d_step { MAY_GO_BY(n, admit_after) && entry[n].admitted -> noteId(entry[n].admitted) }
  ENTRY(1) ENTRY(2) ENTRY(3) ENTRY(4) ENTRY(5)
#if ENTRIES > 5
  ENTRY(6)
#endif
#if ENTRIES > 6
  ENTRY(7)
#endif
  /* What must hold of every leader's catalog. */
  :: d_step {
       assert(NOW.load != COMMITTED || (staged && !toldOfFailure));
       assert(hasShard[NOW.holder]);
       assert(hasFiles || NOW.dropped);
       assert(!rewritten || NOW.erased);
       assert(hasNewId != (1 << 1 | 1 << 2))
     }
  od
}
