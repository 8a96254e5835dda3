/*
 * Raft behind the rejoin gate (Gate), with voters whose disks go back in time.
 *
 * Each leader appends one entry, so a term names an entry, and a voter's last entry names its whole
 * log. A leader's append may arrive at any later time. A set of voters or terms is a bit mask.
 */
mtype = {
  nothing,
  shut_at_start,  /* no Raft message passes until the others have been asked */
  ask_everyone,   /* without it, one voter may be left out */
  two_rounds,     /* the answers come from the same runs of the other voters as a round before */
  leader_floor,   /* the voter enters the highest term heard of */
  vote_floor,     /* and counts its vote in that term as cast */
  log_floor,      /* no vote for a log shorter than the longest heard of */
  only_better,    /* a voter copies a log that no leader sends only if that is better than its own */
  minority_lost   /* the limit, not a rule: only a minority has lost data and not caught up */
}
#define RULE(name) (WITHOUT != name)

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

/* Who may stand for election, and who may restart. */
#ifndef STANDING
#define STANDING EVERYONE
#endif
#ifndef RESTARTING
#define RESTARTING EVERYONE
#endif


/* With 1, a voter may copy any log that there has been, as from one that has moved (MovedLog). */
#ifndef FETCHES
#define FETCHES 0
#endif

/* With 0, answers come from the last voter first, and from the first leader last. */
#ifndef ANY_ORDER
#define ANY_ORDER 1
#endif

#define EVERYONE ((1 << VOTERS) - 1)
#define HAS(set, member) ((set >> (member)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(set) (2 * COUNT(set) > VOTERS)
#define MAX(a, b) (a > b -> a : b)

typedef Voter {
  /* On disk. */
  unsigned term : 3; unsigned last : 3; bit voted;
  /* In memory. Supporters are a candidate's votes, and then a leader's acknowledgements. */
  bit leads; unsigned supporters : 5;
  bit shut; bit refilling; unsigned logFloor : 3;
  unsigned toAsk : 5; unsigned termHeard : 3; unsigned lastHeard : 3
}
Voter voter[VOTERS];
#define ME voter[self]

byte logOf[TERMS + 1];          /* the entries of each term's leader; 0 if it had none */
byte committed;
byte lostData;
byte restarts;

hidden byte t, i;

#define UNHEARD (ME.toAsk -> ME.toAsk : EVERYONE & ~(1 << self))
#define MAY_RESTART (restarts < RESTARTS && HAS(RESTARTING, self))
#define ADMITS_CANDIDATE(itsLast) (!ME.shut && (itsLast >= ME.logFloor || !RULE(log_floor)))

/* No later leader lacks a committed entry. */
inline checkLeaders() {
  for (t : 1 .. TERMS) {
    assert(logOf[t] == 0 || (committed & ((1 << t) - 1) & ~logOf[t]) == 0)
  }
}

inline endSurvey(who) {
  voter[who].toAsk = 0; voter[who].termHeard = 0; voter[who].lastHeard = 0
}

inline noteProgress() {
  if
  :: ME.refilling && !ME.shut && ME.last >= ME.logFloor ->
     ME.refilling = 0; ME.logFloor = 0;
     endSurvey(self);
     lostData = lostData & ~(1 << self)
  :: else
  fi
}

inline enterTerm(newTerm) {
  if
  :: newTerm > ME.term -> ME.term = newTerm; ME.voted = 0; ME.leads = 0; ME.supporters = 0
  :: else
  fi
}

inline restart() {
  ME.leads = 0; ME.supporters = 0;
  ME.shut = RULE(shut_at_start); ME.refilling = 1; ME.logFloor = 0;
  endSurvey(self);
  /* Whoever has yet to hear this voter's second answer will find that its run has changed. */
  for (i : 0 .. VOTERS - 1) {
    if
    :: HAS(voter[i].toAsk, self) && RULE(two_rounds) -> endSurvey(i)
    :: else
    fi
  }
  restarts++
}

