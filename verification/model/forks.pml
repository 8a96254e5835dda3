/*
 * Logs that have forked (Terms), by a restore of every folder or by `resume`, and folders that come
 * back from either side. No committed entry may be overwritten by a log that lacks it.
 *
 * A leader appends one entry, and commits it in the same step. rejoin.pml has the steps in between.
 * A set of voters or entries is a bit mask.
 */
mtype = {
  nothing,
  own_terms,        /* an election takes a random step, so no two have one term */
  fork_shuts_gate,  /* a gate opens only if the best log holds every voter's last committed entry */
  keep_committed,   /* a follower stops, rather than cut a committed entry */
  replace_by_more   /* a log that has lost its seat is replaced only by one that holds its own */
}
#define RULE(name) (WITHOUT != name)

#ifndef ENTRIES
#define ENTRIES 3
#endif
#define SWAPS 2
#define VOTERS 3
#define EVERYONE 7
#define LEAP 8

#define HAS(set, member) ((set >> (member)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* Entry 0 founds the cluster. A voter's last entry names its whole log. */
byte logOf[ENTRIES + 1];
byte termOf[ENTRIES + 1];
byte rosterOf[ENTRIES + 1];
byte entries;

byte last[VOTERS];
byte backup[VOTERS];
byte open = EVERYONE;
byte swaps;

byte swappedAlone;

/* One folder came back alone, after every voter had committed since the last restore. */
bool isOneOdd;

hidden byte v, e, best, highest, taken, forked;

#define INDEX(entry) COUNT(logOf[entry])
#define REACHES(a, b) (termOf[a] > termOf[b] || (termOf[a] == termOf[b] && INDEX(a) >= INDEX(b)))

/* A voter can compare only terms and indexes. */
#define ALIKE(log, x, entry) \
  (HAS(logOf[log], x) && termOf[x] == termOf[entry] && INDEX(x) == INDEX(entry))
#define SEEMS_TO_HOLD(log, entry) (ALIKE(log, 0, entry) || ALIKE(log, 1, entry) || \
  ALIKE(log, 2, entry) || ALIKE(log, 3, entry) || (ENTRIES > 3 && ALIKE(log, ENTRIES, entry)))

#define VOTES_FOR(voter, candidate) (HAS(open, voter) && REACHES(last[candidate], last[voter]))
#define SUPPORT(it) \
  ((VOTES_FOR(0, it) | VOTES_FOR(1, it) << 1 | VOTES_FOR(2, it) << 2) & rosterOf[last[it]])
#define CAN_LEAD(it) (HAS(SUPPORT(it), it) && 2 * COUNT(SUPPORT(it)) > COUNT(rosterOf[last[it]]))

inline take(voter, log) {
  assert(HAS(logOf[log], last[voter]));
  last[voter] = log
}

inline append(voter, step, roster) {
  highest = termOf[last[voter]] + step;
  do
  :: taken = 0;
     for (e : 0 .. entries) { taken = taken || termOf[e] == highest }
     if
     :: taken && RULE(own_terms) -> highest++
     :: else -> break
     fi
  od;
  entries++;
  logOf[entries] = logOf[last[voter]] | 1 << entries;
  termOf[entries] = highest;
  rosterOf[entries] = roster
}

inline swap(voter) {
  e = last[voter]; last[voter] = backup[voter]; backup[voter] = e;
  open = open & ~(1 << voter)
}

proctype Run(byte self) {
  byte away, step;
  do
  /* Is elected and commits, with or without one other voter. */
  :: atomic {
       entries < ENTRIES && CAN_LEAD(self) ->
       select (away : 0 .. VOTERS - 1);
       if :: step = 1 :: step = 3 fi;
       d_step {
         best = SUPPORT(self) & (away == self -> EVERYONE : ~(1 << away));
         if
         :: 2 * COUNT(best) > COUNT(rosterOf[last[self]]) ->
            append(self, step, rosterOf[last[self]]);
            for (v : 0 .. VOTERS - 1) {
              if
              :: HAS(best, v) && (SEEMS_TO_HOLD(entries, last[v]) || !RULE(keep_committed)) ->
                 take(v, entries)
              :: else ->
                 /* Only a folder that came back, and never the sound ones beside it. */
                 assert(!HAS(best, v) || HAS(swappedAlone, v) || !isOneOdd)
              fi
            }
         :: else
         fi;
         away = 0; step = 0
       }
     }

  /* As leader, gives its log to the nodes that have no seat. */
  :: d_step {
       CAN_LEAD(self) ->
       for (v : 0 .. VOTERS - 1) {
         if
         :: !HAS(rosterOf[last[self]], v)
                && (SEEMS_TO_HOLD(last[self], last[v]) || !RULE(replace_by_more)) ->
            take(v, last[self])
         :: else
         fi
       }
       skip
     }

  /* Hears from every voter. */
  :: d_step {
       !HAS(open, self) ->
       best = last[self];
       for (v : 0 .. VOTERS - 1) { best = (REACHES(last[v], best) -> last[v] : best) }
       forked = 0;
       for (v : 0 .. VOTERS - 1) {
         forked = forked || (HAS(rosterOf[best], v) && !SEEMS_TO_HOLD(best, last[v]))
       }
       if
       :: HAS(rosterOf[best], self) && (!forked || !RULE(fork_shuts_gate)) -> open = open | 1 << self
       :: else
       fi
     }

  /* The others are down and given up, and the operator resumes on this one. */
  :: d_step {
       entries < ENTRIES && open == 0 ->
       append(self, LEAP, 1 << self);
       last[self] = entries; open = 1 << self
     }

  :: d_step { swaps == 0 -> backup[0] = last[0]; backup[1] = last[1]; backup[2] = last[2] }
  :: open = 0

  /* Its folder changes places with its backup; or every folder does. */
  :: d_step { swaps < SWAPS -> 
       swaps++;
       isOneOdd = swappedAlone == 0 && last[0] == entries && last[1] == entries && last[2] == entries;
       swappedAlone = swappedAlone | 1 << self;
       swap(self)
     }
  :: d_step { swaps < SWAPS -> swaps++; swappedAlone = 0; isOneOdd = false; swap(0); swap(1); swap(2) }
  od
}

init {
  atomic {
    logOf[0] = 1; termOf[0] = 1; rosterOf[0] = EVERYONE;
    run Run(0); run Run(1); run Run(2)
  }
}
