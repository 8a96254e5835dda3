/*
 * Stage, rebase and commit for one shard on three replicas.
 *
 * Three loads share strings, and the last has two writers and may be retried. Two coordinators
 * work at once, as when a paused one has been replaced. Any step may wait for any time, so nothing
 * depends on turns or timeouts. Replicas write a segment as late, and delete it as early, as the
 * rules allow. A set of strings, replicas or attempts is a bit mask.
 */
mtype = {
  nothing,
  same_head,        /* R1  Catalog.commit */
  open_attempt,     /* R1  Catalog.commit */
  one_commit_an_id, /* R1  Catalog.begin */
  proven_miss,      /* R4  ShardHolding.provenThrough */
  every_piece,      /* R5  Candidates.prove */
  lowest_base,      /* R6  Candidates.prove */
  whole_parent,     /* R7  Replica.acknowledge */
  majority,         /* R7  Quorums */
  recorded_outcome, /* R8  ShardHolding.prune */
  follow_first      /* R8  ShardHolding.prune */
};
#define RULE(name) (WITHOUT != name)

/* Attempts 2 and 3 are both at load 2. Its writers have the strings 1 and 4. */
#define ATTEMPTS 4
#define LOAD(id) (id == 3 -> 2 : id)
#define FIRST_PART(id) (id == 1 -> 3 : 1)
#define SECOND_PART(id) (id >= 2 -> 4 : 0)

#define HAS(set, member) ((set >> (member)) & 1)
#define COUNT(replicas) (HAS(replicas, 0) + HAS(replicas, 1) + HAS(replicas, 2))
#define MIN(x, y) (x < y -> x : y)

#define OPEN 0
#define UNBORN 1
#define ABORTED 2
#define COMMITTED 3

/* The catalog. */
byte head;
byte known[ATTEMPTS + 1]; /* the strings that have a code in each version */
byte state[ATTEMPTS] = { OPEN, OPEN, OPEN, UNBORN };
byte headAtOutcome[ATTEMPTS];
byte loadsCommitted;

/* What a shard's server built for each attempt. */
byte built;
byte segment[ATTEMPTS];
byte checked[ATTEMPTS];

/* The replicas. A version joins a chain only if it matches the catalog's digest. */
byte through[3];
byte staged[3];
bit diskLost;

hidden byte a, r, copies, result;

inline sweep() {
  for (a : 0 .. ATTEMPTS - 1) {
    copies = diskLost;
    for (r : 0 .. 2) {
      if
      :: (state[a] != OPEN || !RULE(recorded_outcome)) && (through[r] >= headAtOutcome[a] || !RULE(follow_first)) ->
         staged[r] = staged[r] & ~(1 << a)
      :: else
      fi;
      copies = copies + (through[r] >= headAtOutcome[a] || HAS(staged[r], a))
    }
    /* Promise 1: each version is on two disks, or on one if a disk has been lost. */
    assert(state[a] != COMMITTED || copies >= 2)
  }
  skip
}

inline close(id, outcome) {
  state[id] = outcome; headAtOutcome[id] = head; segment[id] = 0; checked[id] = 0;
  sweep()
}

#define MISSES(strings, base) (strings & ~known[MIN(through[server], base)])

active [ATTEMPTS] proctype Attempt() {
  byte server, firstBase, secondBase, arrived;
  do
  :: d_step {
       state[_pid] == UNBORN && state[2] >= ABORTED
           && (!HAS(loadsCommitted, LOAD(_pid)) || !RULE(one_commit_an_id)) ->
       state[_pid] = OPEN
     }
  :: d_step { state[_pid] == OPEN && _pid == 2 -> close(_pid, ABORTED) }
  /* Each writer has a base of its own, of any age. A restart may have lost the second piece. */
  :: atomic {
       state[_pid] == OPEN && !HAS(built, _pid) ->
       select (server : 0 .. 2);
       select (firstBase : 0 .. head);
       select (secondBase : (_pid >= 2 -> 0 : firstBase) .. (_pid >= 2 -> head : firstBase));
       select (arrived : 1 .. 2);
       d_step {
         if
         :: (arrived == 2 || !RULE(every_piece))
                && ((through[server] >= firstBase && through[server] >= secondBase) || !RULE(proven_miss)) ->
            built = built | 1 << _pid;
            segment[_pid] = MISSES(FIRST_PART(_pid), firstBase) | (arrived == 2 -> MISSES(SECOND_PART(_pid), secondBase) : 0);
            checked[_pid] = ((firstBase < secondBase) == RULE(lowest_base) -> firstBase : secondBase)
         :: else
         fi;
         server = 0; firstBase = 0; secondBase = 0; arrived = 0
       }
     }
  /* A replica adopts its own staged segment, or copies the version from one that has it. */
#define FOLLOW(replica) \
  :: d_step { \
       state[_pid] == COMMITTED && through[replica] == headAtOutcome[_pid] - 1 \
           && (HAS(staged[replica], _pid) || through[(replica + 1) % 3] > through[replica] \
               || through[(replica + 2) % 3] > through[replica]) -> \
       through[replica]++; \
       sweep() \
     }
  FOLLOW(0) FOLLOW(1) FOLLOW(2)
  od
}

inline endRound() {
  busy = 0; id = 0; parent = 0; acknowledged = 0; content = 0
}

/* Load 0 goes only to the first coordinator, load 1 only to the second, and load 2 to either. */
active [2] proctype Coordinator() {
  bit busy;
  byte id, parent, acknowledged, content;
  do
#define TAKE_TURN(attempt) \
  :: d_step { !busy && state[attempt] == OPEN && HAS(built, attempt) -> busy = 1; id = attempt; parent = head }
  TAKE_TURN((_pid - ATTEMPTS)) TAKE_TURN(2) TAKE_TURN(3)
#define REBASE(replica) \
  :: d_step { \
       busy && state[id] == OPEN && COUNT(acknowledged) < 2 && (through[replica] == parent || !RULE(whole_parent)) -> \
       staged[replica] = staged[replica] | 1 << id; \
       result = segment[id] & ~(known[MIN(through[replica], parent)] & ~known[checked[id]]); \
       if \
       :: acknowledged == 0 || result == content -> content = result; acknowledged = acknowledged | 1 << replica \
       :: else \
       fi; \
       sweep() \
     }
  REBASE(0) REBASE(1) REBASE(2)
  :: d_step {
       COUNT(acknowledged) >= (RULE(majority) -> 2 : 1) && (head == parent || !RULE(same_head))
           && (state[id] == OPEN || !RULE(open_attempt)) ->
       /* Promise 2. New strings get the next codes in order, so promise 3 holds by construction. */
       assert((content & known[head]) == 0);
       known[head + 1] = known[head] | content;
       head++;
       /* Promise 1: every string of the load has a code, and the load has one version. */
       assert(((FIRST_PART(id) | SECOND_PART(id)) & ~known[head]) == 0);
       assert(!HAS(loadsCommitted, LOAD(id)));
       /* A writer has been told that an aborted attempt certainly did not commit. */
       assert(state[id] != ABORTED);
       loadsCommitted = loadsCommitted | 1 << LOAD(id);
       close(id, COMMITTED);
       endRound()
     }
  :: d_step { busy -> endRound() }
  od
}

/* At any time one disk is wiped, or goes back to an old copy. The replicas are alike. */
active proctype Fault() {
  byte version;
  atomic {
    select (version : 0 .. through[0]);
    d_step { through[0] = version; staged[0] = 0; diskLost = 1; version = 0; sweep() }
  }
}
