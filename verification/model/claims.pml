/*
 * How clusters that share a witness take a dictionary over, step by step as WitnessRound, Claims and
 * Rivals do it. No code is confirmed twice. owners.pml has the erasures, names and leases.
 *
 * Cluster 0 has the original, and each other a restore of its first backup. An operator may resume any
 * of them at any time, after any code: the checks that come before a resume's commit may be stale, so
 * nothing here rests on them. A leader may stall or die between any two requests, and a read of another
 * cluster's record may fail.
 */
mtype = {
  nothing,
  claims_first,    /* a resume is claimed in the cluster's own record, and the others are read after that */
  resume_first,    /* no load begins on a resume that the record lacks */
  own_first,       /* a leader reads its own record before the others' */
  presses,         /* it then rewrites the record of each that has a copy */
  as_read,         /* on condition that this is still as it was read */
  heeds_rivals,    /* a copy stops if another has gone on */
  later_wins,      /* of two that were resumed after one code, that with the lower owner file stops */
  frozen_head,     /* its record then keeps the head that it had, if it has an unconfirmed code */
  failed_resume,   /* and so it does if its resume was stopped, even by a claim that has since ended */
  keep_dropped,    /* a dropped copy's highest code stays in the record */
  stands_in,       /* an eviction stands in for a record that can't be read */
  doubts_owners,   /* a resume waits for such a record if its cluster has a newer owner file */
  doubts_original, /* and for any, unless this copy is the original or has taken it over before */
  no_turn_unused,  /* which a resume that was stopped before its evictions has not */
  dropped_forks,   /* a dropped copy's codes keep an unconfirmed one from being confirmed, like any other's */
  store_heeds      /* the limit: the store honours a write's condition. A read just before is no substitute. */
}
#define RULE(name) (WITHOUT != name)

#ifndef CLUSTERS
#define CLUSTERS 2
#endif
#ifndef RESUMES
#define RESUMES 2
#endif
#ifndef OWNER_FILES     /* a leader that dies may leave one unused */
#define OWNER_FILES RESUMES
#endif
#ifndef CODES
#define CODES 2
#endif
#ifndef DROPS
#define DROPS 0
#endif
#ifndef FAILED_READS    /* 0 or 1 */
#define FAILED_READS 0
#endif
#define HAS(set, member) (((set) >> (member)) & 1)

#define FRESH 0
#define OPEN 1
#define STOPPED 2
#define DROPPED 3

#define RESTING 0
#define READING 1
#define JUDGING 2
#define FORKING 3
#define DRAFTING 4
#define PRESSING 5
#define WRITING 6
#define SENDING 7

#define NO_TURN_YET 7

/* What a record says of a copy. Its resume is 0 or that one's id, and its turn its owner file's number. */
typedef Copy { unsigned state : 2; unsigned size : 3; unsigned resume : 3; unsigned turn : 3 }
#define SET(copy, itsState, itsSize, itsResume, itsTurn) \
  copy.state = itsState; copy.size = itsSize; copy.resume = itsResume; copy.turn = itsTurn
#define TAKE(copy, from) SET(copy, from.state, from.size, from.resume, from.turn)
#define CLEAR(copy) SET(copy, 0, 0, 0, 0)

typedef Cluster {
  /* Its record in the witness. */
  Copy confirmed; Copy claim; Copy evictionBy[CLUSTERS];
  /* The number of its newest owner file. */
  unsigned ownerFile : 3;
  /* Its catalog. At most one code is committed and not yet confirmed. */
  unsigned state : 2; unsigned size : 3; unsigned resume : 3; unsigned after : 3; unsigned unconfirmed : 3;
  /* Its leader. The sets are of clusters. */
  unsigned step : 3; unsigned toDo : 3; unsigned unread : 3; unsigned unchanged : 3; bit isForked;
  Copy seen[CLUSTERS]; Copy draft; unsigned draftsCode : 3
}
Cluster cluster[CLUSTERS];
#define ME cluster[self]
#define OTHERS (((1 << CLUSTERS) - 1) & ~(1 << self))
#define NEXT (HAS(ME.toDo, 0) -> 0 : (HAS(ME.toDo, 1) -> 1 : 2))

byte given, owners, resumes, drops;

hidden byte i, other;