proctype Run(byte self) {
  byte oldTerm, oldLast;
  do
  /* Stands for election. */
  :: d_step {
       ME.term < TERMS && HAS(STANDING, self) && ADMITS_CANDIDATE(ME.last) ->
       ME.term++; ME.voted = 1; ME.leads = 0; ME.supporters = 1 << self;
       noteProgress()
     }
  :: d_step {
       !ME.leads && IS_MAJORITY(ME.supporters) ->
       assert(logOf[ME.term] == 0);
       logOf[ME.term] = logOf[ME.last] | 1 << ME.term;
       ME.last = ME.term; ME.leads = 1; ME.supporters = 1 << self;
       checkLeaders();
       noteProgress()
     }
#define WITH(other) \
  /* Takes a request for a vote. */ \
  :: d_step { \
       other != self && voter[other].supporters && !voter[other].leads && voter[other].term >= ME.term \
           && !IS_MAJORITY(voter[other].supporters) && ADMITS_CANDIDATE(voter[other].last) -> \
       enterTerm(voter[other].term); \
       if \
       :: !ME.voted && voter[other].last >= ME.last -> \
          ME.voted = 1; voter[other].supporters = voter[other].supporters | 1 << self \
       :: else \
       fi; \
       noteProgress() \
     } \
  /* \
   * Hears the other's answer in a second round. A first round shows only each voter's run, so it \
   * loses nothing to let it happen all at once, just before the first of these answers. \
   */ \
  :: d_step { \
       ME.refilling && HAS(UNHEARD, other) && (ANY_ORDER || UNHEARD >> other == 1) -> \
       ME.toAsk = UNHEARD & ~(1 << other); \
       ME.termHeard = MAX(ME.termHeard, voter[other].term); \
       ME.lastHeard = MAX(ME.lastHeard, voter[other].last); \
       if \
       :: COUNT(ME.toAsk) == (RULE(ask_everyone) -> 0 : 1) -> \
          if \
          :: ME.shut && RULE(leader_floor) -> \
             enterTerm(ME.termHeard); ME.voted = ME.voted || RULE(vote_floor) \
          :: else \
          fi; \
          ME.shut = 0; ME.logFloor = ME.lastHeard; \
          endSurvey(self); \
          noteProgress() \
       :: else \
       fi \
     }
  WITH(0) WITH(1) WITH(2)
#if VOTERS == 5
  WITH(3) WITH(4)
#endif
#define APPEND(itsTerm) \
  :: d_step { \
       logOf[itsTerm] && itsTerm >= ME.term && !ME.shut -> \
       enterTerm(itsTerm); \
       ME.last = itsTerm; ME.voted = 1; ME.supporters = (ME.leads -> ME.supporters : 0); \
       for (i : 0 .. VOTERS - 1) { \
         if \
         :: voter[i].leads && voter[i].term == itsTerm -> \
            voter[i].supporters = voter[i].supporters | 1 << self; \
            if \
            :: IS_MAJORITY(voter[i].supporters) -> \
               committed = committed | 1 << itsTerm; voter[i].leads = 0; voter[i].supporters = 0 \
            :: else \
            fi \
         :: else \
         fi \
       } \
       checkLeaders(); \
       noteProgress() \
     }
  APPEND(1) APPEND(2)
#if TERMS > 2
  APPEND(3)
#endif
#define FETCH(itsTerm) \
  :: d_step { \
       logOf[itsTerm] && ME.refilling && (itsTerm > ME.last || !RULE(only_better)) -> \
       enterTerm(itsTerm); \
       ME.last = itsTerm; \
       noteProgress() \
     }
#if FETCHES
  FETCH(1) FETCH(2)
#if TERMS > 2
  FETCH(3)
#endif
#endif
  :: d_step { MAY_RESTART -> restart() }
  /* Restarts on an old or empty disk. */
  :: atomic {
       MAY_RESTART && (2 * COUNT((lostData | 1 << self)) < VOTERS || !RULE(minority_lost)) ->
       select (oldTerm : 0 .. ME.term);
       select (oldLast : 0 .. oldTerm);
       d_step {
         ME.term = oldTerm; ME.last = (logOf[oldLast] -> oldLast : 0); ME.voted = 0;
         oldTerm = 0; oldLast = 0;
         lostData = lostData | 1 << self;
         restart()
       }
     }
  od
}

/* The first voter has just been elected in term 1. */
init {
  byte each;
  atomic {
    voter[0].last = 1; voter[0].leads = 1; voter[0].supporters = 1;
    logOf[1] = 1 << 1;
    for (each : 0 .. VOTERS - 1) {
      voter[each].term = 1; voter[each].voted = 1;
      run Run(each)
    }
  }
}
