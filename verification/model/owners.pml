/*
 * Clusters that share a witness, and each have one dictionary or a restore of it. No code is
 * confirmed twice. One lease after an erasure or a rename is confirmed, no node goes by what was
 * there before.
 *
 * A cluster's record changes only by compare-and-set, and a commit is confirmed by one such write
 * and nothing else. To resume, a cluster creates the next numbered owner file, writes that number
 * into the record of each earlier owner, and goes on after the highest code that it found there. Any
 * step may be its last, or be taken at any later time. A rule for values is kept like a code.
 *
 * Each cluster has one node, which reads only while it has a lease. There is no clock: one step lets
 * every lease run out that was asked for before it.
 */
mtype = {
  nothing,
  numbered,       /* an owner file is created only if its number is free */
  by_origin,      /* and is named for the dictionary's origin, which no rename changes */
  evict,          /* without it, the taker only reads the others' records, and owners read the owner file */
  every_owner,    /* without it, only the last owner is evicted */
  heed_number,    /* a cluster stops the dictionary if its record has a higher number than its own */
  frozen_head,    /* its later writes keep that dictionary's head, though their position is past it */
  carry,          /* a fence leaves the rest of the record as it is */
  keep_dropped,   /* and so does a drop, with the dictionary's highest code */
  after_highest,  /* the taker's first code is above all that it found */
  no_fork,        /* and it has none of those in a version that it never confirmed */
  import_owns,    /* a restore takes over before it imports a code that no owner has */
  list_first,     /* an erasure's list is in the witness before the erasure is confirmed */
  lists_after,    /* the taker reads the lists after it has evicted the others */
  held_reads,     /* the leader of a held or evicted copy renews no lease without reading the lists */
  names_too,      /* a node that renews its lease at the witness reads the record's names too */
  reads_record    /* the limit: an owner's leader has read its record within the lease that it renews */
}
#define RULE(name) (WITHOUT != name)

#ifndef CLUSTERS
#define CLUSTERS 3
#endif
#ifndef RESUMES
#define RESUMES 2
#endif
#ifndef CODES
#define CODES 3
#endif
#ifndef DROPS
#define DROPS 0
#endif
#ifndef RENAMES
#define RENAMES 0
#endif
#ifndef ERASURES        /* 0 or 1 */
#define ERASURES 0
#endif
#define LEASES (RENAMES || ERASURES)
#define HAS(set, member) (((set) >> (member)) & 1)
#define MAX(a, b) (a > b -> a : b)

#define ABSENT 0
#define HELD 1
#define CLAIMING 2
#define EVICTING 3
#define OWNER 4

typedef Cluster {
  /* Its record in the witness. */
  unsigned recordNumber : 3; unsigned recordSize : 3; bit recordName;
  /* Its catalog. At most one code is committed and not yet confirmed. */
  unsigned state : 3; unsigned number : 3; unsigned size : 3; bit isUnconfirmed; bit name;
  bit knowsErasure; bit isErasing;
  /* Its leader. A write is on its way only while the record is the one that it was made for. */
  bit isWriting; bit confirmsIt; unsigned toEvict : 3; unsigned found : 3;
  /* Its node. */
  bit hasLease; bit hides; bit nodeName; bit mustHaveName
}
Cluster cluster[CLUSTERS];
#define ME cluster[self]

/* In the witness, for each name if owner files go by that. Cluster 0 is the original, and owner 0. */
#define SERIES (RULE(by_origin) -> 0 : ME.name)
byte ownerAt[2 * (RESUMES + 1)], lastOwner[2];
#define OWNER_AT(n) ownerAt[SERIES * (RESUMES + 1) + n]
#define EVICTED cluster[OWNER_AT(ME.toEvict)]
bit listed;

byte given, resumes, drops, renames;
bit erasureIsConfirmed, mustHide;

hidden byte i;

#define IS_EVICTED (RULE(evict) -> ME.recordNumber > ME.number : lastOwner[SERIES] > ME.number)
#define MAY_GIVE (ME.state == OWNER || (ME.state == HELD && !ME.number && !RULE(import_owns)))
#define IS_AT_REST (ME.state == HELD || ME.state == OWNER)

inline readLists() {
  ME.knowsErasure = ME.knowsErasure || listed
}

inline renewFromLeader() {
  ME.hasLease = 1; ME.hides = ME.hides || ME.knowsErasure; ME.nodeName = ME.name
}

inline endWrite() {
  ME.isWriting = 0; ME.confirmsIt = 0
}