#define IS_RESUMED_AFTER(code) (ME.resume && (code) <= ME.after)
#define OWN_TURN (ME.claim.resume == ME.resume -> ME.claim.turn : \
    (ME.confirmed.resume == ME.resume -> ME.confirmed.turn : NO_TURN_YET))
#define IS_APART(it) (it.state != DROPPED && it.resume)
#define WINS_A_TIE(it) (RULE(later_wins) && it.size == ME.after && ME.confirmed.size <= it.size \
    && IS_APART(it) && it.turn >= OWN_TURN)
#define HAS_TAKEN_OVER(it) (it.state != FRESH && (IS_RESUMED_AFTER(it.size) -> WINS_A_TIE(it) : \
    it.size > ME.confirmed.size || (it.size == ME.confirmed.size && IS_APART(it))))
#define HAS_FAILED_AGAINST(it) (RULE(failed_resume) && ME.state == STOPPED && ME.resume != ME.confirmed.resume \
    && it.state != FRESH && (it.resume || it.size))
#define COUNTS(it) (it.state == OPEN || (it.state == DROPPED && RULE(dropped_forks)))
#define FORKS(it) (ME.unconfirmed \
    && (HAS_TAKEN_OVER(it) || (COUNTS(it) && ME.unconfirmed <= it.size) || HAS_FAILED_AGAINST(it)))
#define TAKES_OVER (ME.state == OPEN && ME.resume != ME.confirmed.resume)
#define DOUBTS(who) ((RULE(doubts_original) && self && !ME.confirmed.turn \
      && (RULE(no_turn_unused) || ME.confirmed.state == FRESH)) \
    || (RULE(doubts_owners) && cluster[who].ownerFile > ME.confirmed.turn))

/* Every write that was made for the record before now fails, but its writer's own next one. */
inline rewrite(whose) {
  for (i : 0 .. CLUSTERS - 1) {
    cluster[i].unchanged = cluster[i].unchanged & ~((i != self || whose != self) << whose)
  }
  skip
}

inline readOthers() {
  for (i : 0 .. CLUSTERS - 1) { CLEAR(ME.seen[i]) }
  ME.step = READING; ME.toDo = OTHERS; ME.unread = 0; ME.unchanged = ME.unchanged & 1 << self;
  ME.isForked = 0; CLEAR(ME.draft); ME.draftsCode = 0
}

inline endRead() {
  ME.toDo = ME.toDo & ~(1 << other);
  ME.step = (ME.toDo -> READING : JUDGING)
}

