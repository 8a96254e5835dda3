/*
 * A change of voters (Roster), behind the gate of rejoin.pml: voter 3 takes the place of voter 2.
 * Both go on running, any append may arrive late or again, and disks go back in time or are lost.
 *
 * Every entry carries a roster, so an entry is a term and a stage, and a log is its last entry. A
 * leader appends one entry when it is elected, and the next stage once the last is committed. A set
 * of voters or entries is a bit mask.
 */
mtype = {
  nothing,
  through_log,     /* a voter has the roster of its log's last entry, and of no other message */
  announce,        /* the newcomer is named in a committed entry before it has a vote */
  follow_roster,   /* the gate hears from whoever any answer's roster names */
  known_committed, /* it does without the one that left only if some answer knows that committed */
  leave_behind,    /* the one that leaves neither appends nor is sent the roster that lacks it */
  new_identity     /* a voter that has lost its log is no longer that voter */
}
#define RULE(name) (WITHOUT != name)

#ifndef TERMS
#define TERMS 2
#endif
/* Who may go back in time, once; and who may stand for election. */
#ifndef ROLLING
#define ROLLING 15
#endif
#ifndef STANDING
#define STANDING 15
#endif
#ifndef WIPES
#define WIPES 0
#endif
#define ENTRIES 6

#define BEFORE 0
#define ANNOUNCED 1
#define JOINT 2
#define AFTER 3

#define OLD 7
#define NEW 11
#define HAS(set, member) (((set) >> (member)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_QUORUM(set, stage) \
  ((stage == AFTER || COUNT(set & OLD) > 1) && (stage < JOINT || COUNT(set & NEW) > 1))
#define MAX(a, b) (a > b -> a : b)

typedef Entry { unsigned term : 2; unsigned stage : 2; byte log }
Entry entry[ENTRIES + 1];
#define REACHES(a, b) (entry[a].term > entry[b].term || (entry[a].term == entry[b].term && a >= b))

typedef Voter {
  /* On disk. */
  unsigned term : 2; unsigned last : 3; bit voted; bit knowsDone; bit toldAside;
  /* In memory. Supporters are a candidate's votes, and then the holders of a leader's last entry. */
  bit leads; unsigned supporters : 4; bit shut; unsigned floor : 3;
  unsigned heard : 4; unsigned termHeard : 2; unsigned stageHeard : 2; bit doneHeard
}
Voter voter[4];
#define ME voter[self]
#define STAGE(who) (voter[who].toldAside -> AFTER : entry[voter[who].last].stage)
#define VOTES(who) (who == 3 -> STAGE(who) >= JOINT : !(who == 2 && voter[who].knowsDone))
#define MAY_HOLD(stage) (self != 2 || stage < AFTER || !RULE(leave_behind))
#define ADMITS(itsLast) (!ME.shut && REACHES(itsLast, ME.floor))
#define MUST_HEAR \
  (ME.doneHeard -> NEW : (ME.stageHeard > BEFORE && RULE(follow_roster) -> OLD | NEW : OLD))

byte entries = 1, committed = 2, led = 2, lost, wipes;
bit done, rolledBack;
hidden byte e, i;

/* No later leader lacks a committed entry, and none is overruled by an earlier one. */
inline checkLeaders() {
  for (e : 1 .. entries) {
    for (i : 1 .. entries) {
      assert(!HAS(committed, e) || entry[i].term <= entry[e].term || HAS(entry[i].log, e))
    }
  }
  skip
}

inline append(itsStage) {
  entries++;
  entry[entries].term = ME.term; entry[entries].stage = itsStage;
  entry[entries].log = entry[ME.last].log | 1 << entries;
  ME.last = entries; ME.supporters = 1 << self;
  checkLeaders()
}

inline enterTerm(newTerm) {
  if
  :: newTerm > ME.term -> ME.term = newTerm; ME.voted = 0; ME.leads = 0; ME.supporters = 0
  :: else
  fi
}

inline hear(other) {
  ME.heard = ME.heard | 1 << other;
  ME.termHeard = MAX(ME.termHeard, voter[other].term);
  ME.stageHeard = MAX(ME.stageHeard, STAGE(other));
  ME.doneHeard = ME.doneHeard || voter[other].knowsDone ||
      (STAGE(other) == AFTER && !RULE(known_committed));
  ME.floor = (VOTES(other) && REACHES(voter[other].last, ME.floor) -> voter[other].last : ME.floor);
  if
  :: (MUST_HEAR & ~ME.heard) == 0 ->
     enterTerm(ME.termHeard);
     ME.voted = 1; ME.shut = 0;
     ME.heard = 0; ME.termHeard = 0; ME.stageHeard = 0; ME.doneHeard = 0
  :: else
  fi
}

