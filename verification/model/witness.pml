/*
 * The witness (WitnessRound): no code is confirmed twice, whatever becomes of every disk, and no
 * loads stop unless a disk has gone back.
 *
 * Two leaders each have a history, which is a set of versions. A load adds a version and one code.
 * A leader starts on the other's history, and deposes it; or on its own, after a power cut; or on
 * a snapshot, while the other may run on, as voters that were given up do. The witness may fail any
 * call, or be unmounted for a leader's whole run, which then sees an empty folder that takes
 * writes. A listing is no picture of one moment. The operator resumes after the least code that
 * is accepted. There is one dictionary, so nothing is carried from one entry to the next.
 *
 * With MOVES, the second leader is a copy at other addresses. It starts stopped, and neither
 * deletes the other's entries. With HOLDS there is one leader, and an import holds loads once,
 * until the operator ends that.
 */
#ifndef VERSIONS
#define VERSIONS 3
#endif
#ifndef STARTS
#define STARTS 2
#endif
#ifndef MOVES
#define MOVES 0
#endif
#ifndef HOLDS
#define HOLDS 0
#endif
#define SLOTS 3

mtype = {
  nothing,
  judge,         /* a leader that lacks part of an entry stops loads */
  write_first,   /* a load is confirmed only once the witness has its version */
  read_again,    /* and only if no other entry has appeared since the first listing */
  label,         /* an empty folder vouches for nothing */
  least_code,    /* a resume goes on above the witness's highest code */
  no_fork,       /* and keeps no code up to there from a version that the entry doesn't know */
  only_replaced, /* a leader deletes only the entries that it judged before it wrote */
  heed_kin,      /* a relative's entry is judged, whenever it was written */
  kin_again,     /* and the second listing looks for those too */
  hold_written,  /* an import begins only once the witness has its hold */
  hold_stays,    /* a resume that lifts a stop leaves the hold */
  barrier        /* a leader that has been replaced stops nothing */
}
#define RULE(rule) (WITHOUT != rule)

mtype = { idle, listing, writing, checking, deleting };

typedef History {
  byte versions; /* a bit for each */
  byte size;
  byte resume;   /* the bit of its last resume */
  byte retired;  /* its size at that */
  bit stopped;
  byte hold;     /* 0 before it, then HELD, then ENDED */
  bit forked;    /* by its last listing */
  byte least     /* the highest code that it knows to be lost */
};
#define HELD 1
#define ENDED 2
typedef Entry { bit place; byte hold; byte versions; byte size; byte known /* with those that it has given up */ };

History history[2];
History snapshot;
Entry entry[SLOTS];
byte present = 1;  /* a bit for each slot. The founder has written the first. */
byte runs = 1;     /* a bit for each leader, as in the next two */
byte deposed;
byte unmounted;

mtype step[2] = idle;
byte cursor[2];
byte before[2];    /* the slots of the first listing */
byte after[2];
byte own[2];
Entry written[2];
bit vouched[2];

byte heard[2];     /* the versions of the entries in the first listing */

byte codeOf[VERSIONS]; /* 0 for a resume */
byte told;         /* a bit for each version */
byte confirmed;    /* a bit for each code */
byte made;
byte starts;
bit wentBack;
byte holdTold;     /* as the importer and the operator know it */
hidden byte k;

#define me _pid
#define other (1 - _pid)
#define BIT(n) (1 << (n))
#define IS(set, n) ((set) & BIT(n))
#define H history[me]
#define PLACE (MOVES * me)
#define IS_KIN(slot) (IS(present, slot) && entry[slot].place != PLACE)
#define IS_HEEDED(slot) (IS(present, slot) && (RULE(heed_kin) || !IS_KIN(slot) || H.stopped || !vouched[me]))
#define CLASH(e, v) (v < VERSIONS && IS(H.versions & ~e.known, v) && codeOf[v % VERSIONS] != 0 && codeOf[v % VERSIONS] <= e.size)
#define FORKS(e) (RULE(no_fork) && (CLASH(e, 0) || CLASH(e, 1) || CLASH(e, 2) || CLASH(e, 3)))
#define GIVEN_UP(e) (H.resume != 0 && e.size <= H.retired && !(e.versions & H.resume) && !FORKS(e))
#define LACKS(e) ((e.versions & ~H.versions) && !GIVEN_UP(e))
#define MAY_COMMIT (!IS(deposed, me) && made < VERSIONS)

inline copy(to, from) {
  to.versions = from.versions; to.size = from.size; to.resume = from.resume;
  to.retired = from.retired; to.stopped = from.stopped; to.least = from.least; to.forked = 0;
  to.hold = from.hold
}

inline endRound() {
  step[me] = idle; cursor[me] = 0; before[me] = 0; after[me] = 0; own[me] = 0;
  written[me].versions = 0; written[me].size = 0; written[me].known = 0; heard[me] = 0;
  written[me].hold = 0
}

inline begin() {
  starts++; runs = runs | BIT(me); deposed = deposed & ~BIT(me);
  vouched[me] = 0;
  endRound()
}

inline remove(slot) {
  present = present & ~BIT(slot);
  entry[slot].versions = 0; entry[slot].size = 0; entry[slot].known = 0;
  entry[slot].place = 0; entry[slot].hold = 0
}

/* No name is used twice, so a slot stays empty while any listing has it. */
#define IS_FREE(slot) (!IS(present | before[0] | before[1] | after[0] | after[1] | own[0] | own[1], slot))

inline confirm(set) {
  for (k : 0 .. VERSIONS - 1) {
    if
    :: IS(set & ~told, k) && codeOf[k] != 0 ->
       assert(!IS(confirmed, codeOf[k]));
       confirmed = confirmed | BIT(codeOf[k]); told = told | BIT(k)
    :: else
    fi
  }
  skip
}

