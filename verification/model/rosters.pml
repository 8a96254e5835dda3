/*
 * Whom the gate may do without (Absences), after years of upkeep. voters.pml shows that Raft is safe
 * once the gate has heard a log of the newest roster. This model asks whether it always has.
 *
 * History is a row of steps, each a commit or a change of one voter, and each on a bare majority.
 * Then everything stops. Each machine stays down, or starts with its own folder, an empty one, or
 * any earlier one. A copy that answers from another address counts as that. A set is a bit mask.
 */
mtype = {
  nothing,
  only_the_log,  /* a lost log is spared only if two voters of each majority are left */
  spare_one,     /* and then it is, so that five voters get over a lost disk */
  hear_all,      /* or once every machine has answered, where there is a list of all */
  hear_seeds,    /* a roster that is shorter than the seeds must hear those too */
  few_restored,  /* a limit: one restored folder; or two of five, while no machine is emptied */
  word_unless_old /* a limit: nobody is given up while a restored folder runs */
}
#define RULE(name) (WITHOUT != name)

#ifndef VOTERS
#define VOTERS 3
#endif
/* The cluster starts with this many voters, and grows. */
#ifndef FIRST
#define FIRST VOTERS
#endif
#ifndef MACHINES
#define MACHINES 5
#endif
#ifndef STEPS
#define STEPS 3
#endif
#ifndef RESTORES
#define RESTORES 1
#endif
/* Whether machines are emptied; voters are given up; and every node has a list of all. */
#ifndef EMPTIES
#define EMPTIES 1
#endif
#ifndef WORDS
#define WORDS 0
#endif
#ifndef LISTED
#define LISTED 0
#endif

#define ALL ((1 << MACHINES) - 1)
#define HAS(set, member) (((set) >> (member)) & 1)
#define COUNT(set) \
  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6))
#define MAJORITY(set) (COUNT(set) / 2 + 1)

/* Who votes after each step, and who has a new log from that step on. */
byte roster[STEPS + 1], enlisted[STEPS + 1], last;

/* The last step in each machine's log. */
byte logged, knows[MACHINES];

/* The answers: from whom, which have no log, and the newest step that any log has. */
byte answered, blank, view, restored;
byte m, s, holders, leaver, successor;
hidden byte i, k, lost, found, sameLog;

inline commitOn(after) {
  select (holders : 1 .. ALL);
  (holders & ~(roster[last] | after)) == 0 && HAS(holders, successor) == (successor < MACHINES)
      && COUNT(holders & roster[last] & ~((leaver == successor) << leaver)) == MAJORITY(roster[last])
      && COUNT(holders & after) >= MAJORITY(after);
  d_step {
    roster[last + 1] = after;
    last++;
    enlisted[last] = (1 << successor) & ALL;
    logged = logged | holders;
    for (i : 0 .. MACHINES - 1) { knows[i] = (HAS(holders, i) -> last : knows[i]) }
    holders = 0; leaver = 0; successor = 0
  }
}

inline upkeep() {
  if
  :: leaver = MACHINES; successor = MACHINES; commitOn(roster[last])
  :: COUNT(roster[last]) < VOTERS ->
     leaver = MACHINES; successor = COUNT(roster[last]);
     commitOn((roster[last] | 1 << successor))
  :: COUNT(roster[last]) == VOTERS ->
     /* The first voters are alike. */
     select (leaver : 0 .. MACHINES - 1);
     HAS(roster[last], leaver) && (last > 0 || leaver == 0);
     select (successor : 0 .. MACHINES - 1);
     (successor == leaver && EMPTIES) || (!HAS(roster[last], successor) && (EMPTIES || !HAS(logged, successor)));
     commitOn((roster[last] & ~(1 << leaver) | 1 << successor))
  fi
}

inline start() {
  if
  :: knows[m] = 0
  :: answered = answered | 1 << m;
     if
     :: HAS(logged, m)
     :: EMPTIES || !HAS(logged, m) -> blank = blank | 1 << m; knows[m] = 0
     :: COUNT(restored) < RESTORES + !RULE(few_restored) ->
        select (s : 0 .. STEPS);
        s < knows[m] && HAS(roster[s], m);
        knows[m] = s; restored = restored | 1 << m;
        s = 0
     fi;
     view = (knows[m] > view -> knows[m] : view)
  fi
}

#define VOTING roster[view]
#define SPARES_BY_COUNT \
  (RULE(spare_one) && (MAJORITY(VOTING) - COUNT(lost) >= 2 || !RULE(only_the_log)))
#define SPARES_BY_LIST (LISTED && (answered == ALL || !RULE(hear_all)))
#define MUST_ANSWER \
  (VOTING | (COUNT(VOTING) < VOTERS && RULE(hear_seeds) -> (1 << VOTERS) - 1 : 0))
#define GIVEN_UP (WORDS && (!restored || !RULE(word_unless_old)))
#define OPENS \
  (COUNT(found) >= MAJORITY(VOTING) && (GIVEN_UP || ((MUST_ANSWER & ~answered) == 0 \
      && (!lost || SPARES_BY_COUNT || SPARES_BY_LIST))))

/* An only voter that is restored; or, where any lost log is spared, that and a restored one. */
#define MOST_ARE_HARMED \
  (COUNT(roster[last]) == 1 || (LISTED && COUNT(roster[last] & (restored | blank)) >= MAJORITY(roster[last])))

inline judge() {
  found = 0;
  for (i : 0 .. MACHINES - 1) {
    sameLog = HAS(VOTING & answered & ~blank, i);
    for (k : knows[i] + 1 .. view) { sameLog = sameLog && !HAS(enlisted[k], i) }
    found = found | sameLog << i
  }
  lost = VOTING & answered & ~found;
  /* Nothing that was confirmed is forgotten. */
  assert(!OPENS || view == last || MOST_ARE_HARMED);
  /* One lost disk needs no operator, wherever that is promised. */
  assert(OPENS || answered != ALL || restored || COUNT(blank & roster[last]) > 1
      || COUNT(roster[last]) < VOTERS || !(VOTERS == 5 || LISTED))
}

init {
  roster[0] = (1 << FIRST) - 1; logged = roster[0];
  do
  :: last < STEPS -> upkeep()
  :: break
  od;
  for (m : 0 .. MACHINES - 1) { atomic { start() } }
  skip;
  d_step { judge(); skip }
}