inline restartFrom(oldLast) {
  ME.last = oldLast; ME.term = entry[oldLast].term; ME.voted = 0; ME.knowsDone = 0;
  ME.leads = 0; ME.supporters = 0; ME.shut = 1; ME.floor = 0;
  ME.heard = 0; ME.termHeard = 0; ME.stageHeard = 0; ME.doneHeard = 0;
  hear(self)
}

#define RUNS (!HAS(lost, self))

proctype Run(byte self) {
  do
  /* Stands for election. */
  :: d_step {
       RUNS && ME.term < TERMS && HAS(STANDING, self) && VOTES(self) && ADMITS(ME.last) ->
       ME.term++; ME.voted = 1; ME.leads = 0; ME.supporters = 1 << self
     }
  :: d_step {
       !ME.leads && entries < ENTRIES && IS_QUORUM(ME.supporters, STAGE(self)) ->
       assert(!HAS(led, ME.term));
       led = led | 1 << ME.term; ME.leads = 1;
       append(STAGE(self))
     }
  /* Commits, and goes on to the next stage if there is one. */
  :: d_step {
       ME.leads && IS_QUORUM(ME.supporters, STAGE(self)) ->
       committed = committed | 1 << ME.last;
       checkLeaders();
       if
       :: STAGE(self) == AFTER -> done = 1; ME.knowsDone = 1; ME.leads = 0; ME.supporters = 0
       :: STAGE(self) < AFTER && entries < ENTRIES && MAY_HOLD(STAGE(self) + 1) ->
          append((STAGE(self) == BEFORE && !RULE(announce) -> JOINT : STAGE(self) + 1))
       :: else -> ME.leads = 0; ME.supporters = 0
       fi
     }
  :: d_step { RUNS && done && !ME.shut && !ME.knowsDone && STAGE(self) == AFTER -> ME.knowsDone = 1 }
  /* An offer of the seat, as the first release made it. */
  :: d_step { !RULE(through_log) && !ME.toldAside -> ME.toldAside = 1 }
#define WITH(other) \
  /* Takes a request for a vote. */ \
  :: d_step { \
       RUNS && other != self && voter[other].supporters && !voter[other].leads \
           && !IS_QUORUM(voter[other].supporters, STAGE(other)) \
           && voter[other].term >= ME.term && ADMITS(voter[other].last) -> \
       enterTerm(voter[other].term); \
       if \
       :: !ME.voted && REACHES(voter[other].last, ME.last) -> \
          ME.voted = 1; voter[other].supporters = voter[other].supporters | 1 << self \
       :: else \
       fi \
     } \
  /* At the gate. Where a log is lost, another node answers, and knows nothing. */ \
  :: d_step { RUNS && ME.shut && HAS(MUST_HEAR & ~ME.heard, other) -> hear(other) }
  WITH(0) WITH(1) WITH(2) WITH(3)
#define WITH_ENTRY(it) \
  :: d_step { \
       RUNS && it <= entries && !ME.shut && entry[it].term >= ME.term \
           && MAY_HOLD(entry[it].stage) -> \
       enterTerm(entry[it].term); \
       ME.last = (HAS(entry[ME.last].log, it) -> ME.last : it); \
       ME.voted = 1; ME.supporters = (ME.leads -> ME.supporters : 0); \
       ME.floor = (REACHES(ME.last, ME.floor) -> 0 : ME.floor); \
       for (i : 0 .. 3) { \
         voter[i].supporters = \
             voter[i].supporters | (voter[i].leads && voter[i].last == it) << self \
       } \
       skip \
     } \
  :: d_step { \
       RUNS && !rolledBack && HAS(ROLLING, self) && HAS(entry[ME.last].log, it) -> \
       rolledBack = 1; restartFrom(it) \
     }
  WITH_ENTRY(1) WITH_ENTRY(2) WITH_ENTRY(3) WITH_ENTRY(4) WITH_ENTRY(5) WITH_ENTRY(6)
  :: d_step {
       RUNS && wipes < WIPES ->
       wipes++; lost = lost | RULE(new_identity) << self;
       restartFrom(1)
     }
  od
}

/* The first voter leads in term 1, and the newcomer has caught up. */
init {
  byte each;
  atomic {
    entry[1].term = 1; entry[1].log = 2;
    voter[0].leads = 1; voter[0].supporters = OLD;
    for (each : 0 .. 3) {
      voter[each].term = 1; voter[each].voted = 1; voter[each].last = 1;
      run Run(each)
    }
  }
}