proctype Run(byte self) {
  do
  :: d_step {
       ME.state == OPEN && !ME.unconfirmed && ME.size < CODES
           && (ME.resume == ME.confirmed.resume || !RULE(resume_first)) ->
       ME.size++; ME.unconfirmed = ME.size
     }
#define RESUME(code) \
  :: d_step { \
       ME.state != DROPPED && resumes < RESUMES && ME.size <= code && code < CODES \
           && (!IS_RESUMED_AFTER(code) || ME.state == FRESH) -> \
       resumes++; ME.resume = resumes; ME.state = OPEN; ME.size = code; ME.after = code \
     }
  RESUME(0) RESUME(1) RESUME(2) RESUME(3)
  :: d_step {
       ME.state != DROPPED && drops < DROPS ->
       drops++; ME.state = DROPPED; ME.unconfirmed = 0
     }
  /* A new leader, or one whose write has failed. A late write of the old one then fails, or came first. */
  :: d_step { ME.unchanged = 1 << self; readOthers() }
  /* It remembers what it has read. */
  :: d_step { ME.step == RESTING && HAS(ME.unchanged, self) -> ME.step = JUDGING }
  :: d_step {
       ME.step == READING ->
       other = NEXT;
       if
       :: cluster[other].claim.resume -> TAKE(ME.seen[other], cluster[other].claim)
       :: else -> TAKE(ME.seen[other], cluster[other].confirmed)
       fi;
       ME.unchanged = ME.unchanged | 1 << other;
       endRead()
     }
  :: d_step {
       ME.step == READING && FAILED_READS ->
       other = NEXT; ME.unread = ME.unread | 1 << other;
       if
       :: RULE(stands_in) -> TAKE(ME.seen[other], ME.evictionBy[other])
       :: else
       fi;
       endRead()
     }
  :: d_step {
       ME.step == JUDGING ->
       ME.unchanged = ME.unchanged | (!RULE(own_first)) << self;
       for (i : 0 .. CLUSTERS - 1) {
         ME.state = (ME.state == OPEN && HAS_TAKEN_OVER(ME.seen[i]) && RULE(heeds_rivals) -> STOPPED : ME.state)
       }
       ME.step = FORKING
     }
  :: d_step {
       ME.step == FORKING ->
       for (i : 0 .. CLUSTERS - 1) { ME.isForked = ME.isForked || (FORKS(ME.seen[i]) && RULE(frozen_head)) }
       ME.state = (ME.isForked -> STOPPED : ME.state);
       ME.step = DRAFTING
     }
  /* A catalog in which everything is stopped says nothing new. */
  :: d_step {
       ME.step == DRAFTING && ME.state == STOPPED ->
       ME.step = WRITING; TAKE(ME.draft, ME.confirmed); ME.isForked = 0
     }
  :: d_step {
       ME.step == DRAFTING && (owners < OWNER_FILES || !TAKES_OVER || OWN_TURN != NO_TURN_YET) ->
       ME.step = WRITING;
       if
       :: ME.state == DROPPED ->
          TAKE(ME.draft, ME.confirmed);
          ME.draft.state = (ME.confirmed.state == FRESH || !RULE(keep_dropped) -> FRESH : DROPPED)
       :: ME.state != DROPPED && ME.isForked -> TAKE(ME.draft, ME.confirmed)
       :: else ->
          SET(ME.draft, (ME.state != FRESH), ME.size, ME.resume, OWN_TURN);
          ME.draftsCode = ME.unconfirmed;
          if
          :: TAKES_OVER ->
             if
             :: ME.draft.turn == NO_TURN_YET -> owners++; ME.ownerFile = owners; ME.draft.turn = owners
             :: else
             fi;
             ME.step = PRESSING; ME.toDo = OTHERS
          :: !TAKES_OVER && ME.resume != ME.confirmed.resume
                 && (RULE(no_turn_unused) || ME.draft.turn == NO_TURN_YET) -> ME.draft.turn = 0
          :: else
          fi
       fi;
       ME.isForked = 0
     }
  :: d_step {
       ME.step == PRESSING && ME.claim.resume != ME.draft.resume && RULE(claims_first)
           && HAS(ME.unchanged, self) ->
       TAKE(ME.claim, ME.draft); rewrite(self); readOthers()
     }
  :: d_step {
       ME.step == PRESSING && (ME.claim.resume == ME.draft.resume || !RULE(claims_first))
           && (HAS(ME.unread, NEXT) -> !DOUBTS(NEXT) : HAS(ME.unchanged, NEXT) || !RULE(as_read)
               || ME.seen[NEXT].state == DROPPED) ->
       other = NEXT;
       if
       :: !HAS(ME.unread, other) && ME.seen[other].state != DROPPED && RULE(presses) ->
          TAKE(cluster[other].evictionBy[self], ME.draft); rewrite(other)
       :: else
       fi;
       ME.toDo = ME.toDo & ~(1 << other);
       ME.step = (ME.toDo -> PRESSING : WRITING)
     }
  :: d_step {
       ME.step == WRITING && HAS(ME.unchanged, self) && !RULE(store_heeds) -> ME.step = SENDING
     }
  :: d_step {
       (RULE(store_heeds) -> ME.step == WRITING && HAS(ME.unchanged, self) : ME.step == SENDING) ->
       assert(!ME.draftsCode || !HAS(given, ME.draftsCode));
       given = (given | 1 << ME.draftsCode) & ~1;
       ME.unconfirmed = (ME.draftsCode -> 0 : ME.unconfirmed);
       TAKE(ME.confirmed, ME.draft); CLEAR(ME.claim); rewrite(self);
       CLEAR(ME.draft); ME.draftsCode = 0; ME.step = RESTING
     }
  od
}

init {
  byte each;
  atomic {
    cluster[0].state = OPEN; cluster[0].confirmed.state = OPEN;
    for (each : 0 .. CLUSTERS - 1) { run Run(each) }
  }
}