proctype Run(byte self) {
  do
  /* A load, or an import of a new code. */
  :: d_step { MAY_GIVE && !ME.isUnconfirmed && ME.size < CODES -> ME.size++; ME.isUnconfirmed = 1 }
  :: d_step {
       ERASURES && ME.state == OWNER && !ME.knowsErasure ->
       listed = RULE(list_first); ME.knowsErasure = 1; ME.isErasing = 1
     }
  :: d_step { IS_AT_REST && renames < RENAMES && !ME.name -> renames++; ME.name = 1 }
  /* Reads the record, and sends a write. An evicted cluster still writes for its other dictionaries. */
  :: d_step {
       IS_AT_REST && !ME.isWriting ->
       if
       :: ME.state == OWNER && IS_EVICTED && RULE(heed_number) -> ME.state = HELD
       :: else
       fi;
       ME.isWriting = 1; ME.confirmsIt = MAY_GIVE || !RULE(frozen_head)
     }
  :: d_step {
       ME.isWriting ->
       if
       :: ME.confirmsIt ->
          assert(!ME.isUnconfirmed || !HAS(given, ME.size));
          given = given | ME.isUnconfirmed << ME.size; ME.isUnconfirmed = 0;
          erasureIsConfirmed = erasureIsConfirmed || ME.isErasing; ME.isErasing = 0;
          ME.recordSize = MAX(ME.recordSize, ME.size)
       :: else
       fi;
       ME.recordName = ME.name;
       endWrite()
     }
  /* A fence. */
  :: d_step { endWrite(); ME.recordNumber = (RULE(carry) -> ME.recordNumber : 0) }
  :: d_step {
       IS_AT_REST && drops < DROPS ->
       drops++; endWrite(); ME.recordSize = (RULE(keep_dropped) -> ME.recordSize : 0);
       ME.state = ABSENT; ME.number = 0; ME.size = 0; ME.isUnconfirmed = 0;
       ME.knowsErasure = 0; ME.isErasing = 0; ME.hasLease = 0; ME.hides = 0
     }
  /* A restore of any backup, or one that then imports codes that an owner has given. */
#define RESTORE(itsSize) \
  :: d_step { ME.state == ABSENT && HAS(given | 1, itsSize) -> ME.state = HELD; ME.size = itsSize }
  RESTORE(0) RESTORE(1) RESTORE(2) RESTORE(3)
  :: d_step {
       IS_AT_REST && resumes < RESUMES ->
       resumes++; endWrite(); readLists();
       ME.state = CLAIMING; ME.number = lastOwner[SERIES] + 1
     }
  :: d_step {
       ME.state == CLAIMING && (lastOwner[SERIES] < ME.number || !RULE(numbered)) ->
       OWNER_AT(ME.number) = self; lastOwner[SERIES] = MAX(lastOwner[SERIES], ME.number);
       /* Under a new name there would be no earlier owner file. */
       ME.state = EVICTING; ME.toEvict = (RULE(every_owner) -> SERIES : ME.number - 1)
     }
  :: d_step {
       ME.state == EVICTING && ME.toEvict < ME.number ->
       if
       :: RULE(evict) && EVICTED.recordNumber < ME.number ->
          EVICTED.recordNumber = ME.number; EVICTED.isWriting = 0; EVICTED.confirmsIt = 0
       :: else
       fi;
       ME.found = MAX(ME.found, EVICTED.recordSize);
       ME.toEvict++
     }
  :: d_step {
       ME.state == EVICTING && ME.toEvict == ME.number
           && (!ME.isUnconfirmed || ME.found < ME.size || !RULE(no_fork)) ->
       ME.size = (RULE(after_highest) -> MAX(ME.size, ME.found) : ME.size);
       if
       :: RULE(lists_after) -> readLists()
       :: else
       fi;
       ME.state = OWNER; ME.toEvict = 0; ME.found = 0
     }
  /* The resume is refused, or its leader dies. */
  :: d_step {
       ME.state == CLAIMING || ME.state == EVICTING -> ME.state = HELD; ME.toEvict = 0; ME.found = 0
     }
#if LEASES
  :: d_step { ME.state == OWNER && (!IS_EVICTED || !RULE(reads_record)) -> renewFromLeader() }
  :: d_step {
       ME.state == HELD ->
       if
       :: RULE(held_reads) -> readLists()
       :: else
       fi;
       renewFromLeader()
     }
  /* With no leader in reach, the node reads the witness. */
  :: d_step {
       ME.state != ABSENT ->
       ME.hasLease = 1; ME.hides = ME.hides || listed;
       ME.nodeName = ME.nodeName || (RULE(names_too) && ME.recordName)
     }
  :: d_step { ME.hasLease -> assert((ME.hides || !mustHide) && (ME.nodeName || !ME.mustHaveName)) }
#endif
  od
}

init {
  byte each;
  atomic {
    cluster[0].state = OWNER;
    for (each : 0 .. CLUSTERS - 1) { run Run(each) }
  }
  do
  :: d_step {
       LEASES ->
       mustHide = erasureIsConfirmed;
       for (i : 0 .. CLUSTERS - 1) {
         cluster[i].hasLease = 0; cluster[i].mustHaveName = cluster[i].recordName
       }
       skip
     }
  od
}