inline write(slot) {
  present = present | BIT(slot); own[me] = BIT(slot);
  entry[slot].versions = written[me].versions; entry[slot].size = written[me].size;
  entry[slot].known = written[me].known; entry[slot].hold = written[me].hold;
  entry[slot].place = PLACE;
  step[me] = checking
}

active [2] proctype leader() {
  do
  :: d_step { IS(runs, me) && !IS(deposed, me) && !wentBack -> copy(snapshot, H) }
  :: atomic {
       starts < STARTS && !(HOLDS && me == 1) ->
       if
       :: IS(runs, me) && !IS(deposed, me)
       :: IS(runs, other) && !IS(deposed, other) && !wentBack && !MOVES ->
          copy(H, history[other]); deposed = deposed | BIT(other)
       :: copy(H, snapshot); wentBack = 1; H.stopped = H.stopped || PLACE
       :: else -> goto refused
       fi;
       if
       :: unmounted = unmounted & ~BIT(me)
       :: !RULE(label) -> unmounted = unmounted | BIT(me) /* With the rule, it only waits. */
       fi;
       begin();
refused: skip
     }
  :: d_step {
       HOLDS && vouched[me] && !H.stopped && !IS(deposed, me) && H.hold == 0 && holdTold == 0 ->
       H.hold = HELD; holdTold = (RULE(hold_written) -> 0 : HELD)
     }
  :: d_step { !H.stopped && !IS(deposed, me) && H.hold == HELD -> H.hold = ENDED; holdTold = ENDED }
  :: d_step {
       vouched[me] && !H.stopped && H.hold != HELD && MAY_COMMIT ->
       assert(holdTold != HELD);
       H.versions = H.versions | BIT(made); H.size++; codeOf[made] = H.size; made++;
       if :: !RULE(write_first) -> confirm(H.versions) :: else fi
     }
  :: d_step {
       vouched[me] && H.stopped && !H.forked && MAY_COMMIT && step[me] == idle ->
       H.resume = BIT(made); H.versions = H.versions | H.resume; made++;
       H.size = (RULE(least_code) && H.least > H.size -> H.least : H.size);
       H.retired = (H.least > H.size -> H.least : H.size);
       H.stopped = 0; H.least = 0;
       H.hold = (H.hold == HELD && !RULE(hold_stays) -> ENDED : H.hold)
     }

  /* The witness fails a call, after the write has landed. */
  :: d_step { step[me] == checking && cursor[me] == 0 -> endRound() }

  :: d_step {
       IS(runs, me) && IS(unmounted, me) && !RULE(label) -> vouched[me] = 1; confirm(H.versions)
     }
  :: d_step { IS(runs, me) && !IS(unmounted, me) && step[me] == idle -> step[me] = listing; H.forked = 0 }
  :: d_step {
       step[me] == listing && cursor[me] < SLOTS ->
       k = cursor[me]; cursor[me]++;
       before[me] = before[me] | IS(present, k);
       heard[me] = heard[me] | entry[k].versions;
       if
       :: entry[k].hold == HELD && H.hold == 0 && !IS(deposed, me) ->
          assert(wentBack); H.stopped = 1; H.hold = HELD
       :: else
       fi;
       if
       :: IS_HEEDED(k) && LACKS(entry[k]) && RULE(judge) ->
          if
          :: IS(deposed, me) && RULE(barrier) -> endRound()
          :: else ->
             assert(wentBack);
             H.forked = H.forked || FORKS(entry[k]);
             H.stopped = 1; H.least = (entry[k].size > H.least -> entry[k].size : H.least)
          fi
       :: IS(present, k) && !LACKS(entry[k]) && !(heard[me] & ~entry[k].known) ->
          written[me].known = entry[k].known
       :: else
       fi
     }
  :: d_step {
       step[me] == listing && cursor[me] == SLOTS ->
       if
       :: before[me] == 0 -> endRound()
       :: before[me] != 0 && H.stopped -> vouched[me] = 1; endRound()
       :: else ->
          written[me].versions = H.versions; written[me].size = H.size; written[me].hold = H.hold;
          written[me].known = H.versions | (heard[me] & ~written[me].known -> 0 : written[me].known);
          heard[me] = 0;
          cursor[me] = 0; step[me] = writing
       fi
     }
  :: d_step { step[me] == writing && IS_FREE(0) -> write(0) }
  :: d_step { step[me] == writing && IS_FREE(1) -> write(1) }
  :: d_step { step[me] == writing && IS_FREE(2) -> write(2) }
  :: d_step {
       step[me] == checking && cursor[me] < SLOTS ->
       k = cursor[me]; cursor[me]++;
       after[me] = after[me] | IS((IS_KIN(k) && !RULE(kin_again) -> before[me] : present), k)
     }
  :: d_step {
       step[me] == checking && cursor[me] == SLOTS ->
       if
       :: after[me] == (before[me] | own[me]) || !RULE(read_again) ->
          vouched[me] = 1; confirm(written[me].versions); step[me] = deleting;
          holdTold = (holdTold == 0 -> written[me].hold : holdTold)
       :: else -> before[me] = own[me]; step[me] = deleting
       fi
     }
  :: d_step {
       step[me] == deleting ->
       for (k : 0 .. SLOTS - 1) {
         if
         :: (IS(before[me], k) && !IS_KIN(k)) || (!RULE(only_replaced) && !IS(own[me], k)) -> remove(k)
         :: else
         fi
       }
       assert(present != 0);
       endRound()
     }
  od
}
